#include "node/losses/loss_table.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <random>

#include "common/units.h"

namespace stripecache {
namespace {

constexpr uint64_t kLimitBytes = 64 * kKiB;

class LossTableTest : public testing::Test {
 protected:
  void LoseKey(GroupIndex group, std::string key) {
    now += 1s;
    table.AddKey(group, {std::move(key), RecordKind::kEvicted, now});
    table.ShrinkTowardLimit(kLimitBytes, now);
  }
  static bool HasKey(const LossTable& table, GroupIndex group, std::string_view key) {
    bool has_key = false;
    table.VisitKeys(group, key, [&](const LostKey& lost) {
      has_key = lost.key == key;
      return false;
    });
    return has_key;
  }
  LossTimes FindLossTimes(std::string_view prefix) const {
    return table.GetMarkers().FindPrefixLosses(GetGroupBit(0), prefix).times;
  }
  std::optional<std::string> FindIncompleteDirectory(std::string_view prefix) const {
    const auto found = table.GetMarkers().FindIncompleteDirectory(GetGroupBit(0), prefix);
    return found ? std::optional(found->directory) : std::nullopt;
  }

  LossTable table;
  Duration now{0};
};

TEST_F(LossTableTest, ReportsEveryLossWithinItsMemoryLimitAndAfterACopy) {
  constexpr GroupIndex kGroupCount = 3;
  std::mt19937 random(1);
  std::vector<std::pair<GroupIndex, LostKey>> losses;
  for (int index = 0; index < 5000; ++index) {
    std::string key;
    for (size_t size = random() % 20 == 0 ? 1000 : random() % 12; key.size() < size;) {
      key += "ab/c\xff"[random() % 5];
    }
    key += std::to_string(index);
    const GroupIndex group = random() % kGroupCount;
    LoseKey(group, key);
    losses.emplace_back(group, LostKey{.key = key, .loss_time = now});
    ASSERT_LE(table.GetSizeBytes(), kLimitBytes + GetLossEntryBytes(key));
  }

  LossTable copy;
  for (GroupIndex group = 0; group < kGroupCount; ++group) {
    for (std::optional<LossCursor> cursor = LossCursor(); cursor;) {
      const LossPage page = table.ReadPage(group, *cursor);
      for (const LostKey& key : page.keys) copy.AddKey(group, key);
      for (const LossMarker& marker : page.markers) copy.GetMarkers().AddMarker(group, marker);
      cursor = page.next_cursor;
    }
  }
  for (const LossTable* checked : {&table, &copy}) {
    for (const auto& [group, lost] : losses) {
      if (HasKey(*checked, group, lost.key)) continue;
      const LossMarkers& markers = checked->GetMarkers();
      ASSERT_GE(markers.FindKeyLossTime(group, lost.key), lost.loss_time) << lost.key;
      const size_t prefix_size = random() % lost.key.size();
      const LossTimes times =
          markers.FindPrefixLosses(GetGroupBit(group), lost.key.substr(0, prefix_size)).times;
      const bool is_nested = lost.key.find('/', prefix_size) != std::string::npos;
      ASSERT_GE(is_nested ? times.nested_time : times.direct_time, lost.loss_time) << lost.key;
    }
  }
}

TEST_F(LossTableTest, DirectoryMarkerCoversNeitherSubdirectoriesNorSiblings) {
  for (int index = 0; index < 2000; ++index) {
    LoseKey(0, fmt::format("results/{}", index));
    LoseKey(0, fmt::format("top-level-{}", index));
  }
  EXPECT_GT(FindLossTimes("results/").direct_time, 0s);
  for (const char* prefix : {"results/table/", "table/"}) {
    EXPECT_EQ(FindLossTimes(prefix).direct_time, 0s);
    EXPECT_EQ(FindLossTimes(prefix).nested_time, 0s);
  }
}

TEST_F(LossTableTest, JobWithManyDirectoriesCoarsensOnlyItsOwnMarkers) {
  table.GetMarkers().AddKey(0, "warehouse/sales/2025/part", 1s);
  table.GetMarkers().AddKey(0, "warehouse/sales/2027/part", 2s);
  std::mt19937 random(1);
  for (int index = 0; index < 20'000; ++index) LoseKey(0, fmt::format("work/{:x}/part", random()));
  EXPECT_EQ(FindLossTimes("warehouse/sales/2025/").direct_time, 1s);
  EXPECT_EQ(FindLossTimes("warehouse/sales/2026/").direct_time, 0s);
  EXPECT_EQ(FindLossTimes("warehouse/").direct_time, 0s);
  EXPECT_EQ(FindLossTimes("warehouse/").nested_time, 2s);
}

TEST_F(LossTableTest, GeneratedDirectoryNamesDoNotCoverTheirSiblings) {
  std::mt19937_64 random(1);
  for (int index = 0; index < 50'000; ++index) {
    LoseKey(0, fmt::format("{:016x}/part", random()));
    LoseKey(0, fmt::format("user{}/{:016x}/part", index % 20, random()));
  }
  for (const char* prefix : {"data/", "features/", "user7/data/", "user7/sales/part-"}) {
    EXPECT_EQ(FindLossTimes(prefix).direct_time, 0s) << prefix;
    EXPECT_EQ(FindLossTimes(prefix).nested_time, 0s) << prefix;
  }
}

TEST_F(LossTableTest, LaterLossesElsewhereDoNotAffectADatasetWithManyMarkers) {
  for (int day = 0; day < 3650; ++day) {
    table.GetMarkers().AddKey(0, fmt::format("sales/day={}/part", day), 1s);
  }
  table.GetMarkers().AddKey(0, "other/key", 2s);
  EXPECT_EQ(FindLossTimes("sales/").direct_time, 0s);
  EXPECT_EQ(FindLossTimes("sales/").nested_time, 1s);
}

TEST_F(LossTableTest, MarkerCoversFilesThatWereWrittenWhileTheKeyWasListed) {
  LoseKey(0, "sales/old");
  for (int index = 0; HasKey(table, 0, "sales/old"); ++index) {
    LoseKey(0, fmt::format("other/{}", index));
  }
  EXPECT_EQ(FindLossTimes("sales/").direct_time, now);
}

TEST_F(LossTableTest, OnlyAnExactRewriteRemovesAMarker) {
  LossMarkers& markers = table.GetMarkers();
  for (const char* key : {"whole/a", "whole/b", "appended/a", "again/a"})
    markers.AddKey(0, key, 1s);
  for (const char* key : {"whole/b", "appended/b", "again/b"}) table.RemoveKey(0, key);
  EXPECT_EQ(FindIncompleteDirectory("whole/"), "whole/");
  markers.AddKey(0, "again/b", 2s);
  for (const char* key : {"whole/a", "again/a"}) table.RemoveKey(0, key);
  EXPECT_EQ(FindIncompleteDirectory("whole/"), std::nullopt);
  EXPECT_EQ(FindIncompleteDirectory("appended/"), "appended/");
  EXPECT_EQ(FindIncompleteDirectory("ag"), "again/");
}

TEST_F(LossTableTest, RewriteContinuesAcrossAMergeOfOtherMarkers) {
  LossMarkers& markers = table.GetMarkers();
  for (const char* key : {"table/a", "table/b"}) markers.AddKey(0, key, 1s);
  for (int index = 0; index < 100; ++index) markers.AddKey(0, fmt::format("jobs/{}/a", index), 2s);
  table.RemoveKey(0, "table/a");
  markers.MergeOldMarkers();
  EXPECT_EQ(FindIncompleteDirectory("table/"), "table/");
  table.RemoveKey(0, "table/b");
  EXPECT_EQ(FindIncompleteDirectory("table/"), std::nullopt);
}

TEST_F(LossTableTest, PrefixDeleteRemovesOnlyTheMarkersThatItCovers) {
  LossMarkers& markers = table.GetMarkers();
  const std::string long_name(300, 'x');
  const std::vector<std::string> kept = {"a/", "a/c/", "ab/", long_name + "x/"};
  const std::vector<std::string> removed = {"a/b/", "a/bb/c/", long_name + "/"};
  for (const auto* directories : {&kept, &removed}) {
    for (const std::string& directory : *directories) markers.AddKey(0, directory + "b", 1s);
  }
  markers.RemovePrefix("a/b");
  markers.RemovePrefix(long_name + "/");
  for (const std::string& directory : kept) {
    EXPECT_EQ(FindIncompleteDirectory(directory), directory);
  }
  for (const std::string& directory : removed) {
    EXPECT_EQ(FindIncompleteDirectory(directory), std::nullopt);
  }
  markers.RemovePrefix("");
  EXPECT_TRUE(table.empty());
}

TEST_F(LossTableTest, PrefixDeletesHaveBoundedMemoryAndHideNoLaterLoss) {
  LossMarkers& markers = table.GetMarkers();
  for (int index = 1; index <= 5000; ++index)
    markers.AddPrefixDelete({fmt::format("jobs/{}/", index), index * 1s});
  EXPECT_LE(markers.GetSizeBytes(), 64 * kKiB);
  markers.AddMarker(0, {.prefix = "\4jobs", .subtree_time = 1s});
  EXPECT_EQ(FindLossTimes("jobs/2/").direct_time, 1s);
  EXPECT_EQ(FindLossTimes("jobs/5000/").direct_time, 0s);
  markers.AddKey(0, "jobs/5000/part", /*loss_time=*/1s);
  EXPECT_GT(markers.FindKeyLossTime(0, "jobs/5000/part"), 5000s);
}

TEST_F(LossTableTest, MergedMarkerInADirectoryAppliesToALongerPrefixOfItsSubdirectories) {
  LossMarkers& markers = table.GetMarkers();
  markers.AddMarker(0, {.prefix = "\5sales\7day=1", .subtree_time = 1s});
  markers.AddMarker(0, {.prefix = "\4logs", .subtree_time = 1s});
  EXPECT_EQ(FindIncompleteDirectory("sales/day=12"), "sales/day=1*");
  EXPECT_EQ(FindIncompleteDirectory("logs/day=12"), "logs/*");
  for (const char* prefix : {"sales/day=2", "sales/day=1234", "sales/day=123/part-", "logs/a/b"})
    EXPECT_EQ(FindIncompleteDirectory(prefix), std::nullopt) << prefix;
}

TEST_F(LossTableTest, MergedPartitionsLeaveTheirDatasetIncompleteButNoNewDirectory) {
  for (int day = 10'000; day < 20'000; ++day) LoseKey(0, fmt::format("sales/day={}/part", day));
  EXPECT_TRUE(FindIncompleteDirectory("sales/").value_or("").starts_with("sales/day=1"));
  EXPECT_EQ(FindIncompleteDirectory("sales/day=1000x/"), std::nullopt);
}

TEST_F(LossTableTest, KeyOfADirectoryIsNeitherALossNorARewrite) {
  LossMarkers& markers = table.GetMarkers();
  markers.AddKey(0, "table/", 1s);
  EXPECT_EQ(FindIncompleteDirectory("table/"), std::nullopt);
  markers.AddKey(0, "table/part", 2s);
  table.RemoveKey(0, "table/");
  EXPECT_EQ(FindIncompleteDirectory("table/"), "table/");
  table.RemoveKey(0, "table/part");
  EXPECT_EQ(FindIncompleteDirectory("table/"), std::nullopt);
}

class TeamMarkerTest : public LossTableTest {
 protected:
  void SetPrefixes(std::vector<std::string> prefixes) {
    table.GetMarkers().GetBoundaries().SetSource(
        [prefixes = std::move(prefixes)] { return prefixes; });
  }
  void SetTeamPrefixes(int count, std::string_view suffix) {
    std::vector<std::string> prefixes;
    prefixes.reserve(count);
    for (int team = 0; team < count; ++team)
      prefixes.push_back(fmt::format("team-{}{}", 10'000 + team, suffix));
    SetPrefixes(std::move(prefixes));
  }
  // Adopts the inventory of release 0.3.1 with one merged marker, which a write of `key` completes.
  // That is the state in which a writer that knows the digest has chosen its last key.
  void AdoptMarker(const std::string& prefix, std::string_view key) {
    const uint64_t digest = XXH3_64bits(key.data(), key.size());
    const std::string inventory = Serialize(std::optional(prefix)) + Serialize(Duration(0s)) +
                                  Serialize(Duration(1s)) + Serialize(GetGroupBit(0)) +
                                  Serialize(digest) + Serialize(uint64_t{0}) + Serialize(false);
    ByteReader reader(inventory);
    ASSERT_TRUE(table.GetMarkers().AdoptInventory(reader));
  }
};

TEST_F(TeamMarkerTest, LossesOfOtherTeamsAreNotReportedInATeamsDirectory) {
  for (const char* suffix : {"/", ""}) {
    table.GetMarkers().RemovePrefix("");
    SetTeamPrefixes(10'000, suffix);
    for (int index = 0; index < 50'000; ++index) {
      const int team = 10'000 + index * 7 % 10'000;
      if (team % 500 != 0) LoseKey(0, fmt::format("team-{}/job-{}{}/part", team, index, suffix));
    }
    EXPECT_LE(table.GetSizeBytes(), 6 * kMiB);
    for (int team = 10'000; team < 20'000; team += 250)
      EXPECT_EQ(FindLossTimes(fmt::format("team-{}/", team)).nested_time > 0s, team % 500 != 0)
          << team;
  }
}

TEST_F(TeamMarkerTest, LossesBesideANestedPrefixAreNotReportedInIt) {
  SetPrefixes({"jobs/", "jobs/10500/"});
  for (int job = 10'000; job < 20'000; ++job) {
    if (job != 10'500) LoseKey(0, fmt::format("jobs/{}/part", job));
  }
  EXPECT_LE(table.GetSizeBytes(), kLimitBytes + kKiB);
  EXPECT_EQ(FindLossTimes("jobs/10500/").direct_time, 0s);
  EXPECT_GT(FindLossTimes("jobs/10501/").direct_time, 0s);
}

TEST_F(TeamMarkerTest, TooManyTeamsShareMarkersWithinTheMemoryLimit) {
  SetTeamPrefixes(70'000, "/");
  for (int team = 10'000; team < 80'000; ++team) LoseKey(0, fmt::format("team-{}/part", team));
  EXPECT_LE(table.GetSizeBytes(), 8 * kMiB + 16 * kKiB);
  for (int team = 10'000; team < 80'000; team += 97) {
    const std::string key = fmt::format("team-{}/part", team);
    EXPECT_TRUE(HasKey(table, 0, key) || table.GetMarkers().FindKeyLossTime(0, key) > 0s) << key;
  }
}

TEST_F(TeamMarkerTest, WriterEndsOnlyAMarkerWithinItsOwnPrefix) {
  SetPrefixes({"team-a/", "team-b/"});
  AdoptMarker("\6team-", "team-a/forged");
  table.RemoveKey(0, "team-a/forged");
  table.GetMarkers().AddPrefixDelete({"team-a/", 2s});
  table.GetMarkers().RemovePrefix("team-a/");
  EXPECT_EQ(FindLossTimes("team-a/").direct_time, 0s);
  EXPECT_EQ(FindLossTimes("team-b/").direct_time, 1s);

  table.GetMarkers().RemovePrefix("");
  AdoptMarker("\6team-b", "team-b/table/part");
  ASSERT_EQ(FindLossTimes("team-b/table/").direct_time, 1s);
  table.RemoveKey(0, "team-b/table/part");
  EXPECT_EQ(FindLossTimes("team-b/table/").direct_time, 0s);
}

}  // namespace
}  // namespace stripecache
