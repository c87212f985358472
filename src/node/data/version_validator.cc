#include "node/data/version_validator.h"

#include "node/membership/group_table.h"
#include "node/store/object_store.h"
#include "placement/key_placement.h"
#include "protocol/membership_messages.h"
#include "stripecache/client.h"

namespace stripecache {
namespace {

constexpr Duration kFetchInterval = 500ms;

}  // namespace

bool VersionValidator::IsInGeneration(GroupIndex group, const Version& version) const {
  const GroupConfiguration* configuration = context_.groups.GetConfiguration(group);
  return configuration != nullptr && configuration->generation == version.generation;
}

Status VersionValidator::AdmitVersion(GroupIndex group, const Version& version) {
  if (version.counter > kMaxCounter) {
    return MakeError(StatusCode::kInvalidArgument, "version counter {} exceeds the limit of {}",
                     version.counter, kMaxCounter);
  }
  if (!IsInGeneration(group, version)) {
    context_.environment.CountEvent("data.other_generation");
    return MakeError(StatusCode::kFenced, "version {} is not in the present generation of group {}",
                     FormatVersion(version), group);
  }
  const Version clock = context_.store.GetVersions(group).clock;
  if (version.counter > kMaxFreeCounter && version.counter - kMaxCounterStep > clock.counter) {
    FetchClocks(group);
    return MakeError(StatusCode::kNotReady,
                     "version counter {} exceeds both 2^62 and the clock {} of group {} plus {}",
                     version.counter, clock.counter, group, kMaxCounterStep);
  }
  if (const Version reserved{version.generation, version.counter, version.writer_id};
      reserved > clock) {
    context_.store.RaiseVersions(group, {.clock = reserved});
  }
  return {};
}

void VersionValidator::FetchClocks(GroupIndex group) {
  const auto [fetch, is_new] = fetches_.try_emplace(group);
  if (!is_new) return;
  const GroupTable& groups = context_.groups;
  // The page after the highest possible key has only the versions.
  ReadStateRequest request{{groups.GetParameters().cluster_id, {}, group, groups.GetEpoch(group)},
                           std::string(kMaxKeyBytes, '\xff')};
  const auto adopt_clock = [this, group](const Response<ReadStateRequest>& response) {
    if (response.status.IsOk() && context_.groups.IsVoter(group) &&
        IsInGeneration(group, response.reply.clock)) {
      context_.store.RaiseVersions(group, {.clock = response.reply.clock});
    }
  };
  for (const Member& member : GetVoters(*groups.GetConfiguration(group))) {
    if (member == context_.self) continue;
    request.header.receiver = member.incarnation;
    fetch->second.push_back(StartCall(context_.environment, member.address, request, adopt_clock));
  }
  fetch->second.push_back(
      context_.environment.StartTimer(kFetchInterval, [this, group] { fetches_.erase(group); }));
}

}  // namespace stripecache
