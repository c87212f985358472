// The signature, format version and checksum around the state that a daemon stores.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/serialization.h"

namespace stripecache {

struct StateEnvelope {
  std::string_view signature;
  uint32_t format_version = 0;
  std::string_view owner_name;  // For error messages, such as "controller".

  template <typename State>
  std::string EncodeState(const State& state) const {
    return WrapBody(Serialize(state));
  }

  // Empty `bytes` are the default state. Fails with kCorrupt, or with kInvalidArgument for another
  // format version.
  template <typename State>
  Result<State> DecodeState(std::string_view bytes) const {
    if (bytes.empty()) return State();
    ASSIGN_OR_RETURN(const std::string body, UnwrapBody(bytes));
    return Deserialize<State>(body);
  }

  std::string WrapBody(const std::string& body) const;
  Result<std::string> UnwrapBody(std::string_view bytes) const;
};

}  // namespace stripecache
