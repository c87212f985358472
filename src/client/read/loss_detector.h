// Decides whether a get that finds too few chunks may report the object as lost.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "client/runtime/quorum_call.h"
#include "protocol/absence_messages.h"

namespace stripecache {

struct HeldChunk {
  int index = 0;
  Member holder;

  bool operator==(const HeldChunk&) const = default;
};

// The latest answers of all members and chunk sources of a group about one stripe.
struct ChunkSurvey {
  ConfigurationPointer configuration;  // A quorum has answered in its epoch.
  std::vector<HeldChunk> chunks;
  std::vector<IncarnationId> silent_nodes;  // Those without a definite answer.
  TimePoint start_time;                     // When the oldest answer was requested.
};

// The client's own timeouts and connection errors prove nothing, since its link may be at fault. So
// a stripe is lost only if the nodes that answer hold fewer than k chunks, a quorum of members
// confirms that the others are absent, and a later survey has the same result. One survey alone can
// overlook a chunk that moves, or the overwrite that freed the chunks.
class LossDetector {
 public:
  // `repeat_survey` must ask the nodes again, and may destroy the detector. `key` must outlive it.
  LossDetector(OperationBase& owner, const std::string& key, int data_chunk_count,
               std::function<void()> repeat_survey)
      : owner_(owner),
        key_(key),
        data_chunk_count_(data_chunk_count),
        repeat_survey_(std::move(repeat_survey)) {}

  // Returns whether the loss is proven. Call it after each answer, and periodically.
  bool EvaluateSurvey(const ChunkSurvey& survey);

 private:
  void RequestConfirmation();
  void HandleConfirmation(bool is_confirmed);

  OperationBase& owner_;
  const std::string& key_;
  const int data_chunk_count_;
  const std::function<void()> repeat_survey_;
  std::optional<ChunkSurvey> first_survey_;  // Of the present run of equal surveys.
  TimePoint next_request_time_;
  std::optional<QuorumCall<ConfirmAbsenceRequest>> confirmation_call_;
  std::optional<TimePoint> confirmation_time_;
};

}  // namespace stripecache
