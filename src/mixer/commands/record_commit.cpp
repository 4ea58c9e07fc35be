#include "mixer/commands/record_commit.h"

#include <algorithm>

namespace cuckoo::mixer {
namespace {

constexpr Duration kMinPollInterval = 25ms;
/// With a tick, this must fit in the 170 ms by which a notice period may fall short.
constexpr Duration kMaxPollInterval = 120ms;
constexpr Duration kOutcomeTimeout = 5s;

class RecordCommit : public std::enable_shared_from_this<RecordCommit> {
 public:
  RecordCommit(Environment environment, RecordWrite write)
      : environment_(environment), write_(std::move(write)) {}

  Future<CommitOutcome> start_commit() {
    send_write();
    if (write_.conflict_poll_delay) poll_record(*write_.conflict_poll_delay);
    return outcome_.get_future();
  }

 private:
  [[nodiscard]] Duration get_age() const { return environment_.scheduler.now() - start_time_; }
  [[nodiscard]] bool is_resolved() const { return outcome_.get_future().is_ready(); }

  Detached send_write() {
    const auto self = shared_from_this();
    cluster::Transaction transaction = write_.attachment;
    transaction.conditions.push_back({write_.key, write_.expected_revision});
    transaction.puts.push_back({write_.key, write_.value});
    const Duration send_age = get_age();
    is_write_pending_ = true;
    Result<cluster::Revision> revision = co_await environment_.key_value_store.commit(transaction);
    is_write_pending_ = false;
    has_timed_out_ |= revision.has_error(ErrorCode::kUnknownOutcome);
    // After a timeout, a conflict may be with the earlier copy.
    if (revision || !has_timed_out_) {
      outcome_.resolve({std::move(revision), get_age() - send_age});
    } else {
      poll_record({});
    }
  }

  Detached poll_record(Duration delay) {
    if (std::exchange(is_polling_, true)) co_return;
    const auto self = shared_from_this();
    for (;; delay = std::clamp(get_age() / 10, kMinPollInterval, kMaxPollInterval)) {
      co_await environment_.scheduler.sleep_for(delay);
      if (is_resolved()) co_return;
      const auto entry = co_await environment_.key_value_store.get(write_.key);
      if (is_resolved()) co_return;
      check_stored_entry(entry);
    }
  }

  void check_stored_entry(const Result<cluster::KeyValue>& entry) {
    if (entry && entry->revision != write_.expected_revision) {
      if (entry->value == write_.value) return outcome_.resolve({entry->revision, get_age()});
      return fail_commit(
          {write_.conflict_poll_delay ? ErrorCode::kConflict : ErrorCode::kUnknownOutcome,
           "another mixer has written the room's record"});
    }
    if (!has_timed_out_ || get_age() < write_.resend_delay) return;
    if (!entry || get_age() > kOutcomeTimeout || !write_.may_resend())
      return fail_commit({ErrorCode::kUnknownOutcome, "the write of the room's record timed out"});
    if (!is_write_pending_) send_write();
  }

  void fail_commit(Error error) { outcome_.resolve({std::move(error), get_age()}); }

  Environment environment_;
  const RecordWrite write_;
  const Time start_time_ = environment_.scheduler.now();
  Promise<CommitOutcome> outcome_;
  bool is_write_pending_ = false;
  bool has_timed_out_ = false;
  bool is_polling_ = false;
};

}  // namespace

Future<CommitOutcome> commit_record(Environment environment, RecordWrite write) {
  return std::make_shared<RecordCommit>(environment, std::move(write))->start_commit();
}

}  // namespace cuckoo::mixer
