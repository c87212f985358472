#include "metrics/node_metrics.h"

#include "metrics/namespace_metrics.h"
#include "node/maintenance/maintenance_service.h"
#include "node/membership/group_table.h"
#include "node/membership/membership_service.h"
#include "protocol/data_messages.h"

namespace stripecache {
namespace {

struct TimedRequest {
  uint16_t type;
  const char* name;
};

constexpr auto kTimedRequests =
    std::to_array<TimedRequest>({{ReadRequest::kType, "read"},
                                 {ReadChunkRequest::kType, "read_chunk"},
                                 {ReadReplicaRequest::kType, "read_replica"},
                                 {ReserveRequest::kType, "reserve"},
                                 {UploadRequest::kType, "upload"},
                                 {CommitRequest::kType, "commit"}});

class TimedReplyChannel : public ReplyChannel {
 public:
  TimedReplyChannel(std::shared_ptr<ReplyChannel> channel,
                    std::shared_ptr<prometheus::Histogram> histogram)
      : channel_(std::move(channel)), histogram_(std::move(histogram)) {}

  const Peer& GetPeer() const override { return channel_->GetPeer(); }
  void SendReply(OutgoingMessage reply) override {
    histogram_->Observe(ToSeconds(std::chrono::steady_clock::now() - start_time_));
    channel_->SendReply(std::move(reply));
  }

 private:
  std::shared_ptr<ReplyChannel> channel_;
  std::shared_ptr<prometheus::Histogram> histogram_;
  TimePoint start_time_ = std::chrono::steady_clock::now();
};

void AddStorageMetrics(const NodeStatistics& statistics, MetricsSnapshot& snapshot) {
  snapshot.AddGauge("memory_limit_bytes", "The value of --memory", statistics.memory_bytes);
  snapshot.AddGauge("memory_resident_bytes", "Resident size of the process",
                    statistics.resident_bytes);
  snapshot.AddGauge("memory_used_bytes", "Allocated to chunks, records, uploads and hot replicas",
                    statistics.used_bytes);
  snapshot.AddGauge("memory_capacity_bytes", "About the memory_used_bytes at which writes evict",
                    statistics.capacity_bytes);
  snapshot.AddGauge("chunk_bytes", "Sum of the sizes of the stored chunks", statistics.chunk_bytes);
  snapshot.AddGauge("unreferenced_chunk_bytes", "Pending and superseded chunks",
                    statistics.unreferenced_chunk_bytes);
  snapshot.AddGauge("chunks", "Stored chunks", statistics.chunk_count);
  snapshot.AddGauge("records", "Stored records, tombstones included", statistics.record_count);
  snapshot.AddCounter("chunk_sent_bytes_total", "Chunk bytes in replies", statistics.sent_bytes);
  snapshot.AddCounter("evictions_total", "Objects that this node evicted",
                      statistics.eviction_count);
  for (size_t index = 0; index < kEvictionCauseNames.size(); ++index) {
    snapshot.AddCounter("evictions_by_cause_total", "Evictions, by what needed the memory",
                        statistics.eviction_counts[index], {{"cause", kEvictionCauseNames[index]}});
  }
  if (statistics.eviction_count > 0) {
    snapshot.AddGauge("eviction_age_seconds", "Moving average of the idle time of evicted objects",
                      ToSeconds(statistics.eviction_age));
  }
  snapshot.AddCounter("hits_total", "Gets that found a value; one node counts each get",
                      statistics.read_counts[static_cast<size_t>(RecordKind::kValue)]);
  for (size_t index = 0; index < statistics.read_counts.size(); ++index) {
    const auto kind = static_cast<RecordKind>(index);
    if (kind == RecordKind::kValue) continue;
    snapshot.AddCounter("misses_total", "Gets that found no value; one node counts each get",
                        statistics.read_counts[index],
                        {{"reason", std::string(GetRecordKindName(kind))}});
  }
}

// Each group has one coordinator, so the sum over the nodes counts each object once.
void AddRedundancyMetrics(const RedundancySummary& redundancy, MetricsSnapshot& snapshot) {
  snapshot.AddGauge("degraded_objects", "Objects with fewer than k+m reachable chunks",
                    redundancy.degraded_object_count);
  snapshot.AddGauge("lost_objects", "Objects that are unreadable unless a dead node returns",
                    redundancy.lost_object_count);
  snapshot.AddGauge("zone_dependent_objects",
                    "Objects that the loss of one more zone would make unreadable",
                    redundancy.zone_dependent_object_count);
  if (redundancy.min_redundancy) {
    snapshot.AddGauge("min_redundancy", "The lowest count of reachable chunks beyond k",
                      *redundancy.min_redundancy);
  }
  snapshot.AddGauge("repair_backlog_bytes", "Chunks that wait to be rebuilt",
                    redundancy.repair_backlog_bytes);
  snapshot.AddGauge("move_backlog_bytes", "Chunks that wait to be copied to another node",
                    redundancy.move_backlog_bytes);
}

}  // namespace

NodeMetrics::NodeMetrics(Node& node)
    : node_(node), readiness_check_(node.GetContext(), node.GetMembership()) {
  const prometheus::Histogram::BucketBoundaries bounds_seconds = {1e-5, 1e-4, 1e-3, 3e-3, 0.01,
                                                                  0.03, 0.1,  0.3,  1,    10};
  while (latency_histograms_.size() < kTimedRequests.size()) {
    latency_histograms_.push_back(std::make_shared<prometheus::Histogram>(bounds_seconds));
  }
}

PayloadReceiver NodeMetrics::HandleTimedRequest(const IncomingMessage& message,
                                                std::shared_ptr<ReplyChannel> channel) {
  for (size_t index = 0; index < kTimedRequests.size(); ++index) {
    if (kTimedRequests[index].type == message.type) {
      channel = std::make_shared<TimedReplyChannel>(std::move(channel), latency_histograms_[index]);
    }
  }
  return node_.HandleRequest(message, std::move(channel));
}

MetricsSnapshot NodeMetrics::CollectSnapshot() const {
  MetricsSnapshot snapshot(
      node_.GetContext().groups.HasMap() && !node_.GetMembership().IsStopping(),
      node_.HasAllMemory()
          ? readiness_check_.GetStatus()
          : Status(StatusCode::kNotReady, "the memory of the previous process is still moving"));
  AddStorageMetrics(node_.GetStatistics(), snapshot);
  AddNamespaceMetrics(node_.GetNamespaces(), snapshot);
  AddRedundancyMetrics(node_.GetMaintenance().GetRedundancy(), snapshot);
  const DurableState& state = node_.GetMembership().GetConfigurations().GetDurableState();
  snapshot.AddGauge("state_file_unwritable", "1 while the node cannot write its state file",
                    state.GetWriteStatus().IsOk() ? 0 : 1);
  if (const GroupTable& groups = node_.GetContext().groups; groups.HasMap()) {
    snapshot.AddGauge("parity_chunks", "Parity chunks for each object (m)",
                      groups.GetParameters().parity_chunk_count);
  }
  for (size_t index = 0; index < kTimedRequests.size(); ++index) {
    snapshot.AddHistogram(
        "request_duration_seconds", "From the arrival of a request until its reply is queued",
        latency_histograms_[index]->Collect().histogram, {{"request", kTimedRequests[index].name}});
  }
  return snapshot;
}

}  // namespace stripecache
