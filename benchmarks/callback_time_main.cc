// Measures the CPU time of every callback of a simulated cluster whose first node is full.
// See docs/internals/memory.md.
#include <algorithm>
#include <cmath>
#include <ctime>

#include "cli/command.h"
#include "client/listing/list_operation.h"
#include "client/write/bulk_delete_operation.h"
#include "protocol/control_messages.h"
#include "simulation/simulated_cluster.h"

namespace stripecache {
namespace {

constexpr Duration kTimeToLive = 20min;

struct BenchmarkOptions {
  uint64_t memory_bytes = 1'000'000'000;
  uint64_t min_chunk_bytes = 64;
  uint64_t max_chunk_bytes = 256;
  uint32_t node_count = 4;
  uint32_t group_count = 8;
};

Duration ReadThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

struct CallbackTimes {
  uint64_t count = 0;
  uint64_t count_over_2_ms = 0;
  uint64_t count_over_5_ms = 0;
  Duration longest{0};

  void AddTime(Duration time) {
    ++count;
    count_over_2_ms += time > 2ms ? 1 : 0;
    count_over_5_ms += time > 5ms ? 1 : 0;
    longest = std::max(longest, time);
  }
  std::string FormatSummary() const {
    return fmt::format("{} callbacks, {} over 2 ms, {} over 5 ms, longest {:.2f} ms", count,
                       count_over_2_ms, count_over_5_ms, 1000 * ToSeconds(longest));
  }
};

class CallbackBenchmark {
 public:
  explicit CallbackBenchmark(const BenchmarkOptions& options)
      : options_(options),
        cluster_({.node_count = options.node_count,
                  .parameters = {.group_count = options.group_count, .parity_chunk_count = 1},
                  // A node that measures its process also trims the heap.
                  .node = {.memory_bytes = options.memory_bytes,
                           .storage = {.read_resident_bytes = [] { return 0; }}},
                  .controller = {.max_slot_count = options.node_count}}) {}

  void RunPhases() {
    // A real node runs tasks on other threads.
    network_.SetTaskListener([this] { start_time_ = ReadThreadCpuTime(); });
    network_.RunFor(10s);
    FillNode();
    const TimePoint expiry_time = network_.GetTime() + kTimeToLive;
    network_.RunFor(3s);  // Makes the chunks resident, which FillNode does not write.
    fmt::print("The node has {} keys.\n", node_.node->GetStatistics().record_count);
    MeasurePhase("eviction", [&] { WriteObjects(); });
    MeasurePhase("prefix deletion", [&] {
      const auto listing = RunOperation<EntryListOperation>(ListOptions{"deleted/"});
      std::vector<std::string> keys(listing.entries.size());
      std::ranges::transform(listing.entries, keys.begin(), &ListEntry::key);
      RunOperation<BulkDeleteOperation>(std::move(keys));
    });
    // Destroying the node would fill the heap, which all nodes share here, with free blocks.
    killed_node_ = std::move(cluster_.GetNodes()[1].node);
    MeasurePhase("repair", [&] { cluster_.RestartNode(cluster_.GetNodes()[1]); });
    MeasurePhase("mass expiry", [&] { RunFor(expiry_time - network_.GetTime()); });
    MeasurePhase("drain", [&] {
      cluster_.AddNode();
      const Address controller = cluster_.GetControllers()[0].process->GetAddress();
      CHECK(client_.process.CallAndWait(controller, DrainRequest{{node_.id}}).status.IsOk());
    });
    // The whole drain would need the memory of a second full node.
    MeasurePhase("end of drain", [&] {
      for (GroupIndex group = 0; group < options_.group_count; ++group) {
        node_.GetStore().DropGroup(group);
      }
    });
  }

 private:
  uint64_t DrawChunkSize() {
    const double ratio = static_cast<double>(options_.max_chunk_bytes) /
                         static_cast<double>(options_.min_chunk_bytes);
    const double exponent = static_cast<double>(network_.DrawInteger(0, 1000)) / 1000;
    return std::llround(static_cast<double>(options_.min_chunk_bytes) * std::pow(ratio, exponent));
  }

  // Stores stripes of one chunk, so that the other nodes need memory only for the records. A
  // quarter will expire, and a sixteenth will be deleted.
  void FillNode() {
    ObjectStore& store = node_.GetStore();
    for (uint64_t counter = 1; store.GetMemory().GetDeficit() == 0; ++counter) {
      const bool expires = counter % 4 == 0;
      const std::string key = fmt::format("{}/{}",
                                          expires             ? "expiring"
                                          : counter % 16 == 1 ? "deleted"
                                                              : "kept",
                                          counter);
      const GroupIndex group = cluster_.GetGroup(key);
      const MemberSet& members = node_.GetGroups().GetConfiguration(group)->current;
      if (GetPermutedPosition(key, *FindSlotNumber(members, node_.member)) != 0) continue;
      Record record{{store.GetVersions(group).clock.generation, counter},
                    RecordKind::kValue,
                    {StripeId{counter}, DrawChunkSize(), 1}};
      if (expires) record.time_to_live = kTimeToLive;
      const ChunkId id{record.stripe.id};
      const auto buffer = *store.GetMemory().AllocateChunk(record.stripe.GetChunkSize());
      buffer->block_checksums = ComputeBlockChecksums(id, AsConstSegments(buffer->segments));
      record.stripe.checksum = ExtendObjectChecksum(0, buffer->block_checksums);
      CHECK(store.GetChunkStore().InsertChunk(group, key, record.version, id, buffer).IsOk());
      for (const SimulatedNode& node : cluster_.GetNodes()) {
        CHECK(node.GetStore().MergeRecord(group, key, record).IsOk());
        node.GetStore().RaiseVersions(group, {.clock = record.version});
      }
    }
  }

  // Writes 2% of the node's memory in objects like the stored ones, and then three of 64 MiB.
  void WriteObjects() {
    const std::string bytes(64 * kMiB, 'x');
    const auto write_object = [&](uint64_t size_bytes) {
      RunOperation<WriteOperation>(Write{fmt::format("new/{}", network_.GetEventCount()),
                                         Segments(1, AsBytes(bytes).first(size_bytes))});
    };
    for (uint64_t written_bytes = 0; written_bytes < options_.memory_bytes / 50;) {
      const uint64_t chunk_bytes = DrawChunkSize();
      write_object(std::min(bytes.size(), (options_.node_count - 1) * chunk_bytes));
      written_bytes += chunk_bytes + kObjectOverheadBytes;
    }
    for (int count = 0; count < 3; ++count) write_object(bytes.size());
  }

  template <typename OperationType>
  auto RunOperation(auto argument)
      -> std::decay_t<decltype(*std::declval<OperationType&>().TakeOutcome())> {
    OperationType operation(client_.GetContext(), std::move(argument));
    operation.Start();
    RunUntil([&] { return operation.IsDone(); }, 1h);
    auto outcome = operation.TakeOutcome();
    CHECK(outcome.IsOk(), "{}", outcome.GetStatus().GetMessage());
    return *std::move(outcome);
  }

  void RunFor(Duration duration) {
    RunUntil([] { return false; }, duration);
  }

  void RunUntil(absl::FunctionRef<bool()> condition, Duration timeout) {
    start_time_ = ReadThreadCpuTime();
    network_.RunUntil(
        [&] {
          const Duration now = ReadThreadCpuTime();
          const Duration time = now - std::exchange(start_time_, now);
          const SimulatedProcess* process = network_.GetLastEventTarget();
          if (process == node_.process) {
            times_.AddTime(time);
            // Runs are deterministic, so an event that is slow in only one of them was interrupted.
            if (time > 5ms)
              fmt::print("  event {} took {:.2f} ms\n", network_.GetEventCount(),
                         1000 * ToSeconds(time));
          } else if (process != &client_.process) {
            other_times_.AddTime(time);
          }
          return condition();
        },
        timeout);
  }

  // Includes the background work of the next 30 s.
  void MeasurePhase(std::string_view name, absl::FunctionRef<void()> start_phase) {
    times_ = other_times_ = {};
    start_phase();
    RunFor(30s);
    const NodeStatistics statistics = node_.node->GetStatistics();
    fmt::print("{}: {}; then {} keys in {:.2f} GB\n  other daemons: {}\n", name,
               times_.FormatSummary(), statistics.record_count,
               static_cast<double>(statistics.used_bytes) / 1e9, other_times_.FormatSummary());
    std::fflush(stdout);
  }

  const BenchmarkOptions options_;
  SimulatedCluster cluster_;
  std::unique_ptr<Node> killed_node_;
  SimulatedNetwork& network_ = cluster_.GetNetwork();
  SimulatedNode& node_ = cluster_.GetNodes()[0];
  SimulatedClient& client_ = cluster_.AddClient();
  CallbackTimes times_;
  CallbackTimes other_times_;
  Duration start_time_{0};  // Of the current callback.
};

void AddRunCommand(Command& program) {
  Command command = program.AddSubcommand("run", "Fill a node and time every callback");
  const auto options = std::make_shared<BenchmarkOptions>();
  command.AddSizeOption("--memory", &options->memory_bytes, "Memory of each node");
  command.AddSizeOption("--min-chunk-size", &options->min_chunk_bytes, "Sizes are log-uniform");
  command.AddSizeOption("--max-chunk-size", &options->max_chunk_bytes, "The largest size");
  command.AddOption("--nodes", &options->node_count, "Members of each group");
  command.AddOption("--groups", &options->group_count, "Groups of each node");
  command.SetAction([options] {
    spdlog::set_level(spdlog::level::off);
    CallbackBenchmark(*options).RunPhases();
    return Status();
  });
}

}  // namespace
}  // namespace stripecache

int main(int argument_count, char** arguments) {
  return stripecache::RunProgram(argument_count, arguments, stripecache::AddRunCommand);
}
