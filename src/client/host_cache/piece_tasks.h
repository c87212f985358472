// Runs work on the pieces of a value, on several cores if it is large.
#pragma once

#include <functional>
#include <vector>

#include "client/host_cache/piece_layout.h"
#include "client/runtime/client_context.h"

namespace stripecache {

struct PieceWork {
  size_t index = 0;
  // Where the piece is written. Threads that fault one huge page would each clear one.
  const std::byte* destination = nullptr;
};

// Calls `process` with consecutive runs [begin, end) of the elements of `pieces`. Returns false if
// that is complete. Otherwise it continues in `job`, and `on_done` runs as a callback.
bool StartPieceTasks(const ClientContext& context, const PieceLayout& layout,
                     const std::vector<PieceWork>& pieces, Handle& job,
                     std::function<void(size_t begin, size_t end)> process,
                     std::function<void()> on_done);

}  // namespace stripecache
