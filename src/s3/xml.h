// Writes the XML of responses, and parses that of requests.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "s3/http/field_text.h"

namespace stripecache {

// pugixml would write a carriage return as it is, which a parser then reads as a line feed.
class XmlWriter {
 public:
  explicit XmlWriter(std::string_view root_name);

  // `name` must outlive the writer.
  XmlWriter& OpenElement(std::string_view name);
  XmlWriter& CloseElement();
  // Requires that `text` is UTF-8. A control character becomes a character reference, as in S3.
  XmlWriter& AddElement(std::string_view name, std::string_view text);
  XmlWriter& AddNumber(std::string_view name, uint64_t number);
  XmlWriter& AddFlag(std::string_view name, bool is_set);
  // Closes the open elements.
  std::string FinishDocument();

 private:
  std::string document_;
  std::vector<std::string_view> open_names_;
};

// The form of S3's requests: a root element with records, and with fields of its own.
struct XmlRecords {
  Fields root_fields;
  std::vector<Fields> records;
};

// A field is an element with only text, whose name is unique in its parent.
Result<XmlRecords> ParseXmlRecords(std::string_view document, std::string_view root_name,
                                   std::string_view record_name);

}  // namespace stripecache
