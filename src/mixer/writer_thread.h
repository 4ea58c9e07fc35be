#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <list>
#include <mutex>

#include "mixer/mixer.h"
#include "mixer/realtime/thread_context.h"

namespace cuckoo::mixer {

/// The user ids of a room's participants and members. A member's first entry counts.
using UserIds = std::vector<std::pair<MemberId, std::string>>;

/// Saves the frames of one mix thread, on a thread and connections of its own, and returns their
/// receipts to the mix thread. The control thread has no work per frame or chunk.
///
/// The public functions are for the control thread. The writer handles each call before any frame
/// that the mix thread queues after it.
class WriterThread final : private store::CaptureAuthority {
 public:
  /// Called on the control thread.
  struct Callbacks {
    std::function<std::optional<Permits>(const Query&)> resolve_fence;
    std::function<void(RoomId)> report_dropped_frames;
    std::function<void(std::string address)> fetch_map;
  };

  /// The writer's event loop must not run before this returns, nor after the object's destruction.
  WriterThread(const WriterThreadOptions& options,
               const MixerOptions::FrameWriterFactory& create_frame_writer, Callbacks callbacks,
               SpscQueue<FrameToSave>& frames, SpscQueue<ReceiptRange>& receipts);

  void set_user_ids(RoomId room_id, std::shared_ptr<const UserIds> user_ids);
  // As in store::FrameWriter.
  void set_map(store::MapPointer map);
  void release_room(RoomId room_id);
  Future<store::BlobKeys> list_saved_chunks(TakeId take_id);
  void forget_take(TakeId take_id);
  /// Up to 250 ms old.
  [[nodiscard]] store::WriterStatus get_status() const;
  /// Up to 50 ms old. All groups are blocked for a thread that has not run for seconds.
  [[nodiscard]] store::GroupSet get_blocked_groups(Time now) const;

 private:
  using Task = std::function<void()>;

  /// The task runs before the next send at the latest.
  void queue_task(Task task);
  /// Also wakes the thread.
  void post_task(Task task);

  // On the writer thread.
  Future<std::optional<Permits>> resolve_fence(Query query) override;
  void report_dropped_frames(RoomId room_id) override;
  Detached send_periodically();
  void publish_status(bool is_complete);
  void run_tasks();
  void collect_frames();
  void save_declaration(const FrameToSave& frame);
  void push_receipts(std::span<const ReceiptRange> receipts);
  [[nodiscard]] std::string find_user_id(RoomId room_id, MemberId member_id) const;

  const WriterThreadOptions options_;
  const Callbacks callbacks_;

  /// Of the control thread. A promise is single-threaded, so only its iterator is passed on.
  std::list<Promise<store::BlobKeys>> listing_promises_;

  mutable std::mutex mutex_;
  std::atomic<bool> has_tasks_ = false;
  // Guarded by `mutex_`.
  std::vector<Task> tasks_;
  store::WriterStatus status_;
  store::GroupSet blocked_groups_;
  Time status_time_;

  // Of the writer thread.
  SpscQueue<FrameToSave>& frames_;
  SpscQueue<ReceiptRange>& receipts_;
  /// Those that did not fit in `receipts_`.
  std::deque<ReceiptRange> waiting_receipts_;
  std::list<Promise<std::optional<Permits>>> fence_promises_;
  boost::unordered_flat_map<RoomId, std::shared_ptr<const UserIds>> user_ids_;
  const std::unique_ptr<store::FrameWriter> writer_;
};

/// A mixer's writer threads, as its TakeWriter uses them.
class WriterThreadSet final : public store::FrameWriterSet {
 public:
  /// `find_writer` returns that of the room's mix thread, or null if the mixer lacks the room.
  WriterThreadSet(Scheduler& scheduler, std::function<WriterThread*(RoomId)> find_writer)
      : scheduler_(scheduler), find_writer_(std::move(find_writer)) {}

  void add_writer(WriterThread& writer) { writers_.push_back(&writer); }

  void set_map(const store::MapPointer& map) override;
  void release_room(RoomId room_id) override;
  Future<store::BlobKeys> list_saved_chunks(TakeId take_id) override;
  void forget_take(TakeId take_id) override;
  [[nodiscard]] store::WriterStatus get_status() const override;
  [[nodiscard]] bool is_room_blocked(RoomId room_id) const override;
  [[nodiscard]] store::GroupSet get_blocked_groups() const override;

 private:
  Scheduler& scheduler_;
  std::function<WriterThread*(RoomId)> find_writer_;
  std::vector<WriterThread*> writers_;
};

}  // namespace cuckoo::mixer
