// One process's access to one direction of a HostTable.
#pragma once

#include <optional>

#include "client/scheduling/host_table.h"
#include "client/scheduling/link_window.h"

namespace stripecache {

class LinkShare {
 public:
  static constexpr Duration kMaxLifetime = 100ms;

  // The most urgent waiting transfer of a process.
  struct Demand {
    uint64_t priority = UINT64_MAX;
    uint64_t unrequested_bytes = 0;
  };

  // Sums over the other processes.
  struct Competition {
    uint64_t outstanding_bytes = 0;
    uint64_t more_urgent_bytes = 0;
    int process_count = 0;
  };

  // `table` must outlive the instance.
  explicit LinkShare(LinkTable& table) : table_(table), owner_id_(++table.last_owner_id) {}

  // The others ignore the entry after `lifetime`, which is at most kMaxLifetime.
  void PublishState(TimePoint now, Duration lifetime, uint64_t outstanding_bytes,
                    const Demand& demand);
  void ReleaseSlot();
  Competition ReadCompetition(TimePoint now, uint64_t priority) const;
  // Returns what the other processes have received since the previous call, `elapsed_time` ago.
  uint64_t ExchangeDeliveredBytes(uint64_t own_bytes, Duration elapsed_time);

  // Returns the time until the host's grants so far are due at an even pace, at most `max_time`.
  Duration ReadPacingTime(TimePoint now, Duration max_time) const;
  void AddPacingTime(TimePoint now, Duration time, Duration max_time);

  void PublishUnqueuedReply(TimePoint now);
  bool HasUnqueuedReplySince(TimePoint start_time, TimePoint now) const;
  void PublishCompetition(TimePoint now);
  bool HasCompetitionSince(TimePoint start_time, TimePoint now) const;
  void PublishAllowance(TimePoint now, const LinkWindow::Allowance& allowance);
  // Returns nothing unless a process has published one since `start_time`.
  std::optional<LinkWindow::Allowance> ReadAllowance(TimePoint start_time, TimePoint now) const;

 private:
  bool OwnsSlot() const;

  LinkTable& table_;
  const uint64_t owner_id_;
  LinkTable::Slot* slot_ = nullptr;
  uint64_t observed_delivered_bytes_ = 0;
};

}  // namespace stripecache
