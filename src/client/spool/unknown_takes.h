#pragma once

#include "client/spool/spooled_take.h"

namespace cuckoo::spool {

/// Finds the takes that a run owes an empty declaration although it never learned of them. It is
/// logged and recovered like a take, but its uploads list the undeclared takes above its number.
class UnknownTakes final : public SpooledTake {
 public:
  /// Requires a checkpoint with `is_for_unknown_takes`.
  using SpooledTake::SpooledTake;

  /// The run knows every take up to `take_number`.
  void exclude_known_takes(uint32_t take_number, WallTime now);
  /// The run has ended, and knows every take.
  void exclude_all_takes() { close_without_declaration(); }
  /// `take` is one of those that an upload has listed.
  void add_missed_take(std::shared_ptr<SpooledTake> take);
  [[nodiscard]] bool are_missed_takes_declared() const;
  /// The ended run owes nothing now, but still has its seat.
  [[nodiscard]] bool is_awaiting_seat_loss() const { return is_awaiting_seat_loss_; }

  /// Also applies to the takes of add_missed_take().
  void set_observer(FrameObserver* observer) override;
  [[nodiscard]] pb::UploadRequest make_upload(size_t max_frame_count) const override;
  void finish_upload(const pb::UploadRequest& request, const pb::UploadResponse& response) override;
  void abandon_upload(const pb::UploadRequest& request, std::string_view cause) override;

 private:
  void finish_listing(const pb::UploadResponse& response);

  bool is_awaiting_seat_loss_ = false;
  std::vector<std::shared_ptr<SpooledTake>> missed_takes_;
};

}  // namespace cuckoo::spool
