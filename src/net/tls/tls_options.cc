#include "stripecache/tls_options.h"

#include <array>

#include "common/status.h"
#include "common/text.h"

namespace stripecache {

Result<TlsMode> ParseTlsMode(std::string_view text) {
  for (const TlsMode mode : {TlsMode::kPreferred, TlsMode::kRequired, TlsMode::kOff}) {
    if (text == GetTlsModeName(mode)) return mode;
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "the TLS mode is {}, but must be preferred, required or off", QuoteText(text));
}

std::string_view GetTlsModeName(TlsMode mode) {
  constexpr std::array<std::string_view, 3> kNames = {"preferred", "required", "off"};
  return kNames.at(static_cast<size_t>(mode));
}

}  // namespace stripecache
