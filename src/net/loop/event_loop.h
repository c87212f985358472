// The Environment of real processes: TCP connections and timers on epoll.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "net/auth/credentials.h"
#include "net/environment.h"

namespace stripecache {

class ConnectionLimit;

// Returns three quarters of the file descriptor limit.
size_t GetDefaultMaxConnectionCount();

// Returns a limit on the outgoing connections of all loops that share it. At the limit, a new
// connection closes the least recently used idle one, in whichever loop. Connections with calls in
// progress are never closed: beyond 32 of them, further calls wait. A child process must not use
// its parent's instance.
std::shared_ptr<ConnectionLimit> CreateConnectionLimit(size_t max_connection_count);
// The same, but a limit only on descriptors, which calls never exceed. Beyond half of it, idle
// connections are parked in a DescriptorStore, where they stay open.
std::shared_ptr<ConnectionLimit> CreateDescriptorLimit(size_t max_descriptor_count);

struct EventLoopOptions {
  Credentials credentials;
  // Null selects a limit of GetDefaultMaxConnectionCount().
  std::shared_ptr<ConnectionLimit> connection_limit;
  // Lets I/O threads run the loop, and tasks use the process-wide worker threads. Clients set it;
  // daemons stay single-threaded.
  bool use_transfer_threads = false;
  // A connection is closed if its handshake, a partial frame, a payload or its send queue makes no
  // progress for this long. Time during which the loop does not run is not counted.
  Duration stall_timeout = 10s;
  // While GetBufferedBytes() exceeds this, the connection with the largest buffers is closed.
  uint64_t max_buffered_bytes = 256 * kMiB;
  // If not negative, Listen takes over this listening socket instead of opening one.
  int listener_descriptor = -1;
  // Fault injection: delays every reply of this loop.
  Duration added_round_trip{0};
};

// One thread at a time uses a loop, and that thread may change. Only Post, RunPostedCallbacks,
// GetUtilization and GetCounters are thread-safe. Messages are sent and callbacks run only during
// RunUntil and Poll, which callbacks must not call. Destruction closes the connections and runs no
// callback.
//
// With use_transfer_threads, I/O threads take over from the caller of RunUntil while payloads keep
// one thread busy. Callbacks still run one at a time; see LoopScheduler.
//
// fork() closes the descriptors of every loop in the child, which does not affect the parent. The
// child must leak the loops that it inherits (unique_ptr::release) and create new ones.
class EventLoop : public Environment {
 public:
  static Result<std::unique_ptr<EventLoop>> Create(EventLoopOptions options = {});

  // Returns a number that is higher in a forked child than in its parent. A loop is inherited if
  // the number has changed since its creation. Thread-safe, and makes no system call.
  static uint64_t GetForkCount();

  // Serves requests on `address`, and returns it with the bound port. Call at most once. Fails if
  // the port is in use, or if the address is not loopback and the credentials require no token.
  // Without authentication every peer has Role::kNode.
  virtual Result<Address> Listen(const Address& address, RequestCallback callback) = 0;
  // Requires Listen. The loop keeps the ownership.
  virtual int GetListenerDescriptor() const = 0;

  // Handles events until `is_done` returns true, which is evaluated before each wait. Queued
  // messages are passed to the kernel before it returns, as far as that needs no waiting.
  virtual void RunUntil(const std::function<bool()>& is_done) = 0;
  // From a callback: postpones the remaining socket reads until RunUntil has evaluated `is_done`.
  virtual void EndIteration() = 0;
  // Handles the events that are ready, without waiting.
  virtual void Poll() = 0;

  // Returns whether the calling thread is running this loop. Thread-safe.
  virtual bool IsInCallback() const = 0;

  // Runs `callback` on the loop's thread.
  virtual void Post(std::function<void()> callback) = 0;
  // With use_transfer_threads and while another thread is in RunUntil but none in a callback, runs
  // the posted callbacks and sends their messages on the calling thread. Otherwise does nothing.
  virtual void RunPostedCallbacks() = 0;
  // Runs `callback` on the loop's thread after the process receives the signal, on any thread. At
  // most one loop of a process handles signals.
  virtual void HandleSignal(int signal_number, std::function<void()> callback) = 0;

  // Fault injection: while isolated, the loop sends and receives nothing, and peers see no error.
  // Timers, signals and Post still work. As after a partition, queued bytes arrive afterwards.
  virtual void SetIsolated(bool is_isolated) = 0;

  // Returns the sums of AddToCounter, and the transport's own "net.*" counters.
  virtual std::map<std::string, uint64_t> GetCounters() const = 0;
  // Returns the bytes written to all sockets.
  virtual uint64_t GetSentBytes() const = 0;
  // See LoopScheduler::GetUtilization.
  virtual double GetUtilization() const = 0;
  // See StallMeter.
  virtual Duration GetLongestStall() const = 0;
  // Returns the heap memory of all connections and their queues. Payloads are borrowed and are not
  // included.
  virtual uint64_t GetBufferedBytes() const = 0;
  virtual size_t GetConnectionCount() const = 0;
};

}  // namespace stripecache
