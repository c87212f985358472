#include "node/reload/crash_state.h"

#include "node/membership/configuration_service.h"

namespace stripecache {

Result<CrashSnapshot> DecodeCrashState(std::string_view crash_state) {
  const Status error(StatusCode::kCorrupt,
                     "the membership state of the crashed process is incomplete or invalid");
  if (!crash_state.ends_with(Serialize(kCrashStateTerminator))) return error;
  crash_state.remove_suffix(sizeof kCrashStateTerminator);
  ByteReader reader(crash_state);
  uint32_t format = 0;
  IncarnationId incarnation{};
  std::vector<VoterChecksums> checksums;
  if (!reader.ReadFields(format, incarnation) || format != kCrashStateFormat ||
      !reader.ReadFields(checksums)) {
    return error;
  }
  ByteWriter writer;
  writer.WriteFields(incarnation);
  CrashSnapshot result{.record_checksums = Serialize(checksums)};
  if (!ConfigurationService::ConvertCrashState(reader, writer, result.incarnations)) return error;
  result.snapshot =
      writer.TakeBytes().append(crash_state.substr(crash_state.size() - reader.GetRemainingSize()));
  return result;
}

}  // namespace stripecache
