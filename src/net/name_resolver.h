// Keeps the addresses of a list of host names current, without blocking its callers.
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "common/time.h"
#include "net/address.h"

namespace stripecache {

struct NameLookup {
  ResolvedName name;  // A failed lookup keeps the addresses of the last successful one.
  Status status;      // Of the last finished lookup.
  bool is_pending = false;
};

// Each name has at most one lookup at a time, on a thread of its own, so a silent DNS server delays
// no other name. Thread-safe. A forked child must not use its parent's instance.
class NameResolver {
 public:
  // Takes the results of lookups that have just finished.
  explicit NameResolver(std::vector<ResolvedName> names);
  static NameResolver FromAddresses(const std::vector<Address>& addresses);
  // Parses a comma-separated list, and starts its lookups. The results of Create in one process
  // share the lookups of equal names. Fails with kInvalidArgument if the list is malformed.
  static Result<NameResolver> Create(std::string_view text);

  bool HasHostNames() const;

  // Resolves the names again whose results are at least `max_age` old. Blocks only if no thread can
  // start.
  void StartLookups(Duration max_age) const;
  // Returns when a name has resolved, when all have failed, or after `timeout`.
  void WaitForAddress(Duration timeout) const;
  std::vector<NameLookup> GetLookups() const;
  bool HasPendingLookup() const;
  // Returns an error if the last lookup of every name has failed, and prefers a temporary one.
  Status GetFailure() const;

  // Returns the latest results at once, and resolves the names again on other threads if those are
  // a few seconds old.
  std::vector<ResolvedName> GetNames() const;
  std::vector<Address> GetAddresses() const { return ListAddresses(GetNames()); }

 private:
  struct Entry;  // Shared with the lookup's thread, which may outlive the resolver.
  struct Table;

  NameResolver() = default;
  void StartLookups(Duration max_age, bool may_block) const;
  static void RunLookup(const std::shared_ptr<Entry>& entry);

  std::vector<std::shared_ptr<Entry>> entries_;
};

}  // namespace stripecache
