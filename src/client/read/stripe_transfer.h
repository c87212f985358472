// Requests the blocks of one stripe as the scheduler grants them, and replaces late requests.
#pragma once

#include <array>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/read/block_plan.h"
#include "client/read/chunk_sources.h"
#include "client/read/phase_tracer.h"
#include "client/read/stripe_assembler.h"
#include "client/runtime/operation.h"
#include "client/runtime/straggler_detector.h"
#include "client/scheduling/link_scheduler.h"
#include "protocol/chunk_sink.h"

namespace stripecache {

// Destroying it cancels its requests, and ends all access to the destinations.
class StripeTransfer final : public ScheduledTransfer {
 public:
  struct Options {
    GroupIndex group = 0;
    const std::string& key;  // Must outlive the transfer.
    Stripe stripe;
    PhaseTracer& tracer;            // Must outlive the transfer.
    uint64_t arrival_position = 0;  // See ScheduledTransfer.
    uint32_t reader_id = 0;         // See ReadRequest.
    bool is_whole_value = true;
    ScratchAllocator scratch_allocator;
    RangeCallback on_range_final;
    std::function<void()> on_expected_chunks_late;
    // Runs when the transfer has ended or lacks sources, but never inside one of its methods. It
    // may destroy the transfer.
    std::function<void()> on_change;
  };

  StripeTransfer(OperationBase& owner, Options options);
  ~StripeTransfer() override;

  const Stripe& GetStripe() const { return options_.stripe; }

  // Call once. `ranges` are within the value. Until then the transfer accepts only prefixes.
  // See StripeAssembler::SetRanges for `populates_pages`.
  void SetRanges(std::vector<ValueRange> ranges, bool populates_pages);
  bool HasRanges() const { return assembler_.HasRanges(); }

  // Records that `holder` can supply chunk `chunk_index`.
  void AddHolder(int chunk_index, const Member& holder) { sources_.AddHolder(chunk_index, holder); }
  // The same for the replicas to which its `reply` redirects the read, if any.
  void AddReplicas(int chunk_index, const Member& holder, const ReadReply& reply) {
    sources_.AddReplicas(chunk_index, holder, reply);
  }
  // Names the chunks whose probable holders were asked at `request_time`, and have yet to answer.
  // The transfer replaces them only once they are late.
  void SetExpectedChunks(ChunkMask chunks, TimePoint request_time);
  // Takes over `call` and its `trace`. Its reply carries the start of a chunk. Does nothing if that
  // is not needed.
  PayloadReceiver AcceptPrefix(int chunk_index, const Member& holder, Handle& call,
                               TracedRequest& trace, TimePoint request_time,
                               std::vector<uint64_t> block_checksums, uint64_t payload_size);
  // Takes the steps that the preceding calls allow.
  void ContinueTransfer();

  // Returns the result once the transfer has ended.
  const std::optional<Status>& GetResult() const { return result_; }
  bool HasEnoughSources() const;
  // Returns false if the transfer reads the whole stripe, and would lack sources without any one of
  // its holders. Of the expected chunks, only `timely_chunks` count.
  bool HasSpareSource(ChunkMask timely_chunks) const;
  // Returns a number that changes as bytes arrive, for this transfer or for those ahead of it.
  uint64_t GetProgress() const;

 private:
  struct Request {
    Request(ClientContext context, size_t source_index, TimePoint request_time)
        : source_index(source_index),
          request_time(request_time),
          progress_time(request_time),
          grant(context.state.scheduler) {}

    const size_t source_index;
    const TimePoint request_time;
    TimePoint progress_time;  // Of the latest bytes.
    BlockRun run;             // The blocks that have not been verified yet.
    uint64_t size_bytes = 0;
    uint64_t received_bytes = 0;
    OmittedBytes omitted;    // Not part of size_bytes.
    uint32_t first_row = 0;  // Of the whole request.
    // A late request continues, but neither the plan nor the window counts on it.
    bool is_late = false;
    LinkScheduler::Grant grant;
    std::shared_ptr<ChunkSink> sink;
    Handle call;
    TracedRequest trace;
  };
  using RequestIterator = std::list<Request>::iterator;

  uint64_t GetUnrequestedBytes() const override;
  bool SendNextRequest(uint64_t max_bytes) override;

  // Like BlockPlan::ChooseRun, within the limit of the scratch allocator.
  std::optional<BlockRun> ChooseRun(const ChunkAvailability& availability, uint32_t max_row_count);
  void AdvanceRowWindow();
  ChunkId GetChunkId(int chunk_index) const;
  ChunkAvailability GetAvailability() const;
  RequestIterator AddRequest(size_t source_index, const BlockRun& run, TimePoint request_time);
  PayloadReceiver HandleReply(RequestIterator request, ResponseBase& response,
                              ReadChunkReply reply);
  PayloadReceiver ReceivePayload(RequestIterator request);
  void HandleProgress(RequestIterator request, std::optional<Status> final_status);
  void FailRequest(RequestIterator request, Status status);
  void RemoveRequest(RequestIterator request);
  // Cancels the requests that could still write to the blocks of `chunks` in the given rows.
  void CancelRequests(ChunkMask chunks, uint32_t first_row, uint32_t end_row);
  void HandleAssemblerEvent(const Status& status);
  void DecodeRows(uint32_t first_row, uint32_t end_row);
  void RecordError(const Status& status);
  bool LacksCheckChunk() const;
  // Tells the holders of the unrequested blocks of a range read to keep their chunks.
  void RegisterWithHolders();
  void ContinueAndNotify();
  void TracePhase();

  // Defined in stripe_transfer_spread.cc.
  // Returns whether parity holders take a share of the blocks although no holder is late.
  bool SpreadsOverParity() const;
  ChunkMask FindLaggingChunks() const;
  std::optional<BlockRun> ChooseLeastBusyHolder(const ChunkAvailability& availability,
                                                uint32_t max_row_count);

  // Defined in stripe_transfer_lateness.cc.
  static Duration FindMedian(absl::InlinedVector<Duration, kMaxChunkCount> durations);
  bool IsOvertaken(const Request& request);
  Duration GetSilenceMargin() const;
  TimePoint GetLastActivityTime(const Request& request);
  Duration GetReplicaMargin(const Request& request) const;
  TimePoint GetDeadline(const Request& request, Duration margin);
  void RecordCompletion(const Request& request);
  void DetectLateRequests();
  void MarkLate(Request& request);
  void ProbeLink(ChunkMask overdue_chunks);

  OperationBase& owner_;
  const ClientContext context_;
  Environment& environment_;
  LinkScheduler& scheduler_;
  const Options options_;
  const uint64_t chunk_size_;
  ChunkSources sources_;
  BlockPlan plan_;
  StripeAssembler assembler_;
  std::list<Request> requests_;
  std::optional<Status> result_;
  uint64_t received_bytes_ = 0;
  // GetProgress adds up the bytes that other transfers receive while this one is in the queue.
  mutable uint64_t awaited_bytes_ = 0;
  mutable uint64_t sampled_position_ = scheduler_.GetDeliveredBytes();
  uint32_t writable_row_count_ = 0;  // As of the latest HandleAssemblerEvent.
  // With a scratch limit, once decoding is necessary: no later row is requested until all earlier
  // ones are complete and decoded.
  std::optional<uint32_t> window_end_row_;
  bool has_decoded_ = false;
  ChunkMask unregistered_chunks_ = 0;
  TimePoint next_registration_time_;

  ChunkMask expected_chunks_ = 0;
  TimePoint expectation_time_;
  // The durations of the latest requests that completed in time, each for one block.
  absl::InlinedVector<Duration, kMaxChunkCount> block_durations_;
  // For each chunk, that of its latest such request as a whole, or 0.
  std::array<Duration, kMaxChunkCount> request_durations_{};
  // Chunks with a failed or late request to a holder since their last verified block.
  ChunkMask failing_chunks_ = 0;
  std::optional<TimePoint> shortage_start_time_;  // Since when the sources have not sufficed.
  // Bytes from the other holders do not postpone a check.
  StragglerDetector stragglers_{environment_, context_.timeout / 4, [] { return 0; },
                                [this] { DetectLateRequests(); }};
  TimePoint probe_time_;
  int unanswered_probe_count_ = 0;
  std::vector<Handle> probes_;
};

}  // namespace stripecache
