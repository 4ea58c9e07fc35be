#pragma once

#include "store/client/quorum.h"
#include "store/client/store_transport.h"
#include "store/client/take_state.h"

namespace cuckoo::store {

/// How many takes one call of StoreClient handles at once.
inline constexpr size_t kTakeConcurrency = 16;

struct TakeIdPage {
  std::vector<TakeId> take_ids;
  std::vector<std::string> sort_keys;
  std::string last_sort_key;  ///< Empty on the last page.
  /// A store that has answered knows of a moved take, which need not match the request.
  bool has_moved_takes = false;
  /// A store that has answered knows of an accepted loss whose former disks can return.
  bool has_unretired_loss = false;
  /// The same for any accepted loss.
  bool has_accepted_loss = false;
  /// As in QuorumState.
  size_t registration_count = 0;
};

struct QuorumState {
  pb::TakeState state;
  /// The take's holders, starting with those that answered fastest.
  std::vector<std::string> addresses;
  /// Two holders have the revision, erasures and deletion of `state`.
  bool is_confirmed = false;
  /// A replica stores the take as open. An unknown take has an open `state` too.
  bool has_open_replica = false;
  /// How many of the current replicas that have answered have registered the room. From
  /// kWriteQuorum on, the answers together have all that the stores have ever acknowledged of it.
  size_t registration_count = 0;
};

/// A change that reached one replica spreads to the others.
inline Error to_unknown_outcome(const Error& error) {
  return {ErrorCode::kUnknownOutcome, error.message};
}

/// Returns the first `limit` of `sort_keys`, each of which ends with a take id.
TakeIdPage make_take_id_page(const std::set<std::string>& sort_keys, size_t limit);

/// Reads, writes and lists take states on quorums of their replicas.
class TakeCatalog {
 public:
  explicit TakeCatalog(Environment environment)
      : transport_(environment),
        environment_(transport_.get_environment()),
        placement_(environment_) {}

  /// With `awaits_registrations`, this and the other reads wait until two replicas that have
  /// registered the room have answered, or all have.
  Future<Result<QuorumState>> read_state(TakeId take_id, bool awaits_registrations = false);
  /// Like read_state() and confirm_state(). The result also has the removals that a replica applies
  /// when it gets the state, because of an erasure record.
  Future<Result<QuorumState>> read_confirmed_state(TakeId take_id,
                                                   bool awaits_registrations = false);
  /// Sends `request` with the state of `current` to its holders in turn, until one serves it.
  template <typename Response, typename Request>
  Future<Result<Response>> read_from_replica(QuorumState current, Request request) {
    if (!is_readable(current.state)) co_return make_unreadable_take_error(current.state);
    *request.mutable_state() = current.state;
    Error error;
    for (const std::string& address : current.addresses) {
      Result<Response> response =
          co_await environment_.transport.call<Response>(address, request, kStoreCallTimeout);
      if (response || response.has_error(ErrorCode::kNotFound)) co_return response;
      if (error.code != ErrorCode::kDataLoss) error = response.error();
    }
    if (error.code != ErrorCode::kDataLoss) error.code = ErrorCode::kUnavailable;
    co_return error;
  }
  /// Succeeds once two replicas have merged `state`.
  Future<Status> write_state(const pb::TakeState& state);
  /// Makes sure that no later read misses the revision, erasures or deletion of `current`.
  Future<Status> confirm_state(const QuorumState& current);
  /// Like write_state(), for all of `request`'s chunks, which are of one take. Fails with
  /// kRateLimited if they exceed the member's quota.
  Future<Status> append_chunks(pb::AppendRequest request);
  Future<Result<TakeIdPage>> list_take_ids(pb::ListTakesRequest request,
                                           bool awaits_registrations = false);
  /// Declares that the callers of list_take_ids() also consult the archive.
  void enable_archive() { has_archive_ = true; }

  /// Its transport accepts the stores' addresses.
  [[nodiscard]] const Environment& get_environment() const { return environment_; }
  /// Not null once a call has succeeded.
  [[nodiscard]] const MapPointer& get_map() const { return placement_.get_map(); }

 private:
  /// Returns the first success of `attempt`. After a timeout, repeats it only under a new map.
  template <typename T>
  Future<Result<T>> retry_quorum_call(std::function<Future<Result<T>>(QuorumCaller)> attempt);

  StoreTransport transport_;
  Environment environment_;
  PlacementCache placement_;
  bool has_archive_ = false;
};

}  // namespace cuckoo::store
