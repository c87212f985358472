#include "net/loop/worker_pool.h"

#include <sys/wait.h>

#include <future>

#include "net/loopback_test_fixture.h"

namespace stripecache {
namespace {

using WorkerPoolTest = LoopbackTest;

void RunJob(size_t task_count, const std::function<void(size_t)>& task) {
  if (task_count == 0) return;
  std::promise<void> finished;
  Job job(task_count, task, [&] { finished.set_value(); });
  const std::future<void> future = finished.get_future();
  const bool has_workers = job.OfferTasks(/*call_bytes=*/task_count);
  while (!has_workers && job.RunNextTask()) {
  }
  future.wait();
}

bool RunsEachTaskOnce(size_t task_count) {
  std::vector<int> run_counts(task_count);
  RunJob(task_count, [&](size_t index) {
    std::this_thread::sleep_for(index * 20us);
    ++run_counts[index];
  });
  return run_counts == std::vector<int>(task_count, 1);
}

TEST_F(WorkerPoolTest, ConcurrentCallersRunEachTaskOnce) {
  std::vector<std::jthread> threads(3);
  for (std::jthread& thread : threads) {
    thread = std::jthread([] {
      for (size_t count = 0; count < 100; ++count) EXPECT_TRUE(RunsEachTaskOnce(count % 20));
    });
  }
}

TEST_F(WorkerPoolTest, WorksInAChildForkedDuringAnotherThreadsJob) {
#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
  GTEST_SKIP() << "the sanitizers do not support new threads after a multithreaded fork";
#endif
  std::atomic<int> started_count = 0;
  const std::jthread thread([&](const std::stop_token& stop) {
    RunJob(16, [&](size_t) {
      ++started_count;
      while (!stop.stop_requested()) std::this_thread::sleep_for(1ms);
    });
  });
  PollUntil([&] { return started_count > 0; });
  const pid_t child = fork();
  if (child == 0) _exit(RunsEachTaskOnce(16) ? 0 : 1);
  int wait_status = 0;
  PollUntil([&] { return waitpid(child, &wait_status, WNOHANG) == child; });
  EXPECT_EQ(wait_status, 0);
}

TEST_F(WorkerPoolTest, LoopReportsTheEndOfItsTasksWithAndWithoutWorkers) {
  for (const bool use_workers : {false, true}) {
    StartClient({.use_transfer_threads = use_workers});
    for (size_t task_count = 0; task_count < 8; ++task_count) {
      std::vector<int> run_counts(task_count);
      bool is_done = false;
      const Handle tasks = client->StartTasks(
          task_count, 0, [&](size_t index) { ++run_counts[index]; }, [&] { is_done = true; });
      client->RunUntil([&] { return is_done; });
      EXPECT_EQ(run_counts, std::vector<int>(task_count, 1));
    }
  }
}

TEST_F(WorkerPoolTest, CancellationWaitsForRunningTasksAndSkipsTheRest) {
  StartClient({.use_transfer_threads = true});
  std::atomic<int> started_count = 0;
  std::atomic<int> finished_count = 0;
  const auto task = [&](size_t) {
    ++started_count;
    std::this_thread::sleep_for(1ms);
    ++finished_count;
  };
  Handle tasks = client->StartTasks(INT32_MAX, 0, task, [] { ADD_FAILURE(); });
  PollUntil([&] { return started_count > 0; });
  tasks = {};
  const int expected_count = finished_count;
  client->Poll();
  EXPECT_EQ(started_count, expected_count);
}

TEST_F(WorkerPoolTest, ParallelTransfersArriveIntactWhileOthersAreCancelled) {
  StartClient({.use_transfer_threads = true});
  std::vector<std::unique_ptr<EventLoop>> servers(6);
  std::vector<EventLoop*> loops = {client.get()};
  std::vector<std::unique_ptr<TestCall>> calls;
  constexpr size_t kPayloadBytes = 4 * kMiB + 5;
  for (auto& loop : servers) {
    loop = CreateLoop();
    loops.push_back(loop.get());
    const Address destination = ListenOnFreePort(*loop);
    for (int count = 0; count < 2; ++count) {
      calls.push_back(
          StartCall(*client, destination,
                    {1, "", MakePayload(MakeRandomBytes(kPayloadBytes, calls.size()))}));
    }
  }
  for (size_t index = 0; index < calls.size(); index += 2) {
    PollUntil(loops, [&] {
      for (size_t other = 1; other < calls.size(); other += 2) {
        const auto& sink = calls[other]->sink;
        if (sink != nullptr && !sink->GetBytes().empty()) calls[other]->handle = {};
      }
      return calls[index]->status.has_value();
    });
    ASSERT_THAT(*calls[index]->status, IsOk());
    EXPECT_TRUE(calls[index]->sink->GetBytes() == MakeRandomBytes(kPayloadBytes, index));
  }
}

}  // namespace
}  // namespace stripecache
