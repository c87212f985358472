// The state machine that lists the keys with a prefix and then deletes them.
#pragma once

#include <optional>
#include <string>

#include "client/read/list_operation.h"
#include "client/runtime/composite_operation.h"
#include "client/write/bulk_delete_operation.h"

namespace stripecache {

// Has the outcome of BulkDeleteOperation, or the error of ListOperation.
class DeletePrefixOperation final : public CompositeOperation<Result<uint64_t>> {
 public:
  DeletePrefixOperation(ClientContext context, std::string prefix)
      : CompositeOperation(context),
        list_(context, std::move(prefix), 0, UINT32_MAX, /*invalidates_leases=*/true) {}

  void Abort(const Status& cause) override { Finish(cause); }
  bool IsClusterReplaced() const override { return list_.IsClusterReplaced(); }

 private:
  void StartSteps() override {
    list_.Start([this](Result<std::vector<std::string>> keys) {
      if (!keys.IsOk()) return Finish(keys.GetStatus());
      deletes_.emplace(context_, *std::move(keys));
      deletes_->Start([this](Result<uint64_t> count) { Finish(std::move(count)); });
    });
  }

  ListOperation list_;
  std::optional<BulkDeleteOperation> deletes_;
};

}  // namespace stripecache
