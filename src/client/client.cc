#include "stripecache/client.h"

#include <algorithm>

#include "client/read/list_operation.h"
#include "client/read/read_operation.h"
#include "client/runtime/session_pool.h"
#include "client/write/bulk_delete_operation.h"
#include "client/write/write_operation.h"

namespace stripecache {
namespace {

ObjectInfo DescribeObject(const Record& record) {
  RecordExtension extension = ParseRecordExtension(record.extension);
  return {.size_bytes = record.stripe.size_bytes,
          .version = FormatVersion(record.version),
          .data_chunk_count = record.stripe.data_chunk_count,
          .parity_chunk_count = record.stripe.parity_chunk_count,
          .content_type = std::move(extension.content_type),
          .creation_time = WallTime(extension.creation_time),
          .time_to_live = record.time_to_live,
          .recompute_cost = extension.recompute_cost};
}

Result<ReadOutcome> RunRead(SessionPool& pool, std::string_view key, ReadOptions options) {
  RETURN_IF_ERROR(ValidateKey(key));
  return pool.RunOperation<ReadOperation>(std::string(key), std::move(options));
}

Result<ObjectInfo> ReadObject(SessionPool& pool, std::string_view key, ReadOptions options) {
  ASSIGN_OR_RETURN(const ReadOutcome outcome, RunRead(pool, key, std::move(options)));
  if (outcome.record.IsValue()) return DescribeObject(outcome.record);
  return Status(StatusCode::kMiss, std::string(GetRecordKindName(outcome.record.kind)));
}

Status RunWrite(SessionPool& pool, Write write) {
  RETURN_IF_ERROR(ValidateWrite(write));
  return pool.RunOperation<WriteOperation>(std::move(write)).GetStatus();
}

Result<std::vector<std::string>> RunList(SessionPool& pool, std::string_view prefix,
                                         bool invalidates_leases) {
  if (!prefix.empty()) RETURN_IF_ERROR(ValidateKey(prefix));
  return pool.RunOperation<ListOperation>(std::string(prefix), 0, UINT32_MAX, invalidates_leases);
}

}  // namespace

Result<Client> Client::Create(ClientOptions options) {
  ASSIGN_OR_RETURN(auto pool, SessionPool::Create(std::move(options)));
  return Client(std::move(pool));
}

Status Client::Set(std::string_view key, ByteSpan value, const SetOptions& options) const {
  return SetParts(key, {&value, 1}, options);
}

Status Client::SetParts(std::string_view key, std::span<const ByteSpan> parts,
                        const SetOptions& options) const {
  return RunWrite(*pool_, {std::string(key), Segments(parts.begin(), parts.end()), options});
}

Status Client::Delete(std::string_view key) const { return RunWrite(*pool_, {std::string(key)}); }

Result<Value> Client::Get(std::string_view key) const {
  Buffer buffer;
  const auto allocate_buffer = [&](const Record& record) -> Result<MutableByteSpan> {
    buffer = {};
    ASSIGN_OR_RETURN(buffer, pool_->GetState().buffers.AllocateBuffer(record.stripe.size_bytes));
    return buffer.bytes;
  };
  ASSIGN_OR_RETURN(ObjectInfo info, ReadObject(*pool_, key, {allocate_buffer}));
  return Value{std::move(info), buffer.bytes, std::move(buffer.owner)};
}

Result<ObjectInfo> Client::GetInto(std::string_view key, MutableByteSpan buffer) const {
  return ReadObject(*pool_, key, {[buffer](const Record&) { return buffer; }});
}

Result<ObjectInfo> Client::GetWithAllocator(std::string_view key,
                                            const BufferAllocator& allocator) const {
  return ReadObject(*pool_, key,
                    {[&](const Record& record) { return allocator(DescribeObject(record)); }});
}

Result<ObjectInfo> Client::Stat(std::string_view key) const { return ReadObject(*pool_, key, {}); }

Result<Inspection> Client::Inspect(std::string_view key) const {
  ASSIGN_OR_RETURN(const ReadOutcome outcome, RunRead(*pool_, key, {.locate_chunks = true}));
  const ClusterView& view = pool_->GetState().view;
  Inspection inspection{.group = GetGroupIndex(key, view.GetParameters()->group_count)};
  if (outcome.record.IsValue()) {
    inspection.info = DescribeObject(outcome.record);
  } else {
    inspection.miss_reason = GetRecordKindName(outcome.record.kind);
  }
  for (const Member& member : GetVoters(*view.GetConfiguration(inspection.group))) {
    inspection.member_node_ids.push_back(view.GetNodeId(member));
  }
  for (const HeldChunk& chunk : outcome.chunks) {
    inspection.chunks.push_back({chunk.index, view.GetNodeId(chunk.holder)});
  }
  std::ranges::sort(inspection.chunks, {}, &ChunkLocation::index);
  return inspection;
}

Result<std::vector<std::string>> Client::ListKeys(std::string_view prefix) const {
  return RunList(*pool_, prefix, /*invalidates_leases=*/false);
}

Result<uint64_t> Client::DeletePrefix(std::string_view prefix) const {
  ASSIGN_OR_RETURN(auto keys, RunList(*pool_, prefix, /*invalidates_leases=*/true));
  return pool_->RunOperation<BulkDeleteOperation>(std::move(keys));
}

std::map<std::string, uint64_t> Client::GetCounters() const { return pool_->GetCounters(); }

}  // namespace stripecache
