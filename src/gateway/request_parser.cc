#include "gateway/request_parser.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

#include "common/text.h"
#include "gateway/string_source.h"
#include "stripecache/client.h"

namespace stripecache {
namespace {

constexpr size_t kMaxLengthLineBytes = 32;
constexpr size_t kMinBlockBytes = 128;
constexpr std::string_view kBulkTerminator = "\r\n";

// Allocates the memory of one request in blocks, so that short arguments have no overhead.
class RequestAllocator {
 public:
  RequestAllocator(RespRequest& request, BudgetAccount* budget, Duration timeout)
      : request_(request), budget_(budget), timeout_(timeout) {}

  // The first allocation is aligned for any type. If the budget is exhausted, returns an empty span
  // and sets the request's rejection.
  Result<MutableByteSpan> AllocateBytes(size_t size) {
    if (request_.rejection.IsOk() && size > block_.size()) {
      RETURN_IF_ERROR(AllocateBlock(std::max(size, kMinBlockBytes)));
    }
    if (!request_.rejection.IsOk()) return MutableByteSpan();
    return std::exchange(block_, block_.subspan(size)).first(size);
  }

 private:
  Status AllocateBlock(size_t size) {
    request_.memory_bytes += size;
    if (unbudgeted_bytes_ + size <= kSmallRequestBytes) {
      unbudgeted_bytes_ += size;
      const auto block = std::make_shared<std::vector<std::byte>>(size);
      request_.owners.push_back(block);
      block_ = *block;
    } else if (budget_ == nullptr) {
      return MakeError(StatusCode::kCorrupt, "a request before AUTH is limited to {} bytes",
                       kSmallRequestBytes);
    } else if (size > kMaxValueBytes) {
      // Most clients read no reply until they have sent the request, so it is skipped.
      request_.Reject(MakeError(StatusCode::kInvalidArgument,
                                "argument of {} bytes exceeds the limit of {} bytes (1 GiB)", size,
                                kMaxValueBytes));
    } else if (Result<Buffer> buffer = budget_->AllocateBuffer(std::max<size_t>(size, kKiB),
                                                               GetSetWorkingBytes(size), timeout_);
               buffer.IsOk()) {
      request_.owners.push_back(std::move(buffer->owner));
      block_ = buffer->bytes;
    } else {
      request_.Reject(buffer.GetStatus());
    }
    return {};
  }

  RespRequest& request_;
  BudgetAccount* const budget_;
  const Duration timeout_;
  MutableByteSpan block_;
  size_t unbudgeted_bytes_ = 0;
};

SessionGuards GetSessionGuards(std::string_view name) {
  if (IsKeyword(name, "MULTI")) return {.is_in_transaction = true};
  if (IsKeyword(name, "EXEC") || IsKeyword(name, "DISCARD")) return {.is_in_transaction = false};
  return {.has_select = IsKeyword(name, "SELECT")};
}

// Returns the line without its LF or CRLF.
Result<std::string> ReadLine(ByteSource& source, size_t max_size) {
  std::string line;
  while (!line.ends_with('\n')) {
    if (line.size() == max_size) {
      return MakeError(StatusCode::kCorrupt, "a line exceeds the limit of {} bytes", max_size);
    }
    ASSIGN_OR_RETURN(std::string_view bytes, source.PeekBytes());
    bytes = bytes.substr(0, max_size - line.size());
    bytes = bytes.substr(0, std::min(bytes.find('\n'), bytes.size()) + 1);
    line += bytes;
    source.ConsumeBytes(bytes.size());
  }
  line.resize(line.size() - (line.ends_with("\r\n") ? 2 : 1));
  return line;
}

// The error never quotes the line, which may be a token.
Result<size_t> ReadLength(ByteSource& source, char marker, std::string_view name, size_t maximum) {
  ASSIGN_OR_RETURN(const std::string line, ReadLine(source, kMaxLengthLineBytes));
  const auto length =
      line.starts_with(marker) ? ParseRespInteger(std::string_view(line).substr(1)) : std::nullopt;
  if (!length) return MakeError(StatusCode::kCorrupt, "expected '{}' and the {}", marker, name);
  if (*length < 0 || static_cast<size_t>(*length) > maximum) {
    return MakeError(StatusCode::kCorrupt, "{} {} is not between 0 and {}", name, *length, maximum);
  }
  return static_cast<size_t>(*length);
}

Result<size_t> ReadArgumentCount(ByteSource& source) {
  return ReadLength(source, '*', "argument count", kMaxArgumentCount);
}

Result<size_t> ReadBulkLength(ByteSource& source) {
  return ReadLength(source, '$', "bulk length", INT64_MAX);
}

Status SkipBytes(ByteSource& source, size_t size) {
  while (size > 0) {
    ASSIGN_OR_RETURN(const std::string_view bytes, source.PeekBytes());
    const size_t skipped_size = std::min(size, bytes.size());
    source.ConsumeBytes(skipped_size);
    size -= skipped_size;
  }
  return {};
}

Result<std::string_view> ReadBulkString(ByteSource& source, RequestAllocator& allocator) {
  ASSIGN_OR_RETURN(const size_t size, ReadBulkLength(source));
  ASSIGN_OR_RETURN(const MutableByteSpan bytes, allocator.AllocateBytes(size));
  RETURN_IF_ERROR(bytes.empty() ? SkipBytes(source, size) : source.ReadBytes(bytes));
  std::array<std::byte, kBulkTerminator.size()> terminator{};
  RETURN_IF_ERROR(source.ReadBytes(terminator));
  if (AsText(terminator) != kBulkTerminator) {
    return MakeError(StatusCode::kCorrupt, "expected CRLF after a bulk string of {} bytes", size);
  }
  return AsText(bytes);
}

Result<RespRequest> ParseArray(ByteSource& source, BudgetAccount* budget, Duration memory_timeout) {
  ASSIGN_OR_RETURN(const size_t count, ReadArgumentCount(source));
  RespRequest request;
  RequestAllocator allocator(request, budget, memory_timeout);
  ASSIGN_OR_RETURN(const MutableByteSpan table,
                   allocator.AllocateBytes(count * sizeof(std::string_view)));
  auto* const arguments = reinterpret_cast<std::string_view*>(table.data());
  for (size_t index = 0; index < count; ++index) {
    ASSIGN_OR_RETURN(const std::string_view argument, ReadBulkString(source, allocator));
    if (request.rejection.IsOk()) std::construct_at(arguments + index, argument);
    if (index == 0) request.guards = GetSessionGuards(argument);
  }
  if (request.rejection.IsOk()) request.arguments = {arguments, count};
  return request;
}

char TakeCharacter(std::string_view& text) {
  const char character = text.front();
  text.remove_prefix(1);
  return character;
}

// Consumes what follows a backslash in double quotes.
char TakeEscapedCharacter(std::string_view& text) {
  const char character = TakeCharacter(text);
  uint8_t byte = 0;
  if (character == 'x' && text.size() >= 2 &&
      std::from_chars(text.data(), text.data() + 2, byte, 16).ptr == text.data() + 2) {
    text.remove_prefix(2);
    return static_cast<char>(byte);
  }
  const size_t index = std::string_view("nrtba").find(character);
  return index == std::string_view::npos ? character : "\n\r\t\b\a"[index];
}

// Consumes one word of an inline command, with the quoting rules of redis-cli.
Result<std::string> TakeWord(std::string_view& text) {
  std::string word;
  char quote = 0;
  while (!text.empty() && (quote != 0 || !absl::ascii_isspace(text.front()))) {
    const char character = TakeCharacter(text);
    if (quote == 0 && (character == '"' || character == '\'')) {
      quote = character;
    } else if (quote != 0 && character == quote) {
      if (text.empty() || absl::ascii_isspace(text.front())) return word;
      break;
    } else if (character == '\\' && quote == '"' && !text.empty()) {
      word += TakeEscapedCharacter(text);
    } else if (character == '\\' && quote == '\'' && text.starts_with('\'')) {
      word += TakeCharacter(text);
    } else {
      word += character;
    }
  }
  if (quote != 0) return Status(StatusCode::kCorrupt, "unbalanced quotes in an inline command");
  return word;
}

Result<RespRequest> ParseInlineCommand(ByteSource& source) {
  ASSIGN_OR_RETURN(const std::string line, ReadLine(source, kSmallRequestBytes));
  const auto words = std::make_shared<std::vector<std::string>>();
  for (std::string_view text = TrimWhitespace(line); !text.empty(); text = TrimWhitespace(text)) {
    ASSIGN_OR_RETURN(words->emplace_back(), TakeWord(text));
  }
  const auto views = std::make_shared<std::vector<std::string_view>>(words->begin(), words->end());
  return RespRequest{.arguments = *views,
                     .owners = {words, views},
                     .memory_bytes = line.size() + words->size() * (sizeof(std::string) +
                                                                    sizeof(std::string_view)),
                     .guards = GetSessionGuards(words->empty() ? "" : words->front())};
}

Status SkipRequest(ByteSource& source) {
  ASSIGN_OR_RETURN(const std::string_view bytes, source.PeekBytes());
  if (bytes.front() != '*') return ReadLine(source, kSmallRequestBytes).GetStatus();
  ASSIGN_OR_RETURN(const size_t count, ReadArgumentCount(source));
  for (size_t index = 0; index < count; ++index) {
    ASSIGN_OR_RETURN(const size_t size, ReadBulkLength(source));
    RETURN_IF_ERROR(SkipBytes(source, size + kBulkTerminator.size()));
  }
  return {};
}

}  // namespace

bool EndsAtRequestBoundary(std::string_view input) {
  StringSource source(input, input.size());
  while (source.PeekBytes().IsOk()) {
    if (!SkipRequest(source).IsOk()) return false;
  }
  return true;
}

Result<RespRequest> ParseRequest(ByteSource& source, BudgetAccount* budget,
                                 Duration memory_timeout) {
  ASSIGN_OR_RETURN(const std::string_view bytes, source.PeekBytes());
  if (bytes.front() != '*') return ParseInlineCommand(source);
  return ParseArray(source, budget, memory_timeout);
}

std::optional<int64_t> ParseRespInteger(std::string_view text) {
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return value;
}

}  // namespace stripecache
