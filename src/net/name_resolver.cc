#include "net/name_resolver.h"

#include <algorithm>

#include "net/loop/worker_pool.h"

namespace stripecache {
namespace {

constexpr Duration kRefreshInterval = 3s;

}  // namespace

NameResolver::NameResolver(std::vector<ResolvedName> names) {
  const auto is_numeric = [](const ResolvedName& name) {
    return name.addresses.size() == 1 && name.text == FormatAddress(name.addresses[0]);
  };
  if (!std::ranges::all_of(names, is_numeric)) {
    state_->refresh_time = std::chrono::steady_clock::now() + kRefreshInterval;
  }
  state_->names = std::move(names);
}

std::vector<ResolvedName> NameResolver::GetNames() const {
  const std::lock_guard lock(state_->mutex);
  if (std::chrono::steady_clock::now() >= state_->refresh_time &&
      StartLibraryThread("stripecache-dns", std::bind_front(RefreshNames, state_, state_->names))
          .IsOk()) {
    state_->refresh_time = TimePoint::max();
  }
  return state_->names;
}

void NameResolver::RefreshNames(const std::shared_ptr<State>& state,
                                std::vector<ResolvedName> names) {
  for (ResolvedName& name : names) {
    if (auto addresses = ResolveAddressList(name.text); addresses.IsOk()) {
      name.addresses = *std::move(addresses);
    }
  }
  const std::lock_guard lock(state->mutex);
  state->names = std::move(names);
  state->refresh_time = std::chrono::steady_clock::now() + kRefreshInterval;
}

}  // namespace stripecache
