// A socket in an epoll set, and the limit that takes the descriptors of idle ones.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "common/time.h"
#include "net/connection/descriptor_store.h"
#include "net/loop/close_on_fork.h"

namespace stripecache {

class PolledSocket;

// Thread-safe. See CreateConnectionLimit and CreateDescriptorLimit. It counts the sockets that have
// a descriptor or a reservation for one.
class ConnectionLimit {
 public:
  // An evicted socket is parked if `can_park` and the store has room, and otherwise closed.
  ConnectionLimit(size_t max_socket_count, bool can_park);

  // Evicts the least recently used idle socket. Returns false if none is idle.
  bool EvictIdleSocket();
  // Returns whether another socket may have a descriptor, and evicts one if that is necessary.
  bool AdmitSocket();
  bool HasSockets();
  // Parks the sockets beyond the limit for idle ones that were busy when it was last applied.
  void ParkExcessSockets();
  // Acquires those of the reserved `sockets` that get a descriptor, and closes the others.
  void RestoreSockets(std::span<PolledSocket* const> sockets);

 private:
  friend class PolledSocket;

  void AddSocket(PolledSocket* socket);
  void RemoveSocket(PolledSocket* socket);
  // These three require mutex_.
  void AdaptLimit(int new_descriptor);
  void EvictExcessSockets();
  bool EvictIdleSocketLocked();

  const size_t max_socket_count_;
  const size_t min_busy_socket_count_;  // Whatever allowed_socket_count_ is.
  const bool can_park_;
  DescriptorStore store_;
  std::atomic<bool> has_excess_sockets_ = false;
  std::mutex mutex_;  // Guards the members below.
  // Below max_socket_count_ while the host program needs the descriptors.
  size_t allowed_socket_count_ = max_socket_count_;
  std::vector<PolledSocket*> sockets_;
};

// Belongs to one loop. While it is marked idle, the thread of any loop that shares its limit may
// evict it, since its own loop may not run again for hours. A parked socket stays connected, but
// has no descriptor in the host program's table, and no events.
class PolledSocket {
 public:
  enum class State : uint8_t { kAcquired, kIdle, kEvicting, kParked, kReserved, kClosed };

  // The socket starts out acquired. `epoll` and `limit`, which may be null, must outlive it.
  PolledSocket(FileDescriptor socket, int epoll, ConnectionLimit* limit);
  ~PolledSocket();

  // Returns kAcquired, kParked, kReserved or kClosed.
  State Acquire();
  // Counts a parked socket toward the limit, before ConnectionLimit::RestoreSockets.
  void Reserve();
  // Unlike Acquire, it leaves an idle socket idle.
  bool IsParked() const { return state_ == State::kParked; }
  TimePoint GetIdleStartTime() const { return idle_start_time_.load(std::memory_order_relaxed); }

  // The rest requires an acquired socket.
  void MarkIdle();
  int Get() const { return descriptor_->Get(); }
  // Sets the epoll events of interest and their data pointer. On failure, returns false with errno.
  bool WatchEvents(uint32_t events, void* data);
  // Call for each event, which ends a watch with EPOLLONESHOT.
  void RecordEvent();

 private:
  friend class ConnectionLimit;

  void CloseDescriptor();

  std::optional<CloseOnForkDescriptor> descriptor_;
  const int epoll_;
  uint32_t watched_events_ = 0;
  ConnectionLimit* const limit_;
  std::atomic<TimePoint> idle_start_time_;
  std::optional<DescriptorStore::Slot> slot_;  // From the first time that it is parked.
  std::atomic<State> state_ = State::kAcquired;
};

}  // namespace stripecache
