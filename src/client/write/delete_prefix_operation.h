// The state machine that lists the keys with a prefix and then deletes them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/listing/entry_list_operation.h"
#include "client/runtime/composite_operation.h"
#include "client/write/bulk_delete_operation.h"

namespace stripecache {

// Succeeds with the number of values, or has the error of EntryListOperation or
// BulkDeleteOperation. Also removes the lost keys and the loss markers, so that a new dataset with
// the prefix does not count as incomplete. They go last, so that after a failure the remaining
// values do not count as complete.
class DeletePrefixOperation final : public CompositeOperation<Result<uint64_t>> {
 public:
  DeletePrefixOperation(ClientContext context, const std::string& prefix)
      : CompositeOperation(context),
        list_(context,
              {.prefix = prefix, .scope = ListScope::kEntries, .invalidates_leases = true}),
        loss_removal_(context, {.prefix = prefix, .removes_losses = true}) {}

  void Abort(const Status& cause) override {
    const bool has_sent_commit =
        value_deletes_ && (value_deletes_->HasSentCommit() || lost_key_deletes_->HasSentCommit());
    Finish(has_sent_commit || is_removing_losses_
               ? MakePartialDeleteError(cause, "some keys may remain")
               : MakeWriteError(cause, /*has_sent_commit=*/false));
  }
  bool IsClusterReplaced() const override {
    return list_.IsClusterReplaced() || loss_removal_.IsClusterReplaced();
  }

 private:
  void StartSteps() override {
    list_.Start([this](Result<Listing> listing) {
      if (!listing.IsOk()) return Finish(listing.GetStatus());
      std::vector<std::string> keys;
      std::vector<std::string> lost_keys;
      for (ListEntry& entry : listing->entries) {
        const bool is_value = entry.kind == RecordKind::kValue;
        if (is_value) ++value_count_;
        const bool is_lost = !is_value && entry.kind != RecordKind::kDeleted;
        (is_lost ? lost_keys : keys).push_back(std::move(entry.key));
      }
      value_deletes_.emplace(context_, std::move(keys));
      lost_key_deletes_.emplace(context_, std::move(lost_keys));
      value_deletes_->Start([this](const Result<uint64_t>& count) {
        count.IsOk() ? RemoveLosses() : Finish(count.GetStatus());
      });
    });
  }

  void RemoveLosses() {
    lost_key_deletes_->Start([this](const Result<uint64_t>& count) {
      if (!count.IsOk() && value_deletes_->HasSentCommit()) {
        return Finish(MakePartialDeleteError(count.GetStatus(),
                                             "the values are deleted, but lost keys may remain"));
      }
      if (!count.IsOk()) return Finish(count.GetStatus());
      is_removing_losses_ = true;
      loss_removal_.Start([this](const Result<Listing>& listing) {
        if (listing.IsOk()) return Finish(value_count_);
        Finish(MakePartialDeleteError(listing.GetStatus(),
                                      "the keys are deleted, but loss markers may remain"));
      });
    });
  }

  EntryListOperation list_;
  std::optional<BulkDeleteOperation> value_deletes_;
  std::optional<BulkDeleteOperation> lost_key_deletes_;
  EntryListOperation loss_removal_;
  uint64_t value_count_ = 0;
  bool is_removing_losses_ = false;
};

}  // namespace stripecache
