#include "mixer/mixer.h"

#include <fmt/format.h>

#include "metadata/keys.h"
#include "mixer/mixer_metrics.h"
#include "mixer/room_controller.h"

namespace cuckoo::mixer {
namespace {

constexpr Duration kExchangeInterval = 10ms;
constexpr Duration kCounterInterval = 1s;
/// Room clocks start here, so that leads and negative deadlines never reach below zero.
constexpr Duration kInitialRoomTime = 10s;
constexpr Duration kMaxRoomAge = 365 * 24h;
/// A recovered room's epoch passes takeovers that its clients saw but etcd did not.
constexpr uint32_t kRecoveryEpochStep = 16;

/// The wall clock is precise but may have jumped. A member's estimate, 0 if there is none, cannot
/// have jumped but is as old as its request.
RoomTime recover_room_time(const pb::RoomRecord& record, Duration member_estimate, WallTime now) {
  constexpr Duration kMaxEstimateError = 100ms;
  constexpr Duration kMaxEstimateAge = 5s;
  Duration room_age = now - WallTime(record.clock_origin_unix_ms() * 1ms);
  if (member_estimate > 0s && member_estimate < kMaxRoomAge &&
      (room_age < member_estimate - kMaxEstimateError ||
       room_age > member_estimate + kMaxEstimateAge)) {
    room_age = member_estimate;
  }
  return std::max(RoomTime(std::clamp(room_age, kInitialRoomTime, kMaxRoomAge)),
                  get_tick_start(record.state().segments().rbegin()->start_tick()) - 1s);
}

class MixerNode final : public Mixer {
 public:
  MixerNode(Environment environment, metadata::NodeDirectory& directory, MixerOptions options)
      : environment_(environment),
        options_(std::move(options)),
        take_writer_(options_.create_take_writer(
            environment, [this](std::span<const uint64_t> receipts) { confirm_saved(receipts); })),
        peers_(environment, directory),
        planner_(peers_, environment.random, options_.threads.size(),
                 static_cast<int>(options_.thread_seat_limit)),
        context_{environment, directory, options_, *take_writer_, peers_, planner_},
        counters_(options_.threads.size()) {
    std::ranges::generate(context_.cookie_key, std::ref(environment.random));
    context_.forget_room = [this](RoomId room_id) {
      take_writer_->release_room(room_id);
      rooms_.erase(room_id);
    };
    for (size_t index = 0; index < options_.threads.size(); ++index) {
      threads_.emplace_back(options_, index, directory.get_self().id(), environment.random);
      copy_counters(index);
    }
    register_handlers();
    exchange_messages();
  }

  MixLoop& get_mix_loop(size_t thread_index) override {
    return threads_.at(thread_index).get_thread();
  }

  Future<> drain() override {
    if (!std::exchange(context_.is_draining, true)) context_.directory.mark_draining();
    while (!rooms_.empty()) co_await environment_.scheduler.sleep_for(100ms);
    co_return Unit();
  }

  [[nodiscard]] bool is_ready() const override { return get_refusal_reason().empty(); }

  void collect_metrics(Metrics& metrics) const override {
    ControlStatistics statistics = statistics_;
    for (const auto& [room_id, room] : rooms_) {
      if (!room->is_primary()) continue;
      statistics.rooms_missing_standbys += room->get_state().placement().mixers_size() < 3;
      statistics.oldest_unfinished_take =
          std::max(statistics.oldest_unfinished_take, room->get_unfinished_take_age());
    }
    append_mixer_metrics(get_load(), statistics, counters_, metrics);
    take_writer_->collect_metrics(metrics);
  }

 private:
  void register_handlers() {
    Transport& transport = environment_.transport;
    transport.set_handler<pb::CreateRoomRequest>(
        [this](const pb::CreateRoomRequest& request) { return create_room(request); });
    transport.set_handler<pb::RecoverRoomRequest>(
        [this](const pb::RecoverRoomRequest& request) { return recover_room(request); });
    transport.set_handler<pb::SyncRoomRequest>([this](pb::SyncRoomRequest request) {
      return make_ready_future(sync_room(std::move(request)));
    });
    transport.set_handler<pb::MixerLoadRequest>(
        [this](const auto&) { return make_ready_future(Result(get_load())); });
    transport.set_handler<pb::PeerStatusRequest>(
        [this](const auto&) { return make_ready_future(Result(get_peer_status())); });
    transport.set_handler<pb::DrainMixerRequest>([this](const auto&) {
      drain();
      return make_ready_future(Result(pb::Empty()));
    });
    transport.set_handler<pb::RoomCommandRequest>(
        [this](const pb::RoomCommandRequest& request) { return apply_command(request); });
    transport.set_handler<pb::RoomJoinRequest>([this](const pb::RoomJoinRequest& request) {
      return call_room<pb::JoinGrant>(request.claims().room_id(), [&](RoomController& room) {
        return room.join_member(request);
      });
    });
    transport.set_handler<pb::ConsentRequest>([this](const pb::ConsentRequest& request) {
      return call_room<pb::Empty>(request.room_id(), [&](RoomController& room) {
        return make_ready_future(room.give_consent(request));
      });
    });
    transport.set_handler<pb::RoomStatusRequest>([this](const pb::RoomStatusRequest& request) {
      return call_room<pb::RoomStatus>(request.room_id(), [](const RoomController& room) {
        return make_ready_future(room.get_status());
      });
    });
  }

  template <typename Response>
  Future<Result<Response>> call_room(RoomId room_id, const auto& function) {
    const auto room = rooms_.find(room_id);
    if (room != rooms_.end()) return function(*room->second);
    return make_ready_future<Result<Response>>(
        Error{ErrorCode::kNotFound,
              fmt::format("this mixer does not hold room {}", format_room_id(room_id))});
  }

  Future<Result<pb::RoomEvent>> apply_command(pb::RoomCommandRequest request) {
    const Time start = environment_.scheduler.now();
    auto reply = call_room<pb::RoomEvent>(
        request.room_id(), [&](RoomController& room) { return room.apply_command(request); });
    Result<pb::RoomEvent> outcome = co_await reply;
    statistics_.count_command(outcome, environment_.scheduler.now() - start);
    co_return outcome;
  }

  Detached exchange_messages() {
    while (true) {
      for (ThreadHandle& thread : threads_) {
        ThreadContext& queues = thread.get_thread().get_context();
        for (; const FrameToSave* frame = queues.frames_to_save.get_front();
             queues.frames_to_save.pop()) {
          if (frame->releases_earlier_frames) take_writer_->release_room(frame->room_id);
          take_writer_->append_frame(frame->room_id, frame->member_id, frame->stamp,
                                     frame->payload.get_bytes(), frame->receipt);
        }
        for (; const Notice* notice = queues.notices.get_front(); queues.notices.pop()) {
          const auto room = rooms_.find(notice->room_id);
          if (room != rooms_.end()) room->second->receive_notice(*notice);
        }
        thread.exchange_tasks();
      }
      co_await environment_.scheduler.sleep_for(kExchangeInterval);
    }
  }

  void confirm_saved(std::span<const uint64_t> receipts) {
    for (const uint64_t receipt : receipts)
      threads_[ThreadHandle::get_thread_index(receipt >> 32)].post_saved_receipt(receipt);
  }

  Detached copy_counters(size_t thread_index) {
    const auto counters = std::make_shared<ThreadCounters>();
    const MixThread::Task task = [counters](MixThread& thread, Time) {
      *counters = thread.get_context().counters;
    };
    while (true) {
      co_await threads_[thread_index].post_task(task);
      counters_[thread_index] = *counters;
      co_await environment_.scheduler.sleep_for(kCounterInterval);
    }
  }

  [[nodiscard]] std::string get_refusal_reason() const {
    if (context_.is_draining) return "the mixer is draining";
    if (!context_.directory.is_connected()) return "the mixer cannot reach etcd";
    if (!peers_.is_settled()) return "the mixer is starting";
    if (planner_.get_seat_capacity() == 0) return "the mixer cannot reach a standby";
    if (has_hung_thread()) return "a mix thread is not running";
    return take_writer_->get_refusal_reason();
  }

  [[nodiscard]] bool has_hung_thread() const {
    return std::ranges::any_of(threads_, &ThreadHandle::is_hung);
  }

  [[nodiscard]] pb::MixerLoad get_load() const {
    pb::MixerLoad load;
    load.set_seat_capacity(context_.is_draining ? 0 : planner_.get_seat_capacity());
    load.set_reserved_seats(planner_.get_reserved_seats());
    for (const auto& [room_id, room] : rooms_) {
      if (!room->is_primary()) continue;
      load.set_room_count(load.room_count() + 1);
      load.set_member_count(load.member_count() + room->get_state().members_size());
    }
    load.set_standby_room_count(rooms_.size() - load.room_count());
    for (const ThreadCounters& counters : counters_) {
      load.set_takeover_count(load.takeover_count() + counters.takeovers);
    }
    load.set_refusal_reason(get_refusal_reason());
    load.set_thread_count(threads_.size());
    load.set_thread_seat_limit(options_.thread_seat_limit);
    return load;
  }

  [[nodiscard]] pb::PeerStatus get_peer_status() const {
    pb::PeerStatus status;
    status.set_is_draining(context_.is_draining);
    for (const ThreadHandle& thread : threads_) {
      if (thread.is_hung()) continue;
      pb::PeerStatus::Thread& entry = *status.add_threads();
      *entry.mutable_endpoint() = thread.get_endpoint();
      entry.set_standby_quota(planner_.get_standby_quota());
      entry.set_free_seats(planner_.get_free_seats(thread.get_index()));
    }
    return status;
  }

  Result<std::shared_ptr<RoomController>> add_room(std::optional<size_t> thread_index,
                                                   const pb::RoomRecord& record,
                                                   RoomTime room_time) {
    const pb::RoomState& state = record.state();
    if (rooms_.contains(state.room_id()))
      return Error{ErrorCode::kConflict, "the mixer already holds this room"};
    if (!thread_index || !threads_[*thread_index].try_add_seats(state.settings().seat_count())) {
      return Error{ErrorCode::kNoCapacity, fmt::format("the mixer has fewer than {} free seats",
                                                       state.settings().seat_count())};
    }
    return rooms_[state.room_id()] = std::make_shared<RoomController>(
               context_, threads_[*thread_index], record, room_time);
  }

  Future<Result<pb::RoomState>> create_room(pb::CreateRoomRequest request) {
    const uint32_t seat_count = request.settings().seat_count();
    if (seat_count < 2 || seat_count > kMaxSeats ||
        !pb::Preset_IsValid(request.settings().preset())) {
      co_return Error{ErrorCode::kInvalidArgument,
                      "seat_count must be from 2 to 8, and preset a known one"};
    }
    std::string refusal_reason = get_refusal_reason();
    if (refusal_reason.empty() && !take_writer_->is_writable(request.room_id()))
      refusal_reason = "the room's stores are not writable";
    if (!refusal_reason.empty()) co_return Error{ErrorCode::kNoCapacity, refusal_reason};

    const std::optional<size_t> thread_index = planner_.choose_thread(static_cast<int>(seat_count));
    pb::Placement placement;
    if (thread_index) {
      placement.set_epoch(protocol::make_epoch(1, threads_[*thread_index].get_endpoint().id()));
      *placement.add_mixers() = threads_[*thread_index].get_endpoint();
      for (const auto& standby :
           planner_.choose_standbys({*thread_index, static_cast<int>(seat_count)}))
        *placement.add_mixers() = standby;
    }
    // Golden-ratio steps spread the rooms' ticks evenly over the frame period.
    next_phase_ = (next_phase_ + kFrameDuration * 618034 / 1000000) % kFrameDuration;
    const Duration room_age =
        kInitialRoomTime +
        (environment_.scheduler.now().time_since_epoch() + next_phase_) % kFrameDuration;
    const auto room = add_room(thread_index,
                               make_room_record(request.room_id(), request.settings(), placement,
                                                environment_.scheduler.get_wall_time() - room_age),
                               RoomTime(room_age));
    if (!room) co_return room.error();
    co_return co_await (*room)->start_as_primary(placement.epoch(), 0);
  }

  Future<Result<pb::RoomState>> recover_room(pb::RecoverRoomRequest request) {
    if (context_.is_draining || has_hung_thread() || !peers_.is_settled())
      co_return Error{ErrorCode::kNoCapacity, get_refusal_reason()};
    const auto entry =
        co_await environment_.key_value_store.get(metadata::get_room_key(request.room_id()));
    if (!entry) co_return entry.error();
    pb::RoomRecord record;
    if (entry->revision == 0 || !record.ParseFromString(entry->value)) {
      co_return Error{ErrorCode::kNotFound,
                      fmt::format("room {} does not exist", format_room_id(request.room_id()))};
    }
    const pb::RoomState& state = record.state();
    if (state.placement().epoch() != request.lost_epoch())
      co_return Error{ErrorCode::kConflict, "the room has a new primary already"};

    const RoomTime room_time = recover_room_time(record, Duration(request.room_time_ns()),
                                                 environment_.scheduler.get_wall_time());
    const auto thread_index =
        planner_.choose_recovery_thread(static_cast<int>(state.settings().seat_count()));
    const auto room = add_room(thread_index, record, room_time);
    if (!room) co_return room.error();
    const uint32_t counter = protocol::get_epoch_counter(request.lost_epoch()) + kRecoveryEpochStep;
    co_return co_await (*room)->start_as_primary(
        protocol::make_epoch(counter, threads_[*thread_index].get_endpoint().id()),
        entry->revision);
  }

  Result<pb::Empty> sync_room(pb::SyncRoomRequest request) {
    const auto room = rooms_.find(request.record().state().room_id());
    if (room != rooms_.end()) {
      if (!room->second->is_established()) {
        return Error{ErrorCode::kUnavailable, "this mixer is trying to create the same room"};
      }
      room->second->receive_sync(std::move(request));
      return pb::Empty();
    }
    for (const ThreadHandle& thread : threads_) {
      const auto& mixers = request.record().state().placement().mixers();
      if (request.is_deleted() ||
          std::ranges::count(mixers, thread.get_endpoint().id(), &pb::MixerEndpoint::id) == 0)
        continue;
      const auto standby = add_room(thread.get_index(), request.record(),
                                    RoomTime(Duration(request.room_time_ns())));
      if (!standby) return standby.error();
      (*standby)->start_as_standby();
    }
    return pb::Empty();
  }

  Environment environment_;
  const MixerOptions options_;
  const std::unique_ptr<store::TakeWriter> take_writer_;
  PeerSet peers_;
  CapacityPlanner planner_;
  MixerContext context_;
  std::deque<ThreadHandle> threads_;
  std::vector<ThreadCounters> counters_;
  std::map<RoomId, std::shared_ptr<RoomController>> rooms_;
  ControlStatistics statistics_;
  Duration next_phase_{};
};

}  // namespace

std::vector<protocol::Key> MixerOptions::list_secrets() const {
  std::vector secrets = accepted_secrets;
  secrets.insert(secrets.begin(), cluster_secret);
  return secrets;
}

std::unique_ptr<Mixer> create_mixer(Environment environment, metadata::NodeDirectory& directory,
                                    MixerOptions options) {
  return std::make_unique<MixerNode>(environment, directory, std::move(options));
}

uint32_t compute_thread_seat_limit(Duration engine_cost_per_member) {
  // Kernel I/O, encryption, protocol and saving, per member-frame.
  constexpr Duration kOverheadPerMember = 9us;
  constexpr int kMaxUtilizationPercent = 85;
  return kFrameDuration * kMaxUtilizationPercent / 100 /
         (engine_cost_per_member + kOverheadPerMember);
}

}  // namespace cuckoo::mixer
