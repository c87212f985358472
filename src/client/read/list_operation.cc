#include "client/read/list_operation.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <utility>

namespace stripecache {

void ListOperation::StartRequests() {
  for (PageCall& call : calls_) ListNextGroup(call);
}

void ListOperation::ListNextGroup(PageCall& call) {
  if (next_group_ < std::min(end_group_, parameters_.group_count)) {
    RequestPage(call, next_group_++, "");
  } else if (++idle_call_count_ == calls_.size()) {
    std::sort(keys_.begin(), keys_.end());
    Finish(std::move(keys_));
  }
}

void ListOperation::RequestPage(PageCall& call, GroupIndex group, std::string start_after) {
  call.emplace(*this, group, ListRequest{{}, prefix_, std::move(start_after), invalidates_leases_},
               [this, &call, group](const auto& replies) {
                 if (!replies.IsOk()) return Abort(replies.GetStatus());
                 RecordProgress();
                 if (auto last_key = MergePage(*replies)) {
                   return RequestPage(call, group, *std::move(last_key));
                 }
                 ListNextGroup(call);
               });
}

std::optional<std::string> ListOperation::MergePage(const std::vector<ListReply>& replies) {
  std::optional<std::string> last_key;
  std::map<std::string_view, const ListedKey*> newest_entries;
  for (const ListReply& reply : replies) {
    if (reply.has_more && !reply.keys.empty() && (!last_key || reply.keys.back().key < *last_key)) {
      last_key = reply.keys.back().key;
    }
    for (const ListedKey& entry : reply.keys) {
      const ListedKey*& newest = newest_entries[entry.key];
      if (newest == nullptr || newest->version < entry.version) newest = &entry;
    }
  }
  for (const auto& key_and_entry : newest_entries) {
    const ListedKey& entry = *key_and_entry.second;
    if (last_key && entry.key > *last_key) break;
    // A member without a record answers with a tombstone at its floor.
    const auto has_dropped_key = [&entry](const ListReply& reply) {
      return reply.floor >= entry.version &&
             !std::binary_search(reply.keys.begin(), reply.keys.end(), entry,
                                 [](const ListedKey& left, const ListedKey& right) {
                                   return left.key < right.key;
                                 });
    };
    if (entry.is_value && std::none_of(replies.begin(), replies.end(), has_dropped_key)) {
      keys_.push_back(entry.key);
    }
  }
  return last_key;
}

void ScanOperation::StartSteps() {
  list_.Start([this](Result<std::vector<std::string>> keys) {
    if (!keys.IsOk()) return Finish(keys.GetStatus());
    const bool is_last_page = end_group_ >= context_.state.view.GetParameters()->group_count;
    Finish(KeyPage{*std::move(keys), is_last_page ? 0 : end_group_});
  });
}

}  // namespace stripecache
