#include "client/token_description.h"

#include "client/runtime/call_runner.h"
#include "client/runtime/quorum_call.h"

namespace stripecache {
namespace {

class DescribeTokensOperation final : public Operation<Result<DescribeTokensReply>> {
 public:
  DescribeTokensOperation(ClientContext context, std::vector<TokenId> ids)
      : Operation(context), ids_(std::move(ids)) {}

 private:
  void StartRequests() override {
    const GroupIndex group = environment_.GetRandom() % parameters_.group_count;
    call_.emplace(*this, group, DescribeTokensRequest{{}, ids_}, [this](const auto& replies) {
      replies.IsOk() ? Finish(MergeReplies(*replies)) : Abort(replies.GetStatus());
    });
  }

  DescribeTokensReply MergeReplies(const std::vector<DescribeTokensReply>& replies) const {
    DescribeTokensReply merged{replies.front().own_grant, std::vector<TokenState>(ids_.size())};
    for (const DescribeTokensReply& reply : replies) {
      for (size_t index = 0; index < std::min(ids_.size(), reply.states.size()); ++index) {
        TokenState& state = merged.states[index];
        if (reply.states[index].is_revoked || (!state.is_revoked && !state.grant))
          state = reply.states[index];
      }
    }
    return merged;
  }

  const std::vector<TokenId> ids_;
  std::optional<QuorumCall<DescribeTokensRequest>> call_;
};

}  // namespace

Call DescribeTokensAsync(const Client& client, std::vector<TokenId> ids,
                         Callback<Result<DescribeTokensReply>> on_done) {
  return client.GetCallRunner().StartOperation<DescribeTokensOperation>({}, std::move(on_done),
                                                                        std::move(ids));
}

Result<DescribeTokensReply> DescribeTokens(const Client& client, const std::vector<TokenId>& ids) {
  return client.GetCallRunner().RunCall<Result<DescribeTokensReply>>(
      [&](const auto& on_done, CallWaiter&) { return DescribeTokensAsync(client, ids, on_done); });
}

}  // namespace stripecache
