#include "store/replica/scrubber.h"

#include "base/log.h"
#include "store/client/concurrency.h"
#include "store/replica/take_visitor.h"

namespace cuckoo::store {
namespace {

constexpr Duration kLoadPollInterval = 500ms;
constexpr Duration kFailedPassDelay = 3s;
constexpr Duration kBudgetInterval = 50ms;
constexpr Duration kCursorSaveInterval = 10s;
/// For each of the kBackgroundConcurrency takes whose inventories are verified at once.
constexpr Duration kInventoryInterval = 200ms;
constexpr uint64_t kScrubbedBytesPerAppendedByte = 2;

}  // namespace

Scrubber::Scrubber(Replica& replica, Repairer& repairer, const BlobService& blob_service)
    : replica_(replica), repairer_(repairer), blob_service_(blob_service) {
  scrub_periodically();
}

Detached Scrubber::scrub_periodically() {
  Scheduler& scheduler = replica_.environment.scheduler;
  while (!replica_.is_loaded()) co_await scheduler.sleep_for(kLoadPollInterval);
  while (true) {
    auto inventory_pass = verify_inventories();
    const Status blob_status = co_await verify_blobs();
    const Status inventory_status = co_await inventory_pass;
    const bool is_complete = blob_status && inventory_status;
    if (is_complete) ++pass_count_;
    co_await scheduler.sleep_for(is_complete ? replica_.options.scrub_interval : kFailedPassDelay);
  }
}

Future<Status> Scrubber::verify_blobs() {
  ScrubStep step;
  std::vector<std::string> obsolete_keys;
  const auto load_cursor = [&](DiskReader& reader) {
    step.next_cursor = reader.read_record(kScrubCursorKey).value_or("");
  };
  const auto run_step = [&](DiskReader& reader) {
    step = reader.scrub_blobs(step.next_cursor, is_intact_blob);
  };
  const auto save_progress = [&](DiskTransaction& transaction) {
    transaction.write_record(kScrubCursorKey, step.next_cursor);
    for (const std::string& key : std::exchange(obsolete_keys, {})) transaction.delete_record(key);
  };
  const Scheduler& scheduler = replica_.environment.scheduler;
  Time save_time = scheduler.now();
  Status status = co_await replica_.run_read(load_cursor);
  do {
    if (status) status = co_await replica_.run_read(run_step);
    if (status) status = co_await repair_damage(step.damaged_keys);
    if (!status) break;
    std::ranges::move(step.obsolete_keys, std::back_inserter(obsolete_keys));
    co_await charge_bytes(step.byte_count);
    if (!step.next_cursor.empty() && scheduler.now() < save_time + kCursorSaveInterval) continue;
    // A full disk is still scrubbed.
    std::ignore = co_await replica_.run_write(save_progress);
    save_time = scheduler.now();
  } while (!step.next_cursor.empty());
  co_return status;
}

Future<> Scrubber::charge_bytes(size_t byte_count) {
  for (budget_bytes_ -= static_cast<double>(byte_count); budget_bytes_ < 0;) {
    const uint64_t initial_bytes = blob_service_.get_appended_bytes();
    co_await replica_.environment.scheduler.sleep_for(kBudgetInterval);
    budget_bytes_ += replica_.options.scrub_bytes_per_second * to_seconds(kBudgetInterval);
    if (replica_.disk.is_slow()) continue;
    budget_bytes_ += static_cast<double>(kScrubbedBytesPerAppendedByte *
                                         (blob_service_.get_appended_bytes() - initial_bytes));
  }
  co_return {};
}

Future<Status> Scrubber::repair_damage(const std::vector<std::string>& disk_keys) {
  std::set<TakeId> take_ids;
  for (const std::string& disk_key : disk_keys) {
    if (const auto name = parse_disk_key(disk_key)) take_ids.insert(name->first);
  }
  auto next_take = take_ids.begin();
  const auto repair_next = [&](size_t) { return repair_take(*next_take++); };
  co_return co_await run_concurrently(take_ids.size(), kBackgroundConcurrency, repair_next);
}

Future<Status> Scrubber::repair_take(TakeId take_id) {
  auto repair = repairer_.repair_take(take_id);
  const Status status = co_await repair;
  if (status.has_error(ErrorCode::kDataLoss)) log_error("{}", status.error().message);
  co_return Status();
}

Future<Status> Scrubber::verify_inventories() {
  // A pass starts at a random group, so that frequent restarts do not starve the last ones.
  const uint32_t first_group = replica_.environment.random.draw_index(kGroupCount);
  const auto verify_one = std::bind_front(&Scrubber::verify_inventory, this);
  TakeQuery query{replica_.get_current_groups() >> first_group << first_group};
  Status status = co_await visit_takes(replica_, TakeIndex::kStates, query, verify_one);
  query.groups = replica_.get_current_groups() & ~query.groups;
  if (status) status = co_await visit_takes(replica_, TakeIndex::kStates, query, verify_one);
  co_return status;
}

Future<Status> Scrubber::verify_inventory(TakeId take_id) {
  co_await replica_.environment.scheduler.sleep_for(kInventoryInterval);
  bool needs_repair = false;
  const auto compare_keys = [&](DiskReader& reader) {
    const pb::TakeState state = read_state(reader, take_id);
    // Only a repair confirms that the chunks lack the erased members. The Rebuilder has the takes
    // that are marked incomplete.
    needs_repair = !is_open(state) && !is_incomplete(reader, take_id) &&
                   (!state.erased_member_ids().empty() ||
                    list_needed_blobs(reader, state) != list_blobs(reader, take_id));
  };
  const Status status = co_await replica_.run_read(compare_keys);
  if (!status || !needs_repair) co_return status;
  co_return co_await repair_take(take_id);
}

}  // namespace cuckoo::store
