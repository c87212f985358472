// The files of --value-directory, loaded into memory.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "bench/mapped_buffer.h"

namespace stripecache {

// Immutable, and so thread-safe.
class ValueFile {
 public:
  // Requires !contents.empty().
  explicit ValueFile(ByteSpan contents);

  ByteSpan GetBytes() const { return memory_.GetBytes(); }
  // Compares the size and the CRC-64, which is twice as fast as comparing two buffers in memory.
  bool Matches(ByteSpan bytes) const;

 private:
  const MappedBuffer memory_;
  const uint64_t checksum_;
};

using ValueFileList = std::vector<std::shared_ptr<const ValueFile>>;
using ValueFileMap =
    std::map<std::string, std::shared_ptr<const ValueFile>, std::less<>>;  // By key.

// Returns the files below `directory` whose size is in the inclusive range, sorted by size. Fails
// if there is none. Requires min_size_bytes > 0.
Result<ValueFileList> LoadValueFiles(const std::filesystem::path& directory,
                                     uint64_t min_size_bytes, uint64_t max_size_bytes);

}  // namespace stripecache
