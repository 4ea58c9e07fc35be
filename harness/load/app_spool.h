#pragma once

#include <set>

#include "client/spool/memory_storage.h"
#include "client/spool/spool.h"
#include "harness/history/recorder.h"
#include "harness/load/run_context.h"

namespace cuckoo::load {

/// Records what becomes of the frames of one run of an app, also after that run was killed.
class SaveRecorder final : public spool::FrameObserver {
 public:
  /// `can_relaunch`: a later run can upload frames again that this one saw acknowledged.
  SaveRecorder(const RunContext& run, const Scheduler& scheduler, history::ClientRecorder& recorder,
               bool can_relaunch)
      : run_(run), scheduler_(scheduler), recorder_(recorder), can_relaunch_(can_relaunch) {}

  void on_frame_saved(Stamp stamp) override { record_save(stamp, false); }
  void on_frame_abandoned(Stamp stamp) override { record_save(stamp, true); }
  void on_take_declared(uint32_t take_number) override {
    recorder_.record_declaration(get_run_time(), take_number);
  }
  void record_relaunch() { recorder_.record_relaunch(get_run_time()); }

 private:
  [[nodiscard]] Duration get_run_time() const { return run_.to_run_time(scheduler_.now()); }
  void record_save(Stamp stamp, bool is_abandoned) {
    if (!can_relaunch_ || recorded_stamps_.insert(stamp).second)
      recorder_.record_save(get_run_time(), stamp, is_abandoned);
  }

  const RunContext& run_;
  const Scheduler& scheduler_;
  history::ClientRecorder& recorder_;
  const bool can_relaunch_;
  std::set<Stamp> recorded_stamps_;
};

/// What a member's device keeps from one run of the app to the next.
struct DeviceStorage {
  spool::MemoryStorage files;
  std::map<uint64_t, SaveRecorder*> recorders_by_instance_id;
};

/// `storage` is null for an app that is never relaunched.
inline std::shared_ptr<spool::Spool> create_app_spool(Scheduler& scheduler, Random& random,
                                                      spool::UploadChannel& channel,
                                                      DeviceStorage* storage) {
  if (storage == nullptr) return spool::create_spool(scheduler, random, channel);
  return spool::create_spool(
      scheduler, random, channel,
      {.storage = &storage->files, .find_recovery_observer = [storage](uint64_t instance_id) {
         return storage->recorders_by_instance_id.at(instance_id);
       }});
}

}  // namespace cuckoo::load
