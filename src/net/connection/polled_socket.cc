#include "net/connection/polled_socket.h"

#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

namespace stripecache {
namespace {

// One operation can have a call to every old and new member of a group.
constexpr size_t kMinBusySocketCount = 32;

}  // namespace

// A small limit on descriptors leaves the host program too few unless some of those calls wait.
ConnectionLimit::ConnectionLimit(size_t max_socket_count, bool can_park)
    : max_socket_count_(max_socket_count),
      min_busy_socket_count_(can_park
                                 ? std::clamp<size_t>(max_socket_count / 2, 1, kMinBusySocketCount)
                                 : kMinBusySocketCount),
      can_park_(can_park) {}

bool ConnectionLimit::AdmitSocket() {
  const std::lock_guard lock(mutex_);
  return sockets_.size() < std::max(allowed_socket_count_, min_busy_socket_count_) ||
         EvictIdleSocketLocked();
}

bool ConnectionLimit::HasSockets() {
  const std::lock_guard lock(mutex_);
  return !sockets_.empty();
}

bool ConnectionLimit::EvictIdleSocket() {
  const std::lock_guard lock(mutex_);
  return EvictIdleSocketLocked();
}

void ConnectionLimit::AddSocket(PolledSocket* socket) {
  const std::lock_guard lock(mutex_);
  sockets_.push_back(socket);
  if (socket->descriptor_) AdaptLimit(socket->Get());
  EvictExcessSockets();
}

void ConnectionLimit::AdaptLimit(int new_descriptor) {
  // The kernel assigns the lowest free descriptor, so a high one shows that few remain.
  const bool is_near_descriptor_limit = new_descriptor >= sysconf(_SC_OPEN_MAX) / 4 * 3;
  allowed_socket_count_ =
      std::min(max_socket_count_, is_near_descriptor_limit
                                      ? std::max(sockets_.size() / 8 * 7, min_busy_socket_count_)
                                      : allowed_socket_count_ + 1);
}

void ConnectionLimit::EvictExcessSockets() {
  // Parking is cheap, so only busy sockets use the whole limit.
  const size_t max_count = std::min(allowed_socket_count_, max_socket_count_ / (can_park_ ? 2 : 1));
  while (sockets_.size() > max_count && EvictIdleSocketLocked()) continue;
  has_excess_sockets_ = can_park_ && sockets_.size() > max_count;
}

void ConnectionLimit::ParkExcessSockets() {
  if (!has_excess_sockets_) return;
  const std::lock_guard lock(mutex_);
  EvictExcessSockets();
}

void ConnectionLimit::RestoreSockets(std::span<PolledSocket* const> sockets) {
  std::vector<DescriptorStore::Slot> slots;
  slots.reserve(sockets.size());
  for (const PolledSocket* socket : sockets) slots.push_back(*socket->slot_);
  std::vector<FileDescriptor> descriptors = store_.Duplicate(slots);
  const std::lock_guard lock(mutex_);
  int max_descriptor = 0;
  for (size_t index = 0; index < sockets.size(); ++index) {
    PolledSocket& socket = *sockets[index];
    const bool is_restored = descriptors[index].IsValid();
    max_descriptor = std::max(max_descriptor, is_restored ? descriptors[index].Get() : INT_MAX);
    if (is_restored) socket.descriptor_.emplace(std::move(descriptors[index]));
    socket.state_ = is_restored ? PolledSocket::State::kAcquired : PolledSocket::State::kClosed;
  }
  AdaptLimit(max_descriptor);
  EvictExcessSockets();
}

void ConnectionLimit::RemoveSocket(PolledSocket* socket) {
  const std::lock_guard lock(mutex_);
  std::erase(sockets_, socket);
}

// A scan costs less than the system calls that follow it, and keeps the mutex off the path of
// calls.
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
    if (oldest->state_.compare_exchange_strong(expected, PolledSocket::State::kEvicting)) {
      if (can_park_ && !oldest->slot_) oldest->slot_ = store_.Add(oldest->Get());
      oldest->CloseDescriptor();
      std::erase(sockets_, oldest);
      oldest->state_ = oldest->slot_ ? PolledSocket::State::kParked : PolledSocket::State::kClosed;
      return true;
    }
  }
}

PolledSocket::PolledSocket(FileDescriptor socket, int epoll, ConnectionLimit* limit)
    : descriptor_(std::in_place, std::move(socket)), epoll_(epoll), limit_(limit) {
  if (limit_ != nullptr) limit_->AddSocket(this);
}

PolledSocket::~PolledSocket() {
  if (limit_ != nullptr) limit_->RemoveSocket(this);
  if (descriptor_) CloseDescriptor();
  if (limit_ != nullptr && slot_) limit_->store_.Remove(*slot_);
}

PolledSocket::State PolledSocket::Acquire() {
  State state = state_;
  if (state == State::kIdle && state_.compare_exchange_strong(state, State::kAcquired))
    return State::kAcquired;
  if (state != State::kEvicting) return state;
  const std::lock_guard lock(limit_->mutex_);  // The evicting thread holds it.
  return state_;
}

void PolledSocket::Reserve() {
  state_ = State::kReserved;
  limit_->AddSocket(this);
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
  // close() alone leaves the socket in the set while the store or a child process has a duplicate.
  epoll_ctl(epoll_, EPOLL_CTL_DEL, Get(), nullptr);
  watched_events_ = 0;
  descriptor_.reset();
}

}  // namespace stripecache
