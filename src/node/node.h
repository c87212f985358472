// A storage node: the object store, the group table and the services that use them.
#pragma once

#include <memory>

#include "net/environment.h"
#include "node/node_context.h"
#include "node/node_options.h"
#include "protocol/storage_messages.h"

namespace stripecache {

class MaintenanceService;
class MembershipService;
class UploadTracker;

// Each instance is a new incarnation. Only the thread that runs `environment` may use it.
class Node {
 public:
  // Starts the services. `environment` must outlive the node.
  Node(Environment& environment, NodeOptions options);
  ~Node();

  // The RequestCallback of the node's listener.
  PayloadReceiver HandleRequest(const IncomingMessage& message,
                                std::shared_ptr<ReplyChannel> channel);

  NodeContext& GetContext();
  MaintenanceService& GetMaintenance();
  MembershipService& GetMembership();
  const UploadTracker& GetUploads() const;
  NodeStatistics GetStatistics() const;

 private:
  struct Components;

  std::unique_ptr<Components> components_;
};

}  // namespace stripecache
