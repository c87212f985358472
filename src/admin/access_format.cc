#include "admin/access_format.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "common/units.h"

namespace stripecache {
namespace {

using Json = nlohmann::ordered_json;

std::vector<std::string> EscapeTexts(std::vector<std::string> texts) {
  for (std::string& text : texts) text = EscapeText(text);
  return texts;
}

}  // namespace

std::string FormatTokens(const std::vector<ListedToken>& tokens, bool is_json) {
  Json array = Json::array();
  std::string text;
  for (const auto& [id, grant, creation_time] : tokens) {
    const std::string time = fmt::format("{:%FT%TZ}", fmt::gmtime(creation_time / 1s));
    array.push_back({{"name", grant.name},
                     {"read", EscapeTexts(grant.read_prefixes)},
                     {"write", EscapeTexts(grant.write_prefixes)},
                     {"admin", grant.is_admin},
                     {"creation_time", time}});
    text += fmt::format("{}  created {}{}", grant.name, time, grant.is_admin ? "  admin" : "");
    if (!grant.read_prefixes.empty()) text += "  read " + QuoteTexts(grant.read_prefixes);
    if (!grant.write_prefixes.empty()) text += "  write " + QuoteTexts(grant.write_prefixes);
    text += '\n';
  }
  return is_json ? array.dump(2) + '\n' : text;
}

std::string FormatNamespaces(const std::vector<ListedNamespace>& namespaces, bool is_json) {
  const auto format_limit = [](uint64_t bytes) { return bytes == 0 ? "none" : FormatSize(bytes); };
  Json array = Json::array();
  std::string text;
  for (const auto& [prefix, limits, usage, effective_reserve_bytes] : namespaces) {
    array.push_back({{"prefix", EscapeText(prefix)},
                     {"quota_bytes", limits.quota_bytes},
                     {"reserve_bytes", limits.reserve_bytes},
                     {"effective_reserve_bytes", effective_reserve_bytes},
                     {"used_bytes", usage ? Json(usage->used_bytes) : Json()},
                     {"object_count", usage ? Json(usage->object_count) : Json()},
                     {"memory_bytes", usage ? Json(usage->memory_bytes) : Json()}});
    text += fmt::format("{}  quota {}  reserve {}", EscapeText(prefix),
                        format_limit(limits.quota_bytes), format_limit(limits.reserve_bytes));
    if (effective_reserve_bytes < limits.reserve_bytes)
      text += fmt::format(" (capacity allows {})", FormatSize(effective_reserve_bytes));
    text += usage ? fmt::format("  used {}  objects {}  memory {}\n", FormatSize(usage->used_bytes),
                                usage->object_count, FormatSize(usage->memory_bytes))
                  : "  usage not summed yet\n";
  }
  return is_json ? array.dump(2) + '\n' : text;
}

}  // namespace stripecache
