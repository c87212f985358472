// A storage node: the object store, the group table and the services that use them.
#pragma once

#include <memory>

#include "net/environment.h"
#include "node/node_context.h"
#include "node/node_options.h"
#include "node/reload/predecessor.h"
#include "protocol/storage_messages.h"

namespace stripecache {

class CrashStateWriter;
class InventoryWriter;
class MaintenanceService;
class MembershipService;
class UploadTracker;
struct NamespaceTracker;

// A new incarnation, unless it continues from a snapshot.
// Only the thread that runs `environment` may use it.
class Node {
 public:
  // Starts the services. `environment` must outlive the node.
  Node(Environment& environment, NodeOptions options, const Predecessor& predecessor = {});
  ~Node();

  // The RequestCallback of the node's listener.
  PayloadReceiver HandleRequest(const IncomingMessage& message,
                                std::shared_ptr<ReplyChannel> channel);

  NodeContext& GetContext();
  MaintenanceService& GetMaintenance();
  MembershipService& GetMembership();
  const NamespaceTracker& GetNamespaces() const;
  const UploadTracker& GetUploads() const;
  NodeStatistics GetStatistics() const;

  // These two produce the next process's Predecessor. WriteInventory neither allocates nor locks.
  void WriteInventory(const InventoryWriter& writer) const;
  std::string EncodeSnapshot() const;
  // The next four neither allocate nor lock either. WriteCrashState requires HasCrashState, which
  // is false without a map. DecodeCrashState turns the output into a snapshot. After a crash, these
  // must follow WriteInventory, which undoes an interrupted update.
  bool HasCrashState() const;
  void WriteCrashState(const CrashStateWriter& writer) const;
  // Whether every group matches its checksums.
  bool HasIntactRecords() const;
  // If the process ends now: until when a successor may vote without a ResumptionCheck.
  TimePoint GetResumptionDeadline() const;
  // False while some chunks are still in the predecessor's memory.
  bool HasAllMemory() const;

 private:
  struct Components;

  std::unique_ptr<Components> components_;
};

}  // namespace stripecache
