#include "store/client/take_reads.h"

#include <fmt/core.h>
#include <google/protobuf/stubs/strutil.h>

#include "store/client/concurrency.h"

namespace cuckoo::store {

Result<TakeVersion> make_take_version(const pb::TakeState& state) {
  if (!is_readable(state)) return make_unreadable_take_error(state);
  return TakeVersion{get_revision(state),
                     state.manifest_id(),
                     {state.erased_member_ids().begin(), state.erased_member_ids().end()},
                     state.annotations()};
}

pb::ReadStemRequest make_stem_request(MemberId member_id, Stamp first_stamp,
                                      uint32_t max_frame_count, uint32_t revision) {
  pb::ReadStemRequest request;
  request.set_revision(revision);
  request.set_member_id(member_id);
  request.set_max_frame_count(max_frame_count);
  request.set_first_segment(first_stamp.segment);
  request.set_first_frame_index(first_stamp.frame_index);
  return request;
}

Status set_page(pb::ListTakesRequest& request, const std::string& page_token, size_t limit) {
  if (limit == 0 || limit > kMaxTakesPerPage) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("limit is {}, expected 1 to {}", limit, kMaxTakesPerPage)};
  }
  if (!google::protobuf::WebSafeBase64Unescape(page_token, request.mutable_start_after()))
    return Error{ErrorCode::kInvalidArgument, "page_token is malformed"};
  request.set_limit(limit);
  return {};
}

bool is_listed_for(const pb::TakeState& state, const std::string& user_hash) {
  return user_hash.empty() || user_hash == kAllUsersHash ||
         std::ranges::count(state.users(), user_hash, &pb::TakeState::User::user_hash) != 0;
}

Future<Result<TakePage>> load_take_page(TakeIdPage ids, ManifestLoader load_manifest) {
  TakePage page;
  page.manifests.resize(ids.take_ids.size());
  const auto load_entry = [&](size_t index) -> Future<Status> {
    Result<pb::Manifest> manifest = co_await load_manifest(index);
    if (manifest.has_error(ErrorCode::kDataLoss)) {
      const TakeId take_id = page.damaged_take_ids.emplace_back(ids.take_ids[index]);
      page.manifests[index].mutable_description()->set_room_id(take_id.room_id);
      page.manifests[index].mutable_description()->set_number(take_id.number);
      co_return Status();
    }
    if (manifest) page.manifests[index] = std::move(*manifest);
    co_return manifest || manifest.has_error(ErrorCode::kNotFound) ? Status() : manifest.error();
  };
  const Status status =
      co_await run_concurrently(ids.take_ids.size(), kTakeConcurrency, load_entry);
  if (!status) co_return status.error();
  // A replica that is behind still lists deleted takes and erased users.
  std::erase_if(page.manifests, std::not_fn(&pb::Manifest::has_description));
  google::protobuf::WebSafeBase64Escape(ids.last_sort_key, &page.next_page_token);
  co_return page;
}

}  // namespace cuckoo::store
