// A libFuzzer target for all that the S3 gateway parses.
//
// Beyond the sanitizers' checks: a result does not depend on how the input is fragmented, a range
// lies within its value, and keys and metadata survive their encodings.

#include "common/text.h"
#include "s3/http/conditions.h"
#include "s3/object_metadata.h"
#include "s3/parser_test_support.h"
#include "s3/xml.h"

namespace stripecache {
namespace {

void CheckHeaders(const HttpRequest& request) {
  CHECK(DecodeQuery(EncodeQuery(request.query)) == request.query);
  std::ignore = EvaluateConditions(request.headers, {.version = "1"});
  if (const Result<std::string> content_type = EncodeObjectMetadata(request.headers);
      content_type.IsOk()) {
    for (const auto& [name, value] : DecodeObjectMetadata(*content_type)) {
      const bool is_normalized = name == "content-encoding" || value == "binary/octet-stream";
      CHECK(is_normalized || GetField(request.headers, name) == value);
    }
  }
  const WallTime now{1369353600s};
  if (const auto signature = ParseSignature(request, now); signature.IsOk() && *signature)
    CHECK(!SignatureVerifier(**signature, {}).VerifyRequest(request).IsOk());
}

void CheckText(std::string_view text) {
  CHECK(DecodeUrlText(EncodeUrlText(text)) == text);
  for (const auto& [name, value] : DecodeObjectMetadata(text))
    CHECK(name.find_first_of(" :\r\n") == std::string::npos);
  if (const Result<RangeSelector> range = ParseRange(text); range.IsOk()) {
    for (const uint64_t size_bytes : {0, 1, 1000}) {
      const Result<ByteInterval> interval = ResolveRange(*range, size_bytes);
      CHECK(!interval.IsOk() || (interval->offset < size_bytes &&
                                 interval->size_bytes - 1 < size_bytes - interval->offset));
    }
  }
  std::ignore = ParseXmlRecords(text, "Delete", "Object");
  if (!IsValidUtf8(text)) return;
  const auto parsed = ParseXmlRecords(
      XmlWriter("Delete").OpenElement("Object").AddElement("Key", text).FinishDocument(), "Delete",
      "Object");
  CHECK(parsed.IsOk() ? parsed->records.at(0).at("Key") == text
                      : text.find('\0') != std::string_view::npos);
}

void CheckInput(std::string_view input) {
  const ParsedRequests parsed = ParseRequests(input);
  CHECK(parsed.requests == ParseRequests(input, /*fragment_size=*/1 + input.size() % 7).requests);
  for (const auto& [request, payload] : parsed.requests) CheckHeaders(request);
  CheckText(input);
}

}  // namespace
}  // namespace stripecache

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  stripecache::CheckInput({reinterpret_cast<const char*>(data), size});
  return 0;
}
