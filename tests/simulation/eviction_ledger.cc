#include "simulation/eviction_ledger.h"

namespace stripecache {
namespace {

// Covers the memory that a node keeps free for the next upload, and its holes.
constexpr uint64_t kHeadroomDivisor = 8;
// The controller learns within this time that a fault has ended.
constexpr Duration kDetectionDelay = 2s;
constexpr Duration kFirstSpareDelay = 2min;
constexpr uint64_t kMaxAllowanceFactor = 10min / 5s;

}  // namespace

bool IsNodeFull(const SimulatedNode& node, uint64_t extra_bytes) {
  if (!node.node) return false;
  const NodeStatistics statistics = node.GetStore().GetStatistics();
  return statistics.resident_bytes + extra_bytes + statistics.memory_bytes / kHeadroomDivisor >=
         statistics.memory_bytes;
}

void EvictionLedger::WatchNode(SimulatedNode& node) {
  node.process->SetRequestCallback(
      [this, &node](const IncomingMessage& message, std::shared_ptr<ReplyChannel> channel) {
        const uint64_t size_bytes = message.body.size() + message.payload_size;
        if ((message.type == UploadRequest::kType || message.type == CommitRequest::kType) &&
            IsNodeFull(node, size_bytes)) {
          round_.written_bytes[node.member.address] += size_bytes;
        }
        if (message.type == CommitRequest::kType)
          RecordCommit(node, *Deserialize<CommitRequest>(message.body));
        if (message.type == RepairNotice::kType)
          RecordTasks(node.member.address, *Deserialize<RepairNotice>(message.body));
        return node.node->HandleRequest(message, std::move(channel));
      });
}

void EvictionLedger::RecordCommit(SimulatedNode& node, const CommitRequest& commit) {
  const GroupConfiguration* configuration = node.GetGroups().GetConfiguration(commit.header.group);
  if (configuration == nullptr) return;
  const auto get_size = [](const Record& record) {
    return record.IsValue() ? static_cast<uint64_t>(GetCodedBytes(record.stripe)) : 0;
  };
  const Record previous = node.node->GetContext().store.GetRecord(commit.header.group, commit.key);
  round_.added_bytes[node.member.address] +=
      SubtractSaturating(get_size(commit.record), get_size(previous)) /
      configuration->current.slots.size();
}

void EvictionLedger::RecordTasks(const Address& address, const RepairNotice& notice) {
  for (const RestoreTask& task : notice.tasks) {
    if (task.IsCopy()) continue;
    round_.decoded_chunk_sizes[address][{task.stripe.id, notice.header.epoch}] =
        GetHolderBytes(task.stripe);
  }
}

uint64_t EvictionLedger::GetRepairAllowance(const Address& address) {
  uint64_t decoded_bytes = 0;
  for (const auto& [chunk, size_bytes] : round_.decoded_chunk_sizes[address])
    decoded_bytes += size_bytes;
  return std::min(decoded_bytes, kMaxAllowanceFactor * round_.added_bytes[address]);
}

void EvictionLedger::RecordNodeFault(const Address& address) {
  if (FindNode(address) == nullptr) return;
  round_.fault_start_time = std::min(round_.fault_start_time, cluster_.GetElapsedTime());
}

void EvictionLedger::RecordCrash(const Address& address) {
  if (FindNode(address) == nullptr) return;
  RecordNodeFault(address);
  round_.first_crash_times.try_emplace(address, cluster_.GetElapsedTime());
}

void EvictionLedger::RecordNomination(const Address& sender, const std::string& key) {
  if (CheckCause(*FindNode(sender)).IsOk()) round_.nominated_keys.insert(key);
}

Status EvictionLedger::ExplainEviction(const Address& evictor, const std::string& key,
                                       const Stripe& stripe) {
  if (round_.nominated_keys.contains(key)) return {};
  const SimulatedNode& node = *FindNode(evictor);
  RETURN_IF_ERROR(CheckCause(node));
  is_filled_by_writes_ |= round_.written_bytes[evictor] > 0;
  for (const ChunkInfo& chunk :
       node.GetStore().GetChunkStore().GetChunks(cluster_.GetGroup(key), key)) {
    if (chunk.id.stripe_id == stripe.id) round_.evicted_bytes[evictor] += chunk.size_bytes;
  }
  return {};
}

const SimulatedNode* EvictionLedger::FindNode(const Address& address) const {
  for (const SimulatedNode& node : cluster_.GetNodes()) {
    if (node.member.address == address) return &node;
  }
  return nullptr;
}

bool EvictionLedger::MayEvictForFirstSpare() const {
  const auto crash_count = std::ranges::count_if(round_.first_crash_times, [&](const auto& entry) {
    return cluster_.GetElapsedTime() - entry.second >= kFirstSpareDelay;
  });
  return is_filled_by_writes_ && crash_count >= cluster_.GetOptions().parameters.parity_chunk_count;
}

Status EvictionLedger::CheckCause(const SimulatedNode& node) {
  const NodeStatistics statistics = node.GetStore().GetStatistics();
  const uint64_t headroom_bytes = statistics.memory_bytes / kHeadroomDivisor;
  if (!IsNodeFull(node)) {
    return MakeError(StatusCode::kCorrupt, "it uses only {} of {} bytes", statistics.resident_bytes,
                     statistics.memory_bytes);
  }
  const SimulatedClusterOptions& options = cluster_.GetOptions();
  const Duration fault_duration =
      std::min(cluster_.GetElapsedTime(), round_.fault_end_time) - round_.fault_start_time;
  if (round_.has_lost_capacity ||
      fault_duration + kDetectionDelay >= options.controller.failure_detection.dead_timeout ||
      MayEvictForFirstSpare()) {
    return {};
  }
  const uint64_t required_bytes = round_.written_bytes[node.member.address] + round_.removed_bytes +
                                  GetRepairAllowance(node.member.address);
  const uint64_t evicted_bytes = round_.evicted_bytes[node.member.address];
  if (required_bytes > 0 && evicted_bytes < required_bytes + headroom_bytes) {
    return {};
  }
  return MakeError(StatusCode::kCorrupt,
                   "writes and repair needed {} bytes, and it has evicted {} and uses {}",
                   required_bytes, evicted_bytes, statistics.resident_bytes);
}

}  // namespace stripecache
