#include "client/datasets/dataset_store.h"

#include "client/datasets/snapshot_manifest.h"
#include "client/lease/create_operation.h"
#include "client/listing/entry_list_operation.h"
#include "client/write/write_call.h"

namespace stripecache {

DatasetStore::DatasetStore(std::shared_ptr<ManifestCache> manifests)
    : manifests_(manifests ? std::move(manifests) : std::make_shared<ManifestCache>()) {}

SetOptions MakeLostFileOptions() {
  return {.time_to_live = Duration(1), .compression = Compression::kNone};
}

Result<Listing> ClientStore::ListEntries(const ListOptions& options) {
  return client_.GetCallRunner().RunCall<Result<Listing>>(
      [&](const auto& on_done, CallWaiter& /*waiter*/) {
        return ListEntriesAsync(client_, options, on_done);
      });
}

Status ClientStore::CreateLostFile(std::string_view key) {
  CallRunner& runner = client_.GetCallRunner();
  const auto start = [&](const auto& on_done, CallWaiter& /*waiter*/) {
    return StartWriteOperation<CreateOperation>(
        runner, {std::string(key), Segments(), MakeLostFileOptions()}, on_done);
  };
  return runner.RunCall<Result<bool>>(start).GetStatus();
}

LeaseOutcome ClientStore::AcquireLease(std::string_view key) {
  return ReadOrAcquireLease(
      client_, key, [] { return Status(StatusCode::kMiss, ""); }, Duration(0));
}

Duration ClientStore::GetClusterTime() { return client_.GetCallRunner().GetClusterTime(); }

MapStamp ClientStore::GetWriteStamp() { return client_.GetCallRunner().GetWriteStamp(); }

}  // namespace stripecache
