#include "node/maintenance/group_survey.h"

#include <algorithm>
#include <bitset>

#include "node/maintenance/repair_queue.h"
#include "node/node_options.h"
#include "protocol/data_messages.h"

namespace stripecache {
namespace {

// The pages of unneeded chunks that one survey lists for a node.
constexpr size_t kMaxUnneededPageCount = 16;

// Returns whether `chunk_count` more chunks of a stripe can be found only with dead nodes.
bool AreDeadNodesNeeded(const std::vector<SurveyedNode>& nodes, int chunk_count) {
  const auto dead_count = std::ranges::count(nodes, true, &SurveyedNode::is_dead);
  const auto unreachable_count = std::ranges::count(nodes, false, &SurveyedNode::is_reachable);
  return dead_count > 0 && unreachable_count - dead_count < chunk_count;
}

std::string_view FindZoneName(const GroupTable& groups, const Member& holder) {
  const auto node = std::ranges::find(groups.GetNodes(), holder.address,
                                      [](const NodeInfo& info) { return info.member.address; });
  return node == groups.GetNodes().end() ? std::string_view() : node->zone;
}

// A layout numbers only the members' zones, so a chunk source is matched by name.
ZoneIndex FindSourceZone(const GroupTable& groups, const MemberSet& members, const Member& source) {
  const std::string_view name = FindZoneName(groups, source);
  for (size_t index = 0; index < members.slots.size(); ++index) {
    if (FindZoneName(groups, members.slots[index].member) == name)
      return members.zones.GetZone(index);
  }
  return kMaxSlotCount;
}

PageScan MakeScan(const NodeContext& context, GroupIndex group,
                  const std::optional<std::vector<std::string>>& keys) {
  return {.store = context.store,
          .group = group,
          .page_key_count = context.options.maintenance.page_key_count,
          .keys = keys ? &*keys : nullptr};
}

}  // namespace

bool IsHolderDead(const GroupTable& groups, const Member& holder) {
  return std::ranges::none_of(groups.GetNodes(), [&](const NodeInfo& node) {
    return node.member.address == holder.address && node.state != NodeState::kDead;
  });
}

InventoryReply ListInventory(const NodeContext& context, const InventoryRequest& request) {
  InventoryReply reply{.is_voter = context.groups.AdmitRequest(request.header).IsOk()};
  reply.last_key = MakeScan(context, request.header.group, request.keys)
                       .VisitRange(request.range, [&](const EntryView& entry) {
                         for (const ChunkView& chunk : entry.chunks)
                           reply.chunks.push_back(chunk.id);
                       });
  return reply;
}

void FreeSourceChunks(NodeContext& context, const FreeSourceChunksNotice& notice) {
  const GroupIndex group = notice.header.group;
  absl::flat_hash_map<StripeId, uint8_t> indexes;
  for (const ChunkId& chunk : notice.chunks) indexes.emplace(chunk.stripe_id, chunk.index);
  std::vector<KeyedChunk> unneeded;
  MakeScan(context, group, std::nullopt).VisitRange(notice.range, [&](const EntryView& entry) {
    for (const ChunkView& chunk : entry.chunks) {
      const auto index = indexes.find(chunk.id.stripe_id);
      if (index != indexes.end() && index->second == chunk.id.index) {
        unneeded.push_back({std::string(entry.key), chunk.id});
      }
    }
  });
  for (const auto& [key, chunk] : unneeded) context.chunks.FreeChunk(group, key, chunk);
  context.environment.AddToCounter("repair.freed_source_chunk", unneeded.size());
}

GroupSurvey::GroupSurvey(NodeContext& context, GroupIndex group, std::vector<SurveyedNode> nodes,
                         Options options, std::function<void(SurveyResult)> on_done)
    : context_(context),
      group_(group),
      options_(std::move(options)),
      scan_(MakeScan(context, group, options_.keys)),
      indexed_slots_(context.groups.GetConfiguration(group)->current),
      on_done_(std::move(on_done)),
      calls_(context, group, options_.call_timeout, options_.relays),
      result_{.nodes = std::move(nodes)} {
  for (size_t index = 0; index < indexed_slots_.slots.size(); ++index) {
    indexed_slots_.slots[index].member.incarnation = static_cast<IncarnationId>(index);
  }
  for (SurveyedNode& node : result_.nodes) {
    node.is_dead = !node.is_reachable && IsHolderDead(context.groups, node.member);
  }
  const ZoneLayout& zones = indexed_slots_.zones;
  for (size_t index = 0; zones.IsEnabled() && index < result_.nodes.size(); ++index) {
    SurveyedNode& node = result_.nodes[index];
    node.zone = index < indexed_slots_.slots.size()
                    ? zones.GetZone(index)
                    : FindSourceZone(context.groups, indexed_slots_, node.member);
  }
  if (options_.keys && context.store.GetSummary(group).objects.object_count > 0) {
    result_.summary.min_redundancy = context.groups.GetParameters().parity_chunk_count;
  }
  if (options_.keys && options_.keys->empty()) {
    completion_timer_ = context.environment.StartTimer(
        0s, [this] { std::exchange(on_done_, nullptr)(std::move(result_)); });
  } else {
    RequestPage("");
  }
}

void GroupSurvey::RequestPage(const std::string& start_after) {
  rows_.clear();
  range_ = scan_.VisitNextPage(start_after, [&](const EntryView& entry) {
    if (entry.kind == RecordKind::kValue) rows_.try_emplace(entry.stripe.id, rows_.size());
  });
  held_indexes_.assign(rows_.size() * result_.nodes.size(), kMaxChunkCount);

  for (size_t index = 0; index < result_.nodes.size(); ++index) {
    SurveyedNode& node = result_.nodes[index];
    if (!std::exchange(node.is_reachable, false)) continue;
    calls_.AddCall(node.member, InventoryRequest{{}, range_, options_.keys},
                   [this, index](const InventoryReply& reply) { AddInventory(index, reply); });
  }
  calls_.WaitForReplies(
      [this](bool) { options_.may_lack_records ? RemoveSupersededRows() : EvaluatePage(); });
}

void GroupSurvey::RemoveSupersededRows() {
  scan_.VisitRange(range_, [&](const EntryView& entry) {
    const auto row = rows_.find(entry.stripe.id);
    if (entry.kind != RecordKind::kValue || row == rows_.end()) return;
    const Member* member = FindMemberWithoutChunk(entry, row->second);
    if (member == nullptr) return;
    calls_.AddCall(*member, ReadRequest{.key = std::string(entry.key)},
                   [this, id = entry.stripe.id, version = entry.version](const ReadReply& reply) {
                     if (!reply.record || reply.record->version <= version) return;
                     rows_.erase(id);
                     has_superseded_record_ = true;
                   });
  });
  calls_.WaitForReplies([this](bool) { EvaluatePage(); });
}

const Member* GroupSurvey::FindMemberWithoutChunk(const EntryView& entry, size_t row) const {
  std::bitset<kMaxChunkCount> indexes;
  const Member* member = nullptr;
  for (const size_t node_index : GetPermutedNodes(entry.key)) {
    const int index = held_indexes_[row * result_.nodes.size() + node_index];
    const SurveyedNode& node = result_.nodes[node_index];
    if (index < entry.stripe.GetChunkCount()) {
      indexes.set(index);
    } else if (member == nullptr && node.is_reachable && node.state == HolderState::kVoter &&
               node.member != context_.self) {
      member = &node.member;
    }
  }
  return indexes.count() < entry.stripe.data_chunk_count ? member : nullptr;
}

void GroupSurvey::AddInventory(size_t node_index, const InventoryReply& reply) {
  SurveyedNode& node = result_.nodes[node_index];
  node.is_reachable = true;
  if (!reply.is_voter) node.state = std::max(node.state, HolderState::kUnavailable);
  range_.TruncateAt(reply.last_key);
  if (node.lists_unneeded_chunks && node.unneeded_chunks.size() < kMaxUnneededPageCount) {
    source_inventories_[node_index] = {{}, range_, reply.chunks};
  }
  for (const ChunkId& chunk : reply.chunks) {
    if (const auto row = rows_.find(chunk.stripe_id); row != rows_.end()) {
      held_indexes_[row->second * result_.nodes.size() + node_index] = chunk.index;
    }
  }
}

void GroupSurvey::EvaluatePage() {
  bool has_reply = false;
  for (SurveyedNode& node : result_.nodes) {
    has_reply |= node.is_reachable;
    if (!node.is_reachable) node.state = std::max(node.state, HolderState::kUnavailable);
  }
  for (auto& [node_index, notice] : std::exchange(source_inventories_, {})) {
    std::erase_if(notice.chunks, std::bind_front(&GroupSurvey::IsChunkNeeded, this));
    if (!notice.chunks.empty())
      result_.nodes[node_index].unneeded_chunks.push_back(std::move(notice));
  }
  const std::string last_key = scan_.VisitRange(range_, [&](const EntryView& entry) {
    if (entry.kind != RecordKind::kValue) return;
    const auto row = rows_.find(entry.stripe.id);
    if (row != rows_.end()) EvaluateStripe(entry, row->second);
  });
  if (!last_key.empty() && has_reply) return RequestPage(last_key);

  for (SurveyedNode& node : result_.nodes) {
    node.is_needed |= !has_reply;
  }
  result_.summary.unsurveyed_group_count = has_reply && !has_superseded_record_ ? 0 : 1;
  std::exchange(on_done_, nullptr)(std::move(result_));
}

bool GroupSurvey::IsChunkNeeded(ChunkId chunk) const {
  const auto row = rows_.find(chunk.stripe_id);
  if (row == rows_.end()) return false;
  for (size_t index = 0; index < result_.nodes.size(); ++index) {
    if (result_.nodes[index].state == HolderState::kVoter &&
        held_indexes_[row->second * result_.nodes.size() + index] == chunk.index) {
      return false;
    }
  }
  return true;
}

void GroupSurvey::EvaluateStripe(const EntryView& entry, size_t row) {
  const Stripe& stripe = entry.stripe;
  const NodeIndexes node_indexes = GetPermutedNodes(entry.key);
  const auto get_node = [&](size_t position) -> SurveyedNode& {
    return result_.nodes[node_indexes[position]];
  };
  Holdings holdings;
  for (const size_t node_index : node_indexes) {
    const int index = held_indexes_[row * result_.nodes.size() + node_index];
    const SurveyedNode& node = result_.nodes[node_index];
    holdings.push_back({node.state, index < stripe.GetChunkCount() ? index : kNoChunk,
                        node.free_bytes >= stripe.GetChunkSize(),
                        node.evictable_bytes >= stripe.GetChunkSize(), node.zone});
  }
  const StripePlan plan = PlanStripe(stripe, holdings, indexed_slots_.zones.chunk_limit);

  const auto reachable_count = static_cast<int>(plan.reachable_indexes.count());
  const auto missing_count = static_cast<uint64_t>(stripe.GetChunkCount() - reachable_count);
  const int redundancy = reachable_count - stripe.data_chunk_count;
  if (redundancy < 0 && AreDeadNodesNeeded(result_.nodes, -redundancy)) {
    result_.summary.Add({.lost_object_count = 1,
                         .lost_logical_bytes = stripe.size_bytes,
                         .lost_coded_bytes = stripe.GetChunkSize() * stripe.GetChunkCount()});
  } else {
    result_.summary.Add({.degraded_object_count = missing_count > 0 ? 1U : 0U,
                         .min_redundancy = redundancy,
                         .repair_backlog_bytes = missing_count * stripe.GetChunkSize(),
                         .zone_dependent_object_count = plan.depends_on_zone ? 1U : 0U});
  }

  if (static_cast<int>(plan.indexes_on_voters.count()) < stripe.GetChunkCount()) {
    for (size_t position = 0; position < holdings.size(); ++position) {
      const int index = holdings[position].index;
      SurveyedNode& node = get_node(position);
      node.is_needed |= !node.is_reachable || (index != kNoChunk && !plan.indexes_on_voters[index]);
    }
  }
  if (redundancy < 0 &&
      result_.unreadable_stripes.size() < context_.options.maintenance.page_key_count) {
    UnreadableStripe unreadable{std::string(entry.key), entry.version};
    for (const Holding& holding : holdings) unreadable.held_indexes.push_back(holding.index);
    result_.unreadable_stripes.push_back(std::move(unreadable));
  }
  for (const size_t position : plan.duplicate_positions) {
    RepairNotice& work = get_node(position).work;
    if (work.critical_duplicates.size() == options_.max_task_count) continue;
    const int index = holdings[position].index;
    KeyedChunk duplicate{std::string(entry.key), {stripe.id, static_cast<uint8_t>(index)}};
    work.critical_duplicates.push_back(
        {std::move(duplicate), get_node(plan.surviving_positions[index]).member.address});
  }
  bool has_first_spare = false;
  for (const StripePlan::Restore& restore : plan.restores) {
    const bool is_copy = plan.reachable_indexes[restore.index];
    if (is_copy) result_.summary.move_backlog_bytes += stripe.GetChunkSize();
    if (options_.max_task_count == 0) continue;
    if (!is_copy && options_.is_decoding_postponed && redundancy > 0) continue;
    if (missing_count == 0) {
      // A member without room may reject the same copies in every round, so they delay no others.
      const bool has_room = holdings[restore.position].has_room;
      if ((has_room ? move_cost_with_room_ : result_.move_cost) > options_.move_budget) continue;
      const Duration cost = GetRepairCost(context_.options, 1, stripe.GetChunkSize());
      result_.move_cost += cost;
      if (has_room) move_cost_with_room_ += cost;
    }
    RestoreTask task{std::string(entry.key), stripe, static_cast<uint8_t>(restore.index),
                     static_cast<int8_t>(redundancy)};
    if (!is_copy && redundancy == 0 && std::exchange(has_first_spare, true)) task.redundancy = 1;
    SurveyedNode& receiver = get_node(restore.position);
    const bool may_decode =
        !is_copy || (receiver.has_failed_reads && !plan.indexes_on_voters[restore.index]);
    task.holders.reserve(may_decode ? reachable_count : 1);
    for (size_t position = 0; position < holdings.size(); ++position) {
      const int index = holdings[position].index;
      if (may_decode ? index == kNoChunk : index != restore.index) continue;
      task.holders.push_back({get_node(position).member.address, static_cast<uint8_t>(index)});
    }
    for (const auto& [position, index] : plan.restores) {
      if (!is_copy && index != restore.index && !plan.reachable_indexes[index] &&
          (holdings[position].has_room || holdings[position].may_evict)) {
        task.other_receivers.push_back(
            {get_node(position).member.address, static_cast<uint8_t>(index)});
      }
    }
    const Holding& holding = holdings[restore.position];
    result_.has_task_with_room |= holding.has_room || (!is_copy && holding.may_evict);
    receiver.evictable_bytes = SubtractSaturating(receiver.evictable_bytes, stripe.GetChunkSize());
    receiver.free_bytes = SubtractSaturating(receiver.free_bytes, stripe.GetChunkSize());
    AddTask(receiver, std::move(task));
  }
}

GroupSurvey::NodeIndexes GroupSurvey::GetPermutedNodes(std::string_view key) const {
  NodeIndexes node_indexes;
  for (const Member& member : GetPermutedMembers(key, indexed_slots_)) {
    node_indexes.push_back(static_cast<size_t>(member.incarnation));
  }
  while (node_indexes.size() < result_.nodes.size()) node_indexes.push_back(node_indexes.size());
  return node_indexes;
}

void GroupSurvey::AddTask(SurveyedNode& node, RestoreTask task) const {
  // A heap with the least urgent task on top.
  const auto is_more_urgent = [](const RestoreTask& left, const RestoreTask& right) {
    return left.redundancy < right.redundancy;
  };
  std::vector<RestoreTask>& tasks = node.work.tasks;
  if (tasks.size() == options_.max_task_count) {
    if (!is_more_urgent(task, tasks.front())) return;
    std::pop_heap(tasks.begin(), tasks.end(), is_more_urgent);
    tasks.pop_back();
  }
  tasks.push_back(std::move(task));
  std::push_heap(tasks.begin(), tasks.end(), is_more_urgent);
}

}  // namespace stripecache
