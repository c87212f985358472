// The state machine of set and delete: reserve a version while the chunks upload, and commit the
// record.
#pragma once

#include <optional>
#include <string>

#include "client/runtime/call_sample.h"
#include "client/runtime/operation.h"
#include "client/runtime/quorum_call.h"
#include "client/write/stripe_writer.h"
#include "client/write/value_compressor.h"
#include "placement/zone_limits.h"
#include "stripecache/client.h"

namespace stripecache {

struct Write {
  std::string key;
  // Absent for a delete. The bytes must stay valid until the operation is destroyed.
  std::optional<Segments> value;
  SetOptions options;
  // If not zero, the write is refused unless a quorum reports this lease as valid.
  uint64_t lease_id = 0;
  Compression codec = Compression::kNone;  // The result of ChooseCodec for `options`.
  // Runs as a callback after each reservation. A write that starts afterwards gets a higher
  // version. An error refuses the write.
  std::function<Status()> check_caller;
  // Runs as a callback once the version is final and the chunks are stored. The commit waits until
  // a callback calls `resume`, which does nothing after the operation has ended. An error refuses
  // the write, and the fence then frees its chunks.
  std::function<void(Callback<Status> resume)> confirm_commit;
};

// Fails with kInvalidArgument if the key, the value or an option is out of range.
Status ValidateWrite(const Write& write);

// Returns the error of a write that `cause` has ended.
Status MakeWriteError(const Status& cause, bool has_sent_commit);

// Lets every member free the chunks of the key's older versions. See SendBackgroundNotice.
void SendSavedNotices(const ClientContext& context, const SavedNotice& notice,
                      bool is_background = false);

// Succeeds with the saved version. Fails with kRefused before any commit is sent, and with
// kOutcomeUnknown afterwards; or with kInvalidArgument or kUnauthenticated, which have no effect.
class WriteOperation final : public Operation<Result<Version>> {
 public:
  // Requires that ValidateWrite accepts `write`.
  WriteOperation(ClientContext context, Write write)
      : Operation(context), write_(std::move(write)) {}

  void Abort(const Status& cause) override;
  CallSample GetCallSample() const;

  // Returns the record once its commit has been sent, and null before.
  const Record* GetCommittedRecord() const { return commit_ ? &record_ : nullptr; }
  // Whether the write was refused because too few valid witnesses of its lease remain.
  bool HasLostLease() const { return has_lost_lease_; }

 private:
  void AwaitAdmission() override;
  void StartRequests() override;
  uint64_t GetTransferredBytes() const override;

  void CompressValue();
  void ProposeVersion();
  void ReserveVersion(bool is_second_round);
  // Aborts the write unless a quorum accepts `request`.
  void SendReservation(ReserveRequest request,
                       std::function<void(const std::vector<ReserveReply>&)> on_accepted);
  void HandleReservation(const std::vector<ReserveReply>& replies, bool is_second_round);
  void CheckCaller();
  int GetPreferredDataChunkCount() const;
  SlotMask GetUsableSlots() const;
  int ChooseDataChunkCount() const;
  bool ShouldAwaitMembers();
  void RestartAfter(Duration delay);
  bool CanUploadDuringReservation() const;
  void UploadStripe(bool is_version_final);
  void AbandonUpload();
  void HandleUpload(const Status& status);
  void HandleFailedAttempt(const Status& status);
  void ConfirmReservation();
  void ConfirmCommit();
  void CommitRecord();

  Write write_;  // Compression replaces the value by its stored bytes.
  uint32_t uncompressed_bytes_ = 0;
  std::optional<ValueCompressor> compressor_;
  GroupIndex group_ = 0;
  Record record_;
  MapStamp map_stamp_;
  Duration clock_skew_{0};           // See EstimateClockSkew.
  Duration cluster_time_offset_{0};  // From the monotonic clock.
  TimePoint reserve_time_;
  bool was_link_idle_ = false;  // At reserve_time_.
  bool is_version_reserved_ = false;
  std::optional<Status> upload_status_;  // If the upload has ended before the reservation.
  int failed_attempt_count_ = 0;
  bool has_lost_lease_ = false;
  std::optional<TimePoint> overload_start_time_;
  MemberList refusing_members_;  // Of the attempts that found too few members.
  std::optional<TimePoint> member_wait_deadline_;
  std::optional<AdmissionQueue::Ticket> ticket_;
  std::optional<UploadScheduler::Entry> entry_;
  std::optional<QuorumCall<ReserveRequest>> reservation_;
  std::optional<StripeWriter> writer_;
  std::vector<StripeWriter::StoredChunk> stored_chunks_;
  std::optional<QuorumCall<CommitRequest>> commit_;
  Backoff backoff_;
  Handle retry_timer_;
  std::shared_ptr<void> lifetime_token_;  // Expires with the operation.
};

}  // namespace stripecache
