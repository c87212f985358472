#include "bench/client_process.h"

#include <sys/prctl.h>

#include <algorithm>
#include <cstring>
#include <mutex>
#include <random>
#include <thread>

#include "bench/progress.h"
#include "common/text.h"
#include "stripecache/client.h"

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kMaxPrintedFailureCount = 10;
constexpr int kMaxCommittedBufferCount = 4;
constexpr uint64_t kMaxCommittedBufferBytes = 64 * kMiB;

// Receive buffers, reused last in, first out, so that idle threads hold no memory.
class BufferPool {
 public:
  // Commits `size_bytes` of `buffer_count` buffers, so that timed gets take no page faults.
  BufferPool(int buffer_count, uint64_t size_bytes) {
    for (int i = 0; i < buffer_count; ++i) {
      std::memset(buffers_.emplace_back(CreateBuffer())->GetBytes().data(), 0, size_bytes);
    }
  }

  std::unique_ptr<MappedBuffer> AcquireBuffer() {
    const std::lock_guard lock(mutex_);
    if (buffers_.empty()) return CreateBuffer();
    std::unique_ptr<MappedBuffer> buffer = std::move(buffers_.back());
    buffers_.pop_back();
    return buffer;
  }

  void ReleaseBuffer(std::unique_ptr<MappedBuffer> buffer) {
    const std::lock_guard lock(mutex_);
    buffers_.push_back(std::move(buffer));
  }

 private:
  // An earlier run may have stored a larger value than this workload has.
  static std::unique_ptr<MappedBuffer> CreateBuffer() {
    return std::make_unique<MappedBuffer>(kMaxValueBytes, MappedBuffer::kPrivate);
  }

  std::mutex mutex_;
  std::vector<std::unique_ptr<MappedBuffer>> buffers_;  // Guarded by mutex_.
};

// Owns the clients of a process, and sums their counters. Thread-safe.
class ClientRegistry {
 public:
  explicit ClientRegistry(const LoadContext& context) : context_(context) {}

  // Returns a new client if clients are independent, and otherwise the shared one.
  Result<BackendClient*> AcquireClient() {
    const std::lock_guard lock(mutex_);
    if (clients_.empty() || context_.options.independent_client_count > 0) {
      ASSIGN_OR_RETURN(auto client, context_.backend.CreateClient());
      clients_.push_back(std::move(client));
    }
    return clients_.back().get();
  }

  void DestroyClient(BackendClient* client) {
    std::unique_ptr<BackendClient> owner;  // Closes the connections after the lock is released.
    const std::lock_guard lock(mutex_);
    AddCounters(client->GetCounters(), destroyed_client_counters_);
    const auto position = std::ranges::find(clients_, client, &std::unique_ptr<BackendClient>::get);
    owner = std::move(*position);
    clients_.erase(position);
  }

  CounterMap SumCounters() {
    const std::lock_guard lock(mutex_);
    CounterMap sums = destroyed_client_counters_;
    for (const auto& client : clients_) AddCounters(client->GetCounters(), sums);
    return sums;
  }

 private:
  const LoadContext& context_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<BackendClient>> clients_;  // Guarded by mutex_.
  CounterMap destroyed_client_counters_;                 // Guarded by mutex_.
};

class ClientThread {
 public:
  ClientThread(const LoadContext& context, ClientRegistry& clients, BufferPool& buffers,
               int thread_index)
      : context_(context),
        options_(context.options),
        state_(context.state),
        clients_(clients),
        buffers_(buffers),
        thread_index_(thread_index) {}

  Status RunWorkload() {
    ASSIGN_OR_RETURN(client_, clients_.AcquireClient());
    {
      // A shared client opens a set of connections only for each concurrent caller.
      std::unique_lock permit(state_.preparation_permits, std::defer_lock);
      if (options_.independent_client_count > 0) permit.lock();
      RETURN_IF_ERROR(client_->OpenConnections());
    }
    ApplyPreload();
    const bool is_finished = std::cmp_greater_equal(thread_index_, options_.thread_count);
    if (is_finished && options_.independent_client_count > 0) clients_.DestroyClient(client_);
    ++state_.prepared_thread_count;
    if (is_finished) return {};

    state_.start_permits.lock();
    start_time_ = state_.start_time;
    if (!options_.saturate) return RunOpenLoop();
    RunClosedLoop();
    return {};
  }

 private:
  // One thread applies all operations of a key, which preserves their order.
  void ApplyPreload() {
    for (const ScheduledOperation& operation : context_.workload.preload) {
      if (operation.key_index % GetPreloadThreadCount(options_) != thread_index_) continue;
      const std::lock_guard permit(state_.preparation_permits);
      for (int attempt = 0; attempt < kPreloadAttemptCount; ++attempt) {
        if (!IsFailure(ExecuteOperation(operation, Clock::now(), SamplePhase::kPreload))) {
          ++state_.preloaded_count;
          break;
        }
      }
    }
  }

  void RunClosedLoop() {
    const std::vector<ScheduledOperation>& operations = context_.workload.operations;
    for (TimePoint now; (now = Clock::now()) < start_time_ + options_.duration;) {
      ExecuteOperation(operations[state_.next_operation_index++ % operations.size()], now,
                       now < start_time_ ? SamplePhase::kWarmUp : SamplePhase::kMeasurement);
    }
  }

  Status RunOpenLoop() {
    const std::vector<ScheduledOperation>& operations = context_.workload.operations;
    bool must_reconnect = options_.reconnect;
    for (uint64_t index = 0; (index = state_.next_operation_index++) < operations.size();) {
      const ScheduledOperation& operation = operations[index];
      if (operation.time >= *options_.event_time && std::exchange(must_reconnect, false)) {
        RETURN_IF_ERROR(ReplaceClient());
      }
      std::this_thread::sleep_until(start_time_ + operation.time);
      ExecuteOperation(operation, start_time_ + operation.time,
                       operation.time < 0s ? SamplePhase::kWarmUp : SamplePhase::kMeasurement);
    }
    return must_reconnect ? ReplaceClient() : Status();
  }

  // The new client has no cluster map and no connection, and reads a key at once.
  Status ReplaceClient() {
    const TimePoint event_time = start_time_ + *options_.event_time;
    std::this_thread::sleep_until(event_time);
    clients_.DestroyClient(client_);
    ASSIGN_OR_RETURN(client_, clients_.AcquireClient());
    const std::vector<ScheduledOperation>& operations = context_.workload.operations;
    ScheduledOperation get = operations[thread_index_ % operations.size()];
    get.type = OperationType::kGet;
    ExecuteOperation(get, event_time, SamplePhase::kReconnection);
    return {};
  }

  SampleOutcome ExecuteOperation(ScheduledOperation operation, TimePoint scheduled_time,
                                 SamplePhase phase) {
    const SampleOutcome outcome = ExecuteCall(operation, scheduled_time, phase);
    if (outcome != SampleOutcome::kMiss) return outcome;
    operation.type = OperationType::kSet;
    return ExecuteCall(operation, Clock::now(), phase);
  }

  SampleOutcome ExecuteCall(const ScheduledOperation& operation, TimePoint scheduled_time,
                            SamplePhase phase) {
    const TimePoint now = Clock::now();
    Sample sample{.scheduled_time = scheduled_time,
                  .call_time = now,
                  .return_time = now,
                  .key_index = operation.key_index,
                  .size_bytes = operation.size_bytes,
                  .type = operation.type,
                  .phase = phase};
    const std::string& key = context_.workload.keys[operation.key_index];
    Status status;
    if (now - scheduled_time > options_.timeout) {
      sample.outcome = SampleOutcome::kNotStarted;
      status = MakeError(StatusCode::kUnavailable, "no thread was free within --timeout");
    } else {
      status = operation.type == OperationType::kGet ? ReadKey(key, sample) : WriteKey(key, sample);
    }
    sample.verified_time = Clock::now();

    const uint64_t sample_index = state_.sample_count++;
    CHECK(sample_index < state_.samples.size());
    state_.samples[sample_index] = sample;
    if (sample.outcome == SampleOutcome::kOk) state_.transferred_bytes += sample.size_bytes;
    if (IsFailure(sample.outcome) && state_.failure_count++ < kMaxPrintedFailureCount) {
      PrintProgress("{} of {} failed ({}): {}", GetOperationName(operation.type), QuoteText(key),
                    GetStatusCodeName(status.GetCode()), status.GetMessage());
    }
    return sample.outcome;
  }

  Status ReadKey(const std::string& key, Sample& sample) {
    std::unique_ptr<MappedBuffer> buffer = buffers_.AcquireBuffer();
    const Result<uint64_t> size = client_->GetValue(key, buffer->GetBytes());
    sample.return_time = Clock::now();
    Status status = size.GetStatus();
    if (size.IsOk()) {
      const auto value_id = context_.pattern.CheckValue(key, buffer->GetBytes().first(*size));
      sample.size_bytes = *size;
      sample.value_id = value_id.value_or(0);
      if (!value_id) {
        sample.outcome = SampleOutcome::kCorrupt;
        status = MakeError(StatusCode::kCorrupt, "bench did not set these {} bytes", *size);
      }
    } else {
      const bool is_miss = size.GetCode() == StatusCode::kMiss;
      sample.outcome = is_miss ? SampleOutcome::kMiss : SampleOutcome::kError;
    }
    buffers_.ReleaseBuffer(std::move(buffer));
    return status;
  }

  Status WriteKey(const std::string& key, Sample& sample) {
    Status status;
    if (sample.type == OperationType::kSet) {
      const GeneratedValue value =
          context_.pattern.GenerateValue(key, sample.size_bytes, random_());
      sample.value_id = value.GetValueId();
      status = client_->SetValue(key, value.GetParts());
    } else {
      sample.size_bytes = 0;
      status = client_->DeleteValue(key);
    }
    sample.return_time = Clock::now();
    if (!status.IsOk()) {
      const bool is_refused = status.GetCode() == StatusCode::kRefused;
      sample.outcome = is_refused ? SampleOutcome::kRefused : SampleOutcome::kError;
    }
    return status;
  }

  static bool IsFailure(SampleOutcome outcome) {
    return outcome != SampleOutcome::kOk && outcome != SampleOutcome::kMiss;
  }

  const LoadContext& context_;
  const BenchOptions& options_;
  LoadState& state_;
  ClientRegistry& clients_;
  BufferPool& buffers_;
  const uint32_t thread_index_;
  BackendClient* client_ = nullptr;
  TimePoint start_time_;
  // Value ids ignore --seed: a value from an earlier run must not pass as one from this run.
  std::mt19937_64 random_{(uint64_t{thread_index_} << 32) | std::random_device()()};
};

}  // namespace

void RunClientThreads(const LoadContext& context, int process_index, int process_count,
                      const std::function<void(const Result<CounterMap>&)>& report_result) {
  // Threads inherit this. The default of 50 us would be added to every open-loop latency.
  prctl(PR_SET_TIMERSLACK, 1);
  ClientRegistry clients(context);
  BufferPool buffers(
      std::min(context.options.thread_count / process_count, kMaxCommittedBufferCount),
      std::min(FindMaxSize(context.workload), kMaxCommittedBufferBytes));
  std::vector<std::jthread> threads;
  for (int index = process_index; index < GetPreloadThreadCount(context.options);
       index += process_count) {
    threads.emplace_back([&, index] {
      const Status status = ClientThread(context, clients, buffers, index).RunWorkload();
      if (!status.IsOk()) report_result(status);
    });
  }
  context.state.start_permits.lock();
  std::this_thread::sleep_until(context.state.start_time.load());
  const CounterMap initial_counters = clients.SumCounters();
  threads.clear();
  CounterMap counters = clients.SumCounters();
  for (const auto& [name, value] : initial_counters) counters[name] -= value;
  report_result(counters);
}

}  // namespace stripecache
