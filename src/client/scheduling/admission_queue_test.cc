#include "client/scheduling/admission_queue.h"

#include <gtest/gtest.h>

#include <list>

#include "simulation/simulated_network.h"

namespace stripecache {
namespace {

class AdmissionQueueTest : public testing::Test {
 protected:
  void TearDown() override { network_.CrashAllProcesses(); }

  void AddCall(uint32_t batch_index) {
    tickets_.emplace_back(queue_, batch_index, [] {});
  }

  // Ends one admitted call and starts another, until `ticket` is admitted.
  bool IsAdmittedUnderLoad(const AdmissionQueue::Ticket& ticket, uint32_t batch_index) {
    for (int step = 0; step < 3000 && !ticket.IsAdmitted(); ++step) {
      network_.RunFor(1us);
      tickets_.erase(std::ranges::find_if(tickets_, &AdmissionQueue::Ticket::IsAdmitted));
      AddCall(batch_index);
    }
    return ticket.IsAdmitted();
  }

  SimulatedNetwork network_;
  SimulatedProcess& process_ = network_.AddProcess();
  LinkScheduler link_{process_, nullptr, std::nullopt};
  AdmissionQueue queue_{process_, link_};
  std::list<AdmissionQueue::Ticket> tickets_;
};

TEST_F(AdmissionQueueTest, ShortBatchesCannotStarveALongOne) {
  for (int count = 0; count < 300; ++count) AddCall(1);
  const AdmissionQueue::Ticket last_of_long_batch(queue_, 5, [] {});
  EXPECT_TRUE(IsAdmittedUnderLoad(last_of_long_batch, 1));
}

TEST_F(AdmissionQueueTest, SingleCallsCannotStarveABatch) {
  for (int count = 0; count < 1100; ++count) AddCall(0);
  const AdmissionQueue::Ticket batch_call(queue_, 1, [] {});
  EXPECT_TRUE(IsAdmittedUnderLoad(batch_call, 0));
}

TEST_F(AdmissionQueueTest, ShortBatchPassesTheRestOfALongOne) {
  for (uint32_t index = 1; index < 1000; ++index) AddCall(index);
  network_.RunFor(1us);
  const AdmissionQueue::Ticket short_batch(queue_, 1, [] {});
  tickets_.pop_front();
  network_.RunFor(1us);
  EXPECT_TRUE(short_batch.IsAdmitted());
}

}  // namespace
}  // namespace stripecache
