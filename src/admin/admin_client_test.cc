#include "admin/admin_client.h"

#include <gtest/gtest.h>

#include <list>
#include <optional>
#include <thread>

#include "protocol/rpc.h"

namespace stripecache {
namespace {

using FormResponder = Responder<FormClusterRequest>;

// Serves FormClusterRequest, which needs no map, on its own thread.
class FakeController {
 public:
  explicit FakeController(const std::function<void(EventLoop&, const FormResponder&)>& handler) {
    dispatcher_.RegisterHandler<FormClusterRequest>(
        [this, handler](const FormClusterRequest&, const FormResponder& responder) {
          handler(*loop_, responder);
        });
    address_ = *loop_->Listen(*ResolveAddress("127.0.0.1:0"),
                              std::bind_front(&Dispatcher::HandleRequest, &dispatcher_));
    thread_ = std::thread([this] { loop_->RunUntil([this] { return is_stopping_; }); });
  }

  ~FakeController() { StopThread(); }

  void StopThread() {
    if (!thread_.joinable()) return;
    loop_->Post([this] { is_stopping_ = true; });
    thread_.join();
  }

  std::string GetAddress() const { return FormatAddress(address_); }

 private:
  Dispatcher dispatcher_;
  const std::unique_ptr<EventLoop> loop_ = *EventLoop::Create();
  Address address_;
  bool is_stopping_ = false;
  std::thread thread_;
};

Status FormCluster(const std::string& addresses) {
  ClientOptions options;
  options.address = addresses;
  options.timeout = 60s;
  return AdminClient::Create(options)->FormCluster({});
}

TEST(AdminClientTest, SilentControllerDoesNotDelayTheRetriesOfAStandby) {
  std::optional<FormResponder> unanswered_call;
  FakeController silent([&](EventLoop&, const FormResponder& call) { unanswered_call = call; });
  // More than fit in the timeout if each waits 5 s for the silent controller.
  int remaining_error_count = 15;
  FakeController standby([&](EventLoop&, const FormResponder& call) {
    if (remaining_error_count-- == 0) return call.SendReply({});
    call.SendError({StatusCode::kNotReady, "this controller is not the leader"});
  });
  EXPECT_TRUE(FormCluster(silent.GetAddress() + "," + standby.GetAddress()).IsOk());
  silent.StopThread();
  unanswered_call.reset();
}

TEST(AdminClientTest, RefusalAfterTheLongestWaitOfALeaderIsReported) {
  std::list<Handle> timers;
  FakeController leader([&](EventLoop& loop, const FormResponder& call) {
    timers.push_back(loop.StartTimer(6300ms, [call] {
      call.SendError({StatusCode::kRefused, "the request is in effect"});
    }));
  });
  EXPECT_EQ(FormCluster(leader.GetAddress()).GetMessage(), "the request is in effect");
  leader.StopThread();
  timers.clear();
}

}  // namespace
}  // namespace stripecache
