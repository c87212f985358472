// The three-phase checkpoint that frees a group's tombstones and abandoned chunks.
//
// It is incremental. A floor at any member proves that all members have the values up to it, so
// only tombstones and newer records are merged, and only those that differ are sent.
#pragma once

#include <absl/container/btree_map.h>

#include <bitset>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "node/membership/group_calls.h"

namespace stripecache {

// Registers the handlers of CollectRequest, InstallRecordsRequest and DropRequest.
void RegisterCheckpointHandlers(NodeContext& context);

// The driver of one checkpoint. Several may run at once, and any may stop at any point.
class Checkpoint {
 public:
  // With `fence`, `members` must be all members of a non-joint configuration. Without it, the
  // records of `members` are merged, and only superseded chunks are freed. `on_done` receives
  // whether every phase was acknowledged, and may destroy this object. Requires: the node votes in
  // `group`, and `members` is not empty.
  Checkpoint(NodeContext& context, GroupIndex group, MemberList members, RelayMap relays,
             std::optional<Version> fence, std::function<void(bool)> on_done);

 private:
  using MemberMask = std::bitset<kMaxSlotCount>;

  struct MergedRecord {
    Record record;
    TimePoint receive_time;
    MemberMask holders;
    bool is_in_digest = false;  // Whether the request's digest covers this version.
  };

  void CollectPage(const std::string& start_after);
  void MergeReply(size_t member_index, CollectReply reply);
  void InstallPage();
  // Requires: all of members_ have `records`. Does nothing unless they are a quorum.
  void SendSavedNotices(std::vector<KeyVersion> records);
  void DropNextPage();
  // Runs `next_step` if all calls succeed, and otherwise ends the checkpoint.
  void ContinueAfterReplies(std::function<void()> next_step);

  NodeContext& context_;
  const GroupIndex group_;
  const MemberList members_;
  const std::optional<Version> fence_;
  const Version base_;
  std::function<void(bool)> on_done_;
  GroupCalls calls_;

  // The current page.
  KeyRange range_;
  absl::btree_map<std::string, MergedRecord> merged_;
  MemberMask matching_members_;

  std::vector<DropRequest> drop_pages_;
};

}  // namespace stripecache
