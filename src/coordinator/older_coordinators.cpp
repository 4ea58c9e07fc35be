#include "coordinator/older_coordinators.h"

#include <fmt/core.h>

namespace cuckoo::coordinator {
namespace {

constexpr uint32_t kMixProposalRevision = 2;
static_assert(kMixProposalRevision <= cluster::kProtocolRevision);

}  // namespace

Status check_no_older_coordinator(const cluster::NodeDirectory& directory) {
  for (const auto& [node_id, node] : directory.get_nodes()) {
    if (node.role() != pb::NODE_ROLE_COORDINATOR ||
        node.protocol_revision() >= kMixProposalRevision)
      continue;
    return Error{ErrorCode::kUnavailable,
                 fmt::format("coordinator {} runs an older release, beside which this write is not "
                             "safe; retry once it is upgraded or stopped",
                             node_id)};
  }
  return {};
}

}  // namespace cuckoo::coordinator
