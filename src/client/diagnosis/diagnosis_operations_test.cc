#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "client/diagnosis/traffic_operation.h"
#include "client/diagnosis/usage_operation.h"
#include "simulation/convergence.h"

namespace stripecache {
namespace {

using testing::ElementsAre;
using testing::Key;

TEST(RestrictScopeTest, CoversExactlyTheReadableKeysWithThePrefix) {
  const TokenGrant grant{"team", {"a/x/", "b/", "a/x/y/"}, {"a/z", "b/"}};
  EXPECT_THAT(RestrictScope(grant, "", 1).prefixes, ElementsAre("a/x/", "a/z", "b/"));
  EXPECT_THAT(RestrictScope(grant, "a/", 1).prefixes, ElementsAre("a/x/", "a/z"));
  EXPECT_THAT(RestrictScope(grant, "b/c", 1).prefixes, ElementsAre("b/c"));
  EXPECT_THAT(RestrictScope(grant, "c", 1).prefixes, ElementsAre("c"));
}

TEST(DirectoryRuleTest, CutsAfterTheLastSlashWithinTheDepth) {
  EXPECT_EQ((DirectoryRule{0, 2}.GetDirectory("a/b/c/d")), "a/b/");
  EXPECT_EQ((DirectoryRule{0, 2}.GetDirectory("a/b")), "a/");
  EXPECT_EQ((DirectoryRule{2, 1}.GetDirectory("a/b/c")), "a/b/");
  EXPECT_EQ((DirectoryRule{1, 0}.GetDirectory("a/b")), "a");
  EXPECT_EQ((DirectoryRule{9, 1}.GetDirectory("a/b")), "a/b");
}

class DiagnosisTest : public testing::Test {
 protected:
  DiagnosisTest() {
    spdlog::set_level(spdlog::level::off);
    EXPECT_TRUE(WaitForConvergence(cluster_, 300s).IsOk());
  }

  void SetValue(const std::string& key, size_t size_bytes) {
    const std::string value(size_bytes, 'x');
    const Write write{key, Segments{AsBytes(value)}};
    ASSERT_TRUE(cluster_.RunOperation<WriteOperation>(client_, write).IsOk());
  }
  void ReadValue(const std::string& key) {
    std::string buffer;
    ASSERT_TRUE(cluster_.RunOperation<ReadOperation>(client_, key, MakeGetOptions(buffer)).IsOk());
  }
  // Runs `make_calls` during the interval.
  TrafficReport CountTraffic(KeyScope scope, const std::function<void()>& make_calls) {
    TrafficOperation operation(client_.GetContext(), std::move(scope), 30s, /*max_key_count=*/1);
    operation.Start();
    network_.RunFor(10ms);
    make_calls();
    CHECK(network_.RunUntil([&] { return operation.IsDone(); }));
    return *operation.TakeOutcome();
  }

  SimulatedCluster cluster_{
      {.node_count = 5, .parameters = {.group_count = 2, .parity_chunk_count = 1}}};
  SimulatedNetwork& network_ = cluster_.GetNetwork();
  SimulatedClient& client_ = cluster_.AddClient();
};

TEST_F(DiagnosisTest, UsageCountsEachObjectOnceWhileANodePausesDuringItsScan) {
  std::map<std::string, uint64_t> expected_bytes;
  for (size_t index = 0; index < 900; ++index) {
    const std::string directory = fmt::format("{}/{}/", "abc"[index % 3], index % 400);
    SetValue(directory + std::to_string(index), index);
    if (index % 3 != 1) expected_bytes[directory] += index;
  }
  ASSERT_TRUE(cluster_.RunOperation<WriteOperation>(client_, Write{"a/deleted/key"}).IsOk());
  network_.RunFor(10ms);
  bool has_paused = false;
  network_.SetMessageFilter([&](const SentMessage& message) {
    return MessageFault{.is_dropped =
                            message.IsRequest<SumUsageRequest>() &&
                            !Deserialize<SumUsageRequest>(message.body)->start_after.empty() &&
                            !std::exchange(has_paused, true)};
  });
  // The scope of a token with two prefixes.
  const auto usage = cluster_.RunOperation<UsageOperation>(client_, KeyScope{{"a/", "c/"}, {0, 2}});
  const auto whole_usage = cluster_.RunOperation<UsageOperation>(client_, KeyScope{{""}, {0, 2}});
  ASSERT_TRUE(usage.IsOk() && whole_usage.IsOk());
  std::map<std::string, uint64_t> logical_bytes;
  for (const auto& [name, totals] : *usage) logical_bytes[name] = totals.logical_bytes;
  EXPECT_EQ(logical_bytes, expected_bytes);
  UsageTotals total;
  for (const auto& [name, totals] : *whole_usage) total.AddTotals(totals);
  EXPECT_EQ(total.object_count, 900);
  EXPECT_EQ(network_.GetCounter("usage.reassigned"), 1);
  network_.SetMessageFilter(nullptr);
}

TEST_F(DiagnosisTest, UsageFailsIfNoMemberOfAGroupAnswers) {
  SetValue("key", 1);
  for (SimulatedNode& node : cluster_.GetNodes()) node.process->Pause();
  EXPECT_EQ(cluster_.RunOperation<UsageOperation>(client_, KeyScope{{""}}).GetCode(),
            StatusCode::kUnavailable);
}

TEST_F(DiagnosisTest, TrafficCountsEachCallOfTheScopeOnce) {
  SetValue("a/before", 1);
  const TrafficReport report = CountTraffic({{"a/", "c/"}}, [&] {
    for (const char* key : {"a/1", "b/1"}) SetValue(key, 1000);
    for (const char* key : {"a/1", "a/1", "b/1", "c/1"}) ReadValue(key);
  });
  EXPECT_THAT(report.directories, ElementsAre(Key("a/"), Key("c/")));
  EXPECT_THAT(report.total, testing::FieldsAre(2, 1, 1, 2000, 1000));
  EXPECT_THAT(report.keys.at("a/1"), testing::FieldsAre(2, 0, 1, 2000, 1000));
  EXPECT_FALSE(report.is_approximate);
}

TEST_F(DiagnosisTest, TrafficKeepsTheHeaviestKeyAmongMoreThanFitAndNamesASilentNode) {
  SetValue("hot", 100);
  const TrafficReport report = CountTraffic({{""}}, [&] {
    for (int index = 0; index < 500; ++index) {
      ReadValue(std::string(1000, 'x') + std::to_string(index));
      if (index % 10 == 0) ReadValue("hot");
    }
    const MemberSet members = cluster_.GetLatestConfiguration(cluster_.GetGroup("hot")).current;
    cluster_.FindNode(GetPermutedMembers("hot", members).back().incarnation)->process->Pause();
  });
  EXPECT_TRUE(report.is_approximate);
  EXPECT_EQ(report.keys.at("hot").hit_count, 50);
  EXPECT_EQ(report.failures.size(), 1);
}

}  // namespace
}  // namespace stripecache
