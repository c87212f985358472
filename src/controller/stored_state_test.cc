#include "controller/stored_state.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace stripecache {
namespace {

// MakeState in format version 1. Every later release must be able to read it.
constexpr std::string_view kVersion1Fixture =
    "c3RyaXBlY2FjaGUgc3RhdGUKAQAAAFn9e/"
    "r1DJAB1QEAAAcAAAADAAAAAwAAAAIAAABuMQEAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAEAAQAAAHLoAwAAAAAAAAABAAIA"
    "AABuMgIAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAIAAQAAAHLoAwAAAAAAAAAAAQIAAABuMwMAAAAAAAAAAAAAAAAAAAAAAA"
    "AAAAAAAAMAAQAAAHLoAwAAAAAAAAAAAAE0AQAACQAAAAAAAAABAAAAAQABAAABAAAAAAAAAAAAAAAAAAAAAAAAAOgcAwAA"
    "AAIAAABuMQEAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAEAAQAAAHLoAwAAAAAAAAACAAAAbjICAAAAAAAAAAAAAAAAAAAAAA"
    "AAAAAAAAACAAEAAABy6AMAAAAAAAAAAgAAAG4zAwAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAwABAAAAcugDAAAAAAAAAAMA"
    "AAABAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAABAAIAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAIAAwAAAAAAAAAAAAAAAAAAAA"
    "AAAAAAAAAAAwABAAAAAwAAAAAAAAAHAAAAAwAAAAEAAAARAAAAAAAFAAAAAQEBAQAAAQEBAAI=";

StoredState MakeState() {
  StoredState state{.term = 0x300000007, .map = ClusterMap{{ClusterId{9}, 1, 1, 256}}};
  const Epoch epoch{3, state.term, 1};
  std::vector<Slot> slots;
  for (uint16_t index = 1; index <= 3; ++index) {
    const Member member{IncarnationId{index}, {.port = index}};
    state.map->nodes.push_back({fmt::format("n{}", index), member, "r", 1000, NodeState::kUp});
    state.nodes.push_back({state.map->nodes.back(), index == 1, index == 2});
    slots.push_back({member, epoch});
  }
  state.map->controllers = {Address{.port = 7400}};
  state.map->groups = {{0, epoch, 5, {{slots[0]}, 1}, {{{slots[1]}, 1}}, {slots[2].member}}};
  return state;
}

TEST(StoredStateTest, ReadsTheStateOfTheFirstRelease) {
  const StoredState expected = MakeState();
  std::string bytes;
  ASSERT_TRUE(absl::Base64Unescape(std::string(kVersion1Fixture), &bytes));
  const Result<StoredState> state = DecodeStoredState(bytes);
  ASSERT_TRUE(state.IsOk());
  EXPECT_EQ(state->term, expected.term);
  EXPECT_EQ(state->nodes, expected.nodes);
  EXPECT_EQ(state->map.value().parameters, expected.map->parameters);
  EXPECT_EQ(state->map->groups, expected.map->groups);
  EXPECT_EQ(state->map->feature_level, FeatureLevel::kLevel1);
  EXPECT_EQ(EncodeStoredState(*state), EncodeStoredState(expected));
}

TEST(StoredStateTest, KeepsTheFeatureLevel) {
  StoredState state = MakeState();
  state.map->feature_level = FeatureLevel::kLevel2;
  EXPECT_EQ(DecodeStoredState(EncodeStoredState(state))->map->feature_level, FeatureLevel::kLevel2);
}

TEST(StoredStateTest, RejectsEveryTruncationAndEveryChangedByte) {
  const std::string bytes = EncodeStoredState(MakeState());
  for (size_t offset = 1; offset < bytes.size(); ++offset) {
    EXPECT_EQ(DecodeStoredState(bytes.substr(0, offset)).GetCode(), StatusCode::kCorrupt);
    std::string changed = bytes;
    ++changed[offset];
    EXPECT_FALSE(DecodeStoredState(changed).IsOk()) << offset;
  }
}

TEST(StoredStateTest, NamesALaterFormatVersion) {
  std::string bytes = EncodeStoredState({});
  bytes[bytes.find('\n') + 1] = 2;
  EXPECT_THAT(DecodeStoredState(bytes).GetStatus().GetMessage(),
              ::testing::HasSubstr("format version 2"));
}

}  // namespace
}  // namespace stripecache
