// The JSON form of keys and prefixes, which are arbitrary bytes.
#pragma once

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "common/text.h"

namespace stripecache {

// Returns a string, or {"base64": ...} if `key` is not valid UTF-8.
inline nlohmann::ordered_json ConvertKeyToJson(std::string_view key) {
  using Json = nlohmann::ordered_json;
  return IsValidUtf8(key) ? Json(key) : Json{{"base64", absl::Base64Escape(std::string(key))}};
}

}  // namespace stripecache
