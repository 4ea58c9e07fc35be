// Plants bugs in a running simulated system, through decorators of its interfaces.

#include "audio/opus_codec.h"
#include "harness/checker/test_workload.h"

namespace cuckoo::checker {
namespace {

using engine::InputState;
using engine::MemberJob;
using engine::RoomJob;
using workload::FaultAction;

struct EngineBug {
  std::function<void(RoomJob&)> before_mixing = [](RoomJob&) {};
  std::function<void(RoomJob&)> after_mixing = [](RoomJob&) {};
  int delay_error_samples = 0;
};

class FaultyEngine final : public engine::MixEngine {
 public:
  FaultyEngine(std::unique_ptr<MixEngine> engine, EngineBug bug)
      : engine_(std::move(engine)), bug_(std::move(bug)) {}

  std::optional<engine::ChannelId> open_channel() override { return engine_->open_channel(); }
  void close_channel(engine::ChannelId channel) override { engine_->close_channel(channel); }
  [[nodiscard]] int get_delay_samples() const override {
    return engine_->get_delay_samples() + bug_.delay_error_samples;
  }
  void mix_rooms(std::span<RoomJob> rooms) override {
    std::ranges::for_each(rooms, std::ref(bug_.before_mixing));
    engine_->mix_rooms(rooms);
    std::ranges::for_each(rooms, std::ref(bug_.after_mixing));
  }

 private:
  std::unique_ptr<MixEngine> engine_;
  EngineBug bug_;
};

/// Returns how long to hold a mix packet, or nullopt to drop it. The argument is the time since the
/// mixer's first mix, which follows the start of the load within half a second.
using SocketBug = std::function<std::optional<Duration>(Duration)>;

class FaultySocket final : public DatagramSender {
 public:
  FaultySocket(DatagramSender& socket, Scheduler& scheduler, SocketBug bug)
      : socket_(socket), scheduler_(scheduler), bug_(std::move(bug)) {}

  void send_datagram(const SocketAddress& destination, ByteSpan datagram) override {
    if (datagram.size() <= kNominalPayloadBytes)
      return socket_.send_datagram(destination, datagram);
    start_ = std::min(start_, scheduler_.now());
    const std::optional<Duration> delay = bug_(scheduler_.now() - start_);
    if (delay == 0s) return socket_.send_datagram(destination, datagram);
    if (!delay) return;
    scheduler_.schedule_after(
        *delay, [this, destination, bytes = std::vector(datagram.begin(), datagram.end())] {
          socket_.send_datagram(destination, bytes);
        });
  }

 private:
  DatagramSender& socket_;
  Scheduler& scheduler_;
  Time start_ = Time::max();
  SocketBug bug_;
};

enum class WriterBug {
  kNone,
  kStoresSilence,
  kNeverAcknowledges,
  kAcknowledgesUnwritten,
  kRefusesRooms,
  kSealsLate,
  kAcknowledgesLate
};

/// `frame_count` is shared with the mixer's FaultyTakeWriter.
class FaultyFrameWriter final : public store::FrameWriter {
 public:
  FaultyFrameWriter(store::WriterEnvironment environment, store::WriterCallbacks callbacks,
                    WriterBug bug, size_t& frame_count)
      : scheduler_(environment.scheduler),
        saved_handler_(callbacks.handle_saved_frames),
        bug_(bug),
        frame_count_(frame_count) {
    callbacks.handle_saved_frames = [this](auto receipts) {
      if (bug_ == WriterBug::kAcknowledgesLate && scheduler_.now() < start_time_ + 100s) {
        scheduler_.schedule_at(start_time_ + 100s,
                               [this, delayed = std::vector(receipts.begin(), receipts.end())] {
                                 saved_handler_(delayed);
                               });
      } else if (bug_ != WriterBug::kNeverAcknowledges) {
        saved_handler_(receipts);
      }
    };
    writer_ = store::create_frame_writer(environment, std::move(callbacks));
  }

  void append_frame(RoomId room_id, MemberId member_id, Stamp stamp, ByteSpan payload,
                    uint64_t receipt, protocol::CaptureClaim claim) override {
    static constexpr std::array<uint8_t, 3> kSilence = {0xF8, 0xFF, 0xFE};
    const bool is_hit = ++frame_count_ % 100 == 0;
    if (is_hit && bug_ == WriterBug::kAcknowledgesUnwritten)
      return saved_handler_({{{receipt, 1}}});
    if (is_hit && bug_ == WriterBug::kStoresSilence) payload = kSilence;
    writer_->append_frame(room_id, member_id, stamp, payload, receipt, claim);
  }
  void append_declaration(TakeId take_id, MemberId member_id,
                          const pb::CaptureDeclaration& declaration, uint64_t receipt) override {
    writer_->append_declaration(take_id, member_id, declaration, receipt);
  }
  void release_room(RoomId room_id) override { writer_->release_room(room_id); }
  void send_chunks() override { writer_->send_chunks(); }
  void set_map(store::MapPointer map) override { writer_->set_map(std::move(map)); }
  [[nodiscard]] store::BlobKeys list_saved_chunks(TakeId take_id) const override {
    return writer_->list_saved_chunks(take_id);
  }
  void forget_take(TakeId take_id) override { writer_->forget_take(take_id); }
  [[nodiscard]] store::WriterStatus get_status() const override { return writer_->get_status(); }

 private:
  Scheduler& scheduler_;
  const Time start_time_ = scheduler_.now();
  SavedHandler saved_handler_;
  WriterBug bug_;
  size_t& frame_count_;
  std::unique_ptr<FrameWriter> writer_;
};

class FaultyTakeWriter final : public store::TakeWriter {
 public:
  FaultyTakeWriter(Environment environment, WriterBug bug, const size_t& frame_count)
      : scheduler_(environment.scheduler),
        bug_(bug),
        frame_count_(frame_count),
        writer_(store::create_take_writer(environment, nullptr)) {}

  void append_frame(RoomId room_id, MemberId member_id, Stamp stamp, ByteSpan payload,
                    uint64_t receipt, protocol::CaptureClaim claim) override {
    writer_->append_frame(room_id, member_id, stamp, payload, receipt, claim);
  }
  void save_description(const pb::TakeDescription& description) override {
    writer_->save_description(description);
  }
  [[nodiscard]] bool has_unsaved_description(RoomId room_id) const override {
    return writer_->has_unsaved_description(room_id);
  }
  void set_other_writers(store::FrameWriterSet& writers) override {
    writer_->set_other_writers(writers);
  }
  void fetch_map(const std::string& address) override { writer_->fetch_map(address); }
  Future<Status> write_fence(TakeId take_id, pb::CaptureFence fence) override {
    return writer_->write_fence(take_id, std::move(fence));
  }
  Future<Status> confirm_etcd(RoomId room_id) override { return writer_->confirm_etcd(room_id); }
  void release_room(RoomId room_id) override { writer_->release_room(room_id); }
  void append_declaration(TakeId take_id, MemberId member_id,
                          const pb::CaptureDeclaration& declaration, uint64_t receipt) override {
    writer_->append_declaration(take_id, member_id, declaration, receipt);
  }
  Future<Status> seal_take(pb::TakeDescription description) override {
    if ((bug_ == WriterBug::kSealsLate || bug_ == WriterBug::kAcknowledgesLate) &&
        scheduler_.now() < start_time_ + 100s)
      return make_ready_future<Status>(Error{ErrorCode::kUnavailable, "planted delay"});
    return writer_->seal_take(std::move(description));
  }
  [[nodiscard]] bool is_writable(RoomId room_id) const override {
    return writer_->is_writable(room_id);
  }
  [[nodiscard]] std::string get_refusal_reason() const override {
    const bool refuses = bug_ == WriterBug::kRefusesRooms && frame_count_ > 0;
    return refuses ? "busy" : writer_->get_refusal_reason();
  }
  void collect_metrics(Metrics& metrics) const override { writer_->collect_metrics(metrics); }

 private:
  Scheduler& scheduler_;
  const Time start_time_ = scheduler_.now();
  WriterBug bug_;
  const size_t& frame_count_;
  std::unique_ptr<TakeWriter> writer_;
};

class PlantedBug : public testing::Test {
 protected:
  void use_audio_path() {
    rooms.audio_fraction = 1;
    rooms.count = 1;
    workload.duration_s = 4;
  }

  void add_fault(FaultAction action, std::string target, std::optional<double> duration_s = {}) {
    workload.faults.push_back({4, action, std::move(target), duration_s});
  }

  Verdict run_workload() {
    std::deque<FaultySocket> sockets;
    std::deque<size_t> frame_counts;
    hooks.adjust_mixer = [&](Scheduler& scheduler, mixer::MixerOptions& options) {
      options.create_engine = [this, create_engine = options.create_engine](size_t capacity) {
        return std::make_unique<FaultyEngine>(create_engine(capacity), engine_bug);
      };
      size_t& frame_count = frame_counts.emplace_back();
      options.create_take_writer = [this, &frame_count](Environment environment, const auto&) {
        return std::make_unique<FaultyTakeWriter>(environment, writer_bug, frame_count);
      };
      options.create_frame_writer = [this, &frame_count](auto environment, auto callbacks) {
        return std::make_unique<FaultyFrameWriter>(environment, std::move(callbacks), writer_bug,
                                                   frame_count);
      };
      for (mixer::MixThreadOptions& thread : options.threads) {
        thread.socket = &sockets.emplace_back(*thread.socket, scheduler, socket_bug);
      }
    };
    return compute_verdict(
        summarize_history(*simulator::simulate_workload(workload, {}, hooks), 1));
  }

  workload::Workload workload = make_test_workload();
  workload::RoomGroup& rooms = workload.rooms.front();
  simulator::ClusterHooks hooks;
  EngineBug engine_bug;
  SocketBug socket_bug = [](Duration) { return 0s; };
  WriterBug writer_bug = WriterBug::kNone;
};

using SlowPlantedBug = PlantedBug;

TEST_F(SlowPlantedBug, NoneLetsEveryCheckPass) {
  rooms.audio_fraction = 0.34;
  workload.cluster.thread_seat_limit = 6;
  add_fault(FaultAction::kKill, "mixer:busiest");
  add_fault(FaultAction::kKill, "store:all", 1);
  const Verdict verdict = run_workload();
  EXPECT_TRUE(has_passed(verdict));
  for (size_t index = 0; index < kCheckNames.size(); ++index) {
    EXPECT_EQ(verdict.summary.checks[index].case_count == 0, kCheckNames[index] == "drift")
        << kCheckNames[index];
  }
}

TEST_F(SlowPlantedBug, UncorrectedDeviceLatencyFailsAlignment) {
  use_audio_path();
  rooms.sound_card.latency = {.input = 6ms, .output = 6ms};
  rooms.sound_card.is_calibrated = false;
  EXPECT_TRUE(has_violation(run_workload(), Check::kAlignment, "ms from each other or the stamp"));
}

TEST_F(SlowPlantedBug, MarkersOutsideTheSearchRangeFailAlignment) {
  use_audio_path();
  rooms.sound_card.latency.input = 100ms;
  rooms.sound_card.is_calibrated = false;
  EXPECT_TRUE(has_violation(run_workload(), Check::kAlignment, "is not within 30 ms"));
}

TEST_F(SlowPlantedBug, MisreportedEngineDelayFailsAlignment) {
  use_audio_path();
  engine_bug.delay_error_samples = 500;
  EXPECT_TRUE(has_violation(run_workload(), Check::kAlignment, "are 10."));
}

TEST_F(PlantedBug, LateSealFailsAllSavedAndItsFramesAreStillRead) {
  writer_bug = WriterBug::kSealsLate;
  const Verdict verdict = run_workload();
  EXPECT_TRUE(has_violation(verdict, Check::kAllSaved, "was not finished within 30 s"));
  EXPECT_GT(verdict.summary.get_check(Check::kExactlyOnce).case_count, 0);
  EXPECT_EQ(verdict.summary.get_check(Check::kExactlyOnce).violation_count, 0);
  EXPECT_EQ(verdict.summary.get_check(Check::kSavedDurable).violation_count, 0);
}

TEST_F(PlantedBug, AcknowledgementsAfterTheSealingPeriodDoNotExcuseALateTake) {
  writer_bug = WriterBug::kAcknowledgesLate;
  workload.sealing_period_s = 20;
  EXPECT_TRUE(has_violation(run_workload(), Check::kAllSaved, "was not finished within 30 s"));
}

TEST_F(PlantedBug, MixingOnlyTwoVoicesFailsMixComplete) {
  engine_bug.before_mixing = [](RoomJob& room) {
    for (size_t index = 2; index < room.members.size(); ++index) {
      room.members[index].input_state = InputState::kAbsent;
    }
  };
  EXPECT_TRUE(has_violation(run_workload(), Check::kMixComplete, "is not in the mix"));
}

TEST_F(SlowPlantedBug, HearingOneselfFailsMixComplete) {
  use_audio_path();
  engine_bug.after_mixing = [](RoomJob& room) {
    std::swap(room.members.front().output, room.members.back().output);
    std::swap(room.members.front().output_size, room.members.back().output_size);
  };
  EXPECT_TRUE(has_violation(run_workload(), Check::kMixComplete, "the listener's own seat"));
}

TEST_F(SlowPlantedBug, HearingAnotherRoomFailsMixComplete) {
  use_audio_path();
  workload.cluster.mixers = 1;
  workload::RoomGroup duet = rooms;
  duet.name = "duet";
  duet.singers = {{2, 1}};
  duet.listeners = 0;
  workload.rooms.push_back(duet);
  engine_bug.after_mixing = [leaked = MemberJob()](RoomJob& room) mutable {
    if (room.members.size() > 2) leaked = room.members.front();
    if (leaked.output_size == 0) return;
    room.members.front().output = leaked.output;
    room.members.front().output_size = leaked.output_size;
  };
  EXPECT_TRUE(has_violation(run_workload(), Check::kMixComplete, "unlisted seat"));
}

TEST_F(PlantedBug, SilenceCalledConcealmentFailsConcealment) {
  use_audio_path();
  const audio::Packet silence = audio::encode_stream(audio::PcmFrame(), {}).front();
  uint8_t missing_mask = 0;
  engine_bug.before_mixing = [&](RoomJob& room) {
    for (size_t index = 0; index < room.members.size(); ++index) {
      if (room.members[index].input_state != InputState::kMissing) continue;
      missing_mask |= 1U << index;
      room.members[index].input_state = InputState::kPresent;
      room.members[index].input = silence;
    }
  };
  engine_bug.after_mixing = [&](RoomJob& room) {
    room.mixed_mask &= ~missing_mask;
    room.concealed_mask = std::exchange(missing_mask, 0);
  };
  EXPECT_TRUE(has_violation(run_workload(), Check::kConcealment, "is silent"));
}

TEST_F(PlantedBug, PlayingALateFrameAtTheNextPositionFailsConcealment) {
  use_audio_path();
  rooms.listeners = 0;
  size_t tick_count = 0;
  audio::Packet withheld;
  engine_bug.before_mixing = [&](RoomJob& room) {
    MemberJob& member = room.members.front();
    if (++tick_count % 10 == 0) {
      withheld.assign(member.input.begin(), member.input.end());
      member.input_state = InputState::kMissing;
    }
    if (tick_count % 10 == 1) member.input = withheld;
  };
  engine_bug.after_mixing = [&](RoomJob& room) {
    if (tick_count % 10 != 1) return;
    room.mixed_mask &= ~1U;
    room.concealed_mask |= 1U;
  };
  EXPECT_TRUE(has_violation(run_workload(), Check::kConcealment, "plays at tick"));
}

TEST_F(PlantedBug, WaitingForLateFramesFailsConcealment) {
  rooms.count = 1;
  bool lacks_frame = false;
  engine_bug.after_mixing = [&](RoomJob& room) { lacks_frame = room.concealed_mask != 0; };
  socket_bug = [&](Duration) { return lacks_frame ? 8ms : 0ms; };
  EXPECT_TRUE(has_violation(run_workload(), Check::kConcealment, "those that lacked a frame"));
}

TEST_F(PlantedBug, RareLateMixesFailTimeliness) {
  socket_bug = [count = 0](Duration) mutable { return ++count % 300 == 0 ? 6ms : 0ms; };
  EXPECT_TRUE(has_violation(run_workload(), Check::kTimeliness, "not sent within 5 ms"));
}

TEST_F(PlantedBug, SendingEveryMixSixMillisecondsLateFailsTimeliness) {
  socket_bug = [](Duration) { return 6ms; };
  EXPECT_TRUE(has_violation(run_workload(), Check::kTimeliness, "not sent within 5 ms"));
}

TEST_F(PlantedBug, SendingEveryMixLateForSomeSecondsIsNotTakenForAClockStep) {
  socket_bug = [](Duration time) { return time > 2s && time < 6s ? 6ms : 0ms; };
  const Verdict verdict = run_workload();
  EXPECT_TRUE(has_violation(verdict, Check::kTimeliness, "not sent within 5 ms"));
  EXPECT_EQ(verdict.summary.get_check(Check::kMixComplete).violation_count, 0);
}

TEST_F(PlantedBug, RareUnsentMixesFailTimeliness) {
  socket_bug = [count = 0](Duration) mutable {
    return ++count % 300 == 0 ? std::nullopt : std::optional(0s);
  };
  EXPECT_TRUE(has_violation(run_workload(), Check::kTimeliness, "not sent within 5 ms"));
}

TEST_F(PlantedBug, LongClientBufferFailsLag) {
  rooms.sound_card.latency.output = 250ms;
  EXPECT_TRUE(has_violation(run_workload(), Check::kLag, "lag p99"));
}

TEST_F(SlowPlantedBug, GrowingQueueFailsDrift) {
  workload.duration_s = 242;
  rooms = {.name = "duet",
           .count = 1,
           .singers = {{2, 1}},
           .links = rooms.links,
           .skew_ppm = {100, 100},
           .audio_fraction = 0};
  const Verdict healthy = run_workload();
  EXPECT_TRUE(has_passed(healthy));
  EXPECT_GT(healthy.summary.get_check(Check::kDrift).case_count, 0);
  socket_bug = [](Duration time) { return time / 10'000; };
  workload.duration_s = 230;
  const Verdict short_run = run_workload();
  EXPECT_TRUE(has_violation(short_run, Check::kDrift, "fast singer to fast listener: lag"));
  EXPECT_EQ(short_run.summary.get_check(Check::kDrift).case_count, 0);
  workload.duration_s = 242;
  EXPECT_TRUE(has_violation(run_workload(), Check::kDrift, "fast singer to fast listener: lag"));
}

TEST_F(PlantedBug, FillerMixesAfterATakeoverFailFailoverGap) {
  add_fault(FaultAction::kKill, "mixer:busiest");
  // A higher limit applies only to rooms that lose all their mixers.
  workload.expect.max_gap_ms = 2000;
  engine_bug.before_mixing = [mix_counts =
                                  std::map<engine::ChannelId, int>()](RoomJob& room) mutable {
    for (MemberJob& member : room.members) {
      if (++mix_counts[member.channel] <= 16) member.input_state = InputState::kMissing;
    }
  };
  EXPECT_TRUE(has_violation(run_workload(), Check::kFailoverGap, "no real audio"));
}

TEST_F(PlantedBug, HarmlessFaultOnEveryMixerLeavesTheGapLimitInForce) {
  workload.faults.push_back({.at_s = 2,
                             .action = FaultAction::kPartition,
                             .target = "mixer:all",
                             .duration_s = 0.1,
                             .from = {workload::PeerGroup::kStores}});
  add_fault(FaultAction::kKill, "room:primary");
  workload.expect.max_gap_ms = 20;
  EXPECT_TRUE(has_violation(run_workload(), Check::kFailoverGap, "no real audio"));
}

TEST_F(PlantedBug, LosingAllMixersFailsFailoverGapUnlessTheWorkloadStatesALimit) {
  add_fault(FaultAction::kPause, "mixer:all", 1);
  EXPECT_TRUE(has_violation(run_workload(), Check::kFailoverGap, "no real audio"));
  workload.expect.max_gap_ms = 2000;
  EXPECT_EQ(run_workload().summary.get_check(Check::kFailoverGap).violation_count, 0);
}

TEST_F(PlantedBug, ClientOutageBeforeTheLossOfAllMixersLeavesTheStatedGapLimitInForce) {
  workload.faults.push_back(
      {.at_s = 5, .action = FaultAction::kPause, .target = "mixer:all", .duration_s = 1});
  workload.client_events.push_back(
      {.at_s = 2, .action = workload::ClientAction::kOutage, .duration_s = 3.2});
  workload.expect.max_gap_ms = 2000;
  const CheckResult gaps = run_workload().summary.get_check(Check::kFailoverGap);
  EXPECT_GT(gaps.case_count, 0);
  EXPECT_EQ(gaps.violation_count, 0) << gaps.examples.front().second;
  workload.expect.max_gap_ms = 500;
  EXPECT_TRUE(has_violation(run_workload(), Check::kFailoverGap, "no real audio"));
}

TEST_F(PlantedBug, OverloadAfterATakeoverFailsSurvivors) {
  add_fault(FaultAction::kKill, "mixer:busiest");
  socket_bug = [count = 0](Duration time) mutable {
    return time > 4s && ++count % 50 == 0 ? std::nullopt : std::optional(0s);
  };
  EXPECT_TRUE(has_violation(run_workload(), Check::kSurvivors, "concealed percentage"));
}

TEST_F(PlantedBug, DelayAfterATakeoverFailsSurvivors) {
  add_fault(FaultAction::kKill, "mixer:busiest");
  socket_bug = [](Duration time) { return time > 4s ? 15ms : 0ms; };
  EXPECT_TRUE(has_violation(run_workload(), Check::kSurvivors, "lag p99"));
}

TEST_F(PlantedBug, BlockingOnSlowStoresFailsStoreIsolation) {
  add_fault(FaultAction::kSlowDisk, "store:all", 4);
  socket_bug = [](Duration time) { return time > 4s ? 30ms : 0ms; };
  EXPECT_TRUE(has_violation(run_workload(), Check::kStoreIsolation, "lag p99"));
}

TEST_F(PlantedBug, AcknowledgingBeforeSyncingFailsSavedDurable) {
  add_fault(FaultAction::kKill, "store:all", 1);
  hooks.adjust_disk = &harness::SimulatedDisk::plant_early_acknowledgement;
  EXPECT_TRUE(has_violation(run_workload(), Check::kSavedDurable, "was acknowledged"));
}

TEST_F(PlantedBug, AcknowledgingUnwrittenFramesFailsSavedDurable) {
  writer_bug = WriterBug::kAcknowledgesUnwritten;
  EXPECT_TRUE(has_violation(run_workload(), Check::kSavedDurable, "is not in the take"));
}

TEST_F(PlantedBug, StoringOtherAudioFailsExactlyOnce) {
  writer_bug = WriterBug::kStoresSilence;
  EXPECT_TRUE(has_violation(run_workload(), Check::kExactlyOnce, "is not in the take"));
}

TEST_F(PlantedBug, AcknowledgingNothingFailsAllSaved) {
  writer_bug = WriterBug::kNeverAcknowledges;
  EXPECT_TRUE(has_violation(run_workload(), Check::kAllSaved, "never acknowledged"));
}

TEST_F(PlantedBug, RefusingRoomsOnAnIdleClusterFailsAdmission) {
  workload.cluster.mixers = 1;
  workload::RoomGroup late_rooms = rooms;
  late_rooms.name = "latecomers";
  late_rooms.start_s = {4, 4};
  workload.rooms.push_back(late_rooms);
  writer_bug = WriterBug::kRefusesRooms;
  EXPECT_TRUE(has_violation(run_workload(), Check::kAdmission, "was refused"));
}

}  // namespace
}  // namespace cuckoo::checker
