#include "client/datasets/datasets.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <random>
#include <thread>

#include "client/datasets/manifests.h"
#include "client/datasets/snapshots.h"
#include "common/status.h"

namespace stripecache {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Names = std::vector<std::string>;

class FakeLease final : public Lease {
 public:
  explicit FakeLease(std::function<void()> on_release) : on_release_(std::move(on_release)) {}
  ~FakeLease() override { on_release_(); }

  void Release() override { on_release_(); }
  void ReportUnstorableResult() override { ADD_FAILURE(); }
  void ReleaseAsync(bool /*is_unstorable*/, std::function<void()> /*on_done*/) override {
    ADD_FAILURE();
  }
  Status StoreResult(std::span<const ByteSpan> /*parts*/, SetOptions /*options*/) override {
    return {StatusCode::kRefused, ""};
  }
  Call StoreResultAsync(std::span<const ByteSpan> /*parts*/, SetOptions /*options*/,
                        Callback<Status> /*on_done*/) override {
    return {};
  }

 private:
  const std::function<void()> on_release_;
};

// A cluster in which the test decides what is lost. Its methods are thread-safe, except for leases.
class FakeStore final : public DatasetStore {
 public:
  struct File {
    RecordKind kind = RecordKind::kValue;
    std::string value;
    Duration creation_time{0};
  };

  Result<Listing> ListEntries(const ListOptions& options) override {
    const std::lock_guard lock(mutex_);
    Listing listing{.loss_times = {loss_time, loss_time}};
    const bool is_one_entry = options.scope == ListScope::kOneEntry;
    std::string_view last_name = options.start_after;
    for (const auto& [key, file] : files) {
      if (is_one_entry ? key != options.prefix : !key.starts_with(options.prefix)) continue;
      std::string_view name = GetCommonPrefix(key, options.prefix, options.delimiter);
      if (name.empty()) name = key;
      if (name <= last_name) continue;
      listing.is_truncated = listing.entries.size() == options.limit;
      if (listing.is_truncated) break;
      last_name = name;
      ListEntry& entry = listing.entries.emplace_back(ListEntry{key, file.kind});
      entry.details.size_bytes = file.value.size();
      entry.details.creation_time = file.creation_time;
    }
    if (is_one_entry) return listing;
    if (incomplete_directory && incomplete_directory->starts_with(options.prefix))
      listing.incomplete_directory = incomplete_directory;
    ++listing_count;
    last_prefix = options.prefix;
    if (on_listing) on_listing(listing);
    return listing;
  }
  Result<ObjectInfo> Stat(std::string_view key) {
    ASSIGN_OR_RETURN(const Value value, Get(key));
    return value.info;
  }
  Result<Value> Get(std::string_view key) override {
    const std::lock_guard lock(mutex_);
    const auto file = files.find(key);
    if (file == files.end() || file->second.kind != RecordKind::kValue)
      return Status(StatusCode::kMiss, "");
    const auto copy = std::make_shared<std::string>(file->second.value);
    return Value{{.creation_time = WallTime(file->second.creation_time)},
                 std::as_writable_bytes(std::span(*copy)),
                 copy};
  }
  Status Set(std::string_view key, std::string_view value, const SetOptions& /*options*/) override {
    return SetValue(std::string(key), std::string(value));
  }
  Status Delete(std::string_view key) override {
    const std::lock_guard lock(mutex_);
    files.erase(std::string(key));
    return {};
  }
  Status DeletePrefix(std::string_view prefix) override {
    const std::lock_guard lock(mutex_);
    std::erase_if(files, [&](const auto& file) { return file.first.starts_with(prefix); });
    incomplete_directory.reset();
    return {};
  }
  Status CreateLostFile(std::string_view key) override {
    const std::lock_guard lock(mutex_);
    files.emplace(key, File{RecordKind::kExpired});
    return {};
  }
  LeaseOutcome AcquireLease(std::string_view key) override {
    if (!leased_keys.emplace(key).second) return Status(StatusCode::kUnavailable, "");
    return std::unique_ptr<Lease>(
        std::make_unique<FakeLease>([this, copy = std::string(key)] { leased_keys.erase(copy); }));
  }
  Duration GetClusterTime() override { return std::chrono::hours(++hour_count_); }
  MapStamp GetWriteStamp() override { return {}; }

  Status SetValue(const std::string& key, std::string value = "") {
    const std::lock_guard lock(mutex_);
    files[key] = {RecordKind::kValue, std::move(value), GetClusterTime()};
    return {};
  }

  std::map<std::string, File, std::less<>> files;
  Duration loss_time{0};
  std::optional<std::string> incomplete_directory;
  KeySet leased_keys;
  std::string last_prefix;
  int listing_count = 0;
  std::function<void(Listing&)> on_listing;

 private:
  std::mutex mutex_;
  std::atomic<int> hour_count_ = 0;
};

class DatasetsTest : public testing::Test {
 protected:
  void WriteFiles(const Names& keys) {
    for (const std::string& key : keys)
      ASSERT_TRUE(datasets.WriteFile(key, [&] { return store.SetValue(key); }).IsOk());
  }
  StatusCode ReadFile(std::string_view key) {
    return datasets.ReadFile(key, [&] { return store.Stat(key).GetStatus(); }).GetCode();
  }
  Status DeleteFile(const std::string& key) {
    return datasets.DeleteFiles({&key, 1}, [&] { return store.Delete(key); });
  }
  // Returns the sorted keys and common prefixes of all pages.
  Result<Names> ListNames(ListQuery query) {
    Names names;
    for (;;) {
      ASSIGN_OR_RETURN(const ListPage page, datasets.ListFiles(query));
      EXPECT_LE(page.objects.size() + page.common_prefixes.size(), query.limit.value_or(1000));
      for (const ListedObject& object : page.objects) names.push_back(object.key);
      names.insert(names.end(), page.common_prefixes.begin(), page.common_prefixes.end());
      if (!page.next_start_after) break;
      query.start_after = *page.next_start_after;
    }
    std::ranges::sort(names);
    return names;
  }
  // Leaves the state of a copy to `keys` that has failed after `finished_count` files.
  void FailCopy(const Names& keys, size_t finished_count) {
    const Manifest manifest = MakeManifest(keys, /*is_copy=*/true);
    std::ignore = store.SetValue(manifest.key, manifest.value);
    for (size_t index = 0; index < finished_count; ++index) WriteFiles({keys[index]});
    std::ignore = store.CreateLostFile(keys[finished_count]);
  }

  FakeStore& store = *new FakeStore();
  Datasets datasets{std::unique_ptr<DatasetStore>(&store)};
};

TEST_F(DatasetsTest, LostFileIsListedAndFailsUntilItIsWrittenOrDeleted) {
  WriteFiles({"b/t/0", "b/t/1", "b/t/2"});
  store.files["b/t/0"] = store.files["b/t/1"] = {RecordKind::kEvicted};
  EXPECT_THAT(*ListNames({.prefix = "b/t/", .limit = 1}), ElementsAre("b/t/0", "b/t/1", "b/t/2"));
  EXPECT_EQ(datasets.ListFiles({"b/t/"})->objects[0].size_bytes, 1);
  EXPECT_EQ(ReadFile("b/t/0"), kDataLostCode);
  WriteFiles({"b/t/0"});
  EXPECT_EQ(ReadFile("b/t/0"), StatusCode::kOk);
  ASSERT_TRUE(DeleteFile("b/t/1").IsOk());
  EXPECT_EQ(ReadFile("b/t/1"), StatusCode::kMiss);
}

TEST_F(DatasetsTest, PageOfAnIntactDatasetTakesOneListing) {
  WriteFiles({"b/t/day=0/0", "b/t/day=1/0", "b/t/day=2/0"});
  for (const char* delimiter : {"", "/"}) {
    store.listing_count = 0;
    EXPECT_EQ(ListNames({.prefix = "b/t/", .limit = 2, .delimiter = delimiter})->size(), 3);
    EXPECT_EQ(store.listing_count, 2);
  }
}

TEST_F(DatasetsTest, IncompleteDirectoryFailsUntilAllItsFilesAreDeleted) {
  WriteFiles({"b/t/day=0/0", "b/u/0"});
  store.loss_time = 1ns;
  store.incomplete_directory = "b/t/day=1/";
  for (const char* delimiter : {"", "/"}) {
    const Status status = ListNames({.prefix = "b/t/", .delimiter = delimiter}).GetStatus();
    EXPECT_EQ(status.GetCode(), kDataLostCode);
    EXPECT_THAT(status.GetMessage(), HasSubstr("b/t/.stripecache-all-files"));
  }
  EXPECT_THAT(*ListNames({.prefix = "b/", .delimiter = "/"}), ElementsAre("b/t/", "b/u/"));
  ASSERT_TRUE(DeleteFile("b/u/.stripecache-all-files").IsOk());
  ASSERT_TRUE(DeleteFile("b/t/.stripecache-all-files").IsOk());
  EXPECT_THAT(*ListNames({"b/"}), ElementsAre("b/u/0"));
}

TEST_F(DatasetsTest, FileThatPredatesAResetFailsEveryFormOfListing) {
  std::ignore = store.SetValue("b/t/day=1/1");
  store.loss_time = store.GetClusterTime();
  WriteFiles({"b/t/day=0/0", "b/t/day=1/0", "b/t/day=2/0", "b/u/0"});
  for (const char* delimiter : {"", "/"}) {
    for (const char* start_after : {"", "b/t/day=2", "b/t/z"}) {
      for (const uint64_t limit : {1, 2, 9})
        EXPECT_EQ(ListNames({"b/t/", start_after, limit, delimiter}).GetCode(), kDataLostCode);
    }
  }
  EXPECT_THAT(*ListNames({.prefix = "b/u/", .limit = 1}), ElementsAre("b/u/0"));
}

TEST_F(DatasetsTest, PagesOfASnapshotComeFromItsManifest) {
  Result<SnapshotWriter> writer = SnapshotWriter::Start(store, "b/t");
  const std::string root = writer->GetRoot() + '/';
  WriteFiles({root + "a/0", root + "a/1", root + "b", root + "c/0"});
  ASSERT_TRUE(writer->Publish(store).IsOk());
  EXPECT_EQ(*OpenSnapshot(store, "b/t") + '/', root);
  store.files.erase(root + "a/1");
  store.listing_count = 0;
  for (const uint64_t limit : {1, 2, 9}) {
    EXPECT_THAT(*ListNames({.prefix = root, .limit = limit}),
                ElementsAre(root + "a/0", root + "a/1", root + "b", root + "c/0"));
    EXPECT_THAT(*ListNames({.prefix = root, .limit = limit, .delimiter = "/"}),
                ElementsAre(root + "a/", root + "b", root + "c/"));
    EXPECT_THAT(*ListNames({root + "a", root + "a/0", limit}), ElementsAre(root + "a/1"));
  }
  EXPECT_EQ(store.listing_count, 0);
  EXPECT_EQ(ReadFile(root + "a/1"), kDataLostCode);
  EXPECT_EQ(ReadFile(root + "a/2"), StatusCode::kMiss);
  EXPECT_EQ(OpenSnapshot(store, "b/t").GetCode(), kDataLostCode);
}

TEST_F(DatasetsTest, UnnamedLossOfAnOldManifestPreventsNoPublication) {
  Result<SnapshotWriter> writer = SnapshotWriter::Start(store, "b/t");
  WriteFiles({writer->GetRoot() + "/0"});
  // As a node does, reports the directory of the prefix.
  store.on_listing = [&](Listing& listing) {
    if (store.last_prefix == writer->GetRoot()) listing.incomplete_directory = "b/t.snapshots/";
  };
  EXPECT_TRUE(writer->Publish(store).IsOk());
}

TEST_F(DatasetsTest, SnapshotIsNotPublishedAfterAnUnnamedLossOrALateFreeing) {
  for (const bool is_freed : {false, true}) {
    Result<SnapshotWriter> writer = SnapshotWriter::Start(store, "b/t");
    if (!is_freed) store.loss_time = store.GetClusterTime();
    WriteFiles({writer->GetRoot() + "/0"});
    store.on_listing = [&](const Listing& /*listing*/) {
      if (is_freed) store.files.erase(FindSnapshot(writer->GetRoot())->GetManifestKey());
    };
    EXPECT_EQ(writer->Publish(store).GetCode(), kDataLostCode);
    store.on_listing = nullptr;
    EXPECT_THAT(store.files, IsEmpty());
  }
}

TEST_F(DatasetsTest, MissingChunkOfAnArrayThatPredatesAResetIsLost) {
  WriteFiles({"b/old/zarr.json"});
  store.loss_time = store.GetClusterTime();
  WriteFiles({"b/new/zarr.json"});
  EXPECT_EQ(ReadFile("b/old/c/0"), kDataLostCode);
  EXPECT_EQ(ReadFile("b/new/c/0"), StatusCode::kMiss);
}

TEST_F(DatasetsTest, WriterThatOutlivesItsFilesMarksThoseOfTheSameDataset) {
  WriteFiles({"b/t/day=0/0", "b/u/day=0/0"});
  store.files.clear();
  store.loss_time = store.GetClusterTime();
  WriteFiles({"b/t/day=1/0"});
  EXPECT_EQ(ReadFile("b/t/day=0/0"), kDataLostCode);
  EXPECT_EQ(ReadFile("b/u/day=0/0"), StatusCode::kMiss);
  // A writer that has seen the directory as absent starts a new dataset.
  EXPECT_THAT(*ListNames({"b/u/"}), IsEmpty());
  WriteFiles({"b/u/day=1/0"});
  EXPECT_THAT(*ListNames({"b/u/"}), ElementsAre("b/u/day=1/0"));
}

TEST_F(DatasetsTest, FailedCopyHasALostFileInEachPartitionOrFailsItsListing) {
  const Names keys{"b/t/d=0/0.csv", "b/t/d=1/0.csv", "b/t/d=2/0.csv"};
  FailCopy(keys, 1);
  EXPECT_THAT(*ListNames({.prefix = "b/t/", .delimiter = "/"}),
              ElementsAre("b/t/d=0/", "b/t/d=1/", "b/t/d=2/"));
  EXPECT_THAT(*ListNames({.prefix = "b/", .limit = 1, .delimiter = "/"}), ElementsAre("b/t/"));
  const std::string placeholder = "b/t/d=2/0.stripecache-unfinished.csv";
  EXPECT_THAT(*ListNames({"b/t/d=2/"}), ElementsAre(placeholder));
  EXPECT_THAT(*ListNames({"b/"}), Contains(placeholder));
  EXPECT_EQ(ReadFile(placeholder), kDataLostCode);
  EXPECT_EQ(ListNames({.prefix = "b/t/", .limit = 2}).GetCode(), kDataLostCode);
  WriteFiles(keys);
  for (const uint64_t limit : {1, 2, 9}) EXPECT_EQ(*ListNames({"b/t/", "", limit}), keys);
}

TEST_F(DatasetsTest, MalformedManifestNeverHidesAMarkedFile) {
  const Names keys{"b/t/d=0/0", "b/t/d=1/0"};
  FailCopy(keys, 0);
  const Manifest manifest = MakeManifest(keys, /*is_copy=*/true);
  std::mt19937 random(1);
  for (int count = 0; count < 1000; ++count) {
    std::string value = manifest.value.substr(0, 1 + random() % manifest.value.size());
    value[random() % value.size()] = static_cast<char>(random());
    std::ignore = store.SetValue(manifest.key, value);
    const Result<Names> names = ListNames({"b/t/"});
    ASSERT_TRUE(names.GetCode() == kDataLostCode || std::ranges::count(*names, keys[0]) == 1);
  }
}

TEST_F(DatasetsTest, ManifestHasTheKeyAndTheHashesOfEarlierReleases) {
  const Manifest manifest = MakeManifest(Names{"t/a", "t/b"}, /*is_copy=*/false);
  EXPECT_EQ(manifest.key, "t//stripecache-manifest-229fb0bb01f4e76f");
  EXPECT_EQ(manifest.value, "\x87\x21\x19\x1d\x3d\x70\x10\x84");
}

TEST_F(DatasetsTest, ListingThatOverlapsAReplacementHasOneOfItsFiles) {
  WriteFiles({"b/t/d=0/new", "b/t/d=1/0"});
  store.listing_count = 0;
  // The first listing asks the new file's group before the replacement, and the old file's after.
  store.on_listing = [&](Listing& listing) {
    listing.is_settled = store.listing_count > 1;
    if (!listing.is_settled) listing.entries.erase(listing.entries.begin());
  };
  EXPECT_THAT(*ListNames({"b/t/"}), ElementsAre("b/t/d=0/new", "b/t/d=1/0"));
}

TEST_F(DatasetsTest, ConcurrentCallersSeeTheirOwnFiles) {
  std::vector<std::jthread> threads;
  threads.reserve(4);
  for (int index = 0; index < 4; ++index) {
    threads.emplace_back([this, index] {
      for (int count = 0; count < 100; ++count) {
        const std::string key = fmt::format("b/{}/{}/zarr.json", index, count);
        EXPECT_EQ(ReadFile(key), StatusCode::kMiss);
        WriteFiles({key});
        EXPECT_THAT(*ListNames({fmt::format("b/{}/", index)}), ElementsAre(key));
        EXPECT_TRUE(DeleteFile(key).IsOk());
      }
    });
  }
}

using SlowListingKnownIssueTest = DatasetsTest;

// The new file's group answers before each replacement, and the old file's after a checkpoint has
// dropped its tombstone.
TEST_F(SlowListingKnownIssueTest, IncludesAPartitionThatIsReplacedTwice) {
  WriteFiles({"b/t/d=0/0", "b/t/d=1/0"});
  store.on_listing = [](Listing& listing) {
    listing.is_settled = false;
    listing.entries.erase(listing.entries.begin());
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ListNames({"b/t/"})->size(), 2), "size");
}

}  // namespace
}  // namespace stripecache
