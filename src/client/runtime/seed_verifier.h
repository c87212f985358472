// Decides which cluster the clients of one address list use.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "protocol/seed_survey.h"

namespace stripecache {

struct ClientContext;

// A client's first call waits for a survey that began after the client's creation, and fails unless
// the seeds serve the cluster of the view. The view moves to the seeds' cluster if no client has
// used it, if the names have moved to other addresses, or if its own cluster does not answer.
// See journal/cluster-identity.md.
class SeedVerifier {
 public:
  using Waiter = std::function<void(const Status&)>;

  // Returns the ClientContext::client_number of a new client. Thread-safe.
  uint64_t RegisterClient() { return ++client_count_; }

  // Returns whether a call may start now. Requires a map, as do the methods below.
  bool AdmitCall(const ClientContext& context);
  // Runs `waiter`, if it still exists, with an error or when the call should try AdmitCall again.
  void AwaitVerdict(const ClientContext& context, const std::shared_ptr<Waiter>& waiter);
  // Reports that `source` has sent a map of `cluster_id`.
  void RecordMap(const ClientContext& context, const Address& source, ClusterId cluster_id);

 private:
  struct WaitingCall {
    uint64_t client_number = 0;
    std::weak_ptr<Waiter> waiter;
  };
  // The check whether the view may move to the cluster that the seeds serve.
  struct Replacement {
    std::optional<ClusterMap> map;
    bool awaits_present_cluster = false;
    std::vector<Handle> handles;
  };
  // A cluster that fewer seeds serve than are silent.
  struct MinorityCluster {
    ClusterId cluster_id{};
    TimePoint first_time;
    TimePoint last_time;
  };
  struct MapSource {
    Address address;
    TimePoint time;
  };

  bool HasConfirmedSeed(const ClientContext& context) const;
  void AwaitLookups(const ClientContext& context, TimePoint deadline);
  void StartSurvey(const ClientContext& context);
  void HandleSurveyUpdate(const ClientContext& context);
  void StartReplacement(const ClientContext& context, const Address& seed, ClusterId cluster_id);
  void HandlePresentClusterSilence(const ClientContext& context, const Address& seed,
                                   ClusterId cluster_id);
  void ReplaceClusterIfReady(const ClientContext& context);
  void FinishSurvey(const ClientContext& context, const Status& verdict);
  void NotifyWaiters(const ClientContext& context, const Status& verdict);

  std::atomic<uint64_t> client_count_ = 0;
  uint64_t verified_client_count_ = 0;
  uint64_t previous_verified_client_count_ = 0;  // What a failed survey restores.
  uint64_t surveyed_client_count_ = 0;           // client_count_ at the start of the survey.
  std::vector<WaitingCall> waiting_calls_;
  std::set<Address> confirmed_seeds_;  // Those that have served the cluster of the view.
  std::optional<MapSource> first_map_source_;
  TimePoint name_check_time_;
  TimePoint survey_time_;
  std::optional<Handle> lookup_timer_;
  std::optional<SeedSurvey> survey_;  // Outlasts its verdict, which a late reply can revoke.
  bool has_verified_client_ = false;
  bool is_verdict_pending_ = false;
  bool was_survey_successful_ = false;
  std::optional<Replacement> replacement_;
  std::optional<MinorityCluster> minority_cluster_;
  std::shared_ptr<void> loop_retention_;
};

}  // namespace stripecache
