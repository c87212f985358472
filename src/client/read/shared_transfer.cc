#include "client/read/shared_transfer.h"

#include <algorithm>

#include "client/read/stripe_transfer.h"

namespace stripecache {
namespace {

struct BlockCopy {
  void CopyBytes(StripeId stripe_id) {
    // The source lacks the padding of the last chunk.
    std::fill(std::ranges::copy(source, destination.begin()).out, destination.end(), std::byte{0});
    checksum = ExtendChecksum(
        GetChecksumSeed({stripe_id, static_cast<uint8_t>(chunk_index)}, row * kBlockBytes),
        destination);
  }

  int chunk_index = 0;
  uint32_t row = 0;
  ByteSpan source;
  MutableByteSpan destination;
  std::optional<uint64_t> checksum;
};

}  // namespace

SharedTransfer::SharedTransfer(const ClientContext& context, const std::string& key,
                               std::function<void()> on_change)
    : environment_(context.environment),
      guard_(context.buffer_guard),
      table_(context.state.shared_transfers),
      key_(key),
      gets_(table_[key]),
      on_change_(std::move(on_change)) {
  gets_.push_back(this);
}

SharedTransfer::~SharedTransfer() {
  LeaveStripe();
  std::erase(gets_, this);
  if (gets_.empty()) table_.erase(key_);
}

SharedTransfer* SharedTransfer::FindLeader(const Stripe& stripe) const {
  // A finished leader takes no new follower, which would delay its own result.
  const auto leader = std::ranges::find_if(gets_, [&](const SharedTransfer* other) {
    return other->transfer_ != nullptr && other->leader_ == nullptr &&
           other->transfer_->GetStripe() == stripe && !other->transfer_->GetResult();
  });
  return leader == gets_.end() ? nullptr : *leader;
}

void SharedTransfer::JoinStripe(StripeTransfer& transfer, ByteSpan buffer) {
  SharedTransfer* leader = FindLeader(transfer.GetStripe());
  transfer_ = &transfer;
  buffer_ = buffer;
  if (leader != nullptr) FollowLeader(leader);
}

void SharedTransfer::FollowLeader(SharedTransfer* leader) {
  pending_step_ = {};
  is_copy_pending_ = false;
  visited_block_count_ = 0;
  leader_ = leader;
  transfer_->SetCopying(leader != nullptr);
  if (leader == nullptr) {
    pending_step_ = environment_.StartTimer(0s, on_change_);
    return;
  }
  leader->followers_.push_back(this);
  ScheduleCopy();
}

void SharedTransfer::LeaveLeader() {
  pending_step_ = {};
  SharedTransfer* leader = std::exchange(leader_, nullptr);
  if (leader == nullptr) return;
  std::erase(leader->followers_, this);
  if (leader->followers_.empty())
    leader->pending_step_ = environment_.StartTimer(0s, leader->on_change_);
}

bool SharedTransfer::FinishValue() {
  if (leader_ != nullptr) {
    environment_.CountEvent("get.shared_transfer");
    LeaveLeader();
  }
  return followers_.empty();
}

void SharedTransfer::LeaveStripe() {
  LeaveLeader();
  has_copied_blocks_ = false;
  transfer_ = nullptr;
  SharedTransfer* successor = nullptr;
  for (SharedTransfer* follower : std::exchange(followers_, {})) {
    follower->FollowLeader(successor);
    if (successor == nullptr) successor = follower;
  }
}

uint64_t SharedTransfer::GetLeaderProgress() const {
  return leader_ != nullptr ? leader_->transfer_->GetProgress() + visited_block_count_ : 0;
}

void SharedTransfer::NotifyFollowers() {
  for (SharedTransfer* follower : followers_) follower->ScheduleCopy();
}

void SharedTransfer::ScheduleCopy() {
  if (std::exchange(is_copy_pending_, true)) return;
  pending_step_ = environment_.StartTimer(0s, [this] { CopyDeliveredBlocks(); });
}

void SharedTransfer::CopyDeliveredBlocks() {
  const Stripe& stripe = transfer_->GetStripe();
  const auto copies = std::make_shared<std::vector<BlockCopy>>();
  const auto& blocks = leader_->transfer_->GetDeliveredBlocks();
  for (; visited_block_count_ < blocks.size(); ++visited_block_count_) {
    const auto [chunk_index, row] = blocks[visited_block_count_];
    const MutableByteSpan destination = transfer_->AllocateCopiedBlock(chunk_index, row);
    if (destination.empty()) continue;
    const ByteSpan source = leader_->buffer_.subspan(
        std::min(chunk_index * stripe.GetChunkSize() + row * kBlockBytes, stripe.size_bytes));
    copies->push_back(
        {chunk_index, row, source.first(std::min(source.size(), destination.size())), destination});
  }
  pending_step_ = environment_.StartTasks(
      copies->size(), stripe.size_bytes,
      [this, copies, stripe_id = stripe.id, leader_guard = leader_->guard_](size_t index) {
        const BufferAccess source_access(leader_guard);
        const BufferAccess access(guard_);
        if (source_access.IsAllowed() && access.IsAllowed()) (*copies)[index].CopyBytes(stripe_id);
      },
      [this, copies] {
        for (const BlockCopy& copy : *copies) {
          if (!copy.checksum) continue;
          has_copied_blocks_ = true;
          transfer_->AcceptCopiedBlock(copy.chunk_index, copy.row, *copy.checksum);
        }
        is_copy_pending_ = false;
        if (visited_block_count_ < leader_->transfer_->GetDeliveredBlocks().size()) ScheduleCopy();
        std::function<void()>{on_change_}();
      });
}

}  // namespace stripecache
