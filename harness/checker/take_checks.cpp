#include <set>

#include "harness/checker/room_checks.h"
#include "protocol/room_state.h"

namespace cuckoo::checker {
namespace {

constexpr Duration kMaxFinishLatency = 30s;

/// What became of one captured frame of a take.
struct FrameOutcome {
  const history::CaptureRecord* capture = nullptr;
  Timestamp save_time = history::kNever;
  bool is_read = false;

  [[nodiscard]] Stamp get_stamp() const { return capture->stamp; }
};

/// One client's recorded frames, in order of stamp.
struct Stem {
  const ClientView* client = nullptr;
  std::vector<FrameOutcome> frames;
  size_t next_index = 0;

  FrameOutcome* find_frame(Stamp stamp) {
    // Most look-ups are consecutive.
    if (next_index >= frames.size() || frames[next_index].get_stamp() != stamp) {
      next_index =
          std::ranges::lower_bound(frames, stamp, {}, &FrameOutcome::get_stamp) - frames.begin();
    }
    const bool is_found = next_index < frames.size() && frames[next_index].get_stamp() == stamp;
    return is_found ? &frames[next_index++] : nullptr;
  }

  [[nodiscard]] bool has_member_id(MemberId member_id) const {
    return std::ranges::count(client->records.joins, member_id, &history::JoinRecord::member_id) >
           0;
  }
};

struct TakeState {
  const history::TakeHistory* records = nullptr;
  Duration end_time{};
  Duration last_save_time{};
  /// Faults that lasted to the end of the run may have kept it from being saved or sealed.
  bool is_blocked = false;

  [[nodiscard]] bool is_read() const { return records != nullptr && !records->read_hashes.empty(); }
};

/// Frames sung after an outage wait behind its backlog, which takes no longer than the outage to
/// clear.
bool has_backlog(const ClientView& client, Period period) {
  constexpr Duration kRejoinTime = 3s;
  return client.is_disconnected(period) ||
         std::ranges::any_of(client.records.client_events, [&](const auto& event) {
           const Period outage(event.interval);
           return event.kind == history::ClientEventKind::kOutage &&
                  outage.widen_by(0s, outage.end - outage.start + kRejoinTime).overlaps(period);
         });
}

class TakeChecker {
 public:
  explicit TakeChecker(RoomView& room)
      : room_(room),
        quorum_losses_(find_store_quorum_losses(room.run)),
        last_store_loss_(find_last_store_loss(room.run)) {}

  void check_room() {
    for (const history::TakeHistory& take : room_.records.takes)
      takes_[take.number].records = &take;
    for (const auto& [sequence, segment] : room_.segments) {
      if (segment.first_stamp.is_recorded()) takes_.try_emplace(segment.first_stamp.take_number);
    }
    for (const ClientView& client : room_.clients) {
      Stem& stem = stems_.emplace_back(Stem{&client});
      collect_captures(stem);
      collect_saves(stem);
    }
    for (auto& [number, take] : takes_) {
      take.end_time = find_end_time(number);
      check_finish_time(number, take);
      if (take.records != nullptr) check_reads(*take.records, take.is_blocked);
    }
    for (Stem& stem : stems_) {
      for (const FrameOutcome& frame : stem.frames) check_frame(stem, frame);
      check_holes(stem);
      check_uploads_after_saving(stem);
    }
  }

 private:
  void collect_captures(Stem& stem) {
    for (const history::CaptureRecord& capture : stem.client->records.captures) {
      if (!capture.stamp.is_recorded()) continue;
      if (!stem.frames.empty() && capture.stamp <= stem.frames.back().get_stamp()) {
        room_.add_violation(Check::kExactlyOnce, capture.time, stem.client, "captured {} after {}",
                            format_stamp(capture.stamp),
                            format_stamp(stem.frames.back().get_stamp()));
        continue;
      }
      stem.frames.push_back({&capture});
      takes_.try_emplace(capture.stamp.take_number);
    }
    room_.group.frames_captured += stem.frames.size();
  }

  void collect_saves(Stem& stem) {
    Duration first_fault_time = history::kNever;
    for (const history::FaultRecord& fault : room_.run.faults) {
      if (is_disruptive(fault))
        first_fault_time = std::min<Duration>(first_fault_time, fault.interval.start);
    }
    for (const history::SaveRecord& save : stem.client->records.saves) {
      if (save.is_abandoned) continue;
      FrameOutcome* frame = stem.find_frame(save.stamp);
      if (frame == nullptr || frame->save_time != history::kNever) {
        room_.add_violation(Check::kExactlyOnce, save.time, stem.client,
                            "{} was acknowledged twice or never captured",
                            format_stamp(save.stamp));
        continue;
      }
      frame->save_time = save.time;
      Duration& last_save_time = takes_[save.stamp.take_number].last_save_time;
      last_save_time = std::max<Duration>(last_save_time, save.time);
      const Period period(frame->capture->time, save.time);
      const Timestamp latency = history::to_timestamp(period.end - period.start);
      ++room_.group.frames_saved;
      room_.group.save_latency.add_value(latency);
      if (period.start + 1s < first_fault_time && !has_backlog(*stem.client, period) &&
          !stem.client->has_event(history::ClientEventKind::kLinkChange, period)) {
        room_.summary.fault_free_save_latency.add_value(latency);
      }
    }
  }

  /// The take ends at its stop command or, without one, when the room is found abandoned.
  [[nodiscard]] Duration find_end_time(uint32_t take_number) const {
    const auto ends_take = [&](uint32_t sequence, uint32_t kind) {
      return sequence > take_number && (kind == pb::COMMAND_STOP || kind == pb::COMMAND_CLOSE);
    };
    Duration end_time{};
    for (const ClientView& client : room_.clients) {
      end_time = std::max(end_time, client.presence.end + protocol::kAbandonedSongTimeout);
    }
    for (const auto& [sequence, event] : room_.events) {
      if (ends_take(sequence, event.command_kind)) return event.time;
    }
    for (const history::CommandRecord& command : room_.records.commands) {
      if (ends_take(command.sequence, command.kind)) {
        return std::min<Duration>(end_time, command.request.interval.end);
      }
    }
    return end_time;
  }

  void check_finish_time(uint32_t number, TakeState& take) {
    const Duration finish_time =
        take.records != nullptr ? take.records->finish_time : history::kNever;
    Duration ready_time = std::max(take.end_time, take.last_save_time);
    const auto wait_for_end = [&](Period outage) {
      if (outage.start < finish_time) ready_time = std::max(ready_time, outage.end);
      take.is_blocked = take.is_blocked || outage.end == history::kNever;
    };
    std::ranges::for_each(quorum_losses_, wait_for_end);
    std::ranges::for_each(room_.run.leaderless_intervals, wait_for_end);
    room_.add_cases(Check::kAllSaved);
    if (finish_time != history::kNever) {
      ++room_.group.takes_finished;
      room_.group.finish_latency.add_value(history::to_timestamp(finish_time - take.end_time));
    }
    if (finish_time > ready_time + kMaxFinishLatency) {
      room_.add_violation(Check::kAllSaved, take.end_time, nullptr,
                          "take {} was not finished within 30 s of {:.2f} s", number,
                          to_seconds(ready_time));
    }
  }

  void check_reads(const history::TakeHistory& take, bool is_blocked) {
    for (const std::string& error : take.read_errors) {
      if (is_blocked) break;
      room_.add_conditional_violation(Check::kSavedDurable, 0s, nullptr,
                                      "reading take {} failed: {}", take.number, error);
    }
    for (const uint32_t hash : take.read_hashes) {
      if (hash == take.read_hashes.front()) continue;
      room_.add_violation(Check::kExactlyOnce, take.finish_time, nullptr,
                          "two reads of take {} differ", take.number);
    }
    room_.add_cases(Check::kExactlyOnce, take.content.frames.size());
    for (const history::TakeFrameRecord& read : take.content.frames) {
      FrameOutcome* frame =
          read.stamp.take_number == take.number ? find_captured_frame(read) : nullptr;
      if (frame == nullptr || std::exchange(frame->is_read, true)) {
        room_.add_violation(
            Check::kExactlyOnce, take.finish_time, nullptr,
            "take {} has member {}'s frame at {} {}", take.number, read.member_id,
            format_stamp(read.stamp),
            frame == nullptr ? "with a payload that was not captured there" : "twice");
      }
    }
  }

  FrameOutcome* find_captured_frame(const history::TakeFrameRecord& read) {
    for (Stem& stem : stems_) {
      FrameOutcome* frame =
          stem.has_member_id(read.member_id) ? stem.find_frame(read.stamp) : nullptr;
      if (frame != nullptr && frame->capture->payload_hash == read.payload_hash) return frame;
    }
    return nullptr;
  }

  [[nodiscard]] static bool must_be_saved(const ClientView& client, const TakeState& take) {
    const bool is_unreachable =
        std::ranges::any_of(client.records.client_events, [&](const auto& event) {
          return event.kind == history::ClientEventKind::kOutage &&
                 Period(event.interval).contains(take.end_time + protocol::kSealGracePeriod);
        });
    return client.records.end_reason != history::EndReason::kCrashed && !is_unreachable;
  }

  void check_frame(const Stem& stem, const FrameOutcome& frame) {
    const history::CaptureRecord& capture = *frame.capture;
    const TakeState& take = takes_[capture.stamp.take_number];
    if (take.is_blocked && !take.is_read()) return;
    const bool is_saved = frame.save_time != history::kNever;
    // Every acknowledged frame must be read back, but only a later loss of a store tests it.
    if (frame.save_time < last_store_loss_) room_.add_cases(Check::kSavedDurable);
    if (is_saved && !frame.is_read) {
      for (const Check check : {Check::kSavedDurable, Check::kExactlyOnce}) {
        if (take.is_read()) {
          room_.add_violation(check, capture.time, stem.client,
                              "tick {} at {} was acknowledged at {:.3f} s but is not in the take",
                              capture.tick, format_stamp(capture.stamp),
                              to_seconds(frame.save_time));
        } else {
          room_.add_conditional_violation(check, capture.time, stem.client,
                                          "tick {} was acknowledged, but take {} was never read",
                                          capture.tick, capture.stamp.take_number);
        }
      }
    }
    if (!must_be_saved(*stem.client, take)) return;
    room_.add_cases(Check::kAllSaved);
    if (!is_saved) {
      room_.add_violation(Check::kAllSaved, capture.time, stem.client,
                          "tick {} at {} was never acknowledged, and is {}in the take",
                          capture.tick, format_stamp(capture.stamp), frame.is_read ? "" : "not ");
    }
  }

  /// A missing frame between two stored ones must be a listed hole. The servers cannot know of the
  /// other missing frames, so for those it is enough that the stem is marked incomplete.
  void check_holes(const Stem& stem) {
    std::map<uint32_t, std::pair<Stamp, Stamp>> read_ranges;
    for (const FrameOutcome& frame : stem.frames) {
      const Stamp stamp = frame.get_stamp();
      if (frame.is_read) {
        read_ranges.try_emplace(stamp.segment, stamp, stamp).first->second.second = stamp;
      }
    }
    for (const FrameOutcome& frame : stem.frames) {
      const Stamp stamp = frame.get_stamp();
      if (frame.is_read || !takes_[stamp.take_number].is_read()) continue;
      const history::TakeContent& content = takes_[stamp.take_number].records->content;
      const auto [first, last] = read_ranges[stamp.segment];
      const bool is_listed = std::ranges::any_of(content.holes, [&](const auto& hole) {
        return stem.has_member_id(hole.member_id) && hole.segment == stamp.segment &&
               stamp.frame_index - hole.first_frame_index < hole.frame_count;
      });
      const bool is_incomplete = std::ranges::any_of(
          content.incomplete_members, [&](MemberId id) { return stem.has_member_id(id); });
      // A member who was told late sings past the end of the segment, where the song has no holes.
      const history::SegmentRecord* segment = room_.find_segment_at(frame.capture->tick);
      const bool is_hole = first < stamp && stamp < last &&
                           (segment == nullptr || segment->first_stamp.segment == stamp.segment);
      if (!is_listed && (!is_incomplete || is_hole)) {
        room_.add_violation(Check::kAllSaved, frame.capture->time, stem.client,
                            "{} is missing from the take but not listed in its manifest",
                            format_stamp(stamp));
      }
    }
  }

  /// An upload after the acknowledgement could hide the loss of the acknowledged copy.
  void check_uploads_after_saving(Stem& stem) {
    for (const history::UplinkRecord& uplink : stem.client->records.uplinks) {
      const TickRecords& records = stem.client->get_records(uplink.tick);
      // Repeating a recent frame repairs the live mix, whether or not it is saved.
      if (records.capture == nullptr || uplink.send_time < records.first_send_time + 300ms)
        continue;
      const FrameOutcome* frame = stem.find_frame(records.capture->stamp);
      if (frame != nullptr && uplink.send_time > frame->save_time) {
        room_.add_violation(Check::kSavedDurable, uplink.send_time, stem.client,
                            "tick {} was uploaded again after its acknowledgement", uplink.tick);
      }
    }
  }

  RoomView& room_;
  std::vector<Period> quorum_losses_;
  Duration last_store_loss_;
  std::vector<Stem> stems_;
  std::map<uint32_t, TakeState> takes_;
};

}  // namespace

void check_takes(RoomView& room) { TakeChecker(room).check_room(); }

}  // namespace cuckoo::checker
