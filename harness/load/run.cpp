#include "harness/load/run.h"

#include <atomic>
#include <cmath>
#include <fstream>

#include "base/log.h"
#include "harness/load/abandoned_rooms.h"
#include "harness/load/fault_injector.h"
#include "harness/load/phase_times.h"
#include "harness/load/room_distributor.h"
#include "harness/load/room_driver.h"
#include "harness/load/take_reader.h"
#include "mixer/mixer.h"
#include "platform/parallel.h"

namespace cuckoo::load {
namespace {

constexpr Duration kReadyTimeout = 60s;
constexpr Duration kReadyPollInterval = 250ms;
constexpr Duration kGroupPollInterval = 1s;
/// Advertised capacity depends on the peers that each mixer has found, so it has to settle.
constexpr int kStablePollCount = 4;
constexpr Duration kStartDelay = 200ms;
/// Every shard has learned of the start by then.
constexpr Duration kGroupStartDelay = 2s;
/// How long a shard waits for the others, before the load and after it.
constexpr Duration kShardStartTimeout = 5min;
constexpr Duration kShardEndTimeout = 30min;
/// Unfinished takes are given up once none has finished for this long after the last fault.
constexpr Duration kLateTakeTimeout = 60s;
constexpr Duration kReadRetryTimeout = 15s;
/// Concurrent reads of takes: enough to keep three coordinators busy, and some on every host.
constexpr size_t kMinReaderCount = 32;
constexpr size_t kMinReadersPerHost = 6;
/// On several machines, each page of a take costs round trips over the network.
constexpr size_t kGroupReadersPerHost = 10;
constexpr size_t kRealAudioRoomCount = 10;
constexpr size_t kSimulatedAudioRoomCount = 4;

bool is_admitting_rooms(const api::Node& node) {
  return node.load().refusal_reason().empty() && node.load().seat_capacity() > 0;
}

/// Returns why the cluster is not ready, or an empty string.
std::string find_readiness_failure(const Result<api::ClusterStatus>& status, size_t mixer_count) {
  if (!status) return status.error().message;
  size_t ready_count = 0;
  std::string refusal;
  for (const api::Node& node : status->nodes()) {
    if (!node.load().refusal_reason().empty())
      refusal = fmt::format("; {}: {}", node.id(), node.load().refusal_reason());
    if (is_admitting_rooms(node)) ++ready_count;
  }
  if (ready_count >= mixer_count) return "";
  return fmt::format("{} mixers admit rooms, but cluster.mixers is {}{}", ready_count, mixer_count,
                     refusal);
}

size_t get_room_weight(const RoomPlan& plan) {
  // A client with the audio path costs about as much as this many without.
  constexpr size_t kAudioPathWeight = 30;
  return plan.seat_count * (plan.has_audio_path ? kAudioPathWeight : 1);
}

class Run {
 public:
  Run(const workload::Workload& workload, Testbed& testbed, const RunOptions& options)
      : workload_(workload),
        testbed_(testbed),
        options_(options),
        control_host_(testbed.get_control_host()),
        scheduler_(control_host_.get_scheduler()),
        random_(workload.seed + options.shard_index) {}

  Result<history::History> execute_phases() {
    const Result<api::ClusterStatus> cluster_status = start_cluster();
    if (!cluster_status) return report_failure(cluster_status.error());
    const size_t seat_capacity = cluster_status->seat_capacity();
    if (options_.load_fraction)
      workload_ = scale_workload(workload_, seat_capacity, *options_.load_fraction);
    describe_run(*cluster_status);

    std::vector<RoomPlan> plans = plan_rooms(workload_, seat_capacity, get_audio_room_count());
    VoiceLibrary own_voices(workload_.seed,
                            plans.back().first_member_index + plans.back().member_count);
    RunContext context{workload_,
                       options_.voices != nullptr ? *options_.voices : own_voices,
                       access_,
                       options_.request_random,
                       options_.records_packet_ids,
                       options_.shards};
    context.request_playback = [this](TakeId take_id) {
      ++pending_count_;
      control_host_.post_callback([this, take_id] { play_take(take_id); });
    };
    if (options_.shards == nullptr) {
      prepare_own_rooms(std::move(plans), context);
    } else {
      prepare_local_rooms(std::move(plans), context);
    }
    const Status status = choose_start_time(context);
    if (status) {
      run_load(context);
    } else {
      stop_clients();
    }
    for (const RoomDriver& room : rooms_)
      history_.run.schedule_accuracy.merge_from(room.get_schedule_accuracy());
    rooms_.clear();
    if (!status) return report_failure(status.error());
    return std::move(history_);
  }

 private:
  template <typename T>
  T wait_for(Future<T> future) {
    // A shard whose clients have given up still serves the other shards.
    while (!testbed_.run_until([&] { return future.is_ready(); })) {
    }
    return future.take_value();
  }

  Status wait_for_shards(const std::string& key, Duration timeout) {
    if (options_.shards == nullptr) return {};
    return wait_for(options_.shards->wait_for_shards(key, timeout));
  }

  /// Lets the first shard's last answers leave before its server stops.
  void flush_shard_answers() {
    if (options_.shard_index == 0) wait_for(scheduler_.sleep_for(1s));
  }

  /// Tells the other shards, so that they do not wait for this one.
  Error report_failure(const Error& error) {
    if (options_.shards == nullptr) return error;
    const Status status = wait_for(options_.shards->abort_run(error.message));
    if (!status) log_warning("{}", status.error().message);
    flush_shard_answers();
    return error;
  }

  void record_status(const Status& status) {
    if (!status) history_.run.harness_errors.push_back(status.error().message);
  }

  Result<api::ClusterStatus> start_cluster() {
    if (const Status status = wait_for_shards("launched", kShardStartTimeout); !status)
      return status.error();
    const Result<ClusterAccess> access = testbed_.get_cluster().start_nodes();
    if (!access) return access.error();
    access_ = *access;
    if (options_.shards == nullptr) return wait_until_ready();
    if (const Status status = wait_for_shards("nodes started", kShardStartTimeout); !status)
      return status.error();
    Result<api::ClusterStatus> status = wait_for_all_mixers();
    if (!status) return status;
    // All shards plan the rooms from the first one's status.
    const auto statuses = wait_for(options_.shards->gather_values(
        "cluster ready", options_.shard_index == 0 ? status->SerializeAsString() : "",
        kShardStartTimeout));
    if (!statuses) return statuses.error();
    status->ParseFromString(statuses->front());
    return status;
  }

  Status choose_start_time(RunContext& context) {
    if (Status status = wait_for_shards("load ready", kShardStartTimeout); !status) return status;
    Duration start_delay = distributor_ ? kGroupStartDelay : kStartDelay;
    if (options_.start_time) start_delay = *options_.start_time - scheduler_.get_wall_time();
    context.start_time = scheduler_.now() + start_delay;
    if (start_delay >= 0s) return {};
    return Error{ErrorCode::kUnavailable,
                 fmt::format("the start time passed {:.1f} s before the shard was ready",
                             -to_seconds(start_delay))};
  }

  void stop_clients() {
    std::ranges::move(testbed_.stop_client_hosts(),
                      std::back_inserter(history_.run.harness_errors));
  }

  void run_load(RunContext& context) {
    FaultInjector faults(context, scheduler_, testbed_.get_cluster(), history_.run);
    testbed_.get_cluster().start_bucket_faults(context.start_time - scheduler_.now());
    testbed_.get_cluster().start_cpu_probes();
    const bool have_rooms_ended = drive_rooms(faults);
    history_.run.cpu_probes = testbed_.get_cluster().stop_cpu_probes(context.start_time);
    const Duration rooms_end_time = context.to_run_time(scheduler_.now());
    const bool is_complete = have_rooms_ended && await_late_takes() && testbed_.run_until([&] {
      return testbed_.get_cluster().poll_archive();
    }) && read_takes();
    Time read_end_time = scheduler_.now();
    if (is_complete && !options_.take_path.empty()) save_take();
    stop_clients();
    if (!is_complete) {
      read_takes_without_clients(context, faults);
      read_end_time = scheduler_.now();
    }
    if (!options_.phase_times_path.empty()) {
      const WallTime start_time =
          scheduler_.get_wall_time() - context.to_run_time(scheduler_.now());
      std::ofstream(options_.phase_times_path) << format_phase_times(
          history_, start_time, rooms_end_time, context.to_run_time(read_end_time));
    }
    clear_finish_times_after(rooms_end_time);
    if (options_.shards == nullptr) return;
    faults.stop_recording();
    // Until then, other shards read from this host's nodes, and unclosed rooms receive its mixes.
    record_status(wait_for_shards("clients stopped", kShardEndTimeout));
    record_status(wait_for(options_.send_taps()));
    record_status(wait_for(merge_shard_faults(*options_.shards, history_.run, kShardEndTimeout)));
    flush_shard_answers();
  }

  api_client::ApiClient create_api_client(std::vector<std::string> origins) {
    return {scheduler_, random_, control_host_.get_http_client(), std::move(origins),
            access_.api_key};
  }

  Result<api::ClusterStatus> wait_until_ready() {
    const Time deadline = scheduler_.now() + kReadyTimeout;
    const std::vector<std::string>& origins = access_.coordinator_addresses;
    uint32_t seat_capacity = 0;
    std::string last_failure = "its advertised capacity keeps changing";
    for (size_t poll_count = 0, stable_count = 0;; ++poll_count) {
      const std::string& origin = origins[poll_count % origins.size()];
      auto status = wait_for(create_api_client({origin}).get_status());
      const std::string failure = find_readiness_failure(status, workload_.cluster.mixers);
      if (!failure.empty()) last_failure = fmt::format("{}: {}", origin, failure);
      const bool is_stable =
          failure.empty() &&
          std::exchange(seat_capacity, status->seat_capacity()) == status->seat_capacity();
      stable_count = is_stable ? stable_count + 1 : 0;
      if (stable_count >= std::max<size_t>(kStablePollCount, origins.size())) return status;
      if (scheduler_.now() > deadline) {
        return Error{ErrorCode::kUnavailable, "the cluster did not become ready: " + last_failure};
      }
      wait_for(scheduler_.sleep_for(kReadyPollInterval));
    }
  }

  /// The start condition on several hosts: this host's coordinator has reported each mixer to admit
  /// rooms, and then kStablePollCount polls have found no greater capacity. Among hundreds of
  /// machines one is always stalled, so no single poll has to show them all. Returns the status
  /// with the greatest capacity.
  Result<api::ClusterStatus> wait_for_all_mixers() {
    const Time deadline = scheduler_.now() + kReadyTimeout;
    const std::string& origin = access_.coordinator_addresses.front();
    std::set<std::string> ready_ids;
    api::ClusterStatus best_status;
    for (int stable_count = 0; stable_count < kStablePollCount;) {
      wait_for(scheduler_.sleep_for(kGroupPollInterval));
      const auto status = wait_for(create_api_client({origin}).get_status());
      if (status) {
        for (const api::Node& node : status->nodes()) {
          if (is_admitting_rooms(node)) ready_ids.insert(node.id());
        }
        if (ready_ids.size() >= workload_.cluster.mixers) ++stable_count;
        if (status->seat_capacity() > best_status.seat_capacity()) {
          best_status = *status;
          stable_count = 0;
        }
      }
      if (scheduler_.now() > deadline) {
        return Error{ErrorCode::kUnavailable,
                     fmt::format("the cluster did not become ready: {}: {}", origin,
                                 find_readiness_failure(status, workload_.cluster.mixers))};
      }
    }
    return best_status;
  }

  [[nodiscard]] size_t get_audio_room_count() const {
    if (testbed_.is_simulated()) return kSimulatedAudioRoomCount;
    // Shards must agree on the count, whatever their CPUs.
    if (options_.shard_count > 1) return kRealAudioRoomCount * options_.shard_count;
    return std::clamp<size_t>(options_.thread_count / 2, 1, kRealAudioRoomCount);
  }

  void describe_run(const api::ClusterStatus& status) {
    history::RunHistory& run = history_.run;
    run.workload_name = workload_.name;
    run.seed = workload_.seed;
    run.is_simulated = testbed_.is_simulated();
    run.shard_count = options_.shard_count;
    run.shard_index = options_.shard_index;
    run.duration = history::to_timestamp(from_seconds(workload_.duration_s));
    run.advertised_seats = status.seat_capacity();
    for (const api::Node& node : status.nodes()) {
      const pb::MixerLoad& load = node.load();
      run.mixer_core_count += load.thread_count();
      memory_caps_[node.id()] =
          mixer::compute_memory_cap_bytes(load.thread_count() * load.thread_seat_limit());
    }
    const workload::Expectations& expect = workload_.expect;
    history::Expectations& limits = run.expectations;
    limits.max_gap_ms = expect.max_gap_ms;
    limits.max_concealed_percent =
        expect.max_concealed_percent.value_or(limits.max_concealed_percent);
    limits.max_mix_lag_p99_ms = expect.max_mix_lag_p99_ms.value_or(limits.max_mix_lag_p99_ms);
    limits.max_takeovers_per_room = expect.max_takeovers_per_room;
    limits.max_reconnects_per_client = expect.max_reconnects_per_client;
    limits.excludes_client_outages = expect.excludes_client_outages;
    limits.max_slow_etcd_command_ms = expect.max_slow_etcd_command_ms;
    if (expect.refused_rooms) {
      limits.min_refused_rooms = static_cast<uint32_t>(expect.refused_rooms->low);
      limits.max_refused_rooms = static_cast<uint32_t>(expect.refused_rooms->high);
    }
  }

  /// Encodes now what would otherwise stall a client host when a singer first needs it.
  void encode_voices(const std::vector<RoomPlan>& plans, VoiceLibrary& voices) const {
    std::set<std::pair<double, workload::OpusProfile>> variants;
    for (const RoomPlan& plan : plans) {
      if (!plan.has_audio_path)
        variants.emplace(plan.group->voice_activity, plan.group->opus_profile);
    }
    for (const auto& variant : variants) {
      platform::run_in_parallel(
          voices.get_loop_count(), options_.thread_count,
          [&](size_t index, size_t) { voices.get_track(index, variant.first, variant.second); });
    }
  }

  /// Starts the hosts for `share` of the rooms of `plans`.
  void start_hosts(const std::vector<RoomPlan>& plans, double share) {
    double total_weight = 0;
    double frame_count = 0;
    for (const RoomPlan& plan : plans) {
      total_weight += share * static_cast<double>(get_room_weight(plan));
      frame_count += share * static_cast<double>(estimate_frame_count(plan));
    }
    hosts_ = testbed_.start_client_hosts(std::lround(total_weight), std::lround(frame_count));
    host_weights_.resize(hosts_.size());
  }

  /// Gives the room to the host with the least work.
  RoomDriver& add_room(RoomPlan plan, RunContext& context, history::RoomHistory& history) {
    const size_t host_index = std::ranges::min_element(host_weights_) - host_weights_.begin();
    host_weights_[host_index] += get_room_weight(plan);
    return rooms_.emplace_back(context, *hosts_[host_index], std::move(plan), history);
  }

  void start_room(RoomDriver& room) {
    ++pending_count_;
    room.get_host().post_callback(
        [this, &room] { room.run_room().then([this](Unit) { --pending_count_; }); });
  }

  /// Takes the rooms whose index belongs to this shard.
  void prepare_own_rooms(std::vector<RoomPlan> plans, RunContext& context) {
    std::erase_if(plans, [&](const RoomPlan& plan) {
      return plan.room_index % options_.shard_count != options_.shard_index;
    });
    encode_voices(plans, context.voices);
    start_hosts(plans, 1);
    history_.rooms.resize(plans.size());
    std::ranges::stable_sort(plans, std::greater(), get_room_weight);
    for (RoomPlan& plan : plans) {
      history::RoomHistory& history = history_.rooms[plan.room_index / options_.shard_count];
      add_room(std::move(plan), context, history);
    }
  }

  /// Takes the rooms that this machine's mixers will admit.
  void prepare_local_rooms(std::vector<RoomPlan> plans, RunContext& context) {
    const HostLayout layout{workload_.cluster, options_.shard_count};
    const size_t mixer_count = layout.count_mixers(options_.shard_index);
    if (mixer_count > 0) encode_voices(plans, context.voices);
    start_hosts(plans, static_cast<double>(mixer_count) / static_cast<double>(layout.spec.mixers));
    distributor_.emplace(context, layout, std::move(plans), control_host_, *hosts_.front(),
                         [this, &context](const RoomPlan& plan, const CreatedRoom& room) {
                           history::RoomHistory& history = history_.rooms.emplace_back();
                           history.room_id = room.room_id;
                           history.admission = room.admission;
                           start_room(add_room(plan, context, history));
                         });
  }

  /// Returns false if the load generator gave up, as do await_late_takes() and read_takes().
  bool drive_rooms(const FaultInjector& faults) {
    const std::vector<NodeUsage> usage_at_start = testbed_.get_cluster().measure_usage();
    if (distributor_) {
      log_info("starting this host's rooms for {} s; the cluster advertises {} seats",
               workload_.duration_s, history_.run.advertised_seats);
      record_status(wait_for(distributor_->distribute_rooms()));
    } else {
      log_info("starting {} rooms for {} s; the cluster advertises {} seats", rooms_.size(),
               workload_.duration_s, history_.run.advertised_seats);
      for (RoomDriver& room : rooms_) start_room(room);
    }
    const bool is_complete =
        testbed_.run_until([&] { return pending_count_ == 0 && faults.is_finished(); });
    record_status(wait_for_shards("rooms ended", kShardEndTimeout));

    // Saving and sealing count as the servers' work. Start-up and reading the takes back do not.
    for (const NodeUsage& usage : testbed_.get_cluster().measure_usage()) {
      const auto start = std::ranges::find(usage_at_start, usage.node, &NodeUsage::node);
      history_.run.cpu_seconds[get_role_name(usage.node.role)] +=
          usage.cpu_seconds - (start == usage_at_start.end() ? 0 : start->cpu_seconds);
      // The other nodes hide a crash from the clients, so no check would report it.
      if (!usage.crash_description.empty())
        history_.run.node_crashes.push_back(usage.crash_description);
      if (usage.node.role != Role::kMixer) continue;
      const std::string node_id = usage.node.get_id();
      history_.run.mixer_memory.push_back(
          {node_id, history_.run.duration, usage.peak_memory_bytes, memory_caps_[node_id]});
    }
    return is_complete;
  }

  Detached play_take(TakeId take_id) {
    const std::vector<std::string>& origins = access_.coordinator_addresses;
    const api_client::ApiClient api = create_api_client(origins);
    Status status;
    // Simulated coordinators have no threads to render on, so the frames are read instead.
    if (testbed_.is_simulated()) {
      const Result<history::TakeContent> content = co_await read_take(api, take_id);
      if (!content) status = content.error();
    } else {
      // A player whose coordinator dies asks for another link, which a live one answers.
      for (size_t attempt = 0; attempt < origins.size(); ++attempt) {
        status = co_await download_mix(api, control_host_.get_http_client(), take_id, nullptr);
        if (!status.has_error(ErrorCode::kUnavailable) &&
            !status.has_error(ErrorCode::kUnknownOutcome))
          break;
        log_info("a playback failed: {}", status.error().message);
      }
    }
    if (!status)
      log_warning("cannot play take {}: {}", format_take_id(take_id), status.error().message);
    --pending_count_;
  }

  [[nodiscard]] size_t get_readers_per_host() const {
    if (distributor_) return kGroupReadersPerHost;
    return std::max(kMinReadersPerHost, kMinReaderCount / hosts_.size() / options_.shard_count);
  }

  /// Lets the checker tell a late take, which fails `all_saved`, from one that has lost frames.
  bool await_late_takes() {
    for (has_late_take_finished_ = true; has_late_take_finished_.exchange(false);) {
      for (RoomDriver& room : rooms_) {
        ++pending_count_;
        room.get_host().post_callback([this, &room] {
          room.await_late_takes(kLateTakeTimeout).then([this](bool has_take_finished) {
            if (has_take_finished) has_late_take_finished_ = true;
            --pending_count_;
          });
        });
      }
      if (!testbed_.run_until([&] { return pending_count_ == 0; })) return false;
    }
    return true;
  }

  /// A take that finished after `time` is read, but is judged as unfinished. Otherwise a late
  /// acknowledgement or quorum, which restarts the limit of `all_saved`, could excuse it.
  void clear_finish_times_after(Duration time) {
    for (history::RoomHistory& room : history_.rooms) {
      for (history::TakeHistory& take : room.takes) {
        if (take.finish_time > time) take.finish_time = history::kNever;
      }
    }
  }

  /// Reads the takes of this reader's share of the rooms of `host`.
  Detached run_reader(const ClientHost* host, size_t reader_index, Time retry_deadline) {
    size_t room_count = 0;
    for (RoomDriver& room : rooms_) {
      if (&room.get_host() != host || room_count++ % get_readers_per_host() != reader_index)
        continue;
      co_await room.read_takes(retry_deadline);
    }
    --pending_count_;
  }

  bool read_takes() {
    log_info("reading the takes back");
    testbed_.get_cluster().release_mixer_cores();
    const Time retry_deadline = scheduler_.now() + kReadRetryTimeout;
    for (ClientHost* host : hosts_) {
      for (size_t index = 0; index < get_readers_per_host(); ++index) {
        ++pending_count_;
        host->post_callback([=, this] { run_reader(host, index, retry_deadline); });
      }
    }
    return testbed_.run_until([&] { return pending_count_ == 0; });
  }

  /// The client hosts have given up, so the control host closes their rooms and reads the takes.
  void read_takes_without_clients(const RunContext& context, const FaultInjector& faults) {
    log_warning("the load generator gave up; closing its rooms and reading their takes back");
    while (!testbed_.run_until([&] { return faults.is_finished(); })) {
    }
    testbed_.get_cluster().release_mixer_cores();
    wait_for(read_abandoned_rooms(
        context, scheduler_, random_,
        [this] { return create_api_client(access_.coordinator_addresses); }, kLateTakeTimeout,
        history_));
  }

  void save_take() {
    const auto room = std::ranges::find_if(
        history_.rooms, [](const auto& candidate) { return !candidate.takes.empty(); });
    if (room == history_.rooms.end()) return;
    std::ofstream file(options_.take_path, std::ios::binary);
    Status status;
    for (size_t attempt = 0; attempt < access_.coordinator_addresses.size(); ++attempt) {
      file.seekp(0);
      status = wait_for(download_mix(create_api_client(access_.coordinator_addresses),
                                     control_host_.get_http_client(),
                                     {room->room_id, room->takes.front().number}, &file));
      if (status && file.flush()) return;
    }
    log_warning("cannot save {}: {}", options_.take_path.string(),
                status ? "write failed" : status.error().message);
    std::filesystem::remove(options_.take_path);
  }

  workload::Workload workload_;
  Testbed& testbed_;
  const RunOptions& options_;
  ClientHost& control_host_;
  Scheduler& scheduler_;
  SeededRandom random_;
  ClusterAccess access_;
  std::map<std::string, uint64_t> memory_caps_;
  std::vector<ClientHost*> hosts_;
  std::vector<size_t> host_weights_;
  std::optional<RoomDistributor> distributor_;
  /// Rooms, playbacks and readers that have not finished.
  std::atomic<size_t> pending_count_ = 0;
  std::atomic<bool> has_late_take_finished_ = false;
  history::History history_;
  std::deque<RoomDriver> rooms_;
};

}  // namespace

Result<history::History> run_workload(const workload::Workload& workload, Testbed& testbed,
                                      const RunOptions& options) {
  return Run(workload, testbed, options).execute_phases();
}

}  // namespace cuckoo::load
