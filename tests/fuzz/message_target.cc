#include "client/lease/lease_operations.h"
#include "client/listing/entry_list_operation.h"
#include "fuzz/fuzz_targets.h"
#include "protocol/maintenance_messages.h"
#include "simulation/scenario.h"

namespace stripecache {
namespace {

constexpr size_t kMaxMutationCount = 16;
constexpr uint64_t kMaxReadBytes = kMiB;

struct Mutation {
  static constexpr int kTypeModulus = 41;

  uint8_t type_selector = 0;  // Matches request types modulo kTypeModulus.
  uint8_t mode = 0;           // Bit 0: change replies. Bit 1: repeat. The rest: the operation.
  uint8_t skip_count = 0;     // Matching messages to leave unchanged first.
  uint16_t offset = 0;
  uint8_t size = 0;
  std::array<char, 8> bytes{};

  STRIPECACHE_FIELDS(type_selector, mode, skip_count, offset, size, bytes)

  void ChangeBody(std::string& body) const {
    const size_t start = offset % (body.size() + 1);
    const std::string_view text(bytes.data(), 1 + size % bytes.size());
    switch (mode / 4 % 8) {
      case 0:
        body.resize(start);
        break;
      case 1:
        body.insert(start, text);
        break;
      case 2:
        body.replace(start, text.size(), text.size(), '\0');
        break;
      case 3:
        body.replace(start, text.size(), text.size(), '\xff');
        break;
      default:
        body.replace(start, text.size(), text);
    }
  }
};

class Mutator {
 public:
  explicit Mutator(ByteReader reader) {
    for (Mutation next; mutations_.size() < kMaxMutationCount && reader.ReadFields(next);) {
      next.skip_count >>= next.skip_count % 8;  // Most message types occur only a few times.
      mutations_.push_back(next);
    }
  }

  void MutateBody(uint16_t request_type, bool is_reply, std::string& body) {
    for (auto mutation = mutations_.begin(); mutation != mutations_.end();) {
      const bool is_match =
          (request_type - mutation->type_selector) % Mutation::kTypeModulus == 0 &&
          is_reply == ((mutation->mode & 1) != 0);
      const bool is_due = is_match && mutation->skip_count == 0;
      if (is_due) {
        mutation->ChangeBody(body);
        ++change_count_;
      } else if (is_match) {
        --mutation->skip_count;
      }
      mutation = is_due && (mutation->mode & 2) == 0 ? mutations_.erase(mutation) : mutation + 1;
    }
  }

  size_t GetChangeCount() const { return change_count_; }

 private:
  std::vector<Mutation> mutations_;
  size_t change_count_ = 0;
};

class MutatingChannel final : public ReplyChannel {
 public:
  MutatingChannel(Mutator& mutator, uint16_t request_type, std::shared_ptr<ReplyChannel> channel)
      : mutator_(mutator), request_type_(request_type), channel_(std::move(channel)) {}

  const Peer& GetPeer() const override { return channel_->GetPeer(); }
  void SendReply(OutgoingMessage reply) override {
    mutator_.MutateBody(request_type_, /*is_reply=*/true, reply.body);
    channel_->SendReply(std::move(reply));
  }

 private:
  Mutator& mutator_;
  const uint16_t request_type_;
  const std::shared_ptr<ReplyChannel> channel_;
};

template <typename Server>
void InterceptMessages(SimulatedProcess& process, Server& server, Mutator& mutator) {
  process.SetRequestCallback([&](const IncomingMessage& request, auto channel) {
    std::string body(request.body);
    mutator.MutateBody(request.type, /*is_reply=*/false, body);
    return server.HandleRequest(
        {request.type, body, request.payload_size},
        std::make_shared<MutatingChannel>(mutator, request.type, std::move(channel)));
  });
}

// Sends the requests that this short run would otherwise cause rarely or never.
void SendRareRequests(SimulatedCluster& cluster, SimulatedProcess& sender) {
  for (const SimulatedNode& node : cluster.GetNodes()) {
    const auto send = [&](const auto& request) {
      sender.CallAndWait(node.member.address, request, "", 50ms);
    };
    for (const GroupIndex group : node.GetGroups().GetHeldGroups()) {
      for (const auto& [key, record] : node.ReadGroup(group).records) {
        const ChunkId chunk{record.stripe.id, 0};
        send(ReadChunkRequest{group, key, chunk});
        send(ReadReplicaRequest{group, key, chunk, cluster.GetNodes().back().member.incarnation});
        send(CorruptChunkNotice{group, key, chunk});
        send(AbandonNotice{group, key, StripeId{1}});
        Record newer_record = record;
        ++newer_record.version.writer_id;
        send(WriteBackRequest{{node.GetGroups().GetParameters().cluster_id, node.member.incarnation,
                               group, cluster.GetLatestConfiguration(group).epoch},
                              key,
                              newer_record});
        send(GetStatisticsRequest{});
        send(GetRedundancyRequest{{{group}}});
        return;
      }
    }
  }
}

void RunClientOperations(SimulatedCluster& cluster, SimulatedClient& client) {
  static const std::string kValue(3000, 'v');
  const Segments value = {AsBytes(kValue)};
  std::string buffer;
  const ReadOptions options{[&buffer](const Record& record) -> Result<MutableByteSpan> {
    if (record.stripe.size_bytes > kMaxReadBytes)
      return Status(StatusCode::kInvalidArgument, "too large");
    return MakeGetOptions(buffer).allocate_buffer(record);
  }};
  std::ignore = cluster.RunOperation<ReadOperation>(client, "a", options);
  std::ignore = cluster.RunOperation<AcquireLeaseOperation>(client, "a");
  std::ignore = cluster.RunOperation<WriteOperation>(client, Write{"a", value, {1h, 1s, "type"}});
  std::ignore = cluster.RunOperation<WriteOperation>(client, Write{"b", value, {100ms}});
  std::ignore = cluster.RunOperation<WriteOperation>(client, Write{"c"});
  std::ignore = cluster.RunOperation<ReadOperation>(client, "a", options);
  std::ignore =
      cluster.RunOperation<EntryListOperation>(client, ListOptions{"", ListScope::kEntries});
}

}  // namespace

size_t FuzzMessages(std::string_view input) {
  if (input.empty()) return 0;
  spdlog::set_level(spdlog::level::off);
  Mutator mutator(ByteReader(input.substr(1)));
  SimulatedClusterOptions options = DrawScenario(static_cast<uint8_t>(input[0])).cluster;
  options.node_count = 5;
  options.controller_count = 1;
  options.controller.max_slot_count = 3 + options.seed % 2;
  options.parameters.group_count = 1;
  options.parameters.parity_chunk_count = 1;
  SimulatedCluster cluster(options);
  SimulatedNetwork& network = cluster.GetNetwork();
  SimulatedController& controller = cluster.GetControllers().front();
  InterceptMessages(*controller.process, *controller.controller, mutator);
  for (SimulatedNode& node : cluster.GetNodes())
    InterceptMessages(*node.process, *node.node, mutator);
  network.RunFor(1s);

  SimulatedClient& client = cluster.AddClient(/*timeout=*/300ms);
  RunClientOperations(cluster, client);
  SendRareRequests(cluster, client.process);
  SendRareRequests(cluster, network.AddProcess(Role::kRead));

  SimulatedNode& restarted_node = cluster.GetNodes()[0];
  restarted_node.Crash();
  RunClientOperations(cluster, client);
  const Address controller_address = controller.process->GetAddress();
  client.process.CallAndWait(controller_address, GetClusterStatusRequest{}, "", 1s);
  client.process.CallAndWait(controller_address, FormClusterRequest{7}, "", 1s);
  client.process.CallAndWait(controller_address, DeclareDeadRequest{{restarted_node.id}}, "", 1s);
  client.process.CallAndWait(controller_address, DrainRequest{{cluster.GetNodes()[1].id}}, "", 1s);
  network.RunFor(1s);

  cluster.RestartNode(restarted_node);
  InterceptMessages(*restarted_node.process, *restarted_node.node, mutator);
  if (options.seed % 4 < 2) cluster.GetStoredState().clear();
  cluster.RestartController(controller);
  InterceptMessages(*controller.process, *controller.controller, mutator);
  network.RunFor(2s);
  RunClientOperations(cluster, client);
  return mutator.GetChangeCount();
}

}  // namespace stripecache
