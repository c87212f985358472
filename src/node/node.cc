#include "node/node.h"

#include <algorithm>

#include "node/data/data_service.h"
#include "node/data/lease_table.h"
#include "node/data/upload_tracker.h"
#include "node/data/write_back_service.h"
#include "node/diagnosis/usage_scan.h"
#include "node/eviction/access_tracker.h"
#include "node/eviction/eviction_service.h"
#include "node/eviction/expiry_scanner.h"
#include "node/maintenance/maintenance_service.h"
#include "node/membership/access_service.h"
#include "node/membership/group_table.h"
#include "node/membership/membership_service.h"
#include "node/reload/crash_state.h"
#include "node/reload/crash_state_writer.h"
#include "node/reload/memory_handover.h"
#include "node/store/object_store.h"
#include "protocol/zone_support.h"

namespace stripecache {
namespace {

bool HasZones(const GroupTable& groups) {
  return std::ranges::any_of(groups.GetHeldGroups(), [&](GroupIndex group) {
    return groups.GetConfiguration(group)->current.zones.IsEnabled();
  });
}

}  // namespace

struct Node::Components {
  Components(Environment& environment, NodeOptions node_options, const Predecessor& predecessor)
      : options(std::move(node_options)),
        store(environment, options),
        handover(environment, store, predecessor, [this] { maintenance.VerifyAllChunks(); }),
        self{handover.IsReload() ? *Deserialize<IncarnationId>(predecessor.snapshot)
                                 : IncarnationId{std::max<uint64_t>(environment.GetRandom(), 1)},
             options.advertised_address},
        context{environment, options, self, dispatcher, *access_table, groups, store},
        access_service(context, predecessor.access, [this] { return membership.HasController(); }) {
    groups.AddListener([this](GroupIndex group) {
      store.GetRemovalHistory().SetSlot(
          group, groups.IsVoter(group)
                     ? FindSlotNumber(groups.GetConfiguration(group)->current, self)
                     : std::nullopt);
    });
    RegisterUsageHandler(context);
  }

  const NodeOptions options;
  const std::shared_ptr<AccessTable> access_table =
      options.access_table ? options.access_table : std::make_shared<AccessTable>();
  ObjectStore store;
  MemoryHandover handover;
  const Member self;
  Dispatcher dispatcher;
  GroupTable groups{self};
  NodeContext context;
  uint64_t request_count = 0;

  LeaseTable leases{context};
  NamespaceTracker namespaces{context};
  MembershipService membership{context, leases, namespaces.estimator,
                               [this] { return maintenance.IsRepairStalled(); }};
  AccessService access_service;
  AccessTracker accesses{context.environment, self, groups, store};
  ObjectRemover remover{context.environment, dispatcher, self, groups, store};
  ExpiryScanner expiry{context.environment, groups, store, remover};
  RepairAllowance allowance{context, accesses, remover, namespaces};
  QuotaEnforcer quotas{context, namespaces, accesses, remover};
  SubstituteTable substitutes{context, allowance};
  EvictionService eviction{context, accesses, remover, substitutes, allowance, namespaces, quotas};
  WriteBackService write_backs{context};
  UploadTracker uploads{context.environment, store.GetBudget()};
  DataService data{context, leases, accesses, uploads, allowance, quotas, namespaces.counter};
  MaintenanceService maintenance{
      context,     uploads,
      substitutes, allowance,
      accesses,    std::bind_front(&MembershipService::ReportReleasableSources, &membership)};
};

Node::Node(Environment& environment, NodeOptions options, const Predecessor& predecessor)
    : components_(std::make_unique<Components>(environment, std::move(options), predecessor)) {
  ConfigurationService& configurations = components_->membership.GetConfigurations();
  if (components_->handover.IsReload()) {
    ByteReader reader(std::string_view(predecessor.snapshot).substr(sizeof(IncarnationId)));
    const bool is_valid = configurations.RestoreSnapshot(reader) &&
                          components_->membership.RestoreSnapshot(reader) &&
                          components_->leases.RestoreSnapshot(reader) &&
                          components_->accesses.RestoreSnapshot(reader) &&
                          components_->substitutes.RestoreSnapshot(reader) &&
                          components_->membership.RestoreDrainState(reader) &&
                          components_->store.GetBudget().RestoreSnapshot(reader);
    CHECK(is_valid, "the snapshot does not have handover format {}", kHandoverFormat);
    // The snapshots of releases up to 0.3.0 have their --memory only in the map.
    const std::vector<NodeInfo>& nodes = components_->groups.GetNodes();
    const auto node = std::ranges::find(nodes, components_->self, &NodeInfo::member);
    if (node != nodes.end() && node->memory_bytes > components_->options.memory_bytes)
      components_->store.GetBudget().GetOvercommit().Allow();
    if (environment.GetTime() > predecessor.resumption_deadline)
      components_->membership.StartResumptionCheck();
    if (!predecessor.record_checksums.empty()) components_->membership.RecordCrash();
  } else {
    configurations.InheritGroups(components_->handover.GetClusterId());
  }
  if (predecessor.incarnation && predecessor.incarnation != components_->self.incarnation)
    configurations.GetInheritedGroups().SetPredecessor(*predecessor.incarnation);
  configurations.GetInheritedGroups().ReadPredecessors(predecessor.inventory,
                                                       components_->self.incarnation);
  components_->dispatcher.RegisterHandler<GetStatisticsRequest>(
      [this](GetStatisticsRequest, const Responder<GetStatisticsRequest>& responder) {
        responder.SendReply(GetStatistics());
      });
}

Node::~Node() = default;

PayloadReceiver Node::HandleRequest(const IncomingMessage& message,
                                    std::shared_ptr<ReplyChannel> channel) {
  // Requests make connections and reply buffers grow.
  constexpr uint64_t kRequestsPerMeasurement = 16;
  if (++components_->request_count % kRequestsPerMeasurement == 0)
    components_->store.GetMemory().MeasureProcess();
  if (IsMapRequestWithoutZones(message) && HasZones(components_->context.groups))
    return RefuseMapWithZones(*channel);
  return components_->dispatcher.HandleRequest(message, std::move(channel));
}

NodeContext& Node::GetContext() { return components_->context; }

MembershipService& Node::GetMembership() { return components_->membership; }

MaintenanceService& Node::GetMaintenance() { return components_->maintenance; }

const NamespaceTracker& Node::GetNamespaces() const { return components_->namespaces; }

const UploadTracker& Node::GetUploads() const { return components_->uploads; }

void Node::WriteInventory(const InventoryWriter& writer) const {
  const InheritedGroups& inherited =
      components_->membership.GetConfigurations().GetInheritedGroups();
  MemoryHandover::WriteInventory(writer, inherited.GetClusterId(), components_->store);
  inherited.WritePredecessors(writer, components_->self.incarnation);
}

std::string Node::EncodeSnapshot() const {
  CHECK(HasIntactRecords(),
        "a group does not match its checksum; the machine's memory may be faulty");
  ByteWriter writer;
  writer.WriteFields(components_->self.incarnation);
  components_->membership.GetConfigurations().WriteSnapshot(writer);
  components_->membership.WriteSnapshot(writer);
  components_->leases.WriteSnapshot(writer);
  components_->accesses.WriteSnapshot(writer);
  components_->substitutes.WriteSnapshot(writer);
  components_->membership.WriteDrainState(writer);
  components_->store.GetBudget().WriteSnapshot(writer);
  MemoryHandover::WriteChecksumTrailer(writer, components_->store);
  return writer.TakeBytes();
}

bool Node::HasCrashState() const {
  return components_->membership.GetConfigurations().GetCommittedMembership() != nullptr;
}

void Node::WriteCrashState(const CrashStateWriter& writer) const {
  const ConfigurationService& configurations = components_->membership.GetConfigurations();
  const CommittedMembership& committed = *configurations.GetCommittedMembership();
  const auto is_voter = [](const CommittedGroup& state) { return state.progress.is_voter; };
  writer.WriteFields(kCrashStateFormat, components_->self.incarnation,
                     committed.CountGroups(is_voter));
  components_->store.GetGroups().VisitChecksums(
      committed.GetGroupCount(), [&](GroupIndex group, std::optional<GroupChecksums> checksums) {
        if (is_voter(committed.GetGroup(group)))
          writer.WriteFields(VoterChecksums{group, checksums});
      });
  configurations.WriteCrashState(writer);
  // The remaining fields are those of EncodeSnapshot, without its checksum trailer.
  writer.WriteEncoding([&](ByteWriter& bytes) { components_->membership.WriteSnapshot(bytes); });
  components_->leases.WriteCrashState(writer);
  writer.WriteEncoding([&](ByteWriter& bytes) { components_->accesses.WriteSnapshot(bytes); });
  components_->substitutes.WriteCrashState(writer);
  writer.WriteEncoding([&](ByteWriter& bytes) {
    components_->membership.WriteDrainState(bytes);
    components_->store.GetBudget().WriteSnapshot(bytes);
  });
  writer.WriteFields(kCrashStateTerminator);
}

bool Node::HasIntactRecords() const {
  bool is_intact = true;
  components_->store.GetGroups().VisitGroups([&](GroupIndex, const GroupStore& store) {
    is_intact = is_intact && store.MatchesChecksums();
  });
  return is_intact;
}

TimePoint Node::GetResumptionDeadline() const {
  if (!components_->groups.GetSuspendedGroups().empty()) return TimePoint::min();
  return components_->context.environment.GetTime() +
         components_->options.membership.max_unconfirmed_outage;
}

bool Node::HasAllMemory() const { return components_->handover.IsFinished(); }

NodeStatistics Node::GetStatistics() const {
  const GroupTable& groups = components_->groups;
  const ObjectStore& store = components_->store;
  NodeStatistics statistics = store.GetStatistics();
  statistics.incarnation = components_->self.incarnation;
  statistics.eviction_count = components_->remover.GetEvictionCount();
  statistics.eviction_counts = components_->remover.GetEvictionCounts();
  statistics.eviction_age = components_->remover.GetEvictionAge();
  statistics.read_counts = components_->data.GetReadCounts();
  for (const GroupIndex group : groups.GetHeldGroups()) {
    if (groups.CanVote(group)) {
      statistics.groups.push_back({group, groups.GetEpoch(group), store.GetSummary(group).objects});
      statistics.group_stored_bytes.push_back(statistics.groups.back().objects.stored_bytes);
    }
  }
  return statistics;
}

}  // namespace stripecache
