#include "app/cli/member_connection.h"

#include "base/log.h"
#include "client/api_client/api_client.h"
#include "client/api_client/control_channel.h"
#include "client/spool_directory/spool_directory.h"
#include "platform/http_client.h"
#include "platform/origin_resolution.h"

namespace cuckoo::cli {
namespace {

Future<Result<std::string>> obtain_ticket(api_client::ApiClient api, RoomId room_id,
                                          const PerformanceOptions& options) {
  if (!options.ticket.empty()) co_return options.ticket;
  api::NewTicket request;
  request.set_user_id(options.name);
  request.set_name(options.name);
  request.set_role(options.is_singer ? pb::ROLE_SINGER : pb::ROLE_LISTENER);
  const Result<api::Ticket> reply = co_await api.create_ticket(room_id, request);
  if (!reply) co_return reply.error();
  co_return reply->ticket();
}

/// Returns null if unsaved frames are to be kept only in memory.
Result<std::unique_ptr<spool::SpoolStorage>> open_spool_storage(platform::EventLoop& loop,
                                                                const PerformanceOptions& options) {
  if (!options.spool_directory.empty())
    return spool::open_spool_directory(loop, options.spool_directory);
  if (options.default_spool_directory.empty()) return {nullptr};
  auto storage = spool::open_spool_directory(loop, options.default_spool_directory);
  if (storage) return storage;
  log_warning("{}; without --spool-dir, a kill loses the unsaved frames", storage.error().message);
  return {nullptr};
}

}  // namespace

Status MemberConnection::open_connection(const config::ClientConfig& config,
                                         const PerformanceOptions& options) {
  const Result<RoomId> parsed_id = parse_room_id(options.room);
  if (!parsed_id) return parsed_id.error();
  room_id = *parsed_id;
  auto new_client = platform::create_http_client(loop, config.ca_file);
  if (!new_client) return new_client.error();
  http_client = std::move(*new_client);
  loop.run_until_ready(platform::wait_for_origin_addresses(loop, config.coordinators));
  const api_client::ApiClient api(loop, random, *http_client, config.coordinators, config.api_key);
  const Result<std::string> new_ticket = loop.run_until_ready(obtain_ticket(api, room_id, options));
  if (!new_ticket) return new_ticket.error();
  ticket = *new_ticket;
  control_channel =
      api_client::create_control_channel(loop, *http_client, config.coordinators, ticket);
  auto storage = open_spool_storage(loop, options);
  if (!storage) return storage.error();
  spool_storage = std::move(*storage);
  spool = spool::create_spool(loop, random, *control_channel, {.storage = spool_storage.get()});
  return {};
}

void MemberConnection::close_spool() const {
  spool->close_logs();
  if (const uint64_t count = spool->get_status().unsaved_count; spool_storage && count > 0)
    log_warning("{} frames remain in the spool; `cuckoo upload` saves them", count);
}

Status MemberConnection::check_room(const pb::RoomState& state) const {
  if (state.room_id() == room_id) return {};
  return Error{ErrorCode::kInvalidArgument,
               "--ticket is for room " + format_room_id(state.room_id())};
}

}  // namespace cuckoo::cli
