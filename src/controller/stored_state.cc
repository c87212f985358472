#include "controller/stored_state.h"

#include "protocol/state_envelope.h"

namespace stripecache {
namespace {

constexpr StateEnvelope kEnvelope{"stripecache state\n", 1, "controller"};

}  // namespace

std::string EncodeStoredState(const StoredState& state) { return kEnvelope.EncodeState(state); }

Result<StoredState> DecodeStoredState(std::string_view bytes) {
  return kEnvelope.DecodeState<StoredState>(bytes);
}

}  // namespace stripecache
