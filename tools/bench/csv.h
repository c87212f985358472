// Reads CSV files as editors and spreadsheets save them.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "common/status.h"

namespace stripecache {

// Receives the fields of one row in the order of `column_names` and then `optional_column_names`.
// The field of an absent column is empty.
using CsvRowHandler = std::function<Status(const std::vector<std::string>& fields)>;

// The header is the first line that has all of `column_names`, in any order and letter case, and it
// determines the delimiter: comma, semicolon, tab or vertical bar. Lines before the header, other
// columns, empty rows and lines that start with "# " are ignored. A quoted field cannot span lines.
// Every error, including one from `handle_row`, names the file and the line.
Status ReadCsvFile(const std::filesystem::path& path, const std::vector<std::string>& column_names,
                   const CsvRowHandler& handle_row,
                   const std::vector<std::string>& optional_column_names = {});

}  // namespace stripecache
