#include "gateway/named_token_cache.h"

#include <condition_variable>

#include "client/token_description.h"

namespace stripecache {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kCheckInterval = 1s;
constexpr Duration kRefreshInterval = 2s;
constexpr Duration kMaxUnconfirmedTime = 10s;

}  // namespace

Result<std::shared_ptr<const NamedToken>> NamedTokenCache::FindToken(const TokenId& id) {
  std::unique_lock lock(mutex_);
  if (!entries_.contains(id)) {
    lock.unlock();
    const TimePoint request_time = Clock::now();
    ASSIGN_OR_RETURN(const DescribeTokensReply reply, DescribeTokens(client_, {id}));
    const std::optional<TokenGrant>& grant = reply.states[0].grant;
    if (!grant) return std::shared_ptr<const NamedToken>();
    auto token = std::make_shared<NamedToken>();
    token->grant = *grant;
    lock.lock();
    entries_.emplace(id, Entry{std::move(token), request_time});
    if (!thread_.joinable())
      thread_ =
          std::jthread([this](const std::stop_token& stop_token) { RunRefreshes(stop_token); });
  }
  return std::shared_ptr<const NamedToken>(entries_.at(id).token);
}

Result<std::optional<Digest>> NamedTokenCache::FetchS3DateKey(const TokenId& id,
                                                              std::chrono::sys_days day) const {
  ASSIGN_OR_RETURN(const DescribeTokensReply reply,
                   DescribeTokens(client_, {id}, day.time_since_epoch().count()));
  return reply.states[0].s3_date_key;
}

void NamedTokenCache::RunRefreshes(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_condition;
  const auto is_stopped = [&] { return stop_token.stop_requested(); };
  while (!stop_condition.wait_for(lock, stop_token, kCheckInterval, is_stopped)) {
    for (std::vector<TokenId> ids; !is_stopped() && !(ids = ListDueTokens()).empty();) {
      if (!RefreshTokens(ids)) break;
    }
  }
}

std::vector<TokenId> NamedTokenCache::ListDueTokens() {
  const std::lock_guard lock(mutex_);
  const TimePoint due_time = Clock::now() - kRefreshInterval;
  std::erase_if(entries_, [&](const auto& entry) {
    return entry.second.confirmation_time <= due_time && entry.second.token.use_count() == 1;
  });
  std::vector<TokenId> ids;
  for (const auto& [id, entry] : entries_) {
    if (entry.confirmation_time <= due_time && ids.size() < kMaxDescribedTokenCount)
      ids.push_back(id);
  }
  return ids;
}

bool NamedTokenCache::RefreshTokens(const std::vector<TokenId>& ids) {
  const TimePoint request_time = Clock::now();
  const Result<DescribeTokensReply> reply = DescribeTokens(client_, ids);
  const std::lock_guard lock(mutex_);
  for (size_t index = 0; reply.IsOk() && index < ids.size(); ++index) {
    Entry& entry = entries_.at(ids[index]);
    entry.confirmation_time = request_time;
    if (!reply->states[index].grant) entry.token->is_revoked = true;
  }
  std::erase_if(entries_, [&, now = Clock::now()](const auto& entry) {
    const auto& [token, confirmation_time] = entry.second;
    if (!reply.IsOk() && now - confirmation_time >= kMaxUnconfirmedTime) token->is_revoked = true;
    return token->is_revoked.load();
  });
  return reply.IsOk();
}

}  // namespace stripecache
