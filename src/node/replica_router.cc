#include "node/replica_router.h"

#include <xxhash.h>

#include <algorithm>

#include "node/group_table.h"
#include "node/node_options.h"
#include "node/replica_cache.h"
#include "placement/key_placement.h"

namespace stripecache {

ReplicaRouter::ReplicaRouter(NodeContext& context)
    : context_(context), heat_(context.options.hot_replicas) {}

std::optional<Address> ReplicaRouter::SelectReplica(const ReadRequest& request,
                                                    const Stripe& stripe, int index) {
  const TimePoint now = context_.environment.GetTime();
  const size_t share_count =
      heat_.RecordRead(now, XXH3_64bits(request.key.data(), request.key.size()),
                       stripe.GetChunkSize() * context_.groups.GetParameters().scale_divisor,
                       context_.groups.GetNodes().size());
  if (share_count <= 1) return std::nullopt;

  if (now >= routes_expiry_) {
    routes_.clear();
    routes_expiry_ = now + context_.options.hot_replicas.window;
  }
  const auto [position, is_new] = routes_.try_emplace(stripe.id);
  Route& route = position->second;
  if (is_new) route = {ListReplicas(request, stripe, index), context_.environment.GetRandom()};
  const size_t share = route.read_count++ % std::min(share_count, route.replicas.size() + 1);
  if (share == 0) return std::nullopt;
  context_.environment.CountEvent("hot.redirect");
  return route.replicas[share - 1];
}

std::vector<Address> ReplicaRouter::ListReplicas(const ReadRequest& request, const Stripe& stripe,
                                                 int index) const {
  const MemberList members = GetVoters(*context_.groups.GetConfiguration(request.header.group));
  std::vector<Address> candidates;
  for (const NodeInfo& node : context_.groups.GetNodes()) {
    if (node.state == NodeState::kUp &&
        stripe.GetChunkSize() <=
            GetReplicaCapacity(context_.options.hot_replicas, node.memory_bytes) &&
        std::find(members.begin(), members.end(), node.member) == members.end()) {
      candidates.push_back(node.member.address);
    }
  }

  // The chunks that a get reads take the candidates in turn, from an offset that the random stripe
  // id sets. Independent choices would give some nodes several chunks and others none.
  ChunkSelection selection = *request.selection;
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
