#include "cli/shutdown_handler.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "common/units.h"
#include "node/membership/group_table.h"
#include "node/membership/membership_service.h"
#include "protocol/exit_messages.h"

namespace stripecache {
namespace {

// Lets the reply to a ShutdownRequest leave before the process does.
constexpr Duration kShutdownReplyDelay = 100ms;

}  // namespace

ShutdownHandler::ShutdownHandler(EventLoop& loop, Node& node, Duration drain_timeout)
    : loop_(loop), node_(node), drain_timeout_(drain_timeout) {
  loop.HandleSignal(SIGINT, [this] {
    is_final_ = true;
    outcome_.emplace();
  });
  loop.HandleSignal(SIGTERM, [this] { HandleTerminationSignal(); });
  node.GetContext().dispatcher.RegisterHandler<ShutdownRequest>(
      [this](const ShutdownRequest& request, const Responder<ShutdownRequest>& responder) {
        const Status status =
            node_.GetContext().groups.ValidateReceiver(request.cluster_id, request.receiver);
        // A node that restarted without a controller has chunks, but no map.
        if (!status.IsOk() && status.GetCode() != StatusCode::kNotReady)
          return responder.SendError(status);
        if (std::exchange(is_shutting_down_, true)) return responder.SendReply({});
        spdlog::info("an operator is shutting down the cluster");
        responder.SendReply({});
        is_final_ = true;
        exit_timer_ = loop_.StartTimer(kShutdownReplyDelay, [this] { outcome_.emplace(); });
      });
}

void ShutdownHandler::EnableHandover(const HandoverDirectory& directory,
                                     Duration successor_timeout) {
  successor_timeout_ = successor_timeout;
  successors_.emplace(node_, directory, [this] {
    spdlog::info("handing over to the standby");
    outcome_.emplace();
  });
}

void ShutdownHandler::HandleTerminationSignal() {
  if (std::exchange(has_termination_signal_, true)) {
    StartDrain();
    return node_.GetMembership().EndDrain();
  }
  if (!successors_ || !node_.GetMembership().HasGroups()) return StartDrain();
  successors_->AwaitSuccessor(successor_timeout_, drain_timeout_, [this] { StartDrain(); });
}

void ShutdownHandler::StartDrain() {
  MembershipService& membership = node_.GetMembership();
  if (membership.IsStopping()) return;
  spdlog::info("draining for at most {}", FormatDuration(drain_timeout_));
  drain_timer_ = loop_.StartTimer(drain_timeout_, [&membership] { membership.EndDrain(); });
  membership.StartDrain([this](const Status& status) { FinishDrain(status); }, drain_timeout_);
}

void ShutdownHandler::FinishDrain(const Status& status) {
  outcome_.emplace();
  if (!status.IsOk()) {
    outcome_ = MakeError(status.GetCode(),
                         "the drain is incomplete, and this exit can make objects unreadable: {}",
                         status.GetMessage());
  } else if (node_.GetContext().groups.GetHeldGroups().empty()) {
    spdlog::info("the drain is complete");
  } else {
    spdlog::warn(
        "the drain is incomplete, so repair must rebuild this node's chunks unless it restarts");
  }
}

}  // namespace stripecache
