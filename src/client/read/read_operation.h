// The state machine of get, range reads, stat and inspect.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "client/read/loss_detector.h"
#include "client/read/record_quorum.h"
#include "client/read/stripe_transfer.h"
#include "client/runtime/operation.h"

namespace stripecache {

struct ReadOutcome {
  // A tombstone is a miss. It has kind kLost and the value's version if too few chunks remain.
  Record record;
  // With ReadOptions::locate_chunks: the chunks of the record's stripe on the nodes that answered.
  std::vector<HeldChunk> chunks;
  PhaseTrace trace;
  // For a miss. Its kind is the reason. Its age is 0 if no member remembers it.
  Removal removal{.kind = record.kind};
};

// What the reader's host has of a key, before the record is known.
struct CacheHint {
  std::optional<StripeId> stripe_id;  // Its holders attach no bytes.
  bool omits_prefix = false;          // No holder attaches bytes.
};

// Offsets and sizes are those of the stored bytes. Set at most one of allocate_buffer and
// select_ranges; with neither, only the record is read. That function runs again whenever the read
// moves to another version, and its earlier destinations are then no longer in use. Its error ends
// the read only if the record turns out to be the current one.
struct ReadOptions {
  // Returns the buffer for the whole value. kNotReady defers it until RetryAllocation.
  std::function<Result<MutableByteSpan>(const Record&)> allocate_buffer;
  bool locate_chunks = false;
  // Returns the ranges to read, in any order. They may overlap, but their destinations may not.
  // Those that pass the end of the value are truncated.
  std::function<Result<std::vector<ValueRange>>(const Record&)> select_ranges;
  // Reports each byte of the latest destinations once, in parts of at most one block and in no
  // particular order, when the read will not write it again. The read may still read it, and may
  // still fail or move to another version. Must not call or destroy the operation.
  RangeCallback on_range_final;
  // Limits the bytes that can arrive before allocate_buffer has returned, and so need a copy.
  uint64_t max_prefix_bytes = UINT64_MAX;
  // With allocate_buffer: the id of an earlier read that this one continues, or 0 for a new id.
  uint32_t reader_id = 0;
  // With a limit, which requires select_ranges, the read decodes only as many rows at a time as
  // fit. It fails with kOverloaded if it needs more memory.
  ScratchAllocator scratch_allocator;
  // Returns whether a hit is only the first read of a get, so that the nodes must not count it.
  std::function<bool()> is_continued;
  // Runs once, just before the first requests.
  std::function<CacheHint(ClusterId)> get_cache_hint;
  // Runs whenever the read moves to a value, before allocate_buffer or select_ranges. If it returns
  // true, neither runs, and the read only certifies the record. It still counts as an access.
  std::function<bool(const Record&)> skips_transfer;
};

// Returns an id for ReadRequest that is younger than those of all earlier calls.
uint32_t CreateReaderId(const ClientContext& context);

// Returns the bytes of `ranges` that are within a value of `value_bytes`.
uint64_t CountRangeBytes(std::span<const ValueRange> ranges, uint64_t value_bytes);

// Fails with kInvalidArgument, naming the required size.
Status ValidateBufferSize(ByteSpan buffer, uint64_t value_bytes);

// A line of steps: RecordQuorum selects the version, and StripeTransfer plans, requests and decodes
// its blocks. They overlap, so the transfer follows the highest version so far. Only a shortage of
// chunks leads back: to a newer version, or to LossDetector.
//
// Fails with kUnavailable, kUnauthenticated, kCorrupt, or the error of a function in ReadOptions.
class ReadOperation final : public Operation<Result<ReadOutcome>> {
 public:
  // Requires a valid key.
  ReadOperation(ClientContext context, std::string key, ReadOptions options = {})
      : Operation(context), key_(std::move(key)), options_(std::move(options)) {}
  ~ReadOperation() override { ReleaseTransfer(); }

  void Abort(const Status& cause) override { FinishRead(cause); }
  // Calls allocate_buffer again if it last returned kNotReady.
  void RetryAllocation();
  uint64_t GetTransferredBytes() const override;

 private:
  void StartRequests() override;

  PayloadReceiver HandleAnswer(const RecordQuorum::Answer& answer);
  // Takes every step that the replies so far allow.
  void AdvanceState();
  void FollowRecord(const Record& record);
  void StartTransfer();
  void CreateTransfer();
  void AssignDestinations();
  Result<std::vector<ValueRange>> GetDestinations(const Record& record) const;
  // Returns false if the transfer needs more chunks than the known holders can supply.
  bool ContinueTransfer();

  bool IsStripeLost();
  void FinishRead(Result<ReadOutcome> outcome);
  void ReleaseTransfer();

  const std::string key_;
  ReadOptions options_;
  GroupIndex group_ = 0;
  TimePoint start_time_;
  PhaseTracer tracer_;
  uint64_t arrival_position_ = 0;
  uint64_t prefix_bytes_ = 0;
  // For the prefixes whose replies have not started.
  LinkScheduler::Grant prefix_grant_{state_.scheduler};
  std::optional<RecordQuorum> quorum_;
  std::optional<Record> followed_record_;
  Status destination_status_;
  std::optional<StripeTransfer> transfer_;
  std::optional<LossDetector> loss_detector_;
};

}  // namespace stripecache
