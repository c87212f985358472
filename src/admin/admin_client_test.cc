#include "admin/admin_client.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <list>
#include <optional>
#include <thread>

#include "admin/cluster_report.h"
#include "protocol/data_messages.h"
#include "protocol/rpc.h"

namespace stripecache {
namespace {

using FormResponder = Responder<FormClusterRequest>;

// Serves requests on its own thread.
class FakeDaemon {
 public:
  explicit FakeDaemon(
      const std::function<void(EventLoop&, Dispatcher&, const Address&)>& register_handlers) {
    address_ = *loop_->Listen(*ResolveAddress("127.0.0.1:0"),
                              std::bind_front(&Dispatcher::HandleRequest, &dispatcher_));
    register_handlers(*loop_, dispatcher_, address_);
    // The thread sanitizer cannot see the guard under which libspdlog creates its first logger.
    spdlog::default_logger();
    thread_ = std::thread([this] { loop_->RunUntil([this] { return is_stopping_; }); });
  }

  ~FakeDaemon() { StopThread(); }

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

// Serves FormClusterRequest, which needs no map.
class FakeController : public FakeDaemon {
 public:
  explicit FakeController(const std::function<void(EventLoop&, const FormResponder&)>& handler)
      : FakeDaemon([&](EventLoop& loop, Dispatcher& dispatcher, const Address&) {
          dispatcher.RegisterHandler<FormClusterRequest>(
              [&loop, handler](const FormClusterRequest&, const FormResponder& responder) {
                handler(loop, responder);
              });
        }) {}
};

template <typename Request>
void RegisterReply(Dispatcher& dispatcher, const typename Request::Reply& reply) {
  dispatcher.RegisterHandler<Request>(
      [reply](const Request&, const Responder<Request>& responder) { responder.SendReply(reply); });
}

// `member` is the only node, and the only member of the only group.
ClusterMap MakeMap(const Member& member, const Epoch& epoch) {
  ClusterMap map{.parameters = {.group_count = 1},
                 .nodes = {{"node", member}},
                 .feature_level = kMaxFeatureLevel};
  GroupConfiguration& configuration = map.groups.emplace_back();
  configuration.epoch = epoch;
  configuration.current.slots.push_back({member, epoch});
  configuration.current.quorum_size = 1;
  return map;
}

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

TEST(AdminClientTest, DrainSkipsAControllerAddressThatAnotherClusterHasReused) {
  std::atomic<bool> has_request = false;
  const FakeDaemon foreign([&](EventLoop&, Dispatcher& dispatcher, const Address& address) {
    ClusterMap map = MakeMap({IncarnationId{1}, address}, {});
    map.parameters.cluster_id = ClusterId{2};
    RegisterReply<GetMapRequest>(dispatcher, map);
    dispatcher.RegisterHandler<DrainRequest>([&](const auto&, const auto& responder) {
      has_request = true;
      responder.SendReply({});
    });
  });
  const FakeDaemon node([&](EventLoop&, Dispatcher& dispatcher, const Address& address) {
    ClusterMap map = MakeMap({IncarnationId{1}, address}, {});
    map.controllers = {*ResolveAddress(foreign.GetAddress())};
    RegisterReply<GetMapRequest>(dispatcher, map);
  });
  Result<AdminClient> client = AdminClient::Create({.address = node.GetAddress(), .timeout = 1s});

  EXPECT_EQ(client->CallLeader(DrainRequest()).GetCode(), StatusCode::kUnavailable);
  EXPECT_FALSE(has_request);
}

TEST(AdminClientTest, ReportPrefersTheMapOfANodeToTheOlderOneOfAStandby) {
  const Epoch epoch{.configuration_number = 4, .term = 1};
  const FakeDaemon node([&](EventLoop&, Dispatcher& dispatcher, const Address& address) {
    NodeStatistics statistics{IncarnationId{2}};
    statistics.groups.emplace_back().epoch = epoch;
    RegisterReply<GetStatisticsRequest>(dispatcher, statistics);
    RegisterReply<GetMapRequest>(dispatcher, MakeMap({statistics.incarnation, address}, epoch));
  });
  const FakeDaemon standby([&](EventLoop&, Dispatcher& dispatcher, const Address&) {
    const Member predecessor{IncarnationId{1}, *ResolveAddress(node.GetAddress())};
    RegisterReply<GetMapRequest>(dispatcher,
                                 MakeMap(predecessor, {.configuration_number = 2, .term = 1}));
  });
  ClientOptions options;
  options.address = standby.GetAddress();
  Result<AdminClient> client = AdminClient::Create(options);
  // ObserveCluster omits the replies that an overloaded machine delays.
  uint32_t unavailable_group_count = 1;
  for (int attempt = 0; attempt < 20 && unavailable_group_count > 0; ++attempt) {
    const Result<ClusterObservation> observation = ObserveCluster(*client);
    ASSERT_EQ(observation.GetStatus().GetMessage(), "");
    unavailable_group_count = BuildClusterReport(*observation).unavailable_group_count;
  }
  EXPECT_EQ(unavailable_group_count, 0);
}

}  // namespace
}  // namespace stripecache
