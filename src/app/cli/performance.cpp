#include "app/cli/performance.h"

#include <cmath>
#include <cstring>
#include <fstream>

#include "app/cli/member_connection.h"
#include "audio/file/audio_file.h"
#include "audio/limiter.h"
#include "base/log.h"
#include "coordinator/export/export.h"
#include "emulation/link/emulated_link.h"
#include "emulation/recorded_performer.h"
#include "platform/client_sockets.h"

namespace cuckoo::cli {
namespace {

/// Exceeds the lead with which a stop is announced.
constexpr Duration kTakeEndTimeout = 3s;

/// Records the first take that it sees, and leaves the room when that has been played to its end.
class TakeFollower final : public client::ClientObserver {
 public:
  TakeFollower(MemberConnection& connection, bool records_mix)
      : connection_(connection), records_mix_(records_mix), take_id_{connection.room_id} {}

  /// Resolves when the session has ended.
  Future<Status> follow_session(session::Session& session) {
    session_ = &session;
    return end_.get_future();
  }

  void handle_signal() {
    const size_t unsaved_count = session_->get_unsaved_frame_count();
    if (!status_ || session_->get_member().id() == 0) {
      return end_.resolve(Error{ErrorCode::kUnavailable,
                                fmt::format("interrupted with {} frames unsaved", unsaved_count)});
    }
    log_info("leaving once {} frames are saved; interrupt again to exit now", unsaved_count);
    status_ = Error{ErrorCode::kUnavailable, "interrupted before the take ended"};
    session_->leave_room();
  }

  [[nodiscard]] const PerformanceSummary& get_summary() const { return summary_; }
  [[nodiscard]] const emulation::MixRecording& get_recording() const { return recording_; }

 private:
  void on_joined(const pb::RoomState& state, const pb::Member& /*self*/) override {
    if (const Status status = connection_.check_room(state); !status) {
      status_ = status;
      return session_->leave_room();
    }
    log_info("joined room {}{}", format_room_id(state.room_id()),
             state.take_number() == 0 ? "; waiting for `cuckoo room play`" : "");
    follow_state(state);
  }

  void on_room_event(const pb::RoomEvent& /*event*/, const pb::RoomState& state) override {
    follow_state(state);
  }

  void follow_state(const pb::RoomState& state) {
    if (state.take_number() == take_id_.number || end_tick_) return;
    if (take_id_.number == 0) {
      take_id_.number = state.take_number();
      summary_.take_id = format_take_id(take_id_);
      return log_info("take {} is recording", summary_.take_id);
    }
    end_tick_ = state.segments().rbegin()->start_tick();
    connection_.loop.schedule_after(kTakeEndTimeout, [this] { session_->leave_room(); });
  }

  void on_frame_played(const client::PlayoutReport& report) override {
    if (end_tick_ && report.tick > *end_tick_) return session_->leave_room();
    const std::string_view transport = session_->get_transport_name();
    if (std::exchange(summary_.transport, transport) != transport)
      log_info("the transport is now {}", transport);
    if (records_mix_) recording_.add_frame(report);
    if (!report.stamp.is_recorded()) return;
    ++summary_.played_frame_count;
    if (report.is_concealed || report.concealed_seats != 0) ++summary_.concealed_frame_count;
  }

  void on_frame_saved(Stamp /*stamp*/) override { ++summary_.saved_frame_count; }

  void on_spool_error(const Error& error) override { log_warning("{}", error.message); }

  void on_ended(const Status& status) override { end_.resolve(status ? status_ : status); }

  MemberConnection& connection_;
  bool records_mix_;
  session::Session* session_ = nullptr;
  TakeId take_id_;
  std::optional<Tick> end_tick_;
  Status status_;
  Promise<Status> end_;
  PerformanceSummary summary_;
  emulation::MixRecording recording_;
};

/// Fails now, not after the song, and leaves an existing file as it is.
Status check_output_path(const PerformanceOptions& options) {
  const std::string& path = options.output_path;
  if (path.empty()) return {};
  std::error_code ignored;
  if (std::filesystem::equivalent(path, options.input_path, ignored) ||
      std::filesystem::equivalent(path, options.backing_path, ignored)) {
    return Error{ErrorCode::kInvalidArgument, fmt::format("--output {} is also an input", path)};
  }
  if (Status status = exporting::check_output_file(path, options.overwrites_output); !status)
    return status;
  const bool existed = std::filesystem::exists(std::filesystem::symlink_status(path, ignored));
  if (!std::ofstream(path, std::ios::app)) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("cannot write --output {}: {}", path, std::strerror(errno))};
  }
  if (!existed) std::filesystem::remove(path, ignored);
  return {};
}

Status write_heard_file(const std::string& path, const emulation::MixRecording& recording,
                        client::BackingTrack& backing_track) {
  audio::Limiter limiter(1);
  return audio::write_wav_file(path, recording.get_sample_count(),
                               [&](int64_t position, std::span<float> samples) {
                                 backing_track.read_backing(position, samples);
                                 recording.add_to_samples(position, samples);
                                 limiter.limit_frame(samples);
                               });
}

}  // namespace

Result<audio::SampleSource> read_optional_audio(const std::string& path, double offset_ms,
                                                std::string_view option_name) {
  if (path.empty()) return audio::make_sample_source({});
  const auto cached = audio::cache_audio_file(
      path, std::llround(offset_ms * kSampleRate / 1000),
      option_name == "--backing" ? audio::Signal::kMusic : audio::Signal::kMix);
  if (!cached) return cached.error();
  if (!cached->timing_warning.empty()) {
    log_warning("{} may be off the beat: {}; {}-offset-ms corrects it", option_name,
                cached->timing_warning, option_name);
  }
  return cached->source;
}

Result<PerformanceSummary> run_performance(const config::ClientConfig& config,
                                           const PerformanceOptions& options) {
  if (const Result<RoomId> room_id = parse_room_id(options.room); !room_id) return room_id.error();
  if (const Status status = check_output_path(options); !status) return status.error();
  auto voice = read_optional_audio(options.input_path, options.input_offset_ms, "--input");
  if (!voice) return voice.error();
  auto backing = read_optional_audio(options.backing_path, options.backing_offset_ms, "--backing");
  if (!backing) return backing.error();
  emulation::RecordedPerformer performer(std::move(*voice), std::move(*backing));

  MemberConnection connection;
  if (const Status status = connection.open_connection(config, options); !status)
    return status.error();
  platform::EventLoop& loop = connection.loop;

  TakeFollower follower(connection, !options.output_path.empty());
  std::unique_ptr<PathSender> socket;
  std::optional<emulation::EmulatedLink> link;
  std::shared_ptr<emulation::VirtualMember> member;
  socket =
      platform::create_client_sockets(loop, [&](const SocketAddress& source, ByteSpan datagram) {
        link->receive_datagram(loop.now(), {source}, datagram);
      });
  const auto deliver_datagram = [&](const SocketAddress& source, ByteSpan datagram) {
    member->get_session().receive_datagram(source, datagram);
  };
  link.emplace(loop, *socket, deliver_datagram, options.link, options.seed);
  member = emulation::create_audio_member(
      {loop, connection.random, *link, *connection.control_channel, *connection.spool, follower},
      {.session = {.saves_data = options.saves_data, .reports_only_own_frames = true}},
      options.sound_card, performer);
  loop.set_termination_handler([&](int /*signal_number*/) { follower.handle_signal(); });
  const Status status = loop.run_until_ready(follower.follow_session(member->get_session()));
  connection.close_spool();

  if (!options.output_path.empty() && (status || follower.get_summary().played_frame_count > 0)) {
    // Another process may have written the file during the song.
    Status written = check_output_path(options);
    if (written)
      written = write_heard_file(options.output_path, follower.get_recording(), performer);
    if (!written) return written.error();
  }
  if (!status) return status.error();
  return follower.get_summary();
}

}  // namespace cuckoo::cli
