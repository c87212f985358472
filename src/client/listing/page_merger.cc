#include "client/listing/page_merger.h"

#include <algorithm>
#include <utility>

#include "placement/configuration.h"

namespace stripecache {
namespace {

bool IsRecord(const KeyReport& report) { return report.GetListedKey().version != Version(); }

Duration GetClockLead(const KeyReport& report) {
  const std::vector<Duration>& leads = report.reply->clock_leads;
  return report.index < leads.size() ? leads[report.index] : 0s;
}

ListEntry MakeEntry(const KeyReport& report) {
  const ListedKey& listed = report.GetListedKey();
  ListEntry entry{listed.key, listed.is_value ? RecordKind::kValue : RecordKind::kDeleted,
                  listed.version};
  if (report.index < report.reply->details.size()) {
    entry.details = report.reply->details[report.index];
    entry.kind = entry.details.kind;
  }
  if (report.index < report.reply->map_stamps.size())
    entry.map_stamp = report.reply->map_stamps[report.index];
  entry.clock_lead = GetClockLead(report);
  return entry;
}

bool IsLoss(const KeyReport& report) {
  if (report.index >= report.reply->details.size()) return false;
  const RecordKind kind = report.reply->details[report.index].kind;
  return kind != RecordKind::kValue && kind != RecordKind::kDeleted;
}

}  // namespace

void PageMerger::AddReply(const ListReply& reply, Duration elapsed_time) {
  listing_.loss_times.RaiseTimes(reply.loss_times);
  listing_.resets.stamp.RaiseTo({.generation_sum = reply.generation_sum});
  listing_.clock_spread.AddReply(reply.cluster_time, elapsed_time);
  if (reply.keys.empty()) return;
  if (reply.min_record_age < elapsed_time) listing_.is_settled = false;
  if (reply.has_more && (!last_key_ || reply.keys.back().key < *last_key_))
    last_key_ = reply.keys.back().key;
  if (request_.delimiter.empty()) return;
  for (const ListedKey& listed : reply.keys) {
    const std::string_view common_prefix = request_.GetCommonPrefix(listed.key);
    if (!listed.is_value || common_prefix.empty()) continue;
    const auto known = first_value_keys_.find(common_prefix);
    if (known == first_value_keys_.end()) {
      first_value_keys_.emplace(common_prefix, listed.key);
    } else if (listed.key < known->second) {
      known->second = listed.key;
    }
  }
}

bool PageMerger::IsCovered(std::string_view key) const {
  if (last_key_ && key > *last_key_) return false;
  const auto first_value = first_value_keys_.find(request_.GetCommonPrefix(key));
  return first_value == first_value_keys_.end() || key <= first_value->second;
}

bool PageMerger::ResolveGroup(const GroupConfiguration& configuration, GroupReports& reports,
                              bool has_exact_floors) {
  const auto get_key = [](const KeyReport& report) -> std::string_view {
    return report.GetListedKey().key;
  };
  std::ranges::stable_sort(reports.keys, {}, get_key);
  const size_t entry_count = entries_.size();
  const size_t delete_count = deletes_.size();
  for (auto first = reports.keys.begin(), end = first; first != reports.keys.end(); first = end) {
    const std::string_view key = get_key(*first);
    while (end != reports.keys.end() && get_key(*end) == key) ++end;
    if (IsCovered(key) && !ResolveKey({first, end}, reports, has_exact_floors)) {
      entries_.resize(entry_count);
      deletes_.resize(delete_count);
      return false;
    }
  }
  if (HasLosses(request_.scope)) MergeUnnamedLosses(configuration, reports);
  return true;
}

bool PageMerger::ResolveKey(std::span<const KeyReport> reports, const GroupReports& group_reports,
                            bool has_exact_floors) {
  const KeyReport* newest = nullptr;
  const KeyReport* loss = nullptr;
  for (const KeyReport& report : reports) {
    if (!IsRecord(report)) {
      loss = &report;
    } else if (newest == nullptr ||
               newest->GetListedKey().version < report.GetListedKey().version) {
      newest = &report;
    }
  }
  const Version version = newest != nullptr ? newest->GetListedKey().version : Version();
  // A member without a record answers with a tombstone at its floor.
  const auto has_dropped_key = [&](const ListGroupsReply* reply) {
    return reply->listing.floor >= version &&
           std::ranges::none_of(reports, [&](const KeyReport& report) {
             return report.reply == &reply->listing && IsRecord(report);
           });
  };
  const bool is_dropped =
      newest != nullptr && std::ranges::any_of(group_reports.replies, has_dropped_key);
  const bool lists_losses = HasLosses(request_.scope);
  if (is_dropped && !has_exact_floors && (lists_losses || newest->GetListedKey().is_value))
    return false;

  // Any record supersedes a loss: a checkpoint drops a tombstone only once every member has stored
  // it, which removes the member's earlier loss of that key.
  const KeyReport* decisive = newest != nullptr && !is_dropped ? newest : loss;
  if (decisive != nullptr) {
    ListEntry entry = MakeEntry(*decisive);
    // A member that got a record of release 0.3.1 late underestimates the lead of its writer.
    for (const KeyReport& report : reports) {
      if (!entry.map_stamp.IsKnown() && report.GetListedKey().version == entry.version)
        entry.clock_lead = std::max(entry.clock_lead, GetClockLead(report));
    }
    // A tombstone that only some members have may never complete, and a get can then miss it.
    const bool is_partial_tombstone = request_.invalidates_leases && decisive == newest &&
                                      std::ranges::count_if(reports, [&](const KeyReport& report) {
                                        return report.GetListedKey().version == version;
                                      }) < std::ssize(group_reports.replies);
    if (entry.kind == RecordKind::kValue ||
        (lists_losses && (entry.kind != RecordKind::kDeleted || is_partial_tombstone))) {
      entries_.push_back(std::move(entry));
      return true;
    }
  }
  if (lists_losses && newest != nullptr) deletes_.push_back(newest->GetListedKey());
  return true;
}

void PageMerger::MergeUnnamedLosses(const GroupConfiguration& configuration,
                                    const GroupReports& reports) {
  const uint64_t group_bit = GetGroupBit(configuration.group);
  GroupFailure failure;
  const std::string* directory = nullptr;
  for (const ListGroupsReply* reply : reports.replies) {
    for (const GroupReset& reset : reply->resets) {
      if (reset.group == configuration.group) failure.MergeReport(reset.failure);
    }
    for (const IncompleteDirectory& incomplete : reply->incomplete_directories) {
      // The directory of the prefix precedes its subdirectories.
      if ((incomplete.group_mask & group_bit) != 0 &&
          (directory == nullptr || incomplete.directory < *directory)) {
        directory = &incomplete.directory;
      }
    }
  }
  listing_.resets.AddFailure(failure);
  if (directory == nullptr) return;

  // Every member learns of a loss, but up to S - 1 miss the delete or rewrite that ends it. A
  // member that still has the lost key's name counts on the page of that key.
  const auto reports_loss = [&](const ListGroupsReply* reply) {
    return (reply->marked_group_mask & group_bit) != 0 ||
           std::ranges::any_of(reports.keys, [&](const KeyReport& report) {
             return report.reply == &reply->listing && IsLoss(report);
           });
  };
  if (std::cmp_less(std::ranges::count_if(reports.replies, reports_loss),
                    GetIntersectionSize(configuration.current))) {
    return;
  }
  if (!listing_.incomplete_directory || *directory < *listing_.incomplete_directory)
    listing_.incomplete_directory = *directory;
}

std::optional<std::string> PageMerger::FinishPage(std::string_view delimiter,
                                                  bool is_stopped_early) {
  std::ranges::sort(entries_, {}, &ListEntry::key);
  // If a value that ended a node's part of a common prefix is outdated, the omitted keys decide.
  for (const auto& [common_prefix, key] : first_value_keys_) {
    const auto entry = std::ranges::lower_bound(entries_, common_prefix, {}, &ListEntry::key);
    if (entry != entries_.end() && entry->key.starts_with(common_prefix)) continue;
    if (!last_key_ || key < *last_key_) last_key_ = key;
    break;
  }
  if (is_stopped_early) last_key_.reset();
  std::vector<ListEntry>& entries = listing_.entries;
  for (ListEntry& entry : entries_) {
    if (last_key_ && entry.key > *last_key_) break;
    const std::string_view common_prefix = GetCommonPrefix(entry.key, request_.prefix, delimiter);
    if (common_prefix.empty() || entries.empty() || !entries.back().key.starts_with(common_prefix))
      entries.push_back(std::move(entry));
  }
  for (ListedKey& deleted : deletes_) {
    if (!last_key_ || deleted.key <= *last_key_) listing_.deletes.push_back(std::move(deleted));
  }
  return last_key_;
}

}  // namespace stripecache
