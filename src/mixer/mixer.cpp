#include "mixer/mixer.h"
#include "mixer/commands/command_rules.h"

#include <fmt/format.h>

#include "base/log.h"
#include "cluster/etcd_confirmation.h"
#include "mixer/admission/request_window.h"
#include "mixer/admission/seat_cost_meter.h"
#include "mixer/admission/seat_price.h"
#include "mixer/link_exchange.h"
#include "mixer/mixer_metrics.h"
#include "mixer/room_table.h"

namespace cuckoo::mixer {
namespace {

constexpr Duration kExchangeInterval = 10ms;
constexpr Duration kCounterInterval = 1s;
constexpr Duration kTunnelLoadInterval = 200ms;
/// A thread that is overloaded for this many heartbeats of one counter interval offers its peers no
/// seats during kOverloadQuarantine. Otherwise the rooms that it has shed would return at once.
constexpr uint64_t kMinOverloadedHeartbeats = 5;
constexpr Duration kOverloadQuarantine = 30s;

class MixerNode final : public Mixer {
 public:
  MixerNode(Environment environment, cluster::NodeDirectory& directory, MixerOptions options)
      : environment_(environment),
        options_(std::move(options)),
        take_writer_(options_.create_take_writer(environment, nullptr)),
        // Every store is as good a witness as any, so each attempt asks those of a random room. The
        // first period needs none: only confirmed nodes pass on an existing room.
        confirmation_(
            environment, [this] { return take_writer_->confirm_etcd(environment_.random()); }, 0),
        peers_(environment, directory, options_.threads.size() * options_.thread_seat_limit,
               options_.failover_reserve),
        planner_(peers_, options_.threads.size(), static_cast<int>(options_.thread_seat_limit)),
        context_{
            confirmation_.get_environment(), directory, options_, *take_writer_, peers_, planner_},
        counters_(options_.threads.size()),
        quarantine_end_times_(options_.threads.size(), Time::min()) {
    std::ranges::generate(context_.cookie_key, std::ref(environment.random));
    const WriterThread::Callbacks writer_callbacks{
        std::bind_front(&MixerNode::resolve_fence, this),
        std::bind_front(&MixerNode::report_dropped_frames, this),
        std::bind_front(&store::TakeWriter::fetch_map, take_writer_.get())};
    for (size_t index = 0; index < options_.threads.size(); ++index) {
      threads_.emplace_back(options_, index, directory.get_self().id(), environment,
                            writer_callbacks);
      writers_.add_writer(threads_.back().get_writer());
      copy_counters(index);
      if (options_.threads[index].read_busy_time) measure_seat_cost(index);
      exchange_messages(threads_.back());
    }
    take_writer_->set_other_writers(writers_);
    register_handlers();
    drain_once_replaced();
    if (options_.count_tunnel_datagrams) measure_tunnel_load();
    reload_rooms_after_etcd_loss();
    check_rooms_after_disconnection();
    cluster::serve_relay_requests(environment, directory);
    exchange_link_shares(context_, rooms_);
  }

  MixLoop& get_mix_loop(size_t thread_index) override {
    return threads_.at(thread_index).get_thread();
  }

  Future<> drain() override {
    if (!std::exchange(context_.is_draining, true)) context_.directory.mark_draining();
    while (!rooms_.get_rooms().empty()) co_await environment_.scheduler.sleep_for(100ms);
    co_return Unit();
  }

  [[nodiscard]] bool is_ready() const override { return rooms_.get_refusal_reason().empty(); }

  void collect_metrics(Metrics& metrics) const override {
    ControlStatistics statistics = statistics_;
    for (const auto& [room_id, room] : rooms_.get_rooms()) {
      if (!room->is_primary()) continue;
      statistics.count_room(room->get_state(), room->get_snapshot());
      statistics.oldest_unfinished_take =
          std::max(statistics.oldest_unfinished_take, room->get_unfinished_take_age());
    }
    append_mixer_metrics(get_load(), statistics, counters_, metrics);
    metrics.push_back({"cuckoo_control_thread_core_share",
                       "The part of a core that the control thread used in about the last second.",
                       context_.control_load.get_core_share()});
    metrics.push_back({"cuckoo_control_thread_delay_seconds",
                       "How late the control thread's timers ran in about the last second.",
                       to_seconds(context_.control_load.get_timer_delay())});
    take_writer_->collect_metrics(metrics);
  }

 private:
  /// As in store::CaptureAuthority.
  std::optional<store::CaptureAuthority::Permits> resolve_fence(
      const store::CaptureAuthority::Query& query) {
    store::CaptureAuthority::Permits permits;
    RoomController* room = rooms_.find_room(query.take_id.room_id);
    if (room == nullptr) return permits;
    FenceKeeper& keeper = room->get_fence_keeper();
    if (!keeper.resolve_fence({query.take_id.number, query.member_id, query.fence_number}))
      return std::nullopt;
    for (const uint64_t instance_id : query.instance_ids) {
      if (auto permit = keeper.find_permit(query.take_id.number, query.member_id, instance_id))
        permits.emplace(instance_id, std::move(*permit));
    }
    return permits;
  }

  WriterThread* find_writer(RoomId room_id) {
    const RoomController* room = rooms_.find_room(room_id);
    return room != nullptr ? &room->get_thread().get_writer() : nullptr;
  }

  void report_dropped_frames(RoomId room_id) {
    if (RoomController* room = rooms_.find_room(room_id))
      room->get_handle().discard_unsaved_frames();
  }

  /// Coordinators find a room's primary by its node id, which then leads to the other process.
  Detached drain_once_replaced() {
    while (!context_.directory.is_replaced()) co_await environment_.scheduler.sleep_for(1s);
    log_warning("draining, because another process is registered as {}",
                context_.directory.get_self().id());
    drain();
  }

  /// Counts datagrams, because anyone can open a tunnel, and one to a standby is nearly idle.
  Detached measure_tunnel_load() {
    Scheduler& scheduler = environment_.scheduler;
    while (true) {
      const Time start_time = scheduler.now();
      const uint64_t tunnel_count = options_.count_tunnel_datagrams();
      const uint64_t browser_count = options_.count_browser_datagrams();
      co_await scheduler.sleep_for(kTunnelLoadInterval);
      const auto count_members = [&](uint64_t datagram_count) {
        return static_cast<int64_t>(datagram_count) * kFrameDuration /
               (scheduler.now() - start_time);
      };
      planner_.set_tunnel_seats(compute_relay_seat_count(
          {.tunnel_count = count_members(options_.count_tunnel_datagrams() - tunnel_count),
           .browser_count = count_members(options_.count_browser_datagrams() - browser_count)},
          options_.thread_seat_limit, options_.core_share));
    }
  }

  /// A room that gets no command would otherwise never notice that its record is gone.
  Detached reload_rooms_after_etcd_loss() {
    for (uint64_t known_count = 0;;) {
      co_await environment_.scheduler.sleep_for(1s);
      const uint64_t count = context_.directory.get_etcd_replacement_count();
      if (std::exchange(known_count, count) == count) continue;
      for (const auto& [room_id, room] : RoomTable::RoomMap(rooms_.get_rooms()))
        room->get_log().reclaim_record();
    }
  }

  /// A room may have been placed again meanwhile, and its members stay as long as this mixer is
  /// healthy. A new placement also deletes the registration of a mixer that has not lost etcd.
  /// Reads one record at a time, because all mixers do this after an outage of etcd.
  Detached check_rooms_after_disconnection() {
    const cluster::NodeDirectory& directory = context_.directory;
    std::optional<cluster::Revision> registration;
    for (bool is_due = false;;) {
      const Duration lease_age = directory.get_lease_age();
      co_await environment_.scheduler.sleep_for(kMaintenanceInterval);
      is_due |= !directory.is_connected() || directory.get_lease_age() < lease_age;
      const auto revision = directory.find_registration_revision(directory.get_self().id());
      is_due |= std::exchange(registration, revision) != revision;
      if (!is_due || !directory.is_connected()) continue;
      const RoomTable::RoomMap rooms = rooms_.get_rooms();
      is_due = false;
      for (auto room = rooms.begin(); room != rooms.end() && !is_due; ++room) {
        const Status status = co_await room->second->get_isolation_fence().check_replacement();
        is_due = !status;
      }
    }
  }

  void register_handlers() {
    Transport& transport = environment_.transport;
    transport.set_handler<pb::CreateRoomRequest>([this](const pb::CreateRoomRequest& request) {
      if (!request_window_.has_backlog()) return rooms_.create_room(request);
      return make_ready_future<Result<pb::RoomState>>(
          Error{ErrorCode::kRateLimited, "too many commands of admitted rooms are waiting"});
    });
    transport.set_handler<pb::RecoverRoomRequest>(
        [this](const pb::RecoverRoomRequest& request) { return rooms_.recover_room(request); });
    transport.set_handler<pb::SyncRoomRequest>([this](const pb::SyncRoomRequest& request) {
      return make_ready_future(rooms_.sync_room(request));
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
      return run_in_window<pb::JoinGrant>(request.claims().room_id(), request,
                                          &CommandHandler::join_member);
    });
    transport.set_handler<pb::ConsentRequest>([this](const pb::ConsentRequest& request) {
      return call_room<pb::Empty>(request.room_id(), [&](RoomController& room) {
        return make_ready_future(room.get_log().get_ledger().handle_consent_request(
            request, room.get_epoch(), room.get_state().sequence()));
      });
    });
    transport.set_handler<pb::ResignationRequest>([this](const pb::ResignationRequest& request) {
      if (RoomController* room = rooms_.find_room(request.room_id()))
        room->get_log().get_ledger().record_resignation(
            {request.epoch(), request.sequence(), UINT32_MAX});
      return make_ready_future(Result(pb::Empty()));
    });
    transport.set_handler<pb::PositionExpiryRequest>(
        [this](const pb::PositionExpiryRequest& request) {
          if (RoomController* room = rooms_.find_room(request.room_id()))
            room->get_log().get_ledger().record_resignation(
                {request.epoch(), request.sequence(), request.tick()});
          return make_ready_future(Result(pb::Empty()));
        });
    transport.set_handler<pb::AwaitTakeoverRequest>(
        [this](const pb::AwaitTakeoverRequest& request) {
          return call_room<pb::Empty>(request.room_id(), [&](RoomController& room) {
            return room.get_primary_monitor().await_takeover(request.timeout_ms() * 1ms);
          });
        });
    transport.set_handler<pb::ConnectedMembersRequest>(
        [this](const pb::ConnectedMembersRequest& request) {
          return call_room<pb::ConnectedMembers>(request.room_id(), [](const RoomController& room) {
            return make_ready_future(Result(room.list_connected_members()));
          });
        });
    transport.set_handler<pb::RoomClockRequest>([this](const pb::RoomClockRequest& request) {
      return call_room<pb::RoomClock>(request.room_id(), [](const RoomController& room) {
        pb::RoomClock clock;
        clock.set_room_time_ns(room.get_room_time().time_since_epoch().count());
        return make_ready_future(Result(clock));
      });
    });
    transport.set_handler<pb::RoomStatusRequest>([this](const pb::RoomStatusRequest& request) {
      return call_room<pb::RoomStatus>(request.room_id(), [&](const RoomController& room) {
        Result<pb::RoomStatus> status = room.get_status();
        if (status && request.has_reader()) {
          const Status permission = check_seated_member(room.get_record(), request.reader());
          if (!permission) status = permission.error();
        }
        return make_ready_future(std::move(status));
      });
    });
  }

  template <typename Response>
  Future<Result<Response>> call_room(RoomId room_id, const auto& function) {
    if (RoomController* room = rooms_.find_room(room_id)) return function(*room);
    return make_ready_future<Result<Response>>(
        Error{ErrorCode::kNotFound,
              fmt::format("this mixer does not hold room {}", format_room_id(room_id))});
  }

  /// A mixer that is not the room's primary refuses `request` at once, however busy it is.
  template <typename Response, typename Request>
  Future<Result<Response>> run_in_window(
      RoomId room_id, const Request& request,
      Future<Result<Response>> (CommandHandler::*handle_request)(Request)) {
    const auto start_request = [=, this] {
      return call_room<Response>(room_id, [&](RoomController& room) {
        return (room.get_command_handler().*handle_request)(request);
      });
    };
    const RoomController* room = rooms_.find_room(room_id);
    if (room == nullptr || !room->is_primary()) return start_request();
    return request_window_.run_request<Response>(request, start_request);
  }

  Future<Result<pb::RoomEvent>> apply_command(pb::RoomCommandRequest request) {
    const Time start = environment_.scheduler.now();
    auto reply =
        run_in_window<pb::RoomEvent>(request.room_id(), request, &CommandHandler::apply_command);
    Result<pb::RoomEvent> outcome = co_await reply;
    statistics_.count_command(outcome, environment_.scheduler.now() - start);
    co_return outcome;
  }

  Detached exchange_messages(ThreadHandle& thread) {
    ThreadContext& queues = thread.get_thread().get_context();
    while (true) {
      if (thread.is_idle()) co_await thread.wait_for_task();
      const Time now = environment_.scheduler.now();
      co_await environment_.scheduler.sleep_for(align_wakeup(now, kExchangeInterval) - now);
      for (; const Notice* notice = queues.notices.get_front(); queues.notices.pop()) {
        if (RoomController* room = rooms_.find_room(notice->room_id)) room->receive_notice(*notice);
      }
      thread.exchange_tasks();
    }
  }

  Detached copy_counters(size_t thread_index) {
    const auto counters = std::make_shared<ThreadCounters>();
    const MixThread::Task task = [counters](MixThread& thread, Time) {
      *counters = thread.get_context().counters;
    };
    while (true) {
      co_await threads_[thread_index].post_task(task);
      if (counters->overloaded_heartbeats >=
          counters_[thread_index].overloaded_heartbeats + kMinOverloadedHeartbeats)
        quarantine_end_times_[thread_index] = environment_.scheduler.now() + kOverloadQuarantine;
      counters_[thread_index] = *counters;
      co_await environment_.scheduler.sleep_for(kCounterInterval);
    }
  }

  Detached measure_seat_cost(size_t thread_index) {
    const auto seat_limit = static_cast<int>(options_.thread_seat_limit);
    const auto sample = std::make_shared<SeatCostMeter::Sample>();
    const MixThread::Task task = [sample, seat_limit,
                                  read_busy_time = options_.threads[thread_index].read_busy_time](
                                     MixThread& thread, Time now) {
      const int64_t free_seat_count = thread.get_context().overload.get_free_channel_count();
      *sample = {now, read_busy_time(), static_cast<int>(seat_limit - free_seat_count)};
    };
    for (SeatCostMeter meter(seat_limit, options_.core_share);;) {
      co_await threads_[thread_index].post_task(task);
      meter.add_sample(*sample);
      planner_.set_measured_seat_limit(thread_index, meter.get_seat_limit());
      co_await environment_.scheduler.sleep_for(kCounterInterval);
    }
  }

  [[nodiscard]] pb::MixerLoad get_load() const {
    pb::MixerLoad load;
    load.set_seat_capacity(context_.is_draining ? 0 : planner_.get_seat_capacity());
    load.set_reserved_seats(planner_.get_reserved_seats());
    load.set_room_count(context_.room_counts.primary_count);
    load.set_member_count(context_.room_counts.primary_member_count);
    load.set_standby_room_count(rooms_.get_rooms().size() - load.room_count());
    for (const ThreadCounters& counters : counters_) {
      load.set_takeover_count(load.takeover_count() + counters.takeovers);
    }
    load.set_refusal_reason(rooms_.get_refusal_reason());
    if (const store::GroupSet groups = context_.take_writer.get_unusable_groups(); groups.any())
      *load.mutable_unusable_groups()->mutable_indexes() = store::to_group_indexes(groups);
    int max_room_seats = protocol::kMaxSeatPrice;
    while (max_room_seats > 0 && !planner_.choose_thread(max_room_seats)) --max_room_seats;
    load.set_max_room_seats(max_room_seats);
    load.set_failover_reserve(options_.failover_reserve);
    load.set_covered_loss(planner_.find_covered_loss());
    load.set_thread_count(threads_.size());
    load.set_thread_seat_limit(options_.thread_seat_limit);
    return load;
  }

  /// True if several of this mixer's rooms have members, but none of those is connected to it.
  [[nodiscard]] bool is_cut_off_from_members() const {
    return context_.room_counts.connected_count == 0 && context_.room_counts.occupied_count > 1;
  }

  [[nodiscard]] pb::PeerStatus get_peer_status() const {
    // Peers move rooms to free seats. A room that cannot be served here would at once move again.
    const bool offers_seats = rooms_.get_refusal_reason().empty() && !is_cut_off_from_members();
    pb::PeerStatus status;
    status.set_seat_limit(peers_.get_seat_limit());
    status.set_load_share(peers_.get_reserve().compute_load_share());
    status.set_is_draining(context_.is_draining);
    *status.mutable_clock() = peers_.read_own_clock();
    status.set_lacks_stores(!context_.take_writer.get_refusal_reason().empty());
    for (const ThreadHandle& thread : threads_) {
      if (thread.is_hung()) continue;
      pb::PeerStatus::Thread& entry = *status.add_threads();
      *entry.mutable_endpoint() = thread.get_endpoint();
      entry.set_seat_capacity(planner_.get_thread_capacity());
      entry.set_free_standby_seats(rooms_.count_free_standby_seats(thread));
      entry.set_seats_below_limit(planner_.count_seats_below_limit(thread.get_index()));
      const int free_seats = planner_.get_free_seats(thread.get_index()) -
                             (context_.is_draining ? planner_.get_thread_capacity() : 0);
      const bool is_quarantined =
          environment_.scheduler.now() < quarantine_end_times_[thread.get_index()];
      entry.set_free_seats(offers_seats && !is_quarantined ? free_seats : std::min(free_seats, 0));
    }
    return status;
  }

  Environment environment_;
  const MixerOptions options_;
  const std::unique_ptr<store::TakeWriter> take_writer_;
  cluster::EtcdConfirmation confirmation_;
  PeerSet peers_;
  CapacityPlanner planner_;
  MixerContext context_;
  std::deque<ThreadHandle> threads_;
  WriterThreadSet writers_{environment_.scheduler, std::bind_front(&MixerNode::find_writer, this)};
  std::vector<ThreadCounters> counters_;
  std::vector<Time> quarantine_end_times_;
  RoomTable rooms_{context_, threads_};
  RequestWindow request_window_{environment_.scheduler,
                                [this] { return context_.room_counts.primary_count; }};
  ControlStatistics statistics_;
};

}  // namespace

std::vector<protocol::Key> MixerOptions::list_secrets() const {
  std::vector secrets = accepted_secrets;
  secrets.insert(secrets.begin(), cluster_secret);
  return secrets;
}

std::unique_ptr<Mixer> create_mixer(Environment environment, cluster::NodeDirectory& directory,
                                    MixerOptions options) {
  return std::make_unique<MixerNode>(environment, directory, std::move(options));
}

}  // namespace cuckoo::mixer
