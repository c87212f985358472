#include "s3/http/http_message.h"

#define BOOST_BEAST_USE_STD_STRING_VIEW
#include <absl/strings/ascii.h>

#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>

#include "common/text.h"

namespace stripecache {

namespace http = boost::beast::http;
using ErrorCode = boost::beast::error_code;

class HttpRequestReader::Parser final : public http::basic_parser<true> {
 public:
  HttpRequest request;
  std::string request_target;
  MutableByteSpan free_bytes;  // Of the destination for a chunked body.

 private:
  void on_request_impl(http::verb, std::string_view method, std::string_view target, int,
                       ErrorCode&) override {
    request.method = method;
    request_target = target;
  }

  void on_field_impl(http::field, std::string_view name, std::string_view value,
                     ErrorCode& error) override {
    // The trailer of a chunked body could have a checksum, which must not be ignored.
    if (is_header_done()) {
      error = http::error::bad_field;
      return;
    }
    const auto [field, is_new] = request.headers.emplace(ConvertToLowerCase(name), value);
    if (!is_new) field->second += fmt::format(",{}", value);
  }

  size_t on_chunk_body_impl(uint64_t, std::string_view body, ErrorCode&) override {
    const size_t size = std::min(body.size(), free_bytes.size());
    std::memcpy(free_bytes.data(), body.data(), size);
    free_bytes = free_bytes.subspan(size);
    return size;
  }

  // A body with a Content-Length bypasses the parser.
  size_t on_body_impl(std::string_view, ErrorCode&) override { return 0; }
  void on_response_impl(int, std::string_view, int, ErrorCode&) override {}
  void on_header_impl(ErrorCode&) override {}
  void on_body_init_impl(const boost::optional<uint64_t>&, ErrorCode&) override {}
  void on_chunk_header_impl(uint64_t, std::string_view, ErrorCode&) override {}
  void on_finish_impl(ErrorCode&) override {}
};

HttpRequestReader::HttpRequestReader(InputBuffer& input)
    : input_(input), parser_(std::make_unique<Parser>()) {
  parser_->header_limit(InputBuffer::kCapacityBytes);
  parser_->body_limit(UINT64_MAX);
}

HttpRequestReader::~HttpRequestReader() = default;

Result<HttpRequest> HttpRequestReader::ReadHead() {
  // The parser gets the head at once, because its limit applies to each call.
  while (input_.GetBytes().find("\r\n\r\n") == std::string_view::npos)
    RETURN_IF_ERROR(input_.ReceiveMore());
  while (!parser_->is_header_done()) RETURN_IF_ERROR(ParseInput());
  HttpRequest& request = parser_->request;
  if (const std::string* coding = FindField(request.headers, "transfer-encoding");
      coding != nullptr && ConvertToLowerCase(*coding) != "chunked") {
    return MakeError(S3Error::kNotImplemented, "the Transfer-Encoding {} is not supported",
                     QuoteText(*coding));
  }
  const auto [encoded_path, encoded_query] = SplitPair(parser_->request_target, '?');
  std::optional<std::string> path = DecodeUrlText(encoded_path);
  std::optional<Fields> query = DecodeQuery(encoded_query);
  if (!encoded_path.starts_with('/') || !path || !query) {
    return MakeError(S3Error::kBadRequest, "the URL {} is malformed, or repeats a parameter",
                     QuoteText(parser_->request_target));
  }
  request.encoded_path = encoded_path;
  request.path = *std::move(path);
  request.query = *std::move(query);
  if (!parser_->chunked()) remaining_body_bytes_ = parser_->content_length().value_or(0);
  request.body_size_bytes = remaining_body_bytes_;
  request.keeps_connection = parser_->keep_alive();
  return std::move(request);
}

Result<size_t> HttpRequestReader::ReadBody(MutableByteSpan destination) {
  if (IsComplete()) return 0;
  if (remaining_body_bytes_) {
    ASSIGN_OR_RETURN(
        const size_t size,
        input_.ReadSome(destination.first(std::min(destination.size(), *remaining_body_bytes_))));
    *remaining_body_bytes_ -= size;
    return size;
  }
  parser_->free_bytes = destination;
  while (parser_->free_bytes.size() == destination.size() && !parser_->is_done())
    RETURN_IF_ERROR(ParseInput());
  return destination.size() - parser_->free_bytes.size();
}

bool HttpRequestReader::IsComplete() const {
  return remaining_body_bytes_ ? *remaining_body_bytes_ == 0
                               : parser_->chunked() && parser_->is_done();
}

Status HttpRequestReader::ParseInput() {
  const std::string_view bytes = input_.GetBytes();
  if (bytes.empty()) return input_.ReceiveMore();
  ErrorCode error;
  input_.ConsumeBytes(parser_->put(boost::asio::const_buffer(bytes.data(), bytes.size()), error));
  if (error == http::error::need_more) return input_.ReceiveMore();
  if (error)
    return MakeError(S3Error::kBadRequest, "the request is not valid HTTP: {}", error.message());
  return {};
}

std::string FormatResponseHead(int status, const Fields& headers) {
  std::string head = fmt::format("{}{} {}\r\n", kResponsePrefix, status,
                                 http::obsolete_reason(http::int_to_status(status)));
  for (auto [name, value] : headers) {
    std::ranges::replace_if(value, absl::ascii_iscntrl, ' ');
    head += fmt::format("{}: {}\r\n", name, value);
  }
  return head + "\r\n";
}

}  // namespace stripecache
