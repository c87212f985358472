#include "net/tls/ciphertext_buffer.h"

#include <array>
#include <atomic>

namespace stripecache {

// Only the pages that a call has used are resident.
struct alignas(4 * kKiB) CiphertextBuffer::Storage {
  std::array<char, kSizeBytes> bytes;
};

namespace {

struct alignas(64) Slot {
  std::atomic<CiphertextBuffer::Storage*> storage = nullptr;
};

constinit std::array<Slot, 32> slots;
constinit thread_local size_t slot_index = 0;

// Starts at the slot that this thread used last, and remembers the one for which `use` succeeds.
template <typename Function>
bool FindSlot(const Function& use) {
  for (size_t count = 0; count < slots.size(); ++count) {
    if (use(slots[slot_index].storage)) return true;
    slot_index = (slot_index + 1) % slots.size();
  }
  return false;
}

}  // namespace

CiphertextBuffer::CiphertextBuffer() {
  const auto take = [this](std::atomic<Storage*>& slot) {
    return slot != nullptr && (storage_ = slot.exchange(nullptr)) != nullptr;
  };
  if (!FindSlot(take)) storage_ = new Storage;
}

CiphertextBuffer::~CiphertextBuffer() {
  const auto put = [this](std::atomic<Storage*>& slot) {
    Storage* expected = nullptr;
    return slot.compare_exchange_strong(expected, storage_);
  };
  if (!FindSlot(put)) delete storage_;
}

std::span<char> CiphertextBuffer::GetBytes() const { return storage_->bytes; }

}  // namespace stripecache
