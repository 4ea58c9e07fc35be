#include "store/client/description_changes.h"

namespace cuckoo::store {
namespace {

/// Keeps a timeline blob below kMaxChunkBytes.
constexpr int kMaxSegmentsPerBlob = 500;

template <typename Message>
bool has_changed_entry(const google::protobuf::RepeatedPtrField<Message>& previous,
                       const google::protobuf::RepeatedPtrField<Message>& current, int index) {
  return index >= previous.size() ||
         previous[index].SerializeAsString() != current[index].SerializeAsString();
}

}  // namespace

std::vector<pb::Chunk> DescriptionChanges::encode_changes(const pb::TakeDescription& description) {
  const TakeId take_id{description.room_id(), description.number()};
  const pb::TakeDescription previous = std::exchange(descriptions_[take_id], description);
  std::vector<pb::Chunk> chunks;
  for (int index = 0; index < description.participants_size(); ++index) {
    if (has_changed_entry(previous.participants(), description.participants(), index))
      chunks.push_back(encode_participant_blob(take_id, description.participants(index)));
  }
  pb::TakeDescription timeline;
  *timeline.mutable_song() = description.song();
  if (description.has_origin()) *timeline.mutable_origin() = description.origin();
  timeline.set_started_unix_ms(description.started_unix_ms());
  timeline.set_stop_sequence(description.stop_sequence());
  for (int index = 0; index < description.segments_size();) {
    for (; index < description.segments_size() && timeline.segments_size() < kMaxSegmentsPerBlob;
         ++index) {
      if (has_changed_entry(previous.segments(), description.segments(), index))
        *timeline.add_segments() = description.segments(index);
    }
    if (!timeline.segments().empty()) chunks.push_back(encode_timeline_blob(take_id, timeline));
    timeline.clear_segments();
  }
  return chunks;
}

void DescriptionChanges::remove_room(RoomId room_id) {
  descriptions_.erase(descriptions_.lower_bound({room_id, 0}),
                      descriptions_.upper_bound({room_id, UINT32_MAX}));
}

}  // namespace cuckoo::store
