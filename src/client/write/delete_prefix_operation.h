// The state machine that lists the keys with a prefix and then deletes them.
#pragma once

#include <optional>
#include <string>

#include "client/read/entry_list_operation.h"
#include "client/runtime/composite_operation.h"
#include "client/write/bulk_delete_operation.h"

namespace stripecache {

// Succeeds with the number of values, or has the error of EntryListOperation or
// BulkDeleteOperation. Also deletes the keys that have lost their value, so that a new dataset with
// the prefix does not count as incomplete.
class DeletePrefixOperation final : public CompositeOperation<Result<uint64_t>> {
 public:
  DeletePrefixOperation(ClientContext context, std::string prefix)
      : CompositeOperation(context),
        list_(context, {.prefix = std::move(prefix),
                        .scope = ListScope::kEntries,
                        .invalidates_leases = true}) {}

  void Abort(const Status& cause) override { Finish(cause); }
  bool IsClusterReplaced() const override { return list_.IsClusterReplaced(); }

 private:
  void StartSteps() override {
    list_.Start([this](Result<Listing> listing) {
      if (!listing.IsOk()) return Finish(listing.GetStatus());
      std::vector<std::string> keys;
      uint64_t value_count = 0;
      for (ListEntry& entry : listing->entries) {
        if (entry.kind == RecordKind::kValue) ++value_count;
        keys.push_back(std::move(entry.key));
      }
      deletes_.emplace(context_, std::move(keys));
      deletes_->Start([this, value_count](const Result<uint64_t>& count) {
        count.IsOk() ? Finish(value_count) : Finish(count.GetStatus());
      });
    });
  }

  EntryListOperation list_;
  std::optional<BulkDeleteOperation> deletes_;
};

}  // namespace stripecache
