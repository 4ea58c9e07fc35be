#include "mixer/commands/room_log.h"

#include "mixer/commands/command_rules.h"
#include "mixer/commands/record_erasure.h"

namespace cuckoo::mixer {
namespace {

/// Below kMinNoticePeriod by more than a step of the room clock at a change of primary.
constexpr Duration kExpiredNoticePeriod = 350ms;
/// A timer that is later than this shows that the thread is short of CPU. The mix thread takes a
/// pending position for overdue at about the same time.
constexpr Duration kMaxTimerLateness = 90ms;
/// An inherited position that is this far ahead is not worth another commit.
constexpr Duration kMinInheritedNoticePeriod = 200ms;
/// A mute or removal is announced at most this long after its tick. The rest of the capture skew is
/// for the singer's round trip.
constexpr Duration kMaxInterruptionDelay = 100ms;
/// Bounds the delay of a mute while the commit latency varies.
constexpr int kMaxInterruptionRewrites = 2;
constexpr size_t kMaxBatchSize = 8;
/// When a claim starts to look for a write of its predecessor, if one is likely or not.
constexpr Duration kLikelyConflictPollDelay = 25ms;
constexpr Duration kConflictPollDelay = 150ms;
/// Time for coordinators to send a successor the requests that were waiting for its takeover.
constexpr Duration kClaimBatchDelay = 5ms;
constexpr Duration kSuccessorClaimDelay = 250ms;
constexpr Duration kReloadInterval = 150ms;

}  // namespace

RoomLog::RoomLog(Environment environment, Owner& owner, ArenaRecord record,
                 CommitEstimate& commit_estimate, WritePacer& write_pacer)
    : environment_(environment),
      owner_(&owner),
      write_pacer_(write_pacer),
      record_(std::move(record)),
      stored_record_(record_->state().room_id()),
      event_scheduler_(
          environment.scheduler, record_, [this] { return owner_->get_room_time(); },
          commit_estimate) {}

Future<Status> RoomLog::establish_record(cluster::Revision revision,
                                         cluster::Transaction attachment) {
  const auto self = shared_from_this();
  stored_record_.attach_transaction(std::move(attachment));
  is_established_ = false;
  is_writing_ = true;
  stored_record_.record_revision(revision, record_->state());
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
  if (queue_.try_add_request(
          {std::move(proposal), command_id, is_from_member, cancels_join, promise}))
    run_writer();
  return promise.get_future();
}

void RoomLog::reclaim_record() {
  is_reload_due_ = true;
  run_writer();
}

void RoomLog::adopt_record(ArenaRecord record) {
  if (owner_ == nullptr || record->state().sequence() <= record_->state().sequence()) return;
  const ArenaRecord previous = std::exchange(record_, std::move(record));
  owner_->on_record_changed(previous->state().placement());
}

void RoomLog::close() {
  owner_ = nullptr;
  queue_.fail_waiting_requests(make_not_primary_error());
}

Future<Status> RoomLog::delete_record(cluster::SharedLease& shared_lease) {
  const auto self = shared_from_this();
  const Result<cluster::LeaseId> lease_id = co_await shared_lease.get_lease();
  if (!lease_id) co_return lease_id.error();
  if (!is_primary() || !stored_record_.get_revision() || is_writing_ ||
      std::exchange(is_deleting_, true))
    co_return make_not_primary_error();
  const cluster::Transaction transaction =
      stored_record_.make_deletion(*record_, *lease_id, environment_.scheduler.get_wall_time());
  const auto result = co_await environment_.key_value_store.commit(transaction);
  is_deleting_ = false;
  if (result) co_return Status();
  if (result.has_error(ErrorCode::kNotFound)) shared_lease.invalidate_lease(*lease_id);
  reclaim_record();
  co_return result.error();
}

void RoomLog::append_claim(pb::RoomRecord& draft) {
  if (draft.state().placement().epoch() == owner_->get_primary_epoch()) return;
  pb::RoomEvent event = make_mixer_event(pb::COMMAND_PLACE);
  *event.mutable_placement() = owner_->plan_claim(draft.state());
  event_scheduler_.append_to_draft(draft, event);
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
  if (!can_replay || !event_scheduler_.has_movable_event(stored)) return make_ready_future(false);
  inherited_events_ = {stored.state().placement().epoch(), stored.fixed_sequence(),
                       find_tick_after(stored, stored.fixed_sequence()).value_or(UINT32_MAX)};
  if (ledger_.has_writer_resigned(*inherited_events_)) return make_ready_future(true);
  if (ledger_.has_consented(revision)) return make_ready_future(false);
  const uint32_t own_id = protocol::get_primary_id(*owner_->get_primary_epoch());
  const bool was_asked = !was_dropped(stored) && owner_->is_listed(record_->state().placement()) &&
                         std::ranges::count(stored.unasked_mixer_ids(), own_id) == 0;
  return was_asked ? make_ready_future(true)
                   : owner_->get_standbys().request_veto(stored, revision);
}

Detached RoomLog::run_writer() {
  if (std::exchange(is_writing_, true)) co_return;
  write_start_time_ = environment_.scheduler.now();
  const auto self = shared_from_this();
  while (is_primary()) {
    if (stored_record_.get_revision() && is_claimed() && !is_reload_due_) {
      if (!queue_.has_waiting_request()) break;
      Future<> turn = write_pacer_.wait_for_turn(record_->state().take_number() != 0);
      co_await turn;
      if (!is_primary() || !is_claimed()) continue;
      Future<> write = write_batch(ArenaRecord(*record_), false);
      co_await write;
      continue;
    }
    if (!is_claimed()) co_await environment_.scheduler.sleep_for(kClaimBatchDelay);
    is_reload_due_ = false;
    Result<ArenaRecord> draft = co_await load_draft();
    if (draft) {
      // Writing, even without a change, fences an earlier write whose outcome is unknown.
      Future<> write = write_batch(std::move(*draft), true);
      co_await write;
    } else {
      stored_record_.forget_revision();
      queue_.fail_waiting_requests({ErrorCode::kUnavailable, draft.error().message});
      co_await environment_.scheduler.sleep_for(kReloadInterval);
    }
  }
  is_writing_ = false;
  if (owner_ != nullptr && !is_primary() && unannounced_epoch_)
    owner_->get_standbys().send_resignation(*std::exchange(unannounced_epoch_, std::nullopt));
  queue_.fail_waiting_requests(make_not_primary_error());
}

Future<Result<ArenaRecord>> RoomLog::load_draft() {
  const uint32_t committed_sequence = record_->state().sequence();
  const auto entry = co_await environment_.key_value_store.get(stored_record_.get_key());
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
  stored_record_.record_revision(entry->revision, stored->state());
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
      event_scheduler_.inherit_commit_latency(*stored);
    }
    event_scheduler_.reschedule_events(stored);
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
  while (queue_.has_waiting_request() &&
         draft.state().sequence() < announced_sequence + kMaxBatchSize) {
    if (pb::RoomEvent* event =
            queue_.decide_next_request(draft, get_tick_at(owner_->get_room_time())))
      event_scheduler_.append_to_draft(draft, *event);
  }
}

Future<> RoomLog::write_batch(ArenaRecord draft, bool must_write) {
  const bool is_claim = !is_claimed();
  append_claim(*draft);
  fill_batch(*draft);
  // The write also keeps an already replaced primary from rejecting on stale state.
  must_write |= queue_.has_rejection_in_batch();
  Status status;
  if (must_write || draft->state().sequence() != record_->state().sequence()) {
    status = co_await commit_and_announce(std::move(draft));
  }
  if (status.has_error(ErrorCode::kConflict)) {
    queue_.requeue_batch(is_claim);
  } else {
    queue_.finish_batch(status, record_);
  }
  co_return Unit();
}

Future<bool> RoomLog::prepare_announcement(const pb::RoomRecord& draft, Duration notice_period) {
  Scheduler& scheduler = environment_.scheduler;
  const Time announcement_time = scheduler.now() + notice_period - kMaxNoticePeriod;
  const Time request_time = announcement_time - event_scheduler_.get_consent_allowance();
  if (request_time > scheduler.now()) co_await scheduler.sleep_for(request_time - scheduler.now());
  if (owner_ == nullptr) co_return false;
  const Time start_time = scheduler.now();
  auto consent = owner_->get_standbys().request_consent(draft, *stored_record_.get_revision());
  const bool has_consent = co_await consent;
  if (!has_consent) co_return false;
  event_scheduler_.record_consent(start_time);
  if (announcement_time > scheduler.now())
    co_await scheduler.sleep_for(announcement_time - scheduler.now());
  co_return true;
}

Future<> RoomLog::choose_unasked_standbys(ArenaRecord& draft, bool is_rewrite) {
  // An unreachable standby is found now, and not after one more slow commit.
  co_await owner_->get_standbys().probe_standbys(draft->state());
  // A successor's claim must come first, or it inherits positions that it cannot move.
  const bool may_be_replaced =
      owner_ != nullptr && is_claimed() && owner_->get_standbys().may_be_replaced();
  if (may_be_replaced) co_await environment_.scheduler.sleep_for(kSuccessorClaimDelay);
  if (owner_ == nullptr) co_return Unit();
  // These waits must not shorten the notice period.
  event_scheduler_.reschedule_events(draft);
  draft->clear_unasked_mixer_ids();
  // An election may hold this write and that claim alike.
  if (may_be_replaced && !is_rewrite) co_return Unit();
  for (const pb::MixerEndpoint& endpoint : draft->state().placement().mixers()) {
    if (owner_->get_standbys().is_unreachable(endpoint))
      draft->add_unasked_mixer_ids(endpoint.id());
  }
  co_return Unit();
}

Future<Result<cluster::Revision>> RoomLog::commit_draft(ArenaRecord& draft, bool is_rewrite) {
  const bool has_new_positions = event_scheduler_.has_movable_event(*draft);
  draft->clear_unasked_mixer_ids();
  // An unasked standby cannot move a position that commits late. So a write names one only if a
  // commit has just shown the latency, or if a second commit would be slow.
  if (has_new_positions &&
      (is_rewrite || event_scheduler_.get_commit_latency() > kSlowCommitThreshold))
    co_await choose_unasked_standbys(draft, is_rewrite);
  if (!is_primary()) co_return make_not_primary_error();
  draft->set_fixed_sequence(std::max(draft->fixed_sequence(), record_->state().sequence()));
  draft->set_commit_latency_ms(event_scheduler_.get_commit_latency() / 1ms);
  unannounced_epoch_ = draft->state().placement().epoch();
  if (const std::optional<Tick> tick = find_tick_after(*draft, draft->fixed_sequence()))
    report_position_expiry({*unannounced_epoch_, draft->fixed_sequence(), *tick});
  RecordWrite write = stored_record_.prepare_write(*draft, environment_.scheduler.get_wall_time());
  write.may_resend = [log = weak_from_this()] {
    const auto self = log.lock();
    return self && self->is_primary();
  };
  if (event_scheduler_.is_estimate_recent())
    write.resend_delay = event_scheduler_.get_commit_latency() * 5 / 4;
  // A predecessor that left positions unannounced was probably writing new ones.
  if (!is_claimed())
    write.conflict_poll_delay = has_new_positions ? kLikelyConflictPollDelay : kConflictPollDelay;
  const Time start_time = environment_.scheduler.now();
  auto commit = commit_record(environment_, std::move(write));
  const CommitOutcome outcome = co_await commit;
  event_scheduler_.record_commit(start_time, outcome);
  co_return outcome.revision;
}

Detached RoomLog::report_position_expiry(WrittenEvents events) {
  const std::weak_ptr<RoomLog> log = weak_from_this();
  const RoomTime expiry_time = get_tick_start(events.tick) - kExpiredNoticePeriod;
  Scheduler& scheduler = environment_.scheduler;
  const auto is_settled = [&] {
    return log.expired() || owner_ == nullptr || record_->state().sequence() > events.sequence;
  };
  pending_positions_.push_back(events);
  publish_pending_position();
  Time due_time;
  do {
    due_time = scheduler.now() + std::max(expiry_time - owner_->get_room_time(), Duration(1ms));
    co_await scheduler.sleep_for(due_time - scheduler.now());
    if (is_settled()) co_return;
  } while (owner_->get_room_time() < expiry_time);
  owner_->get_standbys().send_position_expiry(events.epoch, events.tick);
  // A starved mixer can have its room placed again, by a mixer that has not had that report.
  while (scheduler.now() - due_time > kMaxTimerLateness) {
    due_time = scheduler.now() + kFrameDuration;
    co_await scheduler.sleep_for(kFrameDuration);
    if (is_settled()) co_return;
  }
  std::erase(pending_positions_, events);
  publish_pending_position();
}

void RoomLog::publish_pending_position() {
  std::erase_if(pending_positions_, [this](const WrittenEvents& events) {
    return events.sequence < record_->state().sequence();
  });
  const auto first = std::ranges::min_element(pending_positions_, {}, &WrittenEvents::tick);
  if (first == pending_positions_.end()) return owner_->on_pending_position_changed(0, UINT32_MAX);
  owner_->on_pending_position_changed(first->sequence, first->tick);
}

bool RoomLog::apply_late_resignation(pb::RoomRecord& draft) {
  const std::optional<WrittenEvents> events = std::exchange(inherited_events_, std::nullopt);
  if (!events || !ledger_.has_writer_resigned(*events)) return false;
  const uint32_t sequence = std::max(events->sequence, record_->state().sequence());
  if (event_scheduler_.get_notice_period_after(draft, sequence).value_or(kNoticePeriod) >
      kMinInheritedNoticePeriod)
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
    stored_record_.record_revision(*revision, draft->state());
    const bool is_creation = !std::exchange(is_established_, true) &&
                             draft->state().sequence() == record_->state().sequence();
    if (is_creation) owner_->on_record_changed({});

    if (apply_late_resignation(*draft)) {
      event_scheduler_.reschedule_events(draft);
      continue;
    }
    if (const std::optional<Duration> wait = event_scheduler_.get_time_to_interruption(*draft)) {
      const bool is_misdated =
          *wait < -kMaxInterruptionDelay ||
          *wait > event_scheduler_.get_commit_latency() + kMaxInterruptionDelay;
      if (is_misdated && interruption_rewrite_count++ < kMaxInterruptionRewrites) {
        event_scheduler_.reschedule_events(draft);
        continue;
      }
      if (*wait > Duration()) co_await environment_.scheduler.sleep_for(*wait);
      if (is_superseded()) break;
    }
    if (const std::optional<Duration> notice_period = event_scheduler_.get_notice_period(*draft)) {
      // After slow commits, writing an earlier position is quicker than waiting for this one.
      // The last latency counts only in part, because it may have been an election's.
      const bool is_far_ahead =
          *notice_period >
          1s + std::min(event_scheduler_.get_commit_latency(), kSlowCommitThreshold) +
              event_scheduler_.get_consent_allowance();
      if (*notice_period < kMinNoticePeriod || (is_far_ahead && remaining_advance_count-- > 0)) {
        event_scheduler_.reschedule_events(draft);
        continue;
      }
      const bool may_announce = co_await prepare_announcement(*draft, *notice_period);
      if (is_superseded()) break;
      // This mixer may have been paused while it waited.
      if (!may_announce ||
          event_scheduler_.get_notice_period(*draft).value_or(kNoticePeriod) < kMinNoticePeriod ||
          !owner_->try_begin_announcement(
              draft->state().sequence(),
              find_tick_after(*draft, draft->fixed_sequence()).value_or(UINT32_MAX))) {
        // The consent would bind a successor to these positions until the rewrite has committed.
        if (may_announce) owner_->get_standbys().withdraw_consent(*draft, *revision);
        event_scheduler_.reschedule_events(draft);
        continue;
      }
    }
    if (!event_scheduler_.get_notice_period(*draft) && event_scheduler_.has_movable_event(*draft)) {
      const bool may_announce = co_await prepare_announcement(*draft, {});
      if (is_superseded()) break;
      if (!may_announce) continue;
    }
    // An inherited position cannot move, but can be too far ahead as well.
    const auto fixed_notice_period =
        event_scheduler_.get_notice_period_after(*draft, record_->state().sequence());
    if (!event_scheduler_.get_notice_period(*draft) && fixed_notice_period &&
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
