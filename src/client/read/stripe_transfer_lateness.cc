// The deadlines of a StripeTransfer's requests.
//
// A deadline counts only once the client has the reply to a request that it sent after it, as in
// TCP's RACK. If no other request is on its way, the transfer sends an empty one.
#include <algorithm>

#include "client/read/stripe_transfer.h"

namespace stripecache {
namespace {

// A request that still delivers is overdue after this multiple of the typical duration.
constexpr int kMaxSlowdown = 3;
// A range read waits at least this long before it reads k+1 times the bytes from other holders.
constexpr Duration kMinRangeMargin = 20ms;
// About 10 Gbit/s, for a new client that has not measured its link.
constexpr Duration kAssumedTimePerByte = 1ns;
constexpr Duration kReorderingMargin = 300us;
// One of the probed holders may be the slow one.
constexpr int kProbedHolderCount = 2;
constexpr int kMaxUnansweredProbeCount = 6;

}  // namespace

Duration StripeTransfer::FindMedian(absl::InlinedVector<Duration, kMaxChunkCount> durations) {
  auto* const median = durations.begin() + durations.size() / 2;
  std::nth_element(durations.begin(), median, durations.end());
  return *median;
}

// The holder of such a request is probably waiting for a core. That is not worth a replacement yet,
// but its requests would soon fill the window while the link is idle.
bool StripeTransfer::IsOvertaken(const Request& request) {
  const Duration margin = kReorderingMargin + scheduler_.GetWindow().GetRoundTripTime();
  return !request.sink &&
         scheduler_.GetLatestAnsweredRequestTime() > GetLastActivityTime(request) + margin;
}

Duration StripeTransfer::GetSilenceMargin() const {
  Duration margin = scheduler_.GetSilenceMargin(context_.state.hedge_policy.GetReplyTimeout());
  if (!plan_.IsWholeStripe()) margin += kMinRangeMargin;
  return std::min(margin, context_.timeout / 8);
}

// Bytes for other requests to the same node count, because this one may be queued behind them.
TimePoint StripeTransfer::GetLastActivityTime(const Request& request) {
  return std::max(request.progress_time,
                  environment_.GetLastReceiveTime(sources_[request.source_index].GetAddress()));
}

// In a broadcast every replica has a queue, and replacements would overload the holder on which the
// fills depend. Other chunks use the link meanwhile. See journal/broadcast.md.
Duration StripeTransfer::GetReplicaMargin(const Request& request) const {
  const Duration block_duration =
      block_durations_.empty() ? 0s : std::ranges::max(block_durations_);
  const uint64_t size_bytes = options_.stripe.size_bytes;
  Duration value_time = scheduler_.GetWindow().GetTransferTime(size_bytes);
  if (value_time == 0s) value_time = static_cast<int64_t>(size_bytes) * kAssumedTimePerByte;
  const Duration margin =
      value_time / 4 + block_duration * static_cast<int64_t>(GetBlockCount(request.size_bytes));
  return std::min(margin, context_.timeout / 8);
}

TimePoint StripeTransfer::GetDeadline(const Request& request, Duration margin) {
  if (sources_[request.source_index].replica) margin += GetReplicaMargin(request);
  const TimePoint silence_deadline = GetLastActivityTime(request) + margin;
  Duration replacement_time{0};
  if (!plan_.IsWholeStripe()) {
    replacement_time = scheduler_.GetWindow().GetTransferTime(
        request.size_bytes * options_.stripe.GetChunkCount() + scheduler_.GetOutstandingBytes());
  } else if (!block_durations_.empty()) {
    replacement_time = std::max<Duration>(
        FindMedian(block_durations_) * GetBlockCount(request.size_bytes),
        scheduler_.GetWindow().GetTransferTime(scheduler_.GetOutstandingBytes()));
  }
  // A request that still delivers is replaced only if a new one would finish sooner.
  const double fraction =
      static_cast<double>(request.received_bytes) / static_cast<double>(request.size_bytes);
  const Duration elapsed_time = environment_.GetTime() - request.request_time;
  if (replacement_time == 0s ||
      elapsed_time * (1 - fraction) <= (margin + replacement_time) * fraction) {
    return silence_deadline;
  }
  const int slowdown = plan_.IsWholeStripe() ? kMaxSlowdown : 1;
  return std::min(silence_deadline, request.request_time + margin + slowdown * replacement_time);
}

void StripeTransfer::RecordCompletion(const Request& request) {
  scheduler_.RecordRequestOutcome(/*is_late=*/false);
  context_.state.health.RecordTimelyTransfer(sources_[request.source_index].GetAddress());
  if (block_durations_.size() == kMaxChunkCount) block_durations_.erase(block_durations_.begin());
  const Duration duration = request.progress_time - request.request_time;
  block_durations_.push_back(duration / GetBlockCount(request.size_bytes));
  request_durations_[request.run.chunk_index] = duration;
}

void StripeTransfer::DetectLateRequests() {
  const TimePoint now = environment_.GetTime();
  const Duration margin = GetSilenceMargin();
  TimePoint next_check_time = now + margin;
  ChunkMask overdue_chunks = 0;
  const auto is_late = [&](ChunkMask chunks, TimePoint deadline, TimePoint activity_time) {
    const bool has_evidence = scheduler_.GetLatestAnsweredRequestTime() >= deadline;
    if (stragglers_.IsLate(has_evidence ? std::optional(deadline) : std::nullopt, activity_time))
      return true;
    if (deadline <= now) overdue_chunks |= chunks;
    if (deadline > now) next_check_time = std::min(next_check_time, deadline);
    return false;
  };

  if (expected_chunks_ != 0 &&
      is_late(expected_chunks_, expectation_time_ + margin, expectation_time_)) {
    if ((expected_chunks_ & plan_.GetDataChunks()) != 0) {
      environment_.CountEvent("get.hedge");
      options_.tracer.CountReplacedRequest();
      scheduler_.RecordRequestOutcome(/*is_late=*/true);
    }
    options_.on_expected_chunks_late();
    expected_chunks_ = 0;
  }
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto request = next++;
    if (!request->is_late) {
      if (is_late(1U << request->run.chunk_index, GetDeadline(*request, margin),
                  request->progress_time)) {
        MarkLate(*request);
      }
    } else if (now - request->progress_time >= context_.timeout / 2) {
      FailRequest(request, {StatusCode::kUnavailable, "the chunk transfer stopped"});
    }
  }
  if (overdue_chunks != 0 && unanswered_probe_count_ < kMaxUnansweredProbeCount &&
      now - probe_time_ >= margin * ((1 << unanswered_probe_count_) - 1)) {
    ProbeLink(overdue_chunks);
  }
  if (expected_chunks_ != 0 || !requests_.empty()) stragglers_.ScheduleCheck(next_check_time - now);
  ContinueAndNotify();
}

void StripeTransfer::MarkLate(Request& request) {
  environment_.CountEvent("get.hedge");
  environment_.CountEvent("get.stalled_transfer");
  options_.tracer.CountReplacedRequest();
  request.is_late = true;
  request.trace.RecordReplacement();
  request.grant.SetSize(0);
  plan_.SetRequested(request.run, false);
  ChunkSource& source = sources_[request.source_index];
  source.was_late = true;
  ++source.late_request_count;
  if (!source.replica) failing_chunks_ |= 1U << source.chunk_index;
  if (context_.state.health.RecordLateRequest(source.GetAddress(), request.request_time,
                                              environment_.GetTime())) {
    scheduler_.RecordRequestOutcome(/*is_late=*/true);
  }
}

void StripeTransfer::ProbeLink(ChunkMask overdue_chunks) {
  probe_time_ = environment_.GetTime();
  ++unanswered_probe_count_;
  for (int count = 0; count < kProbedHolderCount; ++count) {
    const std::optional<size_t> source_index = sources_.ChooseProbedSource(overdue_chunks);
    if (!source_index) return;
    environment_.CountEvent("get.link_probe");
    const ChunkSource& source = sources_[*source_index];
    probes_.push_back(
        StartCall(environment_, source.holder.address,
                  ReadChunkRequest{.group = options_.group,
                                   .key = options_.key,
                                   .chunk = GetChunkId(source.chunk_index),
                                   .size = 0,
                                   .omits_checksums = true},
                  [this, request_time = probe_time_](const Response<ReadChunkRequest>& response) {
                    if (response.status.GetCode() == StatusCode::kUnavailable) return;
                    scheduler_.RecordReply(request_time, environment_.GetTime());
                    unanswered_probe_count_ = 0;
                    stragglers_.ScheduleCheck(0s);
                    probes_.clear();
                  }));
  }
}

}  // namespace stripecache
