#include "gateway/commands.h"

#include "common/text.h"
#include "protocol/record.h"

namespace stripecache {

Result<int64_t> ParseBoundedInteger(std::string_view name, std::string_view text, int64_t minimum,
                                    int64_t maximum) {
  const std::optional<int64_t> value = ParseRespInteger(text);
  if (value && *value >= minimum && *value <= maximum) return *value;
  return MakeError(StatusCode::kInvalidArgument, "invalid {} {}: expected an integer from {} to {}",
                   name, QuoteText(text), minimum, maximum);
}

Status ValidateKeys(RedisArguments keys) {
  for (const std::string_view key : keys) RETURN_IF_ERROR(ValidateKey(key));
  return {};
}

}  // namespace stripecache
