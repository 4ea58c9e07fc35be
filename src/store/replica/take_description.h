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

}  // namespace cuckoo::store
