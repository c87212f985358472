// Fills a new node's store from the memory of its predecessor.
#pragma once

#include <functional>

#include "node/reload/predecessor.h"
#include "node/store/inventory_writer.h"
#include "node/store/object_store.h"

namespace stripecache {

// The rows are read during construction. A region moves when it is first used, or else in the
// background.
class MemoryHandover {
 public:
  // First undoes the update that a crash has interrupted, if any.
  static void WriteInventory(const InventoryWriter& writer, ClusterId cluster_id,
                             const ObjectStore& store);
  // The result has no regions if `inventory` is invalid.
  static PoolLayout ReadLayout(std::string_view inventory);

  struct SnapshotParts {
    std::string_view fields;
    std::string_view record_checksums;  // Empty after a crash.
  };
  // Ends a snapshot with the checksums of `store`.
  static void WriteChecksumTrailer(ByteWriter& writer, const ObjectStore& store);
  static SnapshotParts SplitSnapshot(std::string_view snapshot);

  // `store` must be empty. Its records are discarded unless IsReload. `verify_chunks` runs once all
  // chunks have moved, if any of them may be corrupt.
  MemoryHandover(Environment& environment, ObjectStore& store, const Predecessor& predecessor,
                 std::function<void()> verify_chunks);

  // Whether the records are those of the predecessor's snapshot, so the incarnation continues.
  bool IsReload() const { return is_reload_; }
  bool IsFinished() const { return is_finished_; }
  // Of the chunks.
  ClusterId GetClusterId() const { return cluster_id_; }

 private:
  void RunStep();
  void FreeLostChunks();
  // Returns false if the rows of all groups have been restored.
  bool RestoreNextRows();

  Environment& environment_;
  ObjectStore& store_;
  const std::function<void()> verify_chunks_;
  ClusterId cluster_id_{};
  bool is_reload_ = false;
  bool is_finished_ = true;
  bool has_lost_chunks_ = false;
  bool may_have_corrupt_chunks_ = false;
  GroupIndex next_group_ = 0;  // For RestoreNextRows.
  Handle timer_;
};

}  // namespace stripecache
