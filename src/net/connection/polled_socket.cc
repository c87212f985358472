#include "net/connection/polled_socket.h"

#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>

namespace stripecache {
namespace {

// One operation can have a call to every old and new member of a group, whatever the limit.
constexpr size_t kMinBusySocketCount = 32;

}  // namespace

bool ConnectionLimit::AdmitSocket() {
  const std::lock_guard lock(mutex_);
  return sockets_.size() < std::max(allowed_socket_count_, kMinBusySocketCount) ||
         EvictIdleSocketLocked();
}

bool ConnectionLimit::EvictIdleSocket() {
  const std::lock_guard lock(mutex_);
  return EvictIdleSocketLocked();
}

void ConnectionLimit::AddSocket(PolledSocket* socket) {
  const std::lock_guard lock(mutex_);
  sockets_.push_back(socket);
  // The kernel assigns the lowest free descriptor, so a high one shows that few remain.
  const bool is_near_descriptor_limit = socket->Get() >= sysconf(_SC_OPEN_MAX) / 4 * 3;
  allowed_socket_count_ =
      std::min(max_socket_count_, is_near_descriptor_limit
                                      ? std::max(sockets_.size() / 8 * 7, kMinBusySocketCount)
                                      : allowed_socket_count_ + 1);
  while (sockets_.size() > allowed_socket_count_ && EvictIdleSocketLocked()) {
  }
}

void ConnectionLimit::RemoveSocket(PolledSocket* socket) {
  const std::lock_guard lock(mutex_);
  std::erase(sockets_, socket);
}

// A scan costs less than the connect that causes it, and keeps the mutex off the path of calls.
bool ConnectionLimit::EvictIdleSocketLocked() {
  while (true) {
    PolledSocket* oldest = nullptr;
    for (PolledSocket* socket : sockets_) {
      if (socket->state_ == PolledSocket::State::kIdle &&
          (oldest == nullptr ||
           socket->idle_start_time_.load() < oldest->idle_start_time_.load())) {
        oldest = socket;
      }
    }
    if (oldest == nullptr) return false;
    auto expected = PolledSocket::State::kIdle;
    if (oldest->state_.compare_exchange_strong(expected, PolledSocket::State::kEvicted)) {
      oldest->CloseDescriptor();
      std::erase(sockets_, oldest);
      return true;
    }
  }
}

PolledSocket::PolledSocket(FileDescriptor socket, int epoll, ConnectionLimit* limit)
    : descriptor_(std::move(socket)), epoll_(epoll), limit_(limit) {
  if (limit_ != nullptr) limit_->AddSocket(this);
}

PolledSocket::~PolledSocket() {
  if (limit_ != nullptr) limit_->RemoveSocket(this);
  if (state_ != State::kEvicted) CloseDescriptor();
}

bool PolledSocket::Acquire() {
  State expected = State::kIdle;
  return state_ == State::kAcquired || state_.compare_exchange_strong(expected, State::kAcquired);
}

void PolledSocket::MarkIdle() {
  if (limit_ == nullptr) return;
  // The time is only a hint. The release store publishes this thread's use of the descriptor.
  idle_start_time_.store(std::chrono::steady_clock::now(), std::memory_order_relaxed);
  state_.store(State::kIdle, std::memory_order_release);
}

bool PolledSocket::WatchEvents(uint32_t events, void* data) {
  // The kernel always reports EPOLLHUP. Including it makes 0 mean "not in the set".
  epoll_event event{.events = events | EPOLLHUP, .data = {.ptr = data}};
  if (event.events == watched_events_) return true;
  const int operation = watched_events_ == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  watched_events_ = event.events;
  return epoll_ctl(epoll_, operation, Get(), &event) == 0;
}

void PolledSocket::RecordEvent() {
  if ((watched_events_ & EPOLLONESHOT) != 0) watched_events_ = EPOLLONESHOT | EPOLLHUP;
}

void PolledSocket::CloseDescriptor() {
  // close() alone leaves the socket in the set while a starting child process has a duplicate.
  epoll_ctl(epoll_, EPOLL_CTL_DEL, Get(), nullptr);
  descriptor_.Close();
}

}  // namespace stripecache
