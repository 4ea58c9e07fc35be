#include "base/random.h"

#include <openssl/rand.h>

#include "base/check.h"

namespace cuckoo {

uint64_t SecureRandom::operator()() {
  uint64_t value = 0;
  CUCKOO_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&value), sizeof value) == 1);
  return value;
}

}  // namespace cuckoo
