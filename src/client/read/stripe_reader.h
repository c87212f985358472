// Collects enough chunks of one stripe to produce its value.
#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/runtime/idle_timer.h"
#include "client/runtime/operation.h"
#include "protocol/chunk_sink.h"

namespace stripecache {

// Data chunks arrive directly in the value's buffer. The value is complete when k chunks cover
// every offset, so the replacement of a stalled transfer starts where that transfer stopped.
class StripeReader {
 public:
  // `value` has stripe.size_bytes. `on_change` runs when a transfer completes, fails or stalls; it
  // may destroy the reader. `key` must outlive the reader.
  StripeReader(OperationBase& owner, GroupIndex group, const std::string& key, const Stripe& stripe,
               MutableByteSpan value, std::function<void()> on_change);

  const Stripe& GetStripe() const { return stripe_; }

  // Records that `holder`, and `replica` if present, can supply chunk `index`.
  void AddHolder(int index, const Member& holder, const std::optional<Address>& replica = {});
  // Returns whether `holder` has sent a corrupt chunk of this stripe more than once.
  bool IsCorruptHolder(const Member& holder) const;

  // Takes over `call`, whose reply carries the whole chunk `index`, unless that is not needed.
  PayloadReceiver AcceptChunk(int index, const Member& holder, Handle& call, TimePoint request_time,
                              std::vector<uint64_t> block_checksums, uint64_t payload_size);

  // Starts transfers until k chunks will cover every offset. Bit i of `expected_mask` says that
  // chunk i will probably arrive unrequested. Returns false if the known holders do not suffice.
  // `late_mask` has the chunks that were expected but are late.
  bool RequestMissingChunks(uint32_t expected_mask, uint32_t late_mask);

  bool IsComplete() const;
  uint64_t GetVerifiedBytes() const;

  // Cancels the transfers, decodes, and verifies the object checksum. Requires IsComplete().
  Status FinishValue();

 private:
  enum class State : uint8_t { kIdle, kActive, kStalled, kComplete };

  struct Source {
    Member holder;
    std::optional<Address> replica;

    bool operator==(const Source&) const = default;
    const Address& GetAddress() const { return replica ? *replica : holder.address; }
  };

  struct Chunk {
    State state = State::kIdle;
    absl::InlinedVector<Source, 1> untried_sources;
    Source source;   // Of the latest transfer.
    Buffer scratch;  // A parity chunk, or the padding of a data chunk.
    MutableSegments buffer;
    std::shared_ptr<ChunkSink> sink;
    uint64_t begin_offset = 0;  // Of the verified range.
    uint64_t request_offset = 0;
    TimePoint request_time;
    TimePoint progress_time;  // Of the latest bytes.
    Handle call;

    uint64_t GetEndOffset() const { return sink ? sink->GetVerifiedOffset() : begin_offset; }
    bool IsTransferring() const { return state == State::kActive || state == State::kStalled; }
  };

  ChunkId GetChunkId(int index) const { return {stripe_.id, static_cast<uint8_t>(index)}; }
  // Returns the first offset that fewer than k chunks cover, or chunk_size_. The chunks of
  // `assumed_mask` count as if they had arrived to their end.
  uint64_t FindUncoveredOffset(uint32_t assumed_mask) const;
  uint32_t GetStateMask(State state) const;
  std::optional<int> ChooseChunk(uint64_t offset, uint32_t expected_mask) const;
  void RequestChunk(int index, uint64_t offset);
  void StartTransfer(Chunk& chunk, const Source& source, TimePoint request_time);
  Status AllocateChunk(int index);
  PayloadReceiver ReceiveChunk(int index, std::vector<uint64_t> block_checksums,
                               uint64_t payload_size);
  void EndTransfer(int index, Status status);
  void CancelRedundantHedges();
  void ScheduleStragglerCheck();
  void DetectStragglers();

  OperationBase& owner_;
  Environment& environment_;
  ClientState& state_;
  const GroupIndex group_;
  const std::string& key_;
  const Stripe stripe_;
  const uint64_t chunk_size_;
  const MutableByteSpan value_;
  const std::function<void()> on_change_;
  std::vector<Chunk> chunks_;
  std::vector<Member> corrupt_senders_;
  uint32_t hedge_mask_ = 0;  // The chunks that were requested as replacements.
  IdleTimer straggler_timer_{environment_, [this] { return GetVerifiedBytes(); },
                             [this] { DetectStragglers(); }};
};

}  // namespace stripecache
