// A ByteSource over bytes in memory.
#pragma once

#include <algorithm>
#include <string_view>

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

}  // namespace stripecache
