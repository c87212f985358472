#include "bench/network/link.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include "common/text.h"
#include "common/units.h"

namespace stripecache {

Result<uint64_t> ParseLinkRate(std::string_view text) {
  const std::string lower_case = absl::AsciiStrToLower(std::string(text));
  absl::string_view quantity = absl::StripSuffix(lower_case, "/s");
  if (absl::ConsumeSuffix(&quantity, "bit")) {
    const Result<uint64_t> rate = ParseSize(std::string(quantity) + "b");
    if (rate.IsOk() && *rate >= 1'000 && *rate <= 1'000'000'000'000) return *rate;
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is not a rate from 1kbit to 1000Gbit, such as 50Mbit or 10Gbit",
                   QuoteText(text));
}

std::string FormatLinkRate(uint64_t bits_per_second) {
  std::string text = FormatSize(bits_per_second);
  return text.replace(text.size() - 1, 1, "bit/s");
}

}  // namespace stripecache
