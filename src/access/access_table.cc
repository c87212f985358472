#include "access/access_table.h"

#include <algorithm>

#include "common/units.h"
#include "stripecache/client.h"

namespace stripecache {
namespace {

// The first byte of an entry's key, before a TokenId or a prefix. Other entries are only
// replicated.
constexpr char kTokenTag = 't';
constexpr char kNamespaceTag = 'n';

std::string MakeTokenKey(const TokenId& id) { return kTokenTag + std::string(ViewBytes(id)); }

Status ValidatePrefix(std::string_view prefix) {
  if (prefix.size() <= kMaxKeyBytes) return {};
  return MakeError(StatusCode::kInvalidArgument, "prefix of {} bytes exceeds the limit of {}",
                   prefix.size(), kMaxKeyBytes);
}

Status ValidateGrant(const TokenGrant& grant) {
  const std::string& name = grant.name;
  if (name.empty() || name.size() > AccessTable::kMaxNameBytes || EscapeText(name) != name ||
      name.starts_with('-') || name.find(' ') != std::string::npos) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "the token name {} must be 1 to {} bytes of printable UTF-8 without a space, a "
        "backslash or a leading dash",
        QuoteText(name), AccessTable::kMaxNameBytes);
  }
  if (const size_t count = grant.read_prefixes.size() + grant.write_prefixes.size();
      count > AccessTable::kMaxPrefixCount) {
    return MakeError(StatusCode::kInvalidArgument, "{} prefixes exceed the limit of {} for a token",
                     count, AccessTable::kMaxPrefixCount);
  }
  for (const auto* prefixes : {&grant.read_prefixes, &grant.write_prefixes}) {
    for (const std::string& prefix : *prefixes) RETURN_IF_ERROR(ValidatePrefix(prefix));
  }
  return {};
}

}  // namespace

const AccessTable::NamespaceMap::value_type* AccessTable::FindNamespace(
    std::string_view key) const {
  for (auto position = namespaces_.upper_bound(key); position != namespaces_.begin();) {
    const std::string& prefix = (--position)->first;
    if (key.starts_with(prefix)) return &*position;
    // Any earlier prefix of `key` is also one of `prefix`.
    key = key.substr(0, std::ranges::mismatch(key, prefix).in1 - key.begin());
    position = namespaces_.upper_bound(key);
  }
  return nullptr;
}

std::shared_ptr<const NamedToken> AccessTable::FindToken(const TokenId& id) const {
  const auto position = tokens_.find(MakeTokenKey(id));
  return position == tokens_.end() ? nullptr : position->second;
}

TokenState AccessTable::GetTokenState(const TokenId& id) const {
  if (const auto token = FindToken(id)) return {token->grant};
  return {.is_revoked = entries_.FindEntry(MakeTokenKey(id)) != nullptr};
}

ListAccessReply AccessTable::ListContents(const ListAccessRequest& request) const {
  ListAccessReply reply;
  for (const auto& [key, token] : tokens_) {
    if (request.token_name && token->grant.name != request.token_name) continue;
    reply.tokens.push_back({ComputeTokenId(token->keys.stored_key), token->grant,
                            std::chrono::microseconds(entries_.FindEntry(key)->stamp)});
  }
  std::ranges::sort(reply.tokens, {},
                    [](const ListedToken& token) { return std::tie(token.grant.name, token.id); });
  for (const auto& [prefix, limits] : namespaces_) reply.namespaces.push_back({prefix, limits});
  return reply;
}

Status AccessTable::ApplyRequest(const CreateTokenRequest& request, WallTime now) {
  RETURN_IF_ERROR(ValidateGrant(request.grant));
  const TokenId id = ComputeTokenId(request.keys.stored_key);
  const TokenState state = GetTokenState(id);
  if (state.grant == request.grant) return {};
  if (state.grant || state.is_revoked)
    return {StatusCode::kInvalidArgument, "the secret is that of an earlier token"};
  if (!ListContents({request.grant.name}).tokens.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the token {} already exists; revoke it, or choose another name",
                     QuoteText(request.grant.name));
  }
  return WriteEntry(MakeTokenKey(id), Serialize(request), now);
}

Status AccessTable::ApplyRequest(const RevokeTokenRequest& request, WallTime now) {
  for (const TokenId& id : request.ids) {
    if (const auto token = FindToken(id); token && token->grant.name == request.name)
      RETURN_IF_ERROR(WriteEntry(MakeTokenKey(id), "", now));
  }
  return {};
}

Status AccessTable::ApplyRequest(const ChangeNamespaceRequest& request, WallTime now) {
  using enum ChangeNamespaceRequest::Change;
  const std::string& prefix = request.prefix;
  if (prefix.empty()) return {StatusCode::kInvalidArgument, "the prefix of a namespace is empty"};
  RETURN_IF_ERROR(ValidatePrefix(prefix));
  const auto position = namespaces_.find(prefix);
  const bool is_present = position != namespaces_.end();
  if (request.change == kDelete)
    return is_present ? WriteEntry(kNamespaceTag + prefix, "", now) : Status();
  const bool is_update = request.change == kUpdate;
  if (is_update && !is_present)
    return MakeError(StatusCode::kInvalidArgument, "there is no namespace {}", QuoteText(prefix));
  const Namespace previous = is_update ? position->second : Namespace();
  const Namespace limits{request.quota_bytes.value_or(previous.quota_bytes),
                         request.reserve_bytes.value_or(previous.reserve_bytes)};
  if (is_present && limits == position->second) return {};
  if (is_present && !is_update) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the namespace {} already exists with other limits; use `namespace update`",
                     QuoteText(prefix));
  }
  if (limits.quota_bytes != 0 && limits.reserve_bytes > limits.quota_bytes) {
    return MakeError(StatusCode::kInvalidArgument, "the reserve of {} exceeds the quota of {}",
                     FormatSize(limits.reserve_bytes), FormatSize(limits.quota_bytes));
  }
  if (!is_present && namespaces_.size() >= kMaxNamespaceCount) {
    return MakeError(StatusCode::kRefused, "the cluster has the limit of {} namespaces",
                     kMaxNamespaceCount);
  }
  return WriteEntry(kNamespaceTag + prefix, Serialize(limits), now);
}

void AccessTable::JoinCluster(ClusterId cluster_id) {
  if (std::exchange(cluster_id_, cluster_id) == cluster_id || entries_.empty()) return;
  for (const auto& entry : std::exchange(tokens_, {})) entry.second->is_revoked = true;
  namespaces_.clear();
  entries_ = {};
  NotifyListeners();
}

void AccessTable::MergeEntries(std::span<const AccessEntry> entries) {
  const std::vector<std::string> keys = entries_.MergeEntries(entries);
  for (const std::string& key : keys) DecodeEntry(key);
  if (!keys.empty()) NotifyListeners();
}

void AccessTable::MergeSnapshot(const AccessSnapshot& snapshot) {
  if (snapshot.cluster_id == ClusterId{}) return;
  JoinCluster(snapshot.cluster_id);
  MergeEntries(snapshot.entries);
}

Status AccessTable::WriteEntry(std::string key, std::string value, WallTime now) {
  if (!value.empty() && entries_.FindEntry(key) == nullptr &&
      entries_.GetValueBytes() + value.size() > kMaxValueBytes) {
    return MakeError(StatusCode::kRefused,
                     "the tokens and namespaces have the limit of {} bytes; revoke unused tokens",
                     kMaxValueBytes);
  }
  // The clock only orders the changes of two controllers that have not seen each other's.
  const uint64_t stamp = std::max<uint64_t>(std::max<int64_t>(now.time_since_epoch() / 1us, 0),
                                            entries_.GetHighestStamp() + 1);
  MergeEntries({{{std::move(key), stamp, std::move(value)}}});
  return {};
}

std::vector<std::string> AccessTable::ListPrefixes() const {
  std::vector<std::string> prefixes;
  prefixes.reserve(namespaces_.size() + tokens_.size());
  for (const auto& [prefix, limits] : namespaces_) prefixes.push_back(prefix);
  for (const auto& [key, token] : tokens_) {
    for (const auto* granted : {&token->grant.read_prefixes, &token->grant.write_prefixes})
      prefixes.insert(prefixes.end(), granted->begin(), granted->end());
  }
  return prefixes;
}

void AccessTable::DecodeEntry(const std::string& key) {
  const AccessEntry* entry = entries_.FindEntry(key);
  const std::string_view value = entry != nullptr ? entry->value : std::string_view();
  if (key.starts_with(kNamespaceTag)) {
    namespaces_.erase(key.substr(1));
    if (const auto limits = Deserialize<Namespace>(value); limits.IsOk())
      namespaces_[key.substr(1)] = *limits;
  } else if (const auto request = Deserialize<CreateTokenRequest>(value);
             key.starts_with(kTokenTag) && request.IsOk()) {
    std::shared_ptr<NamedToken>& token = tokens_[key];
    if (token) return;  // Two controllers have received the same request.
    token = std::make_shared<NamedToken>();
    token->grant = request->grant;
    token->keys = request->keys;
  } else if (const auto removed = tokens_.extract(key)) {
    removed.mapped()->is_revoked = true;
  }
}

void AccessTable::NotifyListeners() const {
  for (const auto& listener : listeners_) listener();
}

}  // namespace stripecache
