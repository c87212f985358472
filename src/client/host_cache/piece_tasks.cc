#include "client/host_cache/piece_tasks.h"

namespace stripecache {

bool StartPieceTasks(const ClientContext& context, const PieceLayout& layout,
                     const std::vector<PieceWork>& pieces, Handle& job,
                     std::function<void(size_t begin, size_t end)> process,
                     std::function<void()> on_done) {
  // Fewer bytes take less time than a handoff to a worker.
  constexpr uint64_t kMinTaskBytes = kMiB;
  const auto get_page = [&](size_t position) {
    return reinterpret_cast<uintptr_t>(pieces[position].destination) / kHugePageBytes;
  };
  std::vector<size_t> boundaries = {0};
  uint64_t task_bytes = 0;
  for (size_t position = 0; position < pieces.size(); ++position) {
    if (task_bytes >= kHugePageBytes ||
        (task_bytes >= kMinTaskBytes && get_page(position) != get_page(position - 1))) {
      boundaries.push_back(position);
      task_bytes = 0;
    }
    task_bytes += layout.GetSize(pieces[position].index);
  }
  const size_t task_count = boundaries.size();
  if (task_count == 1 && task_bytes <= kMinTaskBytes + kBlockBytes) {
    process(0, pieces.size());
    return false;
  }
  boundaries.push_back(pieces.size());
  job = context.environment.StartTasks(
      task_count, context.GetCallBytes(layout.GetValueBytes()),
      [boundaries = std::move(boundaries), process = std::move(process)](size_t index) {
        process(boundaries[index], boundaries[index + 1]);
      },
      std::move(on_done));
  return true;
}

}  // namespace stripecache
