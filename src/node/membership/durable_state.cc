#include "node/membership/durable_state.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "node/membership/group_table.h"
#include "node/membership/node_state_store.h"
#include "node/node_options.h"
#include "placement/configuration.h"
#include "placement/configuration_list_view.h"
#include "protocol/state_envelope.h"

namespace stripecache {
namespace {

constexpr StateEnvelope kEnvelope{kNodeStateSignature, 1, "node"};
// Beyond these, an incarnation is kept only while a configuration names it.
constexpr size_t kRecentIncarnationCount = 64;
constexpr size_t kMaxPendingReplyCount = 64;
constexpr Duration kOptionalSaveDelay = 5s;
constexpr Duration kSaveRetryDelay = 1s;

}  // namespace

template <typename List>
struct DurableState::BasicContents {
  uint64_t promised_term = 0;
  FeatureLevel feature_level = FeatureLevel::kLevel1;
  std::vector<Incarnation> incarnations;
  List groups;
  std::vector<AcceptedReset> accepted_resets;

  STRIPECACHE_FIELDS(promised_term, feature_level, incarnations, groups, accepted_resets)
};

DurableState::DurableState(NodeContext& context) : context_(context) {
  if (NodeStateStore* store = context.options.membership.state_store) {
    const Status status = RestoreContents(store->LoadState());
    if (!status.IsOk()) spdlog::warn("ignoring the state file: {}", status.GetMessage());
  }
  ForgetOldIncarnations();
  incarnations_.push_back({context.self.incarnation});
  MarkChanged(/*is_required=*/true);
  // A second copy of each configuration would cost a small node 1% of its memory.
  context.groups.AddListener([this](GroupIndex group) {
    const auto entry = configurations_.find(group);
    const auto installed = context_.groups.ShareConfiguration(group);
    if (entry != configurations_.end() && *entry->second == *installed) entry->second = installed;
  });
}

Status DurableState::RestoreContents(std::string_view bytes) {
  ASSIGN_OR_RETURN(Contents contents, kEnvelope.DecodeState<Contents>(bytes));
  configurations_.clear();
  accepted_resets_.clear();
  promised_term_ = contents.promised_term;
  stored_feature_level_ = contents.feature_level;
  incarnations_ = std::move(contents.incarnations);
  for (GroupConfiguration& configuration : contents.groups.configurations) {
    const GroupIndex group = configuration.group;
    configurations_[group] = std::make_shared<GroupConfiguration>(std::move(configuration));
  }
  for (const AcceptedReset& reset : contents.accepted_resets) {
    accepted_resets_[reset.configuration.group] = reset;
  }
  return {};
}

std::optional<IncarnationId> DurableState::ParseLastIncarnation(std::string_view bytes) {
  const Result<Contents> contents = kEnvelope.DecodeState<Contents>(bytes);
  if (!contents.IsOk() || contents->incarnations.empty()) return std::nullopt;
  return contents->incarnations.back().id;
}

void DurableState::ForgetOldIncarnations() {
  if (incarnations_.size() <= kRecentIncarnationCount) return;
  const auto is_unnamed = [this](const Incarnation& incarnation) {
    return absl::c_none_of(configurations_, [&](const auto& entry) {
      return FindSlot(*entry.second, incarnation.id) != nullptr;
    });
  };
  const auto old_end = incarnations_.end() - kRecentIncarnationCount;
  incarnations_.erase(std::remove_if(incarnations_.begin(), old_end, is_unnamed), old_end);
}

FeatureLevel DurableState::GetFeatureLevel() const {
  return std::max(stored_feature_level_, context_.groups.GetFeatureLevel());
}

std::vector<IncarnationId> DurableState::ListIncarnations() const {
  std::vector<IncarnationId> ids;
  ids.reserve(incarnations_.size());
  for (const Incarnation& incarnation : incarnations_) ids.push_back(incarnation.id);
  return ids;
}

const GroupConfiguration* DurableState::FindConfiguration(GroupIndex group) const {
  return ShareConfiguration(group).get();
}

std::shared_ptr<const GroupConfiguration> DurableState::ShareConfiguration(GroupIndex group) const {
  const auto entry = configurations_.find(group);
  return entry == configurations_.end() ? nullptr : entry->second;
}

const AcceptedReset* DurableState::FindAcceptedReset(GroupIndex group) const {
  const auto entry = accepted_resets_.find(group);
  return entry == accepted_resets_.end() ? nullptr : &entry->second;
}

void DurableState::JoinCluster(ClusterId cluster_id) {
  const size_t foreign_count = std::erase_if(incarnations_, [&](const Incarnation& incarnation) {
    return incarnation.cluster_id != ClusterId{} && incarnation.cluster_id != cluster_id;
  });
  if (foreign_count > 0) {
    stored_feature_level_ = FeatureLevel::kLevel1;
    configurations_.clear();
    accepted_resets_.clear();
  }
  incarnations_.back().cluster_id = cluster_id;
  MarkChanged(/*is_required=*/false);
}

void DurableState::RecordFeatureLevel(FeatureLevel level) {
  // The level of a first map goes into the save that JoinCluster has scheduled.
  if (level <= GetFeatureLevel() || context_.groups.GetFeatureLevel() < kMinFeatureLevel) return;
  stored_feature_level_ = level;
  MarkChanged(/*is_required=*/true);
}

void DurableState::RecordPromise(uint64_t term) {
  if (std::exchange(promised_term_, term) != term) MarkChanged(/*is_required=*/true);
}

void DurableState::RecordConfiguration(const GroupConfiguration& configuration) {
  const GroupIndex group = configuration.group;
  const bool is_member = FindSlot(configuration, context_.self.incarnation) != nullptr;
  const GroupConfiguration* known = FindConfiguration(group);
  const AcceptedReset* reset = FindAcceptedReset(group);
  // A group that the node has left stays, since an old store can still name the node in it.
  if (known != nullptr ? known->epoch >= configuration.epoch : !is_member && reset == nullptr) {
    return;
  }
  if (reset != nullptr && reset->configuration.epoch <= configuration.epoch) {
    accepted_resets_.erase(group);
  }
  configurations_[group] = std::make_shared<GroupConfiguration>(configuration);
  // Every other configuration follows from a saved joint one or a saved reset, with its members.
  MarkChanged(/*is_required=*/is_member && configuration.next);
}

void DurableState::RecordAcceptedReset(AcceptedReset reset) {
  const GroupIndex group = reset.configuration.group;
  accepted_resets_[group] = std::move(reset);
  MarkChanged(/*is_required=*/true);
}

void DurableState::ReplyWhenSaved(std::function<void()> send_reply) {
  if (saved_revision_ >= required_revision_) return send_reply();
  if (pending_replies_.size() == kMaxPendingReplyCount) pending_replies_.pop_front();
  pending_replies_.push_back({required_revision_, std::move(send_reply)});
}

void DurableState::MarkChanged(bool is_required) {
  if (context_.options.membership.state_store == nullptr) return;
  const bool is_scheduled = (is_required ? required_revision_ : revision_) > saved_revision_;
  ++revision_;
  if (is_required) required_revision_ = revision_;
  if (!is_saving_ && !is_scheduled) ScheduleSave(is_required ? 0s : kOptionalSaveDelay);
}

void DurableState::ScheduleSave(Duration delay) {
  save_timer_ = context_.environment.StartTimer(delay, [this] { StartSave(); });
}

std::string DurableState::EncodeContents() const {
  BasicContents<ConfigurationListView> contents{promised_term_, GetFeatureLevel(), incarnations_};
  for (const auto& entry : configurations_)
    contents.groups.configurations.push_back(entry.second.get());
  for (const auto& entry : accepted_resets_) contents.accepted_resets.push_back(entry.second);
  return kEnvelope.EncodeState(contents);
}

void DurableState::WriteCrashState(const CrashStateWriter& writer,
                                   const CommittedMembership& committed) const {
  writer.WriteFields(promised_term_, GetFeatureLevel(), incarnations_);
  const auto write_list = [&](auto field) {
    writer.WriteFields(committed.CountGroups(
        [&](const CommittedGroup& state) { return state.*field != nullptr; }));
    for (GroupIndex group = 0; group < committed.GetGroupCount(); ++group) {
      if (const auto& value = committed.GetGroup(group).*field) writer.WriteFields(*value);
    }
  };
  write_list(&CommittedGroup::saved_configuration);
  write_list(&CommittedGroup::accepted_reset);
}

std::optional<std::string> DurableState::ReadCrashState(ByteReader& reader,
                                                        std::vector<IncarnationId>& incarnations) {
  Contents contents;
  if (!reader.ReadFields(contents.promised_term, contents.feature_level, contents.incarnations,
                         contents.groups.configurations, contents.accepted_resets) ||
      !absl::c_all_of(contents.groups.configurations, IsValidConfiguration)) {
    return std::nullopt;
  }
  for (const Incarnation& incarnation : contents.incarnations)
    incarnations.push_back(incarnation.id);
  return kEnvelope.EncodeState(contents);
}

void DurableState::StartSave() {
  is_saving_ = true;
  context_.options.membership.state_store->SaveState(
      EncodeContents(), std::bind_front(&DurableState::FinishSave, this, revision_));
}

void DurableState::FinishSave(uint64_t revision, const Status& status) {
  is_saving_ = false;
  write_status_ =
      status.IsOk() ? context_.options.membership.state_store->GetWriteStatus() : status;
  if (!write_status_.IsOk()) {
    context_.environment.CountEvent("membership.state_file_error");
    ScheduleSave(kSaveRetryDelay);
  }
  if (!status.IsOk()) return;
  saved_revision_ = revision;
  if (revision_ > revision) ScheduleSave(required_revision_ > revision ? 0s : kOptionalSaveDelay);
  while (!pending_replies_.empty() && pending_replies_.front().revision <= revision) {
    pending_replies_.front().send_reply();
    pending_replies_.pop_front();
  }
}

}  // namespace stripecache
