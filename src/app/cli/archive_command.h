#pragma once

#include "app/config/node_config.h"

namespace cuckoo::cli {

/// Prints progress and problems to standard error, and the counts to standard output. Fails if a
/// take is damaged or has files that should be gone.
Status run_archive_verification(const config::NodeConfig& config, bool purges, bool is_json);

}  // namespace cuckoo::cli
