#pragma once

#include "coordinator/downloads/stem_range_restorer.h"
#include "coordinator/downloads/take_snapshots.h"
#include "coordinator/export/export.h"
#include "protocol/api/api.pb.h"
#include "store/client/store_client.h"

namespace cuckoo::coordinator {

struct ApiRequest;

/// A manifest lists only the first ranges of a very fragmented stem. kComplete reads the frames of
/// such a stem to list them all.
enum class RangeListing { kAsStored, kComplete };

/// Reads the metadata of takes: finished ones from the stores, open ones from their room's record.
class TakeReader {
 public:
  TakeReader(Scheduler& scheduler, cluster::KeyValueStore& key_value_store,
             store::StoreClient& store);

  Future<Result<api::Take>> get_take(TakeId take_id, uint32_t revision = store::kNewestRevision,
                                     RangeListing listing = RangeListing::kAsStored);
  /// Fails with kConflict if the take is open.
  Future<Result<api::Take>> get_finished_take(TakeId take_id,
                                              uint32_t revision = store::kNewestRevision,
                                              RangeListing listing = RangeListing::kAsStored);

  /// Like get_finished_take(), but reads etcd only if the stores lack the revision. For a caller
  /// that has seen the take finished, and so need not wait for the room's record to agree.
  Future<Result<api::Take>> reread_finished_take(TakeId take_id, uint32_t revision);

  /// Like get_finished_take(), and as current, but cheap enough for every range request.
  Future<Result<SnapshotPointer>> get_snapshot(TakeId take_id, uint32_t revision);
  /// Returns the one that was read for the request's link, if there is one.
  Future<Result<SnapshotPointer>> get_snapshot(const ApiRequest& request);

  /// Oldest first. Open takes do not count toward `limit`.
  Future<Result<api::TakePage>> list_room_takes(RoomId room_id, std::string page_token,
                                                size_t limit);

 private:
  Future<Result<api::Take>> read_sealed_take(TakeId take_id, uint32_t revision,
                                             RangeListing listing);
  /// Events and erasures follow the record, so without a fault they agree with the take's state.
  Future<> wait_for_record_update(TakeId take_id);

  Scheduler& scheduler_;
  cluster::KeyValueStore& key_value_store_;
  store::StoreClient& store_;
  StemRangeRestorer range_restorer_;
  TakeSnapshots snapshots_;
};

/// `manifest` is one of `page`'s.
api::TakeSummary summarize_listed_take(const store::TakePage& page, const pb::Manifest& manifest);

}  // namespace cuckoo::coordinator
