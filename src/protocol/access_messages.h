// The requests that manage and replicate named tokens and namespaces (message types 160 to 175).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/text.h"
#include "net/auth/token_keys.h"
#include "protocol/data_messages.h"
#include "protocol/usage_messages.h"

namespace stripecache {

// The limits on the keys that start with one prefix. 0 means none.
struct Namespace {
  uint64_t quota_bytes = 0;
  uint64_t reserve_bytes = 0;

  STRIPECACHE_SIZED_FIELDS(quota_bytes, reserve_bytes)
  bool operator==(const Namespace&) const = default;
};

// Of two entries with one key, the one with the higher stamp applies.
struct AccessEntry {
  std::string key;
  uint64_t stamp = 0;
  std::string value;  // Empty in a tombstone.

  STRIPECACHE_FIELDS(key, stamp, value)
};

struct SyncAccessReply {
  uint64_t digest = 0;               // Of the receiver's table, after the merge.
  std::vector<AccessEntry> entries;  // All of them, if the request asks for that.

  STRIPECACHE_FIELDS(digest, entries)
};

// Between any two daemons. The receiver merges `entries` into its table. Fails with kNotMember
// unless that table is of `cluster_id`.
struct SyncAccessRequest {
  static constexpr uint16_t kType = 160;
  static constexpr Role kRole = Role::kNode;
  using Reply = SyncAccessReply;

  ClusterId cluster_id{};
  std::vector<AccessEntry> entries;
  bool fetches_entries = false;

  STRIPECACHE_FIELDS(cluster_id, entries, fetches_entries)
};

// The next four go to the leading controller, and may be repeated. A change succeeds once the nodes
// have it, and fails with kOutcomeUnknown if most of them do not confirm it.

// Fails with kInvalidArgument if another token has the name.
struct CreateTokenRequest {
  static constexpr uint16_t kType = 161;
  static constexpr Role kRole = Role::kAdmin;
  using Reply = EmptyReply;

  TokenGrant grant;
  TokenKeys keys;

  STRIPECACHE_FIELDS(grant, keys)
  std::string DescribeAction() const;
};

// Revokes those of `ids` that have `name`.
struct RevokeTokenRequest {
  static constexpr uint16_t kType = 162;
  static constexpr Role kRole = Role::kAdmin;
  using Reply = EmptyReply;

  std::string name;
  std::vector<TokenId> ids;

  STRIPECACHE_FIELDS(name, ids)
  std::string DescribeAction() const { return "the revocation of the token " + QuoteText(name); }
};

// Fails with kInvalidArgument if it creates a namespace that exists with other limits, or updates
// one that does not exist.
struct ChangeNamespaceRequest {
  static constexpr uint16_t kType = 163;
  static constexpr Role kRole = Role::kAdmin;
  using Reply = EmptyReply;
  enum class Change : uint8_t { kCreate, kUpdate, kDelete };

  Change change = Change::kCreate;
  std::string prefix;
  // An absent limit stays as it is.
  std::optional<uint64_t> quota_bytes;
  std::optional<uint64_t> reserve_bytes;

  STRIPECACHE_FIELDS(change, prefix, quota_bytes, reserve_bytes)
  std::string DescribeAction() const;
};

struct ListedToken {
  TokenId id{};
  TokenGrant grant;
  Duration creation_time{0};  // Since the Unix epoch.

  STRIPECACHE_SIZED_FIELDS(id, grant, creation_time)
};

struct ListedNamespace {
  std::string prefix;
  Namespace limits;
  // Of two or three seconds ago. Absent for as long after a change of the prefixes or the leader.
  std::optional<NamespaceTotals> usage;
  uint64_t effective_reserve_bytes = limits.reserve_bytes;  // See ClusterUsage::reserve_factor.

  STRIPECACHE_SIZED_FIELDS(prefix, limits, usage, effective_reserve_bytes)
};

struct ListAccessReply {
  std::vector<ListedToken> tokens;          // Sorted by name.
  std::vector<ListedNamespace> namespaces;  // Sorted by prefix.

  STRIPECACHE_FIELDS(tokens, namespaces)
};

struct ListAccessRequest {
  static constexpr uint16_t kType = 164;
  static constexpr Role kRole = Role::kAdmin;
  using Reply = ListAccessReply;

  // Lists only the tokens with this name, and so none if it is empty. All of them if it is absent.
  std::optional<std::string> token_name;

  STRIPECACHE_FIELDS(token_name)
  static std::string DescribeAction() { return ""; }
};

struct TokenState {
  std::optional<TokenGrant> grant;  // Absent if the token is unknown or revoked.
  bool is_revoked = false;
  // The result of ComputeS3DateKey for the request's `s3_day`. Absent unless the connection may
  // access every key that the token may.
  std::optional<Digest> s3_date_key;

  STRIPECACHE_FIELDS(grant, is_revoked, s3_date_key)
};

struct DescribeTokensReply {
  TokenGrant own_grant;            // Of the connection. A token from a file has the empty prefix.
  std::vector<TokenState> states;  // One for each id.

  STRIPECACHE_FIELDS(own_grant, states)
};

inline constexpr size_t kMaxDescribedTokenCount = 1024;

// Client to node. Only the holder of a token can compute its id, which is also its S3 access key.
struct DescribeTokensRequest {
  static constexpr uint16_t kType = 165;
  static constexpr Role kRole = Role::kRead;
  using Reply = DescribeTokensReply;

  GroupHeader header;        // The group only selects a quorum of nodes.
  std::vector<TokenId> ids;  // At most kMaxDescribedTokenCount.
  // Since the Unix epoch. A day after tomorrow yields no key.
  std::optional<uint32_t> s3_day;

  STRIPECACHE_FIELDS(header, ids, s3_day)
  static KeyAccess GetKeyAccess() { return {}; }
};

}  // namespace stripecache
