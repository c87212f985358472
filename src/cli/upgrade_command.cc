// The subcommand that ends a rolling upgrade.

#include <thread>

#include "admin/call_batch.h"
#include "admin/cluster_report.h"
#include "cli/subcommands.h"
#include "cli/value_io.h"
#include "protocol/data_messages.h"

namespace stripecache {
namespace {

// The leader checks the nodes, but does not know the releases of its standbys.
Status ValidateControllers(const ClusterObservation& observation) {
  for (const Address& address : observation.map.controllers) {
    const auto daemon = observation.daemons.find(address);
    if (daemon == observation.daemons.end()) {
      return MakeError(StatusCode::kUnavailable,
                       "controller {} did not answer, so its release is unknown",
                       FormatAddress(address));
    }
    if (daemon->second.max_feature_level < kMaxFeatureLevel) {
      return MakeError(StatusCode::kRefused, "controller {} has release {}; upgrade it to {}",
                       FormatAddress(address), FormatRelease(daemon->second.release),
                       GetReleaseVersion());
    }
  }
  return {};
}

// Lets a few nodes learn the level from their next heartbeat. Their state files then keep it even
// if a shutdown and the restore of an older store follow at once.
void WaitForSampledNodes(EventLoop& loop, const ClusterObservation& observation) {
  constexpr size_t kSampleCount = 7;
  constexpr Duration kPollInterval = 200ms;
  constexpr int kMaxPollCount = 15;
  std::set<Address> pending;
  for (const auto& [address, incarnation] : observation.incarnations) {
    if (pending.size() < kSampleCount) pending.insert(address);
  }
  for (int poll_count = 0; !pending.empty() && poll_count < kMaxPollCount; ++poll_count) {
    std::this_thread::sleep_for(kPollInterval);
    CallBatch batch(loop, kPollInterval);
    for (const Address& address : pending) {
      batch.AddCall(address, GetMapRequest(), [&pending, address](auto response) {
        if (response.status.IsOk() && response.reply.feature_level >= kMaxFeatureLevel)
          pending.erase(address);
      });
    }
    batch.WaitForResponses();
  }
}

Status FinalizeUpgrade(const ClientOptions& options) {
  RETURN_IF_ERROR(RequireAddress(options));
  ASSIGN_OR_RETURN(AdminClient client, AdminClient::Create(options));
  ASSIGN_OR_RETURN(const ClusterObservation observation, ObserveCluster(client));
  RETURN_IF_ERROR(ValidateControllers(observation));
  RETURN_IF_ERROR(client.CallLeader(RaiseFeatureLevelRequest()).GetStatus());
  WaitForSampledNodes(client.GetLoop(), observation);
  return WriteConfirmation(
      fmt::format("All features of release {} are enabled.\n", GetReleaseVersion()));
}

}  // namespace

void AddUpgradeCommand(Command& program) {
  Command finalize =
      program.AddSubcommand("upgrade", "End a rolling upgrade")
          .AddSubcommand(
              "finalize",
              "Enable the features of this release; older daemons can then no longer join");
  const auto options = std::make_shared<ClientOptions>();
  finalize.AddClientOptions(options.get());
  finalize.SetAction([options] { return FinalizeUpgrade(*options); });
}

}  // namespace stripecache
