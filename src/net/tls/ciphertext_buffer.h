// The buffer that holds the ciphertext of one read or write.
#pragma once

#include <span>

#include "common/bytes.h"

namespace stripecache {

// Borrows from a process-wide pool. A buffer for each thread would multiply with a gateway's
// connections. A thread gets its previous buffer if that is free, so it stays in the core's cache.
class CiphertextBuffer {
 public:
  static constexpr size_t kSizeBytes = 288 * kKiB;

  CiphertextBuffer();
  CiphertextBuffer(const CiphertextBuffer&) = delete;
  CiphertextBuffer& operator=(const CiphertextBuffer&) = delete;
  ~CiphertextBuffer();

  std::span<char> GetBytes() const;

  struct Storage;

 private:
  Storage* storage_ = nullptr;
};

}  // namespace stripecache
