#include "node/maintenance/group_coordinator.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <array>

#include "node/eviction/memory_shortage.h"
#include "node/maintenance/repair_queue.h"
#include "node/node_options.h"
#include "protocol/record_copies.h"

namespace stripecache {
namespace {

// For each interval. Larger batches would delay the gets of a node that coordinates 256 groups.
constexpr int kIdleBatchCount = 16;

}  // namespace

ProbeReply DescribeGroup(const NodeContext& context, const UploadTracker& uploads,
                         const GroupHeader& header) {
  const GroupSummary summary = context.store.GetSummary(header.group);
  ProbeReply reply{.is_voter = context.groups.AdmitRequest(header).IsOk(),
                   .clock = context.store.GetVersions(header.group).clock,
                   .oldest_upload = uploads.GetOldestUploadVersion(header.group),
                   .has_garbage = summary.tombstone_count + summary.unreferenced_chunk_count > 0,
                   .record_digest = summary.record_digest,
                   .modification_count = summary.modification_count};
  if (reply.is_voter && !context.groups.GetConfiguration(header.group)->next) {
    reply.misplaced_keys = context.store.ListMisplacedKeys(
        header.group,
        *FindSlotNumber(context.groups.GetConfiguration(header.group)->current, context.self));
  }
  const auto is_source = [&](GroupIndex group) {
    return context.groups.GetRole(group) == GroupRole::kChunkSource;
  };
  if (is_source(header.group)) {
    const auto& groups = context.groups.GetHeldGroups();
    reply.source_group_count = std::count_if(groups.begin(), groups.end(), is_source);
    // A stopping node keeps its originals, so that their copies can be freed while it restarts.
    const MemoryBudget& budget = context.store.GetBudget();
    reply.requests_partial_release =
        reply.source_group_count < groups.size() &&
        budget.GetFreeBytes() < budget.GetLimit() / 16 &&
        GetNodeState(context.groups, context.self) < NodeState::kDraining;
  }
  return reply;
}

GroupCoordinator::GroupCoordinator(NodeContext& context, GroupIndex group,
                                   const SourceReleaseCallback& release_sources)
    : context_(context),
      group_(group),
      release_sources_(release_sources),
      rank_(GetRank(context.self.incarnation)) {
  const MaintenanceOptions& options = context.options.maintenance;
  ScheduleRound(options.busy_round_interval / 10 + DrawDuration(options.busy_round_interval / 2) +
                options.takeover_delay * static_cast<int>(rank_));
}

void GroupCoordinator::HandleProbe(const ProbeRequest& probe) {
  if (GetRank(probe.coordinator) >= rank_) return;
  const MaintenanceOptions& options = context_.options.maintenance;
  state_ = nullptr;
  ScheduleRound(std::clamp<Duration>(probe.next_round_interval, 0s, options.idle_round_interval) +
                options.call_timeout + options.takeover_delay * static_cast<int>(rank_));
}

std::optional<RedundancySummary> GroupCoordinator::GetRedundancy() const {
  return state_ ? state_->summary : std::nullopt;
}

std::optional<RedundancySummary> GroupCoordinator::GetReusableRedundancy() const {
  std::optional<RedundancySummary> summary = GetRedundancy();
  if (summary && state_->has_loss_since_summary) summary->min_redundancy.reset();
  return summary;
}

void GroupCoordinator::HandleChunkLoss() {
  if (!state_) return;
  state_->has_loss_since_summary = true;
  if (!std::exchange(state_->has_loss_since_round, true) && !state_->is_round_running) {
    ScheduleRound(DrawDuration(context_.options.maintenance.busy_round_interval / 2));
  }
}

void GroupCoordinator::ScheduleRound(Duration delay) {
  timer_ = context_.environment.StartTimer(delay, [this] { StartRound(); });
}

void GroupCoordinator::StartRound() {
  const MaintenanceOptions& options = context_.options.maintenance;
  if (!state_) {
    if (rank_ > 0) context_.environment.CountEvent("repair.takeover");
    const GroupConfiguration& configuration = *context_.groups.GetConfiguration(group_);
    state_ = std::make_unique<ActiveState>(
        ActiveState{.calls = GroupCalls(context_, group_, options.call_timeout),
                    .member_count = configuration.current.slots.size(),
                    .interval = options.busy_round_interval});
    for (const Member& member : GetChunkHolders(configuration)) state_->peers.push_back({member});
  }
  state_->is_round_running = true;
  if (std::exchange(state_->has_loss_since_round, false)) state_->settled_signature.reset();
  state_->interval = std::min(2 * state_->interval, options.idle_round_interval);
  // A new member's tasks may take minutes, and earlier rounds would only assign them again.
  const bool has_sources = state_->peers.size() > state_->member_count;
  state_->announced_interval = has_sources ? options.idle_round_interval : state_->interval;
  SendProbes();
}

void GroupCoordinator::SendProbes() {
  std::vector<Address> candidates;
  for (const Peer& peer : state_->peers) {
    if (!peer.needs_relay && peer.member != context_.self)
      candidates.push_back(peer.member.address);
  }
  const ProbeRequest probe{{}, context_.self.incarnation, state_->announced_interval};
  for (Peer& peer : state_->peers) {
    peer.reply.reset();
    if (!peer.silent_since) peer.silent_since = context_.environment.GetTime();
    std::optional<Address> relay = std::exchange(peer.relay, std::nullopt);
    if (!relay && peer.needs_relay && !candidates.empty() &&
        GetNodeState(context_.groups, peer.member) < NodeState::kUnreachable) {
      relay = candidates[context_.environment.GetRandom() % candidates.size()];
    }
    peer.needs_relay = true;
    const auto send_probe = [&](std::optional<Address> route) {
      state_->calls.AddRoutedCall(peer.member, route, probe,
                                  [&peer, route](const ProbeReply& reply) {
                                    if (!peer.needs_relay) return;
                                    peer.needs_relay = route.has_value();
                                    peer.relay = route;
                                    peer.reply = reply;
                                    peer.silent_since.reset();
                                  });
    };
    send_probe(std::nullopt);
    if (relay) send_probe(relay);
  }
  state_->calls.WaitForReplies([this](bool) {
    RelayMap relays;
    for (const Peer& peer : state_->peers) {
      if (peer.relay) relays[peer.member.address] = *peer.relay;
    }
    if (!relays.empty()) context_.environment.CountEvent("repair.relayed_round");
    state_->calls.SetRelays(std::move(relays));
    HandleProbeReplies();
  });
}

void GroupCoordinator::HandleProbeReplies() {
  MemberList& voters = state_->voters;
  voters.clear();
  Version clock;
  bool has_garbage = false;
  bool do_records_differ = false;
  uint64_t previous_digest = 0;
  bool may_hold_superseded_chunks = false;
  for (Peer& peer : std::span(state_->peers).first(state_->member_count)) {
    if (!peer.reply || !peer.reply->is_voter) {
      peer.may_lack_saved_notices = true;
      continue;
    }
    may_hold_superseded_chunks |= peer.may_lack_saved_notices && peer.reply->has_garbage;
    clock = std::max(clock, peer.reply->clock);
    has_garbage |= peer.reply->has_garbage;
    do_records_differ |= !voters.empty() && peer.reply->record_digest != previous_digest;
    previous_digest = peer.reply->record_digest;
    voters.push_back(peer.member);
  }
  if (voters.empty()) return FinishRound(0s);

  state_->fence = ChooseFence(clock);
  const auto start_survey = [this](bool) { StartSurvey(); };
  if (voters.size() < state_->member_count) {
    // No record can be dropped, but a merge frees superseded chunks, and lets the survey cover the
    // records that this node missed.
    state_->fence.reset();
    return do_records_differ || may_hold_superseded_chunks ? StartCheckpoint(start_survey)
                                                           : StartSurvey();
  }

  // A higher version is reserved after this probe, so its writer commits only members' chunks.
  if (!state_->source_version_bound) state_->source_version_bound = clock;
  const bool fences_sources = state_->peers.size() > state_->member_count &&
                              !state_->are_sources_fenced &&
                              state_->fence >= state_->source_version_bound;
  const TimePoint now = context_.environment.GetTime();
  if (!do_records_differ && !fences_sources && !(has_garbage && now >= state_->next_drop_time)) {
    return StartSurvey();
  }
  state_->next_drop_time = now + context_.options.maintenance.idle_round_interval / 2;
  StartCheckpoint([this, fences_sources](bool is_complete) {
    state_->are_sources_fenced |= fences_sources && is_complete;
    StartSurvey();
  });
}

void GroupCoordinator::StartCheckpoint(std::function<void(bool)> on_done) {
  state_->checkpoint = std::make_unique<Checkpoint>(
      context_, group_, state_->voters, state_->calls.GetRelays(), state_->fence,
      [this, on_done = std::move(on_done)](bool is_complete) {
        state_->checkpoint = nullptr;
        for (Peer& peer : state_->peers) {
          if (is_complete && peer.reply && peer.reply->is_voter)
            peer.may_lack_saved_notices = false;
        }
        on_done(is_complete);
      });
}

Version GroupCoordinator::ChooseFence(const Version& clock) {
  const TimePoint now = context_.environment.GetTime();
  if (!state_->sample_time ||
      now - *state_->sample_time >= context_.options.maintenance.fence_delay) {
    state_->aged_clock = std::exchange(state_->sampled_clock, clock);
    state_->sample_time = now;
  }
  // The evicted bit lets the checkpoint drop the eviction tombstone of the newest version.
  Version fence = state_->aged_clock;
  fence.is_evicted = true;
  for (const Peer& peer : state_->peers) {
    if (!peer.reply || !peer.reply->oldest_upload || peer.reply->oldest_upload > fence) continue;
    const Version& upload = *peer.reply->oldest_upload;
    fence = {upload.generation, std::max<uint64_t>(upload.counter, 1) - 1, 0, false};
    context_.environment.CountEvent("checkpoint.fence_below_upload");
  }
  return std::max(fence, context_.store.GetVersions(group_).floor);
}

std::optional<std::vector<std::string>> GroupCoordinator::CollectMisplacedKeys() const {
  absl::btree_set<std::string> keys;
  for (const Peer& peer : state_->peers) {
    if (!peer.reply || !peer.reply->misplaced_keys) return {};
    keys.insert(peer.reply->misplaced_keys->begin(), peer.reply->misplaced_keys->end());
  }
  return std::vector(keys.begin(), keys.end());
}

void GroupCoordinator::StartSurvey() {
  if (state_->settled_signature == ComputeSignature())
    return FinishRound(Duration::max(), /*is_idle=*/true);

  const MaintenanceOptions& options = context_.options.maintenance;
  GroupSurvey::Options survey_options{options.call_timeout, options.max_assigned_task_count};
  survey_options.keys = CollectMisplacedKeys();
  survey_options.relays = state_->calls.GetRelays();
  uint32_t& source_group_count = state_->source_group_count;
  source_group_count = 1;
  std::vector<SurveyedNode> nodes;
  for (const Peer& peer : state_->peers) {
    SurveyedNode node{peer.member, peer.reply.has_value()};
    const bool is_source = nodes.size() >= state_->member_count;
    if (is_source || IsMemberGone(peer)) {
      node.state = HolderState::kGone;
    }
    survey_options.is_decoding_postponed |= is_source && IsSourceAwaited(peer);
    if (peer.reply) {
      source_group_count = std::max(source_group_count, peer.reply->source_group_count);
      node.free_bytes = peer.reply->free_bytes;
      node.evictable_bytes = peer.reply->evictable_bytes;
      node.has_failed_reads = peer.reply->has_failed_reads;
    }
    node.is_needed = is_source && IsSourceRetained(peer);
    node.lists_unneeded_chunks = is_source && !node.is_needed && state_->are_sources_fenced &&
                                 peer.reply && peer.reply->requests_partial_release;
    nodes.push_back(std::move(node));
  }
  state_->is_decoding_postponed = survey_options.is_decoding_postponed;
  survey_options.move_budget = state_->interval / source_group_count;
  state_->survey = std::make_unique<GroupSurvey>(
      context_, group_, std::move(nodes), survey_options,
      [this](SurveyResult result) { HandleSurvey(std::move(result)); });
}

void GroupCoordinator::HandleSurvey(SurveyResult result) {
  context_.environment.CountEvent("repair.survey");
  state_->survey = nullptr;
  const Duration work_time = EstimateWorkTime(result);
  state_->summary = result.summary;
  state_->has_loss_since_summary = state_->has_loss_since_round;
  state_->survey_time = context_.environment.GetTime();
  std::vector<IncarnationId> unneeded_sources;
  std::vector<std::pair<Address, FreeSourceChunksNotice>> partial_releases;
  std::vector<IncarnationId> silent_holders;
  for (const SurveyedNode& node : result.nodes) {
    if (!node.is_reachable) silent_holders.push_back(node.member.incarnation);
  }
  bool has_work = false;
  // A silent source that is still needed is no work: it may stay silent for hours.
  bool has_source_work = state_->is_decoding_postponed;
  bool is_answered_by_all = true;
  for (size_t index = 0; index < result.nodes.size(); ++index) {
    SurveyedNode& node = result.nodes[index];
    const std::optional<ProbeReply>& probe_reply = state_->peers[index].reply;
    if (index >= state_->member_count) {
      // Nor is a source that only has the originals of substitutes, as in a quarantine.
      const bool is_idle =
          result.summary.move_backlog_bytes == 0 && IsSourceRetained(state_->peers[index]);
      has_source_work |= (probe_reply && !is_idle) || !node.is_needed;
      is_answered_by_all &= node.is_reachable;
      if (state_->are_sources_fenced && !node.is_needed) {
        unneeded_sources.push_back(node.member.incarnation);
      }
      for (FreeSourceChunksNotice& notice : node.unneeded_chunks) {
        notice.header = state_->calls.MakeHeader(node.member);
        partial_releases.emplace_back(node.member.address, std::move(notice));
      }
    } else if (node.state != HolderState::kVoter) {
      is_answered_by_all = false;
      has_work |= probe_reply && probe_reply->is_voter;  // It failed during the survey.
    } else if (!node.work.tasks.empty() || !node.work.critical_duplicates.empty()) {
      has_work = true;
      node.work.header = state_->calls.MakeHeader(node.member);
      node.work.silent_holders = silent_holders;
      for (RestoreTask& task : node.work.tasks)
        node.work.other_receivers.push_back(std::move(task.other_receivers));
      state_->calls.SendRoutedNotice(node.member.address, node.work);
    }
  }

  // Only the proof of its death removes a needed source, so the silent ones may have the chunks.
  if (!is_answered_by_all) result.unreadable_stripes.clear();
  TombstoneLostStripes(result.unreadable_stripes);
  has_work |= has_source_work || !result.unreadable_stripes.empty();
  state_->unreadable_stripes = std::move(result.unreadable_stripes);

  state_->settled_signature = has_work ? std::nullopt : std::optional(ComputeSignature());
  // A chunk on a spare or a duplicate costs no redundancy, so it causes no early round.
  const bool is_urgent =
      has_source_work || !state_->unreadable_stripes.empty() ||
      (has_work &&
       result.summary.degraded_object_count + result.summary.zone_dependent_object_count > 0);
  const Duration delay = is_urgent ? work_time : Duration::max();
  if ((unneeded_sources.empty() && partial_releases.empty()) || !state_->fence) {
    return FinishRound(delay);
  }

  // The survey ignored superseded stripes. Only a later checkpoint proves that the records which
  // supersede them are on a quorum.
  StartCheckpoint([this, unneeded_sources, delay,
                   partial_releases = std::move(partial_releases)](bool is_complete) {
    for (const auto& [address, notice] : partial_releases) {
      if (is_complete) state_->calls.SendRoutedNotice(address, notice);
    }
    if (unneeded_sources.empty()) return FinishRound(delay);
    if (is_complete) {
      context_.environment.CountEvent("repair.reported_sources");
      release_sources_(group_, context_.groups.GetEpoch(group_), unneeded_sources);
    }
    FinishRound(0s);
  });
}

void GroupCoordinator::TombstoneLostStripes(
    const std::vector<UnreadableStripe>& unreadable_stripes) {
  const std::vector<UnreadableStripe>& previous = state_->unreadable_stripes;
  state_->record_checks.clear();
  for (const UnreadableStripe& stripe : unreadable_stripes) {
    // One survey can overlook a chunk that is moving.
    if (!std::binary_search(previous.begin(), previous.end(), stripe)) continue;
    const Record record = context_.store.GetRecord(group_, stripe.key);
    if (record.IsValue() && record.version == stripe.version)
      TombstoneIfConfirmed(stripe.key, record);
  }
}

void GroupCoordinator::TombstoneIfConfirmed(const std::string& key, const Record& record) {
  // A checkpoint may have copied a corrupt record to a member that missed the commit.
  constexpr size_t kMaxWitnessCount = 2;
  MemberList witnesses;
  for (const Peer& peer : std::span(state_->peers).first(state_->member_count)) {
    if (peer.member != context_.self && !peer.relay && witnesses.size() < kMaxWitnessCount)
      witnesses.push_back(peer.member);
  }
  if (witnesses.empty() && state_->member_count > 1) return;
  GroupCalls& calls = state_->record_checks.emplace_back(context_, group_,
                                                         context_.options.maintenance.call_timeout);
  const auto unconfirmed_count = std::make_shared<size_t>(witnesses.size());
  for (const Member& witness : witnesses) {
    calls.AddCall(witness, ReadRequest{.key = key},
                  [record, unconfirmed_count](const ReadReply& reply) {
                    if (reply.record && AreCopiesEqual(*reply.record, record)) --*unconfirmed_count;
                  });
  }
  const Record tombstone = MakeEvictionRecord(record.version, RecordKind::kLost);
  calls.WaitForReplies([this, key, tombstone, unconfirmed_count](bool) {
    // The next round installs the tombstone on the other members.
    if (*unconfirmed_count == 0 && context_.store.MergeRecord(group_, key, tombstone).IsOk()) {
      context_.environment.CountEvent("repair.lost_stripe");
    }
  });
}

// A survey occupies every member, so repeating it while the tasks still run only delays gets.
Duration GroupCoordinator::EstimateWorkTime(const SurveyResult& result) const {
  Duration work_time = result.move_cost * state_->source_group_count;
  uint64_t assigned_bytes = 0;
  for (const SurveyedNode& node : result.nodes) {
    Duration node_time{0};
    for (const RestoreTask& task : node.work.tasks) {
      assigned_bytes += task.stripe.GetChunkSize();
      node_time += GetRepairCost(context_.options, task);
    }
    work_time = std::max(work_time, node_time);
  }

  // Only the progress since the last survey reveals the tasks that members have for other groups.
  const auto get_backlog = [](const RedundancySummary& summary) {
    return summary.repair_backlog_bytes + summary.move_backlog_bytes;
  };
  const uint64_t backlog_bytes = get_backlog(result.summary);
  const uint64_t previous_bytes = get_backlog(state_->summary.value_or(RedundancySummary()));
  // Members without free memory may reject their tasks until an absent node returns.
  if (previous_bytes == backlog_bytes && assigned_bytes > 0 && !result.has_task_with_room)
    return Duration::max();
  if (previous_bytes <= backlog_bytes) return work_time;
  // A higher factor would extrapolate from too little progress.
  const double factor = std::min(4.0, static_cast<double>(assigned_bytes) /
                                          static_cast<double>(previous_bytes - backlog_bytes));
  return std::max(work_time, std::chrono::duration_cast<Duration>(
                                 factor * (context_.environment.GetTime() - state_->survey_time)));
}

void GroupCoordinator::FinishRound(Duration work_time, bool is_idle) {
  state_->is_round_running = false;
  if (state_->has_loss_since_round) work_time = 0s;
  // After a longer interval than the announced one, another member would take over.
  state_->interval =
      std::min(work_time == Duration::max() ? state_->interval : state_->announced_interval,
               std::max(work_time, context_.options.maintenance.busy_round_interval));
  // The jitter staggers the groups.
  Duration delay = state_->interval - DrawDuration(state_->interval / 3);
  const size_t coordinated_count = context_.groups.GetHeldGroups().size() / state_->member_count;
  if (is_idle && coordinated_count > kIdleBatchCount) {
    // Idle rounds cost only their messages, so those of a node start together and share them.
    const uint64_t period = std::max<int64_t>(state_->interval.count() / kIdleBatchCount, 1);
    const uint64_t start = (context_.environment.GetTime() + delay).time_since_epoch().count();
    delay -= Duration((start + static_cast<uint64_t>(context_.self.incarnation) % period) % period);
  }
  ScheduleRound(delay);
}

uint64_t GroupCoordinator::ComputeSignature() const {
  uint64_t signature = 0;
  for (const Peer& peer : state_->peers) {
    const ProbeReply reply = peer.reply.value_or(ProbeReply{.modification_count = UINT64_MAX});
    const bool is_gone = IsMemberGone(peer);
    const bool is_dead = !peer.reply && IsHolderDead(context_.groups, peer.member);
    const std::array<uint64_t, 6> fields = {
        reply.modification_count, reply.is_voter ? 1U : 0U,         is_gone ? 1U : 0U,
        is_dead ? 1U : 0U,        std::bit_floor(reply.free_bytes), reply.retained_sources.size()};
    signature = ExtendChecksum(signature, std::as_bytes(std::span(fields)));
  }
  return signature;
}

bool GroupCoordinator::IsSilentFor(const Peer& peer, Duration duration) const {
  return peer.silent_since && context_.environment.GetTime() - *peer.silent_since >= duration;
}

bool GroupCoordinator::IsMemberGone(const Peer& peer) const {
  const MaintenanceOptions& options = context_.options.maintenance;
  if (IsSilentFor(peer, options.silent_member_timeout)) return true;
  const ZoneLayout& zones = context_.groups.GetConfiguration(group_)->current.zones;
  const size_t slot = &peer - state_->peers.data();
  if (!zones.IsEnabled() || slot >= state_->member_count ||
      !IsSilentFor(peer, options.silent_zone_timeout))
    return false;
  size_t silent_count = 0;
  for (size_t index = 0; index < state_->member_count; ++index) {
    silent_count += zones.GetZone(index) == zones.GetZone(slot) &&
                    IsSilentFor(state_->peers[index], options.silent_zone_timeout);
  }
  return silent_count >= zones.chunk_limit;
}

bool GroupCoordinator::IsSourceAwaited(const Peer& source) const {
  const MaintenanceOptions& options = context_.options.maintenance;
  // A probe that ended before call_timeout got an error, which a paused process does not cause.
  return IsSilentFor(source, options.call_timeout) &&
         !IsSilentFor(source, options.silent_source_timeout) &&
         GetNodeState(context_.groups, source.member) < NodeState::kUnreachable;
}

bool GroupCoordinator::IsSourceRetained(const Peer& source) const {
  return std::ranges::any_of(state_->peers, [&](const Peer& peer) {
    return peer.reply &&
           std::ranges::count(peer.reply->retained_sources, source.member.address) > 0;
  });
}

size_t GroupCoordinator::GetRank(IncarnationId incarnation) const {
  const MemberList order = GetCoordinatorOrder(*context_.groups.GetConfiguration(group_));
  return std::find_if(order.begin(), order.end(),
                      [&](const Member& member) { return member.incarnation == incarnation; }) -
         order.begin();
}

Duration GroupCoordinator::DrawDuration(Duration maximum) const {
  return Duration(context_.environment.GetRandom() % (maximum.count() + 1));
}

}  // namespace stripecache
