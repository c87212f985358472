#include "controller/stored_state.h"

#include "coding/checksum.h"

namespace stripecache {
namespace {

constexpr std::string_view kSignature = "stripecache state\n";
constexpr uint32_t kFormatVersion = 1;

}  // namespace

std::string EncodeStoredState(const StoredState& state) {
  const std::string body = Serialize(state);
  ByteWriter writer;
  writer.WriteFields(kFormatVersion, ExtendChecksum(0, AsBytes(body)), body);
  return std::string(kSignature) + writer.TakeBytes();
}

Result<StoredState> DecodeStoredState(std::string_view bytes) {
  if (bytes.empty()) return StoredState();
  if (!bytes.starts_with(kSignature)) {
    return Status(StatusCode::kCorrupt, "the contents are not a stripecache controller state");
  }
  ByteReader reader(bytes.substr(kSignature.size()));
  uint32_t version = kFormatVersion;
  uint64_t checksum = 0;
  std::string body;
  const bool is_complete = reader.ReadFields(version, checksum, body);
  if (version != kFormatVersion) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the state has format version {}, but this release reads only version {}",
                     version, kFormatVersion);
  }
  if (!is_complete) return Status(StatusCode::kCorrupt, "the state is truncated");
  if (checksum != ExtendChecksum(0, AsBytes(body))) {
    return Status(StatusCode::kCorrupt, "the state does not match its checksum");
  }
  return Deserialize<StoredState>(body);
}

}  // namespace stripecache
