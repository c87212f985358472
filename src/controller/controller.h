// The controller: it decides which nodes are the members of each group.
#pragma once

#include <memory>

#include "controller/controller_options.h"
#include "controller/state_store.h"
#include "protocol/control_messages.h"

namespace stripecache {

// Only the thread that runs `environment` may use it.
class Controller {
 public:
  // Requires ValidateControllerOptions(options). `environment` and `store` must outlive the
  // controller, and `environment` must not run after its destruction.
  Controller(Environment& environment, StateStore& store, ControllerOptions options);
  ~Controller();

  // The RequestCallback of the controller's listener.
  PayloadReceiver HandleRequest(const IncomingMessage& message,
                                std::shared_ptr<ReplyChannel> channel);

  bool IsLeader() const;
  // Empty unless IsLeader().
  ClusterStatus GetStatus() const;
};

}  // namespace stripecache
