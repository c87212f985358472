#include "node/diagnosis/usage_scan.h"

#include <algorithm>

#include "protocol/diagnosis_messages.h"
#include "protocol/listing_messages.h"
#include "protocol/usage_messages.h"

namespace stripecache {
namespace {

// A get waits for at most one request of each scan, as for one slice of a listing.
constexpr double kSliceShare = 0.25;
// Of a search in the records of a group, or of a new directory without the copies of its name.
constexpr Duration kSeekCost = 1us;

class UsageScan {
 public:
  UsageScan(const ObjectStore& store, const SumUsageRequest& request)
      : store_(store), request_(request) {}

  // Returns whether the scan has reached the end of the prefix in `group`.
  bool ScanGroup(GroupIndex group, std::string_view start_after) {
    budget_.AddCost(kSeekCost);
    const GroupStore* records = store_.GetGroups().FindGroup(group);
    if (records == nullptr) return true;
    const std::string_view start = std::max<std::string_view>(start_after, key_before_prefix_);
    const RangeIndex& ranges = records->GetRanges();
    bool is_in_prefix = true;
    const auto visit_record = [&](const RecordView& record) {
      is_in_prefix = record.key.starts_with(request_.prefix);
      if (!is_in_prefix) return false;
      AddRecord(record);
      if (budget_.IsExhausted()) reply_.start_after = record.key;
      return reply_.start_after.empty();
    };
    for (size_t index = ranges.size() == 0 ? 0 : ranges.FindRangeAfter(start);
         index < ranges.size() && is_in_prefix && reply_.start_after.empty(); ++index) {
      records->VisitRecords(index, start, visit_record);
    }
    return reply_.start_after.empty();
  }

  bool IsExhausted() const { return budget_.IsExhausted(); }

  SumUsageReply TakeReply(uint16_t finished_group_count) {
    reply_.finished_group_count = finished_group_count;
    return std::move(reply_);
  }

 private:
  void AddRecord(const RecordView& record) {
    budget_.AddCost(kRowVisitCost);
    const EntryHeader& header = record.header;
    if (header.kind != RecordKind::kValue || store_.IsExpired(header)) return;
    const std::string_view name = request_.rule.GetDirectory(record.key);
    // The keys are sorted, so most are in the directory of the previous one.
    if (reply_.directories.empty() || reply_.directories.back().name != name) {
      budget_.AddCost(kSeekCost + kByteCopyCost * std::ssize(name));
      reply_.directories.push_back({std::string(name)});
    }
    const uint64_t stored_bytes = header.stripe.size_bytes;
    reply_.directories.back().totals.AddTotals(
        {1, header.uncompressed_bytes > 0 ? header.uncompressed_bytes : stored_bytes,
         GetChargedBytes(stored_bytes), static_cast<uint64_t>(GetCodedBytes(header.stripe))});
  }

  const ObjectStore& store_;
  const SumUsageRequest& request_;
  const std::string key_before_prefix_ = GetPreviousKey(request_.prefix);
  WorkBudget budget_{kSliceShare};
  SumUsageReply reply_;
};

Result<SumUsageReply> SumUsage(const NodeContext& context, const SumUsageRequest& request) {
  RETURN_IF_ERROR(context.groups.ValidateReceiver(request.cluster_id, request.receiver));
  if (request.groups.empty() || request.groups.size() > kMaxUsageGroupCount ||
      !context.groups.HasGroup(std::ranges::max(request.groups))) {
    return MakeError(StatusCode::kInvalidArgument, "a scan needs 1 to {} groups below {}",
                     kMaxUsageGroupCount, context.groups.GetParameters().group_count);
  }
  if (!request.prefix.empty()) RETURN_IF_ERROR(ValidateKey(request.prefix));
  if (!context.groups.CanVote(request.groups.front())) {
    return MakeError(StatusCode::kNotReady, "the node does not vote in group {}",
                     request.groups.front());
  }
  UsageScan scan(context.store, request);
  uint16_t count = 0;
  while (count < request.groups.size() && !scan.IsExhausted() &&
         context.groups.CanVote(request.groups[count]) &&
         scan.ScanGroup(request.groups[count], count == 0 ? request.start_after : "")) {
    ++count;
  }
  return scan.TakeReply(count);
}

}  // namespace

void RegisterUsageHandler(NodeContext& context) {
  context.dispatcher.RegisterHandler<SumUsageRequest>(
      [&context](const SumUsageRequest& request, const Responder<SumUsageRequest>& responder) {
        const Result<SumUsageReply> reply = SumUsage(context, request);
        reply.IsOk() ? responder.SendReply(*reply) : responder.SendError(reply.GetStatus());
      });
}

}  // namespace stripecache
