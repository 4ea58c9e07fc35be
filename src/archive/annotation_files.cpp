#include "archive/annotation_files.h"

#include "store/client/take_annotations.h"
#include "store/client/take_state.h"

namespace cuckoo::archive {
namespace {

constexpr int kAnnotationAttemptCount = 8;
/// A list that overlaps a write and a deletion can miss both files, but not all of these.
constexpr uint32_t kKeptAnnotationFileCount = 4;

uint32_t get_newest_annotation_number(const TakeListing& listing) {
  return listing.annotation_numbers.empty() ? 0 : *listing.annotation_numbers.rbegin();
}

Error make_annotation_contention_error() {
  return {ErrorCode::kUnavailable, "the take's annotations keep changing"};
}

/// Updates `listing` to one whose newest file has the result.
Future<Result<pb::TakeAnnotations>> read_newest_annotations(objects::ObjectStore& bucket,
                                                            TakeListing& listing) {
  ArchiveReader reader(bucket);
  Status status;
  for (int attempt_count = 0; attempt_count < kAnnotationAttemptCount; ++attempt_count) {
    const uint32_t number = get_newest_annotation_number(listing);
    pb::TakeAnnotations annotations;
    if (number == 0 || listing.is_deleted) co_return annotations;
    status =
        co_await reader.read_document(listing.take_id, make_annotations_file(number), annotations);
    if (!status && !status.has_error(ErrorCode::kDataLoss)) co_return status.error();
    // A delayed writer can reuse the number of a deleted file, but the newest is never deleted.
    Result<TakeListing> later_listing = co_await reader.list_take(listing.take_id);
    if (!later_listing) co_return later_listing.error();
    listing = std::move(*later_listing);
    if (get_newest_annotation_number(listing) != number)
      status = make_annotation_contention_error();
    if (status) co_return annotations;
  }
  co_return status.error();
}

/// What this fails to delete is left to the next write, or to the purge that follows a deletion.
Future<> delete_outdated_annotations(objects::ObjectStore& bucket, TakeListing listing) {
  for (const uint32_t number : listing.annotation_numbers) {
    if (!listing.is_deleted &&
        number + kKeptAnnotationFileCount > get_newest_annotation_number(listing))
      break;
    const std::string prefix = make_take_prefix(listing.take_id);
    const std::string file = make_annotations_file(number);
    const Status status = co_await bucket.delete_object(prefix + make_acknowledgement_file(file));
    if (status) std::ignore = co_await bucket.delete_object(prefix + file);
  }
  co_return Unit();
}

}  // namespace

Future<Result<pb::TakeAnnotations>> read_annotations(objects::ObjectStore& bucket,
                                                     TakeListing listing) {
  const Result<pb::TakeAnnotations> annotations = co_await read_newest_annotations(bucket, listing);
  if (listing.is_deleted) co_return store::make_no_take_error(listing.take_id);
  co_return annotations;
}

Future<Result<pb::TakeAnnotations>> write_annotations(objects::ObjectStore& bucket, TakeId take_id,
                                                      pb::TakeAnnotations update,
                                                      bool replaces_damage) {
  ArchiveReader reader(bucket);
  const std::string prefix = make_take_prefix(take_id);
  for (int attempt_count = 0; attempt_count < kAnnotationAttemptCount; ++attempt_count) {
    Result<TakeListing> listing = co_await reader.list_take(take_id);
    if (!listing) co_return listing.error();
    const Result<pb::TakeAnnotations> current = co_await read_newest_annotations(bucket, *listing);
    if (!current && !(replaces_damage && current.has_error(ErrorCode::kDataLoss)))
      co_return current;
    const uint32_t number = get_newest_annotation_number(*listing);
    if (listing->is_deleted || (current && store::includes_annotations(*current, update))) {
      const std::string acknowledgement = make_acknowledgement_file(make_annotations_file(number));
      if (!listing->is_deleted && number != 0 && !listing->files.contains(acknowledgement)) {
        const Status status = co_await bucket.put_object(prefix + acknowledgement, "");
        if (!status) co_return status.error();
      }
      co_await delete_outdated_annotations(bucket, *listing);
      if (listing->is_deleted) co_return store::make_no_take_error(take_id);
      co_return current;
    }
    const std::string document =
        encode_document(current ? store::merge_annotations(*current, update) : update);
    const Status status =
        co_await bucket.put_object_if_absent(prefix + make_annotations_file(number + 1), document);
    if (!status && !status.has_error(ErrorCode::kConflict)) co_return status.error();
  }
  co_return make_annotation_contention_error();
}

}  // namespace cuckoo::archive
