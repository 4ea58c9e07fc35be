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
  if (listing.is_deleted || listing.revisions.empty()) {
    ++(listing.is_deleted ? report.deleted_take_count : report.unfinished_take_count);
    co_return Status();
  }
  uint32_t expected_number = 1;
  for (const uint32_t number : listing.revisions) {
    if (number != expected_number && number < store::kMinRevisionFloor) {
      co_return Error{ErrorCode::kDataLoss,
                      fmt::format("object {}{} does not exist", make_take_prefix(listing.take_id),
                                  make_revision_file(expected_number))};
    }
    ++expected_number;
  }
  const auto annotations = co_await read_annotations(bucket, listing);
  if (!annotations && !annotations.has_error(ErrorCode::kNotFound)) co_return annotations.error();
  ArchiveReader reader(bucket);
  const auto manifests = co_await reader.verify_take(listing);
  if (!manifests) co_return manifests.error();
  ++report.intact_take_count;
  report.revision_count += manifests->size();
  for (const pb::Stem& stem : manifests->rbegin()->second.stems())
    report.frame_count += stem.frame_count();
  co_return Status();
}

}  // namespace

Future<Result<VerificationReport>> verify_archive(Scheduler& scheduler,
                                                  objects::ObjectStore& bucket,
                                                  VerificationOptions options) {
  const Status settings = co_await bucket.check_settings();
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
  const ArchiveReader::TakeVisitor check_takes =
      [&](std::vector<TakeListing> takes) -> Future<Result<bool>> {
    const auto check_entry = [&](size_t index) { return check_take(takes[index]); };
    const Status status =
        co_await store::run_concurrently(takes.size(), kVerificationConcurrency, check_entry);
    if (!status) co_return status.error();
    options.report_progress(report, static_cast<double>(takes.back().take_id.room_id) * 0x1p-64);
    co_return true;
  };
  const Status status = co_await reader.visit_takes(kTakesPrefix, "", check_takes);
  if (!status) co_return status.error();
  co_return report;
}

}  // namespace cuckoo::archive
