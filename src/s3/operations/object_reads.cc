// GetObject, HeadObject and GetObjectTagging.

#include <absl/cleanup/cleanup.h>

#include "gateway/budgeted_reads.h"
#include "s3/http/conditions.h"
#include "s3/object_metadata.h"
#include "s3/operations/operations.h"

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kMinPieceBytes = kMiB;
constexpr uint64_t kMaxPieceBytes = 64 * kMiB;
// A piece that has taken this long gives up its buffer when another request waits for memory.
constexpr Duration kSlowPieceTime = 1s;
constexpr int kMaxAttemptCount = 16;

// Large pieces leave half of the memory free, so slow readers cannot make the others wait.
uint64_t ChoosePieceSize(const BufferBudget& budget) {
  const uint64_t shared_bytes = budget.GetLimitBytes() / 2;
  const uint64_t free_bytes = shared_bytes - std::min(shared_bytes, budget.GetUsedBytes());
  return budget.HasWaiters() ? kMinPieceBytes
                             : std::clamp(free_bytes / 2, kMinPieceBytes, kMaxPieceBytes);
}

// Sends one version in pieces. The first is read before the head, so a value of one piece is
// complete even if it is overwritten meanwhile.
class ObjectSender {
 public:
  explicit ObjectSender(S3Call& call)
      : call_(call), gateway_(call.gateway), headers_(call.request.headers) {}

  Status SendObject() {
    RETURN_IF_ERROR(ParseSelection());
    Status status;
    int attempt_count = 0;
    do {
      status = call_.datasets->ReadFile(
          call_.key, [this] { return ReadFirstPiece(); }, info_.version);
    } while (status.GetCode() == StatusCode::kConflict && ++attempt_count < kMaxAttemptCount);
    const bool is_lost = status.GetCode() == kDataLostCode;
    if (!is_head_ && status.IsOk()) ++gateway_.counters.hit_count;
    if (!is_head_ && (is_lost || status.GetCode() == StatusCode::kMiss))
      ++gateway_.counters.miss_count;
    // The error of a HEAD has no message, and some libraries take any for absence.
    if (is_lost && is_head_) {
      info_ = {.size_bytes = kLostFileBytes, .version = std::string(kLostFileVersion)};
      status = SelectInterval();
    }
    RETURN_IF_ERROR(status);
    RETURN_IF_ERROR(SendHead());
    return is_head_ || !is_modified_ ? Status() : SendPieces();
  }

 private:
  Status ParseSelection() {
    if (const std::string* text = FindField(headers_, "range")) {
      ASSIGN_OR_RETURN(range_, ParseRange(*text));
    }
    ASSIGN_OR_RETURN(const uint64_t part_number, ParseNumberParameter(call_, "partNumber", 1));
    if (part_number == 1) return {};
    return MakeError(S3Error::kInvalidPartNumber, "partNumber is {}, but every object has one part",
                     part_number);
  }

  // Fails with kConflict if the version changes between its reads.
  Status ReadFirstPiece() {
    piece_ = {};
    ASSIGN_OR_RETURN(info_, ReadInfo());
    RETURN_IF_ERROR(SelectInterval());
    if (is_head_ || !is_modified_) return {};
    if (piece_.offset == interval_.offset &&
        (!piece_.buffer.bytes.empty() || interval_.size_bytes == 0))
      return {};
    piece_ = {.version = info_.version, .offset = interval_.offset};
    return ReadPiece();
  }

  // Also reads the first piece if the request determines it.
  Result<ObjectInfo> ReadInfo() {
    if (is_head_ || headers_.contains("if-none-match") || headers_.contains("if-modified-since"))
      return gateway_.client.Stat(call_.key);
    const uint64_t piece_bytes = ChoosePieceSize(gateway_.budget);
    if (!range_ || (range_->first == 0 && !range_->last)) return ReadWholeValue(piece_bytes);
    if (!range_->first || !range_->last || *range_->last - *range_->first >= piece_bytes / 4 ||
        *range_->first >= kMaxValueBytes)
      return gateway_.client.Stat(call_.key);
    piece_.offset = *range_->first;
    return ReadRange(gateway_, call_.memory, call_.key, *range_->last - *range_->first + 1, piece_);
  }

  // A get replaces a late holder sooner than a range read, and needs fewer bytes for that.
  Result<ObjectInfo> ReadWholeValue(uint64_t max_size_bytes) {
    GetMemory memory;
    std::optional<ObjectInfo> latest_info;
    Result<ObjectInfo> info = gateway_.client.GetWithAllocator(
        call_.key, [&](const ObjectInfo& found) -> Result<MutableByteSpan> {
          latest_info = found;
          if (found.size_bytes > max_size_bytes)
            return Status(StatusCode::kOverloaded, "the value needs several pieces");
          return ProvideBuffer(call_.memory, memory, found, 0s);
        });
    if (info.GetCode() == StatusCode::kOverloaded && latest_info) return *latest_info;
    piece_.buffer = std::move(memory.buffer);
    return info;
  }

  Status SelectInterval() {
    ASSIGN_OR_RETURN(is_modified_, EvaluateConditions(headers_, info_));
    is_partial_ = is_modified_ && range_ && IsRangeCurrent(headers_, info_);
    ASSIGN_OR_RETURN(interval_, is_partial_ ? ResolveRange(*range_, info_.size_bytes)
                                            : ByteInterval{0, info_.size_bytes});
    return {};
  }

  uint64_t GetRemainingBytes() const {
    return interval_.offset + interval_.size_bytes - piece_.offset;
  }

  Status ReadPiece() {
    piece_.buffer = {};
    piece_.version = info_.version;
    return ReadRange(gateway_, call_.memory, call_.key,
                     std::min(GetRemainingBytes(), ChoosePieceSize(gateway_.budget)), piece_)
        .GetStatus();
  }

  Status SendHead() {
    Fields headers = DecodeObjectMetadata(info_.content_type);
    for (const auto& [name, value] : call_.request.query) {
      constexpr std::string_view kOverridePrefix = "response-";
      if (name.starts_with(kOverridePrefix)) headers[name.substr(kOverridePrefix.size())] = value;
    }
    headers["Content-Type"] = std::move(headers.extract("content-type").mapped());
    headers["ETag"] = FormatEntityTag(info_.version);
    headers["Last-Modified"] = FormatHttpDate(info_.creation_time);
    headers["Accept-Ranges"] = "bytes";
    if (!is_modified_) return call_.SendHead(304, std::move(headers));
    if (is_partial_)
      headers["Content-Range"] =
          fmt::format("bytes {}-{}/{}", interval_.offset,
                      interval_.offset + interval_.size_bytes - 1, info_.size_bytes);
    return call_.SendHead(is_partial_ ? 206 : 200, std::move(headers), interval_.size_bytes);
  }

  // An error ends the connection, before the body has its Content-Length.
  Status SendPieces() {
    SocketStream& stream = call_.stream;
    TimePoint slow_time;
    stream.SetWaitCallback([&] {
      if (stream.GetMovingBytes() > kMinPieceBytes && Clock::now() > slow_time &&
          gateway_.budget.HasWaiters())
        stream.CancelMove();
    });
    const absl::Cleanup remove_callback = [&] { stream.SetWaitCallback(nullptr); };
    for (;;) {
      Buffer buffer = std::exchange(piece_.buffer, {});
      buffer.bytes = buffer.bytes.first(std::min(buffer.bytes.size(), GetRemainingBytes()));
      slow_time = Clock::now() + kSlowPieceTime;
      piece_.offset += stream.MoveBytes(std::move(buffer));
      if (stream.HasOutputFailed() || GetRemainingBytes() == 0) return {};
      RETURN_IF_ERROR(ReadPiece());
    }
  }

  S3Call& call_;
  GatewayContext& gateway_;
  const Fields& headers_;
  const bool is_head_ = call_.request.method == "HEAD";
  std::optional<RangeSelector> range_;
  ObjectInfo info_;
  bool is_modified_ = true;
  bool is_partial_ = false;
  ByteInterval interval_;
  ValueReply piece_;  // Its buffer can extend beyond interval_.
};

}  // namespace

Status RunGetObject(S3Call& call) { return ObjectSender(call).SendObject(); }

Status RunGetObjectTagging(S3Call& call) {
  RETURN_IF_ERROR(call.datasets->ReadFile(
      call.key, [&] { return call.gateway.client.Stat(call.key).GetStatus(); }));
  return call.SendXml(XmlWriter("Tagging").OpenElement("TagSet"));
}

}  // namespace stripecache
