// Whole-file reads and writes. Error messages name the path.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "common/status.h"

namespace stripecache {

// Returns kInvalidArgument with a message that names `path` and describes errno.
Status MakeReadError(const std::filesystem::path& path);

// Fails with kInvalidArgument if `path` cannot be read or has more than `max_size_bytes`.
Result<std::string> ReadFile(const std::filesystem::path& path, uint64_t max_size_bytes = kGiB);

struct TextLine {
  size_t line_number = 0;  // Starts at 1.
  std::string text;
};

// Returns the lines that are not blank, without surrounding whitespace. Accepts LF, CRLF and CR
// line endings, and UTF-8 or UTF-16 byte order marks. Fails like ReadFile.
Result<std::vector<TextLine>> ReadTextLines(const std::filesystem::path& path,
                                            uint64_t max_size_bytes = kGiB);

// Replaces `path`, and syncs the file and its directory. After a crash, `path` has either its old
// contents or `contents`. A file keeps its permissions, and a new one gets `mode` less the umask.
// It keeps its owner and group as far as the process may set them. Fails with kSystemError.
Status WriteFileAtomically(const std::filesystem::path& path, std::string_view contents,
                           mode_t mode = 0666);

// Like WriteFileAtomically without the syncs: other processes see the old or the new contents, but
// a crash of the machine may lose both.
Status ReplaceFile(const std::filesystem::path& path, std::string_view contents, mode_t mode);

// Removes `path` if it exists, and syncs its directory. Fails with kSystemError.
Status RemoveFileDurably(const std::filesystem::path& path);

// Writes all of `bytes` to the blocking `descriptor`. `name` is for the error message.
Status WriteAllBytes(int descriptor, std::string_view bytes, std::string_view name);

}  // namespace stripecache
