#include "controller/access_administrator.h"

namespace stripecache {
namespace {

// After this time, a majority confirms a change, so that a paused node delays it only briefly.
constexpr Duration kStragglerTimeout = 500ms;
// Shorter than the time after which an operator's client repeats its request.
constexpr Duration kConfirmationTimeout = 4s;
constexpr Duration kRecoveryTimeout = 3s;
constexpr Duration kControllerSyncInterval = 1s;
// Combines the replies of many nodes into one check.
constexpr Duration kCheckDelay = 1ms;
constexpr size_t kMaxConfirmationCount = 1024;

}  // namespace

AccessAdministrator::AccessAdministrator(Environment& environment, const ControllerOptions& options,
                                         const NodeRegistry& registry)
    : environment_(environment),
      options_(options),
      registry_(registry),
      table_(*options.access_table),
      replicator_(environment, table_, [this] {
        if (confirmations_.empty() || std::exchange(is_check_scheduled_, true)) return;
        check_timer_ = environment_.StartTimer(kCheckDelay, [this] { SendConfirmations(); });
      }) {}

void AccessAdministrator::ObserveReport(const SelfReport& report) {
  if (!report.access_digest) return;
  if (!first_report_time_) first_report_time_ = environment_.GetTime();
  const RegisteredNode* node = registry_.FindNode(report.node.member.incarnation);
  replicator_.SyncPeer(report.node.member.address, report.access_digest,
                       node != nullptr ? node->relay : std::nullopt);
}

void AccessAdministrator::SyncControllers() {
  const TimePoint now = environment_.GetTime();
  if (table_.GetEntries().empty() || now < next_controller_sync_time_) return;
  next_controller_sync_time_ = now + kControllerSyncInterval;
  for (const Address& address : options_.controllers) replicator_.SyncPeer(address, std::nullopt);
}

Status AccessAdministrator::CheckReadiness(std::optional<FeatureLevel> feature_level) {
  if (!feature_level) return {StatusCode::kNotReady, "the cluster has not formed"};
  if (confirmations_.size() >= kMaxConfirmationCount)
    return {StatusCode::kNotReady, "too many changes of tokens or namespaces are in progress"};
  if (feature_level < FeatureLevel::kLevel4) {
    return {StatusCode::kRefused,
            "tokens and namespaces need feature level 4; upgrade every daemon, and run "
            "`stripecache upgrade finalize`"};
  }
  is_recovered_ =
      is_recovered_ ||
      (first_report_time_ && (CountNodes(0).awaited_count == 0 ||
                              environment_.GetTime() >= *first_report_time_ + kRecoveryTimeout));
  if (is_recovered_) return {};
  return {StatusCode::kNotReady, "the nodes have not reported their tokens and namespaces yet"};
}

AccessAdministrator::NodeCounts AccessAdministrator::CountNodes(uint64_t revision) const {
  NodeCounts counts;
  for (const RegisteredNode& node : registry_.GetNodes()) {
    if (node.IsDead() || node.is_proven_dead || node.IsSuperseded()) continue;
    ++counts.live_count;
    if (replicator_.FindPeerRevision(node.info.member.address) >= revision) {
      ++counts.confirmed_count;
    } else if (node.IsReachable()) {
      ++counts.awaited_count;
    }
  }
  return counts;
}

void AccessAdministrator::AwaitNodes(std::function<void(const Status&)> send_reply) {
  confirmations_.push_back(
      {table_.GetEntries().GetRevision(), environment_.GetTime(), std::move(send_reply)});
  replicator_.SyncKnownPeers();
  // A node whose last exchange has failed would otherwise wait for its next heartbeat.
  for (const RegisteredNode& node : registry_.GetNodes()) {
    const Address& address = node.info.member.address;
    if (node.IsReachable() && !replicator_.FindPeerRevision(address))
      replicator_.SyncPeer(address, std::nullopt, node.relay);
  }
  SendConfirmations();
}

void AccessAdministrator::SendConfirmations() {
  // A node that has a revision has the earlier ones, so the oldest change is confirmed first.
  for (; !confirmations_.empty(); confirmations_.pop_front()) {
    const Confirmation& confirmation = confirmations_.front();
    const Duration age = environment_.GetTime() - confirmation.start_time;
    const NodeCounts counts = CountNodes(confirmation.revision);
    if (2 * counts.confirmed_count > counts.live_count &&
        (counts.awaited_count == 0 || age >= kStragglerTimeout)) {
      confirmation.send_reply({});
    } else if (age >= kConfirmationTimeout) {
      confirmation.send_reply(MakeError(
          StatusCode::kOutcomeUnknown,
          "only {} of {} nodes have confirmed the change; the others get it when they answer again",
          counts.confirmed_count, counts.live_count));
    } else {
      break;
    }
  }
  is_check_scheduled_ = false;
  check_timer_ = confirmations_.empty() ? Handle()
                                        : environment_.StartTimer(options_.tick_interval,
                                                                  [this] { SendConfirmations(); });
}

}  // namespace stripecache
