#include "client/read/list_operation.h"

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

void ScanOperation::StartSteps() {
  list_.Start([this](Result<std::vector<std::string>> keys) {
    if (!keys.IsOk()) return Finish(keys.GetStatus());
    const bool is_last_page = end_group_ >= context_.state.view.GetParameters()->group_count;
    Finish(KeyPage{*std::move(keys), is_last_page ? 0 : end_group_});
  });
}

}  // namespace stripecache
