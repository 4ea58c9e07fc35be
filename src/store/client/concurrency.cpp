#include "store/client/concurrency.h"

#include <algorithm>
#include <vector>

namespace cuckoo::store {

Future<Status> run_concurrently(size_t task_count, size_t concurrency,
                                std::function<Future<Status>(size_t)> task) {
  size_t next_index = 0;
  Status outcome;
  const auto run_worker = [&]() -> Future<> {
    while (outcome && next_index < task_count) {
      const Status status = co_await task(next_index++);
      if (outcome) outcome = status;
    }
    co_return {};
  };
  std::vector<Future<>> workers;
  while (workers.size() < std::min(concurrency, task_count)) workers.push_back(run_worker());
  for (Future<>& worker : workers) co_await worker;
  co_return outcome;
}

}  // namespace cuckoo::store
