#include "admin/token_file_reporter.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>

#include "admin/call_batch.h"
#include "common/signal_blocker.h"
#include "protocol/daemon_messages.h"

namespace stripecache {
namespace {

constexpr Duration kReportInterval = kGatewayErrorLifetime / 5;

Status SendReport(const std::string& seed_list, const Credentials& credentials,
                  const ReportGatewayErrorRequest& request) {
  ASSIGN_OR_RETURN(const std::vector<Address> seeds, ResolveAddressList(seed_list));
  ASSIGN_OR_RETURN(const auto loop, EventLoop::Create({.credentials = credentials}));
  CallBatch batch(*loop, kReportInterval);
  for (const Address& seed : seeds) batch.AddCall(seed, request, [](const auto&) {});
  batch.WaitForResponses();
  return {};
}

}  // namespace

Result<std::jthread> StartTokenFileReporter(const ClientOptions& options,
                                            Credentials accepted_credentials,
                                            std::string gateway_name) {
  ASSIGN_OR_RETURN(Credentials presented,
                   Credentials::LoadForClient(options.token_file, options.tls));
  const SignalBlocker signal_blocker;
  auto report_errors = [seed_list = options.address, presented = std::move(presented),
                        accepted = std::move(accepted_credentials),
                        name = std::move(gateway_name)](const std::stop_token& stop_token) mutable {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stop_condition;
    while (!stop_condition.wait_for(lock, stop_token, kReportInterval,
                                    [&] { return stop_token.stop_requested(); })) {
      // The report presents the last valid tokens, since their file may be the invalid one.
      Status error = presented.ReloadFiles();
      if (error.IsOk()) error = accepted.CheckFiles();
      if (error.IsOk()) continue;
      const Status status = SendReport(seed_list, presented, {{name, error.GetMessage()}});
      if (!status.IsOk()) spdlog::debug("cannot report the token file: {}", status.GetMessage());
    }
  };
  try {
    return std::jthread(std::move(report_errors));
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start the thread that reports invalid token files: {}", error.what());
    return std::jthread();
  }
}

}  // namespace stripecache
