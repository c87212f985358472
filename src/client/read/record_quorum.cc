#include "client/read/record_quorum.h"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

#include "protocol/background_notice.h"
#include "protocol/maintenance_messages.h"
#include "protocol/record_checksum.h"
#include "protocol/record_copies.h"

namespace stripecache {
namespace {

// A floor tombstone wins a tie.
bool IsNewer(const Record& left, const Record& right) {
  return std::tuple(left.version, left.kind == RecordKind::kNoRecord) >
         std::tuple(right.version, right.kind == RecordKind::kNoRecord);
}

bool IsIntact(std::string_view key, const Record& record) {
  return ValidateRecord(record).IsOk() && MatchesWriterChecksum(key, record);
}

}  // namespace

std::optional<int> FindChunkIndex(const std::vector<ChunkId>& chunks, const Stripe& stripe) {
  for (const ChunkId& chunk : chunks) {
    if (chunk.stripe_id == stripe.id && chunk.index < stripe.GetChunkCount()) return chunk.index;
  }
  return std::nullopt;
}

RecordQuorum::RecordQuorum(OperationBase& owner, GroupIndex group, const std::string& key,
                           Callbacks callbacks)
    : owner_(owner),
      environment_(owner.GetContext().environment),
      state_(owner.GetContext().state),
      group_(group),
      key_(key),
      callbacks_(std::move(callbacks)),
      start_time_(environment_.GetTime()),
      is_link_idle_(state_.scheduler.IsLinkIdle()),
      peers_(owner, state_.view.GetConfiguration(group)) {
  peers_.AddPeers(GetPermutedMembers(key_, peers_.GetConfiguration()->current));
}

void RecordQuorum::SendFirstRequests(ReadRequest request) {
  first_request_ = std::move(request);
  int remaining_count =
      peers_.GetConfiguration()->current.quorum_size + state_.tuning.extra_member_count;
  // Each former member may stand for a slot that lacks its chunk, so the get needs one more holder.
  if (first_request_.selection && !peers_.GetConfiguration()->chunk_sources.empty()) {
    ++remaining_count;
    ++first_request_.selection->extra_chunk_count;
  }
  // A member that is leaving counts toward only one of the two quorums.
  if (peers_.GetConfiguration()->next) remaining_count = kMaxSlotCount;
  std::vector<size_t> probed_indexes;
  for (size_t index = 0; index < peers_.size() && remaining_count > 0; ++index) {
    const Address& address = peers_[index].member.address;
    const bool is_suspected = state_.health.IsSuspected(environment_, address);
    const bool is_slow = first_request_.access == ReadAccess::kWholeValue &&
                         state_.health.IsSlow(address, start_time_);
    if (!state_.tuning.remember_slow_nodes || (!is_suspected && !is_slow)) {
      AskPeer(peers_[index], Peer::State::kPending, first_request_);
      unanswered_positions_ |= 1U << index;
      --remaining_count;
      continue;
    }
    if (first_request_.selection) first_request_.selection->unavailable_index_mask |= 1U << index;
    // A slow member is still asked for its record, in case its chunk is needed after all.
    if (!is_suspected || state_.health.ClaimProbe(address, start_time_))
      probed_indexes.push_back(index);
  }
  ScheduleLatenessCheck();
  if (probed_indexes.empty()) return;
  // A probe of a dead node needs a new connection, which must not delay the other requests.
  probe_timer_ = environment_.StartTimer(0s, [this, probed_indexes] {
    for (const size_t index : probed_indexes) {
      if (!owner_.IsDone() && peers_[index].state == Peer::State::kUnasked) {
        AskPeer(peers_[index], Peer::State::kLate, MakeLaterRequest());
      }
    }
  });
}

ReadRequest RecordQuorum::MakeLaterRequest() const {
  return {.access = first_request_.access,
          .reader_id = first_request_.reader_id,
          .reports_outcome = first_request_.reports_outcome,
          .cached_stripe_id = first_request_.cached_stripe_id};
}

void RecordQuorum::AskPeer(Peer& peer, Peer::State state, ReadRequest request) {
  peer.state = state;
  peer.request_configuration = peers_.GetConfiguration();
  request.key = key_;
  peer.trace = TracedRequest(owner_.GetContext(), RequestTrace::Kind::kRecord, peer.member);
  peers_.SendRequest(peer, request, [this](Peer& sender, auto& response) {
    return HandleResponse(sender, response);
  });
}

void RecordQuorum::AdoptLatestConfiguration() {
  if (peers_.AdoptLatestConfiguration()) environment_.CountEvent("get.epoch_change");
}

void RecordQuorum::AskForSpareChunks(const Stripe& stripe) {
  // A larger chunk takes longer than the round trip that this saves.
  const std::optional<ChunkSelection>& selection = first_request_.selection;
  if (!selection || stripe.GetChunkSize() > selection->extra_chunk_max_bytes) return;
  ReadRequest request = MakeLaterRequest();
  request.selection = {0, stripe.parity_chunk_count, selection->extra_chunk_max_bytes};
  request.prefix_bytes = stripe.GetChunkCount() * stripe.GetChunkSize();
  peers_.AddPeers(GetChunkHolders(*peers_.GetConfiguration()));
  for (Peer& peer : peers_) {
    if (peer.state != Peer::State::kUnasked ||
        state_.health.IsSuspected(environment_, peer.member.address))
      continue;
    environment_.CountEvent("get.spare_request");
    AskPeer(peer, Peer::State::kLate, request);
  }
}

void RecordQuorum::AskRemainingPeers() {
  AdoptLatestConfiguration();
  peers_.AddPeers(GetChunkHolders(*peers_.GetConfiguration()));
  if (std::ranges::count(peers_, Peer::State::kUnasked, &Peer::state) == 0) return;
  for (Peer& peer : peers_) {
    if (peer.state == Peer::State::kUnasked)
      AskPeer(peer, Peer::State::kPending, MakeLaterRequest());
  }
  environment_.CountEvent("get.ask_all_members");
  ScheduleLatenessCheck();
}

void RecordQuorum::MarkLatePeers() {
  if (owner_.IsDone()) return;
  // A peer is late relative to the others. If most are silent, the cause is probably common to all.
  const TimePoint now = environment_.GetTime();
  const bool is_minority = std::ranges::count(peers_, Peer::State::kPending, &Peer::state) <=
                           std::ranges::count(peers_, Peer::State::kAnswered, &Peer::state);
  if (!stragglers_.IsLate(is_minority ? std::optional(now) : std::nullopt, start_time_))
    return ScheduleLatenessCheck();
  for (Peer& peer : peers_) {
    if (peer.state != Peer::State::kPending) continue;
    environment_.CountEvent("get.late_reply");
    peer.state = Peer::State::kLate;
    peer.trace.RecordReplacement();
    // In a get, a suspicion moves bytes, so it needs the proof that StripeTransfer obtains.
    if (first_request_.access == ReadAccess::kNone)
      state_.health.SuspectNode(peer.member.address, now);
  }
  callbacks_.on_change();
}

void RecordQuorum::SuspectUnansweredMembers() {
  for (; unanswered_positions_ != 0; unanswered_positions_ &= unanswered_positions_ - 1) {
    Peer& peer = peers_[std::countr_zero(unanswered_positions_)];
    peer.trace.RecordReplacement();
    state_.health.RecordLateRequest(peer.member.address, peer.request_time, environment_.GetTime());
  }
}

PayloadReceiver RecordQuorum::HandleResponse(Peer& peer, Response<ReadRequest>& response) {
  if (const size_t peer_index = &peer - peers_.data(); peer_index < kMaxSlotCount)
    unanswered_positions_ &= ~(1U << peer_index);
  peer.response_time = environment_.GetTime();
  ++response_count_;
  ReadReply& reply = response.reply;
  ConfigurationPointer configuration = std::move(peer.request_configuration);
  if (reply.newer_configuration) {
    configuration = state_.view.MergeConfiguration(*std::move(reply.newer_configuration));
    AdoptLatestConfiguration();
  }
  if (!configuration || (reply.record && !IsIntact(key_, *reply.record))) {
    response.status = {StatusCode::kCorrupt, "the reply has an invalid record or configuration"};
    owner_.RecordFailure(peer.member.address, response);
  }

  PayloadReceiver receiver;
  peer.failure = response.status;
  const StatusCode code = response.status.GetCode();
  peer.answered_request_time.reset();
  if (code == StatusCode::kOk || code == StatusCode::kNotMember) {
    peer.answered_request_time = peer.request_time;
  }
  if (response.status.IsOk()) {
    state_.scheduler.RecordReply(peer.request_time, peer.response_time,
                                 std::exchange(is_link_idle_, false));
    if (reply_times_.size() < kMaxSlotCount &&
        !state_.health.IsSlow(peer.member.address, peer.response_time))
      reply_times_.push_back(peer.response_time - peer.request_time - response.handshake_time);
    peer.state = Peer::State::kAnswered;
    peer.configuration = std::move(configuration);
    peer.trace.RecordReply(response.handshake_time);
    receiver = callbacks_.on_answer(
        {peer.member, reply, response.payload_size, peer.request_time, peer.call, peer.trace});
    peer.record = std::move(reply.record);
    peer.held_chunks = std::move(reply.held_chunks);
    peer.removal = reply.removal;
  } else {
    peer.state = Peer::State::kFailed;
  }
  peer.trace.RecordEnd(response.status);
  callbacks_.on_change();
  return receiver;
}

void RecordQuorum::ContinueRead(bool needs_survey) {
  needs_survey_ = needs_survey;
  if (record_ && !is_certified_) CertifyRecord();
  const bool lacks_quorum = !record_ && !peers_.HasQuorumWhere([this](const Peer& peer) {
    return peer.state == Peer::State::kPending || peer.HasVoteIn(*peers_.GetConfiguration());
  });
  const bool needs_more_copies = !record_ && has_conflicting_copies_;
  if (!needs_survey && !lacks_quorum && !needs_more_copies) return;
  AskRemainingPeers();
  if (!std::exchange(is_retry_scheduled_, true)) {
    retry_timer_ = environment_.StartTimer(backoff_.GetNextDelay(), [this] { RetryPeers(); });
  }
}

std::strong_ordering RecordQuorum::CompareWithConflictingCopies(const Record& record) const {
  const auto count_copies = [this](const Record& copy) {
    return std::ranges::count_if(peers_, [&](const Peer& peer) {
      return peer.record && AreCopiesEqual(*peer.record, copy);
    });
  };
  std::ptrdiff_t max_conflicting_count = 0;
  for (const Peer& peer : peers_) {
    if (peer.record && AreCopiesInConflict(*peer.record, record))
      max_conflicting_count = std::max(max_conflicting_count, count_copies(*peer.record));
  }
  return count_copies(record) <=> max_conflicting_count;
}

bool RecordQuorum::SelectRecord() {
  const Peer* newest = nullptr;
  bool is_tied = false;
  const GroupConfiguration* checked_configuration = nullptr;
  bool has_quorum = false;
  for (const Peer& peer : peers_) {
    if (!peer.record) continue;
    if (const GroupConfiguration* configuration = peer.configuration.get();
        std::exchange(checked_configuration, configuration) != configuration) {
      has_quorum = peers_.HasQuorumWhere(
          [&](const Peer& other) { return other.HasVoteIn(*configuration); }, configuration);
    }
    if (!has_quorum || (newest != nullptr && !IsNewer(*peer.record, *newest->record))) continue;
    const std::strong_ordering support = CompareWithConflictingCopies(*peer.record);
    has_conflicting_copies_ |= std::is_lteq(support);
    if (std::is_lt(support)) continue;
    newest = &peer;
    is_tied = std::is_eq(support);
  }
  if (is_tied) return false;
  if (newest == nullptr || (record_ && !IsNewer(*newest->record, *record_))) return false;
  record_ = newest->record;
  // A member that has read the commit late has started the time to live late.
  for (const Peer& peer : peers_) {
    if (peer.record && peer.record->time_to_live && peer.record->version == record_->version)
      record_->time_to_live = std::min(record_->time_to_live, peer.record->time_to_live);
  }
  record_configuration_ = newest->configuration;
  is_certified_ = false;
  write_back_.reset();
  return true;
}

// A member with the selected floor has stored every earlier record of the key. Any other may
// remember an outdated one.
Removal RecordQuorum::GetRemoval() const {
  Removal removal{.kind = record_->kind};
  for (const Peer& peer : peers_) {
    if (!peer.record || peer.record->version != record_->version ||
        peer.record->kind != record_->kind || !peer.removal || !peer.removal->IsValid())
      continue;
    if (record_->kind == RecordKind::kNoRecord || peer.removal->kind == record_->kind)
      removal.Merge(*peer.removal);
  }
  return removal;
}

void RecordQuorum::CertifyRecord() {
  const auto has_record = [this](const Peer& peer) {
    return peer.HasVoteIn(*record_configuration_) && peer.record->version == record_->version;
  };
  is_certified_ = record_->kind == RecordKind::kNoRecord ||
                  peers_.HasQuorumWhere(has_record, record_configuration_.get());
  if (is_certified_ || write_back_) return;

  // The write-back stays in the epoch of the read: a later epoch may have omitted the record from
  // its state transfer, and then dropped its chunks.
  environment_.CountEvent("get.write_back");
  write_back_.emplace(
      owner_, group_, WriteBackRequest{{}, key_, *record_},
      [this](const auto& replies) {
        if (replies.GetCode() == StatusCode::kFenced ||
            replies.GetCode() == StatusCode::kStaleEpoch) {
          return RestartQuorum("get.rejected_write_back");
        }
        if (!replies.IsOk()) return owner_.Abort(replies.GetStatus());
        // A member that missed an overwrite can evict the old version, and the others accept that
        // tombstone because they have a newer record. Only a second read tells the cases apart.
        if (record_->version.is_evicted &&
            std::exchange(written_back_eviction_, record_->version) != record_->version) {
          return RestartQuorum("get.eviction_reread");
        }
        is_certified_ = true;
        callbacks_.on_change();
      },
      [](const ResponseBase& response) {
        return response.status.GetCode() == StatusCode::kFenced ? Vote::kAbort
                                                                : GetDefaultVote(response);
      },
      record_configuration_);
}

void RecordQuorum::RestartQuorum(std::string_view event_name) {
  if (is_certified_) return;
  environment_.CountEvent(event_name);
  record_.reset();
  unanswered_positions_ = 0;
  for (Peer& peer : peers_) peer = {{peer.member}};
  callbacks_.on_change();
}

void RecordQuorum::RetryPeers() {
  is_retry_scheduled_ = false;
  if (owner_.IsDone()) return;
  const auto is_rejection = [](const Peer& peer) {
    return GetDefaultVote({peer.failure}) == Vote::kReject;
  };
  AskRemainingPeers();
  if (!peers_.HasQuorumWhere(std::not_fn(is_rejection))) {
    return owner_.Abort(std::find_if(peers_.begin(), peers_.end(), is_rejection)->failure);
  }
  if (needs_survey_ || !record_) {
    environment_.CountEvent("get.retry");
    const TimePoint now = environment_.GetTime();
    for (Peer& peer : peers_) {
      // Slow replies mean a congested link, which prompt retries would keep congested.
      const Duration min_interval =
          std::min(peer.response_time - peer.request_time, kRefreshInterval);
      if (peer.IsWaiting() || now - peer.response_time < min_interval) continue;
      if (needs_survey_ || !peer.HasVoteIn(*peers_.GetConfiguration()) ||
          now - peer.request_time >= kRefreshInterval) {
        // The access makes a holder keep the newer version that this request may find.
        AskPeer(peer, Peer::State::kLate, MakeLaterRequest());
      }
    }
  }
  callbacks_.on_change();
}

void RecordQuorum::RepeatSurvey() {
  for (Peer& peer : peers_) {
    if (!peer.IsWaiting()) AskPeer(peer, Peer::State::kLate);
  }
}

std::vector<HeldChunk> RecordQuorum::GetHeldChunks(const Stripe& stripe) const {
  std::vector<HeldChunk> chunks;
  for (const Peer& peer : peers_) {
    const std::optional<int> index = FindChunkIndex(peer.held_chunks, stripe);
    if (index && peer.failure.IsOk()) chunks.push_back({*index, peer.member});
  }
  return chunks;
}

ChunkMask RecordQuorum::GetPendingPositions() const {
  ChunkMask pending_positions = 0;
  for (ChunkMask positions = unanswered_positions_; positions != 0; positions &= positions - 1) {
    const int position = std::countr_zero(positions);
    if (peers_[position].state == Peer::State::kPending) pending_positions |= 1U << position;
  }
  return pending_positions;
}

uint64_t RecordQuorum::GetExpectedPrefixBytes(const Stripe& stripe) const {
  uint64_t size_bytes = 0;
  for (ChunkMask positions = unanswered_positions_; positions != 0; positions &= positions - 1) {
    const int position = std::countr_zero(positions);
    if (position < stripe.GetChunkCount())
      size_bytes += first_request_.GetPrefixSize(stripe, position);
  }
  return size_bytes;
}

bool RecordQuorum::IsWaitingForPeers() const {
  return std::ranges::any_of(peers_, &Peer::IsWaiting);
}

std::optional<ChunkSurvey> RecordQuorum::GetSurvey(const Stripe& stripe) const {
  const TimePoint now = environment_.GetTime();
  const auto has_answer = [now](const Peer& peer) {
    return peer.answered_request_time &&
           (!peer.IsWaiting() || now - peer.request_time < kRefreshInterval);
  };
  // Without a quorum in this survey, it is the client that is cut off, or its map that is old.
  if (!peers_.HasQuorumWhere([&](const Peer& peer) {
        return has_answer(peer) && peer.failure.IsOk() &&
               peer.HasVoteIn(*peers_.GetConfiguration());
      })) {
    return std::nullopt;
  }
  ChunkSurvey survey{.configuration = peers_.GetConfiguration(), .start_time = now};
  const MemberList members = GetChunkHolders(*peers_.GetConfiguration());
  for (const Peer& peer : peers_) {
    if (!has_answer(peer)) {
      if (std::ranges::count(members, peer.member) > 0) {
        survey.silent_nodes.push_back(peer.member.incarnation);
      }
      continue;
    }
    survey.start_time = std::min(survey.start_time, *peer.answered_request_time);
    const auto index = FindChunkIndex(peer.held_chunks, stripe);
    if (index && peer.failure.IsOk()) survey.chunks.push_back({*index, peer.member});
  }
  return survey;
}

void RecordQuorum::ReportOutcome(RecordKind kind) const {
  if (!first_request_.reports_outcome) return;
  const auto peer = std::ranges::max_element(peers_, {}, &Peer::answered_request_time);
  SendBackgroundNotice(environment_, peer->member.address, ReadOutcomeNotice{key_, kind});
}

// A get without a spare chunk waits for its slowest holder. If that wait counted in full, it would
// raise the timeout, after which more gets would wait longer. See journal/combined-faults.md.
void RecordQuorum::RecordReplyTime() {
  constexpr int kMaxTimeOverMedian = 4;
  if (reply_times_.empty()) return;
  std::ranges::sort(reply_times_);
  const Duration time =
      std::min(reply_times_.back(), kMaxTimeOverMedian * reply_times_[reply_times_.size() / 2]);
  if (time > 0s) state_.hedge_policy.RecordReplyTime(time);
}

}  // namespace stripecache
