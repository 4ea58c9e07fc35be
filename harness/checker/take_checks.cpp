#include <set>

#include "harness/checker/room_checks.h"
#include "protocol/room_state.h"

namespace cuckoo::checker {
namespace {

constexpr Duration kMaxFinishLatency = 30s;
constexpr Duration kMaxRevisionLatency = 30s;
constexpr Duration kMaxLossAtKill = 1s;
/// The last part of a take's grace period runs only while the stores have a quorum.
constexpr Duration kMinGraceAfterStoreOutage = 5s;

/// What became of one captured frame of a take.
struct FrameOutcome {
  const history::CaptureRecord* capture = nullptr;
  Timestamp save_time = history::kNever;
  bool is_read = false;
  /// The lowest revision in which it was read.
  uint32_t first_revision = UINT32_MAX;

  [[nodiscard]] Stamp get_stamp() const { return capture->stamp; }
};

/// One client's recorded frames, in order of stamp.
struct Stem {
  const ClientView* client = nullptr;
  std::vector<FrameOutcome> frames;
  bool can_upload = false;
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

  [[nodiscard]] bool is_complete_in(const history::TakeContent& content) const {
    return std::ranges::any_of(content.complete_members,
                               [&](MemberId id) { return has_member_id(id); });
  }
};

struct TakeState {
  const history::TakeHistory* records = nullptr;
  Duration end_time{};
  Duration last_save_time{};
  /// Faults that lasted to the end of the run may have kept it from being saved or sealed.
  bool is_blocked = false;
  /// By revision that was read: when its last frame was captured, which precedes its seal.
  std::map<uint32_t, Duration> last_capture_times;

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

/// Whether the client was killed, offline or behind after an outage at some time in `period`.
bool is_away(const ClientView& client, Period period) {
  return has_backlog(client, period) ||
         (client.records.end_reason == history::EndReason::kCrashed &&
          client.records.end_time <= period.end);
}

bool has_declared(const ClientView& client, uint32_t take_number) {
  return std::ranges::count(client.records.declarations, take_number,
                            &history::DeclarationRecord::take_number) > 0;
}

/// Whether the app was killed within a second of `capture`, which it may then lose.
bool is_lost_to_kill(const ClientView& client, const history::CaptureRecord& capture) {
  return client.records.end_reason == history::EndReason::kCrashed &&
         capture.time + kMaxLossAtKill > client.records.end_time;
}

/// What the history shows about one member's stem in one take.
struct Completeness {
  const Stem* stem = nullptr;  ///< Of a run that sang in the take.
  bool is_proven = true;
  bool is_possible = true;
};

class TakeChecker {
 public:
  explicit TakeChecker(RoomView& room)
      : room_(room),
        store_outages_(find_store_quorum_losses(room.run)),
        outages_(store_outages_),
        last_store_loss_(find_last_store_loss(room.run)) {
    outages_.insert(outages_.end(), room.run.leaderless_intervals.begin(),
                    room.run.leaderless_intervals.end());
  }

  void check_room() {
    for (const history::TakeHistory& take : room_.records.takes)
      takes_[take.number].records = &take;
    for (const auto& [sequence, segment] : room_.segments) {
      if (segment.first_stamp.is_recorded()) takes_.try_emplace(segment.first_stamp.take_number);
    }
    for (const ClientView& client : room_.clients) {
      Stem& stem = stems_.emplace_back(Stem{.client = &client, .can_upload = can_upload(client)});
      collect_captures(stem);
      collect_saves(stem);
    }
    for (auto& [number, take] : takes_) {
      take.end_time = find_end_time(number);
      check_finish_time(number, take);
      if (take.records != nullptr) check_reads(*take.records, take.is_blocked);
      if (take.is_read()) index_revisions(take);
    }
    for (Stem& stem : stems_) {
      for (const FrameOutcome& frame : stem.frames) check_frame(stem, frame);
      check_holes(stem);
      check_uploads_after_saving(stem);
    }
    for (const auto& [number, take] : takes_) {
      if (take.is_read()) check_completeness(take);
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
      const Period period(frame->capture->time, save.time);
      // A take does not wait for a member who is away.
      if (!is_away(*stem.client, period))
        last_save_time = std::max<Duration>(last_save_time, save.time);
      const Timestamp latency = history::to_timestamp(period.end - period.start);
      ++room_.group.frames_saved;
      room_.group.save_latency.add_value(latency);
      if (period.start + 1s < first_fault_time && !is_away(*stem.client, period) &&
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

  /// When the singers who were back from an outage by the end of the grace period, and stayed, had
  /// their last frame acknowledged before `finish_time`. The take must wait for them.
  [[nodiscard]] Duration find_backlog_end(uint32_t number, const TakeState& take,
                                          Duration finish_time) const {
    const Duration grace_end = take.end_time + protocol::kSealGracePeriod;
    Duration return_deadline = grace_end;
    for (const Period outage : store_outages_) {
      if (outage.start < grace_end)
        return_deadline = std::max(return_deadline, outage.end + kMinGraceAfterStoreOutage);
    }
    Duration end_time{};
    for (const Stem& stem : stems_) {
      if (stem.client->records.end_reason == history::EndReason::kCrashed) continue;
      for (const FrameOutcome& frame : stem.frames) {
        if (frame.get_stamp().take_number == number && frame.save_time > grace_end &&
            frame.save_time < finish_time &&
            !stem.client->is_disconnected(
                {std::min<Duration>(return_deadline, frame.save_time), frame.save_time}))
          end_time = std::max<Duration>(end_time, frame.save_time);
      }
    }
    return end_time;
  }

  void check_finish_time(uint32_t number, TakeState& take) {
    const Duration finish_time =
        take.records != nullptr ? take.records->finish_time : history::kNever;
    const Duration ready_time = find_outage_end(
        std::max({take.end_time, take.last_save_time, find_backlog_end(number, take, finish_time)}),
        finish_time);
    take.is_blocked = std::ranges::count(outages_, Duration(history::kNever), &Period::end) > 0;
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

  void index_revisions(TakeState& take) {
    const auto index_revision = [&](const history::TakeContent& content) {
      Duration& last_capture_time = take.last_capture_times[content.revision];
      for (const history::TakeFrameRecord& read : content.frames) {
        FrameOutcome* frame = find_captured_frame(read);
        if (frame == nullptr) continue;
        frame->first_revision = std::min(frame->first_revision, content.revision);
        last_capture_time = std::max<Duration>(last_capture_time, frame->capture->time);
      }
    };
    std::ranges::for_each(take.records->older_revisions, index_revision);
    index_revision(take.records->content);
  }

  /// Judges a frame that some revision lacks.
  void check_late_frame(const ClientView& client, const FrameOutcome& frame,
                        const TakeState& take) {
    const history::CaptureRecord& capture = *frame.capture;
    const auto successor = take.last_capture_times.find(frame.first_revision);
    if (successor == take.last_capture_times.begin()) return;
    const auto& [revision, last_capture_time] = *std::prev(successor);
    if (frame.save_time < last_capture_time) {
      room_.add_violation(Check::kExactlyOnce, capture.time, &client,
                          "{} was acknowledged before the seal of revision {}, which lacks it",
                          format_stamp(capture.stamp), revision);
    }
    if (!is_away(client, {capture.time, take.records->finish_time})) {
      room_.add_violation(Check::kAllSaved, capture.time, &client,
                          "was connected, but the take was sealed without {}",
                          format_stamp(capture.stamp));
    }
    for (const history::RevisionRecord& answer : take.records->newest_revisions) {
      if (answer.revision >= frame.first_revision ||
          answer.request.start <=
              find_outage_end(frame.save_time, answer.request.start) + kMaxRevisionLatency)
        continue;
      return room_.add_violation(Check::kExactlyOnce, answer.request.start, &client,
                                 "{} was in no revision 30 s after its acknowledgement",
                                 format_stamp(capture.stamp));
    }
  }

  /// Returns `time`, or the later end of a loss of a store or etcd quorum that began before
  /// `limit`.
  [[nodiscard]] Duration find_outage_end(Duration time, Duration limit) const {
    for (const Period outage : outages_) {
      if (outage.start < limit) time = std::max(time, outage.end);
    }
    return time;
  }

  /// Whether the client, or a later run of its app with its spool, stays alive and reachable.
  [[nodiscard]] bool can_upload(const ClientView& client) const {
    const history::ClientHistory& first_run = client.records;
    return std::ranges::none_of(room_.clients, [&](const ClientView& run) {
      const bool is_gone = (run.records.end_reason == history::EndReason::kCrashed &&
                            run.records.relaunch_time == history::kNever) ||
                           (run.records.end_reason != history::EndReason::kCrashed &&
                            run.has_event(history::ClientEventKind::kOutage,
                                          {history::kNever - 1ms, history::kNever}));
      return is_gone && run.records.description.name == first_run.description.name &&
             run.records.start_time >= first_run.start_time;
    });
  }

  void check_frame(const Stem& stem, const FrameOutcome& frame) {
    const history::CaptureRecord& capture = *frame.capture;
    const TakeState& take = takes_[capture.stamp.take_number];
    const bool is_saved = frame.save_time != history::kNever;
    if (is_saved && !take.is_read()) ++room_.group.frames_unread;
    if (take.is_blocked && !take.is_read()) return;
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
    if (frame.is_read && frame.first_revision > 1) check_late_frame(*stem.client, frame, take);
    if (!stem.can_upload || is_lost_to_kill(*stem.client, capture)) return;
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
      const bool is_incomplete = !stem.is_complete_in(content);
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

  /// `is_complete` holds exactly if every run of the member's app has declared, and the stem has
  /// all that they captured.
  void check_completeness(const TakeState& take) {
    std::map<std::string, Completeness> members;
    for (const Stem& stem : stems_) {
      add_run(members[stem.client->records.description.name], stem, take);
    }
    for (const auto& [name, member] : members) {
      if (member.stem == nullptr) continue;
      room_.add_cases(Check::kAllSaved);
      const bool is_complete = member.stem->is_complete_in(take.records->content);
      if (is_complete ? member.is_possible : !member.is_proven) continue;
      room_.add_violation(Check::kAllSaved, take.end_time, member.stem->client,
                          "is_complete is {} in take {}, but its stem is {}declared and whole",
                          is_complete, take.records->number, is_complete ? "not " : "");
    }
  }

  /// Adds what one run of a member's app shows about `take`.
  void add_run(Completeness& member, const Stem& stem, const TakeState& take) {
    const ClientView& client = *stem.client;
    const uint32_t number = take.records->number;
    bool must_declare = false;
    for (const FrameOutcome& frame : stem.frames) {
      if (frame.get_stamp().take_number != number) continue;
      member.stem = &stem;
      const bool may_be_lost = is_lost_to_kill(client, *frame.capture);
      must_declare |= !may_be_lost;
      member.is_proven &= frame.is_read;
      member.is_possible &= frame.is_read || may_be_lost;
    }
    if (has_declared(client, number)) return;
    if (member.stem == &stem || !stem.can_upload) member.is_proven = false;
    if (!must_declare) return;
    if (stem.can_upload && !take.is_blocked) {
      room_.add_violation(Check::kAllSaved, take.end_time, &client, "never declared take {}",
                          number);
    }
    // A run that was killed during the take cannot have sent a declaration.
    member.is_possible &= client.records.relaunch_time != history::kNever ||
                          client.records.end_reason != history::EndReason::kCrashed ||
                          stem.frames.back().get_stamp().take_number != number ||
                          stem.frames.back().capture != &client.records.captures.back();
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
  std::vector<Period> store_outages_;
  /// Without a quorum of stores or of etcd.
  std::vector<Period> outages_;
  Duration last_store_loss_;
  std::vector<Stem> stems_;
  std::map<uint32_t, TakeState> takes_;
};

}  // namespace

void check_takes(RoomView& room) { TakeChecker(room).check_room(); }

}  // namespace cuckoo::checker
