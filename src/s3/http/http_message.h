// Parses HTTP/1.1 requests, and formats the heads of responses.
//
// Hides Boost.Beast, which is slow to compile.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "s3/http/field_text.h"
#include "s3/http/input_buffer.h"

namespace stripecache {

struct HttpRequest {
  std::string method;
  std::string encoded_path;
  std::string path;  // Starts with a slash.
  Fields query;
  // The names are in lower case. The values of a repeated name are joined with commas.
  Fields headers;
  std::optional<uint64_t> body_size_bytes;  // Absent for the chunked transfer coding.
  bool keeps_connection = false;

  bool operator==(const HttpRequest&) const = default;
};

// Reads one request, and consumes no byte of the next.
class HttpRequestReader {
 public:
  explicit HttpRequestReader(InputBuffer& input);
  ~HttpRequestReader();

  Result<HttpRequest> ReadHead();
  // A ReceiveFunction for the body. Requires that `destination` is not empty.
  Result<size_t> ReadBody(MutableByteSpan destination);
  // Whether the next byte of the input belongs to the next request.
  bool IsComplete() const;

 private:
  class Parser;

  // Passes the input to the parser once, and receives more if that needs it.
  Status ParseInput();

  InputBuffer& input_;
  const std::unique_ptr<Parser> parser_;
  std::optional<uint64_t> remaining_body_bytes_;
};

// Every result starts with this text.
inline constexpr std::string_view kResponsePrefix = "HTTP/1.1 ";

// Control characters in a value become spaces, so that it cannot end its line.
std::string FormatResponseHead(int status, const Fields& headers);

}  // namespace stripecache
