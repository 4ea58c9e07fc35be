#pragma once

namespace cuckoo::platform {

/// Unmaps the resident pages of the shared libraries' read-only segments. Loading and initializing
/// a library maps megabytes that are never read again. A page that is used later is mapped again
/// from the page cache. The program's own pages stay mapped.
void release_library_pages();

}  // namespace cuckoo::platform
