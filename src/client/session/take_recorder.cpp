#include "client/session/take_recorder.h"

#include <map>

#include "protocol/capture.h"
#include "protocol/capture_proof.h"

namespace cuckoo::session {
namespace {

bool has_capture_ended(const pb::RoomState& state, uint32_t take_number, Stamp min_capture_stamp) {
  return take_number != state.take_number() &&
         min_capture_stamp.segment >= state.segments(0).sequence() &&
         std::ranges::none_of(state.segments(), [&](const pb::Segment& segment) {
           return segment.take_number() == take_number &&
                  segment.sequence() >= min_capture_stamp.segment;
         });
}

}  // namespace

TakeRecorder::TakeRecorder(const Scheduler& scheduler, spool::Spool& spool, FrameOutbox& outbox,
                           spool::FrameObserver& observer, uint64_t instance_id)
    : scheduler_(scheduler),
      spool_(spool),
      outbox_(outbox),
      observer_(observer),
      instance_id_(instance_id) {
  outbox_.set_save_handler([this](Stamp stamp) {
    if (spool::SpooledTake* take = find_take(stamp.take_number)) take->mark_saved(stamp);
  });
}

TakeRecorder::~TakeRecorder() {
  for (const auto& take : takes_) take->set_observer(nullptr);
  for (const auto& entry : missed_takes_) entry->set_observer(nullptr);
}

void TakeRecorder::set_upload_token(const std::string& upload_token) {
  upload_token_ = upload_token;
  for (const auto& take : takes_) take->set_upload_token(upload_token);
  if (unknown_takes_) unknown_takes_->set_upload_token(upload_token);
}

void TakeRecorder::prepare_join(const pb::RoomState& state) {
  const uint32_t after_number =
      state.take_number() != 0 ? state.take_number() - 1 : state.sequence();
  unknown_takes_ =
      spool_.open_unknown_takes({state.room_id(), after_number}, instance_id_, upload_token_);
}

void TakeRecorder::follow_state(const pb::RoomState& state, MemberId member_id) {
  const pb::Member* member = protocol::find_member(state, member_id);
  if (member == nullptr || member->instance_id() != instance_id_ ||
      member->role() == pb::ROLE_LISTENER)
    return;
  if (!unknown_takes_) {
    unknown_takes_ =
        spool_.open_unknown_takes({state.room_id(), state.sequence()}, instance_id_, upload_token_);
  }
  if (std::exchange(join_sequence_, member->join_sequence()) != member->join_sequence() &&
      state.sequence() > member->join_sequence()) {
    // A stop may lie between the join and `state`. Only an upload can tell if the take is owed.
    for (const uint32_t take_number : state.writable_take_numbers()) {
      if (take_number <= newest_take_number_ || take_number == state.take_number()) continue;
      open_take(state, take_number);
      takes_.back()->close_take();
      spool_.release_take(*takes_.back());
    }
  }
  if (state.take_number() > newest_take_number_) open_take(state, state.take_number());
}

void TakeRecorder::store_capture_proof(const std::string& signed_proof,
                                       const std::string& user_id) {
  const std::optional<pb::CaptureProof> proof = protocol::parse_capture_proof(signed_proof);
  if (!proof || protocol::find_proven_singer(*proof, user_id, instance_id_) == nullptr) return;
  if (spool::SpooledTake* take = find_take(proof->take_number()))
    take->set_capture_proof(signed_proof);
}

void TakeRecorder::skip_events(uint32_t sequence, uint32_t end_sequence) {
  if (!unknown_takes_ || sequence + 1 >= end_sequence) return;
  std::erase_if(missed_takes_,
                [](const auto& entry) { return entry->are_missed_takes_declared(); });
  missed_takes_.push_back(spool_.declare_missed_takes({unknown_takes_->get_id().room_id, sequence},
                                                      end_sequence, instance_id_, upload_token_));
  missed_takes_.back()->set_observer(&observer_);
}

void TakeRecorder::open_take(const pb::RoomState& state, uint32_t take_number) {
  newest_take_number_ = take_number;
  takes_.push_back(spool_.open_take({state.room_id(), take_number}, instance_id_, upload_token_));
  takes_.back()->set_observer(&observer_);
  if (needs_timing_verification_) takes_.back()->require_timing_verification();
  unknown_takes_->exclude_known_takes(newest_take_number_, scheduler_.get_wall_time());
  hold_seal(state);
}

bool TakeRecorder::accepts_stamp(Stamp stamp) const {
  if (!stamp.is_recorded()) return true;
  const spool::SpooledTake* take = find_take(stamp.take_number);
  return take != nullptr && !take->is_closed() &&
         stamp.frame_index < protocol::kMaxCapturedFrameIndex;
}

void TakeRecorder::add_frame(const CapturedFrame& frame) {
  if (!frame.stamp.is_recorded()) return;
  spool::SpooledTake& take = *find_take(frame.stamp.take_number);
  take.add_frame(frame.stamp, frame.payload);
}

void TakeRecorder::mark_timing_verified(Stamp stamp) {
  spool::SpooledTake* take = find_take(stamp.take_number);
  if (take != nullptr && !take->is_closed()) take->add_verified_frame(stamp);
}

void TakeRecorder::advance_takes(const pb::RoomState& state, Stamp min_capture_stamp) {
  std::erase_if(takes_, [](const auto& take) { return take->is_finished(); });
  // Only a coordinator's refusal is final, because an earlier primary can have saved the frame.
  if (outbox_.has_refused_frame()) release_takes();
  release_muted_frames();
  for (const auto& take : takes_) {
    const uint32_t take_number = take->get_id().number;
    if (has_capture_ended(state, take_number, min_capture_stamp)) declare_take(*take);
    if (!protocol::is_take_writable(state, take_number)) spool_.release_take(*take);
  }
  outbox_.drop_unwritable(state);
  hold_seal(state);
}

void TakeRecorder::close_takes() {
  for (const auto& take : takes_) declare_take(*take);
}

void TakeRecorder::release_takes() {
  for (const auto& take : takes_) spool_.release_take(*take);
  outbox_.drop_unwritable({});
}

// Uploads get only a part of a limited uplink, so the rest of a backlog stays in the outbox.
void TakeRecorder::release_muted_frames() {
  std::map<uint32_t, Stamp> end_stamps;
  while (const std::optional<Stamp> stamp = outbox_.pop_muted_frame())
    end_stamps[stamp->take_number] = {stamp->segment, stamp->frame_index + 1};
  for (const auto& [take_number, end_stamp] : end_stamps) {
    if (spool::SpooledTake* take = find_take(take_number)) spool_.release_frames(*take, end_stamp);
  }
}

void TakeRecorder::mark_muted_frames(size_t frame_count) {
  for (auto take = takes_.rbegin(); take != takes_.rend(); ++take)
    frame_count -= (*take)->mark_muted_frames(frame_count);
}

void TakeRecorder::end_run(bool knows_every_take) {
  close_takes();
  release_takes();
  if (!unknown_takes_) return;
  knows_every_take ? unknown_takes_->exclude_all_takes() : unknown_takes_->close_take();
  unknown_takes_->set_observer(&observer_);
  missed_takes_.push_back(unknown_takes_);
  spool_.release_take(*unknown_takes_);
}

void TakeRecorder::declare_take(spool::SpooledTake& take) {
  if (take.is_closed()) return;
  take.close_take();
  const std::string declaration = take.get_checkpoint().declaration().SerializeAsString();
  // An upload can refuse frames, which changes the declaration.
  if (take.has_released_frames()) return spool_.release_frames(take, {});
  if (declaration.size() > kMaxPayloadBytes) {
    // The outbox does not learn of an upload's acknowledgement, and would send the frames again.
    outbox_.drop_take(take.get_id().number);
    return spool_.release_take(take);
  }
  outbox_.add_declaration(take.get_id().number, as_byte_span(declaration));
}

void TakeRecorder::hold_seal(const pb::RoomState& state) {
  const auto oldest = std::ranges::find_if(takes_, [&](const auto& take) {
    return protocol::is_take_writable(state, take->get_id().number);
  });
  outbox_.set_max_settled_sequence(oldest == takes_.end() ? UINT32_MAX
                                                          : (*oldest)->get_id().number);
}

bool TakeRecorder::is_finished() const {
  return std::ranges::all_of(takes_, &spool::SpooledTake::is_finished);
}

bool TakeRecorder::are_missed_takes_declared() const {
  return std::ranges::all_of(missed_takes_, &spool::UnknownTakes::are_missed_takes_declared);
}

size_t TakeRecorder::get_unsaved_count() const {
  size_t count = 0;
  for (const auto& take : takes_) count += take->get_unsaved_count();
  return count;
}

void TakeRecorder::list_working_set(WorkingSet& working_set) const {
  if (takes_.empty()) return;
  working_set.add_object(takes_.back());
  takes_.back()->list_working_set(working_set);
}

spool::SpooledTake* TakeRecorder::find_take(uint32_t take_number) const {
  for (const auto& take : takes_) {
    if (take->get_id().number == take_number) return take.get();
  }
  return nullptr;
}

}  // namespace cuckoo::session
