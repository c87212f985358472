#include "client/write/commit_marker.h"

#include "placement/key_placement.h"
#include "stripecache/client.h"

namespace stripecache {
namespace {

// Follows the key, and precedes a nonce. The zero sorts a marker before other longer keys.
constexpr std::string_view kSeparator("\0commit\0", 8);
constexpr size_t kSuffixBytes = kSeparator.size() + sizeof(uint32_t);

std::string MakeMarkerKey(const std::string& key, GroupIndex group, uint32_t group_count) {
  std::string marker = key + std::string(kSeparator);
  const size_t nonce_offset = marker.size();
  for (uint32_t nonce = 0;; ++nonce) {
    marker.replace(nonce_offset, std::string::npos, Serialize(nonce));
    if (GetGroupIndex(marker, group_count) == group) return marker;
  }
}

}  // namespace

std::optional<std::string_view> ParseCommitMarker(std::string_view key) {
  if (key.size() <= kSuffixBytes || !key.substr(key.size() - kSuffixBytes).starts_with(kSeparator))
    return std::nullopt;
  return key.substr(0, key.size() - kSuffixBytes);
}

void ConfirmLeasedReservation(Environment& environment, uint32_t group_count, Handle& call,
                              const Address& address, const ReserveRequest& request,
                              const std::function<void(Response<ReserveRequest>)>& on_response) {
  // The second reservation detects a prefix delete that has preceded the marker.
  const auto on_marked = [&environment, &call, address, request,
                          on_response](const Response<CommitRequest>& response) {
    if (!response.status.IsOk()) return on_response({static_cast<const ResponseBase&>(response)});
    call = StartCall(environment, address, request, on_response);
  };
  const auto on_reserved = [&environment, &call, group_count, address, request, on_response,
                            on_marked](Response<ReserveRequest> response) {
    ReserveReply& reply = response.reply;
    if (!reply.has_pending_commit && request.key.size() + kSuffixBytes > kMaxKeyBytes)
      reply.is_lease_valid = false;
    if (!response.status.IsOk() || !reply.is_lease_valid || reply.has_pending_commit)
      return on_response(std::move(response));
    const CommitRequest marker{request.header,
                               MakeMarkerKey(request.key, request.header.group, group_count),
                               {request.version, RecordKind::kDeleted}};
    call = StartCall(environment, address, marker, on_marked);
  };
  call = StartCall(environment, address, request, on_reserved);
}

}  // namespace stripecache
