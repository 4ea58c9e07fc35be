#include "mixer/commands/capture_fences.h"

#include <algorithm>
#include <set>

#include "mixer/commands/capture_windows.h"
#include "mixer/commands/room_record.h"
#include "mixer/commands/unsettled_captures.h"
#include "store/client/take_state.h"

namespace cuckoo::mixer {
namespace {

bool closes_last_window(const pb::Participant& participant, const pb::RoomEvent& event) {
  if (participant.user_id() != event.command().user_id() || !may_be_capturing(participant))
    return false;
  pb::Participant changed;
  *changed.add_windows() = *participant.windows().rbegin();
  update_capture(changed, changed.windows(0).instance_id(), event, false);
  return !may_be_capturing(changed);
}

/// Returns the final fence of each unsettled capture whose last window is open.
std::set<TakeFence> list_open_captures(const pb::RoomRecord& record) {
  std::set<TakeFence> fences;
  for (const auto& capture : record.unsettled_captures()) {
    if (!capture.windows().empty() && !capture.windows().rbegin()->has_end_tick())
      fences.insert({capture.take_number(), capture.member_id(), store::kFinalFenceNumber});
  }
  return fences;
}

}  // namespace

std::vector<TakeFence> list_required_fences(const pb::RoomRecord& record,
                                            const pb::RoomEvent& event) {
  std::set<TakeFence> fences = list_open_captures(record);
  if (!fences.empty()) {
    pb::RoomRecord changed = record;
    update_unsettled_captures(changed, event);
    for (const TakeFence& fence : list_open_captures(changed)) fences.erase(fence);
  }
  for (const pb::TakeDescription& take : record.open_takes()) {
    for (const pb::Participant& participant : take.participants()) {
      if (!closes_last_window(participant, event)) continue;
      // The seal may not have reached the stores yet.
      fences.insert(
          {take.number(), participant.member_id(),
           take.is_sealing() ? store::kFinalFenceNumber : participant.fence_number() + 1});
    }
  }
  return {fences.begin(), fences.end()};
}

const pb::RoomEvent& choose_due_event(const pb::RoomRecord& record,
                                      const std::vector<pb::RoomEvent>& events) {
  const auto unfenced = std::ranges::find_if(
      events, [&](const auto& event) { return list_required_fences(record, event).empty(); });
  return unfenced != events.end() ? *unfenced : events.front();
}

void update_fence_numbers(pb::RoomRecord& record, const pb::RoomEvent& event) {
  for (pb::TakeDescription& take : *record.mutable_open_takes()) {
    for (pb::Participant& participant : *take.mutable_participants()) {
      if (event.has_lifted_fence() && take.number() == event.command().take_number() &&
          participant.member_id() == event.lifted_fence().member_id())
        participant.set_fence_number(event.lifted_fence().number());
      if (event.is_fenced() && !take.is_sealing() && closes_last_window(participant, event))
        participant.set_fence_number(participant.fence_number() + 1);
    }
  }
}

const pb::Participant* find_admitted_participant(const pb::RoomRecord& record, uint32_t take_number,
                                                 uint32_t member_id) {
  const pb::TakeDescription* take = find_open_take(record, take_number);
  if (take == nullptr || take->is_sealing()) return nullptr;
  const auto participant =
      std::ranges::find(take->participants(), member_id, &pb::Participant::member_id);
  return participant == take->participants().end() ? nullptr : &*participant;
}

}  // namespace cuckoo::mixer
