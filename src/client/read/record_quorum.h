// Reads a key's record from a quorum, with write-back, and learns which nodes hold its chunks.
#pragma once

#include <absl/container/inlined_vector.h>

#include <compare>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "client/read/block_plan.h"
#include "client/read/loss_detector.h"
#include "client/read/trace_recorder.h"
#include "client/runtime/quorum_call.h"
#include "client/runtime/straggler_detector.h"

namespace stripecache {

// Returns the index of the chunk of `stripe` among `chunks`.
std::optional<int> FindChunkIndex(const std::vector<ChunkId>& chunks, const Stripe& stripe);

// Aborts its owner if the members reject the read. Its callbacks must not destroy it, and do not
// run once the owner is done.
class RecordQuorum {
 public:
  // A successful reply. Whoever takes its payload moves `call` and `trace`.
  struct Answer {
    const Member member;
    ReadReply& reply;
    uint64_t payload_size = 0;
    TimePoint request_time;
    Handle& call;
    TracedRequest& trace;
  };

  struct Callbacks {
    std::function<PayloadReceiver(const Answer&)> on_answer;
    // Runs after each reply and timer.
    std::function<void()> on_change;
  };

  // `key` must outlive the quorum.
  RecordQuorum(OperationBase& owner, GroupIndex group, const std::string& key, Callbacks callbacks);

  // Sends `request`, with its header and key filled in, to the first members of the key's
  // permutation. Later requests are only for the record.
  void SendFirstRequests(ReadRequest request);
  void SetReaderId(uint32_t reader_id) { first_request_.reader_id = reader_id; }

  // Selects the highest version of a quorum. Of conflicting copies only the most frequent counts,
  // and a tie selects nothing. Returns whether that changed the record.
  bool SelectRecord();
  const std::optional<Record>& GetRecord() const { return record_; }
  // Returns what the members that answered with the record, which is no value, remember of it.
  Removal GetRemoval() const;
  // Returns whether a quorum has the record or a higher version.
  bool IsCertified() const { return is_certified_; }
  // Writes the record back if necessary. While the quorum is incomplete, or `needs_survey`, keeps
  // asking every member and chunk source.
  void ContinueRead(bool needs_survey);
  // If the chunks of `stripe` are small enough to be extra chunks, requests them from the
  // unsuspected members and chunk sources that the first requests omitted.
  void AskForSpareChunks(const Stripe& stripe);
  // Asks all peers again that have no request pending.
  void RepeatSurvey();

  std::vector<HeldChunk> GetHeldChunks(const Stripe& stripe) const;
  // Returns the positions in the permutation of the members that still owe their first answer.
  ChunkMask GetUnansweredPositions() const { return unanswered_positions_; }
  // Returns those of them that have not exceeded the usual reply time.
  ChunkMask GetPendingPositions() const;
  // Returns the bytes of `stripe` that the unanswered members will attach.
  uint64_t GetExpectedPrefixBytes(const Stripe& stripe) const;
  // Records that those members are late, and stops expecting them.
  void SuspectUnansweredMembers();
  bool IsWaitingForPeers() const;
  // Returns nothing unless a quorum is answering.
  std::optional<ChunkSurvey> GetSurvey(const Stripe& stripe) const;
  // Tells the hedge policy how long the replies took.
  void RecordReplyTime();
  // Sends a ReadOutcomeNotice to a peer that has answered, if the first request announced one.
  void ReportOutcome(RecordKind kind) const;

 private:
  // A member or chunk source of any configuration that the read has seen.
  struct Peer : GroupPeer {
    enum class State : uint8_t { kUnasked, kPending, kLate, kAnswered, kFailed };

    State state = State::kUnasked;
    ConfigurationPointer request_configuration;
    // Of the latest call that has ended. The first is set only if that brought a definite answer.
    std::optional<TimePoint> answered_request_time;
    TimePoint response_time;
    Status failure;
    // From the latest reply. `configuration` is that of the epoch in which the peer answered.
    ConfigurationPointer configuration;
    std::optional<Record> record;
    std::vector<ChunkId> held_chunks;
    std::optional<Removal> removal;
    TracedRequest trace;  // Of `call`.

    bool IsWaiting() const { return state == State::kPending || state == State::kLate; }
    bool HasVoteIn(const GroupConfiguration& other) const {
      return record && configuration->epoch == other.epoch;
    }
  };

  ReadRequest MakeLaterRequest() const;
  void AskPeer(Peer& peer, Peer::State state, ReadRequest request = {});
  void AdoptLatestConfiguration();
  void AskRemainingPeers();
  void ScheduleLatenessCheck() { stragglers_.ScheduleCheck(state_.hedge_policy.GetReplyTimeout()); }
  void MarkLatePeers();
  PayloadReceiver HandleResponse(Peer& peer, Response<ReadRequest>& response);
  // Compares the number of copies of `record` with that of the most frequent conflicting record.
  std::strong_ordering CompareWithConflictingCopies(const Record& record) const;
  void CertifyRecord();
  void RestartQuorum(std::string_view event_name);
  void RetryPeers();

  OperationBase& owner_;
  Environment& environment_;
  ClientState& state_;
  const GroupIndex group_;
  const std::string& key_;
  const Callbacks callbacks_;
  const TimePoint start_time_;
  bool is_link_idle_;        // Until the first reply.
  GroupFanOut<Peer> peers_;  // Starts with the key's permutation.
  ReadRequest first_request_;
  ChunkMask unanswered_positions_ = 0;
  absl::InlinedVector<Duration, kMaxSlotCount> reply_times_;  // Of the first replies.

  std::optional<Record> record_;
  ConfigurationPointer record_configuration_;
  bool is_certified_ = false;
  bool has_conflicting_copies_ = false;
  std::optional<QuorumCall<WriteBackRequest>> write_back_;
  std::optional<Version> written_back_eviction_;

  bool needs_survey_ = false;
  Backoff backoff_;
  bool is_retry_scheduled_ = false;
  Handle retry_timer_;
  Handle probe_timer_;
  uint64_t response_count_ = 0;
  StragglerDetector stragglers_{environment_,
                                std::min(kRefreshInterval / 2, owner_.GetTimeout() / 8),
                                [this] { return response_count_; }, [this] { MarkLatePeers(); }};
};

}  // namespace stripecache
