#include "caches.h"

#include <algorithm>
#include <deque>
#include <set>
#include <string>
#include <utility>

#include "node/eviction/eviction_policy.h"

namespace stripecache {
namespace {

// LRU, or Greedy-Dual-Size-Frequency: both evict the lowest priority, which an access sets.
class PriorityPolicy final : public SimulatedPolicy {
 public:
  PriorityPolicy(const std::vector<TraceObject>& objects, bool is_greedy_dual)
      : objects_(objects),
        is_greedy_dual_(is_greedy_dual),
        priorities_(objects.size()),
        frequencies_(objects.size()) {}

  void RecordHit(uint32_t index) override {
    queue_.erase({priorities_[index], index});
    const TraceObject& object = objects_[index];
    priorities_[index] = is_greedy_dual_ ? clock_ + ++frequencies_[index] * object.recompute_cost /
                                                        object.size_megabytes
                                         : ++clock_;
    queue_.emplace(priorities_[index], index);
  }
  void InsertObject(uint32_t index) override {
    frequencies_[index] = 0;
    RecordHit(index);
  }
  uint32_t EvictObject() override {
    const auto [priority, index] = queue_.extract(queue_.begin()).value();
    clock_ = std::max(clock_, priority);
    return index;
  }

 private:
  const std::vector<TraceObject>& objects_;
  const bool is_greedy_dual_;
  std::vector<double> priorities_;
  std::vector<int> frequencies_;
  std::set<std::pair<double, uint32_t>> queue_;
  double clock_ = 0;
};

// A probationary queue with a tenth of the capacity, a main queue with reinsertion, and ghosts.
class S3FifoPolicy final : public SimulatedPolicy {
 public:
  S3FifoPolicy(const std::vector<TraceObject>& objects, double capacity)
      : objects_(objects),
        capacity_(capacity),
        frequencies_(objects.size()),
        ghost_numbers_(objects.size()) {}

  void RecordHit(uint32_t index) override {
    frequencies_[index] = std::min(frequencies_[index] + 1, 3);
  }
  void InsertObject(uint32_t index) override {
    frequencies_[index] = 0;
    if (ghost_numbers_[index] > 0 &&
        ghost_count_ - ghost_numbers_[index] < main_.size() + small_.size()) {
      main_.push_back(index);
    } else {
      small_.push_back(index);
      small_megabytes_ += objects_[index].size_megabytes;
    }
  }
  uint32_t EvictObject() override {
    while (true) {
      const bool is_from_small = small_megabytes_ > capacity_ / 10 || main_.empty();
      std::deque<uint32_t>& queue = is_from_small ? small_ : main_;
      const uint32_t index = queue.front();
      queue.pop_front();
      if (is_from_small) small_megabytes_ -= objects_[index].size_megabytes;
      if (frequencies_[index] == 0) {
        ghost_numbers_[index] = is_from_small ? ++ghost_count_ : 0;
        return index;
      }
      frequencies_[index] = is_from_small ? 0 : frequencies_[index] - 1;
      main_.push_back(index);
    }
  }

 private:
  const std::vector<TraceObject>& objects_;
  const double capacity_;
  std::vector<int> frequencies_;
  std::vector<uint64_t> ghost_numbers_;
  uint64_t ghost_count_ = 0;
  std::deque<uint32_t> small_;
  std::deque<uint32_t> main_;
  double small_megabytes_ = 0;
};

// Samples victims as VictimSelector does within a size class: 48 new candidates and the 16 best
// earlier ones.
class LearnedPolicy final : public SimulatedPolicy {
 public:
  LearnedPolicy(const std::vector<TraceObject>& objects, double capacity)
      : objects_(objects),
        capacity_(capacity),
        histories_(objects.size()),
        last_use_ticks_(objects.size()) {}

  void RecordHit(uint32_t index) override {
    histories_[index] = policy_.RecordHit(std::to_string(index), GetUsage(index));
    last_use_ticks_[index] = ConvertToTick(turnovers_);
  }
  void RecordMiss(uint32_t index) override { policy_.RecordMiss(std::to_string(index)); }
  void InsertObject(uint32_t index) override {
    const TraceObject& object = objects_[index];
    histories_[index] = {ConvertToTick(turnovers_), policy_.GetGhostCount(std::to_string(index))};
    policy_.RecordWrite(object.recompute_cost, object.size_megabytes);
    policy_.RecordNewValue(histories_[index].read_count, object.size_megabytes);
    last_use_ticks_[index] = histories_[index].access_tick;
    resident_.insert(GetScanPosition(index));
    turnovers_ += object.size_megabytes / capacity_;
    if (!policy_.SetClock(turnovers_)) return;
    std::vector<EvictionPolicy::Sample> samples(
        std::min(EvictionPolicy::kSampleCount, resident_.size()));
    for (EvictionPolicy::Sample& sample : samples) {
      sample = {GetUsage(ScanNextObject(model_cursor_)),
                static_cast<double>(resident_.size()) / static_cast<double>(samples.size())};
    }
    policy_.UpdateModel(samples);
  }
  uint32_t EvictObject() override {
    for (int count = 0; count < 48; ++count) candidates_.push_back(ScanNextObject(victim_cursor_));
    std::set<std::pair<double, uint32_t>> ranked;
    for (const uint32_t index : std::exchange(candidates_, {})) {
      ranked.emplace(policy_.GetSavingRate(GetUsage(index), objects_[index].recompute_cost), index);
    }
    const uint32_t victim = ranked.extract(ranked.begin()).value().second;
    for (const auto& [value, index] : ranked) {
      if (candidates_.size() < 16) candidates_.push_back(index);
    }
    resident_.erase(GetScanPosition(victim));
    return victim;
  }

 private:
  ObjectUsage GetUsage(uint32_t index) const {
    return {histories_[index], false, objects_[index].size_megabytes * 1e6, last_use_ticks_[index]};
  }
  // A hash in the high half, as the group of a key is, and the index in the low half.
  static uint64_t GetScanPosition(uint32_t index) {
    return std::hash<std::string>()(std::to_string(index)) << 32 | index;
  }
  uint32_t ScanNextObject(uint64_t& cursor) const {
    const auto next = resident_.upper_bound(cursor);
    cursor = next == resident_.end() ? *resident_.begin() : *next;
    return static_cast<uint32_t>(cursor);
  }

  const std::vector<TraceObject>& objects_;
  const double capacity_;
  EvictionPolicy policy_;
  double turnovers_ = 0;
  std::vector<AccessHistory> histories_;
  std::vector<uint32_t> last_use_ticks_;
  std::set<uint64_t> resident_;
  std::vector<uint32_t> candidates_;
  uint64_t model_cursor_ = 0;
  uint64_t victim_cursor_ = 0;
};

}  // namespace

std::unique_ptr<SimulatedPolicy> CreatePolicy(std::string_view name,
                                              const std::vector<TraceObject>& objects,
                                              double capacity_megabytes) {
  if (name == "s3-fifo") return std::make_unique<S3FifoPolicy>(objects, capacity_megabytes);
  if (name == "learned") return std::make_unique<LearnedPolicy>(objects, capacity_megabytes);
  return std::make_unique<PriorityPolicy>(objects, name == "gdsf");
}

}  // namespace stripecache
