#include "platform/server/library_pages.h"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <span>

namespace cuckoo::platform {
namespace {

int release_read_only_segments(dl_phdr_info* library, size_t /*size*/, void* /*context*/) {
  // The program and the vDSO have no absolute path here.
  if (library->dlpi_name[0] != '/') return 0;
  for (const ElfW(Phdr) & segment : std::span(library->dlpi_phdr, library->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    const uintptr_t start = library->dlpi_addr + segment.p_vaddr;
    const size_t page_offset = start % getpagesize();
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader reports addresses as integers.
    madvise(reinterpret_cast<void*>(start - page_offset), page_offset + segment.p_filesz,
            MADV_DONTNEED);
  }
  return 0;
}

}  // namespace

void release_library_pages() { dl_iterate_phdr(release_read_only_segments, nullptr); }

}  // namespace cuckoo::platform
