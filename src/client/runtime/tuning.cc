#include "client/runtime/tuning.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <string>

#include "common/bytes.h"

namespace stripecache {
namespace {

Result<int> ParseCount(const std::string& name, const std::string& value, int minimum,
                       int maximum) {
  int count = 0;
  if (!absl::SimpleAtoi(value, &count) || count < minimum || count > maximum) {
    return MakeError(StatusCode::kInvalidArgument, "{} \"{}\" is not an integer from {} to {}",
                     name, value, minimum, maximum);
  }
  return count;
}

}  // namespace

Result<ClientTuning> ParseClientTuning(std::string_view text) {
  ClientTuning tuning;
  for (const auto entry : absl::StrSplit(std::string(text), ',', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> assignment = absl::StrSplit(entry, '=');
    const auto& [name, value] = assignment;
    if (name == "window_kib") {
      ASSIGN_OR_RETURN(const int size_kib, ParseCount(name, value, 1, 1 << 30));
      tuning.fixed_window_bytes = size_kib * kKiB;
    } else if (name == "share_link") {
      ASSIGN_OR_RETURN(tuning.share_link, ParseCount(name, value, 0, 1));
    } else if (name == "share_transfers") {
      ASSIGN_OR_RETURN(tuning.share_transfers, ParseCount(name, value, 0, 1));
    } else if (name == "retain_values") {
      ASSIGN_OR_RETURN(tuning.retain_values, ParseCount(name, value, 0, 1));
    } else if (name == "extra_members") {
      ASSIGN_OR_RETURN(tuning.extra_member_count, ParseCount(name, value, 0, 16));
    } else if (name == "k") {
      ASSIGN_OR_RETURN(tuning.data_chunk_count, ParseCount(name, value, 1, 13));
    } else if (name == "remember_slow_nodes") {
      ASSIGN_OR_RETURN(const int flag, ParseCount(name, value, 0, 1));
      tuning.remember_slow_nodes = flag == 1;
    } else if (name == "spread_over_parity") {
      ASSIGN_OR_RETURN(tuning.spread_over_parity, ParseCount(name, value, 0, 1));
    } else if (name == "transfer_threads") {
      ASSIGN_OR_RETURN(const int flag, ParseCount(name, value, 0, 1));
      tuning.use_transfer_threads = flag == 1;
    } else if (name == "parity_rows") {
      ASSIGN_OR_RETURN(tuning.max_parity_row_count, ParseCount(name, value, 1, 1 << 30));
    } else {
      return MakeError(StatusCode::kInvalidArgument, "tuning parameter \"{}\" is unknown", name);
    }
  }
  return tuning;
}

}  // namespace stripecache
