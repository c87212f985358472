// Runs the request parser on bytes in memory, for its tests and its fuzzer.
#pragma once

#include <string>
#include <vector>

#include "gateway/request_parser.h"
#include "gateway/string_source.h"

namespace stripecache {

struct ParsedInput {
  // nullopt stands for a request that was discarded for lack of memory.
  std::vector<std::optional<std::vector<std::string>>> requests;
  std::string final_error;

  bool operator==(const ParsedInput&) const = default;
};

inline ParsedInput ParseWholeInput(std::string_view input, BudgetAccount* budget,
                                   size_t fragment_size = SIZE_MAX) {
  StringSource source(input, fragment_size);
  ParsedInput parsed;
  for (;;) {
    const Result<RespRequest> request = ParseRequest(source, budget, 0s);
    if (!request.IsOk()) return {std::move(parsed.requests), request.GetStatus().GetMessage()};
    auto& arguments = parsed.requests.emplace_back();
    if (request->rejection.IsOk()) {
      arguments.emplace(request->arguments.begin(), request->arguments.end());
    }
  }
}

inline std::string EncodeRespRequest(const std::vector<std::string>& arguments) {
  std::string encoded = fmt::format("*{}\r\n", arguments.size());
  for (const std::string& argument : arguments) {
    encoded += fmt::format("${}\r\n{}\r\n", argument.size(), argument);
  }
  return encoded;
}

}  // namespace stripecache
