// Reads a value, or ranges of it, through the host cache.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "client/host_cache/key_tracker.h"
#include "client/host_cache/shared_value.h"
#include "client/read/value_read_operation.h"

namespace stripecache {

// What the caller of a get of a whole value allows.
struct ResultOptions {
  // Only the library can write to the buffer from allocate_buffer until the get ends.
  bool is_buffer_private = false;
  // Returns whether a mapping may replace that buffer. Null means never.
  std::function<bool(const Record&)> accepts_mapping;
};

// Like ValueReadOperation. Its record always comes from a quorum that it has asked itself, so the
// cache supplies only the bytes of an immutable version, and is never invalidated.
//
// The get that holds the version's claim is the fetcher: it reads from the nodes into its own
// buffer. The others follow its entry. If the claim ends early, one of them reads the missing
// pieces.
class CachedReadOperation final : public CompositeOperation<Result<ReadOutcome>> {
 public:
  CachedReadOperation(ClientContext context, std::string key, ReadOptions options = {},
                      ResultOptions result_options = {})
      : CompositeOperation(context),
        key_(std::move(key)),
        options_(std::move(options)),
        result_options_(std::move(result_options)) {}

  void Abort(const Status& cause) override { FinishRead(cause); }
  bool IsClusterReplaced() const override { return is_cluster_replaced_; }
  void RetryAllocation();
  // After a hit: the value, unless it is in the buffer from allocate_buffer.
  const std::optional<Buffer>& GetMapping() const { return mapping_; }
  // Whether the read has succeeded without a transfer of its own.
  bool IsHostCacheHit() const { return is_host_cache_hit_; }

 private:
  bool IsWholeValue() const { return options_.allocate_buffer != nullptr; }
  void StartSteps() override;
  void StartRead(ReadOptions options);
  // Reads as the caller has asked, unless the cache has the version or is about to.
  void StartFirstRead();
  // Reads these pieces of the present version. With none, it only certifies a record.
  void StartContinuation(std::vector<ValueRange> ranges);
  // Reads again without the cache.
  void BypassCache();
  void SelectValue(const Record& record);
  // Returns the bytes of the caller's ranges if they are a large part of the value, and otherwise
  // 0.
  uint64_t CountLargeRangeBytes(const Record& record) const;
  // Counts this range read, and returns whether it should first bring the whole value into the
  // cache.
  bool ChoosePrefetch();
  void StartPrefetch();
  // Returns whether the bytes of `record` can be expected from the cache. If not, tries to claim
  // it.
  bool ChooseCache(const Record& record);
  Result<MutableByteSpan> GetDestination();
  void HandleOutcome(Result<ReadOutcome> outcome);

  void ScheduleRenewal();
  void RenewClaim();

  // Takes every step that the entry and the claim allow.
  void AdvanceState();
  void ReadCompleteEntry();
  // Returns whether the get has ended or is waiting. The operation may then be gone.
  bool CopyPieces(bool is_complete);
  void ScheduleCheck(const PinnedEntry* entry);
  void TakeOverTransfer();
  void HandleDamage();
  void FinishFromCache();
  void EndCachePhase();
  void FinishRead(Result<ReadOutcome> outcome);

  const std::string key_;
  const ReadOptions options_;
  const ResultOptions result_options_;
  HostCache* cache_ = nullptr;
  TimePoint start_time_;
  int read_count_ = 0;
  bool has_counted_hit_ = false;  // On the nodes.
  bool is_cluster_replaced_ = false;
  bool is_hinted_ = false;
  bool may_follow_ = true;
  bool has_followed_ = false;
  std::optional<KeyTracker> key_tracker_;
  std::optional<SharedValue> value_;  // Unset if the version is not cacheable.

  // These describe the latest read.
  bool is_continuation_ = false;
  bool has_transferred_ = false;
  std::optional<ReadOutcome> outcome_;  // Set when it has certified a value.
  bool is_reading_entry_ = false;

  // Of the transfer, whoever makes it.
  uint64_t progress_ = 0;
  TimePoint progress_time_;
  Handle timer_;
  std::optional<Buffer> mapping_;
  bool has_prefetched_ = false;
  bool is_host_cache_hit_ = false;
  PhaseTrace trace_;                       // Of the reads that have ended.
  std::optional<TimePoint> outcome_time_;  // Since when no read has been running.
  bool may_prefetch_ = true;
  Buffer prefetch_buffer_;
  std::unique_ptr<CachedReadOperation> prefetch_;
  std::optional<ValueReadOperation> read_;  // Reports pieces to value_.
};

}  // namespace stripecache
