#include "local_cluster/port_reservation.h"

#include <gtest/gtest.h>

#include <set>

namespace stripecache {
namespace {

TEST(PortReservationTest, SimultaneousReservationsAreDisjoint) {
  constexpr size_t kReservationCount = 100;
  constexpr size_t kPortCount = 20;
  std::vector<PortReservation> reservations;
  std::set<uint16_t> ports;
  while (reservations.size() < kReservationCount) {
    reservations.push_back(*ReservePorts(kPortCount));
    ports.insert(reservations.back().ports.begin(), reservations.back().ports.end());
  }
  EXPECT_EQ(ports.size(), kReservationCount * kPortCount);
}

}  // namespace
}  // namespace stripecache
