#include "bench/load_generator.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <mutex>
#include <nlohmann/json.hpp>

#include "common/file.h"
#include "common/text.h"
#include "net/loop/event_loop.h"

namespace stripecache {
namespace {

// Sizes the address range of the samples in saturation mode; only the used part is committed.
constexpr double kMaxCallsPerSecond = 5e6;
constexpr int kMinPreloadProcessCount = 8;
constexpr uint64_t kMaxPreloadBytesPerNode = 32 * kMiB;

size_t GetMaxSampleCount(const BenchOptions& options, const Workload& workload) {
  const size_t operation_count =
      options.saturate
          ? static_cast<size_t>(kMaxCallsPerSecond * ToSeconds(options.warm_up + options.duration))
          : workload.operations.size();
  // Each miss adds a set.
  return 2 *
         (kPreloadAttemptCount * workload.preload.size() + operation_count + options.thread_count);
}

// Returns the number of processes that the threads need under the file descriptor limit.
int ChooseProcessCount(const BenchOptions& options, int thread_count, int min_process_count) {
  const int server_count =
      options.node_count * (options.use_valkey_cluster ? options.copy_count : 1);
  const int descriptors_per_thread = server_count + options.added_node_count + 8;
  const size_t threads_per_process =
      std::clamp<size_t>(GetDefaultMaxConnectionCount() / descriptors_per_thread, 1, thread_count);
  return std::max(static_cast<int>((thread_count + threads_per_process - 1) / threads_per_process),
                  std::min(min_process_count, thread_count));
}

// The pipe carries one JSON value: an object of counters, or an error message.
[[noreturn]] void ReportResult(FileDescriptor& result_pipe, const Result<CounterMap>& result) {
  const nlohmann::json value =
      result.IsOk() ? nlohmann::json(*result) : nlohmann::json(result.GetStatus().GetMessage());
  const std::string text = value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  if (!WriteAllBytes(result_pipe.Get(), text, "result pipe").IsOk()) _exit(EXIT_FAILURE);
  result_pipe = {};
  while (true) pause();
}

Result<CounterMap> ReadResult(pid_t pid, const FileDescriptor& result_pipe) {
  std::string text;
  std::array<char, 4096> buffer{};
  for (ssize_t size = 0; (size = read(result_pipe.Get(), buffer.data(), buffer.size())) > 0;) {
    text.append(buffer.data(), size);
  }
  const auto value = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (value.is_object()) return value.get<CounterMap>();
  if (value.is_string()) return Status(StatusCode::kUnavailable, value.get<std::string>());
  return MakeError(StatusCode::kSystemError, "client process {} ended without a result", pid);
}

LoadState& CreateState(const MappedBuffer& state_memory, const MappedBuffer& sample_memory) {
  const MutableByteSpan bytes = sample_memory.GetBytes();
  return *new (state_memory.GetBytes().data()) LoadState{
      .samples = {reinterpret_cast<Sample*>(bytes.data()), bytes.size() / sizeof(Sample)}};
}

}  // namespace

LoadGenerator::LoadGenerator(const BenchOptions& options, const Workload& workload,
                             const Backend& backend, int core_count)
    : pattern_(FindMaxSize(workload), options.use_sparse_check, workload.files),
      state_memory_(sizeof(LoadState), MappedBuffer::kShared),
      sample_memory_(GetMaxSampleCount(options, workload) * sizeof(Sample), MappedBuffer::kShared),
      context_{options, workload, backend, pattern_, CreateState(state_memory_, sample_memory_)} {
  const auto permit_count = std::clamp<uint64_t>(
      kMaxPreloadBytesPerNode * options.node_count / FindMaxSize(context_.workload), 1,
      4 * core_count);
  for (uint64_t i = 0; i < permit_count; ++i) context_.state.preparation_permits.unlock();
}

void LoadGenerator::KillProcesses() {
  for (const ClientProcess& process : processes_) kill(process.pid, SIGKILL);
  for (const ClientProcess& process : processes_) waitpid(process.pid, nullptr, 0);
  processes_.clear();
}

Status LoadGenerator::StartPreload() {
  if (context_.workload.preload.empty()) return {};
  const int count =
      ChooseProcessCount(context_.options, kPreloadThreadCount, kMinPreloadProcessCount);
  for (int i = 0; i < count; ++i) {
    RETURN_IF_ERROR(StartProcess([&](const ResultCallback& report_result) {
      setenv(kHostCacheSizeVariable, "0", /*replace=*/1);
      RunPreloadThreads(context_, i, count, report_result);
    }));
  }
  return {};
}

Status LoadGenerator::StartClients(const std::vector<ClientHost>& hosts) {
  const BenchOptions& options = context_.options;
  // On a link, the number of processes that share it is a parameter of the experiment.
  const bool is_count_fixed = options.HasLinks() || !context_.workload.host_labels.empty();
  const int count =
      is_count_fixed ? std::min(options.min_process_count, options.thread_count)
                     : ChooseProcessCount(options, options.thread_count, options.min_process_count);
  for (int i = 0; i < count; ++i) {
    RETURN_IF_ERROR(StartProcess([&](const ResultCallback& report_result) {
      if (const Status status = hosts[i % hosts.size()].EnterNamespaces(); !status.IsOk())
        report_result(status);
      RunClientThreads(context_, i, count, report_result);
    }));
  }
  return {};
}

Status LoadGenerator::StartProcess(const std::function<void(const ResultCallback&)>& run_process) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) return MakeSystemError("cannot create a pipe");
  FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  const pid_t pid = fork();
  if (pid < 0) return MakeSystemError("cannot start a client process");
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    setsid();  // The kernel shares CPU time between sessions, and each server has its own.
    std::mutex first_result_mutex;
    run_process([&](const auto& result) {
      const std::lock_guard lock(first_result_mutex);
      ReportResult(write_end, result);
    });
    _exit(EXIT_FAILURE);
  }
  processes_.push_back({pid, std::move(read_end)});
  return {};
}

bool LoadGenerator::IsPrepared() const {
  return context_.state.prepared_thread_count == context_.options.thread_count;
}

void LoadGenerator::StartOperations(TimePoint start_time) {
  context_.state.start_time = start_time;
  for (size_t i = 0; i < context_.options.thread_count + processes_.size(); ++i) {
    context_.state.start_permits.unlock();
  }
}

Result<bool> LoadGenerator::PollProcesses() {
  bool is_finished = true;
  for (ClientProcess& process : processes_) {
    if (!process.result_pipe.IsValid()) continue;
    if (pollfd event{process.result_pipe.Get(), POLLIN}; poll(&event, 1, 0) != 1) {
      is_finished = false;
      continue;
    }
    ASSIGN_OR_RETURN(const CounterMap counters, ReadResult(process.pid, process.result_pipe));
    AddCounters(counters, counters_);
    process.result_pipe = {};
  }
  return is_finished;
}

std::vector<pid_t> LoadGenerator::GetPids() const {
  std::vector<pid_t> pids(processes_.size());
  std::ranges::transform(processes_, pids.begin(), &ClientProcess::pid);
  return pids;
}

std::span<Sample> LoadGenerator::GetSamples() const {
  return context_.state.samples.first(context_.state.sample_count);
}

}  // namespace stripecache
