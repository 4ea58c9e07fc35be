#include "coordinator/rooms/member_reader.h"

#include <fmt/core.h>

#include "coordinator/index/room_index.h"
#include "mixer/commands/command_rules.h"

namespace cuckoo::coordinator {

Future<Result<pb::RoomRecord>> MemberReader::read_room(pb::TicketClaims ticket) {
  const std::string key = format_room_id(ticket.room_id()) + ticket.user_id();
  if (!limiter_.try_consume(environment_.scheduler.now(), key)) {
    co_return Error{ErrorCode::kRateLimited,
                    fmt::format("a member's reads are limited to {} a second", kReadsPerSecond)};
  }
  auto room = co_await read_room_record(environment_.key_value_store, ticket.room_id());
  if (!room) co_return room.error();
  const Status status = mixer::check_seated_member(room->record, ticket);
  if (!status) co_return status.error();
  co_return std::move(room->record);
}

}  // namespace cuckoo::coordinator
