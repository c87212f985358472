#include "s3/xml.h"

#include <pugixml.hpp>

#include "common/text.h"
#include "s3/s3_error.h"

namespace stripecache {
namespace {

constexpr uint64_t kMaxCodePoint = 0x10FFFF;

// pugixml ends a text at a null character, and so would turn one key into another.
bool MayHaveNullCharacter(std::string_view document) {
  for (size_t index = 0; (index = document.find("&#", index)) != std::string_view::npos;) {
    index += 2;
    const bool is_hexadecimal = document.substr(index).starts_with('x');
    const std::string_view digits = SplitPair(document.substr(index + is_hexadecimal), ';').first;
    const uint64_t code_point = ParseUnsigned(digits, is_hexadecimal ? 16 : 10).value_or(0);
    if (code_point == 0 || code_point > kMaxCodePoint) return true;
  }
  return document.find('\0') != std::string_view::npos;
}

Status AddField(const pugi::xml_node& element, Fields& fields) {
  if (element.type() != pugi::node_element) return {};
  const auto [field, is_new] = fields.emplace(element.name(), "");
  for (const pugi::xml_node& child : element) field->second += child.value();
  const auto is_element = [](const pugi::xml_node& child) {
    return child.type() == pugi::node_element;
  };
  if (is_new && element.find_child(is_element).empty()) return {};
  return MakeError(S3Error::kMalformedXml, "the element {} is repeated, or has child elements",
                   QuoteText(element.name()));
}

}  // namespace

XmlWriter::XmlWriter(std::string_view root_name) : open_names_{root_name} {
  // Clients do not expect a namespace in an error.
  document_ =
      fmt::format("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<{}{}>", root_name,
                  root_name == "Error" ? "" : " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"");
}

XmlWriter& XmlWriter::OpenElement(std::string_view name) {
  document_.append("<").append(name).append(">");
  open_names_.push_back(name);
  return *this;
}

XmlWriter& XmlWriter::CloseElement() {
  document_.append("</").append(open_names_.back()).append(">");
  open_names_.pop_back();
  return *this;
}

XmlWriter& XmlWriter::AddElement(std::string_view name, std::string_view text) {
  OpenElement(name);
  for (const char character : text) {
    if (static_cast<uint8_t>(character) < ' ') {
      document_ += fmt::format("&#{};", static_cast<int>(character));
    } else if (character == '&' || character == '<' || character == '>') {
      document_ += character == '&' ? "&amp;" : character == '<' ? "&lt;" : "&gt;";
    } else {
      document_ += character;
    }
  }
  return CloseElement();
}

XmlWriter& XmlWriter::AddNumber(std::string_view name, uint64_t number) {
  return AddElement(name, std::to_string(number));
}

XmlWriter& XmlWriter::AddFlag(std::string_view name, bool is_set) {
  return AddElement(name, is_set ? "true" : "false");
}

std::string XmlWriter::FinishDocument() {
  while (!open_names_.empty()) CloseElement();
  return std::move(document_);
}

Result<XmlRecords> ParseXmlRecords(std::string_view document, std::string_view root_name,
                                   std::string_view record_name) {
  if (MayHaveNullCharacter(document))
    return MakeError(S3Error::kMalformedXml,
                     "the body has a null character, or an invalid character reference");
  pugi::xml_document tree;
  const pugi::xml_parse_result result =
      tree.load_buffer(document.data(), document.size(),
                       pugi::parse_default | pugi::parse_ws_pcdata, pugi::encoding_utf8);
  if (!result)
    return MakeError(S3Error::kMalformedXml, "the body is not XML: {} at byte {}",
                     result.description(), result.offset);
  const pugi::xml_node root = tree.document_element();
  if (root.name() != root_name)
    return MakeError(S3Error::kMalformedXml, "the root element is {}, expected {}",
                     QuoteText(root.name()), root_name);
  XmlRecords parsed;
  for (const pugi::xml_node& child : root) {
    if (child.name() != record_name) {
      RETURN_IF_ERROR(AddField(child, parsed.root_fields));
      continue;
    }
    Fields& record = parsed.records.emplace_back();
    for (const pugi::xml_node& element : child) RETURN_IF_ERROR(AddField(element, record));
  }
  return parsed;
}

}  // namespace stripecache
