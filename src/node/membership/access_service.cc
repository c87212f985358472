#include "node/membership/access_service.h"

#include <spdlog/spdlog.h>

#include "net/auth/s3_keys.h"
#include "node/membership/durable_state.h"
#include "node/membership/node_state_store.h"
#include "protocol/state_envelope.h"

namespace stripecache {
namespace {

constexpr StateEnvelope kEnvelope{"stripecache node state\naccess table\n", 1, "access table"};
static_assert(kEnvelope.signature.starts_with(kNodeStateSignature));
constexpr Duration kSyncInterval = 1s;
// Each write has the whole table, so a series of changes shares them.
constexpr Duration kMinSaveInterval = 500ms;

// Whether `peer` may access every key that `grant` may.
bool CoversGrant(const Peer& peer, const TokenGrant& grant) {
  const auto covers_prefixes = [&](KeyAccess::Mode mode, const std::vector<std::string>& prefixes) {
    return std::ranges::all_of(prefixes, [&](const std::string& prefix) {
      return peer.AllowsAccess({mode, prefix});
    });
  };
  if (grant.is_admin) return covers_prefixes(KeyAccess::Mode::kWrite, {""});
  return covers_prefixes(KeyAccess::Mode::kRead, grant.read_prefixes) &&
         covers_prefixes(KeyAccess::Mode::kWrite, grant.write_prefixes);
}

}  // namespace

AccessService::AccessService(NodeContext& context, const AccessSnapshot& snapshot,
                             std::function<bool()> has_controller)
    : context_(context), has_controller_(std::move(has_controller)) {
  AccessTable& table = context.access;
  table.AddListener([this] { HandleChange(); });
  const auto update_boundaries = [this] {
    context_.losses.SetBoundarySource([this] { return context_.access.ListPrefixes(); });
  };
  update_boundaries();
  table.AddListener(update_boundaries);
  if (NodeStateStore* store = context.options.access_store) {
    const auto stored = kEnvelope.DecodeState<AccessSnapshot>(store->LoadState());
    if (stored.IsOk()) {
      table.MergeSnapshot(*stored);
    } else {
      spdlog::warn("ignoring the stored tokens and namespaces: {}",
                   stored.GetStatus().GetMessage());
    }
  }
  table.MergeSnapshot(snapshot);
  context.dispatcher.RegisterHandler<SyncAccessRequest>(
      std::bind_front(HandleSyncRequest, std::ref(table)));
  context.dispatcher.RegisterHandler<DescribeTokensRequest>(
      std::bind_front(&AccessService::HandleDescribeTokens, this));
}

void AccessService::HandleDescribeTokens(const DescribeTokensRequest& request,
                                         const Responder<DescribeTokensRequest>& responder) const {
  if (!context_.groups.AdmitOrReject(request.header, responder)) return;
  if (request.ids.size() > kMaxDescribedTokenCount) {
    return responder.SendError(MakeError(StatusCode::kInvalidArgument,
                                         "{} token ids exceed the limit of {}", request.ids.size(),
                                         kMaxDescribedTokenCount));
  }
  const Peer& peer = responder.GetPeer();
  DescribeTokensReply reply;
  if (peer.named_token) {
    reply.own_grant = peer.named_token->grant;
  } else {
    (peer.role == Role::kRead ? reply.own_grant.read_prefixes : reply.own_grant.write_prefixes)
        .emplace_back();
  }
  // A peer must not collect keys that outlast its own token.
  const std::chrono::sys_days s3_day{std::chrono::days(request.s3_day.value_or(0))};
  const bool provides_s3_keys =
      request.s3_day &&
      s3_day <= std::chrono::floor<std::chrono::days>(context_.environment.GetWallTime() + 24h);
  for (const TokenId& id : request.ids) {
    TokenState& state = reply.states.emplace_back(context_.access.GetTokenState(id));
    if (provides_s3_keys && state.grant && CoversGrant(peer, *state.grant)) {
      const Digest& stored_key = context_.access.FindToken(id)->keys.stored_key;
      state.s3_date_key = ComputeS3DateKey(ComputeS3SecretKey(stored_key), s3_day);
    }
  }
  responder.SendReply(reply);
}

void AccessService::HandleChange() {
  Environment& environment = context_.environment;
  if (!sync_timer_) sync_timer_ = environment.StartTimer(kSyncInterval, [this] { SyncNextPeer(); });
  has_unsaved_change_ = true;
  if (context_.options.access_store != nullptr && !std::exchange(is_saving_, true))
    save_timer_ = environment.StartTimer(0s, [this] { SaveTable(); });
}

void AccessService::SaveTable() {
  is_saving_ = std::exchange(has_unsaved_change_, false);
  if (!is_saving_) return;
  NodeStateStore& store = *context_.options.access_store;
  store.SaveState(
      kEnvelope.EncodeState(context_.access.TakeSnapshot()), [this, &store](const Status& status) {
        has_unsaved_change_ |= !status.IsOk() || !store.GetWriteStatus().IsOk();
        save_timer_ = context_.environment.StartTimer(kMinSaveInterval, [this] { SaveTable(); });
      });
}

void AccessService::SyncNextPeer() {
  sync_timer_ = context_.environment.StartTimer(kSyncInterval, [this] { SyncNextPeer(); });
  if (has_controller_()) return;
  std::vector<Address> peers;
  size_t own_index = 0;
  for (const NodeInfo& node : context_.groups.GetNodes()) {
    if (node.member.address == context_.self.address) {
      own_index = peers.size();
    } else if (node.state != NodeState::kDead) {
      peers.push_back(node.member.address);
    }
  }
  if (peers.empty()) return;
  // A fixed set of peers needs few connections. Spread over the list, they are in several racks.
  constexpr size_t kPeerCount = 4;
  const size_t offset = sync_count_++ % kPeerCount * peers.size() / kPeerCount;
  replicator_.SyncPeer(peers[(own_index + offset) % peers.size()], std::nullopt);
}

}  // namespace stripecache
