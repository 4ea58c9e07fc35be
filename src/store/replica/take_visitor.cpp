#include "store/replica/take_visitor.h"

#include "store/client/concurrency.h"

namespace cuckoo::store {

Future<Status> visit_take_pages(Replica& replica, TakeIndex index, TakeQuery query,
                                std::function<Future<Status>(std::vector<TakeId>)> visitor) {
  std::vector<TakeId> take_ids;
  const auto read_page = [&](DiskReader& reader) { take_ids = list_takes(reader, index, query); };
  while (true) {
    Status status = co_await replica.run_read(read_page);
    if (status && !take_ids.empty()) status = co_await visitor(take_ids);
    if (!status || take_ids.size() < query.limit) co_return status;
    query.start_after = take_ids.back();
  }
}

Future<Status> visit_takes(Replica& replica, TakeIndex index, TakeQuery query,
                           std::function<Future<Status>(TakeId)> visitor) {
  return visit_take_pages(replica, index, query, [visitor](const std::vector<TakeId>& take_ids) {
    return run_concurrently(take_ids.size(), kBackgroundConcurrency,
                            [=](size_t take_index) { return visitor(take_ids[take_index]); });
  });
}

}  // namespace cuckoo::store
