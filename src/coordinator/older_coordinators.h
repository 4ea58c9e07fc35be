#pragma once

#include "cluster/node_directory.h"

namespace cuckoo::coordinator {

/// Fails with kUnavailable while `directory` lists a coordinator of release 0.2.0. It would
/// overwrite a mix that this release is saving, issue revoked links after its revocation of all
/// links, and fail to read its songs.
Status check_no_older_coordinator(const cluster::NodeDirectory& directory);

}  // namespace cuckoo::coordinator
