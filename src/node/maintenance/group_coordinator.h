// Runs the maintenance rounds of one group in one epoch: probe, checkpoint, survey, assignment.
//
// Every voter has a coordinator, but one that hears from a preferred member stays passive. Safety
// does not depend on that: any number may be active.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "node/data/upload_tracker.h"
#include "node/maintenance/checkpoint.h"
#include "node/maintenance/group_survey.h"

namespace stripecache {

// Receives chunk sources that the group no longer needs in the epoch.
using SourceReleaseCallback =
    std::function<void(GroupIndex, const Epoch&, std::vector<IncarnationId>)>;

// Answers a ProbeRequest whose receiver has been checked.
ProbeReply DescribeGroup(const NodeContext& context, const UploadTracker& uploads,
                         const GroupHeader& header);

class GroupCoordinator {
 public:
  // Requires: the node votes in `group`, whose configuration is not joint. Destroy the object when
  // the epoch changes. `release_sources` must outlive it.
  GroupCoordinator(NodeContext& context, GroupIndex group,
                   const SourceReleaseCallback& release_sources);

  // Requires: `probe` is of this epoch.
  void HandleProbe(const ProbeRequest& probe);
  // Call when a holder reports that it has lost chunks.
  void HandleChunkLoss();

  // Returns the result of the last survey, unless the coordinator is passive.
  std::optional<RedundancySummary> GetRedundancy() const;
  // The same, but without min_redundancy if that survey may have missed a reported loss.
  std::optional<RedundancySummary> GetReusableRedundancy() const;
  // Returns those of the latest round.
  RelayMap GetRelays() const { return state_ ? state_->calls.GetRelays() : RelayMap(); }

 private:
  struct Peer {
    Member member;
    std::optional<ProbeReply> reply;  // In this round.
    bool needs_relay = false;         // It has not answered the latest direct probe.
    std::optional<Address> relay;     // Of `reply`, unless that came directly.
    std::optional<TimePoint> silent_since;
    bool may_lack_saved_notices = true;  // It has completed no checkpoint since it began to vote.
  };

  // Exists only while the coordinator is active, which is the case in one group in N.
  struct ActiveState {
    GroupCalls calls;
    std::vector<Peer> peers;  // Follows GetChunkHolders.
    size_t member_count = 0;
    Duration interval{0};
    Duration announced_interval{0};  // In this round's probe. At least `interval`.
    std::unique_ptr<Checkpoint> checkpoint;
    std::unique_ptr<GroupSurvey> survey;

    MemberList voters;             // The members that answered this round's probe in this epoch.
    std::optional<Version> fence;  // Of this round. Absent unless `voters` has every member.
    TimePoint next_drop_time;      // Garbage alone causes no checkpoint before this time.
    Version aged_clock;            // Sampled at least fence_delay ago.
    Version sampled_clock;
    std::optional<TimePoint> sample_time;

    uint32_t source_group_count = 1;     // The highest in this round's probe replies.
    bool is_decoding_postponed = false;  // In this round's survey.
    std::optional<RedundancySummary> summary;
    TimePoint survey_time;  // Of `summary`.
    bool is_round_running = false;
    // Whether a loss has been reported since the start of the latest round, and of that of
    // `summary`.
    bool has_loss_since_round = false;
    bool has_loss_since_summary = false;
    // Identifies the probe replies before the last survey, if that left nothing to do.
    std::optional<uint64_t> settled_signature;
    // From the last survey, if every member and source answered it.
    std::vector<UnreadableStripe> unreadable_stripes;
    std::list<GroupCalls> record_checks;  // See TombstoneIfConfirmed.

    // No source holds an acknowledged chunk above this version.
    std::optional<Version> source_version_bound;
    bool are_sources_fenced = false;
  };

  void ScheduleRound(Duration delay);
  void StartRound();
  // Probes every peer directly, and also through a relay if the previous direct probe has failed.
  void SendProbes();
  void HandleProbeReplies();
  void StartCheckpoint(std::function<void(bool)> on_done);
  Version ChooseFence(const Version& clock);
  // Returns the only keys that can need repair, sorted, if this round's probe replies tell.
  std::optional<std::vector<std::string>> CollectMisplacedKeys() const;
  void StartSurvey();
  void HandleSurvey(SurveyResult result);
  void TombstoneLostStripes(const std::vector<UnreadableStripe>& unreadable_stripes);
  // Writes the tombstone once other members have confirmed this node's copy of the record. A survey
  // also finds too few chunks if that copy is corrupt.
  void TombstoneIfConfirmed(const std::string& key, const Record& record);
  // Returns the time that the members need for the tasks of `result`.
  Duration EstimateWorkTime(const SurveyResult& result) const;
  // With `is_idle`, the round has found that nothing has changed since the last survey.
  void FinishRound(Duration work_time, bool is_idle = false);
  uint64_t ComputeSignature() const;
  // Whether spares get the chunks of `peer`, which is an element of ActiveState::peers.
  bool IsMemberGone(const Peer& peer) const;
  bool IsSilentFor(const Peer& peer, Duration duration) const;
  // Whether a copy from `source`, which has not answered this round's probe, may soon be possible.
  bool IsSourceAwaited(const Peer& source) const;
  // Whether `source` is in ProbeReply::retained_sources of a member.
  bool IsSourceRetained(const Peer& source) const;
  size_t GetRank(IncarnationId incarnation) const;
  Duration DrawDuration(Duration maximum) const;

  NodeContext& context_;
  const GroupIndex group_;
  const SourceReleaseCallback& release_sources_;
  const size_t rank_;
  Handle timer_;
  std::unique_ptr<ActiveState> state_;
};

}  // namespace stripecache
