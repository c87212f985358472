#include "s3/crc64_nvme.h"

#include <gtest/gtest.h>

#include <boost/crc.hpp>
#include <random>

namespace stripecache {
namespace {

TEST(Crc64NvmeTest, EqualsTheReferenceForAnySizeAndSplit) {
  std::mt19937 random(1);
  for (std::string text; text.size() < 1000; text += static_cast<char>(random())) {
    boost::crc_optimal<64, 0xAD93D23594C93659, UINT64_MAX, UINT64_MAX, true, true> reference;
    reference.process_bytes(text.data(), text.size());
    const ByteSpan bytes = AsBytes(text);
    const size_t offset = random() % (text.size() + 1);
    ASSERT_EQ(ExtendCrc64Nvme(ExtendCrc64Nvme(0, bytes.first(offset)), bytes.subspan(offset)),
              reference.checksum())
        << text.size();
  }
}

}  // namespace
}  // namespace stripecache
