// Reads the access histories of a group's other members after a change of N.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "node/membership/group_table.h"
#include "node/store/object_store.h"
#include "placement/key_placement.h"
#include "protocol/membership_messages.h"

namespace stripecache {

// Such a change permutes the members of each key, so the node becomes an observer of keys whose
// earlier gets it has not seen. Only eviction needs the result, so one page is read at a time.
class HistoryRefresher {
 public:
  HistoryRefresher(Environment& environment, const Member& self, GroupTable& groups,
                   ObjectStore& store);

  // Whether the key's history may still lack gets from before the last change of N.
  bool IsHistoryOutdated(GroupIndex group, std::string_view key) const;

 private:
  // Determines the keys whose gets a member observes.
  struct ObserverSlot {
    SlotNumber slot;
    uint8_t quorum_size = 0;
  };

  struct Refresh {
    GroupIndex group = 0;
    std::set<IncarnationId> complete_sources;
    std::optional<Member> source;
    std::string start_after;
  };

  void HandleGroupChange(GroupIndex group);
  void ScheduleRequest(Duration delay);
  // Returns nothing once refresh_ is complete.
  std::optional<Member> ChooseSource() const;
  void RequestPage();
  void HandlePage(const Response<ReadStateRequest>& response);
  void HandleTimeout();

  Environment& environment_;
  const Member self_;
  const GroupTable& groups_;
  ObjectStore& store_;
  std::vector<std::optional<ObserverSlot>> observer_slots_;   // By group.
  absl::btree_map<GroupIndex, ObserverSlot> previous_slots_;  // Of the groups that need a refresh.
  Refresh refresh_;
  std::set<IncarnationId> failed_sources_;  // They are chosen last.
  Handle call_;
  Handle timer_;
};

}  // namespace stripecache
