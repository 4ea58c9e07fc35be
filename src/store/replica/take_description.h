#pragma once

#include "protocol/records.pb.h"

namespace cuckoo::store {

/// Adds the participant to `description`, or else what the entry there lacks: its user id, name and
/// windows, and each declaration that has a higher version than the known one of its instance.
void merge_participant(pb::TakeDescription& description, const pb::Participant& participant);

inline void merge_participants(pb::TakeDescription& description,
                               const pb::TakeDescription& source) {
  for (const pb::Participant& participant : source.participants())
    merge_participant(description, participant);
}

/// For a description that no mixer supplied. Also adopts the name, and the windows if they are
/// newer.
void merge_recovered_participant(pb::TakeDescription& description,
                                 const pb::Participant& participant);

/// True if `timelines` continue past the stop of `description`, or stop at another tick. A mixer
/// that finds its room gone from etcd adds a stop to the record that it last saw, which a successor
/// may have continued.
bool has_outdated_timeline(const pb::TakeDescription& description,
                           const std::vector<pb::TakeDescription>& timelines);

/// Replaces the timeline that was derived from the frames with the one that `timelines`, in any
/// order, add up to. Does nothing if they lack the take's first segment.
void restore_timeline(pb::TakeDescription& description,
                      const std::vector<pb::TakeDescription>& timelines);

}  // namespace cuckoo::store
