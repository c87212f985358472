// Time types. A TimePoint is monotonic and has no meaning in another process.
#pragma once

#include <chrono>

namespace stripecache {

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::steady_clock::time_point;
using WallTime = std::chrono::system_clock::time_point;
using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

inline double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace stripecache
