#include "archive/verification.h"

#include <fmt/core.h>

#include "archive/annotation_files.h"
#include "archive/archive_guard.h"
#include "archive/archive_writer.h"
#include "store/client/blob_format.h"
#include "store/client/concurrency.h"

namespace cuckoo::archive {
namespace {

constexpr size_t kVerificationConcurrency = 16;

/// Counts an intact take in `report`.
Future<Status> verify_listed_take(objects::ObjectStore& bucket, TakeListing listing,
                                  VerificationReport& report) {
  ArchiveReader reader(bucket);
  if (listing.is_deleted || listing.revisions.empty()) {
    Result<bool> is_lost = false;
    if (!listing.is_deleted) is_lost = co_await reader.has_copy_record(listing.take_id);
    if (!is_lost) co_return is_lost.error();
    if (*is_lost) co_return make_lost_take_error(listing.take_id);
    ++(listing.is_deleted ? report.deleted_take_count : report.unfinished_take_count);
    co_return Status();
  }
  uint32_t previous_number = 0;
  for (const uint32_t number : listing.revisions) {
    const bool follows_restore =
        previous_number != 0 && number == previous_number + kRestoredRevisionStep;
    if (number != previous_number + 1 && !follows_restore && number < store::kMinRevisionFloor) {
      co_return Error{ErrorCode::kDataLoss,
                      fmt::format("the revision before object {}{} does not exist",
                                  make_take_prefix(listing.take_id), make_revision_file(number))};
    }
    previous_number = number;
  }
  const auto annotations = co_await read_annotations(bucket, listing);
  if (!annotations && !annotations.has_error(ErrorCode::kNotFound)) co_return annotations.error();
  const auto manifests = co_await reader.verify_take(listing);
  if (!manifests) co_return manifests.error();
  ++report.intact_take_count;
  report.revision_count += manifests->size();
  for (const pb::Stem& stem : manifests->rbegin()->second.stems())
    report.frame_count += stem.frame_count();
  co_return Status();
}

/// Reads the keys under kCopiesPrefix in step with the takes, which have the same order.
class CopyRecordCursor {
 public:
  explicit CopyRecordCursor(objects::ObjectStore& bucket) : bucket_(bucket) {}

  /// Returns the takes after those of earlier calls, up to `last_take_id`.
  Future<Result<std::set<TakeId>>> advance_to(TakeId last_take_id) {
    while (has_more_ && after_key_ < make_copy_key(last_take_id)) {
      const auto page = co_await bucket_.list_objects(kCopiesPrefix, after_key_);
      if (!page) co_return page.error();
      for (const std::string& key : page->keys) {
        if (const std::optional<TakeId> take_id = parse_copy_key(key)) take_ids_.insert(*take_id);
        after_key_ = key;
      }
      has_more_ = page->has_more;
    }
    const auto end = take_ids_.upper_bound(last_take_id);
    std::set<TakeId> take_ids(take_ids_.begin(), end);
    take_ids_.erase(take_ids_.begin(), end);
    co_return take_ids;
  }

 private:
  objects::ObjectStore& bucket_;
  std::set<TakeId> take_ids_;
  std::string after_key_;
  bool has_more_ = true;
};

}  // namespace

Future<Result<VerificationReport>> verify_archive(Scheduler& scheduler,
                                                  objects::ObjectStore& bucket,
                                                  VerificationOptions options) {
  const Status settings = co_await bucket.check_settings(kArchivePrefix);
  if (!settings) co_return settings.error();
  const Result<std::string> identity = co_await bucket.get_object(kIdentityKey);
  if (!identity) co_return identity.error();
  if (const Result<std::string> id = parse_archive_id(*identity); !id) co_return id.error();

  ArchiveReader reader(bucket);
  ArchiveWriter writer(scheduler, bucket);
  VerificationReport report;
  const auto check_take = [&](TakeListing listing) -> Future<Status> {
    Status status = co_await verify_listed_take(bucket, listing, report);
    if (status.has_error(ErrorCode::kDataLoss)) {
      // A removal can have purged files since they were listed.
      const Result<TakeListing> later_listing = co_await reader.list_take(listing.take_id);
      if (!later_listing) co_return later_listing.error();
      listing = *later_listing;
      status = co_await verify_listed_take(bucket, listing, report);
    }
    if (status.has_error(ErrorCode::kDataLoss)) {
      ++report.damaged_take_count;
      options.report_problem(fmt::format("take {} is damaged: {}", format_take_id(listing.take_id),
                                         status.error().message));
    } else if (!status) {
      co_return status;
    }
    if (std::ranges::none_of(listing.files, std::bind_front(&TakeListing::is_masked, &listing)))
      co_return Status();
    if (options.purges) {
      const Result<TakeListing> outcome = co_await writer.remove_data(listing);
      co_return outcome ? Status() : outcome.error();
    }
    ++report.unpurged_take_count;
    options.report_problem(
        fmt::format("take {} still has deleted or erased files", format_take_id(listing.take_id)));
    co_return Status();
  };
  CopyRecordCursor copy_records(bucket);
  const auto check_range = [&](std::vector<TakeListing> takes,
                               TakeId last_take_id) -> Future<Status> {
    Result<std::set<TakeId>> unlisted_ids = co_await copy_records.advance_to(last_take_id);
    if (!unlisted_ids) co_return unlisted_ids.error();
    for (const TakeListing& take : takes) unlisted_ids->erase(take.take_id);
    for (const TakeId take_id : *unlisted_ids) takes.push_back({take_id});
    const auto check_entry = [&](size_t index) { return check_take(takes[index]); };
    co_return co_await store::run_concurrently(takes.size(), kVerificationConcurrency, check_entry);
  };
  const ArchiveReader::TakeVisitor check_takes =
      [&](std::vector<TakeListing> takes) -> Future<Result<bool>> {
    const TakeId last_take_id = takes.back().take_id;
    const Status status = co_await check_range(std::move(takes), last_take_id);
    if (!status) co_return status.error();
    options.report_progress(report, static_cast<double>(last_take_id.room_id) * 0x1p-64);
    co_return true;
  };
  Status status = co_await reader.visit_takes(kTakesPrefix, "", check_takes);
  const TakeId highest_take_id{UINT64_MAX, UINT32_MAX};
  if (status) status = co_await check_range(std::vector<TakeListing>(), highest_take_id);
  if (!status) co_return status.error();
  // Otherwise a bucket that was replaced meanwhile would look like the archive's end.
  const Result<std::string> later_identity = co_await bucket.get_object(kIdentityKey);
  if (!later_identity) co_return later_identity.error();
  if (*later_identity != *identity)
    co_return Error{ErrorCode::kUnavailable, "object " + kIdentityKey + " has changed meanwhile"};
  co_return report;
}

}  // namespace cuckoo::archive
