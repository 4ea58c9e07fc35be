#include "coordinator/rooms/returned_keys.h"

#include "cluster/keys.h"
#include "cluster/shared_lease.h"

namespace cuckoo::coordinator {
namespace {
constexpr Duration kKeyCallTimeout = 1s;
constexpr Duration kKeyLoadInterval = 250ms;
}  // namespace

ReturnedKeys::ReturnedKeys(Environment environment, const cluster::NodeDirectory& directory,
                           const RoomIndex& index)
    : environment_(environment), directory_(directory) {
  environment.transport.set_handler<pb::AddReturnedKeyRequest>(
      [this](const pb::AddReturnedKeyRequest& request) {
        insert_key(request.key());
        return make_ready_future(Result(pb::Empty()));
      });
  environment.transport.set_handler<pb::FindReturnedKeyRequest>(
      [this](const pb::FindReturnedKeyRequest& request) {
        if (has_key(request.key())) return make_ready_future(Result(pb::Empty()));
        return make_ready_future<Result<pb::Empty>>(Error{ErrorCode::kNotFound, "key is unknown"});
      });
  load_keys(index);
}

Detached ReturnedKeys::load_keys(const RoomIndex& index) {
  while (!index.is_loaded()) co_await environment_.scheduler.sleep_for(kKeyLoadInterval);
  if (index.get_rooms().empty()) co_return;
  for (cluster::RangeRequest request{.prefix = cluster::kRoomCreationPrefix};;) {
    const auto page = co_await environment_.key_value_store.get_range(request);
    if (!page) {
      co_await environment_.scheduler.sleep_for(kKeyLoadInterval);
      continue;
    }
    for (const cluster::KeyValue& entry : page->entries) insert_key(entry.key);
    if (!page->has_more) co_return;
    request.start_after = page->entries.back().key;
  }
}

template <typename Request>
std::vector<Future<Result<pb::Empty>>> ReturnedKeys::call_indexers(const std::string& key) {
  Request request;
  request.set_key(key);
  std::vector<Future<Result<pb::Empty>>> replies;
  for (const std::string& address : roles_.list_indexers()) {
    if (address != directory_.get_self().rpc_address())
      replies.push_back(environment_.transport.call<pb::Empty>(address, request, kKeyCallTimeout));
  }
  return replies;
}

void ReturnedKeys::publish_key(const std::string& key) {
  insert_key(key);
  call_indexers<pb::AddReturnedKeyRequest>(key);
}

void ReturnedKeys::find_key(const std::string& key, const std::function<void()>& on_found) {
  if (has_key(key)) return on_found();
  for (auto& reply : call_indexers<pb::FindReturnedKeyRequest>(key)) {
    reply.then([on_found](const Result<pb::Empty>& response) {
      if (response) on_found();
    });
  }
}

void ReturnedKeys::insert_key(const std::string& key) {
  if (has_key(key)) return;
  keys_.insert(key);
  expirations_.emplace_back(environment_.scheduler.now() + cluster::SharedLease::kKeyRetention,
                            key);
}

bool ReturnedKeys::has_key(const std::string& key) {
  const Time now = environment_.scheduler.now();
  for (; !expirations_.empty() && expirations_.front().first < now; expirations_.pop_front())
    keys_.erase(expirations_.front().second);
  return keys_.contains(key);
}

}  // namespace cuckoo::coordinator
