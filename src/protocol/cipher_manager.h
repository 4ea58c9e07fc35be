#pragma once

#ifdef __x86_64__
#include <intel-ipsec-mb.h>

#include "base/check.h"

namespace cuckoo::protocol {

/// Holds libipsec-mb's functions for this CPU. Those for AES-GCM do not change it, so threads share
/// it. Only servers link the library.
inline const IMB_MGR& get_cipher_manager() {
  static const IMB_MGR* const manager = [] {
    IMB_MGR* result = alloc_mb_mgr(0);
    CUCKOO_CHECK(result != nullptr);
    init_mb_mgr_auto(result, nullptr);
    CUCKOO_CHECK(imb_get_errno(result) == 0);
    return result;
  }();
  return *manager;
}

}  // namespace cuckoo::protocol
#endif
