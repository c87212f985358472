#include "client/listing/list_operation.h"

#include <utility>

namespace stripecache {

void ListOperation::StartSteps() {
  list_.Start([this](Result<Listing> listing) {
    if (!listing.IsOk()) return Finish(listing.GetStatus());
    std::vector<std::string> keys;
    keys.reserve(listing->entries.size());
    for (ListEntry& entry : listing->entries) keys.push_back(std::move(entry.key));
    Finish(std::move(keys));
  });
}

void ListPageOperation::StartSteps() {
  list_.Start([this](Result<Listing> listing) {
    if (!listing.IsOk()) return Finish(listing.GetStatus());
    ListPage page;

    for (ListEntry& entry : listing->entries) {
      const std::string_view common_prefix =
          GetCommonPrefix(entry.key, options_.prefix, options_.delimiter);
      if (listing->is_truncated && &entry == &listing->entries.back())
        page.next_start_after = common_prefix.empty() ? entry.key : common_prefix;
      if (!common_prefix.empty()) {
        page.common_prefixes.emplace_back(common_prefix);
      } else {
        page.objects.push_back({std::move(entry.key), entry.details.size_bytes,
                                FormatVersion(entry.version),
                                WallTime(entry.details.creation_time)});
      }
    }
    Finish(std::move(page));
  });
}

void ScanOperation::StartSteps() {
  list_.Start([this](Result<std::vector<std::string>> keys) {
    if (!keys.IsOk()) return Finish(keys.GetStatus());
    const bool is_last_page = end_group_ >= context_.state.view.GetParameters()->group_count;
    Finish(KeyPage{*std::move(keys), is_last_page ? 0 : end_group_});
  });
}

}  // namespace stripecache
