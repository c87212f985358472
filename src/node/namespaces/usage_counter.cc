#include "node/namespaces/usage_counter.h"

#include <algorithm>
#include <span>

#include "access/prefix_hash.h"

namespace stripecache {

void UsageCounter::Counts::AddCounts(const Counts& other, bool is_added) {
  AdjustCount(totals.object_count, other.totals.object_count, is_added);
  AdjustCount(totals.used_bytes, other.totals.used_bytes, is_added);
  AdjustCount(totals.memory_bytes, other.totals.memory_bytes, is_added);
  square_sum = std::max(0.0, square_sum + (is_added ? other.square_sum : -other.square_sum));
}

UsageCounter::UsageCounter(NodeContext& context) : context_(context) {
  context.access.AddListener([this] { UpdateNamespaces(); });
  context.groups.AddListener([this](GroupIndex group) { UpdateGroup(group); });
  context.store.SetValueListener(
      [this](GroupIndex group, std::string_view key, const Stripe& stripe, bool is_added) {
        if (const auto counts = groups_.find(group); counts != groups_.end())
          CountValue(counts->second, key, stripe, is_added);
      });
  UpdateNamespaces();
}

size_t UsageCounter::FindIndex(std::string_view key) const {
  const auto named = std::span(namespaces_).first(namespaces_.size() - 1);
  const auto* found = context_.access.FindNamespace(key);
  if (found == nullptr) return named.size();
  return std::ranges::lower_bound(named, found->first, {}, &NamespaceState::prefix) - named.begin();
}

void UsageCounter::CountEvent(std::string_view key, uint64_t EventCounts::*field) {
  if (HasNamespaces()) ++(namespaces_[FindIndex(key)].events.*field);
}

size_t UsageCounter::GetSlotCount() const {
  if (groups_.empty()) return 1;
  return context_.groups.ViewConfiguration(groups_.begin()->first).current.slots.size();
}

void UsageCounter::VisitGroups(size_t index, GroupIndex first_group,
                               absl::FunctionRef<bool(GroupIndex)> visit) const {
  auto position = groups_.lower_bound(first_group);
  for (size_t count = 0; count < groups_.size(); ++count, ++position) {
    if (position == groups_.end()) position = groups_.begin();
    if (position->second.namespaces.contains(index) && !visit(position->first)) return;
  }
}

void UsageCounter::UpdateNamespaces() {
  const AccessTable::NamespaceMap& table = context_.access.GetNamespaces();
  if (const uint64_t hash = HashPrefixes(table); std::exchange(prefix_hash_, hash) != hash) {
    const std::vector<NamespaceState> previous = std::exchange(namespaces_, {});
    for (const auto& [prefix, limits] : table) namespaces_.push_back({prefix});
    auto state = namespaces_.begin();
    for (const NamespaceState& old :
         std::span(previous).first(SubtractSaturating(previous.size(), 1))) {
      state = std::ranges::lower_bound(state, namespaces_.end(), old.prefix, {},
                                       &NamespaceState::prefix);
      if (state != namespaces_.end() && state->prefix == old.prefix) state->events = old.events;
    }
    if (!table.empty())
      namespaces_.push_back({.events = previous.empty() ? EventCounts() : previous.back().events});
    groups_.clear();
    pending_groups_.clear();
    for (const GroupIndex group : context_.groups.GetHeldGroups()) UpdateGroup(group);
  }
  auto state = namespaces_.begin();
  for (const auto& [prefix, limits] : table) (state++)->limits = limits;
}

void UsageCounter::UpdateGroup(GroupIndex group) {
  if (!HasNamespaces()) return;
  const bool is_voter = context_.groups.IsVoter(group);
  if (const auto counted = groups_.find(group); counted != groups_.end()) {
    // The store discards the records only with the vote, or at a reset.
    if (is_voter &&
        counted->second.generation == context_.groups.GetConfiguration(group)->generation) {
      return;
    }
    for (const auto& [index, counts] : counted->second.namespaces)
      AddToNamespace(index, counts, /*is_added=*/false);
    groups_.erase(counted);
  }
  if (!is_voter) return;
  if (pending_groups_.empty())
    timer_ = context_.environment.StartTimer(0s, [this] { CountPendingGroups(); });
  pending_groups_.insert(group);
}

void UsageCounter::CountPendingGroups() {
  constexpr Duration kStepInterval = 1ms;
  for (WorkBudget work; !pending_groups_.empty() && !work.IsExhausted();) {
    const GroupIndex group = pending_groups_.extract(pending_groups_.begin()).value();
    if (!context_.groups.IsVoter(group)) continue;
    GroupCounts& counts = groups_[group] = {context_.groups.GetConfiguration(group)->generation};
    context_.store.VisitEntries(group, "", [&](const EntryView& entry) {
      work.AddCost(kRowVisitCost, 2);
      if (entry.kind == RecordKind::kValue)
        CountValue(counts, entry.key, entry.stripe, /*is_added=*/true);
      return true;
    });
  }
  if (!pending_groups_.empty())
    timer_ = context_.environment.StartTimer(kStepInterval, [this] { CountPendingGroups(); });
}

void UsageCounter::CountValue(GroupCounts& group, std::string_view key, const Stripe& stripe,
                              bool is_added) {
  const uint64_t size_bytes = GetChargedBytes(stripe.size_bytes);
  const Counts value{{1, size_bytes, static_cast<uint64_t>(GetCodedBytes(stripe))},
                     static_cast<double>(size_bytes * size_bytes)};
  const size_t index = FindIndex(key);
  const auto counts = group.namespaces.try_emplace(index).first;
  counts->second.AddCounts(value, is_added);
  if (counts->second.totals.object_count == 0) group.namespaces.erase(counts);
  AddToNamespace(index, value, is_added);
}

void UsageCounter::AddToNamespace(size_t index, const Counts& counts, bool is_added) {
  namespaces_[index].counts.AddCounts(counts, is_added);
  namespaces_[index].change_square_sum += counts.square_sum;
}

}  // namespace stripecache
