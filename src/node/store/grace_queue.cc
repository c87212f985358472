#include "node/store/grace_queue.h"

namespace stripecache {

uint64_t GraceQueue::SupersededChunk::GetMemoryBytes() const {
  // The heap memory that describes the chunk, here and in its GroupStore.
  constexpr uint64_t kDescriptionBytes = 350;
  return size_bytes + kDescriptionBytes + 2 * key.size();
}

void GraceQueue::AddChunks(GroupIndex group, std::string_view key, const Version& version) {
  // Bounds ReadReply::held_chunks for a key that is overwritten continuously.
  constexpr size_t kMaxChunkCountPerKey = 64;
  GroupStore* store = groups_.FindGroup(group);
  if (store == nullptr) return;
  for (const ChunkView& chunk : store->MarkSuperseded(key, version)) {
    chunks_.push_back({environment_.GetTime() + grace_period_, group, std::string(key), chunk.id,
                       chunk.size_bytes});
    memory_bytes_ += chunks_.back().GetMemoryBytes();
  }
  store->LimitSupersededChunks(key, kMaxChunkCountPerKey);
  ScheduleRelease();
}

bool GraceQueue::FreeOldestChunk(WorkBudget& work) {
  if (chunks_.empty() || work.IsExhausted()) return false;
  const SupersededChunk& oldest = chunks_.front();
  if (GroupStore* store = groups_.FindGroup(oldest.group)) store->FreeChunk(oldest.key, oldest.id);
  work.AddCost(GetChunkReleaseCost(oldest.size_bytes));
  memory_bytes_ -= oldest.GetMemoryBytes();
  chunks_.pop_front();
  return true;
}

void GraceQueue::ScheduleRelease() {
  // Chunks whose grace periods end within this time share one wakeup.
  constexpr Duration kTimerSlack = 100ms;
  if (chunks_.empty()) return;
  const TimePoint now = environment_.GetTime();
  const TimePoint release_time = GetReleaseTime();
  const TimePoint deadline = release_time <= now ? now : release_time + kTimerSlack;
  if (deadline >= timer_deadline_) return;
  timer_deadline_ = deadline;
  timer_ = environment_.StartTimer(deadline - now, [this] {
    timer_deadline_ = TimePoint::max();
    WorkBudget work;
    while (!chunks_.empty() && GetReleaseTime() <= environment_.GetTime()) {
      if (!FreeOldestChunk(work)) break;
    }
    ScheduleRelease();
  });
}

TimePoint GraceQueue::GetReleaseTime() const {
  // The newest chunk keeps its grace period even if it alone exceeds the limit.
  const bool exceeds_limit = chunks_.size() > 1 && memory_bytes_ > budget_.GetGraceLimit();
  return exceeds_limit || budget_.LacksFreeMemory() ? TimePoint::min() : chunks_.front().deadline;
}

}  // namespace stripecache
