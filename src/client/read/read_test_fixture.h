// Concurrent gets and rate-limited clients, for the tests of the read path.
#pragma once

#include <list>

#include "client/client_test_fixture.h"

namespace stripecache {

class LinkReadTest : public ClientTest {
 protected:
  using ClientTest::ClientTest;

  static constexpr uint64_t kBytesPerSecondPerMbit = 125'000;

  struct Get {
    std::string buffer;
    std::optional<ReadOperation> operation;
    std::optional<Status> status;
    Duration latency{0};
  };

  // Returns a client that has the map, behind `link`.
  SimulatedClient& AddLinkClient(const LinkOptions& link,
                                 const ClientTuning& tuning = {.share_transfers = false}) {
    SimulatedClient& client = cluster_.AddClient(10s, tuning);
    client.process.SetLink(link);
    EXPECT_TRUE(cluster_.RunOperation<ReadOperation>(client, "first").IsOk());
    return client;
  }

  // Payloads then cross a link in pieces of its window_bytes. Each piece queues anew, so random
  // ones would add milliseconds to a latency.
  void DisableRandomPieces() {
    network_.SetMessageFilter(
        [](const SentMessage&) { return MessageFault{.max_piece_bytes = 1024 * kGiB}; });
  }

  Get& StartGet(SimulatedClient& client, const std::string& key = kKey) {
    Get& get = gets_.emplace_back();
    get.operation.emplace(client.GetContext(), key, MakeGetOptions(get.buffer));
    get.operation->Start([this, &get, start_time = network_.GetTime()](const auto& outcome) {
      get.status = outcome.GetStatus();
      get.latency = network_.GetTime() - start_time;
    });
    return get;
  }

  testing::AssertionResult WaitForValue(const Get& get, const std::string& expected) {
    if (!network_.RunUntil([&] { return get.status.has_value(); })) {
      return testing::AssertionFailure() << "the get has not finished";
    }
    if (!get.status->IsOk()) return testing::AssertionFailure() << get.status->GetMessage();
    return testing::AssertionResult(get.buffer == expected) << "the bytes differ";
  }

  std::list<Get> gets_;
};

}  // namespace stripecache
