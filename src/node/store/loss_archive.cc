// The methods that carry a LossTable through processes of release 0.2, which have none. They keep
// the rows of a group that no cluster has, so the table's encoding travels in such rows.

#include "node/store/inventory_writer.h"
#include "node/store/object_store.h"

namespace stripecache {
namespace {

constexpr GroupIndex kArchiveGroup = kMaxGroupCount;
constexpr size_t kPieceBytes = 2 * kKiB;

std::string GetPieceKey(size_t index) { return fmt::format("{:08}", index); }

// Returns false if memory is exhausted.
bool StorePieces(const LossTable& losses, GroupStore& archive) {
  std::string piece;
  size_t piece_count = 0;
  const auto store_piece = [&] {
    return archive.ReplaceEntry(GetPieceKey(piece_count++), std::nullopt,
                                {.kind = RecordKind::kDeleted}, std::exchange(piece, {}));
  };
  bool has_memory = true;
  losses.WriteInventory(InventoryWriter([&](ByteSpan bytes) {
    if (!has_memory) return;
    piece += AsText(bytes);
    if (piece.size() >= kPieceBytes) has_memory = store_piece();
  }));
  return has_memory && store_piece();
}

}  // namespace

Status ObjectStore::ArchiveLosses() {
  if (losses_.empty()) return {};
  RETURN_IF_ERROR(StoreLocalArchive());
  StoreLossRecords();
  return {};
}

Status ObjectStore::StoreLocalArchive() {
  if (StorePieces(losses_, groups_.GetOrCreateGroup(kArchiveGroup))) return {};
  // A much shorter table says that any key may have been lost.
  LossTable summary;
  for (const auto& entry : groups_) {
    if (entry.first != kArchiveGroup) summary.AddReset(entry.first, GetWallTime());
  }
  DropLossArchive();
  if (StorePieces(summary, groups_.GetOrCreateGroup(kArchiveGroup))) return {};
  DropLossArchive();
  return {StatusCode::kOverloaded, "the node has no free memory to pass on the names of lost keys"};
}

void ObjectStore::DropLossArchive() {
  EraseLossRecords();
  const std::unique_ptr<GroupStore> archive = groups_.ExtractGroup(kArchiveGroup);
  for (bool is_empty = archive == nullptr; !is_empty;) {
    WorkBudget budget;
    is_empty = archive->FreeContents(budget);
  }
}

void ObjectStore::RestoreArchivedLosses() {
  std::string bytes;
  for (size_t index = 0; const auto piece = FindEntry(kArchiveGroup, GetPieceKey(index)); ++index) {
    bytes += piece->extension;
  }
  ByteReader reader(bytes);
  // The entries before a missing piece are still true.
  if (!bytes.empty()) std::ignore = losses_.AdoptInventory(reader);
  MergeStoredLossRecords();
  DropLossArchive();
  if (bytes.empty()) return;
  for (const auto& entry : groups_) {
    std::vector<std::string> rewritten_keys;
    losses_.VisitKeys(entry.first, "", [&](LostKey key) {
      if (FindEntry(entry.first, key.key)) rewritten_keys.push_back(std::move(key.key));
      return true;
    });
    for (const std::string& key : rewritten_keys) losses_.RemoveKey(entry.first, key);
  }
}

}  // namespace stripecache
