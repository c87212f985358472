#include "traces.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <random>

namespace stripecache {
namespace {

// Counts and delays are in units of the capacity.
struct TraceShape {
  const char* name = "";
  double step_count = 60;
  // Each step gets one of this many objects, with Zipf 0.9 popularity.
  double popular_count = 0;
  // The probability in each step that a random rank passes to a new object.
  double replacement_probability = 0;
  // Every 10 capacities of steps, this many new objects are used once.
  double scan_length = 0;
  bool scans_get = false;
  bool has_varied_costs = false;
  // The probability in each step of a new object, which 1 to max_reader_count readers get later.
  double write_probability = 0;
  int max_reader_count = 1;
  double min_read_delay = 0;
  double max_read_delay = 0;
};

Trace GenerateTrace(const TraceShape& shape, uint32_t capacity, uint64_t seed) {
  Trace trace{shape.name};
  std::mt19937_64 random(seed);
  const auto draw_fraction = [&] { return std::uniform_real_distribution<>()(random); };
  const auto create_object = [&] {
    trace.objects.push_back({std::pow(64, draw_fraction()),
                             shape.has_varied_costs ? std::pow(100, draw_fraction()) : 1});
    return static_cast<uint32_t>(trace.objects.size() - 1);
  };
  std::vector<uint32_t> objects_by_rank;
  std::vector<double> weights;
  for (int rank = 1; rank <= shape.popular_count * capacity; ++rank) {
    objects_by_rank.push_back(create_object());
    weights.push_back(std::pow(rank, -0.9));
  }
  std::discrete_distribution<uint32_t> rank_distribution(weights.begin(), weights.end());
  std::multimap<double, uint32_t> reads_by_step;

  for (uint32_t step = 1; step <= shape.step_count * capacity; ++step) {
    if (!objects_by_rank.empty()) {
      trace.requests.push_back({objects_by_rank[rank_distribution(random)], true});
      if (draw_fraction() < shape.replacement_probability) {
        objects_by_rank[random() % objects_by_rank.size()] = create_object();
      }
    }
    if (step % (10 * capacity) == 5 * capacity) {
      for (int index = 0; index < shape.scan_length * capacity; ++index) {
        trace.requests.push_back({create_object(), shape.scans_get});
      }
    }
    if (draw_fraction() < shape.write_probability) {
      const uint32_t object_index = create_object();
      trace.requests.push_back({object_index, false});
      for (uint64_t count = 1 + random() % shape.max_reader_count; count > 0; --count) {
        const double delay = std::lerp(shape.min_read_delay, shape.max_read_delay, draw_fraction());
        reads_by_step.emplace(step + delay * capacity, object_index);
      }
    }
    while (!reads_by_step.empty() && reads_by_step.begin()->first <= step) {
      trace.requests.push_back({reads_by_step.begin()->second, true});
      reads_by_step.erase(reads_by_step.begin());
    }
  }
  return trace;
}

// Costly objects fill 30% of the cache and are read ten times. They are read again only after a
// cheap backfill of five times the capacity, during which a few other objects are read.
Trace GenerateBackfillTrace(uint32_t capacity, uint64_t seed) {
  Trace trace{"idle during backfill"};
  std::mt19937_64 random(seed);
  const auto set_object = [&](double cost) {
    trace.requests.push_back({static_cast<uint32_t>(trace.objects.size()), false});
    trace.objects.push_back({std::pow(64, std::uniform_real_distribution<>()(random)), cost});
  };
  const uint32_t idle_count = capacity * 3 / 10;
  const uint32_t active_count = capacity / 10;
  while (trace.objects.size() < idle_count + active_count) set_object(600);
  for (uint32_t count = 0; count < 10 * idle_count; ++count) {
    trace.requests.push_back({count % idle_count, true});
  }
  for (uint32_t count = 0; count < 5 * capacity; ++count) {
    set_object(1);
    trace.requests.push_back({idle_count + static_cast<uint32_t>(random() % active_count), true});
  }
  for (uint32_t index = 0; index < idle_count; ++index) trace.requests.push_back({index, true});
  return trace;
}

struct StageShape {
  const char* name = "";
  // Of the objects that first fill the cache: how many are read, and how often.
  double read_share = 0;
  int read_count = 0;
  // A partition is requested before it is computed, as by get_or_compute.
  bool starts_with_get = false;
  std::optional<TraceShape> history;
};

// The cache is full of small objects, or has served `history`. Each of three stages then writes
// larger partitions for 20%, 40% and 60% of the capacity, and the next one reads them all. Only
// those reads are counted.
Trace GenerateStageTrace(const StageShape& shape, uint32_t capacity, uint64_t seed) {
  Trace trace = shape.history ? GenerateTrace(*shape.history, capacity, seed) : Trace();
  trace.name = shape.name;
  for (TraceRequest& request : trace.requests) request.is_counted = false;
  std::mt19937_64 random(seed);
  const auto set_objects = [&](double capacity_share, double size_megabytes, bool is_get) {
    const size_t first = trace.objects.size();
    while (static_cast<double>(trace.objects.size() - first) * size_megabytes <
           capacity_share * capacity * kMeanObjectMegabytes) {
      trace.requests.push_back({static_cast<uint32_t>(trace.objects.size()), is_get, false});
      trace.objects.push_back({size_megabytes});
    }
    return first;
  };
  if (!shape.history) set_objects(0.99, 4, false);
  for (uint32_t index = 0; index < trace.objects.size(); ++index) {
    if (std::uniform_real_distribution<>()(random) < shape.read_share)
      trace.requests.insert(trace.requests.end(), shape.read_count, {index, true, false});
  }
  for (const double stage_number : {1, 2, 3}) {
    const size_t first = set_objects(0.2 * stage_number, 16 * stage_number, shape.starts_with_get);
    for (size_t index = first; index < trace.objects.size(); ++index)
      trace.requests.push_back({static_cast<uint32_t>(index), true, true, true});
  }
  return trace;
}

}  // namespace

std::vector<Trace> GenerateTraces(uint32_t capacity, uint64_t seed) {
  const std::vector<TraceShape> shapes = {
      {.name = "zipf, 4x capacity", .popular_count = 4},
      {.name = "zipf 4x, write scans", .popular_count = 4, .scan_length = 1},
      {.name = "zipf 4x, read scans", .popular_count = 4, .scan_length = 1, .scans_get = true},
      {.name = "zipf 2x, write scans", .popular_count = 2, .scan_length = 1},
      {.name = "zipf 16x, write scans", .popular_count = 16, .scan_length = 1},
      {.name = "zipf 1x, one scan of 5x", .step_count = 7, .popular_count = 1, .scan_length = 5},
      {.name = "zipf 4x, changing", .popular_count = 4, .replacement_probability = 0.2},
      {.name = "zipf 4x, costs 1-100", .popular_count = 4, .has_varied_costs = true},
      {.name = "changing, costs 1-100",
       .popular_count = 4,
       .replacement_probability = 0.2,
       .has_varied_costs = true},
      {.name = "1 read at 0-0.5", .step_count = 10, .write_probability = 1, .max_read_delay = 0.5},
      {.name = "1 read at 0.4",
       .step_count = 10,
       .write_probability = 1,
       .min_read_delay = 0.4,
       .max_read_delay = 0.4},
      {.name = "1-4 reads at 0-0.5",
       .step_count = 10,
       .write_probability = 1,
       .max_reader_count = 4,
       .max_read_delay = 0.5},
      {.name = "1-15 reads at 0-0.7",
       .step_count = 10,
       .write_probability = 1,
       .max_reader_count = 15,
       .max_read_delay = 0.7},
      {.name = "1-4 reads, costs 1-100",
       .step_count = 10,
       .has_varied_costs = true,
       .write_probability = 1,
       .max_reader_count = 4,
       .max_read_delay = 0.5},
      {.name = "1-15 reads, costs 1-100",
       .step_count = 10,
       .has_varied_costs = true,
       .write_probability = 1,
       .max_reader_count = 15,
       .max_read_delay = 0.7},
      {.name = "1-4 reads at 0-2",
       .step_count = 10,
       .write_probability = 1,
       .max_reader_count = 4,
       .max_read_delay = 2},
      {.name = "zipf 4x, 1 read at 0-1",
       .popular_count = 4,
       .write_probability = 0.25,
       .max_read_delay = 1},
  };
  std::vector<Trace> traces;
  traces.reserve(shapes.size());
  for (const TraceShape& shape : shapes) traces.push_back(GenerateTrace(shape, capacity, seed));
  traces.push_back(GenerateBackfillTrace(capacity, seed));
  for (const StageShape& shape : {StageShape{"stages, unread cache"},
                                  {"stages, 20% read 3x", 0.2, 3},
                                  {"stages, 60% read once", 0.6, 1},
                                  {"stages, all read once", 1, 1},
                                  {"stages, all read twice", 1, 2},
                                  {"computed stages", 0, 0, true},
                                  {"computed, 20% read 3x", 0.2, 3, true},
                                  {.name = "stages after 1 read", .history = shapes[9]},
                                  {.name = "stages after 1-4 reads", .history = shapes[11]},
                                  {.name = "stages after zipf 4x", .history = shapes[0]},
                                  {.name = "stages after zipf, 1 read", .history = shapes[16]}}) {
    traces.push_back(GenerateStageTrace(shape, capacity, seed));
  }
  return traces;
}

}  // namespace stripecache
