// Aligned columns of text, for the output of commands.
#pragma once

#include <string>
#include <vector>

namespace stripecache {

using Table = std::vector<std::vector<std::string>>;

// Requires at least one row, and the same number of cells in every row.
std::string FormatTable(const Table& rows);

}  // namespace stripecache
