#include "client/wasm/host_spool_storage.h"

namespace cuckoo::wasm {
namespace {

Future<Status> wait_for_append(Future<Result<HostMessage>> pending_reply) {
  const Result<HostMessage> reply = co_await pending_reply;
  co_return reply ? Status() : reply.error();
}

}  // namespace

Future<Status> HostSpoolStorage::append_to_file(const std::string& name, std::string bytes,
                                                bool requires_sync) {
  if (name.ends_with(spool::kVolatileSuffix))
    return make_ready_future<Status>(Error{ErrorCode::kUnavailable, "no volatile files"});
  return wait_for_append(loop_.call_host(
      {{"type", "appendFile"}, {"name", name}, {"requiresSync", requires_sync}}, bytes));
}

void HostSpoolStorage::remove_file(const std::string& name) {
  if (!name.ends_with(spool::kVolatileSuffix))
    post_to_host({{"type", "removeFile"}, {"name", name}});
}

}  // namespace cuckoo::wasm
