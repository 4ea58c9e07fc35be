#pragma once

#include "store/client/blob_format.h"
#include "store/client/placement_map.h"
#include "store/client/take_state.h"
#include "store/replica/chunk_store.h"

// The layout of takes in a ChunkStore (docs/store-formats.md). Everything here runs in disk jobs.

namespace cuckoo::store {

inline constexpr std::string_view kIdentityKey = "i";
inline constexpr std::string_view kStoredMapKey = "p";
inline constexpr std::string_view kScrubCursorKey = "s";
/// Exists once a take has moved to the archive.
inline constexpr std::string_view kMovedTakesKey = "A";

/// The first byte of the keys that continue with a take id.
enum class TakeIndex : char {
  kBlobs = 'b',
  kUnconfirmed = 'c',
  kUnrevised = 'n',
  kOpen = 'o',
  kQuotas = 'q',
  kIncomplete = 'r',
  kStates = 't'
};
inline constexpr size_t kTakePrefixBytes = 1 + kEncodedTakeIdBytes;

std::string make_take_key(TakeIndex index, TakeId take_id);
std::string make_disk_key(TakeId take_id, BlobKey key);
std::optional<std::pair<TakeId, BlobKey>> parse_disk_key(std::string_view disk_key);
bool is_intact_blob(std::string_view disk_key, std::string_view blob);
/// Returns an exclusive upper bound for the keys that start with `prefix`.
std::string get_prefix_end(std::string_view prefix);

struct TakeQuery {
  GroupSet groups = GroupSet().set();
  TakeId start_after;
  size_t limit = 256;
};

/// `index` must be neither kBlobs nor kQuotas.
std::vector<TakeId> list_takes(DiskReader& reader, TakeIndex index, const TakeQuery& query);
std::vector<pb::TakeState> list_states(DiskReader& reader, const TakeQuery& query);
/// Returns up to `limit` states after `start_after` whose big-endian room id starts with `prefix`.
std::vector<pb::TakeState> list_range_states(DiskReader& reader, std::string_view prefix,
                                             TakeId start_after, size_t limit);
/// Returns up to request.limit() + 1 sort keys.
std::vector<std::string> list_sort_keys(DiskReader& reader, const pb::ListTakesRequest& request);
/// True if the state of an open or finished take has the user.
bool has_user_takes(DiskReader& reader, const std::string& user_hash);
BlobKeys list_blobs(DiskReader& reader, TakeId take_id, BlobKey first_key = {});
bool has_blobs(DiskReader& reader, TakeId take_id);

std::optional<pb::TakeState> find_state(DiskReader& reader, TakeId take_id);
/// An unknown take is open.
pb::TakeState read_state(DiskReader& reader, TakeId take_id);
std::optional<std::string> read_intact_blob(DiskReader& reader, TakeId take_id, BlobKey key);
/// Returns nothing if this store has no intact copy.
std::optional<SealedTake> read_manifest(DiskReader& reader, TakeId take_id, uint64_t manifest_id);
/// Returns the newest manifest, or nothing if this store has no intact copy.
std::optional<SealedTake> read_sealed_take(DiskReader& reader, const pb::TakeState& state);

/// Returns the blobs of a finished take, or nothing if its manifest is needed and not intact.
std::optional<BlobKeys> list_needed_blobs(DiskReader& reader, const pb::TakeState& state);
/// Returns the stored blobs that the manifest of `state` does not refer to, or all of them without
/// a manifest. Leaves out those that it lists as lost, unless they are intact here.
BlobKeys list_unreferenced_blobs(DiskReader& reader, const pb::TakeState& state);

/// False for every blob of a deleted take, and for a moved take's manifests and archived chunks.
/// A moved take's other chunks wait for an archiver, and removals apply to them.
bool may_keep_blob(const pb::TakeState& state, BlobKey key);

/// Updates the indexes by user and by time, and the archive's queues.
void update_derived_keys(DiskTransaction& transaction, const pb::TakeState& previous_state,
                         const pb::TakeState& state);

/// Merges `state` into the stored one, applies the erasure records, and returns the result. Keeps
/// the indexes in step, reconciles the blobs of a finished take, and marks it incomplete if it
/// needs repair.
pb::TakeState apply_state(DiskTransaction& transaction, const pb::TakeState& state);

pb::TakeState apply_fence(DiskTransaction& transaction, TakeId take_id, uint64_t seal_id,
                          bool freezes_take = false);
bool is_unrevised(DiskReader& reader, TakeId take_id);
bool is_incomplete(DiskReader& reader, TakeId take_id);
void set_incomplete(DiskTransaction& transaction, TakeId take_id, bool needs_repair);
/// An unconfirmed take has a deletion or erasure that may be on no other replica.
void set_unconfirmed(DiskTransaction& transaction, TakeId take_id, bool is_unconfirmed);

/// Removes every trace of the take, and leaves no tombstone.
void remove_take(DiskTransaction& transaction, TakeId take_id);

/// For a take that is not open: deletes the blobs of a deleted take and the manifests that can no
/// longer win, and marks the take unrevised exactly if it has unreferenced chunks. Those are never
/// deleted. Returns true if every blob that the take needs is present.
bool reconcile_blobs(DiskTransaction& transaction, const pb::TakeState& state);

/// Writes an intact blob without what `state` erases or deletes. Marks a finished take unrevised.
void write_take_blob(DiskTransaction& transaction, const pb::TakeState& state, BlobKey key,
                     std::string_view blob);

/// The same without the mark, for a blob that the manifest of the readable `state` refers to.
void write_referenced_blob(DiskTransaction& transaction, const pb::TakeState& state, BlobKey key,
                           std::string_view blob);

/// Returns false, and writes nothing, if the take is deleted or frozen. Ignores chunk.blob().
bool append_chunk(DiskTransaction& transaction, const pb::Chunk& chunk, std::string_view blob);

}  // namespace cuckoo::store
