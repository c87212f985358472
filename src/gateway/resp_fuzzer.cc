// A libFuzzer target for the request parser and the key patterns.
//
// Beyond the sanitizers' checks: the result does not depend on how the input is fragmented, every
// parsed request survives encoding and parsing again, and the memory budget is returned in full.

#include "gateway/glob.h"
#include "gateway/parser_test_support.h"

namespace stripecache {
namespace {

void CheckInput(std::string_view input) {
  BufferBudget budget(8 * kKiB);
  BufferBudget large_budget(kGiB);
  BudgetAccount account(budget);
  BudgetAccount large_account(large_budget);
  const ParsedInput parsed = ParseWholeInput(input, &account);
  CHECK(parsed == ParseWholeInput(input, &account, /*fragment_size=*/1 + input.size() % 7));
  CHECK(ParseWholeInput(input, nullptr).requests.size() <= parsed.requests.size());
  CHECK(budget.GetUsedBytes() == 0);
  for (const auto& arguments : parsed.requests) {
    if (!arguments || arguments->empty()) continue;
    CHECK(ParseWholeInput(EncodeRespRequest(*arguments), &large_account).requests.at(0) ==
          arguments);
    const GlobPattern pattern(arguments->front().substr(0, 256));
    const std::string key = arguments->back().substr(0, 256);
    CHECK(!pattern.MatchesKey(key) || key.starts_with(pattern.GetLiteralPrefix()));
  }
}

}  // namespace
}  // namespace stripecache

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  stripecache::CheckInput({reinterpret_cast<const char*>(data), size});
  return 0;
}
