#include "node/hot_replicas/replica_router.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "node/membership/group_table.h"
#include "node/node_options.h"
#include "node/store/object_store.h"
#include "placement/key_placement.h"

namespace stripecache {
namespace {

uint64_t ComputeKeyHash(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

bool CanServeChunk(const ReplicaState& replica, const Stripe& stripe) {
  return stripe.GetChunkSize() <= replica.free_bytes ||
         std::ranges::count(replica.stripe_ids, stripe.id) > 0;
}

}  // namespace

std::vector<double> ComputeShares(std::span<const SendRates> nodes, double chunk_bytes_per_second) {
  double cold_sum = 0;
  double total_sum = 0;
  for (const SendRates& node : nodes) {
    cold_sum += static_cast<double>(node.cold);
    total_sum += static_cast<double>(node.total);
  }
  // The totals include this chunk only after its first window. A share depends on the node's cold
  // rate and not on its total, so there is no feedback that could oscillate.
  const double mean_total =
      std::max(total_sum, cold_sum + chunk_bytes_per_second) / static_cast<double>(nodes.size());
  std::vector<double> shares;
  for (const SendRates& node : nodes) {
    shares.push_back(std::max(0.0, mean_total - static_cast<double>(node.cold)));
  }
  const double share_sum = std::accumulate(shares.begin(), shares.end(), 0.0);
  for (double& share : shares) share /= share_sum;
  return shares;
}

ReplicaRouter::ReplicaRouter(NodeContext& context, const ReplicaCache& cache)
    : context_(context), read_rates_(context.options.hot_replicas) {
  context.dispatcher.RegisterHandler<GetReplicaStateRequest>(
      [this, &cache](GetReplicaStateRequest, const Responder<GetReplicaStateRequest>& responder) {
        responder.SendReply({MeasureSendRates(), cache.GetFreeBytes(), cache.ListStripeIds()});
      });
}

std::optional<Address> ReplicaRouter::SelectReplica(const ReadRequest& request,
                                                    const Stripe& stripe, int index) {
  const TimePoint now = context_.environment.GetTime();
  const uint64_t key_hash = ComputeKeyHash(request.key);
  const ChunkLoad chunk_load =
      read_rates_.RecordRead(now, key_hash, context_.groups.GetNodes().size());
  if (chunk_load.share_count <= 1) return std::nullopt;

  if (now >= routes_expiry_) {
    const Duration window = context_.options.hot_replicas.window;
    routes_.clear();
    routes_expiry_ = now + window;
    std::erase_if(loads_,
                  [&](const auto& entry) { return now - entry.second.request_time > 4 * window; });
  }
  const auto [entry, is_new] = routes_.try_emplace(stripe.id);
  Route& route = entry->second;
  if (is_new) route = CreateRoute(ListReplicas(request, stripe, index), stripe, chunk_load);

  // Steps of the golden ratio cover [0, 1) more evenly than random draws do.
  route.position += 0x9e3779b9;
  double fraction = std::ldexp(route.position, -32);
  for (size_t replica = 0; replica < route.replicas.size(); ++replica) {
    fraction -= route.shares[replica];
    if (fraction < 0) {
      context_.environment.CountEvent("hot.redirect");
      read_rates_.RecordRedirect(key_hash);
      return route.replicas[replica];
    }
  }
  return std::nullopt;
}

void ReplicaRouter::RecordSentBytes(std::string_view key, uint64_t size_bytes) {
  read_rates_.RecordSentBytes(ComputeKeyHash(key),
                              size_bytes * context_.groups.GetParameters().scale_divisor);
}

ReplicaRouter::Route ReplicaRouter::CreateRoute(std::vector<Address> replicas, const Stripe& stripe,
                                                const ChunkLoad& chunk_load) {
  replicas.resize(std::min(replicas.size(), chunk_load.share_count - 1));
  Route route{.position = static_cast<uint32_t>(context_.environment.GetRandom())};
  std::vector<SendRates> rates;
  for (const Address& address : replicas) {
    const ReplicaLoad& load = PollReplica(address);
    if (load.is_silent || !load.state || !CanServeChunk(*load.state, stripe)) continue;
    route.replicas.push_back(address);
    rates.push_back(load.state->rates);
  }
  rates.push_back(MeasureSendRates());
  route.shares = ComputeShares(rates, chunk_load.GetBytesPerSecond());
  return route;
}

const ReplicaRouter::ReplicaLoad& ReplicaRouter::PollReplica(const Address& address) {
  const TimePoint now = context_.environment.GetTime();
  ReplicaLoad& load = loads_[address];
  if (now - load.request_time < context_.options.hot_replicas.window) return load;
  load.request_time = now;
  load.is_silent = std::exchange(load.is_pending, true);
  load.call = StartCall(context_.environment, address, GetReplicaStateRequest(),
                        [this, &load](const Response<GetReplicaStateRequest>& response) {
                          if (!response.status.IsOk()) return;
                          // The current routes omit a replica that had not answered yet.
                          if (!load.state) routes_.clear();
                          load.state = response.reply;
                          load.is_pending = false;
                        });
  return load;
}

SendRates ReplicaRouter::MeasureSendRates() {
  const TimePoint now = context_.environment.GetTime();
  if (now - sample_time_ >= context_.options.hot_replicas.window) {
    const uint64_t sent_bytes = context_.chunks.GetSentBytes();
    sent_bytes_per_second_ =
        static_cast<double>(sent_bytes - sampled_sent_bytes_) / ToSeconds(now - sample_time_);
    sampled_sent_bytes_ = sent_bytes;
    sample_time_ = now;
  }
  const uint32_t scale_divisor = context_.groups.GetParameters().scale_divisor;
  return {static_cast<uint64_t>(read_rates_.GetColdBytesPerSecond(now)),
          static_cast<uint64_t>(sent_bytes_per_second_ * scale_divisor)};
}

std::vector<Address> ReplicaRouter::ListReplicas(const ReadRequest& request, const Stripe& stripe,
                                                 int index) const {
  const MemberList members = GetVoters(*context_.groups.GetConfiguration(request.header.group));
  std::vector<Address> candidates;
  for (const NodeInfo& node : context_.groups.GetNodes()) {
    if (node.state == NodeState::kUp &&
        std::find(members.begin(), members.end(), node.member) == members.end()) {
      candidates.push_back(node.member.address);
    }
  }

  // The chunks that a get reads take the candidates in turn, from an offset that the random stripe
  // id sets. Independent choices would give some nodes several chunks and others none.
  ChunkSelection selection = request.selection.value_or(ChunkSelection());
  selection.unavailable_index_mask = 0;
  int stride = stripe.data_chunk_count;
  while (stride < stripe.GetChunkCount() && selection.IsChunkSelected(stripe, stride)) ++stride;
  const auto offset = static_cast<uint32_t>(stripe.id);
  std::vector<Address> replicas;
  for (size_t position = index % stride; position < candidates.size(); position += stride) {
    replicas.push_back(candidates[(offset + position) % candidates.size()]);
  }
  return replicas;
}

}  // namespace stripecache
