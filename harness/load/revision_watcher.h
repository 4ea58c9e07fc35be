#pragma once

#include "client/api_client/api_client.h"
#include "harness/history/records.h"
#include "harness/load/run_context.h"

namespace cuckoo::load {

/// Reads the revisions of one room's finished takes into its history.
class RevisionWatcher {
 public:
  RevisionWatcher(const RunContext& run, Scheduler& scheduler, history::RoomHistory& room,
                  std::function<api_client::ApiClient()> create_api_client)
      : run_(run),
        scheduler_(scheduler),
        room_(room),
        create_api_client_(std::move(create_api_client)) {}

  /// Polls each take that gets an acknowledgement after it has finished, until it is complete or
  /// its next revision is overdue. Resolves after stop_watching(), once no take is polled.
  Future<> watch_takes();
  void stop_watching() { is_stopping_ = true; }

  /// Reads the newest revision twice and each older one once. Failures that may pass are retried
  /// until `retry_deadline`.
  Future<> read_revisions(uint32_t take_number, Time retry_deadline);

 private:
  [[nodiscard]] Duration get_run_time() const { return run_.to_run_time(scheduler_.now()); }
  [[nodiscard]] const history::TakeHistory* find_take(uint32_t take_number) const;
  void find_late_acknowledgements();
  /// Returns whether the take's newest revision is complete.
  Future<bool> poll_take(uint32_t take_number);
  Future<> read_revision(uint32_t take_number, uint32_t revision, Time retry_deadline);

  const RunContext& run_;
  Scheduler& scheduler_;
  history::RoomHistory& room_;
  /// Each new client starts at a random coordinator.
  std::function<api_client::ApiClient()> create_api_client_;
  /// By take number: until when it is polled.
  std::map<uint32_t, Duration> poll_end_times_;
  history::Timestamp scan_time_{};
  bool is_stopping_ = false;
};

}  // namespace cuckoo::load
