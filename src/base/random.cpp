#include "base/random.h"

#include <unistd.h>

#include "base/check.h"

namespace cuckoo {

uint64_t SecureRandom::operator()() {
  uint64_t value = 0;
  CUCKOO_CHECK(getentropy(&value, sizeof value) == 0);
  return value;
}

}  // namespace cuckoo
