// A daemon's copy of the cluster's named tokens and namespaces.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "access/replicated_map.h"
#include "protocol/access_messages.h"

namespace stripecache {

// The form in which a table is stored.
struct AccessSnapshot {
  ClusterId cluster_id{};
  std::vector<AccessEntry> entries;

  STRIPECACHE_SIZED_FIELDS(cluster_id, entries)
};

// A revocation is final, because a token's key is a hash of its secret, and is never written again.
// Only the thread of the daemon's loop may use the table. See journal/named-tokens.md.
class AccessTable {
 public:
  using NamespaceMap = std::map<std::string, Namespace, std::less<>>;  // By prefix.

  static constexpr size_t kMaxNamespaceCount = 1024;
  static constexpr size_t kMaxPrefixCount = 64;  // Of one token.
  static constexpr size_t kMaxNameBytes = 128;
  static constexpr uint64_t kMaxValueBytes = 4 * kMiB;  // Of all tokens and namespaces.

  const NamespaceMap& GetNamespaces() const { return namespaces_; }
  // Returns the namespace with the longest prefix of `key`, or null. Valid until the next change.
  const NamespaceMap::value_type* FindNamespace(std::string_view key) const;
  // Returns those of the namespaces and of the tokens' grants, in no order and with duplicates.
  std::vector<std::string> ListPrefixes() const;
  // Returns null for an unknown or revoked token.
  std::shared_ptr<const NamedToken> FindToken(const TokenId& id) const;
  TokenState GetTokenState(const TokenId& id) const;
  ListAccessReply ListContents(const ListAccessRequest& request) const;

  // `listener` runs after each change of a token or a namespace. It must not change the table, and
  // its captures must outlive the last change.
  void AddListener(std::function<void()> listener) { listeners_.push_back(std::move(listener)); }

  // Only a leading controller calls these. They fail with kInvalidArgument, or with kRefused if the
  // table is full.
  Status ApplyRequest(const CreateTokenRequest& request, WallTime now);
  Status ApplyRequest(const RevokeTokenRequest& request, WallTime now);
  Status ApplyRequest(const ChangeNamespaceRequest& request, WallTime now);

  // Zero until JoinCluster.
  ClusterId GetClusterId() const { return cluster_id_; }
  // Discards the contents if they are of another cluster.
  void JoinCluster(ClusterId cluster_id);
  const ReplicatedMap& GetEntries() const { return entries_; }
  void MergeEntries(std::span<const AccessEntry> entries);
  AccessSnapshot TakeSnapshot() const { return {cluster_id_, entries_.ListEntries()}; }
  // Joins the cluster of a `snapshot` that has one.
  void MergeSnapshot(const AccessSnapshot& snapshot);

 private:
  // An empty `value` deletes the key.
  Status WriteEntry(std::string key, std::string value, WallTime now);
  void DecodeEntry(const std::string& key);
  void NotifyListeners() const;

  ClusterId cluster_id_{};
  ReplicatedMap entries_;
  // The decoded entries. That of a token has its key.
  std::map<std::string, std::shared_ptr<NamedToken>> tokens_;
  NamespaceMap namespaces_;
  std::vector<std::function<void()>> listeners_;
};

}  // namespace stripecache
