#include "fault/workload.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <cmath>
#include <future>
#include <random>
#include <set>
#include <thread>

#include "history/test_value.h"

namespace stripecache {
namespace {

using std::chrono::steady_clock;

constexpr int kThreadsPerClient = 8;
constexpr double kZipfExponent = 0.9;
constexpr double kSetProbability = 0.11;
constexpr double kDeleteProbability = 0.01;
constexpr double kTimeToLiveProbability = 0.03;
constexpr Duration kTimeToLive = 2s;
constexpr Duration kProgressInterval = 10s;

std::string GetKey(const WorkloadOptions& options, uint64_t key_index) {
  return fmt::format("fault-check/{}", options.first_key_index + key_index);
}

// The calls of one thread.
class Worker {
 public:
  Worker(const WorkloadOptions& options, Client client, TimePoint time_origin)
      : options_(options), client_(std::move(client)), time_origin_(time_origin) {}

  void RunRandomCall(std::discrete_distribution<uint64_t>& key_distribution,
                     TimePoint scheduled_time) {
    std::this_thread::sleep_until(scheduled_time);
    scheduled_time_ = scheduled_time - time_origin_;
    const uint64_t key_index = key_distribution(random_);
    if (DrawFraction() < kDeleteProbability) {
      RunDelete(key_index);
    } else if (DrawFraction() < kSetProbability || RunGet(key_index) == StatusCode::kMiss) {
      RunSet(key_index);
    }
    scheduled_time_ = 0s;
  }

  StatusCode RunGet(uint64_t key_index) {
    RecordedCall call{.type = CallType::kGet, .start_time = GetTime()};
    const Result<Value> value = client_.Get(GetKey(options_, key_index));
    if (value.IsOk()) call.value_id = IdentifyTestValue(value->bytes).value_or(0);
    RecordCall(key_index, call, value.GetStatus(), value.IsOk() ? value->bytes.size() : 0);
    return value.GetCode();
  }

  void RunSet(uint64_t key_index) {
    const auto min_bytes = static_cast<double>(options_.min_value_bytes);
    const auto max_bytes = static_cast<double>(options_.max_value_bytes);
    value_.resize(static_cast<size_t>(min_bytes * std::pow(max_bytes / min_bytes, DrawFraction())));
    RecordedCall call{.type = CallType::kSet, .value_id = random_() | 1};
    FillTestValue(call.value_id, value_);
    call.start_time = GetTime();
    SetOptions set_options;
    if (DrawFraction() < kTimeToLiveProbability) {
      set_options.time_to_live = kTimeToLive;
      call.earliest_loss_time = call.start_time + kTimeToLive;
    }
    RecordCall(key_index, call, client_.Set(GetKey(options_, key_index), value_, set_options),
               value_.size());
  }

  const std::vector<KeyedCall>& GetCalls() const { return calls_; }

 private:
  void RunDelete(uint64_t key_index) {
    const RecordedCall call{.type = CallType::kDelete, .start_time = GetTime()};
    RecordCall(key_index, call, client_.Delete(GetKey(options_, key_index)), /*value_bytes=*/0);
  }

  void RecordCall(uint64_t key_index, RecordedCall call, const Status& status,
                  uint64_t value_bytes) {
    call.end_time = GetTime();
    call.code = status.GetCode();
    if (!status.IsOk() && (call.code != StatusCode::kMiss || status.GetMessage() == "lost")) {
      spdlog::warn("{}: {}: {}", GetKey(options_, key_index), FormatCall(call),
                   status.GetMessage());
    }
    calls_.push_back({options_.first_key_index + key_index, call, value_bytes, scheduled_time_});
  }

  Duration GetTime() const { return steady_clock::now() - time_origin_; }
  double DrawFraction() { return std::uniform_real_distribution<>()(random_); }

  const WorkloadOptions& options_;
  const Client client_;
  const TimePoint time_origin_;
  std::mt19937_64 random_{uint64_t{std::random_device()()} << 32 | std::random_device()()};
  Duration scheduled_time_{0};
  std::vector<std::byte> value_;
  std::vector<KeyedCall> calls_;
};

// The times at which calls are due. Thread-safe.
class ArrivalSchedule {
 public:
  explicit ArrivalSchedule(double calls_per_second) : calls_per_second_(calls_per_second) {}

  TimePoint TakeNextTime() {
    if (calls_per_second_ == 0) return steady_clock::now();
    const std::lock_guard lock(mutex_);
    const double seconds = std::exponential_distribution<>(calls_per_second_)(random_);
    return time_ += std::chrono::round<Duration>(seconds * 1s);
  }

 private:
  const double calls_per_second_;
  std::mutex mutex_;  // Guards the members below.
  std::mt19937_64 random_{std::random_device()()};
  TimePoint time_ = steady_clock::now();
};

bool HasFullRedundancy(const Inspection& inspection) {
  if (!inspection.info) return true;
  std::set<int> indexes;
  std::set<std::string> node_ids;
  for (const ChunkLocation& chunk : inspection.chunks) {
    indexes.insert(chunk.index);
    node_ids.insert(chunk.node_id);
  }
  return std::ssize(indexes) ==
             inspection.info->data_chunk_count + inspection.info->parity_chunk_count &&
         node_ids.size() == inspection.chunks.size();
}

}  // namespace

Result<std::vector<KeyedCall>> RunWorkload(const WorkloadOptions& options) {
  if (options.min_value_bytes < kMinTestValueBytes ||
      options.max_value_bytes < options.min_value_bytes) {
    return MakeError(StatusCode::kInvalidArgument, "value sizes must satisfy {} <= {} <= {}",
                     kMinTestValueBytes, options.min_value_bytes, options.max_value_bytes);
  }
  const TimePoint time_origin =
      steady_clock::now() - std::chrono::system_clock::now().time_since_epoch();
  std::vector<Worker> workers;
  std::vector<Client> clients;
  for (int index = 0; index < options.thread_count; ++index) {
    if (index % kThreadsPerClient == 0) {
      ASSIGN_OR_RETURN(Client client, Client::Create(options.client));
      clients.push_back(std::move(client));
    }
    workers.emplace_back(options, clients.back(), time_origin);
  }

  // Runs `task` once on each worker's thread, and logs the counter that the tasks share.
  const auto run_phase = [&](std::string_view name, uint64_t total_count, const auto& task) {
    std::atomic<uint64_t> counter = 0;
    std::vector<std::future<void>> tasks;
    tasks.reserve(workers.size());
    for (Worker& worker : workers) {
      tasks.push_back(std::async(std::launch::async, [&] { task(worker, counter); }));
    }
    TimePoint log_time = steady_clock::now();
    for (const std::future<void>& running_task : tasks) {
      for (; running_task.wait_until(log_time) == std::future_status::timeout;
           log_time += kProgressInterval) {
        spdlog::info("{}: {} of {}", name, counter.load(), total_count);
      }
    }
  };
  run_phase("initial sets", options.key_count, [&](Worker& worker, std::atomic<uint64_t>& counter) {
    for (uint64_t index = counter++; index < options.key_count; index = counter++) {
      worker.RunSet(index);
    }
  });
  std::vector<double> weights(options.key_count);
  for (size_t index = 0; index < weights.size(); ++index) {
    weights[index] = std::pow(index + 1, -kZipfExponent);
  }
  ArrivalSchedule schedule(options.calls_per_second);
  const TimePoint end_time = steady_clock::now() + options.duration;
  run_phase("random calls", options.call_count,
            [&](Worker& worker, std::atomic<uint64_t>& counter) {
              std::discrete_distribution<uint64_t> key_distribution(weights.begin(), weights.end());
              while (counter < options.call_count || steady_clock::now() < end_time) {
                worker.RunRandomCall(key_distribution, schedule.TakeNextTime());
                ++counter;
              }
            });
  run_phase("final gets", options.key_count, [&](Worker& worker, std::atomic<uint64_t>& counter) {
    for (uint64_t index = counter++; index < options.key_count; index = counter++) {
      worker.RunGet(index);
    }
  });

  for (const Client& client : clients) {
    for (const auto& [name, count] : client.GetCounters()) spdlog::debug("{} {}", name, count);
  }
  std::vector<KeyedCall> calls;
  for (const Worker& worker : workers) {
    calls.insert(calls.end(), worker.GetCalls().begin(), worker.GetCalls().end());
  }
  return calls;
}

Status WaitForFullRedundancy(const WorkloadOptions& options, Duration timeout) {
  ASSIGN_OR_RETURN(const Client client, Client::Create(options.client));
  const TimePoint deadline = steady_clock::now() + timeout;
  TimePoint log_time = steady_clock::now();
  for (uint64_t key_index = 0; key_index < options.key_count;) {
    if (steady_clock::now() >= log_time) {
      spdlog::info("keys with full redundancy: {} of {}", key_index, options.key_count);
      log_time += kProgressInterval;
    }
    const Result<Inspection> inspection = client.Inspect(GetKey(options, key_index));
    if (inspection.IsOk() && HasFullRedundancy(*inspection)) {
      ++key_index;
    } else if (steady_clock::now() < deadline) {
      std::this_thread::sleep_for(100ms);
    } else {
      return MakeError(StatusCode::kUnavailable, "key {} lacks chunks {} s after the last fault",
                       key_index, ToSeconds(timeout));
    }
  }
  return {};
}

}  // namespace stripecache
