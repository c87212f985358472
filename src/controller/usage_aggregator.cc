#include "controller/usage_aggregator.h"

#include <cmath>
#include <utility>

#include "access/prefix_hash.h"

namespace stripecache {
namespace {

// The remainder is for uploads, for the unevenness of the nodes, and for the other namespaces.
constexpr double kMaxReservedFraction = 0.875;
constexpr std::array kTotalsFields = {&NamespaceTotals::object_count, &NamespaceTotals::used_bytes,
                                      &NamespaceTotals::memory_bytes};

}  // namespace

void UsageAggregator::AddSample(IncarnationId node, const UsageSample& sample, uint32_t group_count,
                                Duration now) {
  // A node's estimate of the clock may be slightly ahead.
  constexpr Duration kClockTolerance = 100ms;
  const uint64_t revision = table_.GetEntries().GetRevision();
  if (std::exchange(table_revision_, revision) != revision)
    prefix_hash_ = HashPrefixes(table_.GetNamespaces());
  if (round_.sum.prefix_hash != prefix_hash_ || round_.sum.time > now + kClockTolerance) {
    round_ = {.sum = {.prefix_hash = prefix_hash_}};
    usage_.reset();
  }
  if (sample.prefix_hash != prefix_hash_ || sample.time > now + kClockTolerance ||
      sample.time < round_.sum.time || sample.namespaces.size() != table_.GetNamespaces().size()) {
    return;
  }
  if (sample.time > round_.sum.time) {
    if (!round_.is_partial && round_.sum.group_count > 0) CompleteRound(group_count);
    round_ = {.sum = {sample.time, prefix_hash_}, .is_partial = round_.nodes.empty()};
  }
  if (!round_.nodes.insert(node).second) return;
  UsageSample& sum = round_.sum;
  sum.group_count += sample.group_count;
  sum.capacity_bytes += sample.capacity_bytes;
  sum.namespaces.resize(sample.namespaces.size());
  for (size_t index = 0; index < sum.namespaces.size(); ++index) {
    for (const auto field : kTotalsFields)
      sum.namespaces[index].*field += sample.namespaces[index].*field;
  }
}

void UsageAggregator::AddUsage(std::vector<ListedNamespace>& namespaces) const {
  if (!usage_ || usage_->prefix_hash != HashPrefixes(table_.GetNamespaces())) return;
  for (size_t index = 0; index < namespaces.size(); ++index) {
    namespaces[index].usage = totals_[index];
    namespaces[index].effective_reserve_bytes =
        ScaleBytes(namespaces[index].limits.reserve_bytes, usage_->reserve_factor);
  }
}

void UsageAggregator::CompleteRound(uint32_t group_count) {
  // Every member has all records of its group, so each group is in the sum once for each voter.
  const double scale = static_cast<double>(group_count) / round_.sum.group_count;
  totals_ = std::move(round_.sum.namespaces);
  usage_ = {round_.sum.time, prefix_hash_};
  for (NamespaceTotals& totals : totals_) {
    for (const auto field : kTotalsFields)
      totals.*field = std::llround(static_cast<double>(totals.*field) * scale);
    usage_->used_bytes.push_back(totals.used_bytes);
  }
  std::shift_right(capacities_.begin(), capacities_.end(), 1);
  capacities_[0] = round_.sum.capacity_bytes;
  usage_->reserve_factor = ComputeReserveFactor();
}

double UsageAggregator::ComputeReserveFactor() const {
  const double max_bytes =
      kMaxReservedFraction * static_cast<double>(std::ranges::max(capacities_));
  const auto fits_capacity = [&](double factor) {
    double memory_bytes = 0;
    auto totals = totals_.begin();
    for (const auto& [prefix, limits] : table_.GetNamespaces()) {
      const double reserved_fraction = factor * static_cast<double>(limits.reserve_bytes) /
                                       std::max(static_cast<double>(totals->used_bytes), 1.0);
      memory_bytes += std::min(reserved_fraction, 1.0) * static_cast<double>(totals->memory_bytes);
      ++totals;
    }
    return memory_bytes <= max_bytes;
  };
  if (fits_capacity(1)) return 1;
  double factor = 0;
  for (int exponent = -1; exponent >= -48; --exponent) {
    const double step = std::ldexp(1, exponent);
    if (fits_capacity(factor + step)) factor += step;
  }
  return factor;
}

}  // namespace stripecache
