#include "client/listing/entry_list_operation.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "client/runtime/call_runner.h"

namespace stripecache {
namespace {

// After a page that did not suffice, because of tombstones or of common prefixes that many nodes
// report, the next one is larger by this factor.
constexpr uint64_t kPageGrowthFactor = 8;
// No checkpoint drops a younger tombstone, so a shorter listing sees each delete that overlaps it.
constexpr Duration kMaxSettledTime = 2s;

}  // namespace

Status ValidateListOptions(const ListOptions& options) {
  if (options.scope == ListScope::kOneEntry) return ValidateKey(options.prefix);
  for (const auto& [name, text] :
       {std::pair("prefix", &options.prefix), std::pair("start_after", &options.start_after),
        std::pair("delimiter", &options.delimiter)}) {
    if (text->size() > kMaxKeyBytes) {
      return MakeError(StatusCode::kInvalidArgument, "{} of {} bytes exceeds the limit of {}", name,
                       text->size(), kMaxKeyBytes);
    }
  }
  if (options.limit == 0) return {StatusCode::kInvalidArgument, "limit must be positive"};
  return {};
}

Call ListEntriesAsync(const Client& client, ListOptions options,
                      Callback<Result<Listing>> on_done) {
  Status validation = ValidateListOptions(options);
  return client.GetCallRunner().StartOperation<EntryListOperation>(
      std::move(validation), std::move(on_done), std::move(options));
}

void EntryListOperation::StartRequests() {
  const bool needs_one_key = options_.stops_at_any_entry || options_.removes_losses;
  page_options_ = {
      .request = {.cluster_id = parameters_.cluster_id,
                  .prefix = options_.prefix,
                  .scope = options_.scope,
                  .invalidates_leases = options_.invalidates_leases,
                  .removes_losses = options_.removes_losses},
      .first_group = options_.first_group,
      .end_group = std::min(options_.end_group, parameters_.group_count),
      .key_count = needs_one_key
                       ? 1
                       : std::min<uint64_t>(options_.limit.value_or(UINT32_MAX), UINT32_MAX) + 1,
      .stops_at_any_entry = options_.stops_at_any_entry,
      .listing_start_time = start_time_};
  if (options_.scope == ListScope::kOneEntry) {
    page_options_.first_group = GetGroupIndex(options_.prefix, parameters_.group_count);
    page_options_.end_group = page_options_.first_group + 1;
  } else {
    environment_.CountEvent("list.listing");
  }
  if (page_options_.first_group >= page_options_.end_group) return Finish(Listing());
  RequestPage(options_.start_after, /*skips_common_prefixes=*/true);
}

void EntryListOperation::RequestPage(std::string start_after, bool skips_common_prefixes) {
  environment_.CountEvent("list.page");
  page_options_.request.start_after = std::move(start_after);
  page_options_.request.delimiter = skips_common_prefixes ? options_.delimiter : "";
  page_call_ = std::make_unique<PageCall>(*this, page_options_, listing_,
                                          [this](PageMerger& merger) { HandlePage(merger); });
}

void EntryListOperation::HandlePage(PageMerger& merger) {
  const bool has_stopped = options_.stops_at_any_entry && merger.HasEntry();
  std::optional<std::string> last_key = merger.FinishPage(options_.delimiter, has_stopped);
  page_call_ = nullptr;
  std::vector<ListEntry>& entries = listing_.entries;
  const uint64_t limit = options_.limit.value_or(UINT64_MAX);
  listing_.is_truncated = has_stopped || entries.size() > limit;
  if (listing_.is_truncated || !last_key || options_.removes_losses) {
    entries.resize(std::min<uint64_t>(entries.size(), limit));
    listing_.is_settled &=
        environment_.GetTime() - page_options_.listing_start_time < kMaxSettledTime;
    // Only the view is certain to have the generations of all listed groups. A single entry has
    // not updated the other groups, so it prefers its members' sum.
    uint64_t& generation_sum = listing_.resets.stamp.generation_sum;
    if (options_.scope != ListScope::kOneEntry) generation_sum = 0;
    generation_sum = std::max(generation_sum, state_.view.GetGenerationSum());
    for (Duration* time : {&listing_.loss_times.direct_time, &listing_.loss_times.nested_time,
                           &listing_.resets.latest_time}) {
      if (*time > 0s) *time += listing_.clock_spread.GetLag();
    }
    return Finish(std::move(listing_));
  }
  // A member that has missed many deletes would end each page at its next outdated value.
  const std::string_view common_prefix =
      GetCommonPrefix(*last_key, options_.prefix, options_.delimiter);
  const bool is_undecided =
      !common_prefix.empty() && (entries.empty() || !entries.back().key.starts_with(common_prefix));
  if (is_undecided) environment_.CountEvent("list.undecided_prefix");
  page_options_.key_count =
      std::min<uint64_t>(page_options_.key_count * kPageGrowthFactor, UINT32_MAX);
  RequestPage(*std::move(last_key), /*skips_common_prefixes=*/!is_undecided);
}

}  // namespace stripecache
