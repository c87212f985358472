// Runs a workload in forked client processes, and collects their samples.
//
// The clients use as many processes as their connections need under the file descriptor limit. The
// main process stays free to inject faults, and can clean up even if a client crashes or hangs.
#pragma once

#include <sys/types.h>

#include <vector>

#include "bench/client_host.h"
#include "bench/client_process.h"
#include "common/file_descriptor.h"

namespace stripecache {

class LoadGenerator {
 public:
  LoadGenerator(const BenchOptions& options, const Workload& workload, const Backend& backend,
                int core_count);
  ~LoadGenerator() { KillProcesses(); }

  // For both of these, the caller must have no other thread. The preload has its own processes, so
  // that the measured clients learn nothing from it.
  Status StartPreload();
  // The processes connect. `hosts` has one element for each client host.
  Status StartClients(const std::vector<ClientHost>& hosts);
  void KillProcesses();
  bool IsPrepared() const;
  // The warm-up begins now, and the measurement at `start_time`. Requires IsPrepared().
  void StartOperations(TimePoint start_time);
  // Returns whether all processes have finished, without waiting. Fails if one has failed.
  Result<bool> PollProcesses();

  const LoadState& GetState() const { return context_.state; }
  std::vector<pid_t> GetPids() const;
  // These are complete once PollProcesses has returned true.
  std::span<Sample> GetSamples() const;
  const CounterMap& GetCounters() const { return counters_; }

 private:
  struct ClientProcess {
    pid_t pid = 0;
    FileDescriptor result_pipe;  // Invalid once the result has been read.
  };

  Status StartProcess(const std::function<void(const ResultCallback&)>& run_process);

  const ValuePattern pattern_;
  const MappedBuffer state_memory_;
  const MappedBuffer sample_memory_;
  const LoadContext context_;
  std::vector<ClientProcess> processes_;
  CounterMap counters_;
};

}  // namespace stripecache
