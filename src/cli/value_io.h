// The input of `set` and the output of every command.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/status.h"
#include "common/time.h"

namespace stripecache {

// The path that selects standard input or standard output.
inline constexpr std::string_view kStandardStreamPath = "-";

struct InputValue {
  ByteSpan bytes;
  std::shared_ptr<void> owner;
};

// Maps a large regular file, and reads anything else. Fails with kInvalidArgument, also if the
// input exceeds kMaxValueBytes. If a mapped file shrinks while in use, the process exits with
// code 2.
Result<InputValue> ReadInputValue(const std::string& path);

// Replaces a regular file only once all of `bytes` are written. Follows symbolic links. The
// contents of `bytes`, which must be anonymous private memory, are unspecified afterwards.
Status WriteOutputValue(const std::string& path, MutableByteSpan bytes);

// In ISO 8601, in UTC and whole seconds.
std::string FormatWallTime(WallTime time);

Status WriteStandardOutput(std::string_view text);
// The same after a command has taken effect. Fails with kOutcomeUnknown, since other exit codes
// promise that nothing changed.
Status WriteConfirmation(std::string_view text);

}  // namespace stripecache
