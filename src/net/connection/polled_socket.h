// A socket in an epoll set, and the limit that closes idle ones.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <vector>

#include "common/time.h"
#include "net/loop/close_on_fork.h"

namespace stripecache {

class PolledSocket;

// Thread-safe. See CreateConnectionLimit.
class ConnectionLimit {
 public:
  explicit ConnectionLimit(size_t max_socket_count) : max_socket_count_(max_socket_count) {}

  // Closes the least recently used idle socket. Returns false if none is idle.
  bool EvictIdleSocket();
  // Returns whether another socket may open, and closes an idle one if that is necessary.
  bool AdmitSocket();

 private:
  friend class PolledSocket;

  void AddSocket(PolledSocket* socket);
  void RemoveSocket(PolledSocket* socket);
  bool EvictIdleSocketLocked();

  const size_t max_socket_count_;
  std::mutex mutex_;  // Guards the members below.
  // Below max_socket_count_ while the host program needs the descriptors.
  size_t allowed_socket_count_ = max_socket_count_;
  std::vector<PolledSocket*> sockets_;
};

// Belongs to one loop. While it is marked idle, the thread of any loop that shares its limit may
// close it, since its own loop may not run again for hours.
class PolledSocket {
 public:
  // The socket starts out acquired. `epoll` and `limit`, which may be null, must outlive it.
  PolledSocket(FileDescriptor socket, int epoll, ConnectionLimit* limit);
  ~PolledSocket();

  // Returns false if the limit has closed the socket. The other methods require an acquired socket.
  bool Acquire();
  void MarkIdle();

  int Get() const { return descriptor_.Get(); }
  // Sets the epoll events of interest and their data pointer. On failure, returns false with errno.
  bool WatchEvents(uint32_t events, void* data);
  // Call for each event, which ends a watch with EPOLLONESHOT.
  void RecordEvent();

 private:
  friend class ConnectionLimit;
  enum class State : uint8_t { kAcquired, kIdle, kEvicted };

  void CloseDescriptor();

  CloseOnForkDescriptor descriptor_;
  const int epoll_;
  ConnectionLimit* const limit_;
  std::atomic<TimePoint> idle_start_time_;
  uint32_t watched_events_ = 0;
  std::atomic<State> state_ = State::kAcquired;
};

}  // namespace stripecache
