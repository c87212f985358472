// Runs the operations of one Client as calls on the runtime of the current process.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "client/read/trace_recorder.h"
#include "client/runtime/call_deadline.h"
#include "client/runtime/call_waiter.h"
#include "client/runtime/loop_pool.h"
#include "client/runtime/statistics_recorder.h"
#include "stripecache/client.h"

namespace stripecache {

// kAnyLoop requires that the call is one operation, whose callback starts no other.
enum class LoopChoice : uint8_t { kMainLoop, kAnyLoop };

// Thread-safe. Clients with the same credential share a runtime, and those that also have the same
// seeds, as text, share a LoopPool. A forked child starts with new ones.
class CallRunner {
 public:
  static Result<std::shared_ptr<CallRunner>> Create(ClientOptions options);
  CallRunner(const CallRunner&) = delete;
  CallRunner& operator=(const CallRunner&) = delete;
  ~CallRunner();

  // Constructs OperationType(ClientContext, arguments...) on the loop, starts it, and destroys it
  // before `on_done` runs. An operation that had no effect runs again if its cluster has been
  // replaced. If `validation` is an error, the call only reports that.
  template <typename OperationType, typename... Arguments>
  Call StartOperation(Status validation, Callback<typename OperationType::Outcome> on_done,
                      Arguments... arguments);

  // Gives the operations that `start` starts on this thread their ClientContext::batch_index.
  template <typename Start>
  static Call StartBatchElement(uint32_t batch_index, const Start& start) {
    batch_index_ = batch_index;
    Call call = start();
    batch_index_ = 0;
    return call;
  }

  // The deadline of the operations that `start` starts on this thread counts from `start_time`, if
  // there is one, because they continue a call that began then.
  template <typename Start>
  static Call ContinueCall(std::optional<TimePoint> start_time, const Start& start) {
    earlier_start_time_ = start_time;
    const absl::Cleanup reset = [] { earlier_start_time_.reset(); };
    return start();
  }

  // Calls `start(on_done, waiter)`, which returns a Call, and waits for the outcome.
  template <typename Outcome, typename Start>
  Outcome RunCall(const Start& start, LoopChoice choice = LoopChoice::kMainLoop) {
    ASSIGN_OR_RETURN(const auto loop, ChooseLoopForWaiting(choice));
    CallWaiter waiter(loop->runtime);
    std::optional<Outcome> outcome;
    const auto on_done = [&](Outcome result) {
      outcome = std::move(result);
      waiter.MarkDone();
    };
    waiter.RunCall([&] { return StartOnLoop(*loop, [&] { return start(on_done, waiter); }); },
                   options_.is_interrupted);
    return *std::move(outcome);
  }

  // Runs the operations that `start` starts on this thread on `loop`, instead of the main loop.
  template <typename Start>
  static Call StartOnLoop(const ClientLoop& loop, const Start& start) {
    assigned_loop_ = &loop;
    const absl::Cleanup reset = [] { assigned_loop_ = nullptr; };
    return start();
  }

  // Runs `callback` as that of a call which has nothing to do.
  void PostCallback(std::function<void()> callback);
  // Keep the result until the call ends. Fails with kInvalidArgument in a callback, where waiting
  // would stop the loop forever.
  Result<std::shared_ptr<const ClientLoop>> ChooseLoopForWaiting(LoopChoice choice);
  std::map<std::string, uint64_t> GetCounters();
  ClientStatistics GetStatistics();
  // See ClusterClock. Returns the wall time before the first write.
  Duration GetClusterTime();
  // Returns that of a recent write, or zero before the first.
  MapStamp GetWriteStamp();

 private:
  struct ProcessState {
    std::shared_ptr<LoopPool> loops;
    const ClientLoop& main_loop = loops->GetMainLoop();
    uint64_t client_number = main_loop.state->seed_verifier.RegisterClient();
    // Whether a call of this client has succeeded on the main loop, which shows that SeedVerifier
    // admits it, and no call has failed since.
    std::shared_ptr<std::atomic<bool>> is_cluster_verified = std::make_shared<std::atomic<bool>>();
    std::map<std::string, uint64_t> initial_counters = loops->GetCounters();
    std::shared_ptr<StatisticsRecorder> statistics = std::make_shared<StatisticsRecorder>();
    uint64_t fork_count = EventLoop::GetForkCount();
  };
  template <typename OperationType>
  struct OperationCall;

  CallRunner(ClientOptions options, ClientTuning tuning, Credentials credentials);

  Result<const ProcessState*> GetProcessState();
  Result<std::unique_ptr<ProcessState>> CreateProcessState(const NameResolver& seeds) const;

  static inline thread_local uint32_t batch_index_ = 0;
  static inline thread_local std::optional<TimePoint> earlier_start_time_;
  static inline thread_local const ClientLoop* assigned_loop_ = nullptr;

  const ClientOptions options_;
  const ClientTuning tuning_;
  const Credentials credentials_;
  // Owned. A forked child leaks its parent's, whose locks other threads may have held.
  std::atomic<const ProcessState*> process_ = nullptr;
};

// The callback of the running operation owns the instance.
template <typename OperationType>
struct CallRunner::OperationCall : std::enable_shared_from_this<OperationCall<OperationType>> {
  using Outcome = typename OperationType::Outcome;

  void Start() {
    operation = create_operation(*context);
    deadline_timer = StartDeadlineTimer(*context, *operation);
    operation->Start([self = this->shared_from_this()](Outcome outcome) {
      std::shared_ptr(self)->Finish(std::move(outcome));
    });
  }

  void Finish(Outcome outcome) {
    deadline_timer = {};
    if (operation->IsClusterReplaced() && !buffer_guard.IsRevoked() &&
        outcome.GetCode() != StatusCode::kOutcomeUnknown) {
      return Start();
    }
    if (is_on_main_loop) loops->UpdateExtraLoops();
    const bool is_answered = outcome.IsOk() || outcome.GetCode() == StatusCode::kMiss;
    if (is_on_main_loop || !is_answered) *is_cluster_verified = is_answered;
    if constexpr (requires { operation->GetCallSample(); }) {
      statistics->RecordCall(operation->GetCallSample(), GetStatusOf(outcome),
                             context->environment.GetTime() - start_time);
    }
    operation = nullptr;
    if (trace_recorder) trace_recorder->FinishTrace(GetStatusOf(outcome));
    trace_recorder = nullptr;
    loops = nullptr;
    create_operation = nullptr;
    std::exchange(on_done, nullptr)(std::move(outcome));
    retention = nullptr;
  }

  static Status GetStatusOf(const Outcome& outcome) {
    if constexpr (std::is_same_v<Outcome, Status>) {
      return outcome;
    } else {
      return outcome.GetStatus();
    }
  }

  void Cancel() {
    if (operation) operation->Abort({StatusCode::kInterrupted, "the call was interrupted"});
  }

  BufferGuard buffer_guard;
  std::shared_ptr<ClientRuntime> runtime;
  std::shared_ptr<void> retention;
  std::shared_ptr<LoopPool> loops;
  bool is_on_main_loop = true;
  std::shared_ptr<std::atomic<bool>> is_cluster_verified;
  std::shared_ptr<StatisticsRecorder> statistics;
  TimePoint start_time;
  std::optional<ClientContext> context;
  // Keeps the state of `context` alive.
  std::function<std::unique_ptr<OperationType>(const ClientContext&)> create_operation;
  Callback<Outcome> on_done;
  std::unique_ptr<TraceRecorder> trace_recorder;
  std::unique_ptr<OperationType> operation;
  Handle deadline_timer;
};

template <typename OperationType, typename... Arguments>
Call CallRunner::StartOperation(Status validation,
                                Callback<typename OperationType::Outcome> on_done,
                                Arguments... arguments) {
  const Result<const ProcessState*> process = GetProcessState();
  if (!process.IsOk()) {
    on_done(process.GetStatus());
    return {};
  }
  const ClientLoop& loop = assigned_loop_ != nullptr ? *assigned_loop_ : (*process)->main_loop;
  ClientRuntime& runtime = *loop.runtime;
  if (Status status = runtime.EnsureDriver(); !status.IsOk()) {
    on_done(std::move(status));
    return {};
  }
  if (!validation.IsOk()) {
    runtime.Post(std::bind_front(std::move(on_done), std::move(validation)));
    return {};
  }
  auto call = std::make_shared<OperationCall<OperationType>>();
  call->runtime = loop.runtime;
  call->loops = (*process)->loops;
  call->is_on_main_loop = loop.state == (*process)->main_loop.state;
  call->is_cluster_verified = (*process)->is_cluster_verified;
  call->statistics = (*process)->statistics;
  call->start_time = runtime.GetLoop().GetTime();
  call->retention = runtime.RetainLoop();
  call->on_done = std::move(on_done);
  if (options_.on_read_trace)
    call->trace_recorder =
        std::make_unique<TraceRecorder>(runtime.GetLoop(), options_.on_read_trace);
  // An operation that spans a computation has `kIgnoresDeadline`.
  constexpr bool kHasDeadline = !requires { OperationType::kIgnoresDeadline; };
  call->context.emplace(ClientContext{
      runtime.GetLoop(), *loop.state,
      kHasDeadline ? options_.timeout : LimitTimeout(options_.timeout, options_.deadline),
      &call->buffer_guard, batch_index_, call->is_on_main_loop ? (*process)->client_number : 0,
      ComputeDeadline(earlier_start_time_.value_or(call->start_time),
                      kHasDeadline ? options_.deadline : std::nullopt),
      call->trace_recorder.get()});
  call->create_operation = [state = loop.state,
                            ... arguments = std::move(arguments)](const ClientContext& context) {
    return std::make_unique<OperationType>(context, arguments...);
  };
  runtime.GetLoop().Post([call] { call->Start(); });
  return Call([weak_call = std::weak_ptr(call), fork_count = (*process)->fork_count] {
    if (fork_count != EventLoop::GetForkCount()) return;
    const auto target = weak_call.lock();
    if (target == nullptr) return;
    target->buffer_guard.RevokeAccess();
    target->runtime->Post([target] { target->Cancel(); });
  });
}

}  // namespace stripecache
