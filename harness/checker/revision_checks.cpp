// What the revisions of a take show about each other.

#include <set>

#include "harness/checker/room_checks.h"
#include "harness/history/codec.h"

namespace cuckoo::checker {
namespace {

using history::TakeContent;
using history::TakeFrameRecord;

void check_newest_revisions(RoomView& room, const history::TakeHistory& take) {
  for (const history::RevisionRecord& earlier : take.newest_revisions) {
    for (const history::RevisionRecord& later : take.newest_revisions) {
      if (later.request.start < earlier.request.end || later.revision >= earlier.revision) continue;
      room.add_violation(Check::kExactlyOnce, later.request.start, nullptr,
                         "take {} went back from revision {} to {}", take.number, earlier.revision,
                         later.revision);
    }
  }
}

void check_successor(RoomView& room, const history::TakeHistory& take, const TakeContent& older,
                     const TakeContent& newer) {
  if (older.revision == newer.revision) {
    if (history::encode_value(older) == history::encode_value(newer)) return;
    return room.add_violation(Check::kExactlyOnce, take.finish_time, nullptr,
                              "two reads of revision {} of take {} differ", older.revision,
                              take.number);
  }
  const auto get_key = [](const TakeFrameRecord& frame) {
    return std::tuple(frame.member_id, frame.stamp, frame.payload_hash);
  };
  std::set<std::tuple<MemberId, Stamp, uint32_t>> unmatched;
  for (const TakeFrameRecord& frame : newer.frames) unmatched.insert(get_key(frame));
  room.add_cases(Check::kExactlyOnce, older.frames.size());
  for (const TakeFrameRecord& frame : older.frames) {
    if (unmatched.erase(get_key(frame)) > 0) continue;
    room.add_violation(Check::kExactlyOnce, take.finish_time, nullptr,
                       "member {}'s frame at {} is twice in revision {}, or changed in revision {}",
                       frame.member_id, format_stamp(frame.stamp), older.revision, newer.revision);
  }
}

}  // namespace

void check_revisions(RoomView& room) {
  for (const history::TakeHistory& take : room.records.takes) {
    check_newest_revisions(room, take);
    std::vector<const TakeContent*> reads{&take.content};
    for (const TakeContent& read : take.older_revisions) reads.push_back(&read);
    std::ranges::stable_sort(reads, {}, &TakeContent::revision);
    for (size_t index = 1; index < reads.size(); ++index) {
      check_successor(room, take, *reads[index - 1], *reads[index]);
    }
  }
}

}  // namespace cuckoo::checker
