#include "net/connection/descriptor_store.h"

#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <future>
#include <numeric>

#include "net/loop/close_on_fork.h"
#include "net/loop/descriptor_passing.h"
#include "net/loop/worker_pool.h"

namespace stripecache {
namespace {

// Each takes a thread and one descriptor of the host program.
constexpr size_t kMaxTableCount = 8;
constexpr int64_t kMaxSlotCount = 16384;
constexpr Duration kRetryInterval = 1s;

// A request is one of these and the indexes of its slots, all as uint16_t. kAdd has a descriptor.
// Only kDuplicate has a reply, which is the request without the slots that are empty.
enum Command : uint16_t { kAdd, kDuplicate, kRemove };
using Words = std::vector<uint16_t>;

bool SendWords(int channel, const Words& words, std::span<const int> descriptors = {}) {
  return SendDescriptors(channel, std::as_bytes(std::span(words)), descriptors);
}

// Returns false once the channel is closed.
bool ReceiveWords(int channel, Words& words, std::vector<int>& descriptors) {
  words.resize(1 + kMaxPassedDescriptorCount);
  words.resize(ReceiveDescriptors(channel, std::as_writable_bytes(std::span(words)), descriptors) /
               sizeof(uint16_t));
  return !words.empty();
}

// Runs on a thread whose table has only `channel`. It must not log, since 2 may be a socket.
void ServeTable(int channel, size_t slot_count) {
  std::vector<int> slots(slot_count, -1);
  Words words;
  std::vector<int> descriptors;
  while (ReceiveWords(channel, words, descriptors)) {
    if (words[0] == kAdd) {
      slots[words[1]] = descriptors.empty() ? -1 : descriptors[0];
    } else if (words[0] == kRemove) {
      syscall(SYS_close, std::exchange(slots[words[1]], -1));
    } else {
      words.erase(std::remove_if(words.begin() + 1, words.end(),
                                 [&](uint16_t index) { return slots[index] < 0; }),
                  words.end());
      for (const uint16_t index : std::span(words).subspan(1)) descriptors.push_back(slots[index]);
      // The kernel limits the descriptors that one user has in transit. The end of this thread
      // would also end the caller's wait.
      if (!SendWords(channel, words, descriptors) && !SendWords(channel, words)) return;
    }
  }
}

}  // namespace

struct DescriptorStore::Table {
  explicit Table(FileDescriptor descriptor) : channel(std::move(descriptor)) {}
  // A starting child process may have a duplicate.
  ~Table() { shutdown(channel.Get(), SHUT_RDWR); }

  CloseOnForkDescriptor channel;
  Words free_indexes;
};

DescriptorStore::DescriptorStore() = default;
DescriptorStore::~DescriptorStore() = default;

bool DescriptorStore::AddTable() {
  const TimePoint now = std::chrono::steady_clock::now();
  if (tables_.size() == kMaxTableCount || now < retry_time_) return false;
  retry_time_ = now + kRetryInterval;
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) return false;
  auto table = std::make_unique<Table>(FileDescriptor(ends[0]));
  const CloseOnForkDescriptor thread_end{FileDescriptor(ends[1])};
  table->free_indexes.resize(std::min(sysconf(_SC_OPEN_MAX) - 1, kMaxSlotCount));
  std::iota(table->free_indexes.rbegin(), table->free_indexes.rend(), 0);

  const auto has_own_table = std::make_shared<std::promise<bool>>();
  std::future<bool> is_ready = has_own_table->get_future();
  const auto run_thread = [has_own_table, channel = ends[1], count = table->free_indexes.size()] {
    // Record locks belong to a table, so closing the copies
    // releases none of the host program's.
    const bool is_unshared = syscall(SYS_close_range, channel + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0;
    if (is_unshared && channel > 0) syscall(SYS_close_range, 0, channel - 1, 0);
    has_own_table->set_value(is_unshared);
    if (is_unshared) ServeTable(channel, count);
  };
  if (!StartLibraryThread("stripecache-net", run_thread).IsOk() || !is_ready.get()) return false;
  tables_.push_back(std::move(table));
  retry_time_ = {};
  return true;
}

std::optional<DescriptorStore::Slot> DescriptorStore::Add(int descriptor) {
  const std::lock_guard lock(mutex_);
  uint16_t table_index = 0;
  while (table_index < tables_.size() && tables_[table_index]->free_indexes.empty()) ++table_index;
  if (table_index == tables_.size() && !AddTable()) return std::nullopt;
  Table& table = *tables_[table_index];
  const Slot slot{table_index, table.free_indexes.back()};
  if (!SendWords(table.channel.Get(), {kAdd, slot.index}, {&descriptor, 1})) return std::nullopt;
  table.free_indexes.pop_back();
  return slot;
}

std::vector<FileDescriptor> DescriptorStore::Duplicate(std::span<const Slot> slots) {
  const std::lock_guard lock(mutex_);
  std::vector<FileDescriptor> duplicates(slots.size());
  std::vector<int> descriptors;
  for (size_t offset = 0; offset < slots.size(); offset += kMaxPassedDescriptorCount) {
    const auto batch =
        slots.subspan(offset, std::min(slots.size() - offset, kMaxPassedDescriptorCount));
    std::vector<Words> messages(tables_.size(), {kDuplicate});
    for (const Slot slot : batch) messages[slot.table_index].push_back(slot.index);
    for (size_t table_index = 0; table_index < tables_.size(); ++table_index) {
      Words& words = messages[table_index];
      if (words.size() == 1 || !SendWords(tables_[table_index]->channel.Get(), words))
        words.clear();
    }
    for (size_t table_index = 0; table_index < tables_.size(); ++table_index) {
      Words& words = messages[table_index];
      if (words.empty() || !ReceiveWords(tables_[table_index]->channel.Get(), words, descriptors))
        continue;
      for (size_t index = 0, count = 0; index < batch.size() && count < descriptors.size();
           ++index) {
        if (batch[index].table_index == table_index && batch[index].index == words[1 + count])
          duplicates[offset + index] = FileDescriptor(descriptors[count++]);
      }
    }
  }
  return duplicates;
}

void DescriptorStore::Remove(Slot slot) {
  const std::lock_guard lock(mutex_);
  Table& table = *tables_[slot.table_index];
  if (SendWords(table.channel.Get(), {kRemove, slot.index}))
    table.free_indexes.push_back(slot.index);
}

}  // namespace stripecache
