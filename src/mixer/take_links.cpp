#include "mixer/take_links.h"

#include <algorithm>
#include <set>

#include "mixer/commands/room_record.h"
#include "mixer/link_report.h"
#include "protocol/room_state.h"

namespace cuckoo::mixer {
namespace {

/// By then a take's last tick has been mixed.
constexpr Tick kMaxMixDelayTicks = 500ms / kFrameDuration;

/// Returns `link` with the counters of `total` added, and the longer of the two gaps.
pb::LinkReport add_counters(pb::LinkReport link, const pb::LinkReport& total) {
  link.set_mixed_frames(link.mixed_frames() + total.mixed_frames());
  link.set_concealed_frames(link.concealed_frames() + total.concealed_frames());
  link.set_late_frames(link.late_frames() + total.late_frames());
  link.set_playout_concealed_frames(link.playout_concealed_frames() +
                                    total.playout_concealed_frames());
  link.set_longest_gap_ms(std::max(link.longest_gap_ms(), total.longest_gap_ms()));
  return link;
}

/// Returns `link` with what was counted after `baseline`. A counter that fell has restarted.
pb::LinkReport subtract_counters(pb::LinkReport link, const pb::LinkReport& baseline) {
  const auto subtract = [](uint32_t count, uint32_t earlier_count) {
    return count >= earlier_count ? count - earlier_count : count;
  };
  link.set_mixed_frames(subtract(link.mixed_frames(), baseline.mixed_frames()));
  link.set_concealed_frames(subtract(link.concealed_frames(), baseline.concealed_frames()));
  link.set_late_frames(subtract(link.late_frames(), baseline.late_frames()));
  // The client counts from its own start, so its first report is only a baseline.
  const bool has_client_report = baseline.round_trip_us() != 0 || baseline.playout_delay_us() != 0;
  link.set_playout_concealed_frames(
      has_client_report
          ? subtract(link.playout_concealed_frames(), baseline.playout_concealed_frames())
          : 0);
  if (link.longest_gap_ms() == baseline.longest_gap_ms()) link.clear_longest_gap_ms();
  return link;
}

/// True if the member of `share` still has the role in which it was counted.
bool is_seated(const pb::RoomState& state, const pb::LinkShare& share) {
  const pb::Member* member = protocol::find_member(state, share.member_id());
  return member != nullptr && (member->role() == pb::ROLE_LISTENER) == share.is_listener();
}

}  // namespace

void TakeLinks::record_snapshot(const pb::RoomRecord& record, const RoomSnapshot& snapshot,
                                Tick tick, bool is_primary) {
  std::erase_if(shares_, [&](const pb::LinkShare& share) {
    return share.take_number() <= record.state().sequence() &&
           find_open_take(record, share.take_number()) == nullptr;
  });
  if (std::exchange(epoch_, snapshot.epoch) != snapshot.epoch)
    epoch_sequence_ = protocol::get_epoch_counter(epoch_) > 1 ? record.state().sequence() : 0;
  const uint32_t take_number = snapshot.statistics_take_number;
  const pb::TakeDescription* take = find_open_take(record, take_number);
  const bool is_stopped = take != nullptr && take->stop_sequence() != 0;
  // A primary that hears nobody may have been replaced, and then conceals frames that nobody
  // misses. The frames count once a member is heard again, or the take has stopped.
  if (is_primary && !is_stopped &&
      std::ranges::none_of(snapshot.seats, &RoomSnapshot::Seat::has_recent_packet)) {
    // The next count replaces the mark, unless the member has left by then.
    for (pb::LinkShare& share : shares_) {
      if (share.take_number() == take_number && share.source_id() == source_id_ &&
          is_seated(record.state(), share))
        share.mutable_link()->set_is_partial(true);
    }
    return;
  }
  const Tick end_tick = is_stopped ? take->segments().rbegin()->start_tick() : tick;
  for (const pb::Member& member : record.state().members()) {
    const RoomSnapshot::Seat& seat = snapshot.seats.at(member.seat_index());
    if (seat.join_sequence != member.join_sequence() || !seat.silence) continue;
    Baseline& baseline = baselines_.at(member.seat_index());
    if (baseline.member_id != member.id()) baseline = {take_number, member.id()};
    if (std::exchange(baseline.take_number, take_number) != take_number) {
      baseline.link.clear_mixed_frames();
      baseline.link.clear_concealed_frames();
      baseline.link.clear_late_frames();
      baseline.link.clear_longest_gap_ms();
    }
    const pb::LinkReport link = make_link_report(seat, seat.take_statistics);
    const bool is_counted =
        is_primary && take != nullptr &&
        (baseline.tick ? *baseline.tick <= end_tick + kMaxMixDelayTicks : tick <= end_tick);
    const bool is_listener = member.role() == pb::ROLE_LISTENER;
    if (pb::LinkShare* share =
            is_counted ? get_share(take_number, member.id(), is_listener, source_id_) : nullptr) {
      *share->mutable_link() = add_counters(subtract_counters(link, baseline.link), share->link());
      if (const Tick last_tick = std::min(tick, end_tick); last_tick > baseline.tick.value_or(tick))
        share->set_frame_count(share->frame_count() + last_tick - *baseline.tick);
      share->set_version(share->version() + 1);
      has_unexported_change_ = true;
    }
    baseline.tick = is_primary ? std::optional(tick) : std::nullopt;
    baseline.link = link;
  }
}

void TakeLinks::merge_shares(const Shares& shares) {
  for (const pb::LinkShare& share : shares) {
    pb::LinkShare* known =
        get_share(share.take_number(), share.member_id(), share.is_listener(), share.source_id());
    if (known != nullptr && share.version() > known->version()) *known = share;
  }
}

const std::vector<pb::LinkShare>& TakeLinks::export_shares() {
  has_unexported_change_ = false;
  return shares_;
}

pb::TakeDescription TakeLinks::describe_take(pb::TakeDescription take) const {
  for (pb::Participant& participant : *take.mutable_participants()) {
    const auto total = sum_shares(take.number(), participant.member_id(), false);
    if (!total) continue;
    *participant.mutable_link() = total->link();
    participant.mutable_link()->set_frame_count(total->frame_count());
  }
  std::set<MemberId> member_ids;
  for (const pb::LinkShare& share : shares_) member_ids.insert(share.member_id());
  for (const MemberId member_id : member_ids) {
    const auto total = sum_shares(take.number(), member_id, true);
    if (!total) continue;
    pb::ListenerLink& listener = *take.add_listeners();
    listener.set_member_id(member_id);
    listener.set_frame_count(total->frame_count());
    *listener.mutable_link() = total->link();
  }
  return take;
}

std::optional<pb::LinkShare> TakeLinks::sum_shares(uint32_t take_number, MemberId member_id,
                                                   bool is_listener) const {
  std::optional<pb::LinkShare> total;
  for (const pb::LinkShare& share : shares_) {
    if (share.take_number() != take_number || share.member_id() != member_id ||
        share.is_listener() != is_listener)
      continue;
    if (!total) total.emplace();
    pb::LinkReport& link = *total->mutable_link();
    const bool is_partial = link.is_partial() || share.link().is_partial() ||
                            share.source_id() != source_id_ || take_number <= epoch_sequence_;
    // The delays and the drift are those of the mixer that served the member longest.
    link = share.version() > total->version() ? add_counters(share.link(), link)
                                              : add_counters(link, share.link());
    link.set_is_partial(is_partial);
    total->set_version(std::max(total->version(), share.version()));
    total->set_frame_count(total->frame_count() + share.frame_count());
  }
  return total;
}

pb::LinkShare* TakeLinks::get_share(uint32_t take_number, MemberId member_id, bool is_listener,
                                    uint64_t source_id) {
  int listener_share_count = 0;
  for (pb::LinkShare& share : shares_) {
    if (share.take_number() != take_number || share.is_listener() != is_listener ||
        share.source_id() != source_id)
      continue;
    if (share.member_id() == member_id) return &share;
    listener_share_count += static_cast<int>(is_listener);
  }
  if (listener_share_count == kMaxListenerShareCount) return nullptr;
  pb::LinkShare& share = shares_.emplace_back();
  share.set_take_number(take_number);
  share.set_member_id(member_id);
  share.set_is_listener(is_listener);
  share.set_source_id(source_id);
  return &share;
}

}  // namespace cuckoo::mixer
