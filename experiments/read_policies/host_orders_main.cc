// Compares orders of gets on an ideal 10 Gbit/s link. See journal/host-schedule.md.
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <vector>

namespace {

constexpr double kLinkMibPerMs = 1.25e6 / (1 << 20);
constexpr double kGrantMib = 0.25;
constexpr size_t kGetCount = 200'000;

struct Order {
  const char* name = "";
  double oldest_share = 0;
  double half_life_mib = 1;
  double max_half_life_count = 0;
  double aging_floor_mib = 64;  // The part of a priority above this ages beyond the cap.
  bool is_round_robin = false;
  double min_aged_mib = 0;  // No get ages to a priority below this.
  // If positive, the priority is remaining_mib / min(1 + (awaited / half_life_mib)^aging_exponent,
  // max_aging_factor), as in the product.
  double aging_exponent = 0;
  double max_aging_factor = 1;
};

struct Get {
  double start_ms = 0;
  double size_mib = 0;
  double remaining_mib = 0;
  double arrival_position_mib = 0;
};

double GetQuantile(std::vector<double>& values, double fraction) {
  std::ranges::sort(values);
  return values[static_cast<size_t>(static_cast<double>(values.size()) * fraction)];
}

void SimulateOrder(const Order& order, double load, double payload_fraction) {
  std::mt19937_64 random(1);
  std::exponential_distribution<> interval_ms(load * kLinkMibPerMs / (63 / std::log(64.0)));
  std::vector<Get> queue;
  std::vector<double> latencies_ms;
  std::vector<double> small_latencies_ms;
  double now_ms = 0;
  double arrival_ms = 0;
  double delivered_mib = 0;
  double oldest_credit_mib = 0;
  size_t grant_count = 0;
  const auto compute_priority = [&](const Get& get) {
    const double half_life_count = (delivered_mib - get.arrival_position_mib) / order.half_life_mib;
    const double capped_count = std::min(half_life_count, order.max_half_life_count);
    const double factor =
        order.aging_exponent > 0
            ? std::min(1 + std::pow(half_life_count, order.aging_exponent), order.max_aging_factor)
            : std::exp2(capped_count);
    const double aged_mib = std::max(
        get.remaining_mib / factor,
        std::min(get.remaining_mib, order.min_aged_mib + get.remaining_mib / factor / 1024));
    const double floor_mib = std::min(aged_mib, order.aging_floor_mib);
    return floor_mib + (aged_mib - floor_mib) * std::exp2(capped_count - half_life_count);
  };
  while (latencies_ms.size() < kGetCount) {
    if (queue.empty()) now_ms = std::max(now_ms, arrival_ms);
    while (arrival_ms <= now_ms) {
      const double size_mib = std::pow(64, std::uniform_real_distribution<>()(random));
      queue.push_back({arrival_ms, size_mib, size_mib, delivered_mib});
      arrival_ms += interval_ms(random);
    }
    auto get = std::ranges::min_element(queue, {}, compute_priority);
    if (order.is_round_robin)
      get = queue.begin() + static_cast<ptrdiff_t>(grant_count++ % queue.size());
    const bool serves_oldest = oldest_credit_mib > 0;
    if (serves_oldest) get = queue.begin();
    const double size_mib = std::min(kGrantMib, get->remaining_mib);
    oldest_credit_mib += size_mib * (order.oldest_share - (serves_oldest ? 1 : 0));
    get->remaining_mib -= size_mib;
    delivered_mib += size_mib;
    now_ms += size_mib / (kLinkMibPerMs * payload_fraction);
    if (get->remaining_mib > 0) continue;
    latencies_ms.push_back(now_ms - get->start_ms);
    if (get->size_mib < 4) small_latencies_ms.push_back(latencies_ms.back());
    queue.erase(get);
  }
  fmt::print("| {} | {} | {} | {:.1f} | {:.0f} | {:.0f} | {:.0f} | {:.1f} |\n", order.name, load,
             payload_fraction, GetQuantile(latencies_ms, 0.5), GetQuantile(latencies_ms, 0.9),
             GetQuantile(latencies_ms, 0.99), GetQuantile(latencies_ms, 0.999),
             GetQuantile(small_latencies_ms, 0.99));
}

}  // namespace

int main() {
  for (const Order& order : std::vector<Order>{
           {.name = "equal shares", .is_round_robin = true},
           {"shortest remaining first"},
           {"25% for the oldest", 0.25},
           {"half-life 256 MiB", 0, 256, 99},
           {"half-life 128 MiB, cap 4", 0, 128, 2},
           {"the same, with 6.25% for the oldest", 0.0625, 128, 2},
           {"cap 4, 3% for the oldest", 0.03125, 128, 2},
           {"the same, with a floor of 8 MiB", 0.03125, 128, 2, 64, false, 8},
           {"cap 4, and further aging down to 6 MiB", 0, 128, 2, 6},
           {"half-life 128 MiB, cap 16", 0, 128, 4},
           {"half-life 64 MiB, cap 16", 0, 64, 4},
           {"linear aging, cap 4, floor 8 MiB", 0, 96, 0, 64, false, 8, 1, 4},
           {"quadratic aging, cap 6, floor 10 MiB", 0, 128, 0, 64, false, 10, 2, 6},
           {"the same, with 3% for the oldest", 0.03125, 128, 0, 64, false, 10, 2, 6},
           {"quadratic aging, no cap", 0, 128, 0, 64, false, 10, 2, 1e9}}) {
    SimulateOrder(order, 0.5, 0.956);
    for (const double payload_fraction : {0.956, 0.92, 0.89})
      SimulateOrder(order, 0.8, payload_fraction);
  }
}
