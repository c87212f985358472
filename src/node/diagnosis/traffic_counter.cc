#include "node/diagnosis/traffic_counter.h"

#include <algorithm>

namespace stripecache {
namespace {

// All sessions together stay within the reserve that a node keeps for its heap.
constexpr size_t kMaxSessionCount = 16;
constexpr uint64_t kMaxTableBytes = 48 * kKiB;
constexpr uint64_t kEntryOverheadBytes = 112;
constexpr uint64_t kMaxPrefixBytes = 16 * kKiB;

}  // namespace

void TrafficTable::AddTotals(std::string_view name, const TrafficTotals& totals) {
  if (const auto entry = entries_.find(name); entry != entries_.end())
    return entry->second.AddTotals(totals);
  if (size_bytes_ >= kMaxTableBytes) {
    has_dropped_entries_ = true;
    for (const auto& [kept_name, kept_totals] : TakeEntries(entries_.size())) {
      if (size_bytes_ < kMaxTableBytes / 2) AddTotals(kept_name, kept_totals);
    }
  }
  entries_.emplace(name, totals);
  size_bytes_ += name.size() + kEntryOverheadBytes;
}

std::vector<NamedTotals<TrafficTotals>> TrafficTable::TakeEntries(size_t max_count) {
  std::vector<NamedTotals<TrafficTotals>> entries;
  for (const auto& [name, totals] : std::exchange(entries_, {})) entries.push_back({name, totals});
  size_bytes_ = 0;
  std::ranges::stable_sort(entries, std::greater(),
                           [](const auto& entry) { return entry.totals.GetWeight(); });
  entries.resize(std::min(entries.size(), max_count));
  return entries;
}

TrafficCounter::TrafficCounter(NodeContext& context) : context_(context) {
  context.dispatcher.RegisterHandler<CountTrafficRequest>(
      std::bind_front(&TrafficCounter::HandleRequest, this));
}

Status TrafficCounter::AdmitRequest(const CountTrafficRequest& request, const Peer& peer) {
  uint64_t prefix_bytes = 0;
  for (const std::string& prefix : request.further_prefixes) {
    RETURN_IF_ERROR(peer.AuthorizeAccess({KeyAccess::Mode::kList, prefix}));
    prefix_bytes += prefix.size() + sizeof(std::string);
  }
  RETURN_IF_ERROR(context_.groups.ValidateReceiver(request.cluster_id, request.receiver));
  if (request.interval <= 0s || request.interval > kMaxTrafficInterval) {
    return MakeError(StatusCode::kInvalidArgument, "interval of {:g} s is not from 0 to {:g} s",
                     ToSeconds(request.interval), ToSeconds(kMaxTrafficInterval));
  }
  if (prefix_bytes > kMaxPrefixBytes) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the token's prefixes exceed {} bytes; name a longer PREFIX", kMaxPrefixBytes);
  }
  sessions_.remove_if([](const Session& session) { return !session.responder.IsConnected(); });
  if (sessions_.size() < kMaxSessionCount) return {};
  return MakeError(StatusCode::kOverloaded, "the node already counts traffic for {} clients",
                   kMaxSessionCount);
}

void TrafficCounter::HandleRequest(CountTrafficRequest request,
                                   Responder<CountTrafficRequest> responder) {
  request.further_prefixes.push_back(std::exchange(request.prefix, {}));
  if (const Status status = AdmitRequest(request, responder.GetPeer()); !status.IsOk())
    return responder.SendError(status);
  const auto session =
      sessions_.insert(sessions_.end(), Session{std::move(request), std::move(responder)});
  session->timer = context_.environment.StartTimer(session->request.interval, [this, session] {
    session->responder.SendReply(
        {session->total, session->directories.TakeEntries(SIZE_MAX),
         session->keys.TakeEntries(session->request.max_key_count),
         session->directories.HasDroppedEntries() || session->keys.HasDroppedEntries()});
    sessions_.erase(session);
  });
}

void TrafficCounter::RecordRead(const ReadRequest& request, const Record& record) {
  if (!record.IsValue()) return AddTotals(request.key, {.miss_count = 1});
  const bool is_transferred = request.GetAccess() == ReadAccess::kWholeValue &&
                              record.stripe.id != request.cached_stripe_id;
  AddTotals(request.key,
            {.hit_count = 1, .read_bytes = is_transferred ? record.stripe.size_bytes : 0});
}

void TrafficCounter::RecordSet(std::string_view key, const Record& record) {
  if (record.IsValue()) AddTotals(key, {.set_count = 1, .written_bytes = record.stripe.size_bytes});
}

void TrafficCounter::AddTotals(std::string_view key, const TrafficTotals& totals) {
  for (Session& session : sessions_) {
    if (std::ranges::none_of(session.request.further_prefixes,
                             [key](const std::string& prefix) { return key.starts_with(prefix); }))
      continue;
    session.total.AddTotals(totals);
    session.directories.AddTotals(session.request.rule.GetDirectory(key), totals);
    session.keys.AddTotals(key, totals);
  }
}

}  // namespace stripecache
