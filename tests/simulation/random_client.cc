#include "simulation/random_client.h"

#include "client/runtime/call_deadline.h"
#include "history/test_value.h"

namespace stripecache {

RandomClient::RandomClient(const Scenario& scenario, SimulatedCluster& cluster,
                           PromiseChecker& checker, SimulatedClient& client, bool is_read_only)
    : scenario_(scenario),
      cluster_(cluster),
      network_(cluster.GetNetwork()),
      checker_(checker),
      client_(client),
      is_read_only_(is_read_only) {}

void RandomClient::StartCalls(bool has_writes, int& filler_count) {
  filler_count_ = &filler_count;
  has_writes_ = has_writes && !is_read_only_;
  round_start_time_ = cluster_.GetElapsedTime();
  is_stopped_ = false;
  EndCall();
}

void RandomClient::VerifyGet(int key_index) {
  BeginCall(key_index, /*must_succeed=*/true);
  StartRead(/*transfers_value=*/true);
}

void RandomClient::VerifyWrite(int key_index, CallType type) {
  BeginCall(key_index, /*must_succeed=*/true);
  StartWrite(type);
}

void RandomClient::BeginCall(int key_index, bool must_succeed) {
  is_idle_ = false;
  key_ = GetScenarioKey(key_index);
  is_stable_key_ = key_index >= scenario_.key_count - scenario_.stable_key_count;
  is_filler_key_ = key_index >= scenario_.key_count;
  call_ = {.start_time = cluster_.GetElapsedTime()};
  must_succeed_ = must_succeed;
}

void RandomClient::EndCall() {
  is_idle_ = true;
  // Calls come in bursts, which get rarer during a long outage.
  const Duration max_interval =
      network_.DrawBoolean(0.5)
          ? 1us
          : std::max(
                scenario_.max_call_interval,
                (cluster_.GetElapsedTime() - round_start_time_ - scenario_.round_duration) / 4);
  timer_ = client_.process.StartTimer(network_.DrawDuration(1us, max_interval), [this] {
    if (!is_stopped_) StartRandomCall();
  });
}

void RandomClient::StartRandomCall() {
  const bool is_delete = network_.DrawBoolean(scenario_.delete_probability);
  const bool is_read =
      !has_writes_ || !(is_delete || network_.DrawBoolean(scenario_.set_probability));
  if (!is_read && !is_delete && scenario_.new_filler_probability > 0 &&
      network_.DrawBoolean(scenario_.new_filler_probability)) {
    BeginCall(scenario_.key_count + (*filler_count_)++, !scenario_.has_unlimited_faults);
    return StartWrite(CallType::kSet);
  }
  const int written_key_count = scenario_.key_count - scenario_.stable_key_count;
  // Low indexes are hot.
  const auto max_key_index = is_read && network_.DrawBoolean(0.3)
                                 ? scenario_.key_count - 1
                                 : network_.DrawInteger(0, written_key_count - 1);
  const bool reads_filler = is_read && scenario_.fill_percent > 0 && network_.DrawBoolean(0.2);
  BeginCall(static_cast<int>(reads_filler ? scenario_.key_count + network_.DrawInteger(0, 63)
                                          : network_.DrawInteger(0, max_key_index)),
            !scenario_.has_unlimited_faults);
  if (is_read) return StartRead(/*transfers_value=*/network_.DrawBoolean(0.9));
  if (!is_delete && network_.DrawBoolean(scenario_.lease_probability))
    return network_.DrawBoolean(0.5) ? StartCreation() : StartComputation();
  StartWrite(is_delete ? CallType::kDelete : CallType::kSet);
  ScheduleAbandonment(/*max_message_count=*/6);
}

void RandomClient::ScheduleAbandonment(int max_message_count) {
  if (network_.DrawBoolean(scenario_.abandon_probability)) {
    const Duration delay =
        network_.DrawDuration(0s, max_message_count * network_.GetOptions().max_delay);
    // Half of these writes reach a deadline, and the writers of the others crash.
    const bool has_deadline = delay.count() % 2 == 0;
    timer_ = client_.process.StartTimer(
        delay, [=, this] { has_deadline ? ExpireDeadline() : AbandonWrite(); });
  }
}

// The ranges may overlap, and pass the end of the value.
ReadOptions RandomClient::DrawRanges() {
  const uint64_t max_bytes = scenario_.max_value_bytes >> network_.DrawInteger(1, 4);
  const uint64_t range_count = network_.DrawInteger(1, 3);
  value_.resize(range_count * max_bytes);
  for (uint64_t index = 0; index < range_count; ++index) {
    const MutableByteSpan buffer =
        std::as_writable_bytes(std::span(value_))
            .subspan(index * max_bytes, network_.DrawInteger(0, max_bytes));
    ranges_.push_back({network_.DrawInteger(0, max_bytes), buffer});
  }
  return {.select_ranges = [this](const Record&) { return ranges_; }};
}

std::optional<uint64_t> RandomClient::IdentifyValue(const Record& record) const {
  if (ranges_.empty()) return IdentifyTestValue(AsBytes(value_));
  const uint64_t value_id = std::stoull(ParseRecordExtension(record.extension).content_type);
  for (const auto& [offset, buffer] : ranges_) {
    if (!MatchesTestValue(value_id, GetValueSize(record), offset, buffer)) return std::nullopt;
  }
  return value_id;
}

void RandomClient::StartRead(bool transfers_value) {
  value_.clear();
  chunks_at_start_ = checker_.GetChunkLedger().TakeSnapshot(key_);
  ranges_.clear();
  ReadOptions options;
  if (transfers_value) options = network_.DrawBoolean(0.25) ? DrawRanges() : MakeGetOptions(value_);
  ResultOptions result_options;
  if (client_.state.get_host_cache) {
    result_options.is_buffer_private = network_.DrawBoolean(0.5);
    if (network_.DrawBoolean(0.5))
      result_options.accepts_mapping = [](const Record&) { return true; };
  }
  read_.emplace(client_.GetContext(), key_, std::move(options), std::move(result_options));
  read_->Start([=, this](const auto& outcome) { FinishRead(outcome, transfers_value); });
}

void RandomClient::FinishRead(const Result<ReadOutcome>& outcome, bool transfers_value) {
  if (AsText(mapping_.bytes) != mapped_value_)
    checker_.ReportViolation("changed_result", "a result changed after its get had returned");
  if (read_->GetMapping()) {
    mapping_ = *read_->GetMapping();
    value_ = mapped_value_ = AsText(mapping_.bytes);
  }
  read_.reset();
  call_.end_time = cluster_.GetElapsedTime();
  if (outcome.IsOk()) {
    call_.code = outcome->record.IsValue() ? StatusCode::kOk : StatusCode::kMiss;
    if (outcome->record.IsValue() && transfers_value) {
      call_.value_id = IdentifyValue(outcome->record).value_or(0);
      if (call_.value_id == 0) {
        checker_.ReportViolation("wrong_answer", "a get returned wrong bytes of " + key_);
      }
    }
    client_.process.CountEvent("simulation.read");
    if (outcome->removal.kind != outcome->record.kind) {
      client_.process.CountEvent("simulation.remembered_reason");
      checker_.RecordRememberedReason(key_, call_, outcome->removal.kind);
    }
    checker_.RecordRead(key_, call_, outcome->record, client_.process.GetAddress(),
                        chunks_at_start_);
  } else if (must_succeed_ || outcome.GetCode() != StatusCode::kUnavailable) {
    checker_.ReportViolation("failed_get", fmt::format("a get of {} by {} failed: {}", key_,
                                                       FormatAddress(client_.process.GetAddress()),
                                                       outcome.GetStatus().GetMessage()));
  }
  EndCall();
}

Write RandomClient::PrepareWrite(CallType type) {
  call_ = {.type = type, .start_time = cluster_.GetElapsedTime()};
  Write write{.key = key_};
  if (type == CallType::kSet) {
    call_.value_id = checker_.CreateValueId();
    const uint64_t max_bytes = network_.DrawInteger(kMinTestValueBytes, scenario_.max_value_bytes);
    value_.resize(is_filler_key_ ? DrawFillerSize(scenario_, client_.state.tuning, network_)
                                 : network_.DrawInteger(kMinTestValueBytes, max_bytes));
    FillTestValue(call_.value_id, std::as_writable_bytes(std::span(value_)));
    write.value.emplace(1, AsBytes(value_));
    constexpr std::array kCompressions = {Compression::kNone, Compression::kLz4,
                                          Compression::kZstd};
    if (!is_filler_key_)
      write.codec = ChooseCodec(*write.value, network_.DrawElement(kCompressions));
    write.options.content_type = std::to_string(call_.value_id);
    if (!is_stable_key_ && network_.DrawBoolean(scenario_.time_to_live_probability)) {
      write.options.time_to_live = network_.DrawDuration(1ms, 4 * scenario_.max_call_interval);
      call_.earliest_loss_time = call_.start_time + *write.options.time_to_live;
    }
  }
  return write;
}

void RandomClient::StartWrite(CallType type, uint64_t lease_id) {
  Write write = PrepareWrite(type);
  write.lease_id = lease_id;
  write_.emplace(client_.GetContext(), std::move(write));
  write_->Start([this](const Result<Version>& outcome) { FinishWrite(outcome.GetStatus()); });
}

void RandomClient::StartCreation() {
  must_succeed_ = false;
  creation_.emplace(client_.GetContext(), PrepareWrite(CallType::kSet));
  creation_->Start([this](const Result<bool>& is_created) {
    const bool has_value = is_created.IsOk() && !*is_created;
    FinishWrite(has_value ? Status(StatusCode::kRefused, "") : is_created.GetStatus());
  });
  ScheduleAbandonment(/*max_message_count=*/16);
}

const Record* RandomClient::GetCommittedRecord() const {
  if (write_) return write_->GetCommittedRecord();
  return creation_ ? creation_->GetCommittedRecord() : nullptr;
}

void RandomClient::ExpireDeadline() {
  must_succeed_ = false;
  ClientContext context = client_.GetContext();
  context.deadline = client_.process.GetTime();
  if (write_) deadline_timer_ = StartDeadlineTimer(context, *write_);
  if (creation_) deadline_timer_ = StartDeadlineTimer(context, *creation_);
}

void RandomClient::AbandonWrite() {
  if (!write_ && !creation_) return;
  client_.process.CountEvent("simulation.abandoned_write");
  must_succeed_ = false;
  const bool has_committed = GetCommittedRecord() != nullptr;
  FinishWrite({has_committed ? StatusCode::kOutcomeUnknown : StatusCode::kRefused, ""});
}

void RandomClient::FinishWrite(const Status& status) {
  deadline_timer_ = {};
  call_.end_time = cluster_.GetElapsedTime();
  call_.code = status.GetCode();
  client_.process.CountEvent("simulation.write");
  const bool is_fenced_early =
      scenario_.has_early_fences &&
      checker_.WasWriteFenced(client_.process.GetAddress(), call_.start_time);
  if (must_succeed_ && !status.IsOk() && !is_fenced_early) {
    checker_.ReportViolation(
        "failed_write",
        fmt::format("a write of {} by {} failed: {}", key_,
                    FormatAddress(client_.process.GetAddress()), status.GetMessage()));
  }
  checker_.RecordWrite(key_, call_, GetCommittedRecord(),
                       lease_ ? std::optional(computation_start_time_) : std::nullopt);
  write_.reset();
  creation_.reset();
  if (!lease_) return EndCall();
  lease_release_.emplace(client_.GetContext(), *std::exchange(lease_, std::nullopt));
  lease_release_->Start([this](const Status&) { EndCall(); });
}

void RandomClient::StartComputation() {
  must_succeed_ = false;
  lease_acquisition_.emplace(client_.GetContext(), key_);
  lease_acquisition_->Start([this](const Result<LeaseGrant>& grant) {
    if (!grant.IsOk()) return EndCall();
    computation_start_time_ = cluster_.GetElapsedTime();
    lease_ = *grant;
    ContinueComputation();
  });
}

void RandomClient::ContinueComputation() {
  const Duration duration = network_.DrawDuration(1us, 4 * scenario_.max_call_interval);
  timer_ = client_.process.StartTimer(duration, [this] {
    if (network_.DrawBoolean(0.6)) return StartWrite(CallType::kSet, lease_->lease_id);
    lease_renewal_.emplace(client_.GetContext(), *lease_);
    lease_renewal_->Start([this](const Status&) { ContinueComputation(); });
  });
}

}  // namespace stripecache
