#include "net/connection/staging_buffer.h"

#include "net/loopback_test_fixture.h"

namespace stripecache {
namespace {

TEST(StagingBufferTest, NonTemporalCopyWritesExactlyItsRangeAtEveryAlignment) {
  for (size_t size = 0; size < 200; ++size) {
    const std::string source = MakeRandomBytes(size);
    for (size_t offset = 0; offset < 64; ++offset) {
      std::string destination(300, '-');
      const std::string expected = std::string(destination).replace(offset, size, source);
      CopyNonTemporal(AsBytes(source), &std::as_writable_bytes(std::span(destination))[offset]);
      ASSERT_EQ(destination, expected) << "size " << size << ", offset " << offset;
    }
  }
}

}  // namespace
}  // namespace stripecache
