#include <gtest/gtest.h>

#include <deque>

#include "mixer/realtime/mix_thread.h"

namespace cuckoo::mixer {
namespace {

/// A thread of primaries whose members are not connected.
class MixBatchTest : public testing::Test, public DatagramSender {
 protected:
  static constexpr uint32_t kMixerId = 1;

  void send_datagram(const SocketAddress& /*destination*/, ByteSpan /*datagram*/) override {}

  /// The room's next deadline is `offset` after deadline_time. If `has_singer`, its ticks are never
  /// complete.
  void add_room(size_t member_count, Duration offset, bool has_singer = false) {
    MixRoom& room = rooms.emplace_back(thread.get_context(), rooms.size() + 1, Time(offset),
                                       song_clock::DeadlineController());
    RoomView view;
    view.epoch = protocol::make_epoch(1, kMixerId);
    for (uint32_t index = 0; index < member_count; ++index) {
      view.seats[index] = {
          .member_id = index + 1, .join_sequence = index + 1, .may_sing = has_singer};
    }
    auto posted_view = std::make_shared<const RoomView>(view);
    MixRoom::RetiredSessions retired_sessions;
    room.swap_view(deadline_time - 10ms, posted_view, retired_sessions);
    std::array<engine::MemberJob, kMaxSeats> jobs{};
    room.prepare_mix(deadline_time - 10ms, jobs);
    ASSERT_EQ(room.get_deadline_time(), deadline_time + offset);
    thread.add_room(room);
  }

  /// Polls until the thread would sleep. Returns which rooms have mixed their tick.
  std::vector<bool> poll_until_idle(Time now) {
    while (thread.poll(now) == now) {
    }
    std::vector<bool> has_mixed;
    has_mixed.reserve(rooms.size());
    for (const MixRoom& room : rooms)
      has_mixed.push_back(room.get_deadline_time() > deadline_time + 10ms);
    return has_mixed;
  }

  const Time deadline_time{get_tick_end(100).time_since_epoch()};
  const Time due_time = deadline_time - MixRoom::kDueEarliness;
  const std::array<protocol::Key, 1> secrets{};
  MixThread thread{kMixerId, secrets, 1, *this, create_mix_engine(engine::kDefaultEngineKind, 2),
                   2,        16};
  std::deque<MixRoom> rooms;
};

TEST_F(MixBatchTest, FillsSpareLanesWithCompleteRoomsThatAreNearlyDue) {
  add_room(8, 0ms);
  add_room(3, 500us, true);
  add_room(3, 1100us);
  for (const size_t member_count : {8, 8, 5, 4, 3}) add_room(member_count, 500us);
  EXPECT_EQ(poll_until_idle(due_time - 1us), std::vector<bool>(rooms.size()));
  EXPECT_EQ(poll_until_idle(due_time),
            std::vector({true, false, false, true, true, true, false, true}));
}

TEST_F(MixBatchTest, MixesEveryDueRoomWithoutWaitingForAFullBatch) {
  for (int index = 0; index < 5; ++index) add_room(8, 0ms);
  EXPECT_EQ(poll_until_idle(due_time), std::vector<bool>(rooms.size(), true));
}

}  // namespace
}  // namespace cuckoo::mixer
