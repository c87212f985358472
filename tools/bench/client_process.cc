#include "bench/client_process.h"

#include <sys/prctl.h>

#include <algorithm>
#include <mutex>
#include <random>
#include <thread>

#include "bench/buffer_pool.h"
#include "bench/progress.h"
#include "common/text.h"

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kMaxPrintedFailureCount = 10;
constexpr int kCommittedBufferCountPerProcess = 4;
constexpr int kCommittedBufferCountPerLink = 16;
constexpr int kMaxCommittedBufferCountPerTraceHost = 64;
constexpr uint64_t kMaxCommittedBufferBytes = 64 * kMiB;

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

  Status RunWorkload(int process_index) {
    ASSIGN_OR_RETURN(client_, clients_.AcquireClient());
    {
      // A shared client opens a set of connections only for each concurrent caller.
      std::unique_lock permit(state_.preparation_permits, std::defer_lock);
      if (options_.independent_client_count > 0) permit.lock();
      RETURN_IF_ERROR(client_->OpenConnections());
    }
    ++state_.prepared_thread_count;

    state_.start_permits.lock();
    start_time_ = state_.start_time;
    if (!options_.saturate) return RunOpenLoop(process_index);
    RunClosedLoop();
    return {};
  }

  // One thread applies all operations of a key, which preserves their order.
  Status ApplyPreload() {
    ASSIGN_OR_RETURN(client_, clients_.AcquireClient());
    RETURN_IF_ERROR(client_->OpenConnections());
    for (const ScheduledOperation& operation : context_.workload.preload) {
      if (operation.key_index % kPreloadThreadCount != thread_index_) continue;
      const std::lock_guard permit(state_.preparation_permits);
      for (int attempt = 0; attempt < kPreloadAttemptCount; ++attempt) {
        if (!IsFailure(ExecuteOperation(operation, Clock::now(), SamplePhase::kPreload))) {
          ++state_.preloaded_count;
          break;
        }
      }
    }
    return {};
  }

 private:
  // Each thread makes at least one call. Idle threads are staggered, so that their calls are apart.
  void RunClosedLoop() {
    const std::vector<ScheduledOperation>& operations = context_.workload.operations;
    std::this_thread::sleep_until(start_time_ - options_.warm_up +
                                  options_.idle_time * thread_index_ / options_.thread_count);
    do {
      std::this_thread::sleep_for(options_.idle_time);
      const TimePoint now = Clock::now();
      ExecuteOperation(operations[state_.next_operation_indexes[0]++ % operations.size()], now,
                       now < start_time_ ? SamplePhase::kWarmUp : SamplePhase::kMeasurement);
    } while (Clock::now() + options_.idle_time < start_time_ + options_.duration);
  }

  Status RunOpenLoop(int process_index) {
    const int host_count = options_.client_host_count;
    const int queue_index =
        context_.workload.processes_per_host > 0 ? process_index : process_index % host_count;
    std::atomic<uint64_t>& next_index = state_.next_operation_indexes.at(queue_index);
    const std::vector<ScheduledOperation>& operations = context_.workload.operations;
    bool must_reconnect = options_.reconnect;
    for (uint64_t index = 0; (index = next_index++) < operations.size();) {
      const ScheduledOperation& operation = operations[index];
      if (operation.process_index * host_count + operation.host_index != queue_index) continue;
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
    const BufferPool::Buffer buffer = buffers_.AcquireBuffer();
    const Result<uint64_t> size = client_->GetTracedValue(key, buffer->GetBytes(), sample.trace);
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

std::vector<std::jthread> StartThreads(int process_index, int process_count, int thread_count,
                                       const ResultCallback& report_result,
                                       const std::function<Status(int thread_index)>& run_thread) {
  std::vector<std::jthread> threads;
  for (int index = process_index; index < thread_count; index += process_count) {
    threads.emplace_back([&report_result, run_thread, index] {
      if (const Status status = run_thread(index); !status.IsOk()) report_result(status);
    });
  }
  return threads;
}

}  // namespace

void RunPreloadThreads(const LoadContext& context, int process_index, int process_count,
                       const ResultCallback& report_result) {
  ClientRegistry clients(context);
  BufferPool buffers(0, 0);
  StartThreads(process_index, process_count, kPreloadThreadCount, report_result, [&](int index) {
    return ClientThread(context, clients, buffers, index).ApplyPreload();
  }).clear();
  report_result(CounterMap());
}

void RunClientThreads(const LoadContext& context, int process_index, int process_count,
                      const ResultCallback& report_result) {
  const BenchOptions& options = context.options;
  // Threads inherit this. The default of 50 us would be added to every open-loop latency.
  prctl(PR_SET_TIMERSLACK, 1);
  ClientRegistry clients(context);
  const int link_count = options.HasLinks() ? options.client_host_count : 0;
  int buffer_count = std::max(kCommittedBufferCountPerProcess,
                              kCommittedBufferCountPerLink * link_count / process_count);
  if (const int count = context.workload.processes_per_host; count > 0) {
    buffer_count = std::clamp(kMaxCommittedBufferCountPerTraceHost / count, 1, buffer_count);
  }
  BufferPool buffers(std::min(options.thread_count / process_count, buffer_count),
                     std::min(FindMaxSize(context.workload), kMaxCommittedBufferBytes));
  std::vector<std::jthread> threads = StartThreads(
      process_index, process_count, options.thread_count, report_result, [&](int index) {
        return ClientThread(context, clients, buffers, index).RunWorkload(process_index);
      });
  context.state.start_permits.lock();
  std::this_thread::sleep_until(context.state.start_time.load());
  const CounterMap initial_counters = clients.SumCounters();
  threads.clear();
  CounterMap counters = clients.SumCounters();
  for (const auto& [name, value] : initial_counters) counters[name] -= value;
  report_result(counters);
}

}  // namespace stripecache
