#include "net/name_resolver.h"

#include <algorithm>
#include <condition_variable>
#include <map>
#include <mutex>

#include "net/loop/close_on_fork.h"
#include "net/loop/worker_pool.h"

namespace stripecache {
namespace {

constexpr Duration kRefreshInterval = 3s;

}  // namespace

struct NameResolver::Entry {
  explicit Entry(ResolvedName name) : text(name.text), lookup{std::move(name)} {}

  const std::string text;
  const bool is_numeric = IsNumericAddress(text);
  // Table::mutex guards these two.
  NameLookup lookup;
  TimePoint finish_time = std::chrono::steady_clock::now();
};

struct NameResolver::Table {
  std::mutex mutex;
  std::condition_variable lookup_finished;
  std::map<std::string, std::weak_ptr<Entry>> shared_entries;  // Guarded by `mutex`.
};

NameResolver::NameResolver(std::vector<ResolvedName> names) {
  for (ResolvedName& name : names) entries_.push_back(std::make_shared<Entry>(std::move(name)));
}

NameResolver NameResolver::FromAddresses(const std::vector<Address>& addresses) {
  std::vector<ResolvedName> names;
  names.reserve(addresses.size());
  for (const Address& address : addresses) names.push_back({FormatAddress(address), {address}});
  return NameResolver(std::move(names));
}

Result<NameResolver> NameResolver::Create(std::string_view text) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, SplitAddressList(text));
  NameResolver resolver;
  auto& table = GetProcessInstance<Table>();
  for (const std::string& name : names) {
    auto& entry = resolver.entries_.emplace_back(std::make_shared<Entry>(ResolvedName{name}));
    if (entry->is_numeric) {
      RunLookup(entry);
      continue;
    }
    const std::lock_guard lock(table.mutex);
    std::erase_if(table.shared_entries, [](const auto& other) { return other.second.expired(); });
    if (auto shared = table.shared_entries[name].lock()) entry = std::move(shared);
    table.shared_entries[name] = entry;
  }
  resolver.StartLookups(0s);
  return resolver;
}

bool NameResolver::HasHostNames() const {
  return !std::ranges::all_of(entries_, &Entry::is_numeric);
}

void NameResolver::StartLookups(Duration max_age) const { StartLookups(max_age, true); }

void NameResolver::StartLookups(Duration max_age, bool may_block) const {
  for (const std::shared_ptr<Entry>& entry : entries_) {
    if (entry->is_numeric) continue;
    std::unique_lock lock(GetProcessInstance<Table>().mutex);
    if (entry->lookup.is_pending || std::chrono::steady_clock::now() - entry->finish_time < max_age)
      continue;
    const bool has_thread =
        StartLibraryThread("stripecache-dns", std::bind_front(RunLookup, entry)).IsOk();
    entry->lookup.is_pending = has_thread || may_block;
    lock.unlock();
    if (!has_thread && may_block) RunLookup(entry);
  }
}

void NameResolver::RunLookup(const std::shared_ptr<Entry>& entry) {
  Result<std::vector<Address>> addresses = ResolveAddressList(entry->text);
  auto& table = GetProcessInstance<Table>();
  const std::lock_guard lock(table.mutex);
  entry->lookup.status = addresses.GetStatus();
  if (addresses.IsOk()) entry->lookup.name.addresses = *std::move(addresses);
  entry->lookup.is_pending = false;
  entry->finish_time = std::chrono::steady_clock::now();
  table.lookup_finished.notify_all();
}

void NameResolver::WaitForAddress(Duration timeout) const {
  const auto is_pending = [](const auto& entry) { return entry->lookup.is_pending; };
  const auto has_resolved = [](const auto& entry) {
    return !entry->lookup.is_pending && entry->lookup.status.IsOk();
  };
  auto& table = GetProcessInstance<Table>();
  std::unique_lock lock(table.mutex);
  table.lookup_finished.wait_for(lock, timeout, [&] {
    return std::ranges::any_of(entries_, has_resolved) ||
           std::ranges::none_of(entries_, is_pending);
  });
}

std::vector<NameLookup> NameResolver::GetLookups() const {
  std::vector<NameLookup> lookups;
  lookups.reserve(entries_.size());
  const std::lock_guard lock(GetProcessInstance<Table>().mutex);
  for (const auto& entry : entries_) lookups.push_back(entry->lookup);
  return lookups;
}

bool NameResolver::HasPendingLookup() const {
  return std::ranges::any_of(GetLookups(), &NameLookup::is_pending);
}

Status NameResolver::GetFailure() const {
  Status failure;
  for (const NameLookup& lookup : GetLookups()) {
    if (lookup.is_pending || lookup.status.IsOk()) return {};
    if (failure.GetCode() != StatusCode::kUnavailable) failure = lookup.status;
  }
  return failure;
}

std::vector<ResolvedName> NameResolver::GetNames() const {
  StartLookups(kRefreshInterval, /*may_block=*/false);
  std::vector<ResolvedName> names;
  for (NameLookup& lookup : GetLookups()) names.push_back(std::move(lookup.name));
  return names;
}

}  // namespace stripecache
