#include "node/eviction/history_refresher.h"

#include "node/eviction/history_transfer.h"

namespace stripecache {
namespace {

// The pause after a page leaves most of the loop's time to requests.
constexpr Duration kPausePerRecord = 10us;
// The time for the other members to install a configuration.
constexpr Duration kStartDelay = 1s;
constexpr Duration kCallTimeout = 1s;

}  // namespace

HistoryRefresher::HistoryRefresher(Environment& environment, const Member& self, GroupTable& groups,
                                   ObjectStore& store)
    : environment_(environment), self_(self), groups_(groups), store_(store) {
  groups.AddListener(std::bind_front(&HistoryRefresher::HandleGroupChange, this));
}

bool HistoryRefresher::IsHistoryOutdated(GroupIndex group, std::string_view key) const {
  const auto entry = previous_slots_.find(group);
  return entry != previous_slots_.end() &&
         GetPermutedPosition(key, entry->second.slot) >= entry->second.quorum_size;
}

void HistoryRefresher::HandleGroupChange(GroupIndex group) {
  observer_slots_.resize(groups_.GetParameters().group_count);
  const std::optional<ObserverSlot> previous = std::exchange(observer_slots_[group], std::nullopt);
  const MemberSet& members = groups_.ViewConfiguration(group).current;
  const std::optional<SlotNumber> slot = FindSlotNumber(members, self_);
  if (!slot || !groups_.IsVoter(group)) {
    if (previous_slots_.erase(group) == 0) return;
  } else {
    observer_slots_[group] = {*slot, members.quorum_size};
    if (!previous || previous->slot == slot) return;
    if (store_.GetSummary(group).objects.object_count == 0) return;
    previous_slots_.try_emplace(group, *previous);
  }
  refresh_ = {refresh_.group};
  ScheduleRequest(kStartDelay);
}

void HistoryRefresher::ScheduleRequest(Duration delay) {
  call_ = {};
  timer_ = environment_.StartTimer(delay, [this] { RequestPage(); });
}

std::optional<Member> HistoryRefresher::ChooseSource() const {
  // Any S members include a previous observer of each key, or a new member that has read one.
  const auto& [slot, quorum_size] = previous_slots_.at(refresh_.group);
  if (refresh_.complete_sources.size() + quorum_size > slot.slot_count) return std::nullopt;
  const std::vector<Slot>& slots = groups_.ViewConfiguration(refresh_.group).current.slots;
  const size_t first = environment_.GetRandom() % slots.size();
  std::optional<Member> source;
  for (size_t offset = 0; offset < slots.size(); ++offset) {
    const Member& member = slots[(first + offset) % slots.size()].member;
    if (member == self_ || refresh_.complete_sources.contains(member.incarnation)) continue;
    source = member;
    if (!failed_sources_.contains(member.incarnation)) break;
  }
  return source;
}

void HistoryRefresher::RequestPage() {
  if (previous_slots_.empty()) return failed_sources_.clear();
  auto entry = previous_slots_.lower_bound(refresh_.group);
  if (entry == previous_slots_.end()) entry = previous_slots_.begin();
  if (entry->first != refresh_.group) refresh_ = {entry->first};
  if (refresh_.start_after.empty()) refresh_.source = ChooseSource();
  if (!refresh_.source) {
    environment_.CountEvent("eviction.histories_refreshed");
    previous_slots_.erase(entry);
    return ScheduleRequest(0s);
  }
  const GroupHeader header{groups_.GetParameters().cluster_id, refresh_.source->incarnation,
                           refresh_.group, groups_.GetEpoch(refresh_.group)};
  call_ = StartCall(environment_, refresh_.source->address,
                    ReadStateRequest{header, refresh_.start_after},
                    std::bind_front(&HistoryRefresher::HandlePage, this));
  timer_ = environment_.StartTimer(kCallTimeout, [this] { HandleTimeout(); });
}

void HistoryRefresher::HandlePage(const Response<ReadStateRequest>& response) {
  if (!response.status.IsOk()) return;
  const ReadStateReply& page = response.reply;
  MergeHistories(store_, refresh_.group, page);
  refresh_.start_after = page.last_key;
  failed_sources_.erase(refresh_.source->incarnation);
  if (page.last_key.empty()) refresh_.complete_sources.insert(refresh_.source->incarnation);
  ScheduleRequest(kPausePerRecord * std::ssize(page.records));
}

// The next group follows, because this one may have too few reachable members.
void HistoryRefresher::HandleTimeout() {
  failed_sources_.insert(refresh_.source->incarnation);
  refresh_ = {refresh_.group + 1};
  ScheduleRequest(0s);
}

}  // namespace stripecache
