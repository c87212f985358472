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

constexpr uint64_t kStableKeyInterval = 4;
constexpr double kZipfExponent = 0.9;
constexpr double kSetProbability = 0.11;
constexpr double kDeleteProbability = 0.01;
constexpr double kCancelProbability = 0.02;
constexpr double kBatchProbability = 0.01;
constexpr int kBatchKeyCount = 4;
constexpr double kRangeProbability = 0.1;
constexpr double kTimeToLiveProbability = 0.03;
constexpr Duration kTimeToLive = 2s;
constexpr std::array kCompressions = {Compression::kAuto, Compression::kNone, Compression::kLz4,
                                      Compression::kZstd};
constexpr std::byte kUnusedByte{0x5a};
constexpr Duration kProgressInterval = 10s;
// Tables of 1 to 64 MiB that compress eightfold.
constexpr uint64_t kMinTableBytes = kMiB / 8;
constexpr uint64_t kMaxTableBytes = 64 * kMiB / 8;
constexpr double kFillerReadProbability = 0.05;
// The time in which clients write as many bytes as the nodes have memory.
constexpr Duration kTurnoverTime = 3840s;
constexpr Duration kObservationTimeout = 2min;

std::string GetKey(const WorkloadOptions& options, uint64_t key_index) {
  return fmt::format("fault-check/{}", options.first_key_index + key_index);
}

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

RecordKind ParseMissKind(const Status& status) {
  using enum RecordKind;
  for (const RecordKind kind : {kDeleted, kEvicted, kExpired, kLost}) {
    if (status.GetMessage() == GetRecordKindName(kind)) return kind;
  }
  return kNoRecord;
}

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

// The calls of one thread.
class Workload::Worker {
 public:
  Worker(const WorkloadOptions& options, Client client, TimePoint time_origin)
      : options_(options), client_(std::move(client)), time_origin_(time_origin) {}

  void RunScheduledCall(TimePoint scheduled_time, const std::function<void()>& run_call) {
    std::this_thread::sleep_until(scheduled_time);
    scheduled_time_ = scheduled_time - time_origin_;
    run_call();
    scheduled_time_ = 0s;
  }

  void RunRandomCall(std::discrete_distribution<uint64_t>& key_distribution,
                     uint64_t filler_count) {
    const uint64_t key_index = key_distribution(random_);
    if (filler_count > 0 && DrawFraction() < kFillerReadProbability) {
      RunGet(options_.key_count + random_() % filler_count);
    } else if (DrawFraction() < kCancelProbability) {
      RunCancelledGet(key_index);
    } else if (DrawFraction() < kRangeProbability) {
      RunRangeRead(key_index);
    } else if (DrawFraction() < kBatchProbability) {
      RunBatchedGets(key_distribution);
    } else if (options_.is_read_only || (key_index + 1) % kStableKeyInterval == 0) {
      RunGet(key_index);
    } else if (DrawFraction() < kDeleteProbability) {
      RunDelete(key_index);
    } else if (DrawFraction() < kSetProbability || RunGet(key_index) == StatusCode::kMiss) {
      RunSet(key_index);
    }
  }

  StatusCode RunGet(uint64_t key_index) {
    const Duration start_time = GetTime();
    const Result<Value> value = client_.Get(GetKey(options_, key_index));
    last_get_duration_ = GetTime() - start_time;
    RecordGet(key_index, start_time, value);
    return value.GetCode();
  }

  void RunSet(uint64_t key_index) {
    value_.resize(DrawValueSize());
    RecordedCall call{.type = CallType::kSet, .value_id = random_() | 1};
    FillTestValue(call.value_id, value_);
    call.start_time = GetTime();
    SetOptions set_options{.content_type = std::to_string(call.value_id),
                           .compression = kCompressions[random_() % kCompressions.size()]};
    if (DrawFraction() < kTimeToLiveProbability) {
      set_options.time_to_live = kTimeToLive;
      call.earliest_loss_time = call.start_time + kTimeToLive;
    }
    const std::string key = GetKey(options_, key_index);
    const auto start_set = [&](auto on_done) {
      return client_.SetAsync(key, value_, set_options, on_done);
    };
    const bool is_cancelled = scheduled_time_ > 0s && DrawFraction() < kCancelProbability;
    RecordCall(key_index, call,
               is_cancelled ? CancelCall<Status>(start_set) : client_.Set(key, value_, set_options),
               value_.size());
    // No node may store bytes that the buffer has after the call.
    std::ranges::fill(value_, kUnusedByte);
  }

  // Nodes see only stored bytes, so an uncompressed value can stand for a compressed table.
  uint64_t RunFillerSet(uint64_t key_index, uint32_t scale_divisor) {
    value_.resize(
        std::max(DrawSize(kMinTableBytes, kMaxTableBytes) / scale_divisor, kMinTestValueBytes));
    RecordedCall call{.type = CallType::kSet, .value_id = random_() | 1};
    FillTestValue(call.value_id, value_);
    call.start_time = GetTime();
    RecordCall(
        key_index, call,
        client_.Set(GetKey(options_, key_index), value_, {.compression = Compression::kNone}),
        value_.size());
    return value_.size();
  }

  Result<Inspection> InspectKey(uint64_t key_index) const {
    return client_.Inspect(GetKey(options_, key_index));
  }

  const std::vector<KeyedCall>& GetCalls() const { return calls_; }

 private:
  // Cancels the call at a random point, which must not affect the other calls of the client.
  template <typename Outcome, typename Starter>
  Outcome CancelCall(const Starter& start_call) {
    const auto outcome = std::make_shared<std::promise<Outcome>>();
    std::future<Outcome> result = outcome->get_future();
    const Call call =
        start_call([outcome](Outcome value) { outcome->set_value(std::move(value)); });
    result.wait_for(2 * DrawFraction() * last_get_duration_);
    call.Cancel();
    return result.get();
  }

  void RunCancelledGet(uint64_t key_index) {
    CHECK(std::ranges::count(get_buffer_, kUnusedByte) == std::ssize(get_buffer_),
          "a get wrote to its buffer after its callback");
    get_buffer_.resize(options_.max_value_bytes);
    const Duration start_time = GetTime();
    const auto info = CancelCall<Result<ObjectInfo>>([&](auto on_done) {
      return client_.GetIntoAsync(GetKey(options_, key_index), get_buffer_, on_done);
    });
    RecordGet(key_index, start_time,
              info.IsOk()
                  ? Result<Value>(Value{*info, std::span(get_buffer_).first(info->size_bytes)})
                  : info.GetStatus());
    std::ranges::fill(get_buffer_, kUnusedByte);
  }

  // The ranges may overlap, and pass the end of the value.
  void RunRangeRead(uint64_t key_index) {
    std::vector<std::vector<std::byte>> buffers(1 + random_() % 3);
    std::vector<ValueRange> ranges;
    for (std::vector<std::byte>& buffer : buffers) {
      buffer.resize(random_() % DrawValueSize());
      ranges.push_back({random_() % DrawValueSize(), buffer});
    }
    RecordedCall call{.type = CallType::kGet, .start_time = GetTime()};
    const Result<ObjectInfo> info = client_.GetRanges(GetKey(options_, key_index), ranges);
    if (info.IsOk()) {
      call.value_id = std::stoull(info->content_type);
      for (const auto& [offset, buffer] : ranges) {
        if (!MatchesTestValue(call.value_id, info->size_bytes, offset, buffer)) call.value_id = 0;
      }
    }
    RecordCall(key_index, call, info.GetStatus(), /*value_bytes=*/0);
  }

  void RunBatchedGets(std::discrete_distribution<uint64_t>& key_distribution) {
    std::vector<uint64_t> key_indexes;
    std::vector<std::string> keys;
    while (keys.size() < kBatchKeyCount) {
      key_indexes.push_back(key_distribution(random_));
      keys.push_back(GetKey(options_, key_indexes.back()));
    }
    const Duration start_time = GetTime();
    const std::vector<Result<Value>> values = client_.GetMany(keys);
    for (size_t index = 0; index < keys.size(); ++index)
      RecordGet(key_indexes[index], start_time, values.at(index));
  }

  void RecordGet(uint64_t key_index, Duration start_time, const Result<Value>& value) {
    RecordedCall call{.type = CallType::kGet, .start_time = start_time};
    if (value.IsOk()) call.value_id = IdentifyTestValue(value->bytes).value_or(0);
    RecordCall(key_index, call, value.GetStatus(), value.IsOk() ? value->bytes.size() : 0);
  }

  void RunDelete(uint64_t key_index) {
    const RecordedCall call{.type = CallType::kDelete, .start_time = GetTime()};
    RecordCall(key_index, call, client_.Delete(GetKey(options_, key_index)), /*value_bytes=*/0);
  }

  void RecordCall(uint64_t key_index, RecordedCall call, const Status& status,
                  uint64_t value_bytes) {
    call.end_time = GetTime();
    call.code = status.GetCode();
    const bool is_cancelled = call.code == StatusCode::kInterrupted;
    if (is_cancelled && call.type != CallType::kGet) call.code = StatusCode::kOutcomeUnknown;
    if (!call.IsComplete() && !is_cancelled) {
      spdlog::warn("{}: {}: {}", GetKey(options_, key_index), FormatCall(call),
                   status.GetMessage());
    }
    calls_.push_back({options_.first_key_index + key_index, call, value_bytes, scheduled_time_,
                      ParseMissKind(status), is_cancelled});
  }

  Duration GetTime() const { return steady_clock::now() - time_origin_; }
  size_t DrawSize(uint64_t min_bytes, uint64_t max_bytes) {
    const auto minimum = static_cast<double>(min_bytes);
    return static_cast<size_t>(minimum *
                               std::pow(static_cast<double>(max_bytes) / minimum, DrawFraction()));
  }
  size_t DrawValueSize() { return DrawSize(options_.min_value_bytes, options_.max_value_bytes); }
  double DrawFraction() { return std::uniform_real_distribution<>()(random_); }

  const WorkloadOptions& options_;
  const Client client_;
  const TimePoint time_origin_;
  std::mt19937_64 random_{uint64_t{std::random_device()()} << 32 | std::random_device()()};
  Duration scheduled_time_{0};
  Duration last_get_duration_ = 1ms;
  std::vector<std::byte> value_;
  std::vector<std::byte> get_buffer_;
  std::vector<KeyedCall> calls_;
};

Workload::Workload(WorkloadOptions options)
    : options_(std::move(options)),
      time_origin_(steady_clock::now() - std::chrono::system_clock::now().time_since_epoch()) {}

Workload::~Workload() {
  for (const Client& client : clients_) {
    for (const auto& [name, count] : client.GetCounters()) spdlog::debug("{} {}", name, count);
  }
}

Result<std::unique_ptr<Workload>> Workload::Create(const WorkloadOptions& options) {
  if (options.min_value_bytes < kMinTestValueBytes ||
      options.max_value_bytes < options.min_value_bytes) {
    return MakeError(StatusCode::kInvalidArgument, "value sizes must satisfy {} <= {} <= {}",
                     kMinTestValueBytes, options.min_value_bytes, options.max_value_bytes);
  }
  std::unique_ptr<Workload> workload(new Workload(options));
  ClientOptions client_options = options.client;
  client_options.shares_connections = false;
  if (!options.retains_values) client_options.tuning = "retain_values=0";
  for (int index = 0; index < options.thread_count; ++index) {
    if (index % options.threads_per_client == 0) {
      ASSIGN_OR_RETURN(Client client, Client::Create(client_options));
      workload->clients_.push_back(std::move(client));
    }
    workload->workers_.emplace_back(workload->options_, workload->clients_.back(),
                                    workload->time_origin_);
  }
  return workload;
}

void Workload::RunPhase(std::string_view name, uint64_t total_count,
                        const std::function<void(Worker&, std::atomic<uint64_t>& counter)>& task) {
  std::atomic<uint64_t> counter = 0;
  std::vector<std::future<void>> tasks;
  tasks.reserve(workers_.size());
  for (Worker& worker : workers_) {
    tasks.push_back(std::async(std::launch::async, [&] { task(worker, counter); }));
  }
  TimePoint log_time = steady_clock::now();
  for (const std::future<void>& running_task : tasks) {
    for (; running_task.wait_until(log_time) == std::future_status::timeout;
         log_time += kProgressInterval) {
      spdlog::info("{}: {} of {}", name, counter.load(), total_count);
    }
  }
}

void Workload::VisitKeys(std::string_view name,
                         const std::function<void(Worker&, uint64_t key_index)>& visit) {
  RunPhase(name, key_count_, [&](Worker& worker, std::atomic<uint64_t>& counter) {
    for (uint64_t index = counter++; index < key_count_; index = counter++) {
      visit(worker, index);
    }
  });
}

void Workload::SetAllKeys() { VisitKeys("initial sets", &Worker::RunSet); }

void Workload::SetFiller(Worker& worker) {
  filler_bytes_ += worker.RunFillerSet(key_count_++, scale_divisor_);
}

Result<ClusterObservation> Workload::ObserveAllNodes() const {
  ASSIGN_OR_RETURN(AdminClient admin, AdminClient::Create(options_.client));
  const auto is_live = [](const NodeInfo& node) { return node.state != NodeState::kDead; };
  for (const TimePoint deadline = steady_clock::now() + kObservationTimeout;
       steady_clock::now() < deadline; std::this_thread::sleep_for(100ms)) {
    Result<ClusterObservation> result = ObserveCluster(admin);
    if (result.IsOk() &&
        std::ssize(result->statistics) >= std::ranges::count_if(result->map.nodes, is_live)) {
      return result;
    }
  }
  return MakeError(StatusCode::kUnavailable, "a node sent no statistics for {} s",
                   ToSeconds(kObservationTimeout));
}

Status Workload::FillCache() {
  if (options_.fill_percent == 0) return {};
  for (bool is_full = false; !is_full;) {
    ASSIGN_OR_RETURN(const ClusterObservation observation, ObserveAllNodes());
    scale_divisor_ = observation.map.parameters.scale_divisor;
    memory_bytes_ = 0;
    uint64_t capacity_bytes = 0;
    uint64_t used_bytes = 0;
    for (const NodeStatistics& node : observation.statistics) {
      memory_bytes_ += node.memory_bytes;
      capacity_bytes += node.capacity_bytes;
      used_bytes += node.used_bytes;
      is_full |= node.eviction_count > 0;
    }
    const uint64_t missing_bytes =
        std::max(capacity_bytes / 100 * options_.fill_percent, used_bytes) - used_bytes;
    spdlog::info("the nodes use {} of {} bytes", used_bytes, capacity_bytes);
    if (is_full && options_.fill_percent < 100) {
      return MakeError(StatusCode::kCorrupt, "a node evicts although only {} of {} bytes are used",
                       used_bytes, capacity_bytes);
    }
    if (options_.fill_percent < 100 && missing_bytes <= capacity_bytes / 500) break;
    // Coding and records less than double a size. After the first eviction, the other nodes fill.
    const uint64_t end_bytes =
        filler_bytes_ +
        std::max(missing_bytes / 2, options_.fill_percent == 100 ? capacity_bytes / 16 : 0);
    RunPhase("filler bytes", end_bytes, [&](Worker& worker, std::atomic<uint64_t>& counter) {
      while ((counter = filler_bytes_.load()) < end_bytes) SetFiller(worker);
    });
  }
  return {};
}

FillerTotals Workload::GetAllKeys() {
  std::atomic<uint64_t> hit_count = 0;
  std::atomic<uint64_t> hit_bytes = 0;
  VisitKeys("gets of all keys", [&](Worker& worker, uint64_t key_index) {
    if (worker.RunGet(key_index) != StatusCode::kOk || key_index < options_.key_count) return;
    ++hit_count;
    hit_bytes += worker.GetCalls().back().value_bytes;
  });
  return {key_count_ - options_.key_count - hit_count, filler_bytes_ - hit_bytes};
}

void Workload::RunRandomCalls(const std::function<bool()>& may_stop) {
  std::vector<double> weights(options_.key_count);
  for (size_t index = 0; index < weights.size(); ++index) {
    weights[index] = std::pow(index + 1, -kZipfExponent);
  }
  ArrivalSchedule schedule(options_.calls_per_second);
  const TimePoint start_time = steady_clock::now();
  const TimePoint end_time = start_time + options_.duration;
  const auto is_filler_due = [&, initial_bytes = filler_bytes_.load()] {
    return options_.AddsObjects() &&
           filler_bytes_ - initial_bytes <
               memory_bytes_ / (kTurnoverTime / 1ms) * ((steady_clock::now() - start_time) / 1ms);
  };
  RunPhase(
      "random calls", options_.call_count, [&](Worker& worker, std::atomic<uint64_t>& counter) {
        std::discrete_distribution<uint64_t> key_distribution(weights.begin(), weights.end());
        while (counter < options_.call_count || steady_clock::now() < end_time || !may_stop()) {
          worker.RunScheduledCall(schedule.TakeNextTime(), [&] {
            if (is_filler_due()) return SetFiller(worker);
            worker.RunRandomCall(key_distribution, key_count_ - options_.key_count);
          });
          ++counter;
        }
      });
}

Result<std::vector<KeyNodes>> Workload::WaitForFullRedundancy(Duration timeout) {
  const TimePoint deadline = steady_clock::now() + timeout;
  std::vector<KeyNodes> nodes(key_count_);
  std::atomic<uint64_t> degraded_key_count = 0;
  VisitKeys("keys with full redundancy", [&](Worker& worker, uint64_t key_index) {
    while (true) {
      const Result<Inspection> inspection = worker.InspectKey(key_index);
      if (inspection.IsOk() && HasFullRedundancy(*inspection)) {
        for (const ChunkLocation& chunk : inspection->chunks)
          nodes[key_index].holders.insert(chunk.node_id);
        nodes[key_index].members = {inspection->member_node_ids.begin(),
                                    inspection->member_node_ids.end()};
        if (const std::optional<ObjectInfo>& info = inspection->info) {
          nodes[key_index].chunk_bytes = info->stored_size_bytes / info->data_chunk_count;
        }
        return;
      }
      if (steady_clock::now() >= deadline) break;
      std::this_thread::sleep_for(100ms);
    }
    ++degraded_key_count;
  });
  if (degraded_key_count == 0) return nodes;
  return MakeError(StatusCode::kUnavailable, "{} keys lack chunks after {} s",
                   degraded_key_count.load(), ToSeconds(timeout));
}

std::vector<KeyedCall> Workload::CopyCalls() const {
  std::vector<KeyedCall> calls;
  for (const Worker& worker : workers_) {
    calls.insert(calls.end(), worker.GetCalls().begin(), worker.GetCalls().end());
  }
  return calls;
}

}  // namespace stripecache
