// Conversions between text and sizes or durations.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"
#include "common/time.h"

namespace stripecache {

// Parses a byte count such as "4096", "375MB" (10^6) or "1.5GiB". Units are case-insensitive. Fails
// with kInvalidArgument.
Result<uint64_t> ParseSize(std::string_view text);

// Parses a non-negative duration such as "500us", "1.5s" or "7d". The units are ns, us, ms, s, m, h
// and d; only "0" needs none. Fails with kInvalidArgument, also above 100 years.
Result<Duration> ParseDuration(std::string_view text);

// Returns three significant digits in decimal units, such as "375 MB".
std::string FormatSize(uint64_t size_bytes);

// Returns three significant digits, such as "1.5s".
std::string FormatDuration(Duration duration);

}  // namespace stripecache
