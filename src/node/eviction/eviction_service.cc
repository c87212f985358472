#include "node/eviction/eviction_service.h"

#include <algorithm>
#include <bit>

#include "node/eviction/key_position.h"
#include "node/membership/group_table.h"
#include "placement/key_placement.h"

namespace stripecache {
namespace {

// Each victim is the least valuable of this many new samples and of the best earlier ones.
constexpr size_t kSampleCount = 48;
constexpr size_t kRetainedCandidateCount = 16;
// These bound the time of one callback.
constexpr size_t kMaxScannedRecordCount = 2048;
constexpr size_t kMaxVictimCountPerStep = 8;

constexpr size_t kMaxRemovalCount = 64;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kExpiryInterval = 1s;
constexpr Duration kDefaultRecomputeCost = 10min;

KeyPosition GetKeyPosition(const NodeContext& context, GroupIndex group, std::string_view key) {
  const GroupConfiguration* configuration = context.groups.GetConfiguration(group);
  if (configuration == nullptr) return {};
  return GetKeyPosition(key, *configuration, context.self);
}

}  // namespace

EvictionService::EvictionService(NodeContext& context) : context_(context) {
  context_.store.SetEvictionHooks({.observes_reads =
                                       [this](GroupIndex group, std::string_view key) {
                                         return GetKeyPosition(context_, group, key).observes_reads;
                                       },
                                   .on_deficit = [this] { ScheduleEviction(0s); }});
  context_.dispatcher.RegisterHandler<EvictionCandidatesNotice>(
      [this](const EvictionCandidatesNotice& notice, const auto& responder) {
        HandleCandidates(notice);
        responder.SendReply({});
      });
  // The random phase keeps the members of a group from all removing the same expired objects.
  const Duration phase(context_.environment.GetRandom() % kExpiryInterval.count());
  expiry_timer_ = context_.environment.StartTimer(phase, [this] { RemoveExpiredObjects(); });
}

EvictionService::~EvictionService() { context_.store.SetEvictionHooks({}); }

void EvictionService::ScheduleEviction(Duration delay) {
  const TimePoint time = context_.environment.GetTime() + delay;
  if (time >= eviction_time_) return;
  eviction_time_ = time;
  eviction_timer_ = context_.environment.StartTimer(delay, [this] {
    eviction_time_ = TimePoint::min();  // The tombstones written below must not schedule a step.
    RetryRemovals();
    EvictObjects();
    eviction_time_ = TimePoint::max();
    if (!removals_.empty() || context_.store.GetDeficit() > 0) ScheduleEviction(kRetryInterval);
  });
}

void EvictionService::EvictObjects() {
  for (size_t count = 0; count < kMaxVictimCountPerStep && removals_.size() < kMaxRemovalCount;
       ++count) {
    // Nodes fill together, and each eviction frees memory on up to kMaxSlotCount of them. A node
    // therefore evicts only that share of its deficit, and then looks at the deficit again.
    uint64_t in_flight_bytes = 0;
    for (const Removal& removal : removals_) {
      in_flight_bytes += removal.local_bytes * (removal.is_overdue ? 1 : kMaxSlotCount);
    }
    if (in_flight_bytes >= context_.store.GetDeficit()) return;
    std::optional<Candidate> victim = SelectVictim();
    if (!victim) return;
    StartRemoval(victim->group, std::move(victim->key));
  }
}

std::optional<EvictionService::Candidate> EvictionService::SelectVictim() {
  size_t scanned_count = 0;
  size_t sample_count = 0;
  std::vector<std::string> unobserved_keys;
  context_.store.ScanRecords(
      sample_cursor_, [&](GroupIndex group, std::string_view key, const EntryHeader& header) {
        if (header.chunk_index) {
          if (header.observes_reads || candidates_.size() < kRetainedCandidateCount) {
            candidates_.push_back({group, std::string(key)});
          }
          if (!header.observes_reads && unobserved_keys.size() < kSampleCount) {
            unobserved_keys.emplace_back(key);
          }
          sample_count += header.observes_reads ? 1 : 0;
        }
        return ++scanned_count < kMaxScannedRecordCount && sample_count < kSampleCount;
      });

  // Earlier candidates may have been read or removed since, so every value is computed again.
  std::vector<Candidate> sampled = std::exchange(candidates_, {});
  for (Candidate& candidate : sampled) {
    if (const auto value = ComputeRetentionValue(candidate.group, candidate.key)) {
      candidate.retention_value = *value;
      candidates_.push_back(std::move(candidate));
    }
  }
  if (candidates_.empty()) return {};
  std::sort(candidates_.begin(), candidates_.end(), [](const auto& left, const auto& right) {
    return std::tie(left.retention_value, left.key) < std::tie(right.retention_value, right.key);
  });
  const auto end =
      std::unique(candidates_.begin(), candidates_.end(),
                  [](const auto& left, const auto& right) { return left.key == right.key; });
  candidates_.resize(std::min<size_t>(end - candidates_.begin(), kRetainedCandidateCount + 1));
  Candidate victim = std::move(candidates_.front());
  candidates_.erase(candidates_.begin());
  NominateCandidates(std::move(unobserved_keys), victim.retention_value);
  return victim;
}

void EvictionService::NominateCandidates(std::vector<std::string> keys,
                                         double max_retention_value) {
  if (keys.empty()) return;
  const GroupConfiguration* configuration = context_.groups.GetConfiguration(
      GetGroupIndex(keys[0], context_.groups.GetParameters().group_count));
  if (configuration == nullptr) return;
  const Address observer = GetPermutedMembers(keys[0], configuration->current)[0].address;
  SendNotice(
      context_.environment, observer,
      EvictionCandidatesNotice{std::move(keys), std::bit_cast<uint64_t>(max_retention_value)});
}

void EvictionService::HandleCandidates(const EvictionCandidatesNotice& notice) {
  if (!context_.groups.HasMap() || removals_.size() >= kMaxRemovalCount) return;
  Candidate victim{.retention_value = std::bit_cast<double>(notice.max_retention_value_bits)};
  for (const std::string& key : notice.keys) {
    const GroupIndex group = GetGroupIndex(key, context_.groups.GetParameters().group_count);
    const std::optional<double> value = ComputeRetentionValue(group, key);
    if (value && *value < victim.retention_value) victim = {group, key, *value};
  }
  if (victim.key.empty()) return;
  context_.environment.CountEvent("eviction.nominated");
  StartRemoval(victim.group, std::move(victim.key));
  ScheduleEviction(kRetryInterval);
}

std::optional<double> EvictionService::ComputeRetentionValue(GroupIndex group,
                                                             std::string_view key) const {
  const std::optional<Entry> entry = context_.store.FindEntry(group, key);
  if (!entry || !entry->header.chunk_index || !context_.groups.IsVoter(group)) {
    return {};
  }
  const EntryHeader& header = entry->header;
  if (context_.store.IsExpired(header)) return 0;
  const Duration cost = ParseRecordExtension(entry->extension).recompute_cost;
  const uint64_t coded_bytes =
      (header.stripe.GetChunkSize() + sizeof(Entry)) * header.stripe.GetChunkCount();
  // Recompute time saved per byte and per unit of time in memory.
  const double value = context_.store.GetPolicy().GetHitRate(header.history) *
                       ToSeconds(cost > 0s ? cost : kDefaultRecomputeCost) /
                       static_cast<double>(coded_bytes);
  // The last resort: an object whose popularity this node does not know, or that is being sent.
  constexpr double kLastResortFactor = 1e100;
  // The permutation changes with N, so the stored position may be out of date.
  const bool observes_reads =
      header.observes_reads && GetKeyPosition(context_, group, key).observes_reads;
  return observes_reads && !context_.store.IsPinned(*entry) ? value : value * kLastResortFactor;
}

void EvictionService::RemoveExpiredObjects() {
  std::vector<Candidate> expired;
  // Half of the removals remain available to eviction.
  const size_t max_count = SubtractSaturating(kMaxRemovalCount / 2, removals_.size());
  if (context_.store.HasExpiringRecords() && max_count > 0) {
    size_t scanned_count = 0;
    context_.store.ScanRecords(
        expiry_cursor_, [&](GroupIndex group, std::string_view key, const EntryHeader& header) {
          if (context_.store.IsExpired(header) && context_.groups.IsVoter(group)) {
            expired.push_back({group, std::string(key)});
          }
          return ++scanned_count < kMaxScannedRecordCount &&
                 expired.size() < std::min(max_count, kMaxVictimCountPerStep);
        });
  }
  for (Candidate& object : expired) StartRemoval(object.group, std::move(object.key));
  if (!removals_.empty()) ScheduleEviction(kRetryInterval);
  // The scan continues at once as long as it finds something.
  const Duration delay = !expired.empty() ? 2ms : max_count == 0 ? kRetryInterval : kExpiryInterval;
  expiry_timer_ = context_.environment.StartTimer(delay, [this] { RemoveExpiredObjects(); });
}

void EvictionService::StartRemoval(GroupIndex group, std::string key) {
  const EntryHeader header = context_.store.FindEntry(group, key)->header;
  const bool is_expired = context_.store.IsExpired(header);
  const Record tombstone =
      MakeEvictionRecord(header.version, is_expired ? RecordKind::kExpired : RecordKind::kEvicted);
  const Status status = context_.store.MergeRecord(group, key, tombstone);
  CHECK(status.IsOk(), "{}", status.GetMessage());  // The row exists, and it shrinks.
  if (is_expired) {
    context_.environment.CountEvent("eviction.expired");
  } else {
    context_.environment.CountEvent("eviction.evicted");
    const Duration age = context_.environment.GetTime().time_since_epoch() -
                         std::chrono::seconds(header.access_time_seconds);
    eviction_age_ += (age - eviction_age_) / std::min<int64_t>(++eviction_count_, 64);
  }
  const uint64_t chunk_bytes = header.chunk_index ? header.stripe.GetChunkSize() : 0;
  removals_.push_back({group, std::move(key), tombstone, chunk_bytes + sizeof(Entry)});
  SendTombstone(std::prev(removals_.end()));
}

void EvictionService::SendTombstone(RemovalIterator removal) {
  removal->configuration = *context_.groups.GetConfiguration(removal->group);
  removal->send_time = context_.environment.GetTime();
  removal->acknowledged.clear();
  removal->calls.clear();
  removal->has_failed_call = false;
  WriteBackRequest request{.header = {.cluster_id = context_.groups.GetParameters().cluster_id,
                                      .group = removal->group,
                                      .epoch = removal->configuration.epoch},
                           .key = removal->key,
                           .record = removal->tombstone};
  for (const Member& member : GetVoters(removal->configuration)) {
    if (member == context_.self) continue;
    request.header.receiver = member.incarnation;
    removal->calls.push_back(StartCall(
        context_.environment, member.address, request,
        [this, removal, incarnation = member.incarnation](Response<WriteBackRequest> response) {
          if (response.status.IsOk()) {
            HandleAcknowledgement(removal, incarnation);
          } else {
            removal->has_failed_call = true;
          }
        }));
  }
  HandleAcknowledgement(removal, context_.self.incarnation);
}

void EvictionService::HandleAcknowledgement(RemovalIterator removal, IncarnationId member) {
  std::vector<IncarnationId>& acknowledged = removal->acknowledged;
  acknowledged.push_back(member);
  if (!HasQuorum(removal->configuration, [&](IncarnationId incarnation) {
        return std::find(acknowledged.begin(), acknowledged.end(), incarnation) !=
               acknowledged.end();
      })) {
    return;
  }
  const SavedNotice notice{removal->group, removal->key, removal->tombstone.version};
  MemberList holders = GetVoters(removal->configuration);
  const std::vector<Member>& sources = removal->configuration.chunk_sources;
  holders.insert(holders.end(), sources.begin(), sources.end());
  for (const Member& holder : holders) {
    if (holder != context_.self) SendNotice(context_.environment, holder.address, notice);
  }
  context_.store.FreeSupersededChunks(notice.group, notice.key, notice.version);
  removals_.erase(removal);
}

void EvictionService::RetryRemovals() {
  const TimePoint now = context_.environment.GetTime();
  for (auto next = removals_.begin(); next != removals_.end();) {
    const auto removal = next++;
    if (now - removal->send_time < kRetryInterval) continue;
    removal->is_overdue = true;
    // If the record has changed, its writer or a checkpoint frees the chunks.
    if (!context_.groups.IsVoter(removal->group) ||
        context_.store.GetRecord(removal->group, removal->key).version !=
            removal->tombstone.version) {
      removals_.erase(removal);
    } else if (removal->has_failed_call ||
               context_.groups.GetEpoch(removal->group) != removal->configuration.epoch) {
      context_.environment.CountEvent("eviction.retry");
      SendTombstone(removal);
    }
  }
}

}  // namespace stripecache
