#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/future.h"
#include "base/ids.h"

namespace cuckoo::coordinator {

/// Runs the writes of each take's annotations one at a time, so that only those of different
/// coordinators overlap.
class AnnotationQueue {
 public:
  static constexpr size_t kMaxWritesPerTake = 32;

  /// Fails with kRateLimited if kMaxWritesPerTake are unfinished.
  Future<Status> run_write(TakeId take_id, std::function<Future<Status>()> write);

 private:
  /// The first of each take is running.
  std::map<TakeId, std::deque<Promise<>>> writes_;
};

}  // namespace cuckoo::coordinator
