#include "store/client/store_client.h"

#include "store/client/blob_format.h"
#include "store/client/etcd_confirmation.h"
#include "store/client/store_administration.h"
#include "store/client/take_addition.h"
#include "store/client/take_reads.h"
#include "store/client/user_erasure.h"

namespace cuckoo::store {
namespace {

class QuorumStoreClient final : public StoreClient {
 public:
  explicit QuorumStoreClient(Environment environment) : catalog_(environment) {}

  Future<Result<pb::Manifest>> get_manifest(TakeId take_id, uint32_t revision) override {
    pb::ReadManifestRequest request;
    request.set_revision(revision);
    return read_from_replica<pb::Manifest>(take_id, std::move(request));
  }

  Future<Result<TakeVersion>> get_take_version(TakeId take_id) override {
    const Result<QuorumState> current = co_await catalog_.read_confirmed_state(take_id);
    if (!current) co_return current.error();
    co_return make_take_version(current->state);
  }

  Future<Status> annotate_take(TakeId take_id, pb::TakeAnnotations update) override {
    const Result<QuorumState> current = co_await catalog_.read_confirmed_state(take_id);
    if (!current) co_return current.error();
    if (!is_readable(current->state)) co_return make_unreadable_take_error(current->state);
    const Status status = co_await catalog_.write_state(annotate_state(current->state, update));
    co_return status ? status : to_unknown_outcome(status.error());
  }

  Future<Status> add_to_take(const TakeAddition& addition) override {
    return store::add_to_take(catalog_, addition);
  }

  Future<Result<bool>> is_take_deleted(TakeId take_id) override {
    const Result<QuorumState> current = co_await catalog_.read_state(take_id);
    if (!current) co_return current.error();
    if (!current->state.is_deleted()) co_return false;
    if (is_moved(current->state)) co_return make_unreadable_take_error(current->state);
    const Status status = co_await catalog_.confirm_state(*current);
    if (!status) co_return status.error();
    co_return true;
  }

  Future<Result<bool>> is_take_open(TakeId take_id) override {
    const Result<QuorumState> current = co_await catalog_.read_state(take_id);
    if (!current) co_return current.error();
    co_return current->has_open_replica&& is_open(current->state);
  }

  Future<Result<int64_t>> get_sealed_unix_ms(TakeId take_id) override {
    const Result<QuorumState> current = co_await catalog_.read_state(take_id);
    if (!current) co_return current.error();
    co_return current->state.sealed_unix_ms();
  }

  Future<Result<pb::StemPage>> read_stem(TakeId take_id, MemberId member_id, Stamp first_stamp,
                                         uint32_t max_frame_count, uint32_t revision) override {
    return read_from_replica<pb::StemPage>(
        take_id, make_stem_request(member_id, first_stamp, max_frame_count, revision));
  }

  Future<Result<TakePage>> list_room_takes(RoomId room_id, std::string page_token,
                                           size_t limit) override {
    pb::ListTakesRequest request;
    request.set_room_id(room_id);
    return list_manifests(std::move(request), std::move(page_token), limit);
  }

  Future<Result<std::vector<TakeId>>> list_open_takes(RoomId room_id) override {
    pb::ListTakesRequest request;
    request.set_room_id(room_id);
    request.set_lists_open_takes(true);
    request.set_limit(kMaxTakesPerPage);
    Result<TakeIdPage> page = co_await catalog_.list_take_ids(request);
    if (!page) co_return page.error();
    co_return std::move(page->take_ids);
  }

  Future<Status> confirm_etcd() override { return store::confirm_etcd(catalog_.get_environment()); }
  Future<Status> record_etcd_revision() override {
    return store::record_etcd_revision(catalog_.get_environment());
  }

  Future<Result<bool>> has_take_after(RoomId room_id, uint32_t sequence) override {
    if (!catalog_.get_map()) {
      const auto entry = co_await catalog_.get_environment().key_value_store.get(kPlacementKey);
      if (entry && entry->revision == 0) co_return false;
    }
    pb::ListTakesRequest request;
    request.set_room_id(room_id);
    request.set_lists_open_takes(true);
    request.set_lists_all_states(true);
    append_take_id(*request.mutable_start_after(), {room_id, sequence});
    request.set_limit(kMaxTakesPerPage);
    const Result<TakeIdPage> page = co_await catalog_.list_take_ids(request);
    if (!page) co_return page.error();
    for (const TakeId take_id : page->take_ids) {
      const Result<QuorumState> current = co_await catalog_.read_state(take_id);
      if (!current) co_return current.error();
      const pb::TakeState& state = current->state;
      // A capture fence precedes its commit, so it can name a take that never began.
      if (!state.users().empty() || !state.erased_member_ids().empty() || state.is_deleted())
        co_return true;
    }
    co_return false;
  }

  Future<Result<TakePage>> list_user_takes(std::string user_id, std::string page_token,
                                           size_t limit) override {
    pb::ListTakesRequest request;
    request.set_user_hash(hash_user_id(user_id));
    return list_manifests(std::move(request), std::move(page_token), limit);
  }

  Future<Result<TakePage>> list_all_takes(std::string page_token, size_t limit) override {
    pb::ListTakesRequest request;
    request.set_user_hash(kAllUsersHash);
    return list_manifests(std::move(request), std::move(page_token), limit);
  }

  Future<Status> delete_take(TakeId take_id) override {
    Result<QuorumState> current = co_await catalog_.read_state(take_id);
    if (!current) co_return current.error();
    if (is_open(current->state) || is_moved(current->state))
      co_return make_unreadable_take_error(current->state);
    current->state.set_is_deleted(true);
    const Status status = co_await catalog_.write_state(current->state);
    co_return status ? status : to_unknown_outcome(status.error());
  }

  Future<Result<UserErasure>> erase_user(std::string user_id) override {
    return store::erase_user(catalog_, std::move(user_id));
  }

  Future<Status> drain_store(std::string node_id, bool is_down) override {
    return store::drain_store(catalog_.get_environment(), std::move(node_id), is_down);
  }

  Future<Result<std::vector<pb::StoreStatus>>> get_store_statuses() override {
    return store::get_store_statuses(catalog_.get_environment());
  }

  TakeCatalog& get_catalog() override { return catalog_; }

 private:
  /// With a `user_hash`, also fails with kNotFound unless the take has that user.
  template <typename Response, typename Request>
  Future<Result<Response>> read_from_replica(TakeId take_id, Request request,
                                             std::string user_hash = "") {
    const Result<QuorumState> current = co_await catalog_.read_confirmed_state(take_id);
    if (!current) co_return current.error();
    if (is_readable(current->state) && !is_listed_for(current->state, user_hash))
      co_return make_no_take_error(take_id);
    co_return co_await catalog_.read_from_replica<Response>(*current, request);
  }

  Future<Result<TakePage>> list_manifests(pb::ListTakesRequest request, std::string page_token,
                                          size_t limit) {
    if (const Status status = set_page(request, page_token, limit); !status)
      co_return status.error();
    const Result<TakeIdPage> ids = co_await catalog_.list_take_ids(request);
    if (!ids) co_return ids.error();
    const ManifestLoader load_manifest = [&](size_t index) {
      return read_from_replica<pb::Manifest>(ids->take_ids[index], pb::ReadManifestRequest(),
                                             request.user_hash());
    };
    co_return co_await load_take_page(*ids, load_manifest);
  }

  TakeCatalog catalog_;
};

}  // namespace

std::unique_ptr<StoreClient> create_store_client(Environment environment) {
  return std::make_unique<QuorumStoreClient>(environment);
}

}  // namespace cuckoo::store
