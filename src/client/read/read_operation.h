// The state machine of get, stat and inspect: a quorum read of the record, with write-back.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/read/loss_detector.h"
#include "client/read/stripe_reader.h"
#include "client/runtime/idle_timer.h"
#include "client/runtime/operation.h"
#include "client/runtime/quorum_call.h"

namespace stripecache {

struct ReadOutcome {
  // A tombstone is a miss. It has kind kLost and the value's version if too few chunks remain.
  Record record;
  // With ReadOptions::locate_chunks: the chunks of the record's stripe on the nodes that answered.
  std::vector<HeldChunk> chunks;
};

struct ReadOptions {
  // Returns the buffer for the value, as BufferAllocator does. Null: read only the record.
  std::function<Result<MutableByteSpan>(const Record&)> allocate_buffer;
  bool locate_chunks = false;
};

// Fails with kUnavailable, kUnauthenticated, or the error of allocate_buffer.
class ReadOperation final : public Operation<Result<ReadOutcome>> {
 public:
  // Requires a valid key.
  ReadOperation(ClientContext context, std::string key, ReadOptions options = {})
      : Operation(context), key_(std::move(key)), options_(std::move(options)) {}

 private:
  // A member or chunk source of any configuration that the operation has seen.
  struct Peer {
    enum class State : uint8_t { kUnasked, kPending, kLate, kAnswered, kFailed };

    Member member;
    State state = State::kUnasked;
    // Of the latest request.
    std::optional<ChunkSelection> selection;
    ConfigurationPointer request_configuration;
    TimePoint request_time;
    // Of the latest call that has ended, if that brought a definite answer.
    std::optional<TimePoint> answered_request_time;
    Status failure;  // Of the latest call.
    // From the latest reply. `configuration` is that of the epoch in which the peer answered.
    ConfigurationPointer configuration;
    std::optional<Record> record;
    std::vector<ChunkId> held_chunks;
    Handle call;

    bool IsWaiting() const { return state == State::kPending || state == State::kLate; }
    bool HasVoteIn(const GroupConfiguration& other) const {
      return record && configuration->epoch == other.epoch;
    }
  };

  void StartRequests() override;
  uint64_t GetTransferredBytes() const override;

  void AskPeer(size_t peer_index, const std::optional<ChunkSelection>& selection);
  void ProbePeers(const std::vector<size_t>& peer_indexes);
  void AdoptLatestConfiguration();
  void AskRemainingPeers();
  void StartHedgeTimer();
  void MarkLatePeers();
  PayloadReceiver HandleResponse(Peer& peer, Response<ReadRequest>& response);
  PayloadReceiver CollectChunks(Peer& peer, Response<ReadRequest>& response);

  // Takes every step that the replies so far allow.
  void AdvanceState();
  // Selects the highest version of a quorum. Returns whether that changed record_.
  bool SelectRecord();
  void CertifyRecord();
  void RestartQuorum(std::string_view event_name);
  void PrepareReader(const Record& record);
  // Returns false if the reader needs more chunks than the known holders can supply.
  bool RequestMissingChunks();
  std::vector<HeldChunk> GetHeldChunks(const Stripe& stripe) const;
  void FinishRead();

  // Runs while the quorum or the chunks are incomplete although every peer has been asked.
  void RetryPeers();
  bool IsStripeLost();

  const std::string key_;
  const ReadOptions options_;
  GroupIndex group_ = 0;
  ConfigurationPointer configuration_;  // In which new requests are sent.
  std::vector<Peer> peers_;             // Starts with the key's permutation.
  TimePoint start_time_;
  std::optional<Duration> first_reply_time_;
  Duration last_reply_time_{0};

  std::optional<Record> record_;
  ConfigurationPointer record_configuration_;
  bool is_certified_ = false;  // Whether a quorum has record_ or a higher version.
  std::optional<QuorumCall<WriteBackRequest>> write_back_;
  std::optional<Version> written_back_eviction_;

  // Chunks arrive before the quorum is complete, so the reader follows the highest version so far.
  std::optional<Version> reader_version_;
  Status allocation_status_;
  std::optional<StripeReader> reader_;

  std::optional<LossDetector> loss_detector_;  // For record_.
  Backoff backoff_;
  bool is_retry_scheduled_ = false;
  Handle retry_timer_;
  Handle probe_timer_;
  uint64_t response_count_ = 0;
  IdleTimer hedge_timer_{environment_, [this] { return response_count_ + GetTransferredBytes(); },
                         [this] { MarkLatePeers(); }};
};

}  // namespace stripecache
