// The state machine that lists keys by prefix, page by page.
#pragma once

#include <memory>
#include <string>

#include "client/listing/listing.h"
#include "client/listing/page_call.h"
#include "stripecache/client.h"

namespace stripecache {

// Fails with kInvalidArgument, and names the parameter.
Status ValidateListOptions(const ListOptions& options);

// Runs an EntryListOperation as a call of `client`.
Call ListEntriesAsync(const Client& client, ListOptions options, Callback<Result<Listing>> on_done);

// Lists the keys whose highest version in a quorum is a value. If the scope has losses, also
// lists those that have lost their value and were not written or deleted since.
class EntryListOperation final : public Operation<Result<Listing>> {
 public:
  EntryListOperation(ClientContext context, ListOptions options)
      : Operation(context), options_(std::move(options)) {}

 private:
  void StartRequests() override;
  // Without `skips_common_prefixes`, the nodes list every key.
  void RequestPage(std::string start_after, bool skips_common_prefixes);
  void HandlePage(PageMerger& merger);

  const ListOptions options_;
  const TimePoint start_time_ = environment_.GetTime();  // Before any wait for the map.
  PageCall::Options page_options_;
  Listing listing_;
  std::unique_ptr<PageCall> page_call_;
};

}  // namespace stripecache
