// One get's part in the sharing of one version: its claim, its entry, and the pieces that it has.
#pragma once

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "client/host_cache/entry_reader.h"
#include "client/host_cache/entry_writer.h"
#include "client/host_cache/host_cache.h"

namespace stripecache {

// A fetcher renews its claim this often, and loses it after the longer time.
inline constexpr Duration kClaimRenewalInterval = 3ms;
inline constexpr Duration kClaimDuration = 10ms;

// Destruction releases the claim, and ends all access to the destinations.
class SharedValue {
 public:
  struct Options {
    ClusterId cluster_id{};
    std::string_view key;
    TimePoint start_time;  // Of the get.
    bool is_destination_private = false;
    bool accepts_mapping = false;
    // Runs as a callback when the value has stopped being busy, and may destroy it.
    std::function<void()> on_idle;
  };

  // Requires a cacheable `record`.
  SharedValue(const ClientContext& context, HostCache& cache, const Record& record,
              Options options);

  const Record& GetRecord() const { return record_; }
  uint64_t GetHash() const { return name_.back(); }
  VersionSlot& GetSlot() const;
  bool IsBusy() const { return (reader_ && reader_->IsBusy()) || (writer_ && writer_->IsBusy()); }

  bool HasClaim() const { return claim_.IsHeld(); }
  // Takes or renews the claim. Returns false if another get has it.
  bool AcquireClaim();
  void ReleaseClaim() { claim_.Release(); }
  bool IsClaimedByOther() const;

  // The buffer for the whole value, which receives pieces from the nodes and from the entry.
  const std::optional<MutableByteSpan>& GetDestination() const { return destination_; }
  void SetDestination(MutableByteSpan bytes) { destination_ = bytes; }
  size_t GetOwnPieceCount() const { return own_piece_count_; }
  size_t GetPieceCount() const { return own_checksums_.size(); }
  // Call before a transfer overwrites the whole destination.
  void ForgetOwnPieces();
  // Returns the parts of the destination for the pieces that neither it nor the entry has.
  std::vector<ValueRange> ListMissingRanges() const;
  // Returns whether the pieces of the destination are those of the record. Requires all of them.
  bool VerifyOwnPieces() const;

  // Records a piece that has arrived from the nodes.
  void AddPiece(const ValuePiece& piece);
  // Copies those pieces to the entry, if there are at least `min_count`. The holder of the claim
  // creates the entry once another get is waiting or likely, and releases the claim if it fails.
  void PublishPieces(size_t min_count);
  bool IsPublishing() const { return writer_ && writer_->GetEntry() && !writer_->HasFailed(); }
  // Call after a read has certified the record and has succeeded, when the value is not busy. Marks
  // the entry complete if it has all pieces, and releases the claim.
  void FinishPublishing();

  // Pins the version's entry, unless that has happened. Returns null if there is none.
  const PinnedEntry* OpenEntry();
  // Returns whether the entry is a private mapping, and so can be the result.
  bool IsMapped() const { return accepts_mapping_; }
  void RefuseMapping() { accepts_mapping_ = false; }
  // These start to verify the pieces of the open entry, and require that the value is not busy:
  // those that the destination lacks, with a copy;
  void CopyNewPieces();
  // those that overlap `ranges`, with a copy;
  void CopyRanges(const std::vector<ValueRange>& ranges);
  // or all, unless that has happened since the get started, or nothing can have changed them.
  void VerifyPieces();
  // Returns whether the open entry has failed a check in any process. Requires that the value is
  // not busy.
  bool IsDamaged() const;
  // Keeps all later gets from using the entry.
  void InvalidateEntry();
  // Requires that it is not damaged. Delays the eviction and the expiry of the open entry.
  void RecordHit();

 private:
  bool IsUsable(const PinnedEntry& entry) const;
  TimePoint GetExpiryTime() const;
  void MarkOwnPiece(size_t index, uint64_t checksum);
  std::optional<PinnedEntry> OpenWritableEntry();

  const ClientContext context_;
  HostCache& cache_;
  const Record record_;
  const PieceLayout layout_;
  const EntryName name_;
  const TimePoint start_time_;
  const bool is_destination_private_;
  bool accepts_mapping_;
  const std::function<void()> on_idle_;
  mutable VersionSlot* slot_ = nullptr;
  Claim claim_;
  TimePoint renewal_time_;
  bool has_failed_to_publish_ = false;
  std::optional<MutableByteSpan> destination_;
  std::vector<uint64_t> own_checksums_;  // By piece. 0 if the destination lacks it.
  size_t own_piece_count_ = 0;
  uint64_t verified_stamp_ = 0;  // Set by VerifyPieces.
  std::optional<EntryReader> reader_;
  std::optional<EntryWriter> writer_;
};

}  // namespace stripecache
