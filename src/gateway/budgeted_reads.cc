#include "gateway/budgeted_reads.h"

#include "client/read/range_read_call.h"
#include "gateway/request_parser.h"

namespace stripecache {
namespace {

// The client reads whole blocks at both ends of a range, of the chunks and of the compressed value.
constexpr uint64_t kPartialBlockBytes = 512 * kKiB;
constexpr uint64_t kMinWorkingIncrementBytes = 4 * kMiB;

// Returns the client's memory for the compressed bytes of a get, and for the parity that replaces
// failed or late holders. The parity leaves a quarter of `budget` to queued requests and to the
// pieces of slow replies, so it does not make a value too large.
uint64_t ComputeGetWorkingBytes(const BufferBudget& budget, const ObjectInfo& info,
                                bool includes_parity) {
  if (info.size_bytes <= kSmallRequestBytes) return 0;
  const uint64_t stored_bytes = info.stored_size_bytes;
  const uint64_t compressed_bytes =
      stored_bytes < info.size_bytes ? ComputeBufferCapacity(stored_bytes) : 0;
  if (!includes_parity) return compressed_bytes;
  const uint64_t parity_bytes = stored_bytes / info.data_chunk_count *
                                std::min(info.parity_chunk_count, info.data_chunk_count);
  const uint64_t max_working_bytes =
      budget.GetMaxWorkingBytes(info.size_bytes + budget.GetLimitBytes() / 4);
  return std::max(compressed_bytes, std::min(compressed_bytes + parity_bytes, max_working_bytes));
}

}  // namespace

Result<ObjectInfo> ReadRange(GatewayContext& gateway, BudgetAccount& account, std::string_view key,
                             uint64_t size_bytes, ValueReply& value) {
  CallRunner& runner = gateway.client.GetCallRunner();
  const Duration timeout = gateway.options.stall_timeout;
  const uint64_t max_working_bytes = gateway.budget.GetMaxWorkingBytes(size_bytes);
  uint64_t working_bytes = size_bytes + kPartialBlockBytes;
  for (;;) {
    value.buffer = {};
    ASSIGN_OR_RETURN(value.buffer, account.AllocateBuffer(size_bytes, working_bytes, timeout));
    ASSIGN_OR_RETURN(const auto working_memory,
                     account.ReserveWorkingMemory(working_bytes, timeout));
    const ValueRange range{value.offset, value.buffer.bytes};
    auto info = runner.RunCall<Result<ObjectInfo>>(
        [&](const auto& on_done, CallWaiter&) {
          return StartRangeRead(runner, key, {&range, 1}, value.version,
                                ScratchAllocator(working_bytes), on_done);
        },
        LoopChoice::kAnyLoop);
    if (info.GetCode() != StatusCode::kOverloaded) return info;
    if (working_bytes >= max_working_bytes) {
      return MakeError(StatusCode::kOverloaded,
                       "a range of {} bytes exceeds the gateway's --memory: {}", size_bytes,
                       info.GetStatus().GetMessage());
    }
    working_bytes = std::min(working_bytes + std::max(kMinWorkingIncrementBytes, working_bytes / 4),
                             max_working_bytes);
  }
}

Result<MutableByteSpan> ProvideBuffer(BudgetAccount& account, GetMemory& memory,
                                      const ObjectInfo& info, Duration timeout,
                                      bool includes_parity) {
  const uint64_t size_bytes = info.size_bytes;
  const uint64_t working_bytes = ComputeGetWorkingBytes(account.GetBudget(), info, includes_parity);
  if (memory.buffer.bytes.size() < size_bytes) {
    memory = {};
    ASSIGN_OR_RETURN(memory.buffer, account.AllocateBuffer(size_bytes, working_bytes, timeout));
  }
  if (memory.working_bytes < working_bytes) {
    memory = {std::move(memory.buffer)};
    ASSIGN_OR_RETURN(memory.working_memory, account.ReserveWorkingMemory(working_bytes, timeout));
    memory.working_bytes = working_bytes;
  }
  return memory.buffer.bytes;
}

}  // namespace stripecache
