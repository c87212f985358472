// Gets around the end of an outage of more than m nodes.

#include "simulation/populated_cluster_fixture.h"

namespace stripecache {
namespace {

constexpr size_t kAbsentCount = 6;

class HealTest : public PopulatedClusterFixture {
 protected:
  void SetUp() override {
    StartCluster(20);
    for (size_t index = 0; index < kAbsentCount; ++index) {
      GetNode(index).process->Pause();
      absent_addresses.insert(GetNode(index).member.address);
    }
    GetNetwork().RunFor(1min);
  }

  std::set<Address> absent_addresses;
};

TEST_F(HealTest, NodesThatAreAnsweringTheirBacklogCauseNoMiss) {
  ASSERT_GT(CountUnreadableObjects(), 0);
  // The nodes answer their old requests first. New requests and their own heartbeats wait.
  GetNetwork().SetMessageFilter([&](const SentMessage& message) {
    const bool is_queued = !message.is_reply && (absent_addresses.contains(message.destination) ||
                                                 absent_addresses.contains(message.source));
    return MessageFault{.extra_delay = is_queued ? 1500ms : 0ms};
  });
  for (size_t index = 0; index < kAbsentCount; ++index) GetNode(index).process->Resume();
  EXPECT_EQ(CountUnreadableObjects(), 0);
  EXPECT_GT(GetNetwork().GetCounter("absence.refuted"), 0);
}

TEST_F(HealTest, ConnectionsInRetransmissionBackoffCauseNoMiss) {
  bool is_healed = false;
  GetNetwork().SetMessageFilter([&](const SentMessage& message) {
    if (absent_addresses.contains(message.source) ==
        absent_addresses.contains(message.destination)) {
      return MessageFault();
    }
    // After the heal, only the members' new connections carry messages at once.
    const bool is_probe = message.request_type == ReadRequest::kType &&
                          message.source != client->process.GetAddress();
    return MessageFault{.is_held = !is_healed, .extra_delay = is_probe ? 0ms : 1500ms};
  });
  for (size_t index = 0; index < kAbsentCount; ++index) GetNode(index).process->Resume();
  ASSERT_GT(CountUnreadableObjects(), 0);
  for (const SimulatedNode& node : cluster->GetNodes()) {
    for (const Address& address : absent_addresses) node.process->MarkUnacknowledged(address);
  }
  is_healed = true;
  EXPECT_EQ(CountUnreadableObjects(), 0);
  EXPECT_GT(GetNetwork().GetCounter("absence.refuted"), 0);
}

TEST_F(HealTest, MissesAreFastAndAddOneProbePerMemberToTheBacklog) {
  std::map<Address, int> probe_counts;
  GetNetwork().SetMessageFilter([&](const SentMessage& message) {
    if (message.IsRequest<ReadRequest>() && message.destination == GetNode(0).member.address &&
        message.source != client->process.GetAddress()) {
      ++probe_counts[message.source];
    }
    return MessageFault();
  });
  int miss_count = 0;
  for (size_t index = 0; index < kObjectCount; ++index) {
    const TimePoint start_time = GetNetwork().GetTime();
    std::string value;
    const auto outcome = cluster->RunOperation<ReadOperation>(*client, fmt::format("key-{}", index),
                                                              MakeGetOptions(value));
    ASSERT_TRUE(outcome.IsOk());
    if (outcome->record.IsValue()) continue;
    ++miss_count;
    EXPECT_LT(GetNetwork().GetTime() - start_time, 100ms) << index;
  }
  EXPECT_GT(miss_count, 5);
  EXPECT_FALSE(probe_counts.empty());
  for (const auto& [member, count] : probe_counts) EXPECT_EQ(count, 1);
}

}  // namespace
}  // namespace stripecache
