// The output of `token list` and `namespace list`.
#pragma once

#include <string>
#include <vector>

#include "protocol/access_messages.h"

namespace stripecache {

// Each returns one line for each element, or a JSON array. Prefixes are escaped as by EscapeText.
std::string FormatTokens(const std::vector<ListedToken>& tokens, bool is_json);
std::string FormatNamespaces(const std::vector<ListedNamespace>& namespaces, bool is_json);

}  // namespace stripecache
