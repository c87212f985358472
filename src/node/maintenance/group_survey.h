// Compares a group's records with the chunks that its nodes hold, and plans the repairs.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "node/maintenance/page_scan.h"
#include "node/maintenance/stripe_plan.h"
#include "node/membership/group_calls.h"
#include "node/store/object_store.h"

namespace stripecache {

// A member or chunk source of the surveyed group.
struct SurveyedNode {
  Member member;
  // Inputs, which the survey lowers if the node stops answering or voting.
  bool is_reachable = true;
  HolderState state = HolderState::kVoter;
  uint64_t free_bytes = UINT64_MAX;  // The survey subtracts the chunks that it assigns.
  uint64_t evictable_bytes = 0;      // See ProbeReply. The survey subtracts likewise.
  bool is_dead = false;              // See IsHolderDead. The survey sets it.
  bool lists_unneeded_chunks = false;
  bool has_failed_reads = false;  // See ProbeReply.
  ZoneIndex zone = 0;             // See Holding. The survey sets it.

  RepairNotice work;  // Without a header. Has the most urgent tasks, in no order.
  // Whether the node holds, or may hold if it is unreachable, a referenced chunk that no voter has.
  bool is_needed = false;
  // If lists_unneeded_chunks: some of its chunks that a voter has too, or that no record names.
  // Without headers.
  std::vector<FreeSourceChunksNotice> unneeded_chunks;
};

// A stripe with fewer than k reachable chunks.
struct UnreadableStripe {
  std::string key;
  Version version;
  std::vector<int> held_indexes;  // By position.

  auto operator<=>(const UnreadableStripe&) const = default;
};

struct SurveyResult {
  RedundancySummary summary;
  Duration move_cost{0};            // The GetRepairCost of the copies for healthy stripes.
  bool has_task_with_room = false;  // Whether some task fits into its node's free memory.
  std::vector<SurveyedNode> nodes;
  std::vector<UnreadableStripe> unreadable_stripes;  // Sorted. At most one page.
};

// Whether the map has no live node at the address of `holder`, which could serve its chunks.
bool IsHolderDead(const GroupTable& groups, const Member& holder);

// Answers an InventoryRequest whose receiver has been checked.
InventoryReply ListInventory(const NodeContext& context, const InventoryRequest& request);

// Requires: the node is a chunk source in the epoch of `notice`.
void FreeSourceChunks(NodeContext& context, const FreeSourceChunksNotice& notice);

// Changes nothing on any node. Memory is bounded by the page size and the limit on assigned tasks.
class GroupSurvey {
 public:
  struct Options {
    Duration call_timeout{0};
    size_t max_task_count = 0;  // For each node. Also limits its duplicates.
    // Plans no decoding for a stripe that would survive the loss of another chunk.
    bool is_decoding_postponed = false;
    // Plans no further copy for a healthy stripe once the GetRepairCost of those exceeds this.
    Duration move_budget{0};
    // If set, every other stripe is known to have all its chunks in position. Sorted.
    std::optional<std::vector<std::string>> keys;
    RelayMap relays;
    // Set if no checkpoint precedes the survey. The group then counts as unsurveyed if a stripe
    // seems unreadable, and a member has a newer record of its key.
    bool may_lack_records = false;
  };

  // `nodes` follows GetChunkHolders of the group's configuration. `on_done` may destroy this
  // object. Requires: the node votes in `group`, and one of `nodes` is reachable.
  GroupSurvey(NodeContext& context, GroupIndex group, std::vector<SurveyedNode> nodes,
              Options options, std::function<void(SurveyResult)> on_done);

 private:
  using NodeIndexes = absl::InlinedVector<size_t, kMaxSlotCount + 2>;
  using Holdings = absl::InlinedVector<Holding, kMaxSlotCount + 2>;

  void RequestPage(const std::string& start_after);
  void AddInventory(size_t node_index, const InventoryReply& reply);
  void RemoveSupersededRows();
  // Returns a member without its chunk of the stripe, or null if k chunks are reachable.
  const Member* FindMemberWithoutChunk(const EntryView& entry, size_t row) const;
  void EvaluatePage();
  // Returns whether a record of the current page names `chunk`, and no voter has reported it.
  bool IsChunkNeeded(ChunkId chunk) const;
  void EvaluateStripe(const EntryView& entry, size_t row);
  NodeIndexes GetPermutedNodes(std::string_view key) const;
  void AddTask(SurveyedNode& node, RestoreTask task) const;

  NodeContext& context_;
  const GroupIndex group_;
  const Options options_;
  const PageScan scan_;
  MemberSet indexed_slots_;  // Each incarnation is the index of its slot.
  std::function<void(SurveyResult)> on_done_;
  GroupCalls calls_;
  SurveyResult result_;
  Duration move_cost_with_room_{0};  // The part of result_.move_cost that fits into free memory.
  Handle completion_timer_;
  bool has_superseded_record_ = false;

  // The current page: one row for each stripe that was committed before the inventories were
  // requested, with one column for each node.
  KeyRange range_;
  absl::flat_hash_map<StripeId, size_t> rows_;
  std::vector<uint8_t> held_indexes_;
  // All chunks of the nodes that have lists_unneeded_chunks, by node index.
  std::map<size_t, FreeSourceChunksNotice> source_inventories_;
};

}  // namespace stripecache
