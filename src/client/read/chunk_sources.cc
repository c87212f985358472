#include "client/read/chunk_sources.h"

#include <algorithm>
#include <tuple>

namespace stripecache {

size_t ChunkSources::AddHolder(int chunk_index, const Member& holder,
                               const std::optional<Address>& replica) {
  NodeHealth& health = context_.state.health;
  if (replica && !health.IsSlow(*replica, context_.environment.GetTime()) &&
      (!health.IsSuspected(context_.environment, *replica) ||
       health.ClaimProbe(*replica, context_.environment.GetTime()))) {
    AddSource(chunk_index, holder, replica);
  }
  return AddSource(chunk_index, holder, std::nullopt);
}

size_t ChunkSources::AddSource(int chunk_index, const Member& holder,
                               const std::optional<Address>& replica) {
  auto source = std::ranges::find_if(sources_, [&](const ChunkSource& other) {
    return other.chunk_index == chunk_index && other.holder == holder && other.replica == replica;
  });
  if (source == sources_.end()) source = sources_.insert(source, {chunk_index, holder, replica});
  // One corrupt reply may be the network's fault.
  source->has_failed = source->corrupt_reply_count > 1;
  return source - sources_.begin();
}

// A replica gets no other requests, so reading from a suspected one is its probe.
bool ChunkSources::IsPreferred(const ChunkSource& source, bool avoids_slow_nodes) const {
  if (source.replica) return !source.was_late;
  NodeHealth& health = context_.state.health;
  if (health.IsSuspected(context_.environment, source.holder.address)) return false;
  return (!avoids_slow_nodes && !source.was_late) ||
         !health.IsSlow(source.holder.address, context_.environment.GetTime());
}

ChunkMask ChunkSources::GetRequestableChunks() const {
  ChunkMask chunks = 0;
  for (const ChunkSource& source : sources_) {
    if (source.IsRequestable()) chunks |= 1U << source.chunk_index;
  }
  return chunks;
}

ChunkAvailability ChunkSources::GetAvailability(bool avoids_slow_nodes) const {
  ChunkAvailability availability{.requestable = GetRequestableChunks()};
  for (const ChunkSource& source : sources_) {
    if (source.IsRequestable() && IsPreferred(source, avoids_slow_nodes))
      availability.preferred |= 1U << source.chunk_index;
  }
  return availability;
}

size_t ChunkSources::ChooseSource(int chunk_index) const {
  const auto get_rank = [&](const ChunkSource& source) {
    const bool is_candidate = source.chunk_index == chunk_index && source.IsRequestable();
    return std::tuple(is_candidate, is_candidate && IsPreferred(source, true),
                      source.replica.has_value());
  };
  return std::ranges::max_element(sources_, {}, get_rank) - sources_.begin();
}

std::optional<size_t> ChunkSources::ChooseProbedSource(ChunkMask excluded_chunks) {
  for (size_t count = 0; count < sources_.size(); ++count) {
    const size_t index = probe_count_++ % sources_.size();
    const ChunkSource& source = sources_[index];
    const bool is_excluded = (excluded_chunks & (1U << source.chunk_index)) != 0;
    if (source.IsRequestable() && !source.replica && !is_excluded) return index;
  }
  return std::nullopt;
}

}  // namespace stripecache
