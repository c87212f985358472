// Serves CountTrafficRequest. Does no work and holds no memory while nobody asks.
#pragma once

#include <list>
#include <map>
#include <string>
#include <string_view>

#include "node/node_context.h"
#include "protocol/diagnosis_messages.h"

namespace stripecache {

// Totals by name. At its size limit it drops the lighter half, so heavy names remain.
class TrafficTable {
 public:
  void AddTotals(std::string_view name, const TrafficTotals& totals);
  bool HasDroppedEntries() const { return has_dropped_entries_; }
  // Returns up to `max_count` entries, the heaviest first, and empties the table.
  std::vector<NamedTotals<TrafficTotals>> TakeEntries(size_t max_count);

 private:
  std::map<std::string, TrafficTotals, std::less<>> entries_;
  uint64_t size_bytes_ = 0;
  bool has_dropped_entries_ = false;
};

class TrafficCounter {
 public:
  explicit TrafficCounter(NodeContext& context);

  bool IsCounting() const { return !sessions_.empty(); }
  // Call these only on the first member of the key's permutation.
  void RecordRead(const ReadRequest& request, const Record& record);
  void RecordSet(std::string_view key, const Record& record);

 private:
  struct Session {
    CountTrafficRequest request;  // `further_prefixes` includes `prefix`.
    Responder<CountTrafficRequest> responder;
    TrafficTotals total;
    TrafficTable directories;
    TrafficTable keys;
    Handle timer;
  };

  Status AdmitRequest(const CountTrafficRequest& request, const Peer& peer);
  void HandleRequest(CountTrafficRequest request, Responder<CountTrafficRequest> responder);
  void AddTotals(std::string_view key, const TrafficTotals& totals);

  NodeContext& context_;
  std::list<Session> sessions_;
};

}  // namespace stripecache
