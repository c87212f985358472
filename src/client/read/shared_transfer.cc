#include "client/read/shared_transfer.h"

#include <algorithm>
#include <cstring>

namespace stripecache {

SharedTransfer::SharedTransfer(Environment& environment, SharedTransferTable& table,
                               const std::string& key, Callbacks callbacks)
    : environment_(environment),
      table_(table),
      key_(key),
      gets_(table[key]),
      callbacks_(std::move(callbacks)) {
  gets_.push_back(this);
}

SharedTransfer::~SharedTransfer() {
  LeaveStripe();
  std::erase(gets_, this);
  if (gets_.empty()) table_.erase(key_);
}

void SharedTransfer::JoinStripe(const Stripe& stripe, MutableByteSpan buffer) {
  stripe_ = stripe;
  buffer_ = buffer;
  const auto leader = std::ranges::find_if(gets_, [&](const SharedTransfer* other) {
    return other->role_ == Role::kLeader && other->stripe_ == stripe;
  });
  role_ = leader == gets_.end() ? Role::kLeader : Role::kFollower;
  if (role_ == Role::kLeader) return;
  leader_ = *leader;
  leader_->followers_.push_back(this);
}

void SharedTransfer::LeaveStripe() {
  role_ = Role::kNone;
  pending_step_ = {};
  if (leader_ != nullptr) LeaveLeader();
  for (SharedTransfer* follower : std::exchange(followers_, {})) {
    follower->leader_ = nullptr;
    follower->pending_step_ = environment_.StartTimer(0s, follower->callbacks_.on_leader_left);
  }
}

void SharedTransfer::LeaveLeader() {
  SharedTransfer& leader = *std::exchange(leader_, nullptr);
  std::erase(leader.followers_, this);
  if (leader.role_ == Role::kFinishedLeader && leader.followers_.empty()) {
    leader.pending_step_ = environment_.StartTimer(0s, leader.callbacks_.on_followers_left);
  }
}

bool SharedTransfer::PublishValue() {
  if (role_ == Role::kLeader) {
    role_ = Role::kFinishedLeader;
    for (SharedTransfer* follower : followers_) follower->StartCopy();
  }
  return followers_.empty();
}

void SharedTransfer::StartCopy() {
  constexpr uint64_t kTaskBytes = kMiB;
  pending_step_ =
      environment_.StartTasks((buffer_.size() + kTaskBytes - 1) / kTaskBytes,
                              [source = leader_->buffer_, destination = buffer_](size_t index) {
                                const uint64_t offset = index * kTaskBytes;
                                std::memcpy(&destination[offset], &source[offset],
                                            std::min(source.size() - offset, uint64_t{kTaskBytes}));
                              },
                              [this] {
                                environment_.CountEvent("get.shared_transfer");
                                role_ = Role::kFinishedFollower;
                                LeaveLeader();
                                std::function<void()>{callbacks_.on_copied}();
                              });
}

}  // namespace stripecache
