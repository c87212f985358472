// The state machine of inspect: a read that also names the nodes that hold the chunks.
#pragma once

#include <algorithm>
#include <string>

#include "client/read/get_operation.h"
#include "placement/key_placement.h"

namespace stripecache {

class InspectOperation final : public CompositeOperation<Result<Inspection>> {
 public:
  InspectOperation(ClientContext context, const std::string& key)
      : CompositeOperation(context), key_(key), read_(context, key, {.locate_chunks = true}) {}

  void Abort(const Status& cause) override { read_.Abort(cause); }
  bool IsClusterReplaced() const override { return read_.IsClusterReplaced(); }

 private:
  void StartSteps() override {
    read_.Start([this](const Result<ReadOutcome>& outcome) {
      if (!outcome.IsOk()) return Finish(outcome.GetStatus());
      Finish(DescribeLocations(*outcome));
    });
  }

  Inspection DescribeLocations(const ReadOutcome& outcome) const {
    const ClusterView& view = context_.state.view;
    Inspection inspection{.group = GetGroupIndex(key_, view.GetParameters()->group_count)};
    if (outcome.record.IsValue()) {
      inspection.info = DescribeObject(outcome.record);
    } else {
      const auto& [kind, cause, age] = outcome.removal;
      inspection.miss_reason = GetRecordKindName(kind);
      if (cause) inspection.eviction_cause = kEvictionCauseNames[static_cast<size_t>(*cause)];
      if (kind == RecordKind::kNoRecord) {
        inspection.history_duration = age;
      } else if (age > 0s) {
        inspection.time_since_removal = age;
      }
      inspection.has_tombstone = outcome.record.kind != RecordKind::kNoRecord;
    }
    for (const Member& member : GetVoters(*view.GetConfiguration(inspection.group))) {
      inspection.member_node_ids.push_back(view.GetNodeId(member));
    }
    for (const auto& chunk : outcome.chunks) {
      inspection.chunks.push_back({chunk.index, view.GetNodeId(chunk.holder)});
    }
    std::ranges::sort(inspection.chunks, {}, &ChunkLocation::index);
    return inspection;
  }

  const std::string key_;
  ReadOperation read_;
};

}  // namespace stripecache
