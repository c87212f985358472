// Runs the request parser on bytes in memory, for its tests and its fuzzer.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "gateway/request_parser.h"

namespace stripecache {

class StringSource final : public ByteSource {
 public:
  // PeekBytes returns at most `fragment_size` bytes.
  StringSource(std::string_view bytes, size_t fragment_size)
      : bytes_(bytes), fragment_size_(fragment_size) {}

  Result<std::string_view> PeekBytes() override {
    if (bytes_.empty()) return MakeEndError();
    return bytes_.substr(0, fragment_size_);
  }
  void ConsumeBytes(size_t size) override { bytes_ = bytes_.substr(size); }
  Status ReadBytes(MutableByteSpan destination) override {
    if (bytes_.size() < destination.size()) return MakeEndError();
    std::ranges::copy(AsBytes(bytes_).first(destination.size()), destination.begin());
    ConsumeBytes(destination.size());
    return {};
  }

 private:
  static Status MakeEndError() { return {StatusCode::kUnavailable, "end of input"}; }

  std::string_view bytes_;
  const size_t fragment_size_;
};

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
