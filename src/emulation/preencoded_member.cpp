#include <cmath>

#include "audio/interpolator.h"
#include "client/capture_schedule.h"
#include "client/playout_schedule.h"
#include "emulation/clocked_member.h"

namespace cuckoo::emulation {
namespace {

/// The change that audio::TimeStretcher makes to a steady 200 Hz voice.
double model_time_stretch(int requested_change) {
  constexpr double kPitchPeriodSamples = 240;
  return kPitchPeriodSamples *
         std::clamp(std::ceil(requested_change / kPitchPeriodSamples), -2.0, 2.0);
}

class PreencodedMember final : public ClockedMember {
 public:
  PreencodedMember(const client::ClientEnvironment& environment,
                   const client::ClientOptions& options, const SoundCardOptions& sound_card,
                   PayloadSource payload_source)
      : ClockedMember(environment.scheduler, sound_card),
        observer_(environment.observer),
        payload_source_(std::move(payload_source)),
        steers_clock_(options.steers_clock),
        client_(environment, options, [this](const session::MixFrame& frame, Time received_at) {
          playout_.store_frame(frame, received_at);
        }) {}

  session::Session& get_session() override { return client_.get_session(); }

  void list_working_set(WorkingSet& working_set) override {
    // The rest of `capture_` is a ring buffer, of which a frame touches only one entry.
    constexpr size_t kCaptureStateBytes = 256;
    working_set.add_range(*this, capture_);
    working_set.add_bytes(&capture_, kCaptureStateBytes);
    playout_.list_working_set(working_set);
    client_.list_working_set(working_set);
  }

  /// Wakes when the next frame is to be sent, or else about one frame after `previous_index`.
  void schedule_block(int64_t previous_index) {
    const int64_t period = get_sound_card().get_block(previous_index).sample_count;
    const int64_t ready_index = capture_ ? static_cast<int64_t>(capture_->get_ready_index()) : 0;
    const bool has_frame = capture_ && ready_index < previous_index + 2 * kFrameSamples + period;
    const client::DeviceBlock block = get_sound_card().get_block(
        has_frame ? ready_index : previous_index + std::max<int64_t>(kFrameSamples, period));
    schedule_at(has_frame ? capture_->get_send_time(block) : block.callback_time,
                [this, block] { process_block(block); });
  }

 private:
  void process_block(const client::DeviceBlock& block) {
    const client::Timing& timing = client_.get_timing();
    if (timing.has_ended) return;
    play_due_periods(timing, block);
    audio_report_.playout_delay = timing.playout_delay;
    audio_report_.concealed_frame_count = playout_.get_concealed_count();
    if (timing.is_running && timing.is_singer) {
      capture_due_frames(timing, block);
    } else {
      get_session().set_audio_report(audio_report_);
    }
    schedule_block(block.index);
  }

  /// Decides each period after the fact, as of the block in which a real device would need it.
  void play_due_periods(const client::Timing& timing, const client::DeviceBlock& block) {
    while (true) {
      const auto decision_index =
          static_cast<int64_t>(period_start_index_) - audio::Interpolator::kRadius;
      if (decision_index >= block.index + block.sample_count) return;
      client::PlayoutPeriod period = playout_.begin_period(
          timing, get_sound_card().get_block(decision_index), period_start_index_);
      const double change =
          period.report ? model_time_stretch(period.length_change) : period.length_change;
      period_start_index_ += (kFrameSamples + change) / period.rate;
      if (!period.report) continue;
      period.report->stretch_samples = static_cast<int>(change);
      observer_.on_frame_played(*period.report);
    }
  }

  void capture_due_frames(const client::Timing& timing, const client::DeviceBlock& block) {
    if (!capture_) capture_.emplace(timing, block, steers_clock_);
    capture_->begin_block(timing, block);
    while (capture_->get_ready_index() < static_cast<double>(block.index + block.sample_count)) {
      client::CaptureReport report = capture_->finish_frame(timing, block, audio_report_);
      report.stamp = timing.timeline.get_stamp(report.tick);
      report.payload = payload_source_(report.tick, report.stamp);
      // A truncated frame keeps its band energies, and costs a mixer what a reduced one does.
      report.reduced_payload =
          report.payload.first(std::min(timing.reduced_payload_bytes, report.payload.size()));
      get_session().set_audio_report(audio_report_);
      client_.submit_frame(report);
    }
  }

  client::ClientObserver& observer_;
  PayloadSource payload_source_;
  bool steers_clock_;
  session::AudioReport audio_report_;
  double period_start_index_ = audio::Interpolator::kRadius;
  std::optional<client::CaptureSchedule> capture_;
  client::PlayoutSchedule playout_;
  client::Client client_;
};

}  // namespace

std::shared_ptr<VirtualMember> create_preencoded_member(
    const client::ClientEnvironment& environment, const client::ClientOptions& options,
    const SoundCardOptions& sound_card, PayloadSource payload_source) {
  auto member = std::make_shared<PreencodedMember>(environment, options, sound_card,
                                                   std::move(payload_source));
  member->schedule_block(0);
  return member;
}

}  // namespace cuckoo::emulation
