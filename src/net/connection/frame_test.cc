#include "net/connection/frame.h"

#include "net/loopback_test_fixture.h"

namespace stripecache {
namespace {

TEST(FrameParserTest, ResultDoesNotDependOnHowTheInputIsSplit) {
  const std::map<uint64_t, std::string> expected = {
      {1, "12345678body"}, {2, MakeRandomBytes(100)}, {3, ""}, {4, "x"}};
  const std::string stream = EncodeFrame(FrameKind::kMessage, 1, expected.at(1)) +
                             EncodeFrame(FrameKind::kData, 2, expected.at(2)) +
                             EncodeFrame(FrameKind::kCancel, 3) +
                             EncodeFrame(FrameKind::kData, 4, expected.at(4));
  for (size_t step = 1; step <= stream.size(); ++step) {
    FrameParser parser;
    std::string buffer;
    std::map<uint64_t, std::string> bodies;
    for (size_t offset = 0; offset < stream.size(); offset += step) {
      std::string_view input = buffer.append(stream, offset, step);
      while (const std::optional<Frame> frame = *parser.ParseFrame(input, kKiB)) {
        bodies[frame->header.id] += frame->body;
      }
      buffer = std::string(input);
    }
    EXPECT_EQ(bodies, expected) << "step " << step;
    EXPECT_EQ(buffer, "");
  }
}

TEST(FrameParserTest, RejectsOversizedFrameFromItsHeaderAlone) {
  for (const FrameKind kind : {FrameKind::kHello, FrameKind::kMessage, FrameKind::kData}) {
    std::string header;
    AppendFrameHeader(header, {.kind = kind, .body_size = UINT32_MAX});
    std::string_view input = header;
    EXPECT_THAT(FrameParser().ParseFrame(input, kMaxMessageBodyBytes).GetStatus(),
                IsError(StatusCode::kCorrupt, "body_size 4294967295"));
  }
}

}  // namespace
}  // namespace stripecache
