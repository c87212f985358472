#include "node/data/upload_tracker.h"

namespace stripecache {

Status UploadTracker::AdmitSet(uint64_t writer_id, uint64_t chunk_bytes) {
  constexpr Duration kAdmissionTimeout = 500ms;
  // A small chunk is cheap to reject later, and the upload of an oversized one reports the error.
  if (chunk_bytes < kMinLargeChunkBytes || !budget_.ValidateChunkSize(chunk_bytes).IsOk())
    return {};
  const TimePoint now = environment_.GetTime();
  std::erase_if(admissions_, [&](const Admission& admission) {
    return admission.deadline <= now || admission.writer_id == writer_id;
  });
  uint64_t admitted_bytes = 0;
  for (const Admission& admission : admissions_) admitted_bytes += admission.chunk_bytes;
  RETURN_IF_ERROR(budget_.CheckRoomForUpload(chunk_bytes, admitted_bytes));
  admissions_.push_back({writer_id, chunk_bytes, now + kAdmissionTimeout});
  return {};
}

void UploadTracker::ReleaseAdmission(uint64_t writer_id) {
  std::erase_if(admissions_,
                [&](const Admission& admission) { return admission.writer_id == writer_id; });
}

std::shared_ptr<const void> UploadTracker::RegisterUpload(GroupIndex group,
                                                          const Version& version) {
  std::erase_if(uploads_, [](const auto& upload) { return upload.expired(); });
  auto upload = std::make_shared<const Upload>(group, version);
  uploads_.push_back(upload);
  return upload;
}

void UploadTracker::ExpectCommit(GroupIndex group, const Version& version,
                                 Duration commit_timeout) {
  constexpr size_t kMaxCompleteUploadCount = 2048;
  const TimePoint now = environment_.GetTime();
  complete_uploads_.emplace_back(now + commit_timeout, Upload(group, version));
  while (complete_uploads_.front().first < now ||
         complete_uploads_.size() > kMaxCompleteUploadCount)
    complete_uploads_.pop_front();
}

std::optional<Version> UploadTracker::GetOldestUploadVersion(GroupIndex group) const {
  const TimePoint now = environment_.GetTime();
  std::optional<Version> oldest;
  const auto add_upload = [&](const Upload& upload) {
    if (upload.first == group && (!oldest || upload.second < *oldest)) oldest = upload.second;
  };
  for (const auto& registration : uploads_) {
    if (const auto upload = registration.lock()) add_upload(*upload);
  }
  for (const auto& [deadline, upload] : complete_uploads_) {
    if (now < deadline) add_upload(upload);
  }
  return oldest;
}

}  // namespace stripecache
