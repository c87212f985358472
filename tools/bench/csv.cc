#include "bench/csv.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "common/file.h"
#include "common/text.h"

namespace stripecache {
namespace {

using Fields = std::vector<std::string>;

struct CsvHeader {
  char delimiter = ',';
  size_t field_count = 0;
  std::vector<size_t> column_indexes;  // `field_count` for an absent column.
};

// `position` moves from the opening quote to the byte after the closing quote.
Result<std::string> ParseQuotedField(std::string_view line, size_t& position) {
  std::string field;
  while (true) {
    const size_t quote = line.find('"', ++position);
    if (quote == std::string_view::npos) {
      return MakeError(StatusCode::kInvalidArgument, "a quoted field has no closing quote");
    }
    field += line.substr(position, quote - position);
    position = quote + 1;
    if (position == line.size() || line[position] != '"') return field;
    field += '"';
  }
}

Result<Fields> SplitFields(std::string_view line, char delimiter) {
  Fields fields;
  for (size_t position = 0; position <= line.size(); ++position) {
    position = std::min(line.find_first_not_of(' ', position), line.size());
    if (position < line.size() && line[position] == '"') {
      ASSIGN_OR_RETURN(fields.emplace_back(), ParseQuotedField(line, position));
      position = std::min(line.find_first_not_of(' ', position), line.size());
      if (position < line.size() && line[position] != delimiter) {
        return MakeError(StatusCode::kInvalidArgument, "field {} has text after its closing quote",
                         fields.size());
      }
    } else {
      const size_t end = std::min(line.find(delimiter, position), line.size());
      absl::StripAsciiWhitespace(&fields.emplace_back(line.substr(position, end - position)));
      position = end;
    }
  }
  while (!fields.empty() && fields.back().empty()) fields.pop_back();
  return fields;
}

std::optional<CsvHeader> ParseHeader(const std::string& line, const Fields& column_names,
                                     const Fields& optional_column_names) {
  for (const char delimiter : {',', ';', '\t', '|'}) {
    Result<Fields> fields = SplitFields(absl::AsciiStrToLower(line), delimiter);
    if (!fields.IsOk()) continue;
    for (std::string& field : *fields) std::ranges::replace(field, ' ', '_');
    CsvHeader header{.delimiter = delimiter, .field_count = fields->size()};
    for (const std::string& name : column_names) {
      if (std::ranges::count(*fields, name) != 1) break;
      header.column_indexes.push_back(std::ranges::find(*fields, name) - fields->begin());
    }
    if (header.column_indexes.size() != column_names.size()) continue;
    for (const std::string& name : optional_column_names) {
      if (std::ranges::count(*fields, name) > 1) return std::nullopt;
      header.column_indexes.push_back(std::ranges::find(*fields, name) - fields->begin());
    }
    return header;
  }
  return std::nullopt;
}

Status ParseRow(const CsvHeader& header, std::string_view line, const CsvRowHandler& handle_row) {
  ASSIGN_OR_RETURN(Fields fields, SplitFields(line, header.delimiter));
  if (fields.empty()) return {};
  if (fields.size() > header.field_count) {
    return MakeError(StatusCode::kInvalidArgument, "the row has {} fields, but the header has {}",
                     fields.size(), header.field_count);
  }
  fields.resize(header.field_count + 1);
  Fields selected_fields;
  selected_fields.reserve(header.column_indexes.size());
  for (const size_t index : header.column_indexes) {
    selected_fields.push_back(std::exchange(fields[index], {}));
  }
  return handle_row(selected_fields);
}

}  // namespace

Status ReadCsvFile(const std::filesystem::path& path, const Fields& column_names,
                   const CsvRowHandler& handle_row, const Fields& optional_column_names) {
  ASSIGN_OR_RETURN(const std::vector<TextLine> lines, ReadTextLines(path));
  std::optional<CsvHeader> header;
  std::string_view header_text;
  for (const TextLine& line : lines) {
    if (!header) {
      header = ParseHeader(line.text, column_names, optional_column_names);
      header_text = line.text;
      continue;
    }
    // A key can start with '#', so only a line that is not a valid row is a comment.
    const Status status = ParseRow(*header, line.text, handle_row);
    if (!status.IsOk() && !line.text.starts_with("# ") && line.text != header_text) {
      return MakeError(StatusCode::kInvalidArgument, "{} line {}: {}", path.string(),
                       line.line_number, status.GetMessage());
    }
  }
  if (!header && !lines.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "{} line {}: expected the header {}, got {}",
                     path.string(), lines[0].line_number, absl::StrJoin(column_names, ","),
                     QuoteText(lines[0].text.substr(0, 80)));
  }
  return {};
}

}  // namespace stripecache
