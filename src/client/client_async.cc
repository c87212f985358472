// The asynchronous methods of Client, on which the blocking ones are built.
#include <algorithm>

#include "client/listing/list_operation.h"
#include "client/read/get_operation.h"
#include "client/read/inspect_operation.h"
#include "client/read/private_read_call.h"
#include "client/read/range_read_call.h"
#include "client/runtime/call_runner.h"
#include "client/write/delete_prefix_operation.h"
#include "client/write/write_call.h"
#include "common/text.h"
#include "stripecache/client.h"

namespace stripecache {
namespace {

Status ValidatePrefix(std::string_view prefix) {
  return prefix.empty() ? Status() : ValidateKey(prefix);
}

template <typename Destination>
Call StartRead(CallRunner& runner, std::string_view key, Destination destination,
               Callback<Result<ObjectInfo>> on_done) {
  return runner.StartOperation<GetOperation>(
      ValidateKey(key),
      [on_done = std::move(on_done)](Result<Value> value) {
        value.IsOk() ? on_done(std::move(value->info)) : on_done(value.GetStatus());
      },
      std::string(key), std::move(destination));
}

// Runs `start_call(index, callback)` for each index, and collects the outcomes.
template <typename Outcome, typename StartCall>
Call StartBatch(CallRunner& runner, size_t call_count, const StartCall& start_call,
                Callback<std::vector<Outcome>> on_done) {
  if (call_count == 0) {
    runner.PostCallback([on_done = std::move(on_done)] { on_done({}); });
    return {};
  }
  struct Batch {
    std::vector<Outcome> outcomes;
    std::atomic<size_t> remaining_count;
    Callback<std::vector<Outcome>> on_done;
  };
  const std::shared_ptr<Batch> batch(
      new Batch{std::vector<Outcome>(call_count, Status()), call_count, std::move(on_done)});
  auto calls = std::make_shared<std::vector<Call>>();
  for (size_t index = 0; index < call_count; ++index) {
    const auto record_outcome = [batch, index](Outcome outcome) {
      batch->outcomes[index] = std::move(outcome);
      if (--batch->remaining_count == 0) batch->on_done(std::move(batch->outcomes));
    };
    calls->push_back(
        CallRunner::StartBatchElement(index, [&] { return start_call(index, record_outcome); }));
  }
  return Call([calls] { std::ranges::for_each(*calls, &Call::Cancel); });
}

}  // namespace

Call Client::SetAsync(std::string_view key, ByteSpan value, const SetOptions& options,
                      Callback<Status> on_done) const {
  return SetPartsAsync(key, {&value, 1}, options, std::move(on_done));
}

Call Client::SetPartsAsync(std::string_view key, std::span<const ByteSpan> parts,
                           const SetOptions& options, Callback<Status> on_done) const {
  return StartWrite(*runner_, {std::string(key), Segments(parts.begin(), parts.end()), options},
                    std::move(on_done));
}

Call Client::SetManyAsync(std::span<const SetEntry> entries,
                          Callback<std::vector<Status>> on_done) const {
  const auto start_call = [&](size_t index, Callback<Status> callback) {
    const SetEntry& entry = entries[index];
    return SetPartsAsync(entry.key, entry.parts, entry.options, std::move(callback));
  };
  return StartBatch(*runner_, entries.size(), start_call, std::move(on_done));
}

Call Client::DeleteAsync(std::string_view key, Callback<Status> on_done) const {
  return StartWrite(*runner_, {std::string(key)}, std::move(on_done));
}

Call Client::GetAsync(std::string_view key, Callback<Result<Value>> on_done) const {
  return StartPrivateRead(*runner_, key, {}, std::move(on_done));
}

Call StartPrivateRead(CallRunner& runner, std::string_view key, PrivateBuffer buffer,
                      Callback<Result<Value>> on_done) {
  return runner.StartOperation<GetOperation>(ValidateKey(key), std::move(on_done), std::string(key),
                                             std::move(buffer));
}

Call Client::GetIntoAsync(std::string_view key, MutableByteSpan buffer,
                          Callback<Result<ObjectInfo>> on_done) const {
  return StartRead(*runner_, key, ReadOptions{[buffer](const Record&) { return buffer; }},
                   std::move(on_done));
}

Call Client::GetWithAllocatorAsync(std::string_view key, AsyncBufferAllocator allocator,
                                   Callback<Result<ObjectInfo>> on_done) const {
  return StartRead(*runner_, key, std::move(allocator), std::move(on_done));
}

Call Client::GetManyAsync(std::span<const std::string> keys,
                          Callback<std::vector<Result<Value>>> on_done) const {
  return StartPrivateReads(*runner_, keys, std::vector<PrivateBuffer>(keys.size()),
                           std::move(on_done));
}

Call StartPrivateReads(CallRunner& runner, std::span<const std::string> keys,
                       const std::vector<PrivateBuffer>& buffers,
                       Callback<std::vector<Result<Value>>> on_done) {
  const auto start_call = [&](size_t index, Callback<Result<Value>> callback) {
    return StartPrivateRead(runner, keys[index], buffers[index], std::move(callback));
  };
  return StartBatch(runner, keys.size(), start_call, std::move(on_done));
}

Call Client::GetManyWithAllocatorsAsync(std::span<const GetEntry> entries,
                                        Callback<std::vector<Result<ObjectInfo>>> on_done) const {
  const auto start_call = [&](size_t index, Callback<Result<ObjectInfo>> callback) {
    return GetWithAllocatorAsync(entries[index].key, entries[index].allocator, std::move(callback));
  };
  return StartBatch(*runner_, entries.size(), start_call, std::move(on_done));
}

Call Client::GetRangesAsync(std::string_view key, std::span<const ValueRange> ranges,
                            std::string_view version, Callback<Result<ObjectInfo>> on_done) const {
  return StartRangeRead(*runner_, key, ranges, version, ScratchAllocator(), std::move(on_done));
}

Call StartRangeRead(CallRunner& runner, std::string_view key, std::span<const ValueRange> ranges,
                    std::string_view version, ScratchAllocator scratch_allocator,
                    Callback<Result<ObjectInfo>> on_done) {
  const Status conflict =
      version.empty() ? Status()
                      : MakeError(StatusCode::kConflict, "version {} of {} was replaced or removed",
                                  QuoteText(version), QuoteText(key));
  ReadOptions options{.scratch_allocator = std::move(scratch_allocator)};
  options.select_ranges =
      [value_ranges = std::vector(ranges.begin(), ranges.end()), conflict,
       version = std::string(version)](const Record& record) -> Result<std::vector<ValueRange>> {
    if (!version.empty() && version != FormatVersion(record.version)) return conflict;
    return value_ranges;
  };
  return StartRead(runner, key, std::move(options),
                   [conflict, on_done = std::move(on_done)](Result<ObjectInfo> info) {
                     // A lost version is still the current one, and returns with its holders.
                     if (info.GetCode() == StatusCode::kMiss && !conflict.IsOk() &&
                         info.GetStatus().GetMessage() != GetRecordKindName(RecordKind::kLost)) {
                       info = conflict;
                     }
                     on_done(std::move(info));
                   });
}

Call Client::StatAsync(std::string_view key, Callback<Result<ObjectInfo>> on_done) const {
  return StartRead(*runner_, key, ReadOptions(), std::move(on_done));
}

Call Client::InspectAsync(std::string_view key, Callback<Result<Inspection>> on_done) const {
  return runner_->StartOperation<InspectOperation>(ValidateKey(key), std::move(on_done),
                                                   std::string(key));
}

Call Client::ScanKeysAsync(std::string_view prefix, uint32_t cursor, uint32_t group_count,
                           Callback<Result<KeyPage>> on_done) const {
  return runner_->StartOperation<ScanOperation>(
      group_count == 0 ? Status(StatusCode::kInvalidArgument, "group_count must be positive")
                       : ValidatePrefix(prefix),
      std::move(on_done), std::string(prefix), cursor,
      cursor + std::min(group_count, UINT32_MAX - cursor));
}

Call Client::ListKeysAsync(std::string_view prefix,
                           Callback<Result<std::vector<std::string>>> on_done) const {
  return runner_->StartOperation<ListOperation>(ValidatePrefix(prefix), std::move(on_done),
                                                std::string(prefix));
}

Call Client::ListAsync(const ListQuery& query, Callback<Result<ListPage>> on_done) const {
  const ListOptions options{query.prefix, ListScope::kValues, query.start_after, query.limit,
                            query.delimiter};
  return runner_->StartOperation<ListPageOperation>(ValidateListOptions(options),
                                                    std::move(on_done), options);
}

Call Client::DeletePrefixAsync(std::string_view prefix, Callback<Result<uint64_t>> on_done) const {
  return runner_->StartOperation<DeletePrefixOperation>(ValidatePrefix(prefix), std::move(on_done),
                                                        std::string(prefix));
}

}  // namespace stripecache
