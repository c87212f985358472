// The outcome of an operation, as a value.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

namespace stripecache {

// The numeric values are part of the wire protocol.
enum class StatusCode : uint8_t {
  kOk = 0,
  kMiss = 1,             // The key has no value. The message is the miss reason.
  kInvalidArgument = 2,  // The input is invalid or exceeds a limit. Nothing changed.
  kRefused = 3,          // The write had no effect.
  kOutcomeUnknown = 4,   // The write may become visible, but never overrides a later write.
  kUnavailable = 5,      // No quorum, or no connection, before the timeout.
  kUnauthenticated = 6,  // The token is missing or wrong, or its role is insufficient.
  kInterrupted = 7,      // Call::Cancel or ClientOptions::is_interrupted ended the call.
  kCorrupt = 8,          // A checksum did not match, or a message or file is malformed.
  kSystemError = 9,      // A system call or an allocation failed.
  // The remaining codes pass between processes. Of them, only GetRanges returns one: kConflict.
  kStaleEpoch = 10,  // The member knows a newer configuration of the group.
  kNotReady = 11,    // The member cannot serve this group or epoch yet. Retry shortly.
  kNotMember = 12,   // The request names another incarnation or another cluster.
  kFenced = 13,      // The version is at or below the fence or the floor.
  kOverloaded = 14,  // The receiver is out of memory or queue space. Retry shortly.
  kNotFound = 15,    // The node does not hold the chunk.
  kConflict = 16,    // The request conflicts with stored state, such as a higher term.
};

// Returns a lower-case name, such as "outcome_unknown".
std::string_view GetStatusCodeName(StatusCode code);

class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(StatusCode code, std::string message) : code_(code), message_(std::move(message)) {}

  bool IsOk() const { return code_ == StatusCode::kOk; }
  StatusCode GetCode() const { return code_; }
  const std::string& GetMessage() const { return message_; }

 private:
  StatusCode code_ = StatusCode::kOk;
  std::string message_;
};

// A value, or the Status that explains its absence. Dereferencing requires IsOk().
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::move(value)) {}         // NOLINT(google-explicit-constructor)
  Result(Status status) : state_(std::move(status)) {}  // NOLINT(google-explicit-constructor)

  bool IsOk() const { return state_.index() == 0; }
  StatusCode GetCode() const { return IsOk() ? StatusCode::kOk : std::get<1>(state_).GetCode(); }
  Status GetStatus() const { return IsOk() ? Status() : std::get<1>(state_); }

  T& operator*() & { return std::get<0>(state_); }
  const T& operator*() const& { return std::get<0>(state_); }
  T&& operator*() && { return std::get<0>(std::move(state_)); }
  T* operator->() { return &std::get<0>(state_); }
  const T* operator->() const { return &std::get<0>(state_); }

 private:
  std::variant<T, Status> state_;
};

}  // namespace stripecache
