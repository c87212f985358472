#include "simulation/random_lister.h"

#include <algorithm>

namespace stripecache {

std::string RandomLister::RecordedListing::GetName(const std::string& key) const {
  const size_t position = options.delimiter.empty()
                              ? std::string::npos
                              : key.find(options.delimiter, options.prefix.size());
  return position == std::string::npos ? key : key.substr(0, position + options.delimiter.size());
}

bool RandomLister::RecordedListing::IsSelected(const std::string& key) const {
  return key.starts_with(options.prefix) && GetName(key) > options.start_after;
}

RandomLister::RandomLister(const Scenario& scenario, SimulatedCluster& cluster,
                           PromiseChecker& checker)
    : scenario_(scenario),
      cluster_(cluster),
      checker_(checker),
      client_(cluster.AddClient(scenario.client_timeout, {}, Role::kRead)) {}

void RandomLister::StartCalls() {
  is_stopped_ = false;
  const Duration delay = cluster_.GetNetwork().DrawDuration(1us, scenario_.max_call_interval / 2);
  timer_ = client_.process.StartTimer(delay, [this] { StartListing(); });
}

void RandomLister::StartListing() {
  SimulatedNetwork& network = cluster_.GetNetwork();
  constexpr std::array kPrefixes{"", "key-", "key-", "key-1"};
  constexpr std::array kScopes{ListScope::kKeys, ListScope::kValues, ListScope::kEntries};
  constexpr std::array kDelimiters{"", "", "", "-", "-1", "0", "2"};
  ListOptions options{.prefix = network.DrawElement(kPrefixes),
                      .scope = network.DrawElement(kScopes),
                      .delimiter = network.DrawElement(kDelimiters)};
  if (network.DrawBoolean(0.3))
    options.start_after = GetScenarioKey(static_cast<int>(network.DrawInteger(0, 30)));
  if (network.DrawBoolean(0.5)) options.limit = network.DrawInteger(1, 20);
  operation_.emplace(client_.GetContext(), options);
  operation_->Start([this, options,
                     start_time = cluster_.GetElapsedTime()](Result<Listing> listing) {
    if (listing.IsOk()) {
      client_.process.CountEvent("simulation.listing");
      listings_.push_back({options, start_time, cluster_.GetElapsedTime(), *std::move(listing)});
    } else if (!scenario_.has_unlimited_faults || listing.GetCode() != StatusCode::kUnavailable) {
      checker_.ReportViolation("failed_listing", listing.GetStatus().GetMessage());
    }
    if (!is_stopped_) StartCalls();
    operation_.reset();
  });
}

void RandomLister::CheckListings() {
  const auto writes_by_key = checker_.ListWrites();
  for (const RecordedListing& recorded : listings_) {
    Status status = CheckOrder(recorded);
    for (const ListEntry& entry : recorded.listing.entries) {
      if (writes_by_key.contains(entry.key)) continue;
      // At a reset, a member with only a chunk cannot tell whether the dead ones had the commit.
      if (entry.kind != RecordKind::kLost ||
          !checker_.HasResetAfterSet(entry.key, recorded.end_time))
        status = {StatusCode::kCorrupt, "has " + entry.key};
    }
    for (const auto& [key, writes] : writes_by_key) {
      if (status.IsOk()) status = CheckKey(recorded, key, writes);
    }
    if (status.IsOk()) continue;
    const ListOptions& options = recorded.options;
    return checker_.ReportViolation(
        "wrong_listing",
        fmt::format("the listing of '{}' after '{}' with delimiter '{}' from {:.6f} to {:.6f} {}",
                    options.prefix, options.start_after, options.delimiter,
                    ToSeconds(recorded.start_time), ToSeconds(recorded.end_time),
                    status.GetMessage()));
  }
}

Status RandomLister::CheckOrder(const RecordedListing& recorded) {
  const std::vector<ListEntry>& entries = recorded.listing.entries;
  if (recorded.listing.is_truncated ? entries.size() != recorded.options.limit
                                    : entries.size() > recorded.options.limit.value_or(SIZE_MAX)) {
    return MakeError(StatusCode::kCorrupt, "has {} entries", entries.size());
  }
  std::string previous_name;
  for (const ListEntry& entry : entries) {
    if (!recorded.IsSelected(entry.key) || recorded.GetName(entry.key) <= previous_name)
      return MakeError(StatusCode::kCorrupt, "has {} after '{}'", entry.key, previous_name);
    previous_name = recorded.GetName(entry.key);
  }
  return {};
}

Status RandomLister::CheckKey(const RecordedListing& recorded, const std::string& key,
                              const std::vector<PromiseChecker::VersionedWrite>& writes) {
  Version saved_version;
  for (const auto& [call, version] : writes) {
    if (call.IsComplete() && call.end_time <= recorded.start_time)
      saved_version = std::max(saved_version, version);
  }
  const std::vector<ListEntry>& entries = recorded.listing.entries;
  const auto entry = std::ranges::lower_bound(entries, key, {}, &ListEntry::key);
  const bool has_value =
      entry != entries.end() && entry->key == key && entry->kind == RecordKind::kValue;
  bool must_exist = saved_version != Version();
  bool is_value_explained = false;
  for (const auto& [call, version] : writes) {
    if (version < saved_version || call.start_time > recorded.end_time) continue;
    if (call.type == CallType::kDelete || call.earliest_loss_time <= recorded.end_time)
      must_exist = false;
    if (!has_value || call.type != CallType::kSet || version != entry->version) continue;
    is_value_explained = true;
    if (recorded.listing.is_settled && call.start_time > recorded.start_time)
      return MakeError(StatusCode::kCorrupt, "is settled, but has a later set of {}", key);
  }
  if (has_value && !is_value_explained)
    return MakeError(StatusCode::kCorrupt, "has the outdated version {} of {}",
                     FormatVersion(entry->version), key);
  if (!must_exist || has_value || !recorded.IsSelected(key)) return {};
  const std::string name = recorded.GetName(key);
  if (recorded.listing.is_truncated && name > recorded.GetName(entries.back().key)) return {};
  const bool is_common_prefix =
      !GetCommonPrefix(key, recorded.options.prefix, recorded.options.delimiter).empty();
  if (is_common_prefix && std::ranges::any_of(entries, [&](const ListEntry& other) {
        return other.key.starts_with(name);
      }))
    return {};
  return MakeError(StatusCode::kCorrupt, "lacks {}, whose last write can be lost from {:.6f}", key,
                   ToSeconds(writes.back().call.earliest_loss_time));
}

}  // namespace stripecache
