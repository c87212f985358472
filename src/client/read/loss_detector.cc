#include "client/read/loss_detector.h"

#include <bit>

namespace stripecache {
namespace {

// A confirmation costs N^2 messages, and most missing answers arrive within this time.
constexpr Duration kMinStableTime = 10ms;

}  // namespace

bool LossDetector::EvaluateSurvey(const ChunkSurvey& survey) {
  const TimePoint now = owner_.GetContext().environment.GetTime();
  if (!first_survey_ || first_survey_->configuration != survey.configuration ||
      first_survey_->chunks != survey.chunks ||
      first_survey_->silent_nodes != survey.silent_nodes) {
    first_survey_ = survey;
    next_request_time_ = std::max(next_request_time_, now + kMinStableTime);
    confirmation_call_.reset();
    confirmation_time_.reset();
  }
  uint32_t index_mask = 0;
  for (const HeldChunk& chunk : survey.chunks) index_mask |= 1U << chunk.index;
  if (std::popcount(index_mask) >= data_chunk_count_) return false;
  if (confirmation_time_) return survey.start_time >= *confirmation_time_;
  if (!confirmation_call_ && now >= next_request_time_) RequestConfirmation();
  return false;
}

void LossDetector::RequestConfirmation() {
  if (first_survey_->silent_nodes.empty()) {
    confirmation_time_ = owner_.GetContext().environment.GetTime();
    return;
  }
  confirmation_call_.emplace(
      owner_, first_survey_->configuration->group,
      ConfirmAbsenceRequest{{}, key_, first_survey_->silent_nodes},
      [this](const auto& replies) { HandleConfirmation(replies.IsOk()); },
      [](const Response<ConfirmAbsenceRequest>& response) {
        const bool is_refuted = response.status.IsOk() && !response.reply.is_confirmed;
        return is_refuted ? Vote::kAbort : GetDefaultVote(response);
      },
      first_survey_->configuration);
}

void LossDetector::HandleConfirmation(bool is_confirmed) {
  Environment& environment = owner_.GetContext().environment;
  confirmation_call_.reset();
  if (!is_confirmed) {
    environment.CountEvent("get.loss_unconfirmed");
    next_request_time_ = environment.GetTime() + kRefreshInterval;
    return;
  }
  confirmation_time_ = environment.GetTime();
  std::function<void()>{repeat_survey_}();
}

}  // namespace stripecache
