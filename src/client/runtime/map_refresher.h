// Fetches the cluster map for all operations of a client.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "protocol/map_messages.h"

namespace stripecache {

struct ClientContext;

// A map is large, so on a slow link frequent fetches would cause the delays that trigger them. The
// refresher therefore waits for a pending fetch, and backs off while fetches bring nothing new.
class MapRefresher {
 public:
  using Waiter = std::function<void(const Status&)>;

  // Runs `waiter`, if it still exists, when the first map arrives or every seed has failed.
  void AwaitFirstMap(const ClientContext& context, const std::shared_ptr<Waiter>& waiter);
  // Fetches the map unless a fetch is pending or recent. Call repeatedly while it may be outdated.
  void RequestRefresh(const ClientContext& context);
  // Lets the next map replace this configuration even with an older one.
  void ReportFailingEpoch(GroupIndex group, const Epoch& epoch) { failing_epochs_[group] = epoch; }
  // Makes `address`, which has just rejected a request as outdated, the next source.
  void SuggestSource(const Address& address) { suggested_source_ = address; }
  // Fetches the map about once a minute while its feature level can still rise.
  void PollFeatureLevel(const ClientContext& context);
  // Asks the controllers at once, because an outage can end with entirely new members.
  void CheckForRecovery(const ClientContext& context);
  // Returns true if maps changed around `time`, or came shortly before it but not yet after it,
  // or if a controller that was not silent before then has yet to answer.
  bool MayHaveChangedSince(TimePoint time) const;

  // Returns the seeds, the controllers and a few random nodes.
  static std::vector<Address> ListSources(const ClientContext& context);

  const std::string& GetLastFailure() const { return last_failure_; }

 private:
  using FailingEpochs = std::map<GroupIndex, Epoch>;

  // Returns nothing while no seed's name has resolved.
  std::optional<Address> TakeNextSource(const ClientContext& context);
  void FetchMap(const ClientContext& context);
  void FetchMapFrom(const ClientContext& context, const Address& source);
  void HandleMap(const ClientContext& context, const Address& source,
                 const FailingEpochs& failing_epochs, const MapVersion& known,
                 Response<GetMapChangesRequest> response);
  void HandleFailure(const ClientContext& context, const Address& source, const Status& status);
  void NotifyWaiters(const Status& status);

  std::vector<std::weak_ptr<Waiter>> waiters_;
  std::vector<Address> untried_sources_;
  std::optional<Address> suggested_source_;
  bool was_source_suggested_ = false;  // In the latest fetch.
  std::set<Address> failed_sources_;
  FailingEpochs failing_epochs_;
  std::deque<Handle> calls_;
  // When each source that has yet to answer was asked for the first map.
  std::map<Address, TimePoint> first_map_request_times_;
  int unanswered_count_ = 0;         // Consecutive fetches without a response.
  int unchanged_count_ = 0;          // Consecutive maps without a new configuration.
  TimePoint last_event_time_;        // Of the latest request or response.
  TimePoint last_map_request_time_;  // Of the latest fetch that succeeded.
  TimePoint last_change_time_;
  TimePoint recovery_check_time_;
  // When each controller got the first of the recovery checks that it has not answered.
  std::map<Address, TimePoint> unanswered_check_times_;
  Duration fetch_duration_{0};
  std::string last_failure_;
  Status authentication_failure_;
};

}  // namespace stripecache
