// Prints the median times of a set and a get in milliseconds, for compare_interfaces.py.
//
// Usage: time_client ADDRESS CALL_COUNT < VALUE

#include <algorithm>
#include <iostream>
#include <sstream>

#include "common/bytes.h"
#include "common/status.h"
#include "common/time.h"
#include "stripecache/client.h"

namespace stripecache {
namespace {

template <typename Call, typename Predicate>
double TimeCalls(int call_count, const Call& call, const Predicate& is_correct) {
  std::vector<Duration> durations(call_count);
  for (Duration& duration : durations) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    const auto result = call();
    duration = std::chrono::steady_clock::now() - start_time;
    CHECK(is_correct(result));
  }
  std::ranges::sort(durations);
  return 1000 * ToSeconds(durations.at(call_count / 2));
}

void PrintTimes(const std::string& address, int call_count, const std::string& value) {
  const Result<Client> client = Client::Create({address});
  CHECK(client.IsOk(), "{}", client.GetStatus().GetMessage());
  const double set_time = TimeCalls(
      call_count, [&] { return client->Set("key", AsBytes(value)); }, std::mem_fn(&Status::IsOk));
  const double get_time = TimeCalls(
      call_count, [&] { return client->Get("key"); },
      [&](const Result<Value>& actual) { return actual.IsOk() && AsText(actual->bytes) == value; });
  fmt::print("{} {}\n", set_time, get_time);
}

}  // namespace
}  // namespace stripecache

int main(int argument_count, char** arguments) {
  CHECK(argument_count == 3, "usage: time_client ADDRESS CALL_COUNT < VALUE");
  std::ios::sync_with_stdio(false);
  std::ostringstream value;
  value << std::cin.rdbuf();
  stripecache::PrintTimes(arguments[1], std::stoi(arguments[2]), value.str());
}
