#include "store/replica/take_description.h"

#include <algorithm>

namespace cuckoo::store {

void merge_participant(pb::TakeDescription& description, const pb::Participant& participant) {
  auto& participants = *description.mutable_participants();
  const auto entry =
      std::ranges::find(participants, participant.member_id(), &pb::Participant::member_id);
  if (entry == participants.end()) {
    *participants.Add() = participant;
    return;
  }
  if (entry->user_id().empty()) entry->set_user_id(participant.user_id());
  if (entry->name().empty()) entry->set_name(participant.name());
  if (entry->windows().empty()) *entry->mutable_windows() = participant.windows();
  auto& declarations = *entry->mutable_declarations();
  for (const pb::CaptureDeclaration& declaration : participant.declarations()) {
    const auto known = std::ranges::find(declarations, declaration.instance_id(),
                                         &pb::CaptureDeclaration::instance_id);
    if (known == declarations.end()) {
      *declarations.Add() = declaration;
    } else if (declaration.version() > known->version()) {
      *known = declaration;
    }
  }
}

}  // namespace cuckoo::store
