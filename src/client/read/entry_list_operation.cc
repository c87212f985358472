#include "client/read/entry_list_operation.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <utility>

#include "client/runtime/call_runner.h"
#include "placement/configuration.h"

namespace stripecache {
namespace {

// One key of one reply.
struct KeyReport {
  const ListedKey* listed = nullptr;
  const ListedDetails* details = nullptr;
};

struct KeyReports {
  KeyReport newest_record;
  size_t newest_record_count = 0;  // The replies that have it.
  KeyReport loss;
};

bool IsRecord(const ListedKey& listed) { return listed.version != Version(); }

// A member without a record answers with a tombstone at its floor.
bool HasDroppedKey(const ListReply& reply, const ListedKey& listed) {
  if (reply.floor < listed.version) return false;
  const auto found = std::ranges::lower_bound(reply.keys, listed.key, {}, &ListedKey::key);
  return found == reply.keys.end() || found->key != listed.key || !IsRecord(*found);
}

// A tombstone that only some members have may never complete, and a get can then miss it.
bool IsPartialTombstone(const KeyReports& reports, const std::vector<ListReply>& replies) {
  const ListedKey* listed = reports.newest_record.listed;
  return listed != nullptr && reports.newest_record_count < replies.size() &&
         std::ranges::none_of(
             replies, [&](const ListReply& reply) { return HasDroppedKey(reply, *listed); });
}

// Any record supersedes a loss: a checkpoint drops a tombstone only once every member has stored
// it, which removes the member's earlier loss of that key.
std::optional<ListEntry> ResolveEntry(const KeyReports& reports,
                                      const std::vector<ListReply>& replies) {
  KeyReport report = reports.newest_record;
  if (report.listed == nullptr || std::ranges::any_of(replies, [&](const ListReply& reply) {
        return HasDroppedKey(reply, *report.listed);
      })) {
    report = reports.loss;
  }
  if (report.listed == nullptr) return {};
  ListEntry entry{.key = report.listed->key, .version = report.listed->version};
  if (report.details != nullptr) {
    entry.details = *report.details;
    entry.kind = report.details->kind;
  } else if (!report.listed->is_value) {
    entry.kind = entry.version.is_evicted ? RecordKind::kEvicted : RecordKind::kDeleted;
  }
  if (entry.kind == RecordKind::kDeleted) return {};
  return entry;
}

LossTimes MergeLossTimes(const std::vector<ListReply>& replies) {
  LossTimes times;
  // Each member reports when it learned of the reset, so the earliest report is the most exact.
  Duration reset_time = Duration::max();
  for (const ListReply& reply : replies) {
    times.RaiseTimes(reply.loss_times);
    if (reply.reset_time > 0s) reset_time = std::min(reset_time, reply.reset_time);
  }
  if (reset_time != Duration::max()) times.RaiseTimes({reset_time, reset_time});
  return times;
}

// Whether the member knows that no key with the prefix is lost.
bool ExcludesLoss(const ListReply& reply) {
  return !reply.has_more && reply.loss_times.direct_time == 0s &&
         reply.loss_times.nested_time == 0s &&
         std::ranges::all_of(reply.details, [](const ListedDetails& details) {
           return details.kind == RecordKind::kValue || details.kind == RecordKind::kDeleted;
         });
}

}  // namespace

Call ListEntriesAsync(const Client& client, ListOptions options,
                      Callback<Result<Listing>> on_done) {
  const bool lists_all_keys = options.prefix.empty() && options.scope != ListScope::kOneEntry;
  Status validation = lists_all_keys ? Status() : ValidateKey(options.prefix);
  return client.GetCallRunner().StartOperation<EntryListOperation>(
      std::move(validation), std::move(on_done), std::move(options));
}

void EntryListOperation::StartRequests() {
  if (options_.scope == ListScope::kOneEntry) {
    next_group_ = GetGroupIndex(options_.prefix, parameters_.group_count);
    end_group_ = next_group_ + 1;
  }
  for (PageCall& call : calls_) ListNextGroup(call);
}

void EntryListOperation::ListNextGroup(PageCall& call) {
  if (next_group_ < std::min(end_group_, parameters_.group_count)) {
    RequestPage(call, next_group_++, "");
  } else if (++idle_call_count_ == calls_.size()) {
    FinishListing();
  }
}

void EntryListOperation::RequestPage(PageCall& call, GroupIndex group, std::string start_after) {
  ListRequest request{{},
                      options_.prefix,
                      std::move(start_after),
                      options_.invalidates_leases,
                      options_.scope,
                      options_.removes_losses};
  call.emplace(*this, group, std::move(request), [this, &call, group](const auto& replies) {
    if (!replies.IsOk()) return Abort(replies.GetStatus());
    RecordProgress();
    MergeUnnamedLosses(group, *replies);
    std::optional<std::string> last_key = MergePage(*replies);
    if (options_.stops_at_first_entry && !listing_.entries.empty()) return FinishListing();
    last_key ? RequestPage(call, group, *std::move(last_key)) : ListNextGroup(call);
  });
}

std::optional<std::string> EntryListOperation::MergePage(const std::vector<ListReply>& replies) {
  std::optional<std::string> last_key;
  std::map<std::string_view, KeyReports> reports_by_key;
  for (const ListReply& reply : replies) {
    if (reply.has_more && !reply.keys.empty() && (!last_key || reply.keys.back().key < *last_key)) {
      last_key = reply.keys.back().key;
    }
    for (size_t index = 0; index < reply.keys.size(); ++index) {
      const ListedKey& listed = reply.keys[index];
      KeyReports& reports = reports_by_key[listed.key];
      KeyReport& report = IsRecord(listed) ? reports.newest_record : reports.loss;
      if (report.listed == nullptr || report.listed->version < listed.version) {
        report = {&listed};
        if (IsRecord(listed)) reports.newest_record_count = 0;
      }
      if (IsRecord(listed) && report.listed->version == listed.version)
        ++reports.newest_record_count;
      if (report.listed->version == listed.version && index < reply.details.size()) {
        report.details = &reply.details[index];
      }
    }
  }
  for (const auto& [key, reports] : reports_by_key) {
    if (last_key && key > *last_key) break;
    std::optional<ListEntry> entry = ResolveEntry(reports, replies);
    if (!entry && options_.invalidates_leases && IsPartialTombstone(reports, replies))
      entry = {.key = std::string(key), .kind = RecordKind::kDeleted};
    if (entry && (entry->kind == RecordKind::kValue || options_.scope != ListScope::kKeys)) {
      listing_.entries.push_back(*std::move(entry));
    } else if (options_.scope != ListScope::kKeys && reports.newest_record.listed != nullptr) {
      listing_.deletes.push_back(*reports.newest_record.listed);
    }
  }
  return last_key;
}

void EntryListOperation::MergeUnnamedLosses(GroupIndex group,
                                            const std::vector<ListReply>& replies) {
  listing_.loss_times.RaiseTimes(MergeLossTimes(replies));
  const ConfigurationPointer configuration = GetContext().state.view.GetConfiguration(group);
  const size_t intersection_size = GetIntersectionSize(configuration->current);
  // Every member learns of a loss, but up to S - 1 miss the delete or rewrite that ends it.
  if (replies.size() - std::ranges::count_if(replies, ExcludesLoss) < intersection_size) return;
  std::optional<std::string>& directory = listing_.incomplete_directory;
  for (const ListReply& reply : replies) {
    // The directory of the prefix precedes its subdirectories.
    if (reply.incomplete_directory && (!directory || reply.incomplete_directory < directory)) {
      directory = reply.incomplete_directory;
    }
  }
}

void EntryListOperation::FinishListing() {
  std::ranges::sort(listing_.entries, {}, &ListEntry::key);
  Finish(std::move(listing_));
}

}  // namespace stripecache
