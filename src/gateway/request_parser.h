// Parses RESP requests: arrays of bulk strings, and inline commands.
#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/buffer_budget.h"

namespace stripecache {

// Each connection may use this much for a request without drawing on the BufferBudget. It is also
// the limit for an inline command, and for any request before authentication.
inline constexpr size_t kSmallRequestBytes = 16 * kKiB;
inline constexpr size_t kMaxArgumentCount = 1024 * 1024;

// A blocking stream of bytes. Reads fail once it has ended.
class ByteSource {
 public:
  virtual ~ByteSource() = default;
  // Returns at least one byte without consuming it. The view is valid until the next call.
  virtual Result<std::string_view> PeekBytes() = 0;
  // Requires that PeekBytes has just returned at least `size` bytes.
  virtual void ConsumeBytes(size_t size) = 0;
  // Fills `destination`.
  virtual Status ReadBytes(MutableByteSpan destination) = 0;
};

// The effect that commands have on later ones even if they are rejected. Clients send MULTI or
// SELECT without waiting for its reply, so the commands after it must fail too.
struct SessionGuards {
  std::optional<bool> is_in_transaction;  // True for MULTI, and false for EXEC and DISCARD.
  bool has_select = false;
};

struct RespRequest {
  // The command name and its arguments. Empty for a blank line, which gets no reply.
  std::span<const std::string_view> arguments;
  // Not OK if the request was consumed, but discarded because of its size.
  Status rejection;
  // Owns the memory of `arguments`.
  std::vector<std::shared_ptr<void>> owners;
  uint64_t memory_bytes = 0;
  SessionGuards guards;

  // Frees the arguments.
  void Reject(Status cause) { *this = {.rejection = std::move(cause), .guards = guards}; }
};

// Fails with kCorrupt if the input is malformed or exceeds a limit; the stream is then unusable.
// Without a `budget`, the limit is kSmallRequestBytes. Waits at most `memory_timeout` for memory.
Result<RespRequest> ParseRequest(ByteSource& source, BudgetAccount* budget,
                                 Duration memory_timeout);

// Returns whether `input` consists of whole requests.
bool EndsAtRequestBoundary(std::string_view input);

// Accepts only an optional minus sign and decimal digits.
std::optional<int64_t> ParseRespInteger(std::string_view text);

// `keyword` is in upper case, and `argument` in any case.
inline bool IsKeyword(std::string_view argument, std::string_view keyword) {
  return std::ranges::equal(argument, keyword, {}, absl::ascii_toupper);
}

}  // namespace stripecache
