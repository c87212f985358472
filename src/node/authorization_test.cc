// No request with one team's token reads, lists or changes the keys of another.
#include <gmock/gmock.h>

#include <set>

#include "node/single_group_test_fixture.h"
#include "protocol/absence_messages.h"
#include "protocol/diagnosis_messages.h"
#include "protocol/health_messages.h"
#include "protocol/lease_messages.h"
#include "protocol/listing_messages.h"
#include "protocol/maintenance_messages.h"

namespace stripecache {
namespace {

struct RequestWithoutRule {
  static constexpr Role kRole = Role::kRead;
};
static_assert(!HasAccessRule<RequestWithoutRule>);

class AuthorizationTest : public SingleGroupTest {
 protected:
  static constexpr const char* kForeignKey = "finance/payroll";
  static constexpr const char* kReadableKey = "shared/rates";
  static constexpr const char* kOwnKey = "sales/report";

  AuthorizationTest() {
    const auto token = std::make_shared<NamedToken>();
    token->grant = {"sales", {"shared/"}, {"sales/"}};
    team.SetToken(token);
  }

  template <typename Request>
  ResponseWithPayload<Request> CallAsTeam(const Request& request, size_t node_index = 0) {
    return team.CallAndWait(processes[node_index]->GetAddress(), request);
  }

  // `make_request` takes a key.
  void ExpectKeyRule(Role role, const auto& make_request) {
    using Request = decltype(make_request(""));
    SCOPED_TRACE(Request::kType);
    checked_types.insert(Request::kType);
    const auto is_refused = [&](const char* key) {
      return CallAsTeam(make_request(key)).status.GetCode() == StatusCode::kUnauthenticated;
    };
    for (const char* key : {kForeignKey, "", "s", "sales", "sales0", "shared"})
      EXPECT_TRUE(is_refused(key)) << key;
    EXPECT_EQ(is_refused(kReadableKey), role == Role::kWrite);
    EXPECT_FALSE(is_refused(kOwnKey));
  }

  template <typename Request>
  void ExpectKeyRule(Role role) {
    ExpectKeyRule(role, [](const char* key) { return Request{.key = key}; });
  }

  SimulatedProcess& team = network.AddProcess();
  // The others, whose replies have no keys.
  std::set<uint16_t> checked_types{GetMapRequest::kType, GetStatisticsRequest::kType,
                                   GetRedundancyRequest::kType, DescribeTokensRequest::kType,
                                   SilentNodesNotice::kType};
};

TEST_F(AuthorizationTest, EveryRequestTypeStaysWithinTheTokensPrefixes) {
  ExpectKeyRule<ReadRequest>(Role::kRead);
  ExpectKeyRule<ReadChunkRequest>(Role::kRead);
  ExpectKeyRule<ReadReplicaRequest>(Role::kRead);
  ExpectKeyRule<WriteBackRequest>(Role::kRead);
  ExpectKeyRule<CorruptChunkNotice>(Role::kRead);
  ExpectKeyRule<ReadOutcomeNotice>(Role::kRead);
  ExpectKeyRule<ConfirmAbsenceRequest>(Role::kRead);
  ExpectKeyRule<ReserveRequest>(Role::kWrite);
  ExpectKeyRule<UploadRequest>(Role::kWrite);
  ExpectKeyRule<CommitRequest>(Role::kWrite);
  ExpectKeyRule<SavedNotice>(Role::kWrite);
  ExpectKeyRule<AbandonNotice>(Role::kWrite);
  ExpectKeyRule<LeaseRequest>(Role::kWrite);
  ExpectKeyRule(Role::kRead, [](const char* key) { return SumUsageRequest{.prefix = key}; });
  ExpectKeyRule(Role::kRead, [](const char* key) { return CountTrafficRequest{.prefix = key}; });
  ExpectKeyRule(Role::kRead, [](const char* key) {
    return CountTrafficRequest{.prefix = kOwnKey, .further_prefixes = {key}};
  });
  ExpectKeyRule(Role::kRead, [](const char* key) { return ListRequest{.prefix = key}; });
  ExpectKeyRule(Role::kWrite, [](const char* key) {
    return ListRequest{.prefix = key, .invalidates_leases = true};
  });
  ExpectKeyRule(Role::kWrite,
                [](const char* key) { return ListRequest{.prefix = key, .removes_losses = true}; });
  ExpectKeyRule(Role::kRead, [](const char* key) { return ListGroupsRequest{.prefix = key}; });
  ExpectKeyRule(Role::kWrite, [](const char* key) {
    return ListGroupsRequest{.prefix = key, .invalidates_leases = true};
  });
  ExpectKeyRule(Role::kWrite, [](const char* key) {
    return ListGroupsRequest{.prefix = key, .removes_losses = true};
  });

  for (const auto& [type, role] : nodes[0]->GetContext().dispatcher.ListRoutes()) {
    if (role < Role::kAdmin) {
      EXPECT_TRUE(checked_types.contains(type)) << "add message type " << type << " to this test";
      continue;
    }
    std::optional<StatusCode> code;
    const Handle call = team.StartCall(processes[0]->GetAddress(), {type}, [&](const auto& reply) {
      code = rpc_internal::ParseResponseBase(reply).status.GetCode();
      return PayloadReceiver();
    });
    network.RunFor(1s);
    EXPECT_EQ(code, StatusCode::kUnauthenticated) << type;
  }
}

TEST_F(AuthorizationTest, ListingStaysWithinItsPrefixWhereverItStarts) {
  for (const char* key : {kForeignKey, kOwnKey, "tax/return"})
    ASSERT_TRUE(SaveObject(key, MakeValue()).IsOk());
  for (const char* start_after : {"", "f", "t"}) {
    const ListRequest request{MakeHeader(0), "sales/", start_after, false, ListScope::kEntries};
    for (const ListedKey& listed : CallAsTeam(request).reply.keys) EXPECT_EQ(listed.key, kOwnKey);
    const ListGroupsRequest groups_request{.cluster_id = request.header.cluster_id,
                                           .receiver = request.header.receiver,
                                           .groups = {0},
                                           .epoch_digest = HashEpoch(0, request.header.epoch),
                                           .prefix = "sales/",
                                           .start_after = start_after,
                                           .max_key_count = 10};
    EXPECT_EQ(CallAsTeam(groups_request).reply.listing.keys.size(), *start_after == 't' ? 0 : 1);
  }
}

TEST_F(AuthorizationTest, OwnKeyWithAForeignStripeIdReadsNoChunk) {
  const Record record = MakeValue(2 * kBlockBytes);
  const ChunkId chunk{record.stripe.id, 0};
  ASSERT_TRUE(SaveObject(kForeignKey, record).IsOk());
  const Member& holder = nodes[0]->GetContext().self;
  nodes[1]->GetContext().groups.SetNodes({{"holder", holder}});
  const auto expect_only_owner_reads = [&](auto request, size_t node_index) {
    ASSERT_TRUE(CallNode(node_index, request).status.IsOk());
    request.key = kOwnKey;
    EXPECT_EQ(CallAsTeam(request, node_index).status.GetCode(), StatusCode::kNotFound);
  };
  expect_only_owner_reads(ReadChunkRequest{0, kForeignKey, chunk, 0, kBlockBytes}, 0);
  // After an overwrite, the table of readers has the chunk.
  const Record newer = MakeValue();
  ASSERT_TRUE(SaveObject(kForeignKey, newer).IsOk());
  expect_only_owner_reads(ReadChunkRequest{0, kForeignKey, chunk, 0, kBlockBytes}, 0);
  expect_only_owner_reads(
      ReadReplicaRequest{0, kForeignKey, {newer.stripe.id, 0}, holder.incarnation}, 1);
}

TEST_F(AuthorizationTest, OwnKeyWithAForeignStripeIdEndsNoUpload) {
  const Record record = MakeValue(2 * kBlockBytes);
  const ChunkId chunk{record.stripe.id, 0};
  const std::string bytes(2 * kBlockBytes, 'x');
  const auto upload_block = [&](size_t index) {
    UploadRequest request = MakeUpload(0, kForeignKey, record, 0, bytes);
    request.block_checksums = {request.block_checksums[index]};
    request.chunk_bytes = bytes.size();
    request.offset = index * kBlockBytes;
    return CallNode(0, request, bytes.substr(request.offset, kBlockBytes));
  };
  ASSERT_TRUE(upload_block(0).reply.is_incomplete);
  ASSERT_TRUE(CallAsTeam(AbandonNotice{0, kOwnKey, chunk.stripe_id}).status.IsOk());
  ASSERT_TRUE(CallAsTeam(CommitRequest{MakeHeader(0), kOwnKey, record}).status.IsOk());
  ASSERT_TRUE(upload_block(1).status.IsOk());
  EXPECT_EQ(CallNode(0, ReadChunkRequest{0, kForeignKey, chunk}).payload, bytes);
}

}  // namespace
}  // namespace stripecache
