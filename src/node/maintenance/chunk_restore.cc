#include "node/maintenance/chunk_restore.h"

#include <algorithm>
#include <array>
#include <bitset>

#include "node/membership/group_table.h"
#include "node/node_options.h"
#include "node/store/object_store.h"
#include "protocol/relay_messages.h"

namespace stripecache {
namespace {

// Limits the time of one window, in multiples of call_timeout, while its holders keep sending.
constexpr int kMaxSilenceCheckCount = 30;

}  // namespace

bool StoreRestoredChunk(NodeContext& context, GroupIndex group, const RestoreTask& task,
                        const std::shared_ptr<ChunkBuffer>& buffer) {
  // A chunk that no record names would be garbage, and a node that left the group would keep it.
  const Record record = context.store.GetRecord(group, task.key);
  if (!context.groups.IsVoter(group) || !record.IsValue() || record.stripe != task.stripe) {
    context.environment.CountEvent("repair.superseded");
    return false;
  }
  const Status status =
      context.chunks.InsertChunk(group, task.key, record.version, {record.stripe.id, task.index},
                                 buffer, /*is_restored=*/true);
  if (!status.IsOk()) context.environment.CountEvent("repair.insert_failed");
  return status.IsOk();
}

ChunkRestore::ChunkRestore(NodeContext& context, RouteTable& routes, GroupIndex group,
                           RestoreTask task, BufferMap buffers, Callbacks callbacks)
    : context_(context),
      routes_(routes),
      group_(group),
      task_(std::move(task)),
      callbacks_(std::move(callbacks)),
      buffers_(std::move(buffers)) {
  const Stripe& stripe = task_.stripe;
  std::bitset<kMaxChunkCount> is_source;
  for (const ChunkHolder& holder : task_.holders) {
    sources_.push_back({{stripe.id, holder.index}});
    is_source.set(holder.index);
  }
  for (int index = 0; index < stripe.GetChunkCount() && !is_source[task_.index]; ++index) {
    if (buffers_.contains(index) || (index < stripe.data_chunk_count && !is_source[index])) {
      decoded_.push_back({{stripe.id, static_cast<uint8_t>(index)}});
    }
  }
  ScheduleWindow();
}

void ChunkRestore::ScheduleWindow() {
  const Duration delay = callbacks_.reserve_reads(offset_ == 0 ? sources_.size() : 0,
                                                  sources_.size() * GetWindowSize());
  timer_ = context_.environment.StartTimer(offset_ == 0 ? 0s : delay, [this] { ReadWindow(); });
}

void ChunkRestore::ReadWindow() {
  const uint64_t size = GetWindowSize();
  const auto assign_window = [&](Column& column) {
    if (const auto buffer = buffers_.find(column.id.index); buffer != buffers_.end()) {
      column.window = SliceSegments(buffer->second->segments, offset_, size);
    } else {
      column.scratch.resize(size);
      column.window = {MutableByteSpan(column.scratch)};
    }
  };
  std::for_each(sources_.begin(), sources_.end(), assign_window);
  std::for_each(decoded_.begin(), decoded_.end(), assign_window);

  for (size_t index = 0; index < sources_.size(); ++index) {
    Column& source = sources_[index];
    source.is_pending = true;
    source.route = routes_.ChooseRoute(task_.holders[index].address);
    source.call = StartRoutedCall(
        context_.environment, source.route.destination, source.route.relay,
        ReadChunkRequest{group_, task_.key, source.id, offset_, size, /*is_background=*/true},
        std::bind_front(&ChunkRestore::HandleReadReply, this, index));
  }
  ScheduleSilenceCheck(kMaxSilenceCheckCount);
}

// On a saturated link, a window can take longer than call_timeout in every attempt.
void ChunkRestore::ScheduleSilenceCheck(int check_count) {
  const TimePoint start_time = context_.environment.GetTime();
  timer_ = context_.environment.StartTimer(context_.options.maintenance.call_timeout, [=, this] {
    std::vector<Address> silent_holders;
    for (const Column& source : sources_) {
      const auto& [address, relay] = source.route;
      const TimePoint receive_time =
          context_.environment.GetLastReceiveTime(relay.value_or(address));
      if (!source.is_pending || (check_count > 1 && receive_time > start_time)) continue;
      routes_.RecordFailure(source.route);
      silent_holders.push_back(address);
    }
    if (silent_holders.empty()) return ScheduleSilenceCheck(check_count - 1);
    FinishRestore("repair.read_timeout", silent_holders);
  });
}

PayloadReceiver ChunkRestore::HandleReadReply(size_t source_index,
                                              Response<ReadChunkRequest> response) {
  Column& source = sources_[source_index];
  if (offset_ == 0) source.block_checksums = std::move(response.reply.block_checksums);
  if (response.status.IsOk() &&
      (response.payload_size != GetWindowSize() ||
       source.block_checksums.size() != GetBlockCount(task_.stripe.GetChunkSize()))) {
    FinishRestore("repair.wrong_chunk_size");
    return {};
  }
  if (!response.status.IsOk()) {
    HandleWindowReceived(source_index, response.status);
    return {};
  }
  const auto checksums = std::span(source.block_checksums)
                             .subspan(offset_ / kBlockBytes, GetBlockCount(GetWindowSize()));
  source.sink = std::make_shared<ChunkSink>(
      source.id, source.window, std::vector(checksums.begin(), checksums.end()), offset_);
  return {source.sink, std::bind_front(&ChunkRestore::HandleWindowReceived, this, source_index)};
}

void ChunkRestore::HandleWindowReceived(size_t source_index, const Status& status) {
  Column& source = sources_[source_index];
  const Address& address = task_.holders[source_index].address;
  if (status.GetCode() == StatusCode::kNotFound) return FinishRestore("repair.source_not_found");
  if (!status.IsOk()) {
    routes_.RecordFailure(source.route);
    return FinishRestore("repair.read_failed", {address});
  }

  routes_.RecordSuccess(source.route);
  if (source.route.relay) context_.environment.CountEvent("repair.relayed_read");
  context_.environment.AddToCounter("repair.read_bytes", GetWindowSize());
  if (!source.sink->IsComplete()) {
    SendNotice(context_.environment, address, CorruptChunkNotice{group_, task_.key, source.id});
    return FinishRestore("repair.corrupt_source");
  }
  source.is_pending = false;
  if (std::any_of(sources_.begin(), sources_.end(), std::mem_fn(&Column::is_pending))) return;

  if (!decoded_.empty()) DecodeWindow();
  offset_ += GetWindowSize();
  if (GetWindowSize() == 0) return StoreChunk();
  ScheduleWindow();
}

void ChunkRestore::DecodeWindow() {
  std::vector<SourceChunk> sources;
  std::vector<TargetChunk> targets;
  for (const Column& column : sources_) {
    sources.push_back({column.id.index, AsConstSegments(column.window)});
  }
  for (const Column& column : decoded_) targets.push_back({column.id.index, column.window});
  ChunkReconstructor(std::move(sources), std::move(targets)).ReconstructRange(0, GetWindowSize());
  for (Column& column : decoded_) {
    for (const uint64_t checksum : ComputeWindowChecksums(column)) {
      column.block_checksums.push_back(checksum);
    }
  }
}

void ChunkRestore::StoreChunk() {
  const bool is_copy = decoded_.empty();
  if (!is_copy && !MatchesObjectChecksum()) return FinishRestore("repair.wrong_object_checksum");
  for (Column& column : is_copy ? sources_ : decoded_) {
    if (const auto buffer = buffers_.find(column.id.index); buffer != buffers_.end())
      buffer->second->block_checksums = std::move(column.block_checksums);
  }
  if (!StoreRestoredChunk(context_, group_, task_, buffers_.at(task_.index)))
    return std::exchange(callbacks_.on_done, nullptr)({});
  for (const ChunkHolder& receiver : task_.other_receivers) {
    if (const auto buffer = buffers_.find(receiver.index); buffer != buffers_.end())
      callbacks_.on_decoded(task_, receiver, buffer->second);
  }
  if (callbacks_.on_stored) callbacks_.on_stored();
  context_.environment.AddToCounter(is_copy ? "repair.copied_bytes" : "repair.decoded_bytes",
                                    task_.stripe.GetChunkSize());
  FinishRestore(is_copy ? "repair.copied_chunk" : "repair.decoded_chunk");
}

bool ChunkRestore::MatchesObjectChecksum() const {
  std::array<std::span<const uint64_t>, kMaxChunkCount> block_checksums;
  for (const Column& column : sources_) block_checksums[column.id.index] = column.block_checksums;
  for (const Column& column : decoded_) block_checksums[column.id.index] = column.block_checksums;
  uint64_t checksum = 0;
  for (int index = 0; index < task_.stripe.data_chunk_count; ++index) {
    checksum = ExtendObjectChecksum(checksum, block_checksums[index]);
  }
  return checksum == task_.stripe.checksum;
}

std::vector<uint64_t> ChunkRestore::ComputeWindowChecksums(const Column& column) const {
  std::vector<uint64_t> checksums;
  for (uint64_t start = 0; start < GetWindowSize(); start += kBlockBytes) {
    uint64_t checksum = GetChecksumSeed(column.id, offset_ + start);
    for (const MutableByteSpan segment : SliceSegments(column.window, start, kBlockBytes)) {
      checksum = ExtendChecksum(checksum, segment);
    }
    checksums.push_back(checksum);
  }
  return checksums;
}

uint64_t ChunkRestore::GetWindowSize() const {
  return std::min(kWindowBytes, task_.stripe.GetChunkSize() - offset_);
}

void ChunkRestore::FinishRestore(std::string_view event,
                                 const std::vector<Address>& failed_holders) {
  context_.environment.CountEvent(event);
  std::exchange(callbacks_.on_done, nullptr)(failed_holders);
}

}  // namespace stripecache
