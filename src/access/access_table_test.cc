#include "access/access_table.h"

#include <gtest/gtest.h>

#include <random>

namespace stripecache {
namespace {

using Change = ChangeNamespaceRequest::Change;

TEST(AccessTableTest, CopiesConvergeInAnyOrderAndARevocationIsFinal) {
  std::mt19937 random(1);
  std::array<AccessTable, 4> tables;
  std::vector<ListedToken> revoked_tokens;
  const auto copy_entries = [](const AccessTable& source, AccessTable& target) {
    const ReplicatedMap& entries = source.GetEntries();
    const std::optional<uint64_t> revision = entries.FindRevision(target.GetEntries().GetDigest());
    target.MergeEntries(revision ? entries.ListChangesAfter(*revision)
                                 : entries.ListEntries(target.GetEntries().ListEntries()));
  };
  for (int step = 0; step < 1000; ++step) {
    AccessTable& table = tables[random() % tables.size()];
    const WallTime now(random() % 100 * 1s);  // The clocks jump.
    const std::string name = std::to_string(random() % 20);
    if (const uint32_t action = random() % 4; action == 0) {
      std::ignore = table.ApplyRequest(CreateTokenRequest{{name}, GenerateToken().keys}, now);
    } else if (action == 1) {
      for (const ListedToken& token : table.ListContents({name}).tokens) {
        ASSERT_TRUE(table.ApplyRequest(RevokeTokenRequest{name, {token.id}}, now).IsOk());
        revoked_tokens.push_back(token);
      }
    } else if (action == 2) {
      std::ignore = table.ApplyRequest({static_cast<Change>(random() % 3), name, random()}, now);
    } else {
      copy_entries(tables[random() % tables.size()], table);
    }
  }
  for (const AccessTable& table : tables) copy_entries(table, tables[0]);
  ASSERT_GT(revoked_tokens.size(), 50);
  for (AccessTable& table : tables) {
    copy_entries(tables[0], table);
    EXPECT_EQ(table.GetEntries().GetDigest(), tables[0].GetEntries().GetDigest());
    EXPECT_EQ(Serialize(table.ListContents({})), Serialize(tables[0].ListContents({})));
    for (const ListedToken& token : revoked_tokens) EXPECT_EQ(table.FindToken(token.id), nullptr);
  }
}

TEST(AccessTableTest, KeepsOnlyTheLatestTombstones) {
  std::vector<AccessEntry> tombstones;
  for (uint64_t stamp = 1; stamp <= ReplicatedMap::kMaxTombstoneCount + 2; ++stamp)
    tombstones.push_back({std::to_string(stamp), stamp});
  ReplicatedMap ascending;
  ascending.MergeEntries(tombstones);
  ReplicatedMap descending;
  std::ranges::reverse(tombstones);
  descending.MergeEntries(tombstones);
  EXPECT_EQ(ascending.GetDigest(), descending.GetDigest());
  EXPECT_EQ(ascending.FindEntry("2"), nullptr);
  EXPECT_NE(ascending.FindEntry("3"), nullptr);
  EXPECT_TRUE(ascending.MergeEntries(tombstones).empty());
}

TEST(AccessTableTest, FindsTheNamespaceWithTheLongestPrefix) {
  AccessTable table;
  for (const char* prefix : {"a", "a/b/", "a/b/c", "a/bb", "b/"})
    ASSERT_TRUE(table.ApplyRequest({Change::kCreate, prefix}, {}).IsOk());
  for (const auto& [key, expected] : {std::pair("a", "a"),
                                      {"a/b", "a"},
                                      {"a/b/d", "a/b/"},
                                      {"a/b/c1", "a/b/c"},
                                      {"a/c", "a"},
                                      {"b", ""},
                                      {"c", ""},
                                      {"A", ""}}) {
    const auto* found = table.FindNamespace(key);
    EXPECT_EQ(found == nullptr ? "" : found->first, expected) << key;
  }
}

TEST(AccessTableTest, JoiningAnotherClusterEndsTheTokens) {
  AccessTable table;
  table.JoinCluster(ClusterId{1});
  const CreateTokenRequest request{{"staging"}, GenerateToken().keys};
  ASSERT_TRUE(table.ApplyRequest(request, {}).IsOk());
  const auto token = table.FindToken(ComputeTokenId(request.keys.stored_key));
  table.JoinCluster(ClusterId{1});
  EXPECT_FALSE(token->is_revoked);
  table.JoinCluster(ClusterId{2});
  EXPECT_TRUE(token->is_revoked);
  EXPECT_TRUE(table.TakeSnapshot().entries.empty());
}

TEST(AccessTableTest, FullTableRefusesATokenButNoRevocation) {
  AccessTable table;
  const std::vector<std::string> prefixes(AccessTable::kMaxPrefixCount, std::string(1024, 'p'));
  const auto create_token = [&](int index) {
    return table.ApplyRequest(
        CreateTokenRequest{{std::to_string(index), prefixes}, GenerateToken().keys}, {});
  };
  int count = 0;
  while (create_token(count).IsOk()) ++count;
  EXPECT_EQ(create_token(count).GetCode(), StatusCode::kRefused);
  ASSERT_TRUE(
      table.ApplyRequest(RevokeTokenRequest{"0", {table.ListContents({"0"}).tokens.at(0).id}}, {})
          .IsOk());
  EXPECT_TRUE(create_token(count).IsOk());
}

}  // namespace
}  // namespace stripecache
