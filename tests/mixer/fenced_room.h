#pragma once

#include <gtest/gtest.h>

#include "cluster/keys.h"
#include "protocol/capture.h"
#include "tests/mixer/mixer_fixture.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::test {

/// Two singers in the middle of a song, on three mixers and real stores.
struct FencedRoom {
  using HostSet = simulator::Network::HostSet;
  static constexpr RoomId kRoom = 1;

  explicit FencedRoom(uint64_t seed = 1, size_t store_count = 3) : stores(store_count, seed) {
    CUCKOO_CHECK(cluster.create_room(kRoom, 4));
    ana = &cluster.add_singer(kRoom, "ana");
    bo = &cluster.add_singer(kRoom, "bo");
    const pb::Segment segment =
        cluster.apply_command(kRoom, make_command(pb::COMMAND_PLAY))->segment();
    start_tick = segment.start_tick();
    take_id = {kRoom, segment.take_number()};
    cluster.run_for(2s);
  }

  static pb::Command make_user_command(pb::CommandKind kind, const std::string& user_id = "ana",
                                       bool flag = true) {
    pb::Command command = make_command(kind);
    command.set_user_id(user_id);
    command.set_flag(flag);
    return command;
  }
  static pb::Command make_mute(const std::string& user_id = "ana", bool flag = true) {
    return make_user_command(pb::COMMAND_SET_MUTED, user_id, flag);
  }

  std::string get_mixer_id(int rank) {
    return cluster.get_placed_mixer(kRoom, rank).node.process.get_host();
  }

  /// Makes one attempt.
  template <typename Response>
  Future<Result<Response>> call_mixer(const std::string& host, const auto& request) {
    return cluster.get_backend().transport.call<Response>(host, request, 5s);
  }
  Future<Result<pb::RoomEvent>> send_once(const std::string& host, pb::Command command) {
    pb::RoomCommandRequest request;
    request.set_room_id(kRoom);
    command.set_id(stores.get_random()());
    *request.mutable_command() = std::move(command);
    return call_mixer<pb::RoomEvent>(host, request);
  }
  Result<pb::RoomEvent> try_command(pb::Command command) {
    return stores.wait_for(send_once(get_mixer_id(0), std::move(command)));
  }

  /// For each frame of `singer` that any disk has, by its tick, the number of those disks.
  std::map<Tick, size_t> count_copies(const TestSinger& singer) {
    std::map<Tick, size_t> copy_counts;
    for (const store::StoreCluster::Store& store : stores.stores) {
      std::set<Tick> ticks;
      store.disk.visit_synced_frames([&](RoomId, MemberId, Stamp stamp, ByteSpan payload) {
        if (singer.recorded_hashes.contains(
                protocol::hash_frame(stamp.segment, stamp.frame_index, payload)))
          ticks.insert(start_tick + stamp.frame_index);
      });
      for (const Tick tick : ticks) ++copy_counts[tick];
    }
    return copy_counts;
  }

  /// Counts the frames of `singer` from `first_tick` to before `end_tick` that any disk has.
  size_t count_stored_frames(const TestSinger& singer, Tick first_tick,
                             Tick end_tick = UINT32_MAX) {
    if (first_tick >= end_tick) return 0;
    const std::map<Tick, size_t> copy_counts = count_copies(singer);
    return std::distance(copy_counts.lower_bound(first_tick), copy_counts.lower_bound(end_tick));
  }

  /// Counts the frames that were acknowledged to `singer` and that the finished take lacks.
  size_t count_lost_frames(const TestSinger& singer) {
    std::set<Stamp> lost_stamps = singer.list_acknowledged_stamps();
    if (lost_stamps.empty()) return 0;
    for (std::optional<Stamp> stamp = Stamp(); stamp;) {
      const auto page = stores.wait_for(stores.get_client().read_stem(
          take_id, singer.session->get_member().id(), *stamp, store::kMaxFramesPerPage, 0));
      if (!page) break;
      for (const store::StemFrame& frame : store::list_stem_frames(*page)) {
        const auto entry = singer.recorded_hashes.find(protocol::hash_frame(
            frame.stamp.segment, frame.stamp.frame_index, as_byte_span(frame.payload)));
        if (entry != singer.recorded_hashes.end()) lost_stamps.erase(entry->second);
      }
      stamp = page->has_more() ? std::optional(store::get_next_stamp(*page)) : std::nullopt;
    }
    return lost_stamps.size();
  }

  /// Stops the song, and returns true once its take is finished and late chunks are in a revision.
  bool finish_take() {
    std::ignore = cluster.apply_command(kRoom, make_command(pb::COMMAND_STOP));
    for (int second = 0; second < 60 && !cluster.read_record(kRoom).open_takes().empty(); ++second)
      cluster.run_for(1s);
    cluster.run_for(10s);
    return cluster.read_record(kRoom).open_takes().empty();
  }

  const HostSet etcd_hosts = {"etcd-0", "etcd-1", "etcd-2"};
  const HostSet mixer_hosts = {"mixer-0", "mixer-1", "mixer-2"};
  store::StoreCluster stores;
  MixerCluster cluster{3, &stores.simulation};
  simulator::Network& network = stores.simulation.network;
  TestSinger* ana = nullptr;
  TestSinger* bo = nullptr;
  TakeId take_id;
  Tick start_tick = 0;
};

/// From a mute's or removal's tick to the first one that is not saved.
inline constexpr Tick kMuteDelayTicks = protocol::kCaptureSkewTicks;

}  // namespace cuckoo::test
