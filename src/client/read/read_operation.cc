#include "client/read/read_operation.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "protocol/maintenance_messages.h"

namespace stripecache {
namespace {

// How long locate_chunks waits for a silent node.
constexpr Duration kLocateTimeout = 500ms;

// A floor tombstone wins a tie.
bool IsNewer(const Record& left, const Record& right) {
  return std::tuple(left.version, left.kind == RecordKind::kNoRecord) >
         std::tuple(right.version, right.kind == RecordKind::kNoRecord);
}

std::optional<int> FindChunkIndex(const std::vector<ChunkId>& chunks, const Stripe& stripe) {
  for (const ChunkId& chunk : chunks) {
    if (chunk.stripe_id == stripe.id && chunk.index < stripe.GetChunkCount()) return chunk.index;
  }
  return std::nullopt;
}

}  // namespace

uint64_t ReadOperation::GetTransferredBytes() const {
  return reader_ ? reader_->GetVerifiedBytes() : 0;
}

void ReadOperation::StartRequests() {
  start_time_ = environment_.GetTime();
  group_ = GetGroupIndex(key_, parameters_.group_count);
  configuration_ = state_.view.GetConfiguration(group_);
  peers_.reserve(kMaxSlotCount);
  for (const Member& member : GetPermutedMembers(key_, configuration_->current)) {
    peers_.push_back({member});
  }

  std::optional<ChunkSelection> selection;
  if (options_.allocate_buffer) selection = state_.hedge_policy.GetChunkSelection();
  int remaining_count =
      configuration_->current.quorum_size + state_.hedge_policy.GetExtraMemberCount();
  // A member that is leaving counts toward only one of the two quorums.
  if (configuration_->next) remaining_count = kMaxSlotCount;
  std::vector<size_t> probed_indexes;
  for (size_t index = 0; index < peers_.size() && remaining_count > 0; ++index) {
    const Address& address = peers_[index].member.address;
    if (!state_.tuning.remember_slow_nodes || !state_.health.IsSuspected(environment_, address)) {
      AskPeer(index, selection);
      --remaining_count;
      continue;
    }
    if (selection) selection->unavailable_index_mask |= 1U << index;
    if (state_.health.ClaimProbe(address, start_time_)) probed_indexes.push_back(index);
  }
  // A probe of a dead node needs a new connection, which must not delay the other requests.
  if (!probed_indexes.empty()) {
    probe_timer_ =
        environment_.StartTimer(0s, [this, probed_indexes] { ProbePeers(probed_indexes); });
  }
  StartHedgeTimer();
}

void ReadOperation::ProbePeers(const std::vector<size_t>& peer_indexes) {
  for (const size_t index : peer_indexes) {
    if (IsDone() || peers_[index].state != Peer::State::kUnasked) continue;
    AskPeer(index, std::nullopt);
    peers_[index].state = Peer::State::kLate;
  }
}

void ReadOperation::AskPeer(size_t peer_index, const std::optional<ChunkSelection>& selection) {
  Peer& peer = peers_[peer_index];
  peer.state = Peer::State::kPending;
  peer.selection = selection;
  peer.request_time = environment_.GetTime();
  peer.request_configuration = configuration_;
  peer.call = StartCall(environment_, peer.member.address,
                        ReadRequest{MakeHeader(*configuration_, peer.member), key_, selection},
                        [this, peer_index](Response<ReadRequest> response) {
                          return HandleResponse(peers_[peer_index], response);
                        });
}

void ReadOperation::AdoptLatestConfiguration() {
  if (auto latest = state_.view.GetConfiguration(group_); latest != configuration_) {
    environment_.CountEvent("get.epoch_change");
    configuration_ = std::move(latest);
  }
}

void ReadOperation::AskRemainingPeers() {
  AdoptLatestConfiguration();
  for (const Member& member : GetChunkHolders(*configuration_)) {
    if (std::none_of(peers_.begin(), peers_.end(),
                     [&](const Peer& peer) { return peer.member == member; })) {
      peers_.push_back({member});
    }
  }
  bool has_asked = false;
  for (size_t index = 0; index < peers_.size(); ++index) {
    if (peers_[index].state != Peer::State::kUnasked) continue;
    // Small chunks are worth sending unseen, since a later request costs a round trip.
    std::optional<ChunkSelection> selection = state_.hedge_policy.GetChunkSelection();
    selection->extra_chunk_count = kMaxChunkCount;
    AskPeer(index, options_.allocate_buffer ? selection : std::nullopt);
    has_asked = true;
  }
  if (has_asked) {
    environment_.CountEvent("get.ask_all_members");
    StartHedgeTimer();
  }
}

void ReadOperation::StartHedgeTimer() { hedge_timer_.Start(state_.hedge_policy.GetHedgeDelay()); }

void ReadOperation::MarkLatePeers() {
  if (IsDone()) return;
  const auto count_peers = [this](Peer::State state) {
    return std::count_if(peers_.begin(), peers_.end(),
                         [state](const Peer& peer) { return peer.state == state; });
  };
  // A peer is late relative to the others. If most are silent, the cause is probably common to all.
  const TimePoint now = environment_.GetTime();
  if (count_peers(Peer::State::kPending) > count_peers(Peer::State::kAnswered) &&
      now - start_time_ < std::min(kRefreshInterval / 2, state_.timeout / 8)) {
    return StartHedgeTimer();
  }
  for (Peer& peer : peers_) {
    if (peer.state != Peer::State::kPending) continue;
    environment_.CountEvent("get.late_reply");
    peer.state = Peer::State::kLate;
    state_.health.SuspectNode(peer.member.address, now);
  }
  AdvanceState();
}

PayloadReceiver ReadOperation::HandleResponse(Peer& peer, Response<ReadRequest>& response) {
  if (IsDone()) return {};
  ++response_count_;
  ReadReply& reply = response.reply;
  ConfigurationPointer configuration = std::move(peer.request_configuration);
  if (reply.newer_configuration) {
    configuration = state_.view.MergeConfiguration(*std::move(reply.newer_configuration));
    AdoptLatestConfiguration();
  }
  if (!configuration || (reply.record && !ValidateRecord(*reply.record).IsOk())) {
    response.status = {StatusCode::kCorrupt, "the reply has an invalid record or configuration"};
  }

  PayloadReceiver receiver;
  peer.failure = response.status;
  const StatusCode code = response.status.GetCode();
  peer.answered_request_time.reset();
  if (code == StatusCode::kOk || code == StatusCode::kNotMember) {
    peer.answered_request_time = peer.request_time;
  }
  if (response.status.IsOk()) {
    const Duration reply_time = environment_.GetTime() - peer.request_time;
    if (!first_reply_time_) first_reply_time_ = reply_time;
    last_reply_time_ = std::max(last_reply_time_, reply_time);
    peer.state = Peer::State::kAnswered;
    peer.configuration = std::move(configuration);
    peer.record = std::move(reply.record);
    peer.held_chunks = std::move(reply.held_chunks);
    receiver = CollectChunks(peer, response);
  } else {
    peer.state = Peer::State::kFailed;
    RecordFailure(peer.member.address, response);
  }
  AdvanceState();
  return receiver;
}

PayloadReceiver ReadOperation::CollectChunks(Peer& peer, Response<ReadRequest>& response) {
  if (!record_ && peer.record && peer.record->version > reader_version_)
    PrepareReader(*peer.record);
  if (!reader_) return {};
  const std::optional<int> index = FindChunkIndex(peer.held_chunks, reader_->GetStripe());
  if (!index) return {};
  // The payload and the replica belong to the stripe of the peer's own record.
  const bool is_same_stripe = peer.record && peer.record->stripe == reader_->GetStripe();
  reader_->AddHolder(*index, peer.member, is_same_stripe ? response.reply.replica : std::nullopt);
  if (!is_same_stripe || !response.reply.block_checksums) return {};
  return reader_->AcceptChunk(*index, peer.member, peer.call, peer.request_time,
                              *std::move(response.reply.block_checksums), response.payload_size);
}

void ReadOperation::PrepareReader(const Record& record) {
  if (!options_.allocate_buffer || (reader_ && reader_->GetStripe() == record.stripe)) return;
  if (reader_) environment_.CountEvent("get.version_switch");
  reader_.reset();
  reader_version_ = record.version;
  allocation_status_ = {};
  if (!record.IsValue()) return;
  const Result<MutableByteSpan> buffer = options_.allocate_buffer(record);
  allocation_status_ = buffer.GetStatus();
  if (buffer.IsOk() && buffer->size() < record.stripe.size_bytes) {
    allocation_status_ = MakeError(StatusCode::kInvalidArgument,
                                   "buffer of {} bytes is too short: the value requires {} bytes",
                                   buffer->size(), record.stripe.size_bytes);
  }
  if (!allocation_status_.IsOk()) return;
  reader_.emplace(*this, group_, key_, record.stripe, buffer->first(record.stripe.size_bytes),
                  [this] { AdvanceState(); });
  for (const HeldChunk& chunk : GetHeldChunks(record.stripe)) {
    reader_->AddHolder(chunk.index, chunk.holder);
  }
}

void ReadOperation::AdvanceState() {
  if (IsDone()) return;
  if (!record_) SelectRecord();
  bool lacks_chunks = !RequestMissingChunks();
  // A newer version replaces the selected one only now, so that overwrites cannot starve a get.
  if (lacks_chunks && record_ && SelectRecord()) {
    environment_.CountEvent("get.superseded");
    lacks_chunks = !RequestMissingChunks();
  }
  if (record_ && !is_certified_) CertifyRecord();
  if (!lacks_chunks) loss_detector_.reset();

  const bool is_locating =
      options_.locate_chunks && environment_.GetTime() - start_time_ < kLocateTimeout;
  const bool lacks_quorum =
      !record_ && !HasQuorumAmong(peers_, *configuration_, [this](const Peer& peer) {
        return peer.state == Peer::State::kPending || peer.HasVoteIn(*configuration_);
      });
  if (lacks_chunks || lacks_quorum || is_locating) {
    AskRemainingPeers();
    if (!std::exchange(is_retry_scheduled_, true)) {
      retry_timer_ = environment_.StartTimer(backoff_.GetNextDelay(), [this] { RetryPeers(); });
    }
  }
  if (lacks_chunks && is_certified_ && IsStripeLost()) {
    environment_.CountEvent("get.lost");
    return Finish(ReadOutcome{{record_->version, RecordKind::kLost}});
  }
  if (is_locating && std::any_of(peers_.begin(), peers_.end(), std::mem_fn(&Peer::IsWaiting)))
    return;
  if (is_certified_ && (!reader_ || reader_->IsComplete())) FinishRead();
}

bool ReadOperation::SelectRecord() {
  const Peer* newest = nullptr;
  const GroupConfiguration* checked_configuration = nullptr;
  bool has_quorum = false;
  for (const Peer& peer : peers_) {
    if (!peer.record) continue;
    if (const GroupConfiguration* configuration = peer.configuration.get();
        std::exchange(checked_configuration, configuration) != configuration) {
      has_quorum = HasQuorumAmong(peers_, *configuration, [&](const Peer& other) {
        return other.HasVoteIn(*configuration);
      });
    }
    if (has_quorum && (newest == nullptr || IsNewer(*peer.record, *newest->record))) newest = &peer;
  }
  if (newest == nullptr || (record_ && !IsNewer(*newest->record, *record_))) return false;
  record_ = newest->record;
  record_configuration_ = newest->configuration;
  is_certified_ = false;
  write_back_.reset();
  loss_detector_.reset();
  PrepareReader(*record_);
  return true;
}

void ReadOperation::CertifyRecord() {
  const auto has_record = [this](const Peer& peer) {
    return peer.HasVoteIn(*record_configuration_) && peer.record->version == record_->version;
  };
  is_certified_ = record_->kind == RecordKind::kNoRecord ||
                  HasQuorumAmong(peers_, *record_configuration_, has_record);
  if (is_certified_ || write_back_) return;

  // The write-back stays in the epoch of the read: a later epoch may have omitted the record from
  // its state transfer, and then dropped its chunks.
  environment_.CountEvent("get.write_back");
  write_back_.emplace(
      *this, group_, WriteBackRequest{{}, key_, *record_},
      [this](const auto& replies) {
        if (replies.GetCode() == StatusCode::kFenced ||
            replies.GetCode() == StatusCode::kStaleEpoch) {
          return RestartQuorum("get.rejected_write_back");
        }
        if (!replies.IsOk()) return Abort(replies.GetStatus());
        // A member that missed an overwrite can evict the old version, and the others accept that
        // tombstone because they have a newer record. Only a second read tells the cases apart.
        if (record_->version.is_evicted &&
            std::exchange(written_back_eviction_, record_->version) != record_->version) {
          return RestartQuorum("get.eviction_reread");
        }
        is_certified_ = true;
        AdvanceState();
      },
      [](const ResponseBase& response) {
        return response.status.GetCode() == StatusCode::kFenced ? Vote::kAbort
                                                                : GetDefaultVote(response);
      },
      record_configuration_);
}

void ReadOperation::RestartQuorum(std::string_view event_name) {
  if (is_certified_) return;
  environment_.CountEvent(event_name);
  record_.reset();
  for (Peer& peer : peers_) peer = {peer.member};
  AdvanceState();
}

bool ReadOperation::RequestMissingChunks() {
  if (!reader_) return true;
  const Stripe& stripe = reader_->GetStripe();
  uint32_t expected_mask = 0;
  uint32_t late_mask = 0;
  for (int index = 0; index < std::min<int>(stripe.GetChunkCount(), std::ssize(peers_)); ++index) {
    const Peer& peer = peers_[index];
    if (peer.IsWaiting() && peer.selection && peer.selection->IsChunkSelected(stripe, index)) {
      (peer.state == Peer::State::kPending ? expected_mask : late_mask) |= 1U << index;
    }
  }
  return reader_->RequestMissingChunks(expected_mask, late_mask);
}

std::vector<HeldChunk> ReadOperation::GetHeldChunks(const Stripe& stripe) const {
  std::vector<HeldChunk> chunks;
  for (const Peer& peer : peers_) {
    if (peer.state != Peer::State::kAnswered) continue;
    if (reader_ && reader_->IsCorruptHolder(peer.member)) continue;
    if (const auto index = FindChunkIndex(peer.held_chunks, stripe)) {
      chunks.push_back({*index, peer.member});
    }
  }
  return chunks;
}

void ReadOperation::FinishRead() {
  const Status status = reader_ ? reader_->FinishValue() : allocation_status_;
  if (!status.IsOk()) return Finish(status);
  state_.hedge_policy.RecordRoundTrip(*first_reply_time_);
  state_.hedge_policy.RecordReplyTime(last_reply_time_);
  if (reader_) state_.hedge_policy.RecordTransfer(record_->stripe.size_bytes);
  ReadOutcome outcome{*record_};
  if (options_.locate_chunks) outcome.chunks = GetHeldChunks(record_->stripe);
  Finish(std::move(outcome));
}

void ReadOperation::RetryPeers() {
  is_retry_scheduled_ = false;
  if (IsDone()) return;
  const auto is_rejection = [](const Peer& peer) {
    return GetDefaultVote({peer.failure}) == Vote::kReject;
  };
  AskRemainingPeers();
  if (!HasQuorumAmong(peers_, *configuration_, std::not_fn(is_rejection))) {
    return Abort(std::find_if(peers_.begin(), peers_.end(), is_rejection)->failure);
  }
  const bool lacks_chunks = !RequestMissingChunks();
  if (lacks_chunks || !record_) {
    environment_.CountEvent("get.retry");
    const TimePoint now = environment_.GetTime();
    for (size_t index = 0; index < peers_.size(); ++index) {
      Peer& peer = peers_[index];
      if (!peer.IsWaiting() && (lacks_chunks || !peer.HasVoteIn(*configuration_) ||
                                now - peer.request_time >= kRefreshInterval)) {
        AskPeer(index, std::nullopt);
        peer.state = Peer::State::kLate;
      }
    }
  }
  AdvanceState();
}

bool ReadOperation::IsStripeLost() {
  const TimePoint now = environment_.GetTime();
  const auto has_answer = [now](const Peer& peer) {
    return peer.answered_request_time &&
           (!peer.IsWaiting() || now - peer.request_time < kRefreshInterval);
  };
  // Without a quorum in this survey, it is the client that is cut off, or its map that is old.
  if (!HasQuorumAmong(peers_, *configuration_, [&](const Peer& peer) {
        return has_answer(peer) && peer.failure.IsOk() && peer.HasVoteIn(*configuration_);
      })) {
    return false;
  }
  ChunkSurvey survey{.configuration = configuration_, .start_time = now};
  const MemberList members = GetChunkHolders(*configuration_);
  for (const Peer& peer : peers_) {
    if (!has_answer(peer)) {
      if (std::ranges::count(members, peer.member) > 0) {
        survey.silent_nodes.push_back(peer.member.incarnation);
      }
      continue;
    }
    survey.start_time = std::min(survey.start_time, *peer.answered_request_time);
    const auto index = FindChunkIndex(peer.held_chunks, record_->stripe);
    if (index && peer.failure.IsOk()) survey.chunks.push_back({*index, peer.member});
  }
  if (!loss_detector_) {
    loss_detector_.emplace(*this, key_, record_->stripe.data_chunk_count, [this] { RetryPeers(); });
  }
  return loss_detector_->EvaluateSurvey(survey);
}

}  // namespace stripecache
