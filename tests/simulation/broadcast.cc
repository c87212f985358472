#include "simulation/broadcast.h"

#include <algorithm>
#include <cstring>

#include "placement/configuration.h"

namespace stripecache {
namespace {

constexpr GroupIndex kOtherGroup = 1;
// Further hosts reuse the buffers, so that 1,000 of them fit in memory.
constexpr uint64_t kMaxBufferBytes = 512 * kMiB;

SimulatedClusterOptions MakeClusterOptions(const BroadcastOptions& options) {
  SimulatedClusterOptions cluster{
      .seed = options.seed,
      .node_count = options.node_count,
      .parameters = {.group_count = 1,
                     .parity_chunk_count = 3,
                     .scale_divisor = options.scale_divisor},
      .network = {.min_delay = 50us, .max_delay = 100us, .max_piece_bytes = kGiB}};
  cluster.node.memory_bytes = options.size_bytes + 64 * kMiB;
  cluster.node.hot_replicas = options.hot_replicas;
  // One small chunk then stands for the objects of a full node.
  cluster.node.hot_replicas.chunk_bytes_fraction = 1e6;
  cluster.node.hot_replicas.min_allowance_bytes = options.replica_limit_bytes;
  return cluster;
}

}  // namespace

Broadcast::Broadcast(const BroadcastOptions& options)
    : size_bytes_(options.size_bytes), cluster_(MakeClusterOptions(options)) {
  StartOverwrite();
  CHECK(network_.RunUntil([&] { return writes_.back().IsDone(); }));
  const Write warm_up{"warm-up", Segments{AsBytes(values_[0]).first(size_bytes_ / 4)}};
  CHECK(cluster_.RunOperation<WriteOperation>(writer_, warm_up).IsOk());
  network_.RunFor(2s);
  cluster_.GetControllers().front().Crash();  // The members stay fixed.
  for (SimulatedNode& node : cluster_.GetNodes()) {
    // A sender's own queue drops nothing.
    node.process->SetLink({options.node_bytes_per_second, /*buffer_bytes=*/kGiB});
    ObjectStore& store = node.GetStore();
    CHECK(store.GetChunkStore()
              .InsertChunk(kOtherGroup, "cold", {}, {}, *store.GetMemory().AllocateChunk(kKiB))
              .IsOk());
  }
  std::string buffer;
  for (int i = 0; i < options.host_count; ++i) {
    SimulatedClient& host = *hosts_.emplace_back(&cluster_.AddClient());
    host.process.SetLink({options.host_bytes_per_second});
    CHECK(cluster_.RunOperation<ReadOperation>(host, "warm-up", MakeGetOptions(buffer)).IsOk());
    network_.RunFor(60ms);  // Keeps that key below HotReplicaOptions::min_reads_per_second.
  }
}

SimulatedNode& Broadcast::GetHolder(int chunk_index) {
  const MemberList members = GetPermutedMembers(kKey, cluster_.GetLatestConfiguration(0).current);
  return *cluster_.FindNode(members[chunk_index].incarnation);
}

std::vector<SimulatedNode*> Broadcast::ListOtherNodes() {
  const MemberSet members = cluster_.GetLatestConfiguration(0).current;
  std::vector<SimulatedNode*> nodes;
  for (SimulatedNode& node : cluster_.GetNodes()) {
    if (FindSlot(members, node.member.incarnation) == nullptr) nodes.push_back(&node);
  }
  return nodes;
}

void Broadcast::StartOverwrite() {
  std::string& value = values_.emplace_back(size_bytes_, '\0');
  std::mt19937_64 random(network_.DrawInteger(1, UINT32_MAX));
  for (uint64_t offset = 0; offset < size_bytes_; offset += sizeof(uint64_t)) {
    const uint64_t word = random();
    std::memcpy(&value[offset], &word, std::min(sizeof word, size_bytes_ - offset));
  }
  writes_.emplace_back(writer_.GetContext(), Write{kKey, Segments{AsBytes(value)}}).Start();
}

BroadcastResult Broadcast::RunGets(int host_count, Duration start_interval) {
  BroadcastResult result;
  for (const SimulatedNode& node : cluster_.GetNodes()) {
    result.node_sent_bytes.push_back(node.process->GetOutgoingLink().GetByteCount());
  }
  std::vector<std::string> buffers(std::min<size_t>(host_count, kMaxBufferBytes / size_bytes_ + 1));
  std::deque<ReadOperation> gets;
  std::vector<Handle> timers;
  for (int i = 0; i < host_count; ++i) {
    std::string& buffer = buffers[i % buffers.size()];
    ReadOperation& get = gets.emplace_back(hosts_[i]->GetContext(), kKey, MakeGetOptions(buffer));
    timers.push_back(hosts_[i]->process.StartTimer(network_.DrawDuration(0s, start_interval), [&] {
      size_t saved_index = writes_.size() - 1;
      while (!writes_[saved_index].IsDone()) --saved_index;
      get.Start([&, saved_index, start_time = network_.GetTime()](const auto& outcome) {
        result.latencies.push_back(network_.GetTime() - start_time);
        const auto first_value = values_.begin() + static_cast<ptrdiff_t>(saved_index);
        if (outcome.IsOk() && std::find(first_value, values_.end(), buffer) != values_.end())
          ++result.correct_count;
      });
    }));
  }
  CHECK(network_.RunUntil([&] { return std::ssize(result.latencies) == host_count; }));
  for (size_t i = 0; uint64_t & size_bytes : result.node_sent_bytes) {
    size_bytes = cluster_.GetNodes()[i++].process->GetOutgoingLink().GetByteCount() - size_bytes;
  }
  std::ranges::sort(result.latencies);
  std::ranges::sort(result.node_sent_bytes, std::greater());
  return result;
}

}  // namespace stripecache
