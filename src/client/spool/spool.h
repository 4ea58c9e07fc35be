#pragma once

#include <functional>

#include "base/random.h"
#include "base/scheduler.h"
#include "client/spool/unknown_takes.h"
#include "client/spool/upload_channel.h"

namespace cuckoo::spool {

/// Each frame is written at once, but synced only with the next checkpoint.
inline constexpr Duration kCheckpointInterval = 400ms;
/// About four hours of one singer.
inline constexpr size_t kDefaultMaxBytes = 128 << 20;

struct SpoolOptions {
  /// Must outlive the spool. Null: frames are held only in memory.
  SpoolStorage* storage = nullptr;
  /// Frames past this limit, which includes other apps' files, are held only in memory. No frame is
  /// ever evicted.
  size_t max_bytes = kDefaultMaxBytes;
  /// Returns the observer, or null, for the recovered frames of the run with `instance_id`.
  std::function<FrameObserver*(uint64_t instance_id)> find_recovery_observer;
  /// If the files are not parsed by then, nothing is recovered, and `recovery_status` is an error.
  Time recovery_deadline = Time::max();
  /// For a client, which the app can close without learning of a loss. Each loss is then stored,
  /// and counts in the next run too, unless Spool::acknowledge_losses() is called.
  bool stores_losses = false;
};

struct SpoolStatus {
  FrameTotals totals;
  uint64_t unsaved_count = 0;
  /// Takes with unsaved frames or an unsaved declaration.
  size_t pending_take_count = 0;
  /// The failure of the last upload, which will be retried.
  Status upload_status;
  /// An error while some unsaved frames are only in memory although there is a storage.
  Status storage_status;
  /// An error if files of an earlier run could not be read. They stay for a later attempt.
  Status recovery_status;
};

/// Holds a device's recorded frames until the servers have saved them, copies them to a storage,
/// and uploads those that the mixers do not save, including those of earlier runs of the app.
/// Single-threaded; it may be destroyed while the scheduler runs on, which is like a kill.
class Spool {
 public:
  virtual ~Spool() = default;

  /// The result must not be used after the spool is destroyed.
  virtual std::shared_ptr<SpooledTake> open_take(TakeId take_id, uint64_t instance_id,
                                                 const std::string& upload_token) = 0;
  /// A run that is killed or offline keeps its seat, and so owes an empty declaration for each take
  /// that begins meanwhile. Returns an entry for the takes above `after.number`. Once that is
  /// closed and released, or recovered, the spool asks the coordinators for them and declares them,
  /// until the run has lost its seat.
  virtual std::shared_ptr<UnknownTakes> open_unknown_takes(TakeId after, uint64_t instance_id,
                                                           const std::string& upload_token) = 0;
  /// The same, at once, for the takes above `after.number` and below `end_number`, in which the run
  /// captured nothing because it missed their events.
  virtual std::shared_ptr<UnknownTakes> declare_missed_takes(TakeId after, uint32_t end_number,
                                                             uint64_t instance_id,
                                                             const std::string& upload_token) = 0;
  /// Calls SpooledTake::release_for_upload(), and starts uploading.
  virtual void release_take(SpooledTake& take) = 0;
  /// The same with SpooledTake::release_frames().
  virtual void release_frames(SpooledTake& take, Stamp end_stamp) = 0;
  /// For the next second, uploads share the uplink with live audio: they start with small requests,
  /// and keep to `bytes_per_second` if it is given.
  virtual void pace_uploads(std::optional<double> bytes_per_second) = 0;
  /// Passes everything to the storage now.
  virtual void write_checkpoints() = 0;
  /// Closes every take and writes the checkpoints, so that the end of each log is known after a
  /// reboot too. Call it before an orderly exit, whether or not the session has ended.
  virtual void close_logs() = 0;
  /// The app has been told of the losses so far. See SpoolOptions::stores_losses.
  virtual void acknowledge_losses() = 0;
  [[nodiscard]] virtual bool has_storage() const = 0;
  [[nodiscard]] virtual SpoolStatus get_status() const = 0;
};

/// Starts uploading what the storage holds. The references must outlive the spool.
std::shared_ptr<Spool> create_spool(Scheduler& scheduler, Random& random, UploadChannel& channel,
                                    const SpoolOptions& options = {});

}  // namespace cuckoo::spool
