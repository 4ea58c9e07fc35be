#include "cluster/read_coalescer.h"

namespace cuckoo::cluster {

Future<Result<KeyValue>> ReadCoalescer::read_key(std::string key) {
  const bool is_send_scheduled = !queued_reads_.empty();
  auto entry = queued_reads_[std::move(key)].emplace_back().get_future();
  if (is_send_scheduled) return entry;
  const Time send_time = last_send_time_ + interval_;
  if (send_time > scheduler_.now() && (was_last_send_shared_ || pending_read_count_ != 0)) {
    scheduler_.schedule_at(send_time, [this] { send_queued_reads(); });
  } else {
    send_queued_reads();
  }
  return entry;
}

void ReadCoalescer::send_queued_reads() {
  std::map<std::string, Waiters> reads = std::exchange(queued_reads_, {});
  last_send_time_ = scheduler_.now();
  was_last_send_shared_ = reads.size() > 1 || reads.begin()->second.size() > 1;
  for (auto& [key, waiters] : reads) send_read(key, std::move(waiters));
}

Detached ReadCoalescer::send_read(std::string key, Waiters waiters) {
  ++pending_read_count_;
  Future<Result<KeyValue>> reply = send_read_(std::move(key), KeyValueStore::kTimeout - interval_);
  const Result<KeyValue> entry = co_await reply;
  --pending_read_count_;
  for (const auto& waiter : waiters) waiter.resolve(entry);
}

}  // namespace cuckoo::cluster
