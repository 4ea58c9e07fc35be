#include "benchmarks/api/stub_mixers.h"

#include <fmt/core.h>

#include "cluster/keys.h"
#include "protocol/mixer_rpc.pb.h"

namespace cuckoo::benchmarks {
namespace {

constexpr uint32_t kRoomsPerMixer = 133;
constexpr uint32_t kMembersPerRoom = 4;
/// etcd accepts 128 operations in a transaction.
constexpr size_t kPutsPerTransaction = 100;

std::string format_stub_id(size_t mixer_index) { return fmt::format("stub-{}", mixer_index); }

pb::RoomRecord make_room_record(Random& random, size_t mixer_index) {
  pb::RoomRecord record;
  pb::RoomState& state = *record.mutable_state();
  state.set_room_id(random());
  state.mutable_settings()->set_seat_count(kMembersPerRoom);
  state.set_playback(pb::PLAYBACK_PLAYING);
  state.set_take_number(1);
  state.add_segments()->set_take_number(1);
  state.mutable_song()->set_id(fmt::format("song-{}", random.draw_index(100'000)));
  state.mutable_song()->set_track_hash(fmt::format("{:064x}", random()));
  for (size_t rank = 0; rank < 3; ++rank) {
    state.mutable_placement()->add_mixers()->set_node_id(format_stub_id(mixer_index + rank));
  }
  pb::TakeDescription& take = *record.add_open_takes();
  take.set_room_id(state.room_id());
  take.set_number(1);
  for (MemberId member_id = 1; member_id <= kMembersPerRoom; ++member_id) {
    pb::Member& member = *state.add_members();
    member.set_id(member_id);
    member.set_role(pb::ROLE_SINGER);
    member.set_user_id(fmt::format("{:016x}{:016x}", random(), random()));
    member.set_name(fmt::format("Singer {}", random.draw_index(1000)));
    take.add_participants()->set_user_id(member.user_id());
  }
  return record;
}

}  // namespace

StubMixers::StubMixers(Environment environment, std::string rpc_address)
    : environment_(environment), rpc_address_(std::move(rpc_address)) {
  environment_.transport.set_handler<pb::MixerLoadRequest>([](const auto&) {
    pb::MixerLoad load;
    load.set_room_count(kRoomsPerMixer);
    load.set_standby_room_count(2 * kRoomsPerMixer);
    load.set_member_count(kRoomsPerMixer * kMembersPerRoom);
    // Full, so that new rooms go to the real mixers.
    load.set_reserved_seats(load.member_count());
    load.set_seat_capacity(load.member_count());
    return make_ready_future(Result(load));
  });
  environment_.transport.set_handler<pb::RoomStatusRequest>([this](const auto& request) {
    pb::RoomStatus status;
    *status.mutable_state() = rooms_.at(request.room_id());
    for (const pb::Member& member : status.state().members()) {
      pb::RoomStatus::MemberStatus& member_status = *status.add_members();
      member_status.set_member_id(member.id());
      member_status.set_is_connected(true);
    }
    return make_ready_future(Result(status));
  });
}

Future<Status> StubMixers::add_rooms(size_t room_count) {
  cluster::Transaction transaction;
  while (rooms_.size() < room_count) {
    const size_t mixer_index = rooms_.size() / kRoomsPerMixer;
    if (rooms_.size() % kRoomsPerMixer == 0) {
      pb::NodeRecord node;
      node.set_id(format_stub_id(mixer_index));
      node.set_role(pb::NODE_ROLE_MIXER);
      node.set_rpc_address(rpc_address_);
      node.set_rack(fmt::format("rack-{}", mixer_index / 5));
      transaction.puts.push_back({cluster::kNodePrefix + node.id(), node.SerializeAsString()});
    }
    const pb::RoomRecord record = make_room_record(environment_.random, mixer_index);
    const RoomId room_id = record.state().room_id();
    rooms_[room_id] = record.state();
    transaction.puts.push_back({cluster::get_room_key(room_id), record.SerializeAsString()});
    if (transaction.puts.size() < kPutsPerTransaction && rooms_.size() < room_count) continue;
    const auto revision = co_await environment_.key_value_store.commit(transaction);
    if (!revision) co_return revision.error();
    transaction.puts.clear();
  }
  co_return Status();
}

}  // namespace cuckoo::benchmarks
