#include "node/maintenance/repair_queue.h"

#include <algorithm>

#include "node/membership/group_table.h"
#include "node/node_options.h"
#include "node/store/object_store.h"

namespace stripecache {
namespace {

bool IsTaskValid(const RestoreTask& task) {
  const int chunk_count = task.stripe.GetChunkCount();
  const auto is_in_stripe = [&](const ChunkHolder& holder) { return holder.index < chunk_count; };
  const auto is_missing = [&](const ChunkHolder& receiver) {
    return is_in_stripe(receiver) && receiver.index != task.index &&
           std::ranges::count(task.holders, receiver.index, &ChunkHolder::index) == 0;
  };
  return ValidateStripe(task.stripe).IsOk() && task.index < chunk_count &&
         std::ranges::all_of(task.holders, is_in_stripe) &&
         (task.other_receivers.empty() || !task.IsCopy()) &&
         std::ranges::all_of(task.other_receivers, is_missing);
}

uint64_t GetNominalRate(const NodeOptions& options) {
  const uint64_t configured_rate = options.maintenance.repair_bytes_per_second;
  return configured_rate > 0 ? configured_rate : options.memory_bytes / 256;
}

}  // namespace

uint64_t GetRepairRate(const NodeOptions& options) {
  const bool is_default = options.maintenance.repair_bytes_per_second == 0;
  return std::max<uint64_t>(GetNominalRate(options), is_default ? 64'000'000 : 0);
}

Duration GetRepairCost(const NodeOptions& options, size_t read_count, uint64_t size_bytes) {
  // A node with a high rate reaches it with any chunks of at least this size.
  constexpr uint64_t kMinChargedBytes = 32 * kKiB;
  const MaintenanceOptions& limits = options.maintenance;
  const uint64_t chunk_rate = GetNominalRate(options) / kMinChargedBytes;
  constexpr uint64_t kSecond = Duration(1s).count();
  return Duration(std::max(
      {read_count > 0 ? kSecond / std::max(limits.restored_chunks_per_second, chunk_rate) : 0,
       kSecond * read_count / std::max(limits.repair_chunk_reads_per_second, chunk_rate),
       kSecond * size_bytes / GetRepairRate(options)}));
}

Duration GetRepairCost(const NodeOptions& options, const RestoreTask& task) {
  const size_t read_count = std::min<size_t>(task.holders.size(), task.stripe.data_chunk_count);
  return GetRepairCost(options, read_count, read_count * task.stripe.GetChunkSize());
}

RepairQueue::RepairQueue(NodeContext& context, RestoreAllocator& allocator,
                         SubstituteTable& substitutes, const AccessTracker& accesses)
    : context_(context), allocator_(allocator), substitutes_(substitutes), accesses_(accesses) {
  context.dispatcher.RegisterHandler<RepairNotice>(
      [this](RepairNotice notice, const Responder<RepairNotice>& responder) {
        // A duplicate's surviving copy is protected only within the epoch of the survey.
        if (!context_.groups.AdmitOrReject(notice.header, responder)) return;
        HandleNotice(std::move(notice));
        responder.SendReply({});
      });
  context.dispatcher.RegisterHandler<FreeDuplicateNotice>(
      [this](const FreeDuplicateNotice& notice, const auto& responder) {
        FreeDuplicate(notice.header, notice.duplicate);
        responder.SendReply({});
      });
}

bool RepairQueue::IsStalled() const {
  return context_.environment.GetTime() - rejections_.last_time < GetStallTimeout() &&
         rejections_.last_time - rejections_.first_time >= GetStallTimeout();
}

Duration RepairQueue::GetStallTimeout() const {
  return 3 * context_.options.maintenance.idle_round_interval;
}

void RepairQueue::RecordRejection(GroupIndex group, RestorePurpose purpose) {
  // A move is optional, and the other tasks end when an absent node returns.
  if (purpose == RestorePurpose::kFirstSpare ? allocator_.HasAbsentHolder(group)
                                             : purpose < RestorePurpose::kRebalance) {
    return;
  }
  ExtendSeries(rejections_);
}

void RepairQueue::RecordHolderShortage(RestorePurpose purpose) {
  // Outlasts a failed series on each spare of a stripe.
  constexpr int kShortageTimeoutFactor = 6;
  if (purpose == RestorePurpose::kMove || ExtendSeries(holder_shortages_) < GetStallTimeout())
    return;
  holder_shortage_end_time_ =
      holder_shortages_.last_time + kShortageTimeoutFactor * GetStallTimeout();
}

Duration RepairQueue::ExtendSeries(FailureSeries& series) const {
  const TimePoint now = context_.environment.GetTime();
  if (now - series.last_time >= GetStallTimeout()) series.first_time = now;
  series.last_time = now;
  return now - series.first_time;
}

void RepairQueue::FreeDuplicate(const GroupHeader& header, const KeyedChunk& duplicate) {
  if (!context_.groups.AdmitRequest(header).IsOk()) return;
  context_.chunks.FreeChunk(header.group, duplicate.key, duplicate.chunk);
  context_.environment.CountEvent("repair.freed_duplicate");
}

// A change of N moves most chunks, whose duplicates would otherwise stay until the next round.
void RepairQueue::CompleteMove(GroupIndex group, const RestoreTask& task) {
  const GroupTable& groups = context_.groups;
  const GroupConfiguration& configuration = *groups.GetConfiguration(group);
  const auto slot = FindSlotNumber(configuration.current, context_.self);
  // Only the copy in position is the duplicate of no other, and the epoch may have changed.
  if (configuration.next || !slot || GetPermutedPosition(task.key, *slot) != task.index) return;
  for (const Member& member : GetVoters(configuration)) {
    if (member == context_.self || !task.MayHaveOriginal(member.address)) continue;
    const GroupHeader header{groups.GetParameters().cluster_id, member.incarnation, group,
                             configuration.epoch};
    SendNotice(context_.environment, member.address,
               FreeDuplicateNotice{header, {task.key, {task.stripe.id, task.index}}});
  }
}

// One at a time, because each verification occupies the holder's event loop.
void RepairQueue::VerifyNextDuplicate(GroupHeader header) {
  Verification& verification = verifications_[header.group];
  if (verification.duplicates.empty()) {
    verifications_.erase(header.group);
    return;
  }
  const CriticalDuplicate next = std::move(verification.duplicates.back());
  verification.duplicates.pop_back();
  verification.call =
      StartCall(context_.environment, next.surviving_holder,
                VerifyChunkRequest{{header.group, next.duplicate.key, next.duplicate.chunk}},
                [this, header, duplicate = next.duplicate](const auto& response) {
                  if (response.status.IsOk()) FreeDuplicate(header, duplicate);
                  VerifyNextDuplicate(header);
                });
}

void RepairQueue::HandleNotice(RepairNotice notice) {
  const GroupIndex group = notice.header.group;
  for (const IncarnationId holder : notice.silent_holders) allocator_.RecordSilence(holder);
  substitutes_.RecordSilentHolders(group, notice.silent_holders);
  for (const KeyedChunk& duplicate : notice.duplicates) FreeDuplicate(notice.header, duplicate);
  verifications_[group].duplicates = std::move(notice.critical_duplicates);
  VerifyNextDuplicate(notice.header);
  queue_.RemoveGroup(group);
  notice.other_receivers.resize(notice.tasks.size());
  for (size_t index = 0; index < notice.tasks.size(); ++index) {
    RestoreTask& task = notice.tasks[index];
    task.other_receivers = std::move(notice.other_receivers[index]);
    if (!IsTaskValid(task)) continue;
    const TaskRank rank = RankTask(group, task);
    queue_.AddTask(rank, {group, std::move(task)});
    if (queue_.size() > context_.options.maintenance.max_queued_task_count) queue_.RemoveLastTask();
  }
  StartTasks();
}

// A copy costs k times less than a decoded chunk, so it precedes those of the same redundancy.
TaskRank RepairQueue::RankTask(GroupIndex group, const RestoreTask& task) const {
  if (task.IsCopy()) return {task.redundancy};
  const std::optional<Entry> entry = context_.store.FindEntry(group, task.key);
  const bool is_value = entry && entry->header.kind == RecordKind::kValue;
  return {task.redundancy, is_value ? -accesses_.ComputeRepairValue(*entry) : 0};
}

// Tasks of one group that start together share their messages, because they read from the same 15
// members. So a batch has one group, and one redundancy, which keeps the most urgent tasks first.
void RepairQueue::StartTasks() {
  // Bounds the time spent on obsolete tasks before the loop serves requests again.
  constexpr int kMaxDequeueCount = 64;
  // Bounds the share of the rate limit that one batch uses in advance.
  constexpr Duration kMaxBatchCost = 250ms;
  std::optional<GroupIndex> batch_group;
  int8_t batch_redundancy = 0;
  for (int count = 0; queue_.size() > 0 && CanStartTask(); ++count) {
    const QueuedTask* next = queue_.FindFirstTask();
    const QueuedTask* next_of_group = batch_group ? queue_.FindFirstTask(*batch_group) : nullptr;
    const bool extends_batch =
        next_of_group != nullptr && next_of_group->rank.redundancy == batch_redundancy;
    if (extends_batch) next = next_of_group;
    const Duration delay = next_read_time_ - context_.environment.GetTime();
    if (delay > (extends_batch ? kMaxBatchCost : 0s) || count == kMaxDequeueCount) {
      continuation_timer_ =
          context_.environment.StartTimer(std::max<Duration>(delay, 1ms), [this] { StartTasks(); });
      return;
    }
    if (const auto retry_delay =
            IsTaskNeeded(next->group, next->task) ? StartTask(*next) : std::nullopt) {
      continuation_timer_ = context_.environment.StartTimer(*retry_delay, [this] { StartTasks(); });
      return;
    }
    batch_group = next->group;
    batch_redundancy = next->rank.redundancy;
    queue_.RemoveTask(*next);
  }
}

std::optional<Duration> RepairQueue::StartTask(const QueuedTask& queued) {
  const GroupIndex group = queued.group;
  RestoreTask task = queued.task;
  const RestorePurpose purpose = allocator_.ClassifyTask(group, task);
  if (allocator_.EvictInsteadOfDecoding(group, task)) return {};
  ChunkRestore::Callbacks callbacks{
      std::bind_front(&RepairQueue::ReserveReads, this), CreateStoreCallback(queued, purpose),
      std::bind_front(&ChunkForwarder::ForwardChunk, &forwarder_, group)};
  if (!SelectHolders(task)) {
    RecordHolderShortage(purpose);
    return {};
  }
  auto [buffer, retry_delay] = allocator_.AllocateChunk(group, task, purpose);
  if (!buffer) {
    if (retry_delay) return retry_delay;
    RecordRejection(group, purpose);
    context_.environment.CountEvent("repair.out_of_memory");
    return {};
  }

  ChunkRestore::BufferMap buffers = {{task.index, std::move(buffer)}};
  AddForwardBuffers(group, task, buffers);
  const StripeId stripe_id = task.stripe.id;
  callbacks.on_done = [this, stripe_id, queued,
                       purpose](const std::vector<Address>& failed_holders) {
    const TimePoint now = context_.environment.GetTime();
    for (const Address& address : failed_holders) {
      avoided_holders_[address] = now + 2 * context_.options.maintenance.call_timeout;
      failed_reads_end_time_ = now + GetStallTimeout();
    }
    // The next round may come only after the holder's entry has expired. The retry therefore also
    // precedes the queued tasks of the same redundancy.
    if (!failed_holders.empty() && !queued.is_retry) {
      queue_.AddTask({queued.task.redundancy}, {queued.group, queued.task, /*is_retry=*/true});
    } else if (!failed_holders.empty()) {
      RecordHolderShortage(purpose);
    }
    running_.erase(stripe_id);
    StartTasks();
  };
  // A relay doubles the traffic, which would worsen the timeouts of a saturated network.
  if (!LacksHolders()) routes_.ClearRelays();
  running_.try_emplace(stripe_id, context_, routes_, group, std::move(task), std::move(buffers),
                       std::move(callbacks));
  return {};
}

std::optional<ChunkForwarder::ClaimedTask> RepairQueue::ClaimTask(
    const ForwardChunkRequest& request) {
  const QueuedTask* queued = queue_.FindTask(request.group, request.chunk);
  if (queued == nullptr || !IsTaskNeeded(request.group, queued->task)) return {};
  const RestoreTask& task = queued->task;
  const RestorePurpose purpose = allocator_.ClassifyTask(request.group, task);
  ChunkForwarder::ClaimedTask claimed{task,
                                      allocator_.AllocateChunk(request.group, task, purpose).buffer,
                                      CreateStoreCallback(*queued, purpose)};
  if (!claimed.buffer) return {};
  queue_.RemoveTask(*queued);
  return claimed;
}

std::function<void()> RepairQueue::CreateStoreCallback(const QueuedTask& queued,
                                                       RestorePurpose purpose) {
  if (purpose == RestorePurpose::kSubstitute || purpose == RestorePurpose::kBackup)
    return std::bind_front(&SubstituteTable::AddSubstitute, &substitutes_, queued.group,
                           queued.task);
  if (purpose != RestorePurpose::kMove) return nullptr;
  return std::bind_front(&RepairQueue::CompleteMove, this, queued.group, queued.task);
}

void RepairQueue::AddForwardBuffers(GroupIndex group, const RestoreTask& task,
                                    ChunkRestore::BufferMap& buffers) {
  for (const auto& [address, index] : task.other_receivers) {
    if (!forwarder_.CanForward(address)) continue;
    if (auto buffer = allocator_.AllocateTemporaryChunk(group, task.stripe.GetChunkSize()))
      buffers.emplace(index, std::move(buffer));
  }
}

// The running tasks have at most two whole windows.
bool RepairQueue::CanStartTask() const {
  uint64_t window_bytes = 0;
  for (const auto& [stripe_id, restore] : running_) window_bytes += restore.GetMaxWindowSize();
  return running_.size() < context_.options.maintenance.max_running_task_count &&
         window_bytes <= ChunkRestore::kWindowBytes;
}

bool RepairQueue::IsTaskNeeded(GroupIndex group, const RestoreTask& task) const {
  const Stripe& stripe = task.stripe;
  if (!context_.groups.IsVoter(group) || running_.contains(stripe.id)) return false;
  const Result<bool> is_held = context_.chunks.HasChunk(group, task.key, {stripe.id, task.index});
  return is_held.IsOk() && !*is_held && context_.store.GetRecord(group, task.key).stripe == stripe;
}

bool RepairQueue::SelectHolders(RestoreTask& task) {
  const TimePoint now = context_.environment.GetTime();
  std::erase_if(avoided_holders_, [&](const auto& entry) { return entry.second <= now; });
  // Data chunks come first, so that few absent ones are decoded for the object checksum.
  std::map<uint8_t, Address> addresses;
  for (const auto& [address, index] : task.holders) {
    if (!avoided_holders_.contains(address)) addresses.emplace(index, address);
  }
  if (const auto copy = addresses.find(task.index); copy != addresses.end()) {
    task.holders = {{copy->second, task.index}};
    return true;
  }
  task.holders.clear();
  for (const auto& [index, address] : addresses) {
    task.holders.push_back({address, index});
    if (task.holders.size() == task.stripe.data_chunk_count) return true;
  }
  return false;
}

Duration RepairQueue::ReserveReads(size_t read_count, uint64_t size_bytes) {
  // Credit for this much idle time absorbs the lateness of timers.
  constexpr Duration kMaxCredit = 2ms;
  const TimePoint now = context_.environment.GetTime();
  const TimePoint start = std::max(next_read_time_, now - kMaxCredit);
  next_read_time_ = start + GetRepairCost(context_.options, read_count, size_bytes);
  return std::max<Duration>(start - now, 0s);
}

}  // namespace stripecache
