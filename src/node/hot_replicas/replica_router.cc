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

// A burst opens a further copy once each of its replicas has this many readers.
constexpr double kBurstReadsPerReplica = 2;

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
    : context_(context),
      read_rates_(context.options.hot_replicas),
      bursts_(context.options.hot_replicas) {
  context.dispatcher.RegisterHandler<GetReplicaStateRequest>(
      [this, &cache](GetReplicaStateRequest, const Responder<GetReplicaStateRequest>& responder) {
        responder.SendReply({MeasureSendRates(), cache.GetFreeBytes(), cache.ListStripeIds()});
      });
}

void ReplicaRouter::RedirectRead(const ReadRequest& request, int index, ReadReply& reply) {
  const Stripe& stripe = reply.record->stripe;
  const bool is_selected =
      request.selection.value_or(ChunkSelection()).IsChunkSelected(stripe, index);
  // In a burst, a parity holder names replicas too, in case all readers need its chunk in place of
  // a paused holder's. They fill only if they are read.
  if (!is_selected &&
      (request.GetAccess() != ReadAccess::kWholeValue || stripe.GetChunkSize() <= kBlockBytes))
    return;
  const TimePoint now = context_.environment.GetTime();
  const uint64_t key_hash = ComputeKeyHash(request.key);
  const ChunkLoad chunk_load =
      is_selected ? read_rates_.RecordRead(now, key_hash, context_.groups.GetNodes().size())
                  : ChunkLoad();
  const uint64_t read_bytes =
      request.GetAccess() == ReadAccess::kWholeValue
          ? stripe.GetChunkSize() * context_.groups.GetParameters().scale_divisor
          : static_cast<uint64_t>(chunk_load.bytes_per_read);
  const bool is_burst = bursts_.RecordRead(now, static_cast<uint64_t>(stripe.id), read_bytes);
  if (chunk_load.share_count <= 1 && !is_burst) return;

  const HotReplicaOptions& options = context_.options.hot_replicas;
  Route& route = UpdateRoute(request, stripe, index);
  double replica_count = static_cast<double>(chunk_load.share_count - 1);
  double bytes_per_second = chunk_load.GetBytesPerSecond();
  ++route.read_count;
  if (is_burst) {
    context_.environment.CountEvent("hot.burst_read");
    replica_count = std::max(replica_count, route.read_count / kBurstReadsPerReplica);
    bytes_per_second = std::max(bytes_per_second, replica_count * options.burst_bytes_per_second);
  }
  // Replicas join in whole copies, except for the last ones.
  const auto slice_count = static_cast<double>(route.layout.slice_count);
  const size_t open_count =
      std::min(route.replicas.size(),
               static_cast<size_t>(std::ceil(replica_count / slice_count) * slice_count));
  std::vector<Address> sources =
      AssignSources(route, ComputeRouteShares(route, stripe, open_count, bytes_per_second));
  if (sources.empty()) return;
  context_.environment.CountEvent("hot.redirect");
  if (is_selected) read_rates_.RecordRedirect(key_hash);
  if (sources.size() == 1) {
    reply.replica = sources[0];
  } else {
    reply.replica_slices = {route.layout.segment_block_count, std::move(sources)};
  }
}

void ReplicaRouter::RecordSentBytes(std::string_view key, uint64_t size_bytes) {
  read_rates_.RecordSentBytes(ComputeKeyHash(key),
                              size_bytes * context_.groups.GetParameters().scale_divisor);
}

ReplicaRouter::Route& ReplicaRouter::UpdateRoute(const ReadRequest& request, const Stripe& stripe,
                                                 int index) {
  const TimePoint now = context_.environment.GetTime();
  const HotReplicaOptions& options = context_.options.hot_replicas;
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + options.window;
    const TimePoint cutoff = now - 4 * options.window;
    absl::erase_if(routes_, [&](const auto& entry) { return entry.second.update_time < cutoff; });
    std::erase_if(loads_, [&](const auto& entry) { return entry.second.request_time < cutoff; });
  }
  const bool accepts_slices =
      std::min(request.sender.level, context_.groups.GetFeatureLevel()) >= FeatureLevel::kLevel4;
  const auto [entry, is_new] = routes_.try_emplace({stripe.id, accepts_slices});
  Route& route = entry->second;
  if (!is_new && now - route.update_time < options.window) return route;

  route = {.replicas = ListReplicas(request, stripe, index), .update_time = now};
  // The nodes of a cluster are similar, so this node's limit stands for theirs.
  route.layout = accepts_slices ? ChooseSliceLayout(stripe.GetChunkSize(), route.replicas.size(),
                                                    options.max_copy_count,
                                                    context_.store.GetBudget().GetReplicaLimit())
                                : SliceLayout{.max_slice_bytes = stripe.GetChunkSize()};
  // Random fractions spread the first reads of each window.
  const auto draw_fraction = [&] {
    return std::ldexp(context_.environment.GetRandom(), -64) /
           static_cast<double>(route.layout.slice_count);
  };
  route.replica_read_counts.resize(route.replicas.size());
  std::ranges::generate(route.replica_read_counts, draw_fraction);
  route.own_read_count = draw_fraction();
  // At the start of a burst, this node has its first readers and the fills to serve.
  if (is_new) route.own_read_count += options.burst_read_count + options.max_copy_count;
  return route;
}

std::vector<double> ReplicaRouter::ComputeRouteShares(const Route& route, const Stripe& stripe,
                                                      size_t replica_count,
                                                      double chunk_bytes_per_second) {
  // A burst cannot wait for the answers, so a replica counts as similar to this node until then.
  const ReplicaState assumed_state{MeasureSendRates(),
                                   context_.store.GetBudget().GetReplicaLimit()};
  std::vector<size_t> usable_indexes;
  std::vector<SendRates> rates;
  for (size_t i = 0; i < replica_count; ++i) {
    const ReplicaLoad& load = PollReplica(route.replicas[i]);
    const ReplicaState& state = load.state ? *load.state : assumed_state;
    const bool has_memory = route.layout.max_slice_bytes <= state.free_bytes ||
                            std::ranges::count(state.stripe_ids, stripe.id) > 0;
    if (load.is_silent || !has_memory) continue;
    usable_indexes.push_back(i);
    rates.push_back(state.rates);
  }
  usable_indexes.push_back(replica_count);
  rates.push_back(assumed_state.rates);
  std::vector<double> shares(replica_count + 1);
  for (size_t i = 0; const double share : ComputeShares(rates, chunk_bytes_per_second)) {
    shares[usable_indexes[i++]] = share;
  }
  return shares;
}

// Each slice goes to the node that is furthest below its share.
std::vector<Address> ReplicaRouter::AssignSources(Route& route,
                                                  std::span<const double> shares) const {
  const size_t slice_count = route.layout.slice_count;
  const double slice_fraction = 1 / static_cast<double>(slice_count);
  std::vector<Address> sources(slice_count, context_.self.address);
  bool has_replica = false;
  for (size_t slice = 0; slice < slice_count; ++slice) {
    double* read_count = &route.own_read_count;
    double min_load = shares.back() > 0 ? (*read_count + slice_fraction) / shares.back() : HUGE_VAL;
    for (size_t i = slice; i + 1 < shares.size(); i += slice_count) {
      if (shares[i] == 0) continue;
      const double load = (route.replica_read_counts[i] + slice_fraction) / shares[i];
      if (load >= min_load) continue;
      min_load = load;
      read_count = &route.replica_read_counts[i];
      sources[slice] = route.replicas[i];
      has_replica = true;
    }
    *read_count += slice_fraction;
  }
  if (!has_replica) sources.clear();
  return sources;
}

const ReplicaRouter::ReplicaLoad& ReplicaRouter::PollReplica(const Address& address) {
  const TimePoint now = context_.environment.GetTime();
  ReplicaLoad& load = loads_[address];
  if (now - load.request_time < context_.options.hot_replicas.window) return load;
  load.request_time = now;
  load.is_silent = std::exchange(load.is_pending, true);
  load.call = StartCall(context_.environment, address, GetReplicaStateRequest(),
                        [&load](const Response<GetReplicaStateRequest>& response) {
                          if (!response.status.IsOk()) return;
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
