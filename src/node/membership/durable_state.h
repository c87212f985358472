// The part of a node's membership state that outlives its process. With it, a restarted node can
// tell a controller what its dead incarnations had promised and accepted. It includes no record.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "node/membership/committed_membership.h"
#include "node/node_context.h"
#include "node/reload/crash_state_writer.h"
#include "protocol/membership_messages.h"

namespace stripecache {

inline constexpr std::string_view kNodeStateSignature = "stripecache node state\n";

// Starts empty if MembershipOptions::state_store is null, empty or corrupt.
class DurableState {
 public:
  explicit DurableState(NodeContext& context);

  uint64_t GetPromisedTerm() const { return promised_term_; }
  // The highest that any of the incarnations has seen.
  FeatureLevel GetFeatureLevel() const;
  // The incarnations whose promises and configurations the state includes.
  std::vector<IncarnationId> ListIncarnations() const;
  // Returns the latest configuration, or null if the node has never had a part in the group.
  const GroupConfiguration* FindConfiguration(GroupIndex group) const;
  std::shared_ptr<const GroupConfiguration> ShareConfiguration(GroupIndex group) const;
  const AcceptedReset* FindAcceptedReset(GroupIndex group) const;
  // The outcome of the latest write to the store. A failed write is repeated until it succeeds.
  const Status& GetWriteStatus() const { return write_status_; }

  // Forgets the state of any other cluster.
  void JoinCluster(ClusterId cluster_id);
  void RecordFeatureLevel(FeatureLevel level);
  void RecordPromise(uint64_t term);
  void RecordConfiguration(const GroupConfiguration& configuration);
  void RecordAcceptedReset(AcceptedReset reset);

  // Runs `send_reply` once the store has every promise and acceptance that was recorded before the
  // call, which may be inside the call. While the store is stalled, the oldest replies are dropped.
  void ReplyWhenSaved(std::function<void()> send_reply);

  // The bytes of the store. A reload passes them on, since the last write may be unfinished.
  std::string EncodeContents() const;
  Status RestoreContents(std::string_view bytes);
  // Returns the incarnation that wrote such bytes, or nothing if they are empty or corrupt.
  static std::optional<IncarnationId> ParseLastIncarnation(std::string_view bytes);
  void WriteCrashState(const CrashStateWriter& writer, const CommittedMembership& committed) const;
  // Returns what EncodeContents would have, and appends the result of ListIncarnations.
  static std::optional<std::string> ReadCrashState(ByteReader& reader,
                                                   std::vector<IncarnationId>& incarnations);

 private:
  struct Incarnation {
    IncarnationId id{};
    ClusterId cluster_id{};  // Zero until it has received a map.

    STRIPECACHE_FIELDS(id, cluster_id)
  };
  template <typename List>
  struct BasicContents;
  using Contents = BasicContents<ConfigurationList>;
  struct PendingReply {
    uint64_t revision = 0;
    std::function<void()> send_reply;
  };

  void ForgetOldIncarnations();
  // Replies wait for a change that `is_required`.
  void MarkChanged(bool is_required);
  void ScheduleSave(Duration delay);
  void StartSave();
  void FinishSave(uint64_t revision, const Status& status);

  NodeContext& context_;
  uint64_t promised_term_ = 0;
  FeatureLevel stored_feature_level_ = FeatureLevel::kLevel1;
  std::vector<Incarnation> incarnations_;  // From the oldest to the present one.
  std::map<GroupIndex, std::shared_ptr<const GroupConfiguration>> configurations_;
  std::map<GroupIndex, AcceptedReset> accepted_resets_;

  uint64_t revision_ = 0;
  uint64_t required_revision_ = 0;
  uint64_t saved_revision_ = 0;
  bool is_saving_ = false;
  Status write_status_;
  Handle save_timer_;
  std::deque<PendingReply> pending_replies_;
};

}  // namespace stripecache
