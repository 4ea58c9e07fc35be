#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/frame.h"
#include "base/ids.h"
#include "cluster/environment.h"
#include "store/client/annotations.pb.h"
#include "store/client/remaining_copy.h"
#include "store/client/stem_page.h"

namespace cuckoo::store {

class TakeCatalog;

inline constexpr size_t kMaxTakesPerPage = 100;
inline constexpr uint32_t kMaxFramesPerPage = 2048;
inline constexpr uint32_t kNewestRevision = 0;

struct TakePage {
  /// Can be shorter than the limit, or empty, although more pages follow.
  std::vector<pb::Manifest> manifests;
  /// URL-safe text. Empty on the last page.
  std::string next_page_token;
  /// Reading these gives kDataLoss, so their `manifests` have only the room id and the number.
  std::vector<TakeId> damaged_take_ids;
};

struct UserErasure {
  size_t erased_take_count = 0;
  /// Omits the stores' own files, which find_unpurged_stores() checks.
  RemainingCopies remaining_copies;
};

/// Changes with everything that readers see of a finished take.
struct TakeVersion {
  uint32_t revision = 0;
  /// 0 for a take that only the archive has.
  uint64_t manifest_id = 0;
  /// Ascending.
  std::vector<MemberId> erased_member_ids;
  pb::TakeAnnotations annotations;
};

/// A part of a take's description that a mixer has signed, and that the stores may lack.
struct ProvenCapture {
  pb::TakeDescription timeline;
  /// The addition fails with kUnavailable if the stores have a higher fence than its fence_number.
  std::optional<pb::Participant> participant;
};

/// What one member adds to a take, before or after its seal.
struct TakeAddition {
  TakeId take_id;
  /// Needs member_id and user_id. Its declarations are added to the take's.
  pb::Participant participant;
  /// In any order, and take_number is ignored. A position that a revision has keeps its frame.
  std::vector<StemFrame> frames;
  /// The caller has read a revision of the take. If the stores lack it, the archive has it.
  bool is_take_finished = false;
  std::optional<ProvenCapture> proven_capture;
};

/// Reads, extends and administers finished takes. Open takes are listed in their room's record.
///
/// While too few replicas answer, calls fail with kUnavailable, or with kUnknownOutcome if one of
/// them may have applied a change. Every call can be repeated.
/// Once the placement map is loaded, only erase_user(), drain_store() and get_store_statuses() need
/// etcd.
class StoreClient {
 public:
  virtual ~StoreClient() = default;

  /// Fails with kNotFound if the take is unknown, open or deleted, or has no such revision.
  virtual Future<Result<pb::Manifest>> get_manifest(TakeId take_id,
                                                    uint32_t revision = kNewestRevision) = 0;

  /// Reads no manifest. Fails like get_manifest(). No later call returns an earlier version.
  virtual Future<Result<TakeVersion>> get_take_version(TakeId take_id) = 0;
  /// Merges `update` into the annotations of a finished take, on two replicas and in the archive.
  virtual Future<Status> annotate_take(TakeId take_id, pb::TakeAnnotations update) = 0;

  /// Succeeds once two replicas have synced the addition, which then is in the take's first
  /// revision or makes a new one. The take can be in any state, even unknown. The payloads are
  /// copied before the call returns. Fails with kNotFound if the take is deleted, with
  /// kPermissionDenied if the member is erased from it, and with kRateLimited past the member's
  /// quota.
  virtual Future<Status> add_to_take(const TakeAddition& addition) = 0;

  /// False for an unknown take too.
  virtual Future<Result<bool>> is_take_deleted(TakeId take_id) = 0;
  /// True if something of the take is saved, and it is neither sealed nor deleted.
  virtual Future<Result<bool>> is_take_open(TakeId take_id) = 0;
  /// When the take was first sealed, by the clocks of two stores. 0 if that is unknown.
  virtual Future<Result<int64_t>> get_sealed_unix_ms(TakeId take_id) = 0;

  /// Oldest first. `page_token` is empty for the first page. `limit` is 1 to kMaxTakesPerPage.
  virtual Future<Result<TakePage>> list_room_takes(RoomId room_id, std::string page_token,
                                                   size_t limit) = 0;
  /// The first kMaxTakesPerPage that are is_take_open(). Can include some that no longer are.
  virtual Future<Result<std::vector<TakeId>>> list_open_takes(RoomId room_id) = 0;
  /// Succeeds once most stores have confirmed that etcd has all that they have seen of it.
  virtual Future<Status> confirm_etcd() = 0;
  /// Succeeds once most stores have on disk that etcd has passed the last revision that this node
  /// has seen. That takes up to 1.5 s.
  virtual Future<Status> record_etcd_revision() = 0;
  /// True if the room has had a singer in a take whose number is above `sequence`.
  virtual Future<Result<bool>> has_take_after(RoomId room_id, uint32_t sequence) = 0;
  /// Newest first.
  virtual Future<Result<TakePage>> list_user_takes(std::string user_id, std::string page_token,
                                                   size_t limit) = 0;
  /// Newest first.
  virtual Future<Result<TakePage>> list_all_takes(std::string page_token, size_t limit) = 0;

  /// Returns up to `max_frame_count` of the member's frames from `first_stamp` on, whose
  /// take_number is ignored. Fails with kDataLoss if no reachable replica has an intact copy of one
  /// of them. To read several pages of one revision, pass its number.
  virtual Future<Result<pb::StemPage>> read_stem(TakeId take_id, MemberId member_id,
                                                 Stamp first_stamp,
                                                 uint32_t max_frame_count = kMaxFramesPerPage,
                                                 uint32_t revision = kNewestRevision) = 0;

  /// Succeeds again for a deleted take. Fails with kNotFound if the take is unknown or open.
  virtual Future<Status> delete_take(TakeId take_id) = 0;

  /// Removes the user's audio, name and id from every finished take, also from one that no running
  /// store knows yet.
  virtual Future<Result<UserErasure>> erase_user(std::string user_id) = 0;

  /// Starts moving everything off a store; it is done at STORE_STATE_DRAINED. Declares it lost
  /// instead if it is absent, or if it `is_down` (unregistered) and not draining yet. Fails with
  /// kConflict if fewer than three stores would remain.
  virtual Future<Status> drain_store(std::string node_id, bool is_down = false) = 0;

  /// Empty until three stores have started and the placement map exists.
  virtual Future<Result<std::vector<pb::StoreStatus>>> get_store_statuses() = 0;

  /// The stores' take states, for the archive.
  virtual TakeCatalog& get_catalog() = 0;
};

std::unique_ptr<StoreClient> create_store_client(Environment environment);

}  // namespace cuckoo::store
