#include "client/read/chunk_sources.h"

#include <algorithm>
#include <tuple>

namespace stripecache {

size_t ChunkSources::AddHolder(int chunk_index, const Member& holder) {
  auto source = std::ranges::find_if(sources_, [&](const ChunkSource& other) {
    return other.chunk_index == chunk_index && other.holder == holder && !other.replica;
  });
  if (source == sources_.end()) source = sources_.insert(source, {chunk_index, holder});
  // One corrupt reply may be the network's fault.
  source->has_failed = source->corrupt_reply_count > 1;
  return source - sources_.begin();
}

void ChunkSources::AddReplicas(int chunk_index, const Member& holder, const ReadReply& reply) {
  const std::optional<ReplicaSlices>& slices = reply.replica_slices;
  std::span<const Address> addresses;
  if (reply.replica) {
    addresses = {&*reply.replica, 1};
  } else if (slices && slices->segment_block_count > 0 &&
             slices->sources.size() <= kMaxSliceCount) {
    addresses = slices->sources;
  }
  if (addresses.empty() || (redirected_chunks_ & (1U << chunk_index)) != 0) return;
  redirected_chunks_ |= 1U << chunk_index;
  NodeHealth& health = context_.state.health;
  const TimePoint now = context_.environment.GetTime();
  for (size_t i = 0; i < addresses.size(); ++i) {
    const Address& address = addresses[i];
    if (address == holder.address || health.IsSlow(address, now) ||
        (health.IsSuspected(context_.environment, address) && !health.ClaimProbe(address, now))) {
      continue;
    }
    sources_.push_back({chunk_index, holder, address,
                        slices ? slices->segment_block_count : uint16_t{0},
                        static_cast<uint16_t>(addresses.size()), static_cast<uint16_t>(i)});
  }
}

// A replica gets no other requests, so reading from a suspected one is its probe. One that was late
// is preferred again once it has sent a byte, because the holder cannot serve all of its readers.
bool ChunkSources::IsPreferred(const ChunkSource& source, bool avoids_slow_nodes) const {
  NodeHealth& health = context_.state.health;
  if (source.replica)
    return !source.was_late || !health.IsSuspected(context_.environment, *source.replica);
  if (health.IsSuspected(context_.environment, source.holder.address)) return false;
  return (!avoids_slow_nodes && !source.was_late) ||
         !health.IsSlow(source.holder.address, context_.environment.GetTime());
}

template <typename Predicate>
ChunkMask ChunkSources::FindChunks(Predicate predicate) const {
  ChunkMask chunks = 0;
  std::array<uint8_t, kMaxChunkCount> slice_counts{};
  for (const ChunkSource& source : sources_) {
    if (predicate(source) &&
        (!source.replica || ++slice_counts[source.chunk_index] == source.slice_count))
      chunks |= 1U << source.chunk_index;
  }
  return chunks;
}

// A request to one source cancels a late one to another. If the holder and a replica are both
// silent, they would replace each other forever, so the read has to use another chunk.
ChunkMask ChunkSources::GetRequestableChunks() const {
  const ChunkMask late_chunks =
      redirected_chunks_ == 0 ? 0 : FindChunks([](const ChunkSource& source) {
        return !source.replica && source.late_request_count > 0;
      });
  return FindChunks([&](const ChunkSource& source) {
    const bool is_holder_late = (late_chunks & (1U << source.chunk_index)) != 0;
    return source.IsRequestable() &&
           (!source.replica || !is_holder_late || IsPreferred(source, true));
  });
}

ChunkAvailability ChunkSources::GetAvailability(bool avoids_slow_nodes) const {
  ChunkAvailability availability{.requestable = GetRequestableChunks()};
  availability.preferred = FindChunks([&](const ChunkSource& source) {
    return source.IsRequestable() && IsPreferred(source, avoids_slow_nodes);
  });
  return availability;
}

size_t ChunkSources::ChooseSource(int chunk_index, uint32_t row) const {
  const auto get_rank = [&](const ChunkSource& source) {
    const bool is_candidate =
        source.chunk_index == chunk_index && source.HasRow(row) && source.IsRequestable();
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
