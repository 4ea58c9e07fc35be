#include "client/session/mixer_links.h"

namespace cuckoo::session {

void MixerLinks::set_identity(RoomId room_id, const pb::Member& member,
                              const protocol::Key& member_key) {
  identity_ = {
      .room_id = room_id, .member_id = member.id(), .join_sequence = member.join_sequence()};
  member_key_ = member_key;
  links_.clear();
}

void MixerLinks::follow_placement(Time now, Random& random, const pb::Placement& placement,
                                  const std::function<void()>& replacement_handler) {
  std::vector<MixerLink> links;
  bool keeps_a_link = false;
  for (const pb::MixerEndpoint& endpoint : placement.mixers()) {
    const auto link = std::ranges::find(links_, endpoint.id(), &MixerLink::get_mixer_id);
    if (link == links_.end()) {
      links.emplace_back(socket_, endpoint, prefers_ipv6_, identity_, member_key_, now)
          .advance_handshake(now, random);
    } else {
      links.push_back(std::move(*link));
      links_.erase(link);
      keeps_a_link = true;
    }
  }
  if (!keeps_a_link) {
    highest_epoch_ = std::max(highest_epoch_, placement.epoch());
    replacement_handler();
  }
  links_ = std::move(links);
}

void MixerLinks::update_epoch(protocol::Epoch placement_epoch) {
  epoch_ = placement_epoch;
  for (const MixerLink& link : links_) {
    const protocol::Epoch epoch = link.get_status().epoch;
    if (epoch > epoch_ && find_link(protocol::get_primary_id(epoch)) != nullptr) epoch_ = epoch;
  }
  highest_epoch_ = std::max(highest_epoch_, epoch_);
}

MixerLink* MixerLinks::find_link(uint32_t mixer_id) {
  return const_cast<MixerLink*>(std::as_const(*this).find_link(mixer_id));
}

const MixerLink* MixerLinks::find_link(uint32_t mixer_id) const {
  const auto link = std::ranges::find(links_, mixer_id, &MixerLink::get_mixer_id);
  return link == links_.end() ? nullptr : &*link;
}

const MixerLink::MixerStatus& MixerLinks::get_primary_status() const {
  static constexpr MixerLink::MixerStatus kDefaultStatus;
  const MixerLink* primary = find_link(get_primary_id());
  // A standby rates its health more strictly, so only a report made as this primary counts.
  return primary != nullptr && primary->get_status().epoch == epoch_ ? primary->get_status()
                                                                     : kDefaultStatus;
}

bool MixerLinks::uses_tunnel() const {
  const MixerLink* primary = find_link(get_primary_id());
  return primary != nullptr && primary->uses_tunnel();
}

Time MixerLinks::get_last_received() const {
  Time last_received = Time::min();
  for (const MixerLink& link : links_)
    last_received = std::max(last_received, link.get_last_received());
  return last_received;
}

uint32_t MixerLinks::get_newest_sequence() const {
  uint32_t sequence = 0;
  for (const MixerLink& link : links_)
    sequence = std::max(sequence, link.get_status().sequence.value_or(0));
  return sequence;
}

}  // namespace cuckoo::session
