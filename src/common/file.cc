#include "common/file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <iconv.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <random>
#include <tuple>

#include "common/file_descriptor.h"
#include "common/text.h"

namespace stripecache {
namespace {

// `text` starts with a byte order mark, which the result omits.
Result<std::string> ConvertUtf16ToUtf8(std::string text, const std::filesystem::path& path) {
  iconv_t converter = iconv_open("UTF-8", "UTF-16");
  if (reinterpret_cast<intptr_t>(converter) == -1) return MakeSystemError("iconv_open for UTF-16");
  const absl::Cleanup close_converter = [converter] { iconv_close(converter); };
  std::string converted(2 * text.size(), '\0');
  char* input = text.data();
  char* output = converted.data();
  size_t input_size = text.size();
  size_t output_size = converted.size();
  if (iconv(converter, &input, &input_size, &output, &output_size) == static_cast<size_t>(-1)) {
    return MakeError(StatusCode::kInvalidArgument, "{} has invalid UTF-16 at offset {}",
                     QuoteText(path.native()), text.size() - input_size);
  }
  converted.resize(converted.size() - output_size);
  return converted;
}

// Returns whether the permissions were copied. An unprivileged process cannot copy every owner.
bool CopyOwnerAndPermissions(const struct stat& source, int descriptor) {
  struct stat target {};
  if (fstat(descriptor, &target) != 0) return false;
  if (target.st_gid != source.st_gid)
    std::ignore = fchown(descriptor, target.st_uid, source.st_gid);
  // After a change of the owner, fchmod would need CAP_FOWNER.
  if (fchmod(descriptor, source.st_mode & ACCESSPERMS) != 0) return false;
  if (target.st_uid != source.st_uid)
    std::ignore = fchown(descriptor, source.st_uid, source.st_gid);
  return true;
}

Status WriteAndRename(const std::filesystem::path& path, std::string_view contents, mode_t mode,
                      bool is_synced) {
  const std::string name = QuoteText(path.native());
  std::random_device random;
  const std::filesystem::path temporary_path =
      path.parent_path() / fmt::format(".stripecache-{:08x}{:08x}.tmp", random(), random());
  struct stat previous {};
  const bool has_previous = stat(path.c_str(), &previous) == 0;
  const FileDescriptor file(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                                 has_previous ? 0600 : mode));
  if (!file.IsValid()) return MakeSystemError("cannot create " + name);
  absl::Cleanup remove_temporary_file = [&] { unlink(temporary_path.c_str()); };

  RETURN_IF_ERROR(WriteAllBytes(file.Get(), contents, name));
  // Without a sync, a network file system reports a failed write only when a descriptor closes.
  if ((has_previous && !CopyOwnerAndPermissions(previous, file.Get())) ||
      (is_synced ? fsync(file.Get()) : close(dup(file.Get()))) != 0 ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    return MakeSystemError("cannot write " + name);
  }
  std::move(remove_temporary_file).Cancel();
  return {};
}

Status SyncParentDirectory(const std::filesystem::path& path) {
  const std::filesystem::path parent = path.has_parent_path() ? path.parent_path() : ".";
  const FileDescriptor directory(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.IsValid() || fsync(directory.Get()) != 0) {
    return MakeSystemError("cannot sync " + QuoteText(parent.native()));
  }
  return {};
}

}  // namespace

Status MakeReadError(const std::filesystem::path& path) {
  return {StatusCode::kInvalidArgument,
          MakeSystemError("cannot read " + QuoteText(path.native())).GetMessage()};
}

Result<std::string> ReadFile(const std::filesystem::path& path, uint64_t max_size_bytes) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.IsValid()) return MakeReadError(path);
  std::string contents;
  std::array<char, 64 * kKiB> buffer;
  while (contents.size() <= max_size_bytes) {
    const ssize_t size = read(file.Get(), buffer.data(), buffer.size());
    if (size == 0) return contents;
    if (size < 0 && errno != EINTR) return MakeReadError(path);
    if (size > 0) contents.append(buffer.data(), static_cast<size_t>(size));
  }
  return MakeError(StatusCode::kInvalidArgument, "{} exceeds the limit of {} bytes",
                   QuoteText(path.native()), max_size_bytes);
}

Result<std::vector<TextLine>> ReadTextLines(const std::filesystem::path& path,
                                            uint64_t max_size_bytes) {
  ASSIGN_OR_RETURN(std::string contents, ReadFile(path, max_size_bytes));
  if (contents.starts_with("\xff\xfe") || contents.starts_with("\xfe\xff")) {
    ASSIGN_OR_RETURN(contents, ConvertUtf16ToUtf8(std::move(contents), path));
  }
  constexpr std::string_view kUtf8ByteOrderMark = "\xef\xbb\xbf";
  std::string_view remaining = contents;
  if (remaining.starts_with(kUtf8ByteOrderMark)) remaining.remove_prefix(kUtf8ByteOrderMark.size());

  std::vector<TextLine> lines;
  for (size_t line_number = 1; !remaining.empty(); ++line_number) {
    const auto* end = std::find_if(remaining.begin(), remaining.end(),
                                   [](char byte) { return byte == '\n' || byte == '\r'; });
    const std::string_view text = TrimWhitespace({remaining.begin(), end});
    if (!text.empty()) lines.push_back({line_number, std::string(text)});
    remaining = {end, remaining.end()};
    if (!remaining.empty()) remaining.remove_prefix(remaining.starts_with("\r\n") ? 2 : 1);
  }
  return lines;
}

Status WriteFileAtomically(const std::filesystem::path& path, std::string_view contents,
                           mode_t mode) {
  RETURN_IF_ERROR(WriteAndRename(path, contents, mode, /*is_synced=*/true));
  return SyncParentDirectory(path);
}

Status RemoveFileDurably(const std::filesystem::path& path) {
  // On a read-only file system, unlink fails even for a file that does not exist.
  if (access(path.c_str(), F_OK) != 0 && (errno == ENOENT || errno == EACCES)) return {};
  if (unlink(path.c_str()) != 0)
    return MakeSystemError("cannot remove " + QuoteText(path.native()));
  return SyncParentDirectory(path);
}

Status ReplaceFile(const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  return WriteAndRename(path, contents, mode, /*is_synced=*/false);
}

Status WriteAllBytes(int descriptor, std::string_view bytes, std::string_view name) {
  while (!bytes.empty()) {
    const ssize_t size = write(descriptor, bytes.data(), bytes.size());
    if (size < 0 && errno != EINTR) return MakeSystemError(fmt::format("cannot write {}", name));
    if (size > 0) bytes.remove_prefix(static_cast<size_t>(size));
  }
  return {};
}

}  // namespace stripecache
