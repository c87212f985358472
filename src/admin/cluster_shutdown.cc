#include "admin/cluster_shutdown.h"

#include <fmt/format.h>

#include <set>

#include "admin/call_batch.h"
#include "common/text.h"
#include "common/units.h"
#include "protocol/exit_messages.h"

namespace stripecache {

Result<size_t> ShutDownNodes(AdminClient& client, Duration timeout) {
  ASSIGN_OR_RETURN(const ClusterMap map, client.FetchMap());
  std::set<std::string> remaining_ids;
  size_t stopped_count = 0;
  Status error = MakeError(StatusCode::kUnavailable, "no reply within {}", FormatDuration(timeout));
  CallBatch batch(client.GetLoop(), timeout);
  for (const NodeInfo& node : map.nodes) {
    if (node.state != NodeState::kDead) remaining_ids.insert(QuoteText(node.node_id));
    batch.AddCall(node.member.address,
                  ShutdownRequest{map.parameters.cluster_id, node.member.incarnation},
                  [&](const Response<ShutdownRequest>& response) {
                    stopped_count += response.status.IsOk();
                    if (response.status.IsOk() || response.is_connection_refused) {
                      remaining_ids.erase(QuoteText(node.node_id));
                    } else {
                      error = response.status;
                    }
                  });
  }
  batch.WaitForResponses();
  if (remaining_ids.empty()) return stopped_count;
  return MakeError(StatusCode::kUnavailable, "stopped {} nodes, but not {}: {}", stopped_count,
                   fmt::join(remaining_ids, ", "), error.GetMessage());
}

}  // namespace stripecache
