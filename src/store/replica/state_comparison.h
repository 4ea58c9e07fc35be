#pragma once

#include "store/replica/replica.h"

namespace cuckoo::store {

/// Serves the requests of a peer's StateComparison.
class ComparisonService {
 public:
  explicit ComparisonService(Replica& replica);

 private:
  Future<Result<pb::ListUnsealedResponse>> list_unsealed_takes(pb::ListUnsealedRequest request);
  Future<Result<pb::ListDigestsResponse>> list_range_digests(pb::ListDigestsRequest request);
  Future<Result<pb::ScanStatesResponse>> scan_states(pb::ScanStatesRequest request);

  Replica& replica_;
};

/// Copies what one incarnation of a peer knows of some groups' takes, in a time that follows the
/// number of takes that differ. Every call fails if the peer has another incarnation.
class StateComparison {
 public:
  StateComparison(Replica& replica, std::string address, uint64_t incarnation)
      : replica_(replica), address_(std::move(address)), incarnation_(incarnation) {}

  /// Merges every state that the peer accepted before the call, under a map of up to `map_version`.
  /// Returns the takes that have blobs outside a manifest.
  Future<Result<std::vector<TakeId>>> copy_states(GroupSet groups, uint64_t map_version);
  /// Succeeds if the peer still has its incarnation, and so its disk.
  Future<Status> check_peer();
  [[nodiscard]] uint64_t get_copied_state_count() const { return copied_state_count_; }

 private:
  using Prefixes = std::vector<std::string>;

  template <typename Response, typename Request>
  Future<Result<Response>> call_peer(Request request);
  Future<Status> list_unsealed_takes(pb::ListUnsealedRequest request,
                                     std::vector<TakeId>& take_ids);
  /// Copies the states of `groups` in those parts of the ranges whose digests differ.
  Future<Status> compare_ranges(GroupSet groups, Prefixes prefixes);
  Future<Status> copy_ranges(Prefixes prefixes);

  Replica& replica_;
  std::string address_;
  uint64_t incarnation_;
  uint64_t copied_state_count_ = 0;
};

/// Applies `states` in one write job.
Future<Status> merge_state_page(Replica& replica,
                                const google::protobuf::RepeatedPtrField<pb::TakeState>& states);

}  // namespace cuckoo::store
