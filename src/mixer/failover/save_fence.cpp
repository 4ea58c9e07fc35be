// How RoomController keeps a mixer that may have been replaced from saving frames. Its capture
// windows would lack the successor's mutes, removals and joins.
//
// Of a room's three mixers and three stores, saving needs four that know no later event, and an
// event that ends a capture needs three to learn of it. See docs/failover.md.
#include "cluster/keys.h"
#include "mixer/realtime/failover_timing.h"
#include "mixer/room_controller.h"
#include "store/client/placement_map.h"

namespace cuckoo::mixer {
namespace {

constexpr int kStoreQuorum = store::kWriteQuorum;
/// A longer time without a renewal counts as a partition.
constexpr Duration kMaxRenewalGap = 3s;
/// After a partition, the connections to etcd and to other nodes can return this much later than
/// the first ones.
constexpr Duration kReconnectionTime = 3s;
/// A mixer behind the same partition as a silent store counts as lost by then.
constexpr Duration kSequenceReplyTimeout = kOwnershipTimeout + kFrameDuration;
/// Over all rooms of a mixer, for reads that only restore self-renewal.
constexpr Duration kRecordReadInterval = 50ms;
/// A store that restarts or joins the room's group has no vote until it is sent the sequence.
constexpr Duration kSequenceResendInterval = 5s;

template <typename Response>
Future<Result<Response>> call_mixer(MixerContext& context, const pb::MixerEndpoint& endpoint,
                                    const auto& request) {
  const std::string* address = context.directory.find_last_rpc_address(endpoint.node_id());
  if (address == nullptr) {
    return make_ready_future<Result<Response>>(
        Error{ErrorCode::kUnavailable, endpoint.node_id() + " is not registered"});
  }
  return context.environment.transport.call<Response>(*address, request, kSequenceReplyTimeout);
}

/// Fails if `consent` does. An earlier release fails `sequence_reply`, which then reports no event.
SequenceReply convert_to_sequence_reply(Future<Result<pb::Empty>> consent,
                                        SequenceReply sequence_reply) {
  const Result<pb::Empty> response = co_await consent;
  if (!response) co_return response.error();
  const Result<uint32_t> sequence = co_await sequence_reply;
  co_return sequence ? *sequence : 0U;
}

}  // namespace

bool RoomController::may_miss_takeover() const {
  return !context_.directory.is_connected() || snapshot_.count_lost_mixers() > 0;
}

void RoomController::update_save_fence() {
  const Time now = context_.environment.scheduler.now();
  // A standby can lack events when it takes over.
  if ((may_miss_takeover() || !is_primary()) && snapshot_.is_save_lease_self_renewing)
    room_.stop_self_renewal();
  if (!is_primary()) return;
  if (!may_miss_takeover() && snapshot_.is_save_lease_self_renewing) {
    verification_time_ = last_renewal_time_ = now;
    publish_sequence();
    if (now >= sequence_resend_time_ && !log_->get_record().open_takes().empty())
      await_sequences(send_sequence_to_stores(), kStoreQuorum).then([](int) {});
    return;
  }
  if (!may_miss_takeover() && now >= context_.next_record_read_time) {
    context_.next_record_read_time = now + kRecordReadInterval;
    renew_save_lease_from_etcd();
  }
  publish_sequence();
  renew_save_lease();
}

std::vector<SequenceReply> RoomController::send_sequence_to_stores() {
  const Time now = context_.environment.scheduler.now();
  sequence_resend_time_ = now + kSequenceResendInterval;
  const Duration verification_age =
      verification_time_ == Time::min() ? Duration::max() : now - verification_time_;
  return context_.take_writer.exchange_room_sequence(get_state().room_id(), get_state().sequence(),
                                                     verification_age, kSequenceReplyTimeout);
}

SequenceReply RoomController::read_mixer_sequence(const pb::MixerEndpoint& endpoint) {
  pb::RoomClockRequest request;
  request.set_room_id(get_state().room_id());
  return store::extract_sequence(call_mixer<pb::RoomClock>(context_, endpoint, request));
}

SequenceReply RoomController::read_standby_sequence() {
  const auto self = shared_from_this();
  std::vector<SequenceReply> replies;
  for (const pb::MixerEndpoint& endpoint : get_state().placement().mixers()) {
    if (endpoint.id() != get_own_id()) replies.push_back(read_mixer_sequence(endpoint));
  }
  const int reply_count = co_await await_sequences(std::move(replies), 1);
  if (reply_count == 0) co_return Error{ErrorCode::kUnavailable, "no standby answers"};
  co_return reported_sequence_;
}

Future<bool> RoomController::check_standby_accepts_epoch() {
  pb::ConsentRequest request;
  request.set_room_id(get_state().room_id());
  request.set_epoch(epoch_);
  std::vector<SequenceReply> replies;
  for (const pb::MixerEndpoint& endpoint : get_state().placement().mixers()) {
    if (endpoint.id() == get_own_id()) continue;
    replies.push_back(convert_to_sequence_reply(call_mixer<pb::Empty>(context_, endpoint, request),
                                                read_mixer_sequence(endpoint)));
  }
  const int reply_count = co_await await_sequences(std::move(replies), 1);
  co_return reply_count > 0;
}

Detached RoomController::confirm_mixer_dropped(const pb::MixerEndpoint& endpoint) {
  if (unfenced_mixer_count_ == 0) co_return;
  const auto self = shared_from_this();
  const uint32_t sequence = get_state().sequence();
  const Result<uint32_t> reply = co_await read_mixer_sequence(endpoint);
  if (reply.has_error(ErrorCode::kNotFound) && sequence == get_state().sequence() &&
      unfenced_mixer_count_ > 0) {
    --unfenced_mixer_count_;
    confirmed_drop_sequence_ = sequence;
  }
}

void RoomController::sync_confirmed_drop() {
  if (is_removed_ || !is_primary() ||
      std::exchange(confirmed_drop_sequence_, std::nullopt) != get_state().sequence())
    return;
  for (const pb::MixerEndpoint& endpoint : get_state().placement().mixers())
    standby_sync_->send_sync(endpoint, make_sync_request());
}

Future<int> RoomController::await_sequences(std::vector<SequenceReply> replies, int quorum_size) {
  return count_replies(std::move(replies), quorum_size,
                       [weak_room = weak_from_this()](uint32_t sequence) {
                         if (const auto room = weak_room.lock())
                           room->reported_sequence_ = std::max(room->reported_sequence_, sequence);
                       });
}

void RoomController::publish_sequence() {
  const uint32_t sequence = get_state().sequence();
  if (sequence == published_sequence_ || log_->get_record().open_takes().empty()) return;
  await_sequences(send_sequence_to_stores(), kStoreQuorum)
      .then([weak_room = weak_from_this(), sequence](int store_count) {
        const auto room = weak_room.lock();
        if (!room || sequence != room->get_state().sequence()) return;
        if (store_count < kStoreQuorum) return room->sync_confirmed_drop();
        room->published_sequence_ = sequence;
        room->unfenced_mixer_count_ = 0;
      });
}

Detached RoomController::renew_save_lease() {
  const Time check_time = context_.environment.scheduler.now();
  if (log_->get_record().open_takes().empty()) {
    last_renewal_time_ = check_time;
    co_return;
  }
  const auto self = shared_from_this();
  std::vector<SequenceReply> replies = send_sequence_to_stores();
  const int standby_count = get_state().placement().mixers_size() - 1;
  int quorum_size = kStoreQuorum;
  if (context_.peers.has_peer_without_save_lease()) {
    // Such a successor tells the stores nothing, so only a standby rules it out. Heartbeats are
    // per peer, and do not show that the standby still follows this mixer in this room.
    const protocol::Epoch epoch = epoch_;
    // A mixer that applied events during a cut accepts the higher epoch of an unclaimed takeover.
    const bool may_lack_events =
        epoch == unconfirmed_epoch_ && epoch != get_state().placement().epoch();
    bool is_confirmed =
        !may_lack_events && !has_lost_all_standbys() && !context_.peers.is_isolated();
    if (is_confirmed && standby_count > 0) is_confirmed = co_await check_standby_accepts_epoch();
    if (!is_confirmed) {
      unconfirmed_epoch_ = std::max(unconfirmed_epoch_, epoch);
      replies.clear();
    }
  } else if (standby_count > 0) {
    // The standbys have one vote together, because a new placement informs only two stores.
    replies.push_back(read_standby_sequence());
    ++quorum_size;
  }
  const int reply_count = co_await await_sequences(std::move(replies), quorum_size);
  if (is_removed_) co_return;
  if (reply_count == quorum_size && reported_sequence_ <= get_state().sequence()) {
    if (check_time - last_renewal_time_ > kMaxRenewalGap)
      reconnection_end_time_ = check_time + kReconnectionTime;
    last_renewal_time_ = std::max(last_renewal_time_, check_time);
    verification_time_ = std::max(verification_time_, check_time);
    if (check_time >= reconnection_end_time_) co_return room_.renew_save_lease(check_time);
  }
  if (context_.directory.is_connected() && context_.take_writer.is_writable(get_state().room_id()))
    renew_save_lease_from_etcd();
}

Detached RoomController::renew_save_lease_from_etcd() {
  if (std::exchange(is_reading_record_for_lease_, true)) co_return;
  const auto self = shared_from_this();
  const Time check_time = context_.environment.scheduler.now();
  const bool could_miss_takeover = may_miss_takeover();
  const auto entry = co_await context_.environment.key_value_store.get(
      cluster::get_room_key(get_state().room_id()));
  is_reading_record_for_lease_ = false;
  pb::RoomRecord stored;
  if (is_removed_ || !entry || !stored.ParseFromString(entry->value)) co_return;
  // Later events of this mixer's own epoch are those that it is about to announce.
  const bool is_own =
      stored.state().placement().epoch() == epoch_ && get_state().placement().epoch() == epoch_;
  if (entry->revision == 0 || (!is_own && stored.state().sequence() > get_state().sequence())) {
    check_replacement();
    co_return;
  }
  last_renewal_time_ = std::max(last_renewal_time_, check_time);
  verification_time_ = std::max(verification_time_, check_time);
  reconnection_end_time_ = Time::min();
  room_.renew_save_lease(check_time);
  if (!could_miss_takeover && !may_miss_takeover()) room_.start_self_renewal(check_time);
}

Future<Status> RoomController::check_capture_can_end(std::string user_id) {
  if (!is_primary()) co_return Status();
  const auto self = shared_from_this();
  const int store_count = co_await await_sequences(send_sequence_to_stores(), kStoreQuorum);
  if (store_count == kStoreQuorum || is_removed_) co_return Status();
  co_await refresh_snapshot();
  if (unfenced_mixer_count_ + snapshot_.count_lost_mixers() <= store_count) co_return Status();
  // This singer hears of the event, and stops capturing.
  const pb::Member* member = protocol::find_member(get_state(), user_id);
  if (member != nullptr && snapshot_.seats.at(member->seat_index()).has_recent_packet())
    co_return Status();
  co_return Error{ErrorCode::kUnavailable,
                  "the singer is unreachable, and so are enough of the room's mixers and stores to "
                  "go on saving that singer"};
}

}  // namespace cuckoo::mixer
