#include "mixer/commands/room_log.h"

#include "cluster/closed_room.h"
#include "cluster/keys.h"
#include "mixer/commands/command_history.h"
#include "mixer/commands/command_rules.h"
#include "mixer/commands/former_instances.h"
#include "mixer/commands/record_erasure.h"

namespace cuckoo::mixer {
namespace {

/// From an announcement to its effect. The minimum covers a slow member or one failover.
constexpr Duration kNoticePeriod = 620ms;
constexpr Duration kMinNoticePeriod = 450ms;
constexpr Duration kMaxNoticePeriod = 700ms;
/// Below kMinNoticePeriod by more than a step of the room clock at a change of primary.
constexpr Duration kExpiredNoticePeriod = 350ms;
/// An inherited position that is this far ahead is not worth another commit.
constexpr Duration kMinInheritedNoticePeriod = 200ms;
/// A mute or removal is announced at most this long after its tick. The rest of the capture skew is
/// for the singer's round trip.
constexpr Duration kMaxInterruptionDelay = 100ms;
/// Bounds the delay of a mute while the commit latency varies.
constexpr int kMaxInterruptionRewrites = 2;
constexpr size_t kMaxBatchSize = 8;
constexpr size_t kMaxQueuedRequests = 64;
constexpr Duration kSlowCommitThreshold = 300ms;
/// When a claim starts to look for a write of its predecessor, if one is likely or not.
constexpr Duration kLikelyConflictPollDelay = 25ms;
constexpr Duration kConflictPollDelay = 150ms;
constexpr Duration kMaxInferredCommitLatency = 3s;
/// Time for coordinators to send a successor the requests that were waiting for its takeover.
constexpr Duration kClaimBatchDelay = 5ms;
constexpr Duration kCommitEstimateLifetime = 2s;
constexpr Duration kSuccessorClaimDelay = 250ms;
constexpr Duration kReloadInterval = 150ms;

/// Returns the first position that an event after `sequence` names.
std::optional<Tick> find_tick_after(const pb::RoomRecord& record, uint32_t sequence) {
  for (const pb::RoomEvent& event : record.recent_events()) {
    const Tick tick = is_rejoin(event) ? event.member().first_tick() : event.segment().start_tick();
    if (event.sequence() > sequence && tick != 0) return tick;
  }
  return std::nullopt;
}

}  // namespace

void RoomLog::Request::fail_with(Error error) const {
  if (may_have_committed) error.code = ErrorCode::kUnknownOutcome;
  promise.resolve(std::move(error));
}

RoomLog::RoomLog(Environment environment, Owner& owner, ArenaRecord record,
                 CommitEstimate& commit_estimate)
    : environment_(environment),
      owner_(&owner),
      key_(cluster::get_room_key(record->state().room_id())),
      record_(std::move(record)),
      commit_estimate_(commit_estimate) {}

Future<Status> RoomLog::establish_record(cluster::Revision revision,
                                         cluster::Transaction attachment) {
  const auto self = shared_from_this();
  attachment_ = std::move(attachment);
  is_established_ = false;
  is_writing_ = true;
  revision_ = revision;
  stored_position_ = cluster::get_feed_position(record_->state());
  ArenaRecord draft(*record_);
  append_claim(*draft);
  const Status status = co_await commit_and_announce(std::move(draft));
  is_writing_ = false;
  if (owner_ != nullptr && !status && !status.has_error(ErrorCode::kUnknownOutcome))
    owner_->on_record_lost();
  run_writer();
  co_return status;
}

Future<Result<pb::RoomEvent>> RoomLog::propose_event(Proposal proposal, uint64_t command_id,
                                                     bool is_from_member, bool cancels_join) {
  const Promise<Result<pb::RoomEvent>> promise;
  if (requests_.size() >= kMaxQueuedRequests) drop_retried_request(command_id);
  if (requests_.size() >= kMaxQueuedRequests) {
    promise.resolve(Error{ErrorCode::kRateLimited, "too many commands are waiting in this room"});
  } else {
    requests_.push_back({std::move(proposal), command_id, is_from_member, cancels_join, promise});
    run_writer();
  }
  return promise.get_future();
}

void RoomLog::drop_retried_request(uint64_t new_command_id) {
  const auto retried = std::ranges::find_if(requests_, [&](const Request& request) {
    return request.command_id != 0 &&
           (request.command_id == new_command_id ||
            std::ranges::count(requests_, request.command_id, &Request::command_id) > 1);
  });
  if (retried == requests_.end()) return;
  const Request request = std::move(*retried);
  requests_.erase(retried);
  request.fail_with({ErrorCode::kUnknownOutcome, "a later attempt of the command is waiting"});
}

void RoomLog::reclaim_record() {
  if (!is_writing_) revision_.reset();
  run_writer();
}

void RoomLog::adopt_record(ArenaRecord record) {
  if (owner_ == nullptr || record->state().sequence() <= record_->state().sequence()) return;
  const ArenaRecord previous = std::exchange(record_, std::move(record));
  owner_->on_record_changed(previous->state().placement());
}

void RoomLog::close() {
  owner_ = nullptr;
  fail_requests(make_not_primary_error());
}

void RoomLog::fail_requests(const Error& error) {
  for (const Request& request : std::exchange(requests_, {})) request.fail_with(error);
}

Future<Status> RoomLog::delete_record(cluster::SharedLease& shared_lease) {
  const auto self = shared_from_this();
  const Result<cluster::LeaseId> lease_id = co_await shared_lease.get_lease();
  if (!lease_id) co_return lease_id.error();
  if (!is_primary() || !revision_ || is_writing_ || std::exchange(is_deleting_, true))
    co_return make_not_primary_error();
  cluster::Transaction transaction{
      .conditions = {{key_, *revision_}},
      .puts = {cluster::make_closed_room_put(record_->state().room_id(), extract_results(*record_),
                                             *lease_id)},
      .deletes = {key_}};
  cluster::add_room_deletion_events(*revision_, *record_, environment_.scheduler.get_wall_time(),
                                    transaction);
  const auto result = co_await environment_.key_value_store.commit(transaction);
  is_deleting_ = false;
  if (result) co_return Status();
  if (result.has_error(ErrorCode::kNotFound)) shared_lease.invalidate_lease(*lease_id);
  reclaim_record();
  co_return result.error();
}

Tick RoomLog::get_earliest_tick() const {
  return get_tick_at(owner_->get_room_time() + commit_estimate_.latency + kNoticePeriod);
}

Tick RoomLog::get_announcement_tick() const {
  return get_tick_at(owner_->get_room_time() +
                     (is_estimate_recent() ? commit_estimate_.latency : Duration()));
}

std::optional<Duration> RoomLog::get_time_to_interruption(const pb::RoomRecord& draft) const {
  for (const pb::RoomEvent& event : draft.recent_events()) {
    if (event.sequence() > std::max(record_->state().sequence(), draft.fixed_sequence()) &&
        interrupts_capture(*record_, event.command()))
      return get_tick_start(event.tick()) - owner_->get_room_time();
  }
  return std::nullopt;
}

void RoomLog::append_to_draft(pb::RoomRecord& draft, pb::RoomEvent& event) const {
  event.set_tick(interrupts_capture(*record_, event.command())
                     ? get_announcement_tick()
                     : get_tick_at(owner_->get_room_time()));
  schedule_event(draft.state(), get_earliest_tick(), event);
  append_event(draft, event);
}

void RoomLog::append_claim(pb::RoomRecord& draft) {
  if (draft.state().placement().epoch() == owner_->get_primary_epoch()) return;
  pb::RoomEvent event = make_mixer_event(pb::COMMAND_PLACE);
  *event.mutable_placement() = owner_->plan_claim(draft.state());
  append_to_draft(draft, event);
}

void RoomLog::reschedule_events(ArenaRecord& draft) const {
  if (!has_movable_event(*draft)) return;
  ArenaRecord rescheduled(*record_);
  rescheduled->set_fixed_sequence(draft->fixed_sequence());
  *rescheduled->mutable_rejected_command_ids() = draft->rejected_command_ids();
  *rescheduled->mutable_rejected_commands() = draft->rejected_commands();
  for (pb::RoomEvent event : draft->recent_events()) {
    if (event.sequence() <= record_->state().sequence()) continue;
    if (event.sequence() > draft->fixed_sequence()) {
      if (interrupts_capture(*record_, event.command())) event.set_tick(get_announcement_tick());
      schedule_event(rescheduled->state(), get_earliest_tick(), event);
    }
    append_event(*rescheduled, event);
  }
  draft = std::move(rescheduled);
}

bool RoomLog::was_dropped(const pb::RoomRecord& record) const {
  return !owner_->is_listed(record.state().placement()) ||
         std::ranges::any_of(record.recent_events(), [&](const pb::RoomEvent& event) {
           return event.sequence() > record_->state().sequence() && event.has_placement() &&
                  !owner_->is_listed(event.placement());
         });
}

Future<bool> RoomLog::check_unannounced(const pb::RoomRecord& stored, cluster::Revision revision) {
  // The first unknown event must still be a recent one after the claim is appended.
  const bool can_replay =
      find_recent_event(stored, record_->state().sequence() + 1) != nullptr &&
      stored.state().sequence() < record_->state().sequence() + protocol::kRecentEventCount &&
      find_last_erased_sequence(stored) <= record_->state().sequence();
  if (!can_replay || !has_movable_event(stored)) return make_ready_future(false);
  inherited_events_ = {stored.state().placement().epoch(), stored.fixed_sequence(),
                       find_tick_after(stored, stored.fixed_sequence()).value_or(UINT32_MAX)};
  if (has_writer_resigned(*inherited_events_)) return make_ready_future(true);
  if (has_consented(revision)) return make_ready_future(false);
  const uint32_t own_id = protocol::get_primary_id(*owner_->get_primary_epoch());
  const bool was_asked = !was_dropped(stored) && owner_->is_listed(record_->state().placement()) &&
                         std::ranges::count(stored.unasked_mixer_ids(), own_id) == 0;
  return was_asked ? make_ready_future(true) : owner_->request_veto(stored, revision);
}

bool RoomLog::is_estimate_recent() const {
  return commit_estimate_.success_time > environment_.scheduler.now() - kCommitEstimateLifetime;
}

void RoomLog::inherit_commit_latency(const pb::RoomRecord& stored) {
  if (is_estimate_recent() && commit_estimate_.latency > kSlowCommitThreshold) return;
  Duration latency = stored.commit_latency_ms() * 1ms;
  if (latency > kSlowCommitThreshold && get_notice_period(stored)) {
    // The predecessor has just measured it, so no inference from another room replaces it.
    commit_estimate_ = {latency, environment_.scheduler.now()};
    return;
  }
  // The positions of a predecessor that expected a quick commit are late by that commit's latency,
  // plus the time since.
  const Duration shortfall = kNoticePeriod - get_notice_period(stored).value_or(kNoticePeriod);
  if (latency <= kSlowCommitThreshold)
    latency += std::clamp(shortfall, Duration(), kMaxInferredCommitLatency);
  const bool corrects_inference =
      get_notice_period(stored) && commit_estimate_.success_time == Time::min();
  if (corrects_inference || latency > commit_estimate_.latency) commit_estimate_ = {latency};
}

std::optional<Duration> RoomLog::get_notice_period(const pb::RoomRecord& draft) const {
  return get_notice_period_after(draft,
                                 std::max(record_->state().sequence(), draft.fixed_sequence()));
}

std::optional<Duration> RoomLog::get_notice_period_after(const pb::RoomRecord& draft,
                                                         uint32_t sequence) const {
  const std::optional<Tick> tick = find_tick_after(draft, sequence);
  if (!tick) return std::nullopt;
  return get_tick_start(*tick) - owner_->get_room_time();
}

Detached RoomLog::run_writer() {
  if (std::exchange(is_writing_, true)) co_return;
  const auto self = shared_from_this();
  while (is_primary()) {
    if (revision_ && is_claimed()) {
      if (requests_.empty()) break;
      Future<> write = write_batch(ArenaRecord(*record_), false);
      co_await write;
      continue;
    }
    if (!is_claimed()) co_await environment_.scheduler.sleep_for(kClaimBatchDelay);
    Result<ArenaRecord> draft = co_await load_draft();
    if (draft) {
      // Writing, even without a change, fences an earlier write whose outcome is unknown.
      Future<> write = write_batch(std::move(*draft), true);
      co_await write;
    } else {
      revision_.reset();
      fail_requests({ErrorCode::kUnavailable, draft.error().message});
      co_await environment_.scheduler.sleep_for(kReloadInterval);
    }
  }
  is_writing_ = false;
  if (owner_ != nullptr && !is_primary() && unannounced_epoch_)
    owner_->send_resignation(*std::exchange(unannounced_epoch_, std::nullopt));
  fail_requests(make_not_primary_error());
}

Future<Result<ArenaRecord>> RoomLog::load_draft() {
  const uint32_t committed_sequence = record_->state().sequence();
  const auto entry = co_await environment_.key_value_store.get(key_);
  if (!entry) co_return entry.error();
  if (!is_primary()) co_return make_not_primary_error();
  ArenaRecord stored;
  if (!stored->ParseFromString(entry->value))
    co_return Error{ErrorCode::kDataLoss, "the room's record in etcd is malformed"};
  if (is_established_ && entry->revision != 0 && stored->state().sequence() < committed_sequence)
    co_return Error{ErrorCode::kUnavailable, "the room's record in etcd is from a backup"};
  const bool is_own = stored->state().placement().epoch() == owner_->get_primary_epoch();
  const bool is_dropped = !is_own && was_dropped(*stored);
  if (entry->revision == 0 && is_established_) {
    owner_->on_record_deleted();
    co_return make_not_primary_error();
  }
  if ((!is_established_ && !is_own) || (is_dropped && !owner_->has_recent_member_packet())) {
    owner_->on_record_lost();
    co_return make_not_primary_error();
  }
  // Members leave a dropped mixer when they hear of that. If they stay, it was never announced.
  if (is_dropped && !owner_->is_settled()) co_return make_not_primary_error();
  revision_ = entry->revision;
  stored_position_ = cluster::get_feed_position(stored->state());
  inherited_events_.reset();
  if (stored->state().placement().epoch() <= owner_->get_primary_epoch()) {
    if (!is_own) {
      const bool is_unannounced = co_await check_unannounced(*stored, entry->revision);
      if (!is_primary()) co_return make_not_primary_error();
      if (is_unannounced) {
        inherited_events_.reset();
      } else {
        stored->set_fixed_sequence(stored->state().sequence());
      }
      inherit_commit_latency(*stored);
    }
    reschedule_events(stored);
    co_return std::move(stored);
  }
  owner_->on_replaced(stored->state().placement());
  co_return make_not_primary_error();
}

void RoomLog::fill_batch(pb::RoomRecord& draft) {
  // A new position could need a rewrite, for which an inherited one that cannot move must not wait.
  const uint32_t announced_sequence = record_->state().sequence();
  // A rewrite would also apply the unannounced events again, which needs their users.
  if (find_last_erased_sequence(draft) > announced_sequence) return;
  if (!is_claimed() &&
      find_tick_after(draft, announced_sequence) !=
          find_tick_after(draft, std::max(announced_sequence, draft.fixed_sequence())))
    return;
  for (;
       !requests_.empty() && draft.state().sequence() < record_->state().sequence() + kMaxBatchSize;
       requests_.pop_front()) {
    Request& request = batch_.emplace_back(std::move(requests_.front()));
    request.decision = request.proposal(draft);
    if (is_rejected_by_state(request.decision) && request.cancels_join) {
      record_cancellation(draft, request.command_id);
    } else if (is_rejected_by_state(request.decision)) {
      pb::RoomRecord::PastCommand rejection;
      rejection.set_id(request.command_id);
      rejection.set_tick(get_tick_at(owner_->get_room_time()));
      rejection.set_is_from_member(request.is_from_member);
      rejection.set_error_code(static_cast<uint32_t>(request.decision.error().code));
      record_rejection(draft, rejection);
    }
    if (request.decision && request.decision->sequence() == 0)
      append_to_draft(draft, *request.decision);
  }
}

Future<> RoomLog::write_batch(ArenaRecord draft, bool must_write) {
  const bool is_claim = !is_claimed();
  append_claim(*draft);
  fill_batch(*draft);
  // The write also keeps an already replaced primary from rejecting on stale state.
  must_write |= std::ranges::any_of(batch_, is_rejected_by_state, &Request::decision);
  Status status;
  if (must_write || draft->state().sequence() != record_->state().sequence()) {
    status = co_await commit_and_announce(std::move(draft));
  }
  std::vector<Request> batch = std::exchange(batch_, {});
  if (status.has_error(ErrorCode::kConflict)) {
    for (Request& request : batch) request.may_have_committed |= is_claim;
    requests_.insert(requests_.begin(), batch.begin(), batch.end());
    co_return Unit();
  }
  for (Request& request : batch) {
    if (!status) {
      request.fail_with(status.error());
      continue;
    }
    if (request.decision) {
      if (const auto* event = find_recent_event(*record_, request.decision->sequence()))
        request.decision = *event;
    }
    request.promise.resolve(std::move(request.decision));
  }
  co_return Unit();
}

Future<bool> RoomLog::prepare_announcement(const pb::RoomRecord& draft, Duration notice_period) {
  if (notice_period > kMaxNoticePeriod) {
    co_await environment_.scheduler.sleep_for(notice_period - kMaxNoticePeriod);
  }
  if (owner_ == nullptr) co_return false;
  co_return co_await owner_->request_consent(draft, *revision_);
}

Future<> RoomLog::choose_unasked_standbys(ArenaRecord& draft, bool is_rewrite) {
  // An unreachable standby is found now, and not after one more slow commit.
  co_await owner_->probe_standbys(draft->state());
  // A successor's claim must come first, or it inherits positions that it cannot move.
  const bool may_be_replaced = owner_ != nullptr && is_claimed() && owner_->may_be_replaced();
  if (may_be_replaced) co_await environment_.scheduler.sleep_for(kSuccessorClaimDelay);
  if (owner_ == nullptr) co_return Unit();
  // These waits must not shorten the notice period.
  reschedule_events(draft);
  draft->clear_unasked_mixer_ids();
  // An election may hold this write and that claim alike.
  if (may_be_replaced && !is_rewrite) co_return Unit();
  for (const pb::MixerEndpoint& endpoint : draft->state().placement().mixers()) {
    if (owner_->is_unreachable(endpoint)) draft->add_unasked_mixer_ids(endpoint.id());
  }
  co_return Unit();
}

Future<Result<cluster::Revision>> RoomLog::commit_draft(ArenaRecord& draft, bool is_rewrite) {
  const bool has_new_positions = has_movable_event(*draft);
  draft->clear_unasked_mixer_ids();
  // An unasked standby cannot move a position that commits late. So a write names one only if a
  // commit has just shown the latency, or if a second commit would be slow.
  if (has_new_positions && (is_rewrite || commit_estimate_.latency > kSlowCommitThreshold))
    co_await choose_unasked_standbys(draft, is_rewrite);
  if (!is_primary()) co_return make_not_primary_error();
  draft->set_fixed_sequence(std::max(draft->fixed_sequence(), record_->state().sequence()));
  draft->set_commit_latency_ms(commit_estimate_.latency / 1ms);
  unannounced_epoch_ = draft->state().placement().epoch();
  if (const std::optional<Tick> tick = find_tick_after(*draft, draft->fixed_sequence()))
    report_position_expiry({*unannounced_epoch_, draft->fixed_sequence(), *tick});
  RecordWrite write{.key = key_,
                    .expected_revision = *std::exchange(revision_, std::nullopt),
                    .value = draft->SerializeAsString(),
                    .may_resend = [log = weak_from_this()] {
                      const auto self = log.lock();
                      return self && self->is_primary();
                    }};
  if (is_estimate_recent()) write.resend_delay = commit_estimate_.latency * 5 / 4;
  // A predecessor that left positions unannounced was probably writing new ones.
  if (!is_claimed())
    write.conflict_poll_delay = has_new_positions ? kLikelyConflictPollDelay : kConflictPollDelay;
  write.attachment = std::exchange(attachment_, {});
  cluster::add_room_events(write.expected_revision, stored_position_, *draft,
                           environment_.scheduler.get_wall_time(), write.attachment);
  const Time start_time = environment_.scheduler.now();
  auto commit = commit_record(environment_, std::move(write));
  const CommitOutcome outcome = co_await commit;
  // A commit that started later and has already succeeded shows the present latency better.
  const bool is_outdated = commit_estimate_.success_time > start_time + commit_estimate_.latency;
  if (!is_outdated && outcome.revision) {
    commit_estimate_ = {outcome.latency, environment_.scheduler.now()};
  } else if (!is_outdated && !outcome.revision.has_error(ErrorCode::kConflict)) {
    // A write that failed shows only a lower bound.
    commit_estimate_ = {std::max(commit_estimate_.latency, outcome.latency)};
  }
  co_return outcome.revision;
}

Detached RoomLog::report_position_expiry(WrittenEvents events) {
  const std::weak_ptr<RoomLog> log = weak_from_this();
  const RoomTime expiry_time = get_tick_start(events.tick) - kExpiredNoticePeriod;
  do {
    co_await environment_.scheduler.sleep_for(
        std::max(expiry_time - owner_->get_room_time(), Duration(1ms)));
    if (log.expired() || owner_ == nullptr || record_->state().sequence() > events.sequence)
      co_return;
  } while (owner_->get_room_time() < expiry_time);
  owner_->send_position_expiry(events.epoch, events.tick);
}

bool RoomLog::apply_late_resignation(pb::RoomRecord& draft) {
  const std::optional<WrittenEvents> events = std::exchange(inherited_events_, std::nullopt);
  if (!events || !has_writer_resigned(*events)) return false;
  const uint32_t sequence = std::max(events->sequence, record_->state().sequence());
  if (get_notice_period_after(draft, sequence).value_or(kNoticePeriod) > kMinInheritedNoticePeriod)
    return false;
  draft.set_fixed_sequence(sequence);
  return true;
}

Future<Status> RoomLog::commit_and_announce(ArenaRecord draft) {
  // Another mixer announces events of `draft` only with positions of its own.
  const auto is_superseded = [&] {
    return owner_ == nullptr || record_->state().sequence() > draft->fixed_sequence();
  };
  int remaining_advance_count = 2;
  int interruption_rewrite_count = 0;
  for (bool has_committed = false;; has_committed = true) {
    if (has_committed) fill_batch(*draft);
    const Result<cluster::Revision> revision = co_await commit_draft(draft, has_committed);
    if (!revision && !has_committed) co_return revision.error();
    if (!revision || is_superseded()) break;
    // Members who heard of this placement would leave the mixer that now serves them.
    if (owner_->drops_successor(draft->state().placement())) break;
    revision_ = *revision;
    stored_position_ = cluster::get_feed_position(draft->state());
    const bool is_creation = !std::exchange(is_established_, true) &&
                             draft->state().sequence() == record_->state().sequence();
    if (is_creation) owner_->on_record_changed({});

    if (apply_late_resignation(*draft)) {
      reschedule_events(draft);
      continue;
    }
    if (const std::optional<Duration> wait = get_time_to_interruption(*draft)) {
      const bool is_misdated = *wait < -kMaxInterruptionDelay ||
                               *wait > commit_estimate_.latency + kMaxInterruptionDelay;
      if (is_misdated && interruption_rewrite_count++ < kMaxInterruptionRewrites) {
        reschedule_events(draft);
        continue;
      }
      if (*wait > Duration()) co_await environment_.scheduler.sleep_for(*wait);
      if (is_superseded()) break;
    }
    if (const std::optional<Duration> notice_period = get_notice_period(*draft)) {
      // After slow commits, writing an earlier position is quicker than waiting for this one.
      // The last latency counts only in part, because it may have been an election's.
      const bool is_far_ahead =
          *notice_period > 1s + std::min(commit_estimate_.latency, kSlowCommitThreshold);
      if (*notice_period < kMinNoticePeriod || (is_far_ahead && remaining_advance_count-- > 0)) {
        reschedule_events(draft);
        continue;
      }
      const bool may_announce = co_await prepare_announcement(*draft, *notice_period);
      if (is_superseded()) break;
      // This mixer may have been paused while it waited.
      if (!may_announce || get_notice_period(*draft).value_or(kNoticePeriod) < kMinNoticePeriod) {
        // The consent would bind a successor to these positions until the rewrite has committed.
        if (may_announce) owner_->withdraw_consent(*draft, *revision);
        reschedule_events(draft);
        continue;
      }
    }
    if (!get_notice_period(*draft) && has_movable_event(*draft)) {
      const bool may_announce = co_await prepare_announcement(*draft, {});
      if (is_superseded()) break;
      if (!may_announce) continue;
    }
    // An inherited position cannot move, but can be too far ahead as well.
    const auto fixed_notice_period = get_notice_period_after(*draft, record_->state().sequence());
    if (!get_notice_period(*draft) && fixed_notice_period &&
        *fixed_notice_period > kMaxNoticePeriod) {
      co_await environment_.scheduler.sleep_for(*fixed_notice_period - kMaxNoticePeriod);
      if (is_superseded()) break;
    }
    if (draft->state().sequence() <= record_->state().sequence()) {
      *record_->mutable_rejected_command_ids() = draft->rejected_command_ids();
      *record_->mutable_rejected_commands() = draft->rejected_commands();
    }
    unannounced_epoch_.reset();
    adopt_record(std::move(draft));
    co_return Status();
  }
  co_return Error{ErrorCode::kUnknownOutcome,
                  "the room's record was written but could not be announced"};
}

}  // namespace cuckoo::mixer
