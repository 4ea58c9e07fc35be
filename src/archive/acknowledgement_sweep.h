#pragma once

#include "archive/archive_writer.h"
#include "cluster/key_value_store.h"

namespace cuckoo::archive {

/// Goes through each bucket once, and writes the copy records and acknowledgements that the takes
/// of release 0.2.0 lack. Without them, the loss of a take or of its newest documents goes
/// unnoticed. etcd records the progress.
class AcknowledgementSweep {
 public:
  AcknowledgementSweep(Scheduler& scheduler, cluster::KeyValueStore& etcd,
                       objects::ObjectStore& bucket)
      : etcd_(etcd), bucket_(bucket), writer_(scheduler, bucket) {}

  /// Handles the next page of takes of the bucket that has `bucket_name`. Sends no request once
  /// that bucket is done. Calls must not overlap.
  Future<Status> sweep_page(std::string bucket_name);

 private:
  Future<Status> acknowledge_takes(std::vector<TakeListing> takes);
  Future<Status> acknowledge_documents(TakeListing listing);

  cluster::KeyValueStore& etcd_;
  objects::ObjectStore& bucket_;
  ArchiveWriter writer_;
  std::string finished_bucket_name_;
};

}  // namespace cuckoo::archive
