#include "bench/value_files.h"

#include <isa-l/crc64.h>

#include <algorithm>
#include <set>

#include "common/file.h"
#include "common/text.h"

namespace stripecache {
namespace {

uint64_t ComputeCrc(ByteSpan bytes) {
  return crc64_ecma_refl(0, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

}  // namespace

ValueFile::ValueFile(ByteSpan contents)
    : memory_(contents.size(), MappedBuffer::kPrivate), checksum_(ComputeCrc(contents)) {
  std::ranges::copy(contents, memory_.GetBytes().begin());
}

bool ValueFile::Matches(ByteSpan bytes) const {
  return bytes.size() == GetBytes().size() && ComputeCrc(bytes) == checksum_;
}

Result<ValueFileList> LoadValueFiles(const std::filesystem::path& directory,
                                     uint64_t min_size_bytes, uint64_t max_size_bytes) {
  std::set<std::pair<uint64_t, std::filesystem::path>> paths_by_size;
  try {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
      const uint64_t size = entry.is_regular_file() ? entry.file_size() : 0;
      if (size >= min_size_bytes && size <= max_size_bytes)
        paths_by_size.emplace(size, entry.path());
    }
  } catch (const std::filesystem::filesystem_error& error) {
    return MakeError(StatusCode::kInvalidArgument, "cannot list {}: {}",
                     QuoteText(directory.native()), error.code().message());
  }
  if (paths_by_size.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} has no file from --min-size {} to --max-size {}",
                     QuoteText(directory.native()), min_size_bytes, max_size_bytes);
  }
  ValueFileList files;
  for (const auto& [size, path] : paths_by_size) {
    ASSIGN_OR_RETURN(const std::string contents, ReadFile(path));
    if (contents.size() != size) {
      return MakeError(StatusCode::kInvalidArgument, "{} changed while it was read",
                       QuoteText(path.native()));
    }
    files.push_back(std::make_shared<ValueFile>(AsBytes(contents)));
  }
  return files;
}

}  // namespace stripecache
