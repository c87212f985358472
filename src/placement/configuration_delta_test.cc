#include "placement/configuration_delta.h"

#include <gtest/gtest.h>

#include <random>

namespace stripecache {
namespace {

class ConfigurationDeltaTest : public ::testing::Test {
 protected:
  Slot CreateSlot(const Epoch& join_epoch) {
    return {{IncarnationId{random_() | 1}, {.port = static_cast<uint16_t>(random_())}}, join_epoch};
  }

  GroupConfiguration CreateConfiguration() {
    GroupConfiguration configuration{.group = 4095, .epoch = {2, random_() / 2}};
    configuration.current.quorum_size = 10;
    while (configuration.current.slots.size() < kMaxSlotCount)
      configuration.current.slots.push_back(CreateSlot(configuration.epoch));
    return configuration;
  }

  // Replaces, removes or adds a few slots.
  MemberSet ChangeMembers(MemberSet set, const Epoch& epoch) {
    for (size_t count = random_() % 4; count > 0; --count) {
      const size_t index = random_() % kMaxSlotCount;
      if (index >= set.slots.size()) {
        set.slots.push_back(CreateSlot(epoch));
      } else if (random_() % 2 == 0 && set.slots.size() > 7) {
        set.slots.erase(set.slots.begin() + static_cast<int>(index));
      } else {
        set.slots[index] = CreateSlot(epoch);
      }
    }
    set.quorum_size = set.slots.size() / 2 + 1;
    set.zones = random_() % 2 == 0 ? ZoneLayout() : ZoneLayout{kMaxSlotCount, 7, random_() % 2};
    return set;
  }

  static ConfigurationDelta Transmit(const ConfigurationDelta& delta) {
    return *Deserialize<ConfigurationDelta>(Serialize(delta));
  }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): Repeatable.
};

TEST_F(ConfigurationDeltaTest, ReproducesEachConfigurationOfARandomHistory) {
  GroupConfiguration base = CreateConfiguration();
  for (int step = 0; step < 2000; ++step) {
    GroupConfiguration next = base;
    next.epoch = {base.epoch.configuration_number + 1 + random_() % 2 * (1ULL << 40),
                  random_() % 4 == 0 ? random_() / 2 : base.epoch.term, 1};
    next.generation += random_() % 8 == 0 ? random_() : 0;
    if (base.next && random_() % 4 != 0) {
      next.current = *std::exchange(next.next, std::nullopt);
    } else {
      next.next = ChangeMembers(base.current, next.epoch);
    }
    next.chunk_sources.assign(random_() % 2, CreateSlot({}).member);
    ASSERT_EQ(ApplyDelta(base, Transmit(BuildDelta(base, next))), next) << step;
    ASSERT_EQ(ApplyDelta(next, Transmit(BuildDelta(next, next))), next) << step;
    ASSERT_EQ(ApplyDelta(next, Transmit(BuildDelta(base, next))), std::nullopt) << step;
    base = next;
  }
}

TEST_F(ConfigurationDeltaTest, IsAnEighthOfTheWholeConfiguration) {
  const GroupConfiguration base = CreateConfiguration();
  GroupConfiguration joint = base;
  joint.epoch = {3, base.epoch.term, 1};
  joint.next = base.current;
  joint.next->slots[5] = CreateSlot(joint.epoch);
  EXPECT_LT(8 * Serialize(BuildDelta(base, joint)).size(),
            Serialize(ConfigurationList{{joint}}).size());
}

TEST_F(ConfigurationDeltaTest, RejectsInvalidSlots) {
  const GroupConfiguration base = CreateConfiguration();
  GroupConfiguration amended = base;
  amended.epoch.attempt = 1;
  const auto apply_change = [&](const auto& change) {
    ConfigurationDelta delta = BuildDelta(base, amended);
    change(delta.current);
    return ApplyDelta(base, Transmit(delta));
  };
  EXPECT_EQ(apply_change([](auto&) {}), amended);
  EXPECT_FALSE(apply_change([](auto& set) { set.is_based_on_next = true; }));
  EXPECT_FALSE(apply_change([](auto& set) { set.slot_count = 17; }));
  EXPECT_FALSE(apply_change([&](auto& set) { set.changed_slots = {{200, CreateSlot({})}}; }));
  EXPECT_FALSE(apply_change([&](auto& set) { set.changed_slots = {{1, base.current.slots[0]}}; }));
}

}  // namespace
}  // namespace stripecache
