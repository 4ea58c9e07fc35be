#include "archive/acknowledgement_sweep.h"

#include "cluster/keys.h"
#include "store/client/concurrency.h"

namespace cuckoo::archive {
namespace {

/// The bucket's name, followed by the key after which the sweep continues.
const std::string kSweepProgressKey = cluster::kKeyPrefix + "archive_sweep";
/// Sorts after every room id and file name.
const std::string kLastKeySuffix = "z";
constexpr size_t kSweepConcurrency = 4;

}  // namespace

Future<Status> AcknowledgementSweep::sweep_page(std::string bucket_name) {
  if (bucket_name == finished_bucket_name_) co_return Status();
  const Result<cluster::KeyValue> progress = co_await etcd_.get(kSweepProgressKey);
  if (!progress) co_return progress.error();
  const std::string after_key =
      progress->value.starts_with(bucket_name) ? progress->value.substr(bucket_name.size()) : "";
  std::string next_after_key = kTakesPrefix + kLastKeySuffix;
  if (after_key == next_after_key) {
    finished_bucket_name_ = bucket_name;
    co_return Status();
  }
  const ArchiveReader::TakeVisitor visit_first_page =
      [&](std::vector<TakeListing> takes) -> Future<Result<bool>> {
    next_after_key = make_take_prefix(takes.back().take_id) + kLastKeySuffix;
    const Status status = co_await acknowledge_takes(std::move(takes));
    if (!status) co_return status.error();
    co_return false;
  };
  ArchiveReader reader(bucket_);
  const Status status = co_await reader.visit_takes(kTakesPrefix, after_key, visit_first_page);
  if (!status) co_return status;
  cluster::Transaction update{.conditions = {{kSweepProgressKey, progress->revision}}};
  update.puts.push_back({kSweepProgressKey, bucket_name + next_after_key});
  const Result<cluster::Revision> revision = co_await etcd_.commit(std::move(update));
  co_return revision || revision.has_error(ErrorCode::kConflict) ? Status() : revision.error();
}

Future<Status> AcknowledgementSweep::acknowledge_takes(std::vector<TakeListing> takes) {
  std::string after_key = make_copy_key(takes.front().take_id);
  after_key.pop_back();
  // A record that the page has no room for is written again.
  const Result<objects::ObjectPage> records =
      co_await bucket_.list_objects(kCopiesPrefix, after_key);
  if (!records) co_return records.error();
  const auto acknowledge_take = [&](size_t index) -> Future<Status> {
    const TakeListing& listing = takes[index];
    if (listing.is_deleted || listing.revisions.empty()) co_return Status();
    const std::string key = make_copy_key(listing.take_id);
    Status status;
    if (!std::ranges::binary_search(records->keys, key))
      status = co_await bucket_.put_object(key, "");
    if (status) status = co_await acknowledge_documents(listing);
    co_return status;
  };
  co_return co_await store::run_concurrently(takes.size(), kSweepConcurrency, acknowledge_take);
}

Future<Status> AcknowledgementSweep::acknowledge_documents(TakeListing listing) {
  const size_t file_count = listing.files.size();
  Status status = co_await writer_.acknowledge_revision(listing);
  if (status) status = co_await writer_.acknowledge_annotations(listing);
  if (!status || listing.files.size() == file_count) co_return status;
  // The take may have been deleted since it was listed.
  const TakeListing no_removals{listing.take_id};
  const Result<TakeListing> outcome = co_await writer_.remove_data(no_removals);
  co_return outcome ? Status() : outcome.error();
}

}  // namespace cuckoo::archive
