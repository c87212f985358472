#include "protocol/state_envelope.h"

#include "coding/checksum.h"

namespace stripecache {

std::string StateEnvelope::WrapBody(const std::string& body) const {
  ByteWriter writer;
  writer.WriteFields(format_version, ExtendChecksum(0, AsBytes(body)), body);
  return std::string(signature) + writer.TakeBytes();
}

Result<std::string> StateEnvelope::UnwrapBody(std::string_view bytes) const {
  if (!bytes.starts_with(signature)) {
    return MakeError(StatusCode::kCorrupt, "the contents are not a stripecache {} state",
                     owner_name);
  }
  ByteReader reader(bytes.substr(signature.size()));
  uint32_t version = format_version;
  uint64_t checksum = 0;
  std::string body;
  const bool is_complete = reader.ReadFields(version, checksum, body);
  if (version != format_version) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the state has format version {}, but this release reads only version {}",
                     version, format_version);
  }
  if (!is_complete) return Status(StatusCode::kCorrupt, "the state is truncated");
  if (checksum != ExtendChecksum(0, AsBytes(body))) {
    return Status(StatusCode::kCorrupt, "the state does not match its checksum");
  }
  return body;
}

}  // namespace stripecache
