#pragma once

#include "store/client/mark_copies.h"
#include "store/client/quorum.h"

namespace cuckoo::store {

/// Twice the interval at which a store syncs.
inline constexpr Duration kThirdReplicaTimeout = 100ms;

/// The prefix in etcd of the write marks that other nodes have recorded for a store.
std::string get_write_mark_prefix(const std::string& node_id);
cluster::Transaction::Put make_write_mark_put(const std::string& node_id,
                                              const pb::WriteMark& mark);

/// The replicas that have acknowledged a write so far. If only two have it, and one of them is
/// rolled back while the other is down, nothing but its write mark reveals that.
class WriteReceipt {
 public:
  struct Acknowledgement {
    pb::PlacedStore store;
    pb::WriteMark mark;
  };
  using Pointer = std::shared_ptr<WriteReceipt>;

  /// Both futures resolve once every call has ended.
  WriteReceipt(RoomId room_id, Future<> third_answer, Future<> last_answer)
      : room_id_(room_id),
        third_answer_(std::move(third_answer)),
        last_answer_(std::move(last_answer)) {}

  /// Sends `request` to the room's replicas, and succeeds once two responses `is_acknowledgement`.
  template <typename Response, typename Request, typename Predicate>
  static Future<Result<Pointer>> write_to_replicas(const QuorumCaller& caller, RoomId room_id,
                                                   const Request& request,
                                                   Predicate is_acknowledgement) {
    // The receipt must not own these: a coroutine that awaits them and owns it would never be
    // freed.
    const Promise<> third_answer;
    const Promise<> last_answer;
    const auto receipt = std::make_shared<WriteReceipt>(room_id, third_answer.get_future(),
                                                        last_answer.get_future());
    const Promise<Result<Pointer>> quorum;
    const auto add_answer = [=](const pb::PlacementMap& map, const Answers<Response>& answers) {
      const auto& [index, response] = answers.back();
      if (is_acknowledgement(response))
        receipt->add_acknowledgement({map.stores(index), response.write_mark()});
      if (receipt->acknowledgements_.size() == kWriteQuorum) quorum.resolve(receipt);
      return receipt->has_all_replicas();
    };
    caller
        .call_stores<Response>(get_replicas(get_group(caller.get_map(), room_id)), request,
                               add_answer)
        .then([=](const Result<Answers<Response>>& answers) {
          if (!answers) quorum.resolve(answers.error());
          third_answer.resolve({});
          last_answer.resolve({});
        });
    return quorum.get_future();
  }

  static Future<Result<Pointer>> write_state(const QuorumCaller& caller,
                                             const pb::TakeState& state);

  void add_acknowledgement(Acknowledgement acknowledgement) {
    acknowledgements_.push_back(std::move(acknowledgement));
  }
  [[nodiscard]] bool has_all_replicas() const { return acknowledgements_.size() >= kReplicaCount; }
  [[nodiscard]] const std::vector<Acknowledgement>& get_acknowledgements() const {
    return acknowledgements_;
  }
  [[nodiscard]] Future<> wait_for_last_answer() const { return last_answer_; }
  /// The same, but only for as long as a healthy replica needs.
  [[nodiscard]] Future<> wait_for_third_replica(Scheduler& scheduler) const;
  /// Records the marks in etcd. Empty if has_all_replicas().
  [[nodiscard]] std::vector<cluster::Transaction::Put> list_mark_puts() const;
  /// Does nothing if has_all_replicas().
  Future<> copy_marks_to_keepers(MarkCopier& copier) const;

 private:
  RoomId room_id_;
  std::vector<Acknowledgement> acknowledgements_;
  Future<> third_answer_;
  Future<> last_answer_;
};

}  // namespace cuckoo::store
