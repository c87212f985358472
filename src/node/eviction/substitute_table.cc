#include "node/eviction/substitute_table.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "node/eviction/memory_shortage.h"
#include "placement/configuration.h"
#include "protocol/maintenance_messages.h"

namespace stripecache {
namespace {

// The time for the controller to give a node that has returned its former slots.
constexpr Duration kSlotReturnTimeout = 25s;
// Refilling a node takes at most 256 s at the default repair rate.
constexpr Duration kMoveTimeout = 5min;

}  // namespace

SubstituteTable::SubstituteTable(NodeContext& context, const RepairAllowance& allowance)
    : context_(context), allowance_(allowance) {
  context.groups.AddListener([this](GroupIndex group) { RemoveEndedOutages(group); });
}

void SubstituteTable::AddSubstitute(GroupIndex group, const RestoreTask& task) {
  const GroupConfiguration& configuration = *context_.groups.GetConfiguration(group);
  const NodeSet reachable = ListReachableNodes();
  AddressSet absent = ListAbsentHolders(group, reachable);
  int8_t redundancy = task.redundancy;
  if (task.IsCopy()) {
    // task.redundancy may count one chunk or substitute for each of these, the original included.
    AddressSet uncertain = absent;
    for (const Member& source : configuration.chunk_sources) uncertain.insert(source.address);
    redundancy = static_cast<int8_t>(std::max<ptrdiff_t>(redundancy - std::ssize(uncertain), 0));
  } else {
    // These have failed since the survey, which counted their chunks.
    for (const ChunkHolder& holder : task.holders) {
      if (absent.contains(holder.address)) --redundancy;
    }
  }
  bool may_original_return = !task.IsCopy() && !absent.empty();
  if (!may_original_return) {
    for (const Address& source : ListSuspendedSources(group)) {
      if (!task.MayHaveOriginal(source)) continue;
      absent.insert(source);
      may_original_return = true;
    }
  }
  if (!may_original_return || redundancy <= 0) return;
  const UpdateMark::Scope update(update_mark_);
  const auto [begin, end] = outages_.equal_range(group);
  auto entry = std::find_if(begin, end, [&](const auto& other) {
    return other.second.absent_holders == absent &&
           !HasFurtherFailure(group, other.second, reachable);
  });
  if (entry == end) {
    Outage outage{
        std::move(absent), {}, context_.environment.GetTime(), configuration.current.slots.size()};
    for (const Member& member : GetVoters(configuration)) {
      if (reachable.contains(member.incarnation)) {
        outage.present_members.push_back(member.incarnation);
      }
    }
    entry = outages_.emplace(group, std::move(outage));
  }
  entry->second.substitutes.push_back(
      {task.key, {task.stripe.id, task.index}, redundancy, task.stripe.data_chunk_count});
}

void SubstituteTable::RecordSilentHolders(GroupIndex group,
                                          const std::vector<IncarnationId>& holders) {
  for (const Member& holder : GetChunkHolders(*context_.groups.GetConfiguration(group))) {
    if (absl::c_linear_search(holders, holder.incarnation)) silent_holders_.AddHolder(holder);
  }
}

size_t SubstituteTable::CountAbsentHolders(GroupIndex group) const {
  const GroupConfiguration* configuration = context_.groups.GetConfiguration(group);
  if (configuration == nullptr) return 0;
  return std::ranges::count_if(GetChunkHolders(*configuration),
                               std::bind_front(&SubstituteTable::IsAbsent, this));
}

bool SubstituteTable::FreeSubstitutes(uint64_t size_bytes, EvictionCause cause) {
  if (outages_.empty()) return false;
  if (IsFreeing()) return true;
  const NodeSet reachable = ListReachableNodes();
  if (!SelectSubstitutes(size_bytes, cause, reachable)) return false;
  for (auto& [group, outage] : outages_) {
    if (!outage.selected.empty()) StartQuery(group, outage, reachable);
  }
  return true;
}

bool SubstituteTable::IsFreeing() const {
  return std::ranges::any_of(outages_,
                             [](const auto& entry) { return entry.second.query != nullptr; });
}

void SubstituteTable::RecordRepairAllocation() {
  const MemoryBudget& budget = context_.store.GetBudget();
  if (budget.GetFreeBytes() < budget.GetLimit() / 8)
    move_deadline_ = context_.environment.GetTime() + kMoveTimeout;
}

std::vector<ChunkId> SubstituteTable::ListSelectedChunks(GroupIndex group) const {
  std::vector<ChunkId> chunks;
  for (auto [entry, end] = outages_.equal_range(group); entry != end; ++entry) {
    for (const Substitute& substitute : entry->second.selected) chunks.push_back(substitute.chunk);
  }
  return chunks;
}

bool SubstituteTable::SelectSubstitutes(uint64_t size_bytes, EvictionCause cause,
                                        const NodeSet& reachable) {
  const UpdateMark::Scope update(update_mark_);
  std::vector<std::pair<GroupIndex, Outage*>> candidates;
  for (auto& [group, outage] : outages_) {
    if (OutranksObjects(group, outage, cause)) continue;
    if (!outage.deferred.empty() && !HasFurtherFailure(group, outage, reachable))
      std::ranges::move(std::exchange(outage.deferred, {}), std::back_inserter(outage.substitutes));
    if (!outage.substitutes.empty() && !HasStoppingSource(group, outage)) {
      candidates.emplace_back(group, &outage);
    }
  }
  if (candidates.empty()) return false;
  for (WorkBudget work; !candidates.empty() && size_bytes > 0 && !work.IsExhausted();) {
    const auto candidate = std::ranges::max_element(candidates, {}, [](const auto& entry) {
      return entry.second->substitutes.back().redundancy;
    });
    const auto [group, outage] = *candidate;
    Substitute& substitute = outage->substitutes.back();
    const std::vector<ChunkInfo> chunks = context_.chunks.GetChunks(group, substitute.key);
    const auto chunk = std::ranges::find(chunks, substitute.chunk, &ChunkInfo::id);
    const uint64_t chunk_bytes = chunk == chunks.end() ? 0 : chunk->size_bytes;
    if (chunk != chunks.end()) outage->selected.push_back(std::move(substitute));
    size_bytes = SubtractSaturating(size_bytes, chunk_bytes);
    work.AddCost(GetChunkReleaseCost(chunk_bytes));
    outage->substitutes.pop_back();
    if (outage->substitutes.empty()) candidates.erase(candidate);
  }
  return true;
}

bool SubstituteTable::OutranksObjects(GroupIndex group, const Outage& outage,
                                      EvictionCause cause) const {
  using enum EvictionCause;
  if (cause == kFirstSpare || cause == kProcessMemory) return false;
  if (cause != kRepair && !allowance_.IsGrowing(group)) return false;
  const GroupConfiguration& configuration = *context_.groups.GetConfiguration(group);
  return std::ranges::any_of(GetChunkHolders(configuration), [&](const Member& holder) {
    return outage.absent_holders.contains(holder.address) && IsAbsent(holder);
  });
}

void SubstituteTable::StartQuery(GroupIndex group, Outage& outage, const NodeSet& reachable) {
  MemberList holders;
  for (const Member& holder : GetChunkHolders(*context_.groups.GetConfiguration(group))) {
    if (holder != context_.self && reachable.contains(holder.incarnation))
      holders.push_back(holder);
  }
  const UpdateMark::Scope update(update_mark_);
  if (holders.empty()) {
    if (!HasFurtherFailure(group, outage, reachable)) outage.selected.clear();
    std::ranges::move(std::exchange(outage.selected, {}), std::back_inserter(outage.deferred));
    return;
  }
  std::vector<std::string> keys;
  keys.reserve(outage.selected.size());
  for (const Substitute& substitute : outage.selected) keys.push_back(substitute.key);
  outage.query = std::make_unique<ChunkLocationQuery>(
      context_, group, holders, std::move(keys), [this, group, &outage](ChunkLocations result) {
        HandleLocations(group, outage, std::move(result));
      });
}

void SubstituteTable::HandleLocations(GroupIndex group, Outage& outage, ChunkLocations result) {
  const UpdateMark::Scope update(update_mark_);
  outage.query = nullptr;
  for (const Member& holder : result.silent_holders) silent_holders_.AddHolder(holder);
  std::vector<Substitute> selected = std::exchange(outage.selected, {});
  std::ranges::reverse(selected);
  const bool has_further_failure = HasFurtherFailure(group, outage, ListReachableNodes());
  for (Substitute& substitute : selected) {
    if (!result.silent_holders.empty() || result.range.IsPastEnd(substitute.key)) {
      outage.substitutes.push_back(std::move(substitute));
      continue;
    }
    const Stripe stripe = context_.store.GetRecord(group, substitute.key).stripe;
    const size_t other_count = result.indexes[substitute.chunk.stripe_id].count();
    size_t data_chunk_count = 0;  // Unknown, or the stripe is superseded.
    if (stripe.id == substitute.chunk.stripe_id) {
      data_chunk_count = stripe.data_chunk_count;
    } else if (!context_.groups.IsVoter(group) && other_count > 0) {
      data_chunk_count = substitute.data_chunk_count;
    }
    // A needed chunk becomes an ordinary one, unless a further failure explains the need.
    if (data_chunk_count > 0 ? other_count > data_chunk_count : !has_further_failure) {
      context_.chunks.FreeChunk(group, substitute.key, substitute.chunk);
      context_.environment.CountEvent("repair.freed_substitute");
    } else if (has_further_failure) {
      outage.deferred.push_back(std::move(substitute));
    }
  }
}

std::vector<Address> SubstituteTable::ListRetainedSources(GroupIndex group) {
  RemoveEndedOutages(group);
  const MemoryBudget& budget = context_.store.GetBudget();
  if (!context_.groups.IsVoter(group) || budget.GetFreeBytes() > budget.GetLimit() / 4) return {};
  AddressSet sources;
  for (auto [entry, end] = outages_.equal_range(group); entry != end; ++entry) {
    if (HasStoppingSource(group, entry->second)) continue;
    sources.insert(entry->second.absent_holders.begin(), entry->second.absent_holders.end());
  }
  return {sources.begin(), sources.end()};
}

// Writes lists by element, because a CrashStateWriter has a small buffer and must not allocate.
template <typename Writer>
void SubstituteTable::WriteOutages(Writer& writer) const {
  writer.WriteFields(static_cast<uint32_t>(outages_.size()));
  for (const auto& [group, outage] : outages_) {
    writer.WriteFields(group, static_cast<uint32_t>(outage.absent_holders.size()));
    for (const Address& holder : outage.absent_holders) writer.WriteFields(holder);
    writer.WriteFields(outage.present_members, outage.last_absence_time, outage.slot_count,
                       static_cast<uint32_t>(outage.substitutes.size() + outage.selected.size() +
                                             outage.deferred.size()));
    for (const Substitute& substitute : outage.deferred) writer.WriteFields(substitute);
    for (const Substitute& substitute : outage.substitutes) writer.WriteFields(substitute);
    for (const Substitute& substitute : outage.selected) writer.WriteFields(substitute);
  }
}

void SubstituteTable::WriteSnapshot(ByteWriter& writer) const { WriteOutages(writer); }

void SubstituteTable::WriteCrashState(const CrashStateWriter& writer) const {
  if (update_mark_.IsSet()) return writer.WriteFields(uint32_t{0});
  WriteOutages(writer);
}

bool SubstituteTable::RestoreSnapshot(ByteReader& reader) {
  const UpdateMark::Scope update(update_mark_);
  uint32_t outage_count = 0;
  if (!reader.ReadFields(kAppended, outage_count)) return false;
  for (; outage_count > 0; --outage_count) {
    GroupIndex group = 0;
    std::vector<Address> absent_holders;
    Outage outage;
    if (!reader.ReadFields(group, absent_holders, outage.present_members, outage.last_absence_time,
                           outage.slot_count, outage.substitutes)) {
      return false;
    }
    outage.absent_holders.insert(absent_holders.begin(), absent_holders.end());
    // The snapshot does not tell which of them are still silent.
    if (const GroupConfiguration* configuration = context_.groups.GetConfiguration(group)) {
      for (const Member& holder : GetChunkHolders(*configuration)) {
        if (outage.absent_holders.contains(holder.address)) silent_holders_.AddHolder(holder);
      }
    }
    outages_.emplace(group, std::move(outage));
  }
  return true;
}

SubstituteTable::NodeSet SubstituteTable::ListReachableNodes() const {
  NodeSet reachable(context_.groups.GetNodes().size());
  for (const NodeInfo& node : context_.groups.GetNodes()) {
    const IncarnationId incarnation = node.member.incarnation;
    if (node.state < NodeState::kUnreachable && !silent_holders_.Contains(incarnation)) {
      reachable.insert(incarnation);
    }
  }
  return reachable;
}

bool SubstituteTable::IsAbsent(const Member& holder) const {
  return (GetNodeState(context_.groups, holder) >= NodeState::kUnreachable ||
          silent_holders_.Contains(holder.incarnation)) &&
         MayNodeReturn(context_.groups, holder);
}

SubstituteTable::AddressSet SubstituteTable::ListAbsentHolders(GroupIndex group,
                                                               const NodeSet& reachable) const {
  AddressSet absent;
  for (const Member& holder : GetChunkHolders(*context_.groups.GetConfiguration(group))) {
    if (!reachable.contains(holder.incarnation) && MayNodeReturn(context_.groups, holder)) {
      absent.insert(holder.address);
    }
  }
  return absent;
}

SubstituteTable::AddressSet SubstituteTable::ListSuspendedSources(GroupIndex group) const {
  const GroupTable& groups = context_.groups;
  AddressSet suspended;
  for (const Member& source : groups.GetConfiguration(group)->chunk_sources) {
    if (IsStopping(source) ||
        (IsNodeQuarantined(groups, source) && !IsNodeRemoved(groups, source))) {
      suspended.insert(source.address);
    }
  }
  return suspended;
}

bool SubstituteTable::IsStopping(const Member& node) const {
  return GetNodeState(context_.groups, node) == NodeState::kDraining &&
         !IsNodeRemoved(context_.groups, node);
}

bool SubstituteTable::HasStoppingSource(GroupIndex group, const Outage& outage) const {
  return std::ranges::any_of(
      context_.groups.GetConfiguration(group)->chunk_sources, [&](const Member& source) {
        return outage.absent_holders.contains(source.address) && IsStopping(source);
      });
}

bool SubstituteTable::HasFurtherFailure(GroupIndex group, const Outage& outage,
                                        const NodeSet& reachable) const {
  return !std::ranges::includes(outage.absent_holders, ListAbsentHolders(group, reachable)) ||
         !std::ranges::all_of(outage.present_members,
                              [&](IncarnationId member) { return reachable.contains(member); });
}

void SubstituteTable::RemoveEndedOutages(GroupIndex group) {
  const GroupConfiguration* configuration = context_.groups.GetConfiguration(group);
  if (configuration == nullptr) {
    const UpdateMark::Scope update(update_mark_);
    outages_.erase(group);
    return;
  }
  if (!outages_.contains(group)) return;
  const TimePoint now = context_.environment.GetTime();
  AddressSet absent = ListAbsentHolders(group, ListReachableNodes());
  absent.merge(ListSuspendedSources(group));
  AddressSet holders;
  for (const Member& holder : GetChunkHolders(*configuration)) {
    if (MayNodeReturn(context_.groups, holder)) holders.insert(holder.address);
  }
  const UpdateMark::Scope update(update_mark_);
  for (auto [entry, end] = outages_.equal_range(group); entry != end;) {
    Outage& outage = entry->second;
    if (std::ranges::includes(absent, outage.absent_holders)) outage.last_absence_time = now;
    // An original that is out of position, as after a rise of N, may be freed as the duplicate of a
    // member's substitute. That never happens for the substitute of a chunk source.
    const bool may_replace_originals = context_.groups.GetRole(group) != GroupRole::kChunkSource &&
                                       (now - outage.last_absence_time >= kSlotReturnTimeout ||
                                        configuration->current.slots.size() > outage.slot_count);
    const bool has_ended =
        may_replace_originals || !std::ranges::includes(holders, outage.absent_holders);
    if (has_ended && !outage.substitutes.empty()) RecordRepairAllocation();
    entry = has_ended ? outages_.erase(entry) : std::next(entry);
  }
}

}  // namespace stripecache
