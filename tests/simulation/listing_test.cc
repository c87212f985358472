// The results and the cost of listings, with members that are silent, outdated or changing.

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "client/listing/entry_list_operation.h"
#include "client/write/delete_prefix_operation.h"
#include "protocol/maintenance_messages.h"
#include "simulation/populated_cluster_fixture.h"
#include "simulation/simulation.h"

namespace stripecache {
namespace {

using Names = std::vector<std::string>;
using testing::ElementsAre;
using testing::IsEmpty;

class ListingTest : public PopulatedClusterFixture {
 protected:
  void WriteKey(const std::string& key, bool has_value = true) {
    Write write{.key = key};
    if (has_value) write.value.emplace();
    ASSERT_TRUE(cluster->RunOperation<WriteOperation>(*client, std::move(write)).IsOk());
    has_value ? void(keys.insert(key)) : void(keys.erase(key));
  }
  std::vector<SimulatedNode*> GetMembers(const std::string& key) {
    std::vector<SimulatedNode*> nodes;
    for (const Member& member : GetVoters(cluster->GetLatestConfiguration(cluster->GetGroup(key))))
      nodes.push_back(cluster->FindNode(member.incarnation));
    return nodes;
  }

  static std::string GetName(const std::string& key, const ListOptions& options) {
    const size_t position = key.find(options.delimiter, options.prefix.size());
    if (options.delimiter.empty() || position == std::string::npos) return key;
    return key.substr(0, position + options.delimiter.size());
  }
  Listing ListEntries(const ListOptions& options) {
    return *cluster->RunOperation<EntryListOperation>(*client, options);
  }
  Names ListNames(const ListOptions& options) {
    Names names;
    for (const ListEntry& entry : ListEntries(options).entries)
      names.push_back(GetName(entry.key, options));
    return names;
  }
  void ExpectModelResult(const ListOptions& options) {
    std::set<std::string> selected;
    for (const std::string& key : keys) {
      if (key.starts_with(options.prefix) && GetName(key, options) > options.start_after)
        selected.insert(GetName(key, options));
    }
    Names expected(selected.begin(), selected.end());
    expected.resize(std::min<size_t>(expected.size(), options.limit.value_or(SIZE_MAX)));
    EXPECT_EQ(ListNames(options), expected)
        << testing::PrintToString(Names{options.prefix, options.start_after, options.delimiter})
        << ", limit " << options.limit.value_or(0);
  }

  // Includes the lowest and the highest byte, at which the bounds of a search carry.
  std::string DrawText(size_t max_size) {
    std::string text(random() % (max_size + 1), ' ');
    for (char& byte : text) byte = std::array{'\0', '/', '/', 'a', 'b', '\xff'}[random() % 6];
    return text;
  }
  void WriteRandomKeys(int count) {
    for (; count > 0; --count) WriteKey("r" + DrawText(7));
  }
  void ExpectRandomQueries(int count) {
    for (; count > 0; --count) {
      ListOptions options{.prefix = "r" + DrawText(2),
                          .scope = std::array{ListScope::kKeys, ListScope::kValues,
                                              ListScope::kEntries}[random() % 3],
                          .delimiter = DrawText(2)};
      if (random() % 2 == 0)
        options.start_after = (random() % 2 == 0 ? options.prefix : "r") + DrawText(4);
      if (random() % 2 == 0) options.limit = 1 + random() % 40;
      ExpectModelResult(options);
    }
  }

  // Returns how much `counter` grows during `action`.
  uint64_t CountEvents(const char* counter, absl::FunctionRef<void()> action) {
    const uint64_t count = GetNetwork().GetCounter(counter);
    action();
    return GetNetwork().GetCounter(counter) - count;
  }
  // The first `count` nodes receive no record, and the last `count` nodes no listing.
  void IsolateNodes(size_t count) {
    GetNetwork().SetMessageFilter([this, count](const SentMessage& message) {
      const auto& nodes = cluster->GetNodes();
      const size_t index =
          std::ranges::find(nodes, message.destination,
                            [](const SimulatedNode& node) { return node.member.address; }) -
          nodes.begin();
      const bool has_record =
          message.IsRequest<CommitRequest>() || message.IsRequest<InstallRecordsRequest>();
      const bool is_listing =
          message.IsRequest<ListGroupsRequest>() || message.IsRequest<ListRequest>();
      return MessageFault{.is_dropped = (has_record && index < count) ||
                                        (is_listing && index + count >= nodes.size())};
    });
  }

  std::set<std::string> keys;
  std::mt19937 random{1};
};

TEST_F(ListingTest, MatchesASortedSetForAnyQuery) {
  StartCluster(24, /*group_count=*/32);
  WriteRandomKeys(1200);
  for (const std::string& key : std::set(keys)) {
    if (random() % 3 == 0 || key.starts_with("ra/")) WriteKey(key, /*has_value=*/false);
  }
  for (const char byte : {'\0', '/', '\xff'}) WriteKey("r" + std::string(kMaxKeyBytes - 1, byte));
  ExpectRandomQueries(150);
  GetNode(3).process->Pause();
  GetNode(4).Crash();
  ExpectRandomQueries(50);
}

TEST_F(ListingTest, MatchesASortedSetBelowFeatureLevel4) {
  StartCluster(7, /*group_count=*/2);
  WriteRandomKeys(2000);
  ClusterMap map = GetNode(0).GetGroups().CopyMap();
  map.feature_level = FeatureLevel::kLevel3;
  client = &cluster->AddClient();
  ASSERT_TRUE(client->state.view.MergeMap(map).IsOk());
  GetNetwork().SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.is_dropped = message.IsRequest<GetMapRequest>()};
  });
  EXPECT_EQ(CountEvents("list.node_request", [&] { ExpectRandomQueries(40); }), 0);
  ExpectModelResult({"r"});
}

TEST_F(ListingTest, AsksSomeNodesOnceEach) {
  StartCluster(60, /*group_count=*/128);
  for (int index = 0; index < 100; ++index) WriteKey(fmt::format("table/{}", index));
  GetNetwork().RunFor(1s);
  EXPECT_LT(CountEvents("list.node_request", [&] { ExpectModelResult({"table/"}); }), 55);
  GetNode(0).process->Pause();
  GetNode(1).process->Pause();
  const Duration start_time = cluster->GetElapsedTime();
  for (int count = 0; count < 5; ++count) ExpectModelResult({"table/"});
  EXPECT_LT(cluster->GetElapsedTime() - start_time, 100ms);
  EXPECT_EQ(GetNetwork().GetCounter("list.group_call"), 0);
}

TEST_F(ListingTest, TransfersLittleMoreThanItsResult) {
  StartCluster(20, /*group_count=*/16);
  for (int index = 0; index < 3000; ++index) WriteKey(fmt::format("table/{}/{}", index % 3, index));
  size_t key_count = 0;
  GetNetwork().SetMessageFilter([&](const SentMessage& message) {
    if (message.IsReplyTo<ListGroupsRequest>())
      key_count += Deserialize<ListGroupsReply>(message.body)->listing.keys.size();
    return MessageFault();
  });
  ExpectModelResult({.prefix = "table/", .delimiter = "/"});
  EXPECT_LE(std::exchange(key_count, 0), 3 * 20);
  ExpectModelResult({.prefix = "table/", .start_after = "table/1/", .limit = 20});
  EXPECT_LE(std::exchange(key_count, 0), 3 * 20 * 10);
  // Each node needs several slices for it.
  EXPECT_GT(CountEvents("listing.yield", [&] { ExpectModelResult({"table/"}); }), 0);
  EXPECT_LE(key_count, 3000 * 13);
}

TEST_F(ListingTest, MembersThatMissedWritesChangeNoResult) {
  StartCluster(16, /*group_count=*/8);
  for (int index = 0; index < 600; ++index)
    WriteKey(fmt::format("table/{}/{:03}", index % 4, index));
  GetNetwork().RunFor(1s);
  IsolateNodes(6);
  // Only outdated values support table/0/, and they precede the first present one of table/1/.
  for (int index = 0; index < 600; ++index) {
    if (index % 4 == 0 || (index % 4 == 1 && index < 590))
      WriteKey(fmt::format("table/{}/{:03}", index % 4, index), /*has_value=*/false);
  }
  WriteKey("table/4/new");
  const uint64_t page_count = CountEvents("list.page", [&] {
    EXPECT_THAT(ListNames({.prefix = "table/", .delimiter = "/"}),
                ElementsAre("table/1/", "table/2/", "table/3/", "table/4/"));
  });
  EXPECT_LE(page_count, 3);
  ExpectModelResult({"table/"});
  ExpectModelResult({.prefix = "table/", .limit = 1});
  ExpectModelResult({.prefix = "table/", .limit = 2, .delimiter = "/"});
  EXPECT_FALSE(ListEntries({.prefix = "table/1/", .stops_at_any_entry = true}).entries.empty());
  EXPECT_THAT(ListEntries({.prefix = "table/0/", .stops_at_any_entry = true}).entries, IsEmpty());
}

TEST_F(ListingTest, OutdatedValuesOfDifferentMembersSupportNoCommonPrefix) {
  StartCluster(16, /*group_count=*/2);
  for (const char* key : {"table/0/a", "table/0/b"}) WriteKey(key);
  GetNetwork().RunFor(1s);
  // The first six nodes miss one delete, and the next six the other. Only they answer the listing.
  size_t first_index = 0;
  GetNetwork().SetMessageFilter([&](const SentMessage& message) {
    bool is_dropped = false;
    for (size_t index = first_index; index < first_index + 6; ++index)
      is_dropped |= GetNode(index).member.address == message.destination &&
                    message.IsRequest<CommitRequest>();
    return MessageFault{.is_dropped = is_dropped || message.IsRequest<InstallRecordsRequest>()};
  });
  WriteKey("table/0/a", /*has_value=*/false);
  GetNetwork().RunFor(10ms);
  first_index = 6;
  WriteKey("table/0/b", /*has_value=*/false);
  for (size_t index = 12; index < 16; ++index) GetNode(index).process->Pause();
  EXPECT_THAT(ListNames({.prefix = "table/", .delimiter = "/"}), IsEmpty());
}

TEST_F(ListingTest, FloorOfAGroupHidesOnlyItsOwnValues) {
  StartCluster(16, /*group_count=*/2);
  std::array<std::string, 2> group_keys;
  for (int index = 0; index < 20; ++index) {
    const std::string key = fmt::format("table/{}", index);
    group_keys[cluster->GetGroup(key)] = key;
  }
  IsolateNodes(6);
  WriteKey(group_keys[0]);
  WriteKey(group_keys[1]);
  // As if those nodes had dropped a later tombstone of the second key.
  Version floor = GetNode(8).GetStore().GetRecord(1, group_keys[1]).version;
  ++floor.counter;
  for (size_t index = 0; index < 6; ++index)
    GetNode(index).GetStore().RaiseVersions(1, {floor, floor, floor});
  EXPECT_THAT(ListNames({"table/"}), ElementsAre(group_keys[0]));
}

TEST_F(ListingTest, GroupThatANodeDoesNotSearchStillHasAFloor) {
  StartCluster(16, /*group_count=*/2);
  EXPECT_THAT(ListNames({"table/"}), IsEmpty());
  IsolateNodes(6);
  WriteKey("table/a");
  const GroupIndex group = cluster->GetGroup("table/a");
  Version floor = GetNode(8).GetStore().GetRecord(group, "table/a").version;
  ++floor.counter;
  for (size_t index = 0; index < 6; ++index) {
    ObjectStore& store = GetNode(index).GetStore();
    store.RaiseVersions(group, {floor, floor, floor});
    store.GetDirectoryFilter().Reset(2, 0);
    for (int count = 0; count < 2; ++count) store.GetDirectoryFilter().CompleteGroup();
  }
  EXPECT_THAT(ListNames({"table/"}), IsEmpty());
}

TEST_F(ListingTest, MatchesASortedSetWhileDirectoryFiltersFillAndAreRebuilt) {
  StartCluster(7, /*group_count=*/4);
  for (int round = 0; round < 12; ++round) {
    for (int index = 0; index < 100; ++index)
      WriteKey(fmt::format("r{}/{}/3/4/5/6:7/8/9/file", round, index));
    for (int index = 0; index < 100; index += 9)
      ExpectModelResult({fmt::format("r{}/{}/3/", random() % (round + 2), index)});
    ExpectModelResult({fmt::format("r{}/", round)});
  }
  EXPECT_GT(GetNetwork().GetCounter("listing.filter_build"), 7);
}

TEST_F(ListingTest, FormerMembersDoNotAnswerForTheirGroups) {
  StartCluster(20, /*group_count=*/8);
  SimulatedClient& stale_client = cluster->AddClient();
  ASSERT_TRUE(cluster->RunOperation<EntryListOperation>(stale_client, ListOptions()).IsOk());
  DrainRequest drain;
  for (size_t index = 0; index < 20; ++index) {
    cluster->AddNode();
    drain.node_ids.push_back(GetNode(index).id);
  }
  ExpectConvergence();
  CallController(drain);
  for (int index = 0; index < 100; ++index) {
    WriteKey(fmt::format("table/{}", index));
    ExpectModelResult({"table/"});
    GetNetwork().RunFor(100ms);
  }
  client = &stale_client;
  ExpectModelResult({"table/"});
  EXPECT_GT(GetNetwork().GetCounter("list.epoch_mismatch"), 0);
}

TEST_F(ListingTest, ReplacesANodeWhoseKeysCannotBeExpanded) {
  StartCluster(16);
  WriteRandomKeys(20);
  GetNode(0).process->SetRequestCallback(
      [this](const IncomingMessage& message, std::shared_ptr<ReplyChannel> channel) {
        if (message.type != ListGroupsRequest::kType)
          return GetNode(0).node->HandleRequest(message, std::move(channel));
        Responder<ListGroupsRequest>(std::move(channel), 0)
            .SendReply({.key_overlaps = {{.end_size = 200}},
                        .listing = {.keys = {{"r"}}, .has_more = true}});
        return PayloadReceiver();
      });
  for (size_t index = 11; index < 16; ++index) GetNode(index).process->Pause();
  ExpectRandomQueries(10);
}

TEST_F(ListingTest, RejectsRequestsBeyondTheLimits) {
  StartCluster(7);
  const Member member = GetNode(0).member;
  for (ListGroupsRequest request : std::vector<ListGroupsRequest>{
           {.max_key_count = 1},
           {.groups = {4}, .max_key_count = 1},
           {.groups = std::vector<uint16_t>(kMaxListedGroupCount + 1), .max_key_count = 1},
           {.groups = {0}},
           {.groups = {0}, .max_key_count = kMaxGroupsKeyCount + 1},
           {.groups = {0}, .delimiter = std::string(kMaxKeyBytes + 1, '/'), .max_key_count = 1}}) {
    request.cluster_id = GetNode(0).GetGroups().GetParameters().cluster_id;
    request.receiver = member.incarnation;
    EXPECT_EQ(client->process.CallAndWait(member.address, request).status.GetCode(),
              StatusCode::kInvalidArgument);
  }
}

TEST_F(ListingTest, MoreConcurrentListingsThanANodeQueuesAllSucceed) {
  StartCluster(7);
  GetNode(0).process->Pause();
  GetNode(1).process->Pause();
  GetNode(2).process->Pause();
  std::deque<EntryListOperation> operations;
  for (int count = 0; count < 300; ++count)
    operations.emplace_back(client->GetContext(), ListOptions()).Start();
  GetNetwork().RunFor(1ms);
  for (size_t index = 0; index < 3; ++index) GetNode(index).process->Resume();
  for (EntryListOperation& operation : operations) {
    ASSERT_TRUE(GetNetwork().RunUntil([&] { return operation.IsDone(); }));
    EXPECT_EQ(operation.TakeOutcome()->entries.size(), kObjectCount);
  }
}

TEST_F(ListingTest, FailsIfOneGroupHasNoQuorum) {
  StartCluster(40, /*group_count=*/8);
  const std::vector<SimulatedNode*> members = GetMembers("key-0");
  GetController().process->Pause();
  for (size_t index = 0; index < 7; ++index) members[index]->process->Pause();
  EXPECT_EQ(cluster->RunOperation<EntryListOperation>(*client, ListOptions{"other/"}).GetCode(),
            StatusCode::kUnavailable);
}

TEST_F(ListingTest, IsSettledUnlessItSeesAWriteThatBeganLater) {
  StartCluster(16, /*group_count=*/8);
  for (const bool has_value : {true, false}) {
    WriteKey("table/old");
    GetNetwork().RunFor(100ms);
    EXPECT_TRUE(ListEntries({"table/", ListScope::kEntries}).is_settled);
    GetNetwork().SetMessageFilter([](const SentMessage& message) {
      return MessageFault{.is_held = message.IsRequest<ListGroupsRequest>()};
    });
    EntryListOperation operation(client->GetContext(), {"table/", ListScope::kEntries});
    operation.Start();
    WriteKey("table/old", has_value);
    GetNetwork().SetMessageFilter([](const SentMessage&) { return MessageFault(); });
    GetNetwork().ReleaseHeldMessages();
    ASSERT_TRUE(GetNetwork().RunUntil([&] { return operation.IsDone(); }));
    EXPECT_FALSE(operation.TakeOutcome()->is_settled);
  }
}

TEST_F(ListingTest, IsNotSettledAfterAWriteDuringItsWaitForTheMap) {
  StartCluster(16, /*group_count=*/8);
  WriteKey("table/old");
  GetNetwork().SetMessageFilter([](const SentMessage& message) {
    return MessageFault{.is_held = message.IsRequest<GetMapRequest>()};
  });
  EntryListOperation operation(cluster->AddClient().GetContext(), {"table/", ListScope::kEntries});
  operation.Start();
  WriteKey("table/new");
  GetNetwork().RunFor(100ms);
  GetNetwork().SetMessageFilter([](const SentMessage&) { return MessageFault(); });
  GetNetwork().ReleaseHeldMessages();
  ASSERT_TRUE(GetNetwork().RunUntil([&] { return operation.IsDone(); }));
  EXPECT_FALSE(operation.TakeOutcome()->is_settled);
}

TEST_F(ListingTest, PrefixDeleteAsksEveryMemberTwice) {
  StartCluster(30, /*group_count=*/64);
  for (int index = 0; index < 100; ++index) WriteKey(fmt::format("table/{}", index));
  std::optional<Result<uint64_t>> count;
  DeletePrefixOperation operation(client->GetContext(), "table/");
  EXPECT_EQ(
      CountEvents("list.node_request",
                  [&] {
                    operation.Start([&](Result<uint64_t> outcome) { count = std::move(outcome); });
                    ASSERT_TRUE(GetNetwork().RunUntil([&] { return count.has_value(); }));
                  }),
      2 * 30);
  EXPECT_EQ(**count, 100);
  EXPECT_THAT(ListNames({"table/", ListScope::kEntries}), IsEmpty());
}

TEST_F(ListingTest, RandomFaultsLeaveListingsComplete) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  constexpr uint64_t kSeedCount = 2;
#else
  constexpr uint64_t kSeedCount = 20;
#endif
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const SimulationResult result = RunSimulation(seed, /*has_listings=*/true);
    ASSERT_EQ(result.status.GetMessage(), "") << "simulate run --listings --seed " << seed;
  }
}

}  // namespace
}  // namespace stripecache
