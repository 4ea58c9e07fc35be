#pragma once

#include "store/client/quorum.h"
#include "store/client/store_transport.h"
#include "store/client/take_state.h"

namespace cuckoo::store {

/// How many takes one call of StoreClient handles at once.
inline constexpr size_t kTakeConcurrency = 16;

struct TakeIdPage {
  std::vector<TakeId> take_ids;
  std::string last_sort_key;  ///< Empty on the last page.
};

struct QuorumState {
  pb::TakeState state;
  /// The take's holders, starting with those that answered fastest.
  std::vector<std::string> addresses;
  /// Two holders have the revision, erasures and deletion of `state`.
  bool is_confirmed = false;
  /// A replica stores the take as open. An unknown take has an open `state` too.
  bool has_open_replica = false;
};

/// A change that reached one replica spreads to the others.
inline Error to_unknown_outcome(const Error& error) {
  return {ErrorCode::kUnknownOutcome, error.message};
}

/// Reads, writes and lists take states on quorums of their replicas.
class TakeCatalog {
 public:
  explicit TakeCatalog(Environment environment)
      : transport_(environment),
        environment_(transport_.get_environment()),
        placement_(environment_) {}

  Future<Result<QuorumState>> read_state(TakeId take_id);
  /// Succeeds once two replicas have merged `state`.
  Future<Status> write_state(const pb::TakeState& state);
  /// Makes sure that no later read misses the revision, erasures or deletion of `current`.
  Future<Status> confirm_state(const QuorumState& current);
  /// Like write_state(), for all of `request`'s chunks, which are of one take. Fails with
  /// kRateLimited if they exceed the member's quota.
  Future<Status> append_chunks(pb::AppendRequest request);
  Future<Result<TakeIdPage>> list_take_ids(const pb::ListTakesRequest& request);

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
};

}  // namespace cuckoo::store
