#include "client/token_description.h"

#include "client/runtime/call_runner.h"
#include "client/runtime/quorum_call.h"

namespace stripecache {
namespace {

class DescribeTokensOperation final : public Operation<Result<DescribeTokensReply>> {
 public:
  DescribeTokensOperation(ClientContext context, std::vector<TokenId> ids,
                          std::optional<uint32_t> s3_day = std::nullopt)
      : Operation(context), ids_(std::move(ids)), s3_day_(s3_day) {}

 private:
  void StartRequests() override {
    const GroupIndex group = environment_.GetRandom() % parameters_.group_count;
    call_.emplace(*this, group, DescribeTokensRequest{{}, ids_, s3_day_},
                  [this](const auto& replies) {
                    replies.IsOk() ? Finish(MergeReplies(*replies)) : Abort(replies.GetStatus());
                  });
  }

  DescribeTokensReply MergeReplies(const std::vector<DescribeTokensReply>& replies) const {
    DescribeTokensReply merged{replies.front().own_grant, std::vector<TokenState>(ids_.size())};
    for (const DescribeTokensReply& reply : replies) {
      for (size_t index = 0; index < std::min(ids_.size(), reply.states.size()); ++index) {
        TokenState& state = merged.states[index];
        const TokenState& other = reply.states[index];
        if (other.is_revoked || (!state.is_revoked && (!state.grant || other.s3_date_key)))
          state = other;
      }
    }
    return merged;
  }

  const std::vector<TokenId> ids_;
  const std::optional<uint32_t> s3_day_;
  std::optional<QuorumCall<DescribeTokensRequest>> call_;
};

}  // namespace

Call DescribeTokensAsync(const Client& client, std::vector<TokenId> ids,
                         Callback<Result<DescribeTokensReply>> on_done) {
  return client.GetCallRunner().StartOperation<DescribeTokensOperation>({}, std::move(on_done),
                                                                        std::move(ids));
}

Result<DescribeTokensReply> DescribeTokens(const Client& client, const std::vector<TokenId>& ids,
                                           std::optional<uint32_t> s3_day) {
  CallRunner& runner = client.GetCallRunner();
  return runner.RunCall<Result<DescribeTokensReply>>([&](const auto& on_done, CallWaiter&) {
    return runner.StartOperation<DescribeTokensOperation>({}, on_done, ids, s3_day);
  });
}

Result<TokenGrant> FetchOwnGrant(const Client& client) {
  const Result<DescribeTokensReply> reply = DescribeTokens(client, {});
  // Release 0.3.1 has no named tokens, and checks the role of the others with each request.
  if (reply.GetCode() == StatusCode::kInvalidArgument) return TokenGrant{.write_prefixes = {""}};
  RETURN_IF_ERROR(reply.GetStatus());
  return reply->own_grant;
}

}  // namespace stripecache
