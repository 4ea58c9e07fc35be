#include "store/replica/purge_service.h"

#include "store/client/concurrency.h"
#include "store/replica/take_visitor.h"

namespace cuckoo::store {
namespace {

constexpr size_t kPurgeMarksPerPage = 8192;
constexpr Duration kPurgePollInterval = 25ms;
constexpr Duration kPurgeRetryDelay = 500ms;
constexpr Duration kMarkSweepInterval = 5s;

}  // namespace

PurgeService::PurgeService(Replica& replica, Repairer& repairer, ChunkStore& chunk_store)
    : replica_(replica), repairer_(repairer), chunk_store_(chunk_store) {
  replica.add_handler(*this, &PurgeService::purge_user);
  delete_marks_periodically();
}

Future<Result<pb::PurgeUserResponse>> PurgeService::purge_user(pb::PurgeUserRequest request) {
  if (request.user_hash().size() != kUserHashBytes)
    co_return Error{ErrorCode::kInvalidArgument, "user_hash must have 16 bytes"};
  Scheduler& scheduler = replica_.environment.scheduler;
  const Time deadline =
      scheduler.now() + std::min<Duration>(request.timeout_ms() * 1ms, kStoreCallTimeout);
  bool has_takes = false;
  std::vector<PurgeMark> marks;
  const auto read_progress = [&](DiskReader& reader) {
    // Read first, because one transaction replaces the user's index entry with a mark.
    has_takes = has_user_takes(reader, request.user_hash());
    marks = list_purge_marks(reader, request.user_hash(), "", kPurgeMarksPerPage);
  };
  while (true) {
    const Status status = co_await replica_.run_read(read_progress);
    if (!status) co_return status.error();
    if (!marks.empty() && busy_hashes_.insert(request.user_hash()).second)
      purge_user_marks(request.user_hash(), marks);
    pb::PurgeUserResponse response;
    response.set_is_purged(!has_takes && marks.empty());
    if (response.is_purged() || scheduler.now() >= deadline) co_return response;
    co_await scheduler.sleep_for(kPurgePollInterval);
  }
}

Detached PurgeService::purge_user_marks(std::string user_hash, std::vector<PurgeMark> marks) {
  std::vector<PurgeMark> rewritten_marks;
  const auto rewrite_take = [&](size_t index) -> Future<Status> {
    const TakeId take_id = marks[index].take_id;
    bool needs_repair = false;
    const auto read_mark = [&](DiskReader& reader) {
      needs_repair = is_incomplete(reader, take_id);
    };
    Status status = co_await replica_.run_read(read_mark);
    if (status && needs_repair) status = co_await repairer_.repair_take(take_id);
    // A repair that finds a chunk lost has rewritten all the others.
    if (status || status.has_error(ErrorCode::kDataLoss)) rewritten_marks.push_back(marks[index]);
    co_return Status();
  };
  Status status = co_await run_concurrently(marks.size(), kBackgroundConcurrency, rewrite_take);
  if (status) status = co_await delete_marks(rewritten_marks, true);
  if (!status || rewritten_marks.size() < marks.size())
    co_await replica_.environment.scheduler.sleep_for(kPurgeRetryDelay);
  busy_hashes_.erase(user_hash);
}

Future<Status> PurgeService::delete_marks(std::vector<PurgeMark> marks, bool is_urgent) {
  if (marks.empty()) co_return Status();
  RetiredBlobs retired_blobs = RetiredBlobs::kIgnore;
  if (std::ranges::any_of(marks, &PurgeMark::is_retired))
    retired_blobs = is_urgent ? RetiredBlobs::kZeroNow : RetiredBlobs::kAwait;
  const uint64_t incarnation = replica_.disk.get_incarnation();
  Status status = co_await chunk_store_.await_zeroing(retired_blobs);
  if (status) status = replica_.disk.check_incarnation(incarnation);
  const auto delete_records = [&](DiskTransaction& transaction) {
    for (const PurgeMark& mark : marks) transaction.delete_record(mark.key);
  };
  if (status) status = co_await replica_.run_write(delete_records);
  co_return status;
}

Detached PurgeService::delete_marks_periodically() {
  std::string start_after;
  std::vector<PurgeMark> marks;
  const auto read_page = [&](DiskReader& reader) {
    marks = list_purge_marks(reader, "", start_after, kPurgeMarksPerPage);
    start_after = marks.size() < kPurgeMarksPerPage ? "" : marks.back().key;
    std::erase_if(marks,
                  [&](const PurgeMark& mark) { return is_incomplete(reader, mark.take_id); });
  };
  while (true) {
    if (start_after.empty()) co_await replica_.environment.scheduler.sleep_for(kMarkSweepInterval);
    Status status = co_await replica_.run_read(read_page);
    if (status) status = co_await delete_marks(marks, false);
    if (!status) start_after.clear();
  }
}

}  // namespace cuckoo::store
