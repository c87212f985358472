// The request with which a reader has its own timeouts checked by other nodes.
#pragma once

#include <string>
#include <vector>

#include "protocol/data_messages.h"

namespace stripecache {

struct ConfirmAbsenceReply {
  bool is_confirmed = false;  // False if any suspect answered the receiver.

  STRIPECACHE_FIELDS(is_confirmed)
};

// Asks a member to probe its group, and to report whether all `suspects`, which are members or
// chunk sources in the header's epoch, are absent. Fails with kNotReady if the receiver itself
// reaches no quorum, and with kOverloaded.
struct ConfirmAbsenceRequest {
  static constexpr uint16_t kType = 28;
  static constexpr Role kRole = Role::kRead;
  using Reply = ConfirmAbsenceReply;

  GroupHeader header;
  std::string key;  // The probes are reads of this key.
  std::vector<IncarnationId> suspects;

  STRIPECACHE_FIELDS(header, key, suspects)
  KeyAccess GetKeyAccess() const { return {KeyAccess::Mode::kRead, key}; }
};

}  // namespace stripecache
