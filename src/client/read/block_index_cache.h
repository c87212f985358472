// The block indexes of the compressed values whose ranges a process read last.
#pragma once

#include <algorithm>
#include <deque>
#include <utility>
#include <vector>

#include "coding/checksum.h"
#include "common/bytes.h"

namespace stripecache {

// A stripe is immutable, so an entry never becomes stale.
class BlockIndexCache {
 public:
  // The result is empty if the index is absent, and valid until AddIndex.
  ByteSpan FindIndex(StripeId stripe_id) const {
    const auto entry = std::ranges::find(entries_, stripe_id, &Entry::first);
    return entry == entries_.end() ? ByteSpan() : entry->second;
  }

  void AddIndex(StripeId stripe_id, ByteSpan index) {
    if (!FindIndex(stripe_id).empty()) return;
    if (entries_.size() == kMaxEntryCount) entries_.pop_back();
    entries_.emplace_front(stripe_id, std::vector(index.begin(), index.end()));
  }

 private:
  using Entry = std::pair<StripeId, std::vector<std::byte>>;
  // An index has 2 KiB for 64 MiB, and at most 32 KiB.
  static constexpr size_t kMaxEntryCount = 256;

  std::deque<Entry> entries_;
};

}  // namespace stripecache
