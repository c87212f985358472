#include "client/runtime/loop_pool.h"

#include <algorithm>

#include "net/loop/cpu_limit.h"

namespace stripecache {
namespace {

void AddCounters(const ClientLoop& loop, std::map<std::string, uint64_t>& sums) {
  for (const auto& [name, count] : loop.runtime->GetLoop().GetCounters()) sums[name] += count;
}

}  // namespace

ClientLoop ClientLoop::Create(std::shared_ptr<ClientRuntime> runtime,
                              std::unique_ptr<ClientState> state) {
  state->runtime = runtime;
  // The state owns timers and calls, so only the driver of the loop may destroy it.
  const auto destroy_state = [owner = runtime](const ClientState* released) mutable {
    const std::shared_ptr<ClientRuntime> driver = std::move(owner);
    if (!driver->ClaimLoop()) return driver->Post([released] { delete released; });
    delete released;
    driver->ReleaseLoop();
  };
  return {std::move(runtime), {state.release(), destroy_state}};
}

// On a link, one loop is better as long as it keeps up: it orders all transfers exactly.
LoopPool::Limits LoopPool::ChooseLimits(bool is_local, size_t max_connection_count) {
  return {.max_loop_count = std::min<size_t>(GetUsableCoreCount() / 2, is_local ? 16 : 8),
          .max_connection_count = max_connection_count,
          .max_utilization = is_local ? 0.5 : 0.9};
}

LoopPool::LoopPool(ClientLoop main_loop, EventLoopOptions options, Limits limits,
                   UtilizationGetter get_utilization)
    : main_loop_(std::move(main_loop)),
      options_(std::move(options)),
      limits_(limits),
      get_utilization_(std::move(get_utilization)),
      entries_{std::make_shared<Entry>(Entry{main_loop_})} {}

std::shared_ptr<const ClientLoop> LoopPool::AssignCall() {
  const std::lock_guard lock(mutex_);
  RemoveUnusedLoops();
  const std::shared_ptr<Entry>& entry = ChooseLoop();
  ++entry->call_count;
  return {&entry->loop, [self = shared_from_this(), entry](const ClientLoop*) {
            const std::lock_guard end_lock(self->mutex_);
            --entry->call_count;
            entry->last_use_time = std::chrono::steady_clock::now();
          }};
}

const std::shared_ptr<LoopPool::Entry>& LoopPool::ChooseLoop() {
  const auto is_overloaded = [this](const std::shared_ptr<Entry>& entry) {
    return entry->is_outdated ||
           get_utilization_(entry->loop.runtime->GetLoop()) >= limits_.max_utilization;
  };
  if (!is_overloaded(entries_.front())) return entries_.front();
  const auto& chosen = *std::ranges::min_element(entries_, {}, [](const auto& entry) {
    return std::pair(entry->is_outdated, entry->call_count);
  });
  needs_loop_ = chosen->call_count > 0 && std::ranges::all_of(entries_, is_overloaded);
  return chosen;
}

void LoopPool::RemoveUnusedLoops() {
  if (entries_.size() == 1) return;
  const TimePoint cutoff = std::chrono::steady_clock::now() - limits_.idle_timeout;
  for (auto next = entries_.begin() + 1; next != entries_.end();) {
    const Entry& entry = **next;
    if (entry.call_count == 0 && (entry.is_outdated || entry.last_use_time < cutoff)) {
      AddCounters(entry.loop, removed_counters_);
      next = entries_.erase(next);
    } else {
      ++next;
    }
  }
}

void LoopPool::UpdateExtraLoops() {
  const std::lock_guard lock(mutex_);
  const std::optional<ClusterParameters> parameters = main_loop_.state->view.GetParameters();
  if (std::exchange(parameters_, parameters) != parameters) {
    for (size_t index = 1; index < entries_.size(); ++index) entries_[index]->is_outdated = true;
  }
  if (std::exchange(needs_loop_, false) && parameters) AddLoop();
}

void LoopPool::AddLoop() {
  const ClientState& main_state = *main_loop_.state;
  // Otherwise the loops would keep closing each other's connections.
  const size_t connection_count = (entries_.size() + 1) * 2 * main_state.view.GetNodeCount();
  if (entries_.size() >= limits_.max_loop_count || connection_count > limits_.max_connection_count)
    return;
  auto loop = EventLoop::Create(options_);
  if (!loop.IsOk()) return;  // The present loops keep serving.
  auto runtime = std::make_shared<ClientRuntime>(*std::move(loop));
  runtime->GetLoop().CountEvent("client.loop_added");
  auto state =
      std::make_unique<ClientState>(runtime->GetLoop(), std::vector<Address>(), main_state.timeout,
                                    main_state.tuning, main_state.host_table);
  state->view = main_state.view;
  state->get_host_cache = main_state.get_host_cache;
  entries_.push_back(
      std::make_shared<Entry>(Entry{.loop = ClientLoop::Create(runtime, std::move(state)),
                                    .last_use_time = std::chrono::steady_clock::now()}));
}

std::map<std::string, uint64_t> LoopPool::GetCounters() const {
  const std::lock_guard lock(mutex_);
  std::map<std::string, uint64_t> sums = removed_counters_;
  for (const auto& entry : entries_) AddCounters(entry->loop, sums);
  return sums;
}

}  // namespace stripecache
