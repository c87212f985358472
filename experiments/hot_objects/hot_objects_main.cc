// Compares remedies for hot objects in a model of the `scaled` profile that counts the bytes that
// each node sends. See journal/hot-objects.md.
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <random>
#include <set>
#include <tuple>

#include "node/hot_replicas/replica_router.h"

namespace stripecache {
namespace {

constexpr size_t kNodeCount = 200;
constexpr size_t kKeyCount = 770'000;
constexpr size_t kHotKeyCount = 3;
constexpr size_t kClientCount = 3000;
constexpr int kGetsPerSecond = 2500;
constexpr int kWarmUpSeconds = 2;
constexpr int kMeasuredSeconds = 15;
constexpr size_t kSeedCount = 21;
constexpr ClusterParameters kParameters{.scale_divisor = 256};

enum class Remedy { kNone, kParity, kClientCache, kRandom, kStrided, kWeighted };
constexpr auto kRemedyNames = std::to_array<std::string_view>(
    {"none", "any k of k+m", "unbounded client cache", "random replicas", "strided replicas",
     "strided, weighted replicas"});

struct Figures {
  double max_over_mean = 0;
  double max_megabytes_per_second = 0;
  double redirected_percent = 0;  // Of the gets of keys other than the hot ones.
  double copy_megabytes = 0;      // In replicas or client caches.
};

class Model {
 public:
  Model(Remedy remedy, uint64_t seed) : remedy_(remedy), seed_(seed), random_(seed) {
    // Consecutive groups take consecutive nodes of a shuffled list, which balances the slots.
    std::vector<size_t> nodes(kNodeCount);
    std::iota(nodes.begin(), nodes.end(), 0);
    while (groups_.size() < kParameters.group_count) {
      if (groups_.size() % (kNodeCount / kMaxSlotCount) == 0) {
        std::shuffle(nodes.begin(), nodes.end(), random_);
      }
      std::rotate(nodes.begin(), nodes.begin() + kMaxSlotCount, nodes.end());
      groups_.push_back(nodes);
    }
  }

  Figures RunGets(std::discrete_distribution<size_t>& popularity, double hot_fraction) {
    double other_count = 0;
    double redirected_count = 0;
    for (int get = -kWarmUpSeconds * kGetsPerSecond; get < kMeasuredSeconds * kGetsPerSecond;
         ++get) {
      if (get == 0) sent_bytes_.fill(0);
      if (get % kGetsPerSecond == 0) previous_second_bytes_ = std::exchange(second_bytes_, {});
      now_ += Duration(1s) / kGetsPerSecond;
      if (std::bernoulli_distribution(hot_fraction)(random_)) {
        RunGet(kKeyCount + random_() % kHotKeyCount);
      } else {
        ++other_count;
        redirected_count += RunGet(popularity(random_)) ? 1 : 0;
      }
    }
    const double max = *std::max_element(sent_bytes_.begin(), sent_bytes_.end());
    return {max * kNodeCount / std::accumulate(sent_bytes_.begin(), sent_bytes_.end(), 0.0),
            max / kMeasuredSeconds / 1e6, 100 * redirected_count / other_count,
            static_cast<double>(copy_bytes_) / 1e6};
  }

 private:
  uint64_t ComputeHash(uint64_t first, uint64_t second) const {
    const std::array<uint64_t, 3> words = {seed_, first, second};
    return std::hash<std::string_view>()(AsText(std::as_bytes(std::span(words))));
  }

  // Returns whether the get needs a second round trip.
  bool RunGet(size_t key) {
    const uint64_t hash = ComputeHash(key, 0);
    const double exponent = key < kKeyCount ? std::ldexp(hash, -64) : 1;
    const auto size_bytes = static_cast<uint64_t>(4096 * std::pow(64, exponent));
    if (remedy_ == Remedy::kClientCache && !AddCopy(random_() % kClientCount, key, 0, size_bytes)) {
      return false;
    }
    const int k = ChooseDataChunkCount(size_bytes, kParameters, kMaxSlotCount);
    const uint64_t chunk_bytes = GetChunkSize(size_bytes, k);
    const uint64_t full_size_bytes = chunk_bytes * kParameters.scale_divisor;
    const size_t first_index = remedy_ == Remedy::kParity ? random_() >> 1 : 0;
    bool is_redirected = false;
    for (int count = 0; count < k; ++count) {
      const size_t index = (first_index + count) % (k + kParameters.parity_chunk_count);
      const size_t holder = GetGroup(hash)[(ComputeHash(key, 1) + index) % kMaxSlotCount];
      const ChunkLoad load = trackers_[holder].RecordRead(now_, hash, kNodeCount);
      const size_t sender = remedy_ >= Remedy::kRandom && load.share_count > 1
                                ? ChooseSender(hash, k, index, holder, load)
                                : holder;
      if (sender == holder) {
        trackers_[holder].RecordSentBytes(hash, full_size_bytes);
      } else {
        trackers_[holder].RecordRedirect(hash);
        is_redirected = true;
        if (AddCopy(sender, key, index, chunk_bytes)) {
          sent_bytes_[holder] += static_cast<double>(chunk_bytes);
        }
      }
      sent_bytes_[sender] += static_cast<double>(chunk_bytes);
      second_bytes_[sender] += full_size_bytes;
    }
    return is_redirected;
  }

  size_t ChooseSender(uint64_t hash, size_t k, size_t index, size_t holder, const ChunkLoad& load) {
    const auto candidates = GetGroup(hash).subspan(kMaxSlotCount);
    std::vector<size_t> senders = {holder};
    for (size_t position = index; position < candidates.size() && senders.size() < load.share_count;
         position += k) {
      const size_t random_position = ComputeHash(hash, position) % candidates.size();
      senders.push_back(candidates[remedy_ == Remedy::kRandom ? random_position : position]);
    }
    if (remedy_ != Remedy::kWeighted) return senders[random_() % senders.size()];
    std::vector<SendRates> rates(senders.size());
    std::transform(senders.begin(), senders.end(), rates.begin(), [this](size_t node) {
      return SendRates{static_cast<uint64_t>(trackers_[node].GetColdBytesPerSecond(now_)),
                       previous_second_bytes_[node]};
    });
    const std::vector<double> shares = ComputeShares(rates, load.GetBytesPerSecond());
    return senders[std::discrete_distribution<size_t>(shares.begin(), shares.end())(random_)];
  }

  // Returns whether the copy is new.
  bool AddCopy(size_t owner, size_t key, size_t index, uint64_t size_bytes) {
    const bool is_new = copies_.emplace(owner, key, index).second;
    copy_bytes_ += is_new ? size_bytes : 0;
    return is_new;
  }

  // Returns the members, then the other nodes.
  std::span<const size_t> GetGroup(uint64_t hash) const { return groups_[hash % groups_.size()]; }

  const Remedy remedy_;
  const uint64_t seed_;
  std::mt19937_64 random_;
  TimePoint now_;
  std::vector<std::vector<size_t>> groups_;
  std::vector<ReadRateTracker> trackers_{kNodeCount, ReadRateTracker(HotReplicaOptions())};
  std::array<double, kNodeCount> sent_bytes_{};
  std::array<uint64_t, kNodeCount> second_bytes_{};
  std::array<uint64_t, kNodeCount> previous_second_bytes_{};
  std::set<std::tuple<size_t, size_t, size_t>> copies_;
  uint64_t copy_bytes_ = 0;
};

void PrintComparison(std::discrete_distribution<size_t>& popularity, double hot_fraction) {
  fmt::print("\n{:.0f}% of gets on {} largest objects; median (worst) of {} placements\n",
             100 * hot_fraction, kHotKeyCount, kSeedCount);
  fmt::print("| remedy | max/mean | busiest MB/s | other gets redirected, % | copies, MB |\n");
  for (size_t remedy = 0; remedy < kRemedyNames.size(); ++remedy) {
    std::vector<Figures> runs(kSeedCount);
    for (size_t seed = 0; seed < kSeedCount; ++seed) {
      runs[seed] = Model(static_cast<Remedy>(remedy), seed).RunGets(popularity, hot_fraction);
    }
    fmt::print("| {} |", kRemedyNames[remedy]);
    for (const auto field : {&Figures::max_over_mean, &Figures::max_megabytes_per_second,
                             &Figures::redirected_percent, &Figures::copy_megabytes}) {
      std::sort(runs.begin(), runs.end(), [field](const Figures& left, const Figures& right) {
        return left.*field < right.*field;
      });
      fmt::print(" {:.2f} ({:.2f}) |", runs[kSeedCount / 2].*field, runs.back().*field);
    }
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace stripecache

int main() {
  std::discrete_distribution<size_t> popularity(stripecache::kKeyCount, 0.5,
                                                stripecache::kKeyCount + 0.5,
                                                [](double rank) { return std::pow(rank, -0.9); });
  stripecache::PrintComparison(popularity, 0.5);
  stripecache::PrintComparison(popularity, 0);
}
