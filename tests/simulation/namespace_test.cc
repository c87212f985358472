// Quotas and reserves, on clusters whose nodes count all, two thirds and a quarter of the keys.

#include <cmath>
#include <list>

#include "node/namespaces/namespace_tracker.h"
#include "simulation/full_cache_fixture.h"

namespace stripecache {
namespace {

constexpr uint64_t kValueBytes = kDataChunkCount * kChunkBytes;

class NamespaceTest : public FullCacheFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  struct WriteOptions {
    Duration interval = 20ms;  // Between two rounds of `concurrency` sets.
    size_t concurrency = 1;
    std::optional<Duration> recompute_cost;
    bool has_mixed_sizes = false;  // Log-uniform up to kValueBytes.
  };

  NamespaceTest() { group_count = 4 * GetParam(); }

  void StartEmptyCluster() { StartCluster(0, GetParam(), /*rack_count=*/8); }

  // Returns the size of the values that fill `fraction` of the memory.
  static uint64_t GetSize(double fraction) {
    return static_cast<uint64_t>(fraction * GetParam() * kMemoryBytes / kObjectBytes) * kValueBytes;
  }

  void SetLimits(const std::string& prefix, uint64_t quota_bytes, uint64_t reserve_bytes,
                 ChangeNamespaceRequest::Change change = ChangeNamespaceRequest::Change::kCreate) {
    CallController(ChangeNamespaceRequest{change, prefix, quota_bytes, reserve_bytes});
  }

  // Sets new keys. Returns the highest usage of `prefix` between the rounds.
  uint64_t WriteValues(const std::string& prefix, uint64_t total_bytes,
                       const WriteOptions& options) {
    uint64_t peak_bytes = 0;
    for (size_t round = 1; total_bytes > 0; ++round) {
      std::list<WriteOperation> sets;
      while (sets.size() < options.concurrency && total_bytes > 0) {
        const auto exponent = static_cast<double>(GetNetwork().DrawInteger(0, 4000)) / 1000;
        const auto size_bytes = static_cast<uint64_t>(
            kValueBytes / (options.has_mixed_sizes ? std::exp2(exponent) : 1));
        total_bytes = SubtractSaturating(total_bytes, size_bytes);
        sets.emplace_back(client->GetContext(),
                          Write{fmt::format("{}{:06}", prefix, key_counts[prefix]++),
                                Segments(1, AsBytes(value).first(size_bytes)),
                                {.recompute_cost = options.recompute_cost}})
            .Start();
      }
      for (WriteOperation& set : sets) {
        GetNetwork().RunUntil([&] { return set.IsDone(); }, 10min);
        EXPECT_EQ(set.TakeOutcome().GetStatus().GetMessage(), "");
      }
      GetNetwork().RunFor(options.interval);
      if (round % 8 == 0) peak_bytes = std::max(peak_bytes, MeasureUsage(prefix));
    }
    return peak_bytes;
  }

  // Returns how many keys of `prefix` hit.
  size_t ReadValues(const std::string& prefix) {
    size_t hit_count = 0;
    for (size_t index = 0; index < key_counts[prefix]; ++index) {
      std::string buffer;
      const auto outcome = cluster->RunOperation<ReadOperation>(
          *client, fmt::format("{}{:06}", prefix, index), MakeGetOptions(buffer));
      hit_count += outcome.IsOk() && outcome->record.IsValue();
    }
    return hit_count;
  }

  // Sums the records of one running voter of each group.
  uint64_t MeasureUsage(std::string_view prefix) {
    uint64_t size_bytes = 0;
    for (GroupIndex group = 0; group < group_count; ++group) {
      const auto voter = std::ranges::find_if(cluster->GetNodes(), [&](const SimulatedNode& node) {
        return node.node && !paused_nodes.contains(node.id) && node.GetGroups().IsVoter(group);
      });
      voter->GetStore().VisitEntries(group, "", [&](const EntryView& entry) {
        if (entry.kind == RecordKind::kValue && entry.key.starts_with(prefix))
          size_bytes += GetChargedBytes(entry.stripe.size_bytes);
        return true;
      });
    }
    return size_bytes;
  }

  std::vector<ListedNamespace> ListNamespaces() {
    GetNetwork().RunFor(5s);
    const Address address = cluster->GetControllers()[0].process->GetAddress();
    return client->process.CallAndWait(address, ListAccessRequest{""}).reply.namespaces;
  }

  void ExpectNear(uint64_t size_bytes, uint64_t expected_bytes, const char* name) {
    const double ratio = static_cast<double>(size_bytes) / static_cast<double>(expected_bytes);
    RecordProperty(name, fmt::format("{:.3f}", ratio));
    EXPECT_NEAR(ratio, 1, 0.05) << name;
  }

  const std::string value = std::string(kValueBytes, 'x');
  std::map<std::string, size_t> key_counts;
};

TEST_P(NamespaceTest, BackfillStaysAtItsQuotaAndEvictsNothingElse) {
  StartEmptyCluster();
  SetLimits("backfill/", GetSize(0.3), 0);
  WriteValues("team/", GetSize(0.3), {});
  const uint64_t peak_bytes = WriteValues(
      "backfill/", GetSize(2), {.interval = 100ms, .concurrency = 4, .has_mixed_sizes = true});
  ExpectNear(peak_bytes, GetSize(0.3), "peak");
  ExpectNear(MeasureUsage("backfill/"), GetSize(0.3), "last_write");
  ExpectNear(ListNamespaces().at(0).usage.value().used_bytes, GetSize(0.3), "listed");
  ExpectNear(MeasureUsage("backfill/"), GetSize(0.3), "settled");
  EXPECT_EQ(ReadValues("team/"), key_counts["team/"]);
  for (const SimulatedNode& node : cluster->GetNodes())
    EXPECT_FALSE(node.GetStore().GetBudget().IsCacheFull());
}

// The fewer keys a node counts, the larger is the error of its estimate.
using UsageEstimateTest = NamespaceTest;

TEST_P(UsageEstimateTest, NamespaceBelowItsQuotaLosesNothing) {
  StartEmptyCluster();
  SetLimits("small/", 20 * kValueBytes, 0);
  SetLimits("large/", GetSize(0.5), 0);
  WriteValues("small/", 17 * kValueBytes, {.interval = 300ms});
  WriteValues("large/", GetSize(0.47), {.interval = 100ms});
  GetNetwork().RunFor(1min);
  EXPECT_EQ(CountEvictions(), 0);
}

TEST_P(UsageEstimateTest, SmallQuotaIsNotEvictedByEveryNode) {
  StartEmptyCluster();
  SetLimits("small/", 40 * kValueBytes, 0);
  WriteValues("small/", 200 * kValueBytes, {.interval = 1s});
  GetNetwork().RunFor(30s);
  EXPECT_THAT(ReadValues("small/"), testing::AllOf(testing::Ge(36), testing::Le(42)));
}

TEST_P(NamespaceTest, QuotaKeepsTheObjectsInUseAndTheNewest) {
  StartEmptyCluster();
  SetLimits("team/", GetSize(0.08), 0);
  WriteValues("team/hot/", GetSize(0.02), {});
  for (int round = 0; round < 20; ++round) {
    for (int count = 0; count < 3; ++count)
      ASSERT_EQ(ReadValues("team/hot/"), key_counts["team/hot/"]);
    const std::string prefix = fmt::format("team/{:02}/", round);
    WriteValues(prefix, GetSize(0.03), {.interval = 300ms});
    const std::string newest_key = fmt::format("{}{:06}", prefix, key_counts[prefix] - 1);
    EXPECT_EQ(MeasureUsage(newest_key), kValueBytes);
  }
}

TEST_P(NamespaceTest, LoweredQuotaAppliesWithoutWritesAndOnlyToTheLongestPrefix) {
  StartEmptyCluster();
  WriteValues("team/old/", GetSize(0.5), {});
  WriteValues("team/kept/", GetSize(0.1), {});
  SetLimits("team/kept/", 0, 0);
  SetLimits("team/", GetSize(0.55), 0);
  GetNetwork().RunFor(10s);
  EXPECT_EQ(CountEvictions(), 0);
  SetLimits("team/", GetSize(0.25), 0, ChangeNamespaceRequest::Change::kUpdate);
  GetNetwork().RunFor(20s);
  ExpectNear(MeasureUsage("team/old/"), GetSize(0.25), "lowered");
  EXPECT_EQ(MeasureUsage("team/kept/"), GetSize(0.1));
  SetLimits("team/", 0, 0, ChangeNamespaceRequest::Change::kDelete);
  const uint64_t eviction_count = CountEvictions();
  WriteValues("team/old/", GetSize(0.1), {});
  EXPECT_EQ(CountEvictions(), eviction_count);
}

TEST_P(NamespaceTest, ValueBeyondTheQuotaIsRejectedAndEvictsNothing) {
  StartEmptyCluster();
  SetLimits("team/", kValueBytes * 3 / 2, 0);
  WriteValues("team/", kValueBytes, {});
  const Write write{"team/large", Segments(2, AsBytes(value))};
  const Status status = cluster->RunOperation<WriteOperation>(*client, write).GetStatus();
  EXPECT_EQ(status.GetCode(), StatusCode::kInvalidArgument);
  EXPECT_THAT(status.GetMessage(), testing::HasSubstr("quota of 61440 bytes of namespace 'team/'"));
  EXPECT_EQ(ReadValues("team/"), 1);
}

TEST_P(NamespaceTest, LimitsHoldWithoutAControllerAndAfterReloads) {
  StartEmptyCluster();
  SetLimits("backfill/", GetSize(0.3), 0);
  SetLimits("team/", 0, GetSize(0.2));
  WriteValues("team/", GetSize(0.19), {});
  GetNetwork().RunFor(5s);
  cluster->GetControllers()[0].Crash();
  for (SimulatedNode& node : cluster->GetNodes()) {
    AccessSnapshot access = node.node->GetContext().access.TakeSnapshot();
    Predecessor predecessor = node.StopWithMemory(/*is_reload=*/true);
    predecessor.access = std::move(access);
    cluster->RestartNode(node, predecessor);
  }
  const uint64_t peak_bytes = WriteValues("backfill/", GetSize(1), {});
  ExpectNear(peak_bytes, GetSize(0.3), "peak");
  EXPECT_GE(MeasureUsage("backfill/"), GetSize(0.3 * 0.9));
  WriteValues("other/", GetSize(1), {});
  EXPECT_EQ(ReadValues("team/"), key_counts["team/"]);
}

TEST_P(NamespaceTest, ReserveKeepsUnreadObjectsDuringAnExpensiveBackfill) {
  StartEmptyCluster();
  SetLimits("within/", 0, GetSize(0.3));
  SetLimits("beyond/", 0, GetSize(0.2));
  WriteValues("within/", GetSize(0.3), {.recompute_cost = 1ms});
  WriteValues("beyond/", GetSize(0.4), {.recompute_cost = 1ms});
  WriteValues("backfill/", GetSize(2),
              {.interval = 100ms, .concurrency = 4, .recompute_cost = 100h});
  EXPECT_EQ(ReadValues("within/"), key_counts["within/"]);
  EXPECT_THAT(MeasureUsage("beyond/"),
              testing::AllOf(testing::Ge(GetSize(0.2)), testing::Le(GetSize(0.25))));
}

TEST_P(NamespaceTest, RecomputeCostRanksOnlyWithinANamespace) {
  StartEmptyCluster();
  SetLimits("backfill/", 0, 0);
  WriteValues("team/", GetSize(0.05), {.recompute_cost = 1s});
  WriteValues("backfill/expensive/", GetSize(0.1), {.recompute_cost = 100'000h});
  for (int round = 0; round < 20; ++round) {
    ASSERT_EQ(ReadValues("team/"), key_counts["team/"]);
    WriteValues("backfill/new/", GetSize(0.08), {.recompute_cost = 10h});
  }
  ASSERT_GT(CountEvictions(), 0);
  RecordProperty("expensive_percent",
                 static_cast<int>(100 * MeasureUsage("backfill/expensive/") / GetSize(0.1)));
  EXPECT_GE(MeasureUsage("backfill/expensive/"), GetSize(0.09));
}

TEST_P(NamespaceTest, ReservesBeyondTheCapacityShrinkInProportionAndBlockNoSet) {
  StartEmptyCluster();
  SetLimits("a/", 0, GetSize(2));
  SetLimits("b/", 0, GetSize(1));
  for (int round = 0; round < 10; ++round) {
    WriteValues("a/", GetSize(0.1), {.interval = 100ms, .concurrency = 4});
    WriteValues("b/", GetSize(0.1), {.interval = 100ms, .concurrency = 4});
  }
  WriteValues("other/", GetSize(0.5), {.interval = 100ms});
  const std::vector<ListedNamespace> namespaces = ListNamespaces();
  ExpectNear(namespaces[0].effective_reserve_bytes, 2 * namespaces[1].effective_reserve_bytes,
             "ratio");
  EXPECT_LT(namespaces[0].effective_reserve_bytes, GetSize(0.7));
  for (const ListedNamespace& listed : namespaces) {
    EXPECT_GE(MeasureUsage(listed.prefix), listed.effective_reserve_bytes * 99 / 100);
    EXPECT_LE(MeasureUsage(listed.prefix), listed.effective_reserve_bytes * 110 / 100);
  }
  EXPECT_GT(MeasureUsage("other/"), 0);
}

TEST_P(NamespaceTest, RepairInAFullCacheEvictsNothingWithinAReserve) {
  StartEmptyCluster();
  SetLimits("team/", 0, GetSize(0.5));
  WriteValues("team/", GetSize(0.5), {.recompute_cost = 1ms});
  WriteValues("other/", GetSize(0.7), {});
  PauseRacks(0, 1);
  WriteValues("other/", GetSize(0.5), {.interval = 15000ms / GetParam()});
  EXPECT_GT(GetNetwork().GetCounter("repair.decoded_chunk"), 0);
  ResumeNodes();
  ExpectConvergence();
  EXPECT_EQ(ReadValues("team/"), key_counts["team/"]);
  EXPECT_EQ(ListNamespaces().at(0).usage.value().used_bytes, GetSize(0.5));
}

TEST_P(NamespaceTest, UsageFollowsOverwritesDeletesExpiryAndMovedSlots) {
  StartEmptyCluster();
  SetLimits("team/", 0, 0);
  for (int count = 0; count < 600; ++count) {
    Write write{fmt::format("team/{}", GetNetwork().DrawInteger(0, 150))};
    if (count % 5 != 0)
      write.value.emplace(1, AsBytes(value).first(GetNetwork().DrawInteger(0, kValueBytes)));
    if (count % 7 == 1 && write.value) write.options.time_to_live = 2s;
    ASSERT_TRUE(cluster->RunOperation<WriteOperation>(*client, write).IsOk());
    GetNetwork().RunFor(50ms);
    if (count == 100) cluster->AddNode();
    if (count == 200) cluster->RestartNode(GetNode(1));
    if (count == 300) CallController(DrainRequest{{GetNode(2).id}});
  }
  ExpectConvergence();
  EXPECT_EQ(ListNamespaces().at(0).usage.value().used_bytes, MeasureUsage("team/"));
  uint64_t node_bytes = 0;
  for (const SimulatedNode& node : cluster->GetNodes())
    node_bytes += node.node->GetNamespaces().counter.GetNamespaces()[0].counts.totals.used_bytes;
  EXPECT_EQ(node_bytes, kMaxSlotCount * MeasureUsage("team/"));
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, NamespaceTest, testing::Values(16, 24));
INSTANTIATE_TEST_SUITE_P(NodeCounts, UsageEstimateTest, testing::Values(16, 64));

}  // namespace
}  // namespace stripecache
