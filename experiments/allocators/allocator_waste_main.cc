// Measures the memory that an allocator wastes on one node's chunks.
//
// Usage: allocator_waste scaled|full-size ALLOCATOR    (allocators.h lists the names)
//
// The node stays full while random chunks are replaced. Value sizes drift from the bottom of the
// range to the top, then sit just above powers of two, then are log-uniform; finally half of the
// chunks are freed. Prints the waste after each of the four phases, as a percentage of the bytes
// that the default k needs, then the mean segment size before the last phase, and the bytes copied
// per byte written.
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <random>
#include <vector>

#include "allocators.h"
#include "coding/reed_solomon.h"

namespace stripecache {
namespace {

class Workload {
 public:
  explicit Workload(bool is_scaled)
      : min_value_bytes_(is_scaled ? 4 * kKiB : kMiB),
        capacity_bytes_(is_scaled ? 300e6 : 2e9),
        turnovers_per_phase_(is_scaled ? 15 : 5) {}

  void Run(ChunkAllocator& allocator) {
    allocator_ = &allocator;
    chunks_.clear();
    free_indexes_.clear();
    RunPhase([&](double progress) { return 5 * progress + DrawFraction(); });
    RunPhase([&](double) { return std::floor(6 * DrawFraction()) + 0.001; });
    RunPhase([&](double) { return 6 * DrawFraction(); });
    double segment_count = 0;
    for (const Chunk& chunk : chunks_) segment_count += allocator_->GetSegmentCount(chunk.index);
    const double segment_bytes = live_bytes_ / segment_count;
    const double copy_ratio =
        allocator_->GetCopiedBytes() / (3 * turnovers_per_phase_ * capacity_bytes_);

    for (size_t count = chunks_.size() / 2; count > 0; --count) FreeRandomChunk();
    for (int count = 0; count < 16; ++count) allocator_->ReleaseMemory();
    PrintWaste();
    fmt::print(" {:.1f} KiB | {:.2f} | {} |\n", segment_bytes / kKiB, copy_ratio,
               allocation_count_);
  }

 private:
  struct Chunk {
    size_t index = 0;
    double ideal_bytes = 0;  // Its share of the stripe's size with the default k.
  };

  double DrawFraction() { return std::uniform_real_distribution<>()(random_); }

  // `draw_exponent` maps progress from 0 to 1 to log2 of a value size over the minimum.
  void RunPhase(const std::function<double(double)>& draw_exponent) {
    const double phase_bytes = turnovers_per_phase_ * capacity_bytes_;
    double written_bytes = 0;
    double release_at_bytes = 0;
    while (written_bytes < phase_bytes) {
      const double multiple = std::exp2(draw_exponent(written_bytes / phase_bytes));
      const auto value_bytes = static_cast<uint64_t>(multiple * min_value_bytes_);
      const int default_count = std::clamp(static_cast<int>(2 * multiple), 4, 10);
      const int count = allocator_->FitDataChunkCount(value_bytes, default_count);
      // The node holds a chunk if it is among the first k+m of the group's 16 members.
      if (16 * DrawFraction() >= count + 3) continue;
      const double ideal_bytes = value_bytes * (default_count + 3.0) / default_count / (count + 3);
      while (live_bytes_ + ideal_bytes > capacity_bytes_) FreeRandomChunk();
      if (free_indexes_.empty()) free_indexes_.push_back(chunks_.size());
      chunks_.push_back({free_indexes_.back(), ideal_bytes});
      free_indexes_.pop_back();
      allocator_->AllocateChunk(chunks_.back().index, GetChunkSize(value_bytes, count));
      ++allocation_count_;
      live_bytes_ += ideal_bytes;
      written_bytes += ideal_bytes;
      if (written_bytes >= release_at_bytes) {
        release_at_bytes += capacity_bytes_ / 10;
        allocator_->ReleaseMemory();
      }
    }
    allocator_->ReleaseMemory();
    PrintWaste();
  }

  void FreeRandomChunk() {
    std::swap(chunks_[random_() % chunks_.size()], chunks_.back());
    allocator_->FreeChunk(chunks_.back().index);
    free_indexes_.push_back(chunks_.back().index);
    live_bytes_ -= chunks_.back().ideal_bytes;
    chunks_.pop_back();
  }

  void PrintWaste() const {
    fmt::print(" {:.1f} |", 100 * (allocator_->GetResidentBytes() / live_bytes_ - 1));
  }

  ChunkAllocator* allocator_ = nullptr;
  const double min_value_bytes_;
  const double capacity_bytes_;
  const double turnovers_per_phase_;
  std::mt19937_64 random_;
  // Resident before the allocator exists, so that they do not count as its waste.
  std::vector<Chunk> chunks_ = std::vector<Chunk>(kMaxLiveChunkCount);
  std::vector<size_t> free_indexes_ = std::vector<size_t>(kMaxLiveChunkCount);
  double live_bytes_ = 0;
  uint64_t allocation_count_ = 0;
};

}  // namespace
}  // namespace stripecache

int main(int argument_count, char** arguments) {
  stripecache::Workload workload(argument_count == 3 && std::string_view(arguments[1]) == "scaled");
  const auto allocator = argument_count == 3 ? stripecache::CreateAllocator(arguments[2]) : nullptr;
  if (!allocator) {
    fmt::print(stderr, "usage: allocator_waste scaled|full-size ALLOCATOR\n");
    return 2;
  }
  fmt::print("| {} |", arguments[2]);
  workload.Run(*allocator);
}
