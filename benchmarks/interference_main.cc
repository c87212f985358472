// Prints the latencies of 1 MiB gets and of deletes beside other work of their host, as JSON.
//
// Usage: stripecache bench --profile network --run interference
// With the name of a background load as its argument, it runs only that load until it is killed.

#include <spawn.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>
#include <random>

#include "bench/statistics.h"
#include "slow_buffer.h"
#include "stripecache/client.h"

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;
using Json = nlohmann::ordered_json;

constexpr Duration kProbeInterval = 5ms;
constexpr int kProbeThreadCount = 8;
constexpr Duration kBackgroundLeadTime = 300ms;
constexpr int kBatchKeyCount = 50;
constexpr size_t kBatchValueBytes = 8 * kMiB;
constexpr size_t kLargeValueBytes = 64 * kMiB;
constexpr int kLargeSetThreadCount = 4;

std::string GetVariable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  CHECK(value != nullptr, "{} is not set; use stripecache bench --profile network --run", name);
  return value;
}

void CheckStatus(const Status& status) { CHECK(status.IsOk(), "{}", status.GetMessage()); }

// Only the bits of `mask` are random in each word.
std::vector<uint64_t> GenerateWords(uint64_t mask) {
  std::vector<uint64_t> words(kLargeValueBytes / sizeof(uint64_t));
  std::mt19937_64 random(mask);
  std::ranges::generate(words, [&] { return random() & mask; });
  return words;
}

// Each method makes one call and checks its result. Thread-safe.
class CheckedCalls {
 public:
  explicit CheckedCalls(Client client) : client_(std::move(client)) {
    for (int i = 0; i < kBatchKeyCount; ++i) {
      batch_keys_.push_back(fmt::format("batch/{}", i));
      batch_.push_back({batch_keys_.back(), {GetRandomBytes().subspan(i, kBatchValueBytes)}});
    }
  }

  void PreloadValues() const {
    SetBatch();
    SetLargeValue(0, /*is_compressible=*/false);
    for (int i = 0; i < kProbeThreadCount; ++i) {
      CheckStatus(client_.Set(fmt::format("small/{}", i), GetRandomBytes().subspan(i, kMiB)));
    }
  }

  void GetSmallValue(int index) const {
    CheckValue(client_.Get(fmt::format("small/{}", index)), GetRandomBytes().subspan(index, kMiB));
  }

  void DeleteKey(int index) const { CheckStatus(client_.Delete(fmt::format("other/{}", index))); }

  void GetBatch() const {
    const std::vector<Result<Value>> values = client_.GetMany(batch_keys_);
    for (int i = 0; i < kBatchKeyCount; ++i) CheckValue(values[i], batch_[i].parts[0]);
  }

  void SetBatch() const { std::ranges::for_each(client_.SetMany(batch_), CheckStatus); }

  void SetLargeValue(int index, bool is_compressible) const {
    const std::span words = is_compressible ? compressible_words_ : random_words_;
    CheckStatus(client_.Set(fmt::format("large/{}", index), std::as_bytes(words)));
  }

  void GetLargeValue(MutableByteSpan buffer) const {
    CheckStatus(client_.GetInto("large/0", buffer).GetStatus());
    CHECK(AsText(buffer) == AsText(GetRandomBytes()));
  }

 private:
  ByteSpan GetRandomBytes() const { return std::as_bytes(std::span(random_words_)); }

  static void CheckValue(const Result<Value>& value, ByteSpan expected) {
    CheckStatus(value.GetStatus());
    CHECK(AsText(value->bytes) == AsText(expected));
  }

  const Client client_;
  const std::vector<uint64_t> random_words_ = GenerateWords(UINT64_MAX);
  const std::vector<uint64_t> compressible_words_ = GenerateWords(0x1f);
  std::vector<std::string> batch_keys_;
  std::vector<SetEntry> batch_;
};

// The threads repeat their call until their destruction.
std::vector<std::jthread> StartBackgroundLoad(const CheckedCalls& calls, std::string_view name) {
  std::vector<std::jthread> threads;
  const auto repeat_call = [&](const auto& make_call) {
    threads.emplace_back([make_call](const std::stop_token& stop) {
      while (!stop.stop_requested()) make_call();
    });
  };
  if (name == "get_many" || name == "batches") repeat_call([&calls] { calls.GetBatch(); });
  if (name == "set_many" || name == "batches") repeat_call([&calls] { calls.SetBatch(); });
  if (const bool is_compressible = name == "compressed_sets"; is_compressible || name == "sets") {
    for (int i = 1; i <= kLargeSetThreadCount; ++i) {
      repeat_call([&calls, i, is_compressible] { calls.SetLargeValue(i, is_compressible); });
    }
  }
  if (name == "slow_destination") {
    const auto buffer = std::make_shared<SlowBuffer>(kLargeValueBytes, 5ms);
    repeat_call([&calls, buffer] { calls.GetLargeValue(buffer->DiscardPages()); });
  }
  return threads;
}

// If `is_stopped`, the process runs for only 50 ms of every 250 ms.
void RunBackgroundProcess(const std::stop_token& stop, std::string load_name, bool is_stopped) {
  std::string program = "/proc/self/exe";
  const std::array<char*, 3> arguments = {program.data(), load_name.data(), nullptr};
  pid_t pid = 0;
  CHECK(posix_spawn(&pid, program.c_str(), nullptr, nullptr, arguments.data(), environ) == 0);
  std::this_thread::sleep_for(kBackgroundLeadTime);
  while (!stop.stop_requested()) {
    std::this_thread::sleep_for(50ms);
    if (!is_stopped) continue;
    kill(pid, SIGSTOP);
    std::this_thread::sleep_for(200ms);
    kill(pid, SIGCONT);
  }
  kill(pid, SIGKILL);
  int status = 0;
  waitpid(pid, &status, 0);
  CHECK(WTERMSIG(status) == SIGKILL, "the process of {} ended with status {}", load_name, status);
}

// An open loop: a latency starts at the call's scheduled time.
Json MeasureLatencies(Duration duration, const std::function<void(int thread_index)>& make_call) {
  std::vector<double> latencies_ms(duration / kProbeInterval);
  const TimePoint start_time = Clock::now() + kProbeInterval;
  std::vector<std::jthread> threads(kProbeThreadCount);
  for (int thread_index = 0; thread_index < kProbeThreadCount; ++thread_index) {
    threads[thread_index] = std::jthread([&, thread_index] {
      for (int i = thread_index; i < std::ssize(latencies_ms); i += kProbeThreadCount) {
        const TimePoint scheduled_time = start_time + i * kProbeInterval;
        std::this_thread::sleep_until(scheduled_time);
        make_call(thread_index);
        latencies_ms[i] = 1000 * ToSeconds(Clock::now() - scheduled_time);
      }
    });
  }
  threads.clear();
  std::ranges::sort(latencies_ms);
  return {{"p50_ms", GetQuantile(latencies_ms, 0.5)}, {"p99_ms", GetQuantile(latencies_ms, 0.99)}};
}

Json MeasureSmallCalls(const CheckedCalls& calls, Duration duration) {
  Json deletes;
  std::jthread thread(
      [&] { deletes = MeasureLatencies(duration, [&](int index) { calls.DeleteKey(index); }); });
  const Json gets = MeasureLatencies(duration, [&](int index) { calls.GetSmallValue(index); });
  thread.join();
  return {{"get", gets}, {"delete", deletes}};
}

Json MeasureScenarios(const CheckedCalls& calls, Duration duration) {
  Json report;
  const auto measure_scenario = [&](const std::string& name) {
    MeasureSmallCalls(calls, kBackgroundLeadTime);
    report[name] = MeasureSmallCalls(calls, duration);
    for (const auto& [call_name, latencies] : report[name].items()) {
      const double alone_ms = report["alone"][call_name]["p99_ms"];
      latencies["added_p99_ms"] = latencies["p99_ms"].get<double>() - alone_ms;
    }
  };
  measure_scenario("alone");
  for (const char* name : {"get_many", "set_many", "sets", "compressed_sets", "slow_destination"}) {
    const std::vector<std::jthread> threads = StartBackgroundLoad(calls, name);
    measure_scenario(name);
  }
  for (const bool is_stopped : {false, true}) {
    const std::jthread thread(RunBackgroundProcess, "batches", is_stopped);
    measure_scenario(is_stopped ? "stopped_process" : "other_process");
  }
  return report;
}

void RunProgram(const char* background_load_name) {
  const Result<Client> client =
      Client::Create({.address = GetVariable("STRIPECACHE_ADDRESS"),
                      .token_file = GetVariable("STRIPECACHE_TOKEN_FILE")});
  CheckStatus(client.GetStatus());
  const CheckedCalls calls(*client);
  if (background_load_name != nullptr) {
    for (std::jthread& thread : StartBackgroundLoad(calls, background_load_name)) thread.join();
    return;
  }
  const double seconds = Json::parse(GetVariable("BENCH_PARAMETERS"))["duration_seconds"];
  calls.PreloadValues();
  fmt::print("{}\n", MeasureScenarios(calls, std::chrono::round<Duration>(seconds * 1s)).dump());
}

}  // namespace
}  // namespace stripecache

int main(int /*argument_count*/, char** arguments) { stripecache::RunProgram(arguments[1]); }
