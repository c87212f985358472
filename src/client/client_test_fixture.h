// A simulated 16-node cluster with a 1 ms round trip, for the tests of the client's operations.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <set>
#include <string>

#include "simulation/simulated_cluster.h"

namespace stripecache {

class ClientTest : public testing::Test {
 protected:
  static constexpr const char* kKey = "key";
  static constexpr uint64_t kSmallSize = 100 * kKiB + 1;
  static constexpr uint64_t kLargeSize = 5 * kMiB + 1;
  // The default link has no rate, so these clients start with a window that holds any value.
  static constexpr uint64_t kUnlimitedLinkWindowBytes = 64 * kMiB;

  // Both sizes get k = 10. The controller stops after formation, so that the members stay fixed.
  explicit ClientTest(Duration one_way_delay = 500us)
      : cluster_({.node_count = 16,
                  .parameters = {.group_count = 1, .parity_chunk_count = 3, .scale_divisor = 1024},
                  .network = {.min_delay = one_way_delay, .max_delay = one_way_delay + 10us}}) {
    EXPECT_TRUE(cluster_.RunOperation<WriteOperation>(client_, Write{"first"}).IsOk());
    network_.RunFor(1s);
    cluster_.GetControllers().front().Crash();
  }

  // Returns a client that has the map, has measured the reply time and suspects no node.
  SimulatedClient& AddWarmClient(ClientTuning tuning = {}) {
    if (!tuning.fixed_window_bytes) tuning.fixed_window_bytes = kUnlimitedLinkWindowBytes;
    SimulatedClient& client = cluster_.AddClient(10s, tuning);
    for (int count = 0; count < 20; ++count) {
      EXPECT_TRUE(cluster_.RunOperation<ReadOperation>(client, "first").IsOk());
    }
    return client;
  }

  std::string MakeValue(uint64_t size_bytes) {
    std::string value(size_bytes, '\0');
    uint64_t state = network_.DrawInteger(1, UINT32_MAX);
    for (char& byte : value)
      byte = static_cast<char>((state = state * 6364136223846793005 + 1) >> 56);
    return value;
  }

  Status SetValue(const std::string& value) {
    const Write write{kKey, Segments{AsBytes(value)}};
    return MeasureOperation<WriteOperation>(client_, write).GetStatus();
  }

  std::string StoreValue(uint64_t size_bytes) {
    std::string value = MakeValue(size_bytes);
    const Status status = SetValue(value);
    EXPECT_TRUE(status.IsOk()) << status.GetMessage();
    return value;
  }

  // Returns "hit" if the get returns `expected`, and otherwise the miss reason or the error code.
  std::string ReadValue(SimulatedClient& client, const std::string& expected) {
    std::string buffer;
    const auto outcome = MeasureOperation<ReadOperation>(client, kKey, MakeGetOptions(buffer));
    if (!outcome.IsOk()) return std::string(GetStatusCodeName(outcome.GetCode()));
    if (!outcome->record.IsValue()) return std::string(GetRecordKindName(outcome->record.kind));
    return buffer == expected ? "hit" : "wrong";
  }

  ReadOutcome LocateChunks() {
    return *cluster_.RunOperation<ReadOperation>(client_, kKey, ReadOptions{.locate_chunks = true});
  }

  // Returns the node at `position` in the permutation of kKey.
  SimulatedProcess& GetMember(size_t position) {
    const MemberList members = GetPermutedMembers(kKey, cluster_.GetLatestConfiguration(0).current);
    auto& nodes = cluster_.GetNodes();
    return *std::find_if(nodes.begin(), nodes.end(), [&](const SimulatedNode& node) {
              return node.member == members[position];
            })->process;
  }

  SimulatedCluster cluster_;
  SimulatedNetwork& network_ = cluster_.GetNetwork();
  SimulatedClient& client_ =
      cluster_.AddClient(10s, {.fixed_window_bytes = kUnlimitedLinkWindowBytes});
  Duration latency_{0};  // Simulated time of the last SetValue or ReadValue.

 private:
  template <typename OperationType, typename... Arguments>
  decltype(std::declval<OperationType>().TakeOutcome()) MeasureOperation(SimulatedClient& client,
                                                                         Arguments... arguments) {
    const TimePoint start_time = network_.GetTime();
    auto outcome = cluster_.RunOperation<OperationType>(client, std::move(arguments)...);
    latency_ = network_.GetTime() - start_time;
    network_.RunFor(2ms);  // Delivers the remaining messages.
    return outcome;
  }
};

}  // namespace stripecache
