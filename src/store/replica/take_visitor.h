#pragma once

#include "store/replica/replica.h"

namespace cuckoo::store {

/// How many takes one kind of background work handles at once.
inline constexpr size_t kBackgroundConcurrency = 32;

/// Runs `visitor` on each page of the takes in `index`, and stops at the first failure.
Future<Status> visit_take_pages(Replica& replica, TakeIndex index, TakeQuery query,
                                std::function<Future<Status>(std::vector<TakeId>)> visitor);
/// Runs `visitor` on the takes in `index`, several at once, and stops at the first failure.
Future<Status> visit_takes(Replica& replica, TakeIndex index, TakeQuery query,
                           std::function<Future<Status>(TakeId)> visitor);

}  // namespace cuckoo::store
