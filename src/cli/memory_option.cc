#include "cli/memory_option.h"

#include <spdlog/spdlog.h>

#include "common/units.h"

namespace stripecache {

void LowerDefaultMemory(uint64_t& memory_bytes) {
  memory_bytes = std::min(memory_bytes, ReadHostMemoryLimit().GetRecommendedBytes());
}

Status ValidateMemoryOption(uint64_t memory_bytes, const HostMemoryLimit& limit) {
  if (memory_bytes <= limit.GetRecommendedBytes()) return {};
  const std::string message = fmt::format(
      "--memory is {}, but {} is {}, so the kernel can kill the process once it is full; set "
      "--memory to at most {}",
      FormatSize(memory_bytes), limit.source, FormatSize(limit.size_bytes),
      FormatSize(limit.GetRecommendedBytes()));
  if (memory_bytes > limit.size_bytes) return {StatusCode::kInvalidArgument, message};
  spdlog::warn("{}", message);
  return {};
}

}  // namespace stripecache
