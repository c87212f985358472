#include "common/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <array>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

#include "common/bytes.h"
#include "common/text.h"

namespace stripecache {
namespace {

struct Unit {
  const char* name;
  uint64_t multiplier;
};

constexpr uint64_t kSecond = 1'000'000'000;
constexpr uint64_t kDay = 86'400 * kSecond;
// Leaves room to add any parsed duration to a TimePoint.
constexpr uint64_t kMaxDurationNanoseconds = 36'500 * kDay;
constexpr uint64_t kMaxSizeBytes = uint64_t{1} << 60;

constexpr size_t kDecimalSizeUnitCount = 5;
constexpr auto kSizeUnits = std::to_array<Unit>({{"B", 1},
                                                 {"kB", 1'000},
                                                 {"MB", 1'000'000},
                                                 {"GB", 1'000'000'000},
                                                 {"TB", 1'000'000'000'000},
                                                 {"KiB", kKiB},
                                                 {"MiB", kMiB},
                                                 {"GiB", kGiB},
                                                 {"TiB", 1024 * kGiB}});
constexpr auto kDurationUnits = std::to_array<Unit>({{"ns", 1},
                                                     {"us", 1'000},
                                                     {"ms", 1'000'000},
                                                     {"s", kSecond},
                                                     {"m", 60 * kSecond},
                                                     {"h", 3'600 * kSecond},
                                                     {"d", kDay}});

struct Quantity {
  long double number = 0;  // Represents every 64-bit integer exactly.
  std::string unit_name;
};

std::optional<Quantity> SplitQuantity(std::string_view text) {
  text = TrimWhitespace(text);
  if (text.empty() || !(absl::ascii_isdigit(text[0]) || text[0] == '.')) return std::nullopt;
  Quantity quantity;
  const auto result =
      std::from_chars(text.begin(), text.end(), quantity.number, std::chars_format::fixed);
  if (result.ec != std::errc()) return std::nullopt;
  quantity.unit_name = TrimWhitespace({result.ptr, text.end()});
  return quantity;
}

std::optional<long double> ApplyUnit(const Quantity& quantity, std::span<const Unit> units) {
  for (const Unit& unit : units) {
    if (absl::EqualsIgnoreCase(quantity.unit_name, unit.name)) {
      return std::round(quantity.number * static_cast<long double>(unit.multiplier));
    }
  }
  return std::nullopt;
}

std::string FormatQuantity(double value, std::span<const Unit> units, std::string_view separator) {
  // The threshold is below 1 so that a value never rounds to "1e+03" of the smaller unit.
  constexpr double kRoundingThreshold = 0.9995;
  const Unit* selected = units.data();
  for (const Unit& unit : units) {
    if (std::abs(value) >= kRoundingThreshold * static_cast<double>(unit.multiplier)) {
      selected = &unit;
    }
  }
  const double number = value / static_cast<double>(selected->multiplier);
  return std::abs(number) >= 100 ? fmt::format("{:.0f}{}{}", number, separator, selected->name)
                                 : fmt::format("{:.3g}{}{}", number, separator, selected->name);
}

}  // namespace

Result<uint64_t> ParseSize(std::string_view text) {
  std::optional<Quantity> quantity = SplitQuantity(text);
  if (quantity && quantity->unit_name.empty() && quantity->number == std::floor(quantity->number)) {
    quantity->unit_name = "B";
  }
  const auto size = quantity ? ApplyUnit(*quantity, kSizeUnits) : std::nullopt;
  if (!size) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} is not a size: expected a number and one of the units B, kB, MB, GB, TB, "
                     "KiB, MiB, GiB or TiB, such as 375MB",
                     QuoteText(text));
  }
  if (*size > kMaxSizeBytes) {
    return MakeError(StatusCode::kInvalidArgument, "size {} exceeds 2^60 bytes", QuoteText(text));
  }
  return static_cast<uint64_t>(*size);
}

Result<Duration> ParseDuration(std::string_view text) {
  const std::optional<Quantity> quantity = SplitQuantity(text);
  if (quantity && quantity->unit_name.empty() && quantity->number == 0) return Duration(0);
  const auto nanoseconds = quantity ? ApplyUnit(*quantity, kDurationUnits) : std::nullopt;
  if (!nanoseconds) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} is not a duration: expected a number and one of the units ns, us, ms, s, "
                     "m, h or d, such as 10s",
                     QuoteText(text));
  }
  if (*nanoseconds > kMaxDurationNanoseconds) {
    return MakeError(StatusCode::kInvalidArgument, "duration {} exceeds 100 years",
                     QuoteText(text));
  }
  return Duration(static_cast<int64_t>(*nanoseconds));
}

std::string FormatSize(uint64_t size_bytes) {
  return FormatQuantity(static_cast<double>(size_bytes),
                        std::span(kSizeUnits).first(kDecimalSizeUnitCount), " ");
}

std::string FormatDuration(Duration duration) {
  if (duration == Duration(0)) return "0s";
  return FormatQuantity(static_cast<double>(duration.count()), kDurationUnits, "");
}

}  // namespace stripecache
