// Runs the client's state machines on the calling thread, over pooled connections.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "client/runtime/operation.h"
#include "net/loop/event_loop.h"
#include "stripecache/client.h"

namespace stripecache {

// A session is an event loop with its connections. Each call borrows one and drives it, so a get
// involves no handoff between threads. Thread-safe. A forked child starts with new sessions.
class SessionPool {
 public:
  static Result<std::shared_ptr<SessionPool>> Create(ClientOptions options);
  SessionPool(const SessionPool&) = delete;
  SessionPool& operator=(const SessionPool&) = delete;
  ~SessionPool();

  // Constructs OperationType(ClientContext, arguments...), runs it and returns its outcome. A
  // background thread clears kIsInterruptible, because is_interrupted runs only on callers'
  // threads. An operation that had no effect runs again if its cluster has been replaced.
  template <typename OperationType, bool kIsInterruptible = true, typename... Arguments>
  auto RunOperation(const Arguments&... arguments)
      -> decltype(std::declval<OperationType>().TakeOutcome()) {
    ASSIGN_OR_RETURN(const Session session, BorrowSession(kIsInterruptible));
    while (true) {
      OperationType operation(GetContext(session), arguments...);
      operation.Start();
      WaitUntilDone(*session, operation, kIsInterruptible);
      auto outcome = operation.TakeOutcome();
      if (!operation.IsClusterReplaced() || outcome.GetCode() == StatusCode::kOutcomeUnknown) {
        return outcome;
      }
    }
  }

  const ClientOptions& GetOptions() const { return options_; }
  // Fails with kInterrupted if ClientOptions::is_interrupted returns true.
  Status CheckInterruption() const;
  ClientState& GetState();
  std::map<std::string, uint64_t> GetCounters();

 private:
  struct ProcessState;
  struct SessionReturner {
    ProcessState* process;
    void operator()(EventLoop* loop) const;
  };
  using Session = std::unique_ptr<EventLoop, SessionReturner>;

  SessionPool(ClientOptions options, std::vector<Address> seeds, ClientTuning tuning,
              Credentials credentials);

  ProcessState& GetProcessState();
  Result<Session> BorrowSession(bool is_interruptible);
  static ClientContext GetContext(const Session& session);
  void WaitUntilDone(EventLoop& loop, OperationBase& operation, bool is_interruptible) const;

  const ClientOptions options_;
  const std::vector<Address> seeds_;
  const ClientTuning tuning_;
  const Credentials credentials_;
  // Owned. A forked child leaks its parent's, whose locks other threads may have held.
  std::atomic<ProcessState*> process_ = nullptr;
};

}  // namespace stripecache
