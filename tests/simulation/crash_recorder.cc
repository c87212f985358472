#include "simulation/crash_recorder.h"

#include <ucontext.h>

#include <atomic>
#include <csignal>
#include <map>

#include "node/reload/crash_state.h"
#include "node/reload/crash_state_writer.h"
#include "node/store/object_store.h"

namespace stripecache {
namespace {

struct CopiedMemory final : PreviousMemory {
  std::map<uint64_t, std::string> regions;  // By address.

  bool ReadBytes(std::span<const AddressRange> ranges, MutableByteSpan destination) override {
    for (const AddressRange& range : ranges) {
      const auto& [address, bytes] = *std::prev(regions.upper_bound(range.address));
      std::ranges::copy(AsBytes(bytes).subspan(range.address - address, range.size_bytes),
                        destination.begin());
      destination = destination.subspan(range.size_bytes);
    }
    return true;
  }
  void FreeRegion(AddressRange /*region*/) override {}
  bool HasFailed() const override { return false; }
};

class CrashRecorder {
 public:
  explicit CrashRecorder(Node& node)
      : node_(node), pool_(*node.GetContext().store.GetMemory().GetPool()) {
    states_.reserve(256 * kMiB);
    for (std::string* buffer : {&section_, &torn_bytes_, &writer_buffer_}) buffer->reserve(kMiB);
  }

  // Does not allocate, because it may interrupt the allocator.
  void RecordState() {
    const UndoLog& undo_log = pool_.GetUndoLog();
    torn_bytes_.clear();
    for (const ByteSpan range : undo_log.GetActiveRanges()) AppendBytes(torn_bytes_, range);

    const size_t start = states_.size();
    AppendSection([&](const InventoryWriter& writer) { node_.WriteInventory(writer); });
    AppendSection([&](const InventoryWriter& writer) {
      if (node_.HasCrashState() && node_.HasIntactRecords())
        node_.WriteCrashState(CrashStateWriter(writer, writer_buffer_));
    });
    AppendSection([&](const InventoryWriter& writer) {
      writer.WriteRegions(pool_);
      for (const Arena* arena : pool_.GetArenas()) {
        const ArenaLayout layout = arena->GetLayout();
        for (uint64_t index = 0; index < layout.region_count; ++index) {
          const Extent region(index * layout.region_bytes, layout.region_bytes);
          writer.WriteValues(layout.base_address + region.GetOffset());
          writer.WriteList(arena->GetBytes(region));
        }
      }
    });
    const std::string_view state = std::string_view(states_).substr(start);
    if (state == latest_state_) {
      states_.resize(start);
    } else {
      latest_state_ = state;
    }

    const std::byte* torn_byte = AsBytes(torn_bytes_).data();
    for (const MutableByteSpan range : undo_log.GetActiveRanges())
      torn_byte = std::ranges::copy_n(torn_byte, std::ssize(range), range.begin()).in;
  }

  std::vector<Predecessor> DecodeStates() const {
    std::vector<Predecessor> predecessors;
    for (ByteReader reader(states_); reader.GetRemainingSize() > 0;) {
      Predecessor& predecessor = predecessors.emplace_back();
      std::string crash_state;
      std::string memory_section;
      CHECK(reader.ReadFields(predecessor.inventory, crash_state, memory_section));
      if (Result<CrashSnapshot> decoded = DecodeCrashState(crash_state); decoded.IsOk()) {
        predecessor.snapshot = std::move(decoded->snapshot);
        predecessor.record_checksums = std::move(decoded->record_checksums);
      }
      const auto memory = std::make_shared<CopiedMemory>();
      predecessor.sources.push_back({memory});
      ByteReader memory_reader(memory_section);
      CHECK(memory_reader.ReadFields(predecessor.sources[0].regions));
      for (uint64_t address = 0; memory_reader.ReadFields(address);)
        CHECK(memory_reader.ReadFields(memory->regions[address]));
    }
    return predecessors;
  }

 private:
  static void AppendBytes(std::string& buffer, ByteSpan bytes) {
    CHECK(buffer.size() + bytes.size() <= buffer.capacity());
    buffer += AsText(bytes);
  }
  void AppendSection(absl::FunctionRef<void(const InventoryWriter&)> write_contents) {
    section_.clear();
    write_contents(InventoryWriter([&](ByteSpan bytes) { AppendBytes(section_, bytes); }));
    InventoryWriter([&](ByteSpan bytes) { AppendBytes(states_, bytes); }).WriteList(section_);
  }

  const Node& node_;
  MemoryPool& pool_;
  std::string states_;
  std::string_view latest_state_;
  std::string section_;
  std::string torn_bytes_;
  std::string writer_buffer_;
};

std::atomic<CrashRecorder*> active_recorder;  // NOLINT(*non-const-global-variables)

// While there is an active_recorder, makes the next instruction raise SIGTRAP again.
void HandleTrap(int /*signal_number*/, siginfo_t* /*info*/, [[maybe_unused]] void* context) {
  CrashRecorder* recorder = active_recorder;
  if (recorder != nullptr) recorder->RecordState();
#ifdef __x86_64__
  constexpr greg_t kTrapFlag = 0x100;
  greg_t& flags = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_EFL];
  flags = recorder != nullptr ? flags | kTrapFlag : flags & ~kTrapFlag;
#endif
}

}  // namespace

std::vector<Predecessor> RecordCrashStates(Node& node, absl::FunctionRef<void()> operation) {
  CrashRecorder recorder(node);
  const auto set_recorder = [](CrashRecorder* value) {
    active_recorder = value;
    if (kCanTraceInstructions) raise(SIGTRAP);
  };
  struct sigaction action {};
  action.sa_sigaction = HandleTrap;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGTRAP, &action, nullptr);
  recorder.RecordState();
  set_recorder(&recorder);
  operation();
  set_recorder(nullptr);
  recorder.RecordState();
  std::signal(SIGTRAP, SIG_DFL);
  return recorder.DecodeStates();
}

}  // namespace stripecache
