#pragma once

#include <filesystem>

#include "store/replica/store_node.h"

// The files in a store's data_dir through which an operator speaks (docs/runbooks/store-down.md).
// They are no settings, because each applies to one start, and a missed mount lacks it.

namespace cuckoo::node {

/// Sets the `options` of the flag files in `directory`, and returns their paths.
Result<std::vector<std::filesystem::path>> read_flag_files(const std::filesystem::path& directory,
                                                           store::StoreOptions& options);

/// Deletes `flag_files` once the store is ready, and keeps its loss id in the file loss-id.
Detached maintain_flag_files(Scheduler& scheduler, const store::StoreNode& store_node,
                             std::filesystem::path directory,
                             std::vector<std::filesystem::path> flag_files);

}  // namespace cuckoo::node
