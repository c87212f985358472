// The request that elects one client to compute a missing value (message types 144 to 159).
//
// A lease has two jobs. Mutual exclusion depends on timeouts, and its failure costs a duplicate
// computation. Detection of other writes does not: a *witness* is a member whose grant reached the
// holder before the computation began, and the holder's set needs a quorum of witnesses that have
// seen no other write to the key. A new member becomes a witness before it votes, if the others
// prove that there was no such write. docs/internals/leases.md has the argument.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/data_messages.h"

namespace stripecache {

inline constexpr Duration kMaxLeaseDuration = 60s;

enum class LeaseMode : uint8_t {
  // Changes nothing.
  kQuery,
  // Replaces an expired grant, or that of a candidate with a higher lease_id. With this order,
  // simultaneous candidates rarely split the votes (journal/leases.md).
  kCandidate,
  // The client had a quorum as a candidate. Replaces an expired grant, or any candidate's.
  kHolder,
  // Ends the grant of lease_id, if it has one.
  kRelease,
};

struct LeaseReply {
  // Not zero if the request's lease_id has the member's grant. An incarnation never reuses a value,
  // so a grant that was lost and made again is distinguishable.
  uint64_t grant_id = 0;
  // Whether another client has an unexpired grant in mode kHolder.
  bool is_held_by_other = false;
  bool unused = false;
  // The time since a holder last released the key's lease with is_result_unstorable.
  std::optional<Duration> unstorable_result_age;
  // Whether the member is a valid witness of the request's lease_id, also by inheritance.
  bool is_valid_witness = false;
  // With a grant to a creation: the highest version of a value that the member stores, or whose
  // commit it expects.
  Version highest_value_version;

  STRIPECACHE_FIELDS(grant_id, is_held_by_other, unused, kAppended, unstorable_result_age,
                     kAppended, is_valid_witness, kAppended, highest_value_version)
};

// Fails with kOverloaded if the member's lease table is full.
struct LeaseRequest {
  static constexpr uint16_t kType = 144;
  static constexpr Role kRole = Role::kWrite;
  using Reply = LeaseReply;

  GroupHeader header;
  std::string key;
  LeaseMode mode = LeaseMode::kQuery;
  uint64_t lease_id = 0;  // Random and not zero.
  Duration duration{0};   // At most kMaxLeaseDuration.
  // The grant_id that this member returned before the computation began, or zero. If it names the
  // current grant, the member becomes a witness. A request with it never creates a grant.
  uint64_t witness_grant_id = 0;
  // In mode kRelease: the holder has a result but could not store it, so waiting is useless.
  bool is_result_unstorable = false;
  // In mode kRelease: the creation has sent no commit with this lease_id, and never will.
  bool cancels_commit = false;

  STRIPECACHE_FIELDS(header, key, mode, lease_id, duration, witness_grant_id, kAppended,
                     is_result_unstorable, kAppended, cancels_commit)
  KeyAccess GetKeyAccess() const { return {KeyAccess::Mode::kWrite, key}; }
};

// The grant of a valid witness.
struct WitnessGrant {
  std::string key;
  uint64_t lease_id = 0;
  Duration remaining_time{0};
  // The most members that a quorum could omit while a write may have missed the witness.
  uint8_t max_omitted_member_count = 0;

  STRIPECACHE_FIELDS(key, lease_id, remaining_time, max_omitted_member_count)
};

struct ReadWitnessesReply {
  std::vector<WitnessGrant> grants;
  std::string last_key;  // The `start_after` of the next page. Empty in the last page.

  STRIPECACHE_FIELDS(grants, last_key)
};

// Node to voter: reads one page of the grants of a group for which it is a valid witness.
struct ReadWitnessesRequest {
  static constexpr uint16_t kType = 148;
  static constexpr Role kRole = Role::kNode;
  using Reply = ReadWitnessesReply;

  GroupHeader header;
  std::string start_after;

  STRIPECACHE_FIELDS(header, start_after)
};

}  // namespace stripecache
