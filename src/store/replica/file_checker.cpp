#include "store/replica/file_checker.h"

namespace cuckoo::store {
namespace {

constexpr Duration kFileCheckInterval = 500ms;

}  // namespace

Future<Status> FileChecker::mark_truncated_takes() {
  ScrubStep step;
  const auto run_step = [&](DiskReader& reader) {
    step = reader.find_truncated_blobs(step.next_cursor);
  };
  const auto mark_takes = [&](DiskTransaction& transaction) {
    for (const std::string& disk_key : step.damaged_keys) {
      const auto name = parse_disk_key(disk_key);
      // The take may have been handed off since the step.
      if (name && transaction.read_record(disk_key)) set_incomplete(transaction, name->first, true);
    }
  };
  Status status;
  do {
    status = co_await replica_.run_read(run_step);
    if (status && !step.damaged_keys.empty()) status = co_await replica_.run_write(mark_takes);
  } while (status && !step.next_cursor.empty());
  co_return status;
}

Detached FileChecker::check_files() {
  while (true) {
    co_await replica_.environment.scheduler.sleep_for(kFileCheckInterval);
    if (has_checked_files()) continue;
    const uint64_t incarnation = replica_.disk.get_incarnation();
    const Status status = co_await mark_truncated_takes();
    if (status) checked_incarnation_ = incarnation;
  }
}

}  // namespace cuckoo::store
