#include "simulation/chunk_ledger.h"

#include "placement/configuration.h"
#include "simulation/eviction_ledger.h"

namespace stripecache {

size_t ChunkLedger::StartOutage(std::set<Address> side) {
  outages_.push_back({std::move(side)});
  return outages_.size() - 1;
}

void ChunkLedger::EndOutage(size_t outage_index) {
  outages_[outage_index].end_time = cluster_.GetElapsedTime();
}

bool ChunkLedger::WasUnreachable(const Address& node, const Address& client,
                                 Duration start_time) const {
  return std::ranges::any_of(outages_, [&](const Outage& outage) {
    return outage.end_time >= start_time &&
           outage.side.contains(node) != outage.side.contains(client);
  });
}

std::vector<ChunkInfo> ChunkLedger::ListChunks(const SimulatedNode& node) const {
  std::vector<ChunkInfo> chunks;
  for (GroupIndex group = 0; group < cluster_.GetOptions().parameters.group_count; ++group) {
    std::ranges::move(node.ReadGroup(group).chunks, std::back_inserter(chunks));
  }
  return chunks;
}

std::vector<ChunkLedger::IntactCopy> ChunkLedger::ListCopies(
    const std::string& key, const SimulatedNode* excluded_node) const {
  const GroupIndex group = cluster_.GetGroup(key);
  const MemberSet members = cluster_.GetLatestConfiguration(group).current;
  std::vector<IntactCopy> copies;
  for (const SimulatedNode& node : cluster_.GetNodes()) {
    if (const auto entry = retained_chunks_.find(node.member.address);
        entry != retained_chunks_.end()) {
      for (const ChunkInfo& chunk : entry->second) {
        if (chunk.key == key) copies.push_back({chunk.id, node.member});
      }
    }
    if (!node.node || &node == excluded_node) continue;
    for (const ChunkInfo& chunk : node.GetStore().GetChunkStore().GetChunks(group, key)) {
      const auto damage = damage_.find(chunk.id.stripe_id);
      if (damage == damage_.end() || !damage->second.has_corruption ||
          node.IsChunkIntact(group, chunk)) {
        copies.push_back(
            {chunk.id, node.member, FindSlot(members, node.member.incarnation) != nullptr});
      }
    }
  }
  return copies;
}

void ChunkLedger::RecordCrash(const SimulatedNode& node) {
  ObserveRepairs();
  for (const ChunkInfo& chunk : ListChunks(node)) {
    damage_[chunk.id.stripe_id].last_crash_time = cluster_.GetElapsedTime();
    RecordDestroyedCopy(chunk, &node);
  }
}

void ChunkLedger::RecordCrashWithMemory(const SimulatedNode& node) {
  RecordStopWithMemory(node);
  for (const ChunkInfo& chunk : ListChunks(node)) {
    damage_[chunk.id.stripe_id].last_crash_time = cluster_.GetElapsedTime();
  }
  crash_outage_indexes_[node.member.address] = StartOutage({node.member.address});
}

void ChunkLedger::RecordStopWithMemory(const SimulatedNode& node) {
  ObserveRepairs();
  for (const ChunkInfo& chunk : ListChunks(node)) {
    if (node.IsChunkIntact(cluster_.GetGroup(chunk.key), chunk))
      retained_chunks_[node.member.address].push_back(chunk);
  }
}

void ChunkLedger::RecordMemoryLoss(const SimulatedNode& node) {
  for (const ChunkInfo& chunk : std::exchange(retained_chunks_[node.member.address], {})) {
    damage_[chunk.id.stripe_id].last_crash_time = cluster_.GetElapsedTime();
    RecordDestroyedCopy(chunk, &node);
  }
}

void ChunkLedger::RecordRestart(const SimulatedNode& node, IncarnationId predecessor) {
  if (const auto entry = crash_outage_indexes_.extract(node.member.address))
    EndOutage(entry.mapped());
  // An inherited duplicate is not the work of repair.
  for (const ChunkInfo& chunk : std::exchange(retained_chunks_[node.member.address], {})) {
    auto& duplicate_holders = damage_[chunk.id.stripe_id].duplicate_holders;
    const auto entry = duplicate_holders.find(chunk.id.index);
    if (entry != duplicate_holders.end() && entry->second.contains(predecessor)) {
      entry->second.insert(node.member.incarnation);
    }
  }
}

void ChunkLedger::RecordExit(const SimulatedNode& node, Duration signal_time) {
  ObserveRepairs();
  const size_t parity_chunk_count = cluster_.GetOptions().parameters.parity_chunk_count;
  for (const ChunkInfo& chunk : ListChunks(node)) {
    StripeDamage& damage = damage_[chunk.id.stripe_id];
    const StripeDamage previous = damage;
    RecordDestroyedCopy(chunk, &node);
    if (previous.max_destroyed_count > parity_chunk_count ||
        damage.max_destroyed_count <= parity_chunk_count || damage.has_corruption ||
        damage.last_crash_time >= signal_time) {
      continue;
    }
    // The node has relied on the remaining duplicates, so repair may no longer free them.
    const std::vector<IntactCopy> copies = ListCopies(chunk.key, &node);
    damage.max_destroyed_count = previous.max_destroyed_count;
    UpdateDamage(chunk.id.stripe_id, copies, /*keeps_duplicates=*/true, damage);
    if (damage.max_destroyed_count <= parity_chunk_count) continue;
    cluster_.LogEvent("the exit makes {} {} unreadable", chunk.key, FormatVersion(chunk.version));
    for (const IntactCopy& copy : copies) {
      if (copy.chunk.stripe_id != chunk.id.stripe_id) continue;
      cluster_.LogEvent("{}: chunk {} is on {}", chunk.key, copy.chunk.index,
                        copy.holder.address.ip.back());
    }
    damage = previous;
  }
}

void ChunkLedger::RecordCorruption(const ChunkInfo& chunk) {
  damage_[chunk.id.stripe_id].has_corruption = true;
  RecordDestroyedCopy(chunk, /*ending_node=*/nullptr);
}

void ChunkLedger::RecordDestroyedCopy(const ChunkInfo& chunk, const SimulatedNode* ending_node) {
  StripeDamage& damage = damage_[chunk.id.stripe_id];
  damage.key = chunk.key;
  std::set<IncarnationId>& holders = damage.duplicate_holders[chunk.id.index] = {};
  const std::vector<IntactCopy> copies = ListCopies(chunk.key, ending_node);
  for (const IntactCopy& copy : copies) {
    if (copy.chunk == chunk.id) holders.insert(copy.holder.incarnation);
  }
  UpdateDamage(chunk.id.stripe_id, copies, /*keeps_duplicates=*/false, damage);
}

void ChunkLedger::UpdateDamage(StripeId stripe_id, const std::vector<IntactCopy>& copies,
                               bool keeps_duplicates, StripeDamage& damage) const {
  for (const auto& [index, holder] : damage.substitute_holders) {
    const SimulatedNode* node = cluster_.FindNode(holder);
    if (node != nullptr && IsNodeFull(*node) &&
        std::ranges::count(copies, ChunkId{stripe_id, index}, &IntactCopy::chunk) == 0) {
      damage.duplicate_holders[index] = {};
    }
  }
  std::set<uint8_t> member_indexes;
  for (const auto& [chunk, holder, is_on_member] : copies) {
    if (chunk.stripe_id != stripe_id) continue;
    if (is_on_member) member_indexes.insert(chunk.index);
    const auto entry = damage.duplicate_holders.find(chunk.index);
    if (entry != damage.duplicate_holders.end() &&
        (keeps_duplicates || !entry->second.contains(holder.incarnation))) {
      damage.duplicate_holders.erase(entry);
      damage.substitute_holders[chunk.index] = holder.incarnation;
    }
  }
  const size_t destroyed_count = std::ranges::count_if(
      damage.duplicate_holders,
      [&](const auto& entry) { return !member_indexes.contains(entry.first); });
  damage.max_destroyed_count = std::max(damage.max_destroyed_count, destroyed_count);
}

void ChunkLedger::ObserveRepairs(bool has_converged) {
  for (auto& [stripe_id, damage] : damage_) {
    if (damage.duplicate_holders.empty() && damage.substitute_holders.empty()) continue;
    UpdateDamage(stripe_id, ListCopies(damage.key), has_converged, damage);
    if (has_converged) damage.substitute_holders.clear();
  }
}

ChunkLedger::Snapshot ChunkLedger::TakeSnapshot(const std::string& key) {
  Snapshot snapshot{cluster_.GetElapsedTime(), ListCopies(key)};
  for (auto& [stripe_id, damage] : damage_) {
    if (damage.key != key) continue;
    UpdateDamage(stripe_id, snapshot.copies, /*keeps_duplicates=*/false, damage);
    for (const auto& [index, holders] : damage.duplicate_holders) {
      snapshot.destroyed_chunks.push_back({stripe_id, index});
    }
  }
  return snapshot;
}

bool ChunkLedger::IsDestroyed(const Stripe& stripe) {
  const auto entry = damage_.find(stripe.id);
  if (entry == damage_.end()) return false;
  StripeDamage& damage = entry->second;
  UpdateDamage(stripe.id, ListCopies(damage.key), /*keeps_duplicates=*/false, damage);
  return damage.max_destroyed_count > stripe.parity_chunk_count;
}

bool ChunkLedger::WasUnreadable(const Stripe& stripe, const Address& client, const Snapshot& start,
                                const Snapshot& end) const {
  std::set<uint8_t> failed_indexes;
  std::set<IncarnationId> failed_holders;
  for (const Snapshot* snapshot : {&start, &end}) {
    const auto count_failure = [&](ChunkId chunk, IncarnationId holder) {
      const auto is_substitute = [&](const IntactCopy& copy) {
        return copy.chunk == chunk && copy.is_on_member &&
               !WasUnreachable(copy.holder.address, client, start.time);
      };
      if (chunk.stripe_id != stripe.id || std::ranges::any_of(snapshot->copies, is_substitute))
        return;
      failed_indexes.insert(chunk.index);
      failed_holders.insert(holder);
    };
    for (const ChunkId chunk : snapshot->destroyed_chunks)
      count_failure(chunk, IncarnationId{chunk.index});
    for (const IntactCopy& copy : snapshot->copies) {
      if (copy.chunk.stripe_id != stripe.id) continue;
      cluster_.LogEvent("at {:.6f}, chunk {} was on {}", ToSeconds(snapshot->time),
                        copy.chunk.index, copy.holder.address.ip.back());
      if (WasUnreachable(copy.holder.address, client, start.time)) {
        count_failure(copy.chunk, copy.holder.incarnation);
      }
    }
  }
  // Two copies of one chunk count once, as do two chunks that one node held in turn.
  return std::min(failed_indexes.size(), failed_holders.size()) > stripe.parity_chunk_count;
}

}  // namespace stripecache
