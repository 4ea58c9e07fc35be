#pragma once

#include "store/replica/replica.h"

namespace cuckoo::store {

/// Once in each incarnation, marks the takes as incomplete whose files are missing or too short.
class FileChecker {
 public:
  explicit FileChecker(Replica& replica) : replica_(replica) { check_files(); }

  [[nodiscard]] bool has_checked_files() const {
    return checked_incarnation_ == replica_.disk.get_incarnation();
  }

 private:
  Future<Status> mark_truncated_takes();
  Detached check_files();

  Replica& replica_;
  uint64_t checked_incarnation_ = 0;
};

}  // namespace cuckoo::store
