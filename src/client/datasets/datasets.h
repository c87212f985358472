// Reads, lists, writes and deletes keys as the files of datasets, so that a lost file fails its
// dataset's read. The fsspec file system uses the same rules. See docs/datasets.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string_view>

#include "client/datasets/dataset_store.h"
#include "client/datasets/miss_classifier.h"
#include "client/datasets/write_history.h"
#include "stripecache/client.h"

namespace stripecache {

// A delete of this name in a directory that cannot be listed deletes the whole directory.
inline constexpr std::string_view kAllFilesName = ".stripecache-all-files";

// Thread-safe. The methods block, and have the errors of the Client's. An instance remembers its
// writes, so keep one for each token.
//
// A kDataLostCode must reach the user as an error that no library takes for absence.
class Datasets {
 public:
  explicit Datasets(Client client) : Datasets(std::make_unique<ClientStore>(std::move(client))) {}
  explicit Datasets(std::unique_ptr<DatasetStore> store) : store_(std::move(store)) {}

  // Returns the status of `read`, which is a get or stat of `key` and may run several times. A miss
  // remains kMiss if the file was deleted or never written, and otherwise becomes kDataLostCode.
  // `version` is as for MissClassifier::ReadFile.
  Status ReadFile(std::string_view key, absl::FunctionRef<Status()> read,
                  const std::string& version = {});

  // Like Client::List. A lost file is listed with 1 byte and an empty version. Fails with
  // kDataLostCode if the pages would omit a lost file; the last page may be the first to fail.
  Result<ListPage> ListFiles(const ListQuery& query);

  // Returns the status of `write`, which stores the value of `key`. If this instance's earlier
  // files of the same dataset have been lost with their names, also makes them lost files again.
  // Refuses to change a published snapshot.
  Status WriteFile(std::string_view key, absl::FunctionRef<Status()> write);

  // `delete_keys` deletes each of `keys`, which ends the error of a lost file. See kAllFilesName.
  Status DeleteFiles(std::span<const std::string> keys, absl::FunctionRef<Status()> delete_keys);

 private:
  const std::unique_ptr<DatasetStore> store_;
  MissClassifier misses_;
  WriteHistory history_;
};

}  // namespace stripecache
