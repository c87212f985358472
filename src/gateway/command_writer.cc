#include "gateway/command_writer.h"

#include "gateway/confirmed_writes.h"

namespace stripecache {
namespace {

// The shortest reply has this many bytes before its last one, which must follow the commit.
constexpr size_t kMaxProbeCount = 3;
constexpr size_t kMinDeleteBatchSize = 256;
// A batch must commit before the nodes fence its first version.
constexpr size_t kMaxProbedKeyCount = 10000;

Status MakeKeyCountError(size_t key_count) {
  return MakeError(StatusCode::kInvalidArgument,
                   "{} keys exceed the limit of {} for one DEL or UNLINK from another host",
                   key_count, kMaxProbedKeyCount);
}

}  // namespace

CommandWriter::CommandWriter(RedisSession& session, std::string success_reply)
    : gateway_(session.gateway),
      stream_(session.reply.GetStream()),
      success_reply_(std::move(success_reply)),
      is_client_local_(gateway_.local_sockets.IsPeerEstablished(stream_.GetSocket())) {}

Status CommandWriter::ValidateDeleteCount(RedisSession& session, size_t key_count) {
  if (key_count <= kMaxProbedKeyCount ||
      session.gateway.local_sockets.IsPeerEstablished(session.reply.GetStream().GetSocket())) {
    return {};
  }
  return MakeKeyCountError(key_count);
}

Status CommandWriter::PrepareConnection() {
  if (!is_client_local_) stream_.WaitForSendWindow(kMaxProbeCount);
  const Status status = stream_.CheckInputIsOpen();
  if (status.IsOk()) return {};
  return MakeError(StatusCode::kRefused, "the write was refused: {}", status.GetMessage());
}

Status CommandWriter::SetValue(Write write) { return RunBatch({std::move(write)}, kFastProbeSize); }

Status CommandWriter::DeleteKeys(RedisArguments keys) {
  size_t batch_size = kMinDeleteBatchSize;
  if (!is_client_local_) {
    if (keys.size() > kMaxProbedKeyCount) return MakeKeyCountError(keys.size());
    batch_size = std::max(batch_size, (keys.size() + kMaxProbeCount - 1) / kMaxProbeCount);
  }
  for (size_t offset = 0; offset < keys.size(); offset += batch_size) {
    std::vector<Write> writes;
    for (const std::string_view key :
         keys.subspan(offset, std::min(batch_size, keys.size() - offset))) {
      writes.push_back({std::string(key)});
    }
    Status status = RunBatch(std::move(writes), keys.size() <= batch_size ? kFastProbeSize : 1);
    if (status.IsOk()) continue;
    if (offset == 0) return status;
    return MakeError(StatusCode::kOutcomeUnknown, "only {} of the deletes are confirmed: {}",
                     offset, status.GetMessage());
  }
  return {};
}

Status CommandWriter::RunBatch(std::vector<Write> writes, size_t probe_size) {
  return RunConfirmedWrites(
             gateway_.client, std::move(writes), [this] { return stream_.CheckInputIsOpen(); },
             [&] { return ConfirmClient(probe_size); })
      .GetStatus();
}

Status CommandWriter::ConfirmClient(size_t probe_size) {
  stream_.ReadAheadForFin(is_client_local_);
  if (!is_client_local_) {
    const size_t offset = std::exchange(probe_offset_, probe_offset_ + probe_size);
    return stream_.ProbePeer(std::string_view(success_reply_).substr(offset, probe_size),
                             gateway_.is_stopping);
  }
  if (gateway_.local_sockets.IsPeerEstablished(stream_.GetSocket()))
    return stream_.CheckInputIsOpen();
  return {StatusCode::kUnavailable, "the client has closed the connection or its sending side"};
}

}  // namespace stripecache
