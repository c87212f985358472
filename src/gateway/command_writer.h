// Runs the writes of one command so that none overrides a write that starts after its client has
// disconnected.
//
// A write commits only with proof that the client was connected after the reservation of its
// version. The absence of a FIN is no proof: it may be lost, or queued behind unsent requests.
#pragma once

#include <string>
#include <vector>

#include "client/write/write_operation.h"
#include "gateway/commands.h"

namespace stripecache {

// One thread uses a writer.
class CommandWriter {
 public:
  // `success_reply` is the whole reply to the command, of at least 4 bytes. The caller writes it.
  CommandWriter(RedisSession& session, std::string success_reply);

  // Refuses what DeleteKeys would, before the caller has looked up each key for the reply.
  static Status ValidateDeleteCount(RedisSession& session, size_t key_count);

  // Call first. Waits until the client can receive a probe, if it needs one.
  Status PrepareConnection();
  Status SetValue(Write write);
  Status DeleteKeys(RedisArguments keys);

 private:
  // Commits no write before all have their versions. `probe_size` is a number of bytes.
  Status RunBatch(std::vector<Write> writes, size_t probe_size);
  Status ConfirmClient(size_t probe_size);

  GatewayContext& gateway_;
  SocketStream& stream_;
  const std::string success_reply_;
  const bool is_client_local_;
  size_t probe_offset_ = 0;  // In success_reply_.
};

}  // namespace stripecache
