#include "client/spool/spool.h"

#include "protocol/capture.h"

namespace cuckoo::spool {
namespace {

/// Keeps below the coordinators' limit of ten uploads a second.
constexpr Duration kUploadInterval = 120ms;
constexpr Duration kMinUploadBackoff = 250ms;
constexpr Duration kMaxUploadBackoff = 4s;
constexpr size_t kMinUploadFrames = 10;
constexpr Duration kPacingPeriod = 1s;
constexpr double kUploadHeaderBytes = 600;
/// A log without a checkpoint and below this size was torn in its first append, before any frame.
constexpr size_t kMaxEmptyLogBytes = 512;

pb::SpoolCheckpoint make_checkpoint(TakeId take_id, uint64_t instance_id,
                                    const std::string& upload_token) {
  pb::SpoolCheckpoint checkpoint;
  checkpoint.set_room_id(take_id.room_id);
  checkpoint.set_take_number(take_id.number);
  checkpoint.set_upload_token(upload_token);
  checkpoint.mutable_declaration()->set_instance_id(instance_id);
  checkpoint.mutable_declaration()->set_version(1);
  return checkpoint;
}

class UploadingSpool final : public Spool, public std::enable_shared_from_this<UploadingSpool> {
 public:
  UploadingSpool(Scheduler& scheduler, Random& random, UploadChannel& channel)
      : scheduler_(scheduler), random_(random), channel_(channel) {}

  void recover_takes(const SpoolOptions& options) {
    space_.emplace(LogSpace{*options.storage, options.max_bytes});
    for (auto& [log_id, recovered] : parse_logs(options.storage->take_recovered_files())) {
      const size_t used_bytes = space_->used_bytes;
      auto log = std::make_shared<TakeLog>(*space_, log_id, recovered);
      if (!recovered.checkpoint) {
        if (!recovered.payloads.empty() || space_->used_bytes - used_bytes > kMaxEmptyLogBytes)
          totals_.record_loss(recovered.payloads.size(), "a spool log has no intact checkpoint");
        log->remove_files();
        continue;
      }
      if (!recovered.has_marker && !recovered.checkpoint->is_final())
        recovered.checkpoint->set_is_end_unknown(true);
      SpooledTake& take = *add_take(*recovered.checkpoint, std::move(log));
      if (recovered.checkpoint->is_for_unknown_takes()) ended_runs_.push_back(entries_.back().take);
      if (options.find_recovery_observer) {
        take.set_observer(
            options.find_recovery_observer(recovered.checkpoint->declaration().instance_id()));
      }
      take.recover_frames(std::move(recovered.payloads));
    }
    upload_takes();
  }

  std::shared_ptr<SpooledTake> open_take(TakeId take_id, uint64_t instance_id,
                                         const std::string& upload_token) override {
    return start_log(make_checkpoint(take_id, instance_id, upload_token));
  }

  std::shared_ptr<SpooledTake> open_unknown_takes(TakeId after, uint64_t instance_id,
                                                  const std::string& upload_token) override {
    // Only this join has freed the seats of earlier runs for certain.
    for (const auto& ended : std::exchange(ended_runs_, {})) {
      if (ended->get_id().room_id != after.room_id) continue;
      pb::SpoolCheckpoint checkpoint = ended->get_checkpoint();
      checkpoint.set_is_declared(false);
      declare_without_frames(add_take(std::move(checkpoint), nullptr), ended->get_observer());
    }
    pb::SpoolCheckpoint checkpoint = make_checkpoint(after, instance_id, upload_token);
    checkpoint.set_is_for_unknown_takes(true);
    return start_log(std::move(checkpoint));
  }

  void release_take(SpooledTake& take) override {
    take.release_for_upload();
    upload_takes();
  }

  void pace_uploads(std::optional<double> bytes_per_second) override {
    upload_rate_limit_ = bytes_per_second;
    pacing_end_ = scheduler_.now() + kPacingPeriod;
    if (bytes_per_second || !is_uploading_) upload_frame_count_ = kMinUploadFrames;
  }

  void write_checkpoints() override {
    for (const Entry& entry : entries_) entry.take->write_checkpoint(scheduler_.get_wall_time());
    std::erase_if(entries_, [](const Entry& entry) { return entry.take->is_finished(); });
  }

  [[nodiscard]] SpoolStatus get_status() const override {
    SpoolStatus status{.totals = totals_, .upload_status = upload_status_};
    if (space_) status.storage_status = space_->status;
    for (const Entry& entry : entries_) {
      status.unsaved_count += entry.take->get_unsaved_count();
      const bool is_placeholder =
          entry.take->get_checkpoint().is_for_unknown_takes() && !entry.take->is_closed();
      status.pending_take_count += entry.take->is_finished() || is_placeholder ? 0 : 1;
    }
    return status;
  }

 private:
  struct Entry {
    std::shared_ptr<SpooledTake> take;
    Time retry_time = Time::min();
    Duration backoff{};
  };

  std::shared_ptr<SpooledTake> add_take(pb::SpoolCheckpoint checkpoint,
                                        std::shared_ptr<TakeLog> log) {
    schedule_checkpoints();
    entries_.push_back(
        {std::make_shared<SpooledTake>(totals_, std::move(checkpoint), std::move(log))});
    return entries_.back().take;
  }

  std::shared_ptr<SpooledTake> start_log(pb::SpoolCheckpoint checkpoint) {
    // An instance is in one room, and its id is random, so this is unique.
    const uint64_t log_id = checkpoint.declaration().instance_id() +
                            (checkpoint.is_for_unknown_takes() ? 0 : checkpoint.take_number());
    auto take = add_take(std::move(checkpoint),
                         space_ ? std::make_shared<TakeLog>(*space_, log_id) : nullptr);
    take->write_checkpoint(scheduler_.get_wall_time());
    return take;
  }

  void declare_without_frames(const std::shared_ptr<SpooledTake>& take, FrameObserver* observer) {
    take->set_observer(observer);
    take->close_take();
    release_take(*take);
  }

  void declare_unknown_takes(SpooledTake& run, const pb::UploadResponse& response) {
    const uint64_t instance_id = run.get_checkpoint().declaration().instance_id();
    for (const uint32_t take_number : response.undeclared_take_numbers()) {
      const TakeId take_id{run.get_id().room_id, take_number};
      // The run's own log can be ahead of `run` after a failed write, and a recheck can overlap.
      const bool has_log = std::ranges::any_of(entries_, [&](const Entry& entry) {
        const pb::SpoolCheckpoint& checkpoint = entry.take->get_checkpoint();
        return !checkpoint.is_for_unknown_takes() && entry.take->get_id() == take_id &&
               checkpoint.declaration().instance_id() == instance_id;
      });
      if (!has_log && run.get_checkpoint().is_end_unknown()) {
        // The run may have sung in the take and failed to create its log.
        totals_.record_unknown_loss(take_id);
      } else if (!has_log) {
        declare_without_frames(open_take(take_id, instance_id, run.get_checkpoint().upload_token()),
                               run.get_observer());
      }
      run.exclude_known_takes(take_number, scheduler_.get_wall_time());
    }
  }

  void schedule_checkpoints() {
    if (std::exchange(is_checkpoint_scheduled_, true)) return;
    scheduler_.schedule_after(kCheckpointInterval, [weak_spool = weak_from_this()] {
      const auto spool = weak_spool.lock();
      if (!spool) return;
      spool->is_checkpoint_scheduled_ = false;
      spool->write_checkpoints();
      if (!spool->entries_.empty()) spool->schedule_checkpoints();
    });
  }

  /// Sends one request at a time, for the newest take that is not backing off.
  Detached upload_takes() {
    if (std::exchange(is_uploading_, true)) co_return;
    const std::weak_ptr<UploadingSpool> spool = weak_from_this();
    while (true) {
      co_await scheduler_.sleep_for(kUploadInterval);
      if (spool.expired()) co_return;
      bool needs_upload = false;
      std::shared_ptr<SpooledTake> take;
      for (const Entry& entry : entries_) {
        if (!entry.take->needs_upload()) continue;
        needs_upload = true;
        if (entry.retry_time <= scheduler_.now()) take = entry.take;
      }
      if (!needs_upload) break;
      if (!take) continue;
      const pb::UploadRequest request = take->make_upload(upload_frame_count_);
      if (!is_upload_due(request)) continue;
      last_upload_time_ = scheduler_.now();
      const Result<pb::UploadResponse> response =
          co_await channel_.send_upload(take->get_checkpoint().upload_token(), request);
      if (spool.expired()) co_return;
      const auto entry = std::ranges::find(entries_, take, &Entry::take);
      if (entry != entries_.end()) apply_response(*entry, request, response);
      if (response && request.lists_undeclared_takes()) declare_unknown_takes(*take, *response);
    }
    is_uploading_ = false;
  }

  [[nodiscard]] bool is_upload_due(const pb::UploadRequest& request) const {
    const Time now = scheduler_.now();
    if (now >= pacing_end_ || !upload_rate_limit_ || request.runs().empty()) return true;
    return *upload_rate_limit_ * to_seconds(now - last_upload_time_) >=
           static_cast<double>(request.ByteSizeLong()) + kUploadHeaderBytes;
  }

  void apply_response(Entry& entry, const pb::UploadRequest& request,
                      const Result<pb::UploadResponse>& response) {
    upload_status_ = {};
    if (response) {
      entry.backoff = {};
      upload_frame_count_ = std::min(upload_frame_count_ * 2, protocol::kMaxUploadFrames);
      return entry.take->finish_upload(request, *response);
    }
    if (is_final(*entry.take, request, response.error().code))
      return entry.take->abandon_upload(request, response.error().message);
    upload_status_ = response.error();
    // A slow link may not carry the whole request before its timeout.
    if (response.has_error(ErrorCode::kUnknownOutcome))
      upload_frame_count_ = std::max(upload_frame_count_ / 2, kMinUploadFrames);
    entry.backoff = std::clamp(entry.backoff * 2, kMinUploadBackoff, kMaxUploadBackoff);
    entry.retry_time = scheduler_.now() +
                       from_seconds(to_seconds(entry.backoff) * (0.5 + random_.draw_fraction()));
  }

  /// kInvalidArgument for a valid request comes from the configuration or from a proxy that altered
  /// it. The device's clock alone gives nothing up, because it can be wrong.
  [[nodiscard]] bool is_final(const SpooledTake& take, const pb::UploadRequest& request,
                              ErrorCode code) const {
    if (code == ErrorCode::kPermissionDenied) return true;
    if (code == ErrorCode::kInvalidArgument)
      return !protocol::parse_upload(as_byte_span(request.SerializeAsString()));
    const int64_t expiry_unix_ms =
        to_unix_ms(scheduler_.get_wall_time() - protocol::kUploadPeriod - 24h);
    return (code == ErrorCode::kUnauthenticated || code == ErrorCode::kNotFound) &&
           take.get_checkpoint().captured_unix_ms() < expiry_unix_ms;
  }

  Scheduler& scheduler_;
  Random& random_;
  UploadChannel& channel_;
  std::optional<LogSpace> space_;
  FrameTotals totals_;
  /// In the order in which they were recovered or opened.
  std::vector<Entry> entries_;
  /// The recovered entries for unknown takes, until the next join.
  std::vector<std::shared_ptr<SpooledTake>> ended_runs_;
  size_t upload_frame_count_ = protocol::kMaxUploadFrames;
  std::optional<double> upload_rate_limit_;
  Time pacing_end_ = Time::min();
  Time last_upload_time_ = scheduler_.now();
  Status upload_status_;
  bool is_checkpoint_scheduled_ = false;
  bool is_uploading_ = false;
};

}  // namespace

std::shared_ptr<Spool> create_spool(Scheduler& scheduler, Random& random, UploadChannel& channel,
                                    const SpoolOptions& options) {
  auto spool = std::make_shared<UploadingSpool>(scheduler, random, channel);
  if (options.storage != nullptr) spool->recover_takes(options);
  return spool;
}

}  // namespace cuckoo::spool
