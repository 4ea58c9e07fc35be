#pragma once

#include "app/local_cluster/local_cluster.h"

namespace cuckoo::local_cluster {

/// Returns the IPv4 address of the first network interface that is running and can broadcast.
Result<std::string> find_lan_ip();

/// Moves the planned coordinators' API and the mixers' media to `ip`, with HTTPS and wss. Call it
/// once the mixers have a browser_port. The certificate for `ip` is kept in `secrets_directory`.
Status enable_lan_access(LocalCluster& cluster, const std::filesystem::path& secrets_directory,
                         const std::string& ip);

}  // namespace cuckoo::local_cluster
