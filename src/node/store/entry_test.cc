#include "node/store/entry.h"

#include <gtest/gtest.h>

namespace stripecache {
namespace {

std::string SerializeEveryField(const Entry& entry) {
  const EntryHeader& header = entry.header;
  ByteWriter writer;
  writer.WriteFields(header.version, header.kind, header.stripe, header.expiry, header.chunk_index,
                     header.discard_count, header.history, header.access_time_seconds,
                     entry.extension, entry.chunk.block_checksums);
  for (const Extent extent : entry.chunk.extents) writer.WriteFields(extent);
  return writer.TakeBytes();
}

TEST(EntryTest, RoundTripsEveryFieldAndExtension) {
  const Entry value{{{7, UINT64_MAX, 9},
                     RecordKind::kValue,
                     {StripeId{5}, kGiB, 10, 3, 77},
                     3000,
                     5s,
                     12,
                     {3, 255, true},
                     99,
                     2},
                    "",
                    {{{8, 100}, {4096, kHugePageBytes}}, {1, 2, 3}}};
  const Entry tombstone{{{0, 1, 2, true}, RecordKind::kLost}};
  for (Entry entry : {value, tombstone}) {
    for (const std::string& extension :
         {std::string(), std::string("\0a\0b\0\0", 6), std::string(kMaxExtensionBytes, '\0'),
          std::string(kMaxExtensionBytes, 'x')}) {
      entry.extension = extension;
      EXPECT_EQ(SerializeEveryField(DecodeEntry(EncodeEntry(entry))), SerializeEveryField(entry));
    }
  }
}

}  // namespace
}  // namespace stripecache
