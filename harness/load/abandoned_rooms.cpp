#include "harness/load/abandoned_rooms.h"

#include <set>

#include "harness/load/revision_watcher.h"

namespace cuckoo::load {
namespace {

constexpr size_t kConcurrentRoomCount = 32;
constexpr Duration kRoundInterval = 1s;
/// The last uploaded frame is in a revision of its take within this time.
constexpr Duration kLastRevisionDelay = 30s;

struct AbandonedRoom {
  history::RoomHistory* history = nullptr;
  bool is_closed = false;
  bool is_read = false;
  /// A take with an acknowledged frame must be read even if the room's list lacks it.
  std::set<uint32_t> take_numbers;
  std::set<uint32_t> read_take_numbers;
};

class AbandonedRoomReader {
 public:
  AbandonedRoomReader(const RunContext& run, Scheduler& scheduler, Random& random,
                      std::function<api_client::ApiClient()> create_api_client, Duration timeout)
      : run_(run),
        scheduler_(scheduler),
        random_(random),
        create_api_client_(std::move(create_api_client)),
        timeout_(timeout),
        read_time_(scheduler.now() + kLastRevisionDelay),
        deadline_(read_time_ + timeout) {}

  void add_room(history::RoomHistory& history) {
    AbandonedRoom& room = rooms_.emplace_back(AbandonedRoom{.history = &history});
    for (const history::ClientHistory& client : history.clients) {
      for (const history::SaveRecord& save : client.saves) {
        if (!save.is_abandoned) room.take_numbers.insert(save.stamp.take_number);
      }
    }
  }

  Future<> read_rooms() {
    while (!rooms_.empty() && scheduler_.now() < deadline_) {
      next_index_ = 0;
      std::vector<Future<>> workers;
      workers.reserve(kConcurrentRoomCount);
      while (workers.size() < kConcurrentRoomCount) workers.push_back(run_worker());
      for (Future<>& worker : workers) co_await worker;
      std::erase_if(rooms_, [](const AbandonedRoom& room) { return room.is_read; });
      co_await scheduler_.sleep_for(kRoundInterval);
    }
    co_return Unit();
  }

 private:
  Future<> run_worker() {
    while (next_index_ < rooms_.size()) {
      AbandonedRoom& room = rooms_[next_index_++];
      if (!room.is_closed) co_await close_room(room);
      if (scheduler_.now() >= read_time_) co_await read_finished_takes(room);
    }
    co_return Unit();
  }

  Future<> close_room(AbandonedRoom& room) {
    pb::Command command;
    command.set_id(random_() | 1);
    command.set_kind(pb::COMMAND_CLOSE);
    api_client::ApiClient api = create_api_client_();
    const Result<pb::RoomEvent> outcome = co_await api.send_command(room.history->room_id, command);
    room.is_closed = outcome || outcome.has_error(ErrorCode::kConflict) ||
                     outcome.has_error(ErrorCode::kNotFound);
    co_return Unit();
  }

  Future<> read_finished_takes(AbandonedRoom& room) {
    api_client::ApiClient api = create_api_client_();
    const auto takes = co_await api.list_room_takes(room.history->room_id);
    if (!takes) co_return Unit();
    RevisionWatcher revisions(run_, scheduler_, *room.history, create_api_client_);
    for (const api::TakeSummary& take : *takes) {
      const Result<TakeId> take_id = parse_take_id(take.take_id());
      if (!take_id) continue;
      room.take_numbers.insert(take_id->number);
      if (take.state() != api::TAKE_STATE_FINISHED ||
          !room.read_take_numbers.insert(take_id->number).second)
        continue;
      co_await revisions.read_revisions(take_id->number, scheduler_.now() + timeout_);
      deadline_ = scheduler_.now() + timeout_;
    }
    room.is_read = room.read_take_numbers == room.take_numbers;
    co_return Unit();
  }

  const RunContext& run_;
  Scheduler& scheduler_;
  Random& random_;
  std::function<api_client::ApiClient()> create_api_client_;
  Duration timeout_;
  Time read_time_;
  Time deadline_;
  std::vector<AbandonedRoom> rooms_;
  size_t next_index_ = 0;
};

}  // namespace

Future<> read_abandoned_rooms(const RunContext& run, Scheduler& scheduler, Random& random,
                              std::function<api_client::ApiClient()> create_api_client,
                              Duration timeout, history::History& history) {
  AbandonedRoomReader reader(run, scheduler, random, std::move(create_api_client), timeout);
  for (history::RoomHistory& room : history.rooms) {
    if (room.room_id != 0) reader.add_room(room);
  }
  co_await reader.read_rooms();
  co_return Unit();
}

}  // namespace cuckoo::load
