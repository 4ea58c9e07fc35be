#pragma once

#include "store/client/store_client.h"
#include "store/client/take_catalog.h"

// What the reads of the stores and of the archive share.

namespace cuckoo::store {

Result<TakeVersion> make_take_version(const pb::TakeState& state);

pb::ReadStemRequest make_stem_request(MemberId member_id, Stamp first_stamp,
                                      uint32_t max_frame_count, uint32_t revision);

/// Fails with kInvalidArgument for a malformed `page_token` or a `limit` out of range.
Status set_page(pb::ListTakesRequest& request, const std::string& page_token, size_t limit);

/// True if a list for `user_hash`, which is empty for a room's, includes the finished take.
bool is_listed_for(const pb::TakeState& state, const std::string& user_hash);

/// Fails with kNotFound for a take that the page must omit.
using ManifestLoader = std::function<Future<Result<pb::Manifest>>(size_t index)>;
Future<Result<TakePage>> load_take_page(TakeIdPage ids, ManifestLoader load_manifest);

}  // namespace cuckoo::store
