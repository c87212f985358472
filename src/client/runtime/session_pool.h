// Adapts Client::ScanKeys to the gateway's KEYS and SCAN commands.
#pragma once

#include "client/runtime/call_runner.h"

namespace stripecache {

class SessionPool {
 public:
  explicit SessionPool(const Client& client) : client_(client) {}

  template <typename OperationType>
  Result<std::vector<std::string>> RunOperation(const std::string& prefix, GroupIndex first_group,
                                                GroupIndex end_group) const {
    ASSIGN_OR_RETURN(KeyPage page, client_.ScanKeys(prefix, first_group, end_group - first_group));
    return std::move(page.keys);
  }
  ClientState& GetState() const { return *(*client_.GetCallRunner().GetProcessState())->state; }

 private:
  const Client& client_;
};

inline SessionPool Client::GetSessionPool() const { return SessionPool(*this); }

}  // namespace stripecache
