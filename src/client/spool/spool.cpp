#include "client/spool/spool.h"

#include "protocol/capture.h"

namespace cuckoo::spool {
namespace {

/// Keeps below the coordinators' limit of ten uploads a second.
constexpr Duration kUploadInterval = 120ms;
constexpr Duration kMinUploadBackoff = 250ms;
constexpr Duration kMaxUploadBackoff = 4s;
constexpr Duration kSeatPollInterval = 2s;
/// Each rejection moves the next request to another coordinator.
constexpr int kMaxTokenRejections = 2;
constexpr size_t kMinUploadFrames = 10;
/// A paced request has at least this fraction of a take's backlog, because the stores accept only
/// 16,384 uploaded chunks per member and take. Eight hours then need under 11,000 requests.
constexpr size_t kMaxBacklogToRequestRatio = 2048;
constexpr Duration kPacingPeriod = 1s;
constexpr double kUploadHeaderBytes = 600;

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

bool has_expired_at(const pb::SpoolCheckpoint& checkpoint, int64_t unix_ms) {
  return checkpoint.captured_unix_ms() < unix_ms - (protocol::kUploadPeriod + 24h) / 1ms;
}

/// An instance is in one room, and its id is random, so this is unique.
uint64_t make_take_log_id(uint64_t instance_id, uint32_t take_number) {
  return instance_id + take_number;
}

/// Returns null for an ordinary take. UploadingSpool::add_take() chooses the type by the same flag.
std::shared_ptr<UnknownTakes> as_unknown_takes(const std::shared_ptr<SpooledTake>& take) {
  if (!take->get_checkpoint().is_for_unknown_takes()) return nullptr;
  return std::static_pointer_cast<UnknownTakes>(take);
}

class UploadingSpool final : public Spool, public std::enable_shared_from_this<UploadingSpool> {
 public:
  UploadingSpool(Scheduler& scheduler, Random& random, UploadChannel& channel)
      : scheduler_(scheduler), random_(random), channel_(channel) {}

  void recover_takes(const SpoolOptions& options) {
    space_.emplace(LogSpace{*options.storage, options.max_bytes});
    stores_losses_ = options.stores_losses;
    const std::vector<SpoolFile> files = options.storage->take_recovered_files();
    for (const SpoolFile& file : files) {
      if (file.name.empty()) recovery_status_ = file.read_status;
    }
    const auto has_timed_out = [&] { return scheduler_.now() > options.recovery_deadline; };
    std::map<uint64_t, RecoveredLog> logs = parse_logs(files, has_timed_out);
    if (!files.empty() && has_timed_out()) {
      recovery_status_ = make_recovery_timeout_error();
      return;
    }
    for (auto& [log_id, recovered] : logs) {
      if (recovered.checkpoint && recovered.read_status)
        report_unlogged_takes(*recovered.checkpoint, logs);
      FrameObserver* const observer =
          recovered.checkpoint && options.find_recovery_observer
              ? options.find_recovery_observer(recovered.checkpoint->declaration().instance_id())
              : nullptr;
      if (!recovered.read_status && recovered.checkpoint && has_expired(*recovered.checkpoint)) {
        recover_expired_log(log_id, std::move(recovered), observer);
      } else if (const auto take = recovered.read_status ? recover_log(log_id, recovered)
                                                         : recover_readable_frames(recovered)) {
        take->set_observer(observer);
      }
    }
    write_checkpoints();
    upload_takes();
  }

  std::shared_ptr<SpooledTake> open_take(TakeId take_id, uint64_t instance_id,
                                         const std::string& upload_token) override {
    auto take = start_log(make_checkpoint(take_id, instance_id, upload_token));
    update_unlogged_takes();
    return take;
  }

  std::shared_ptr<UnknownTakes> open_unknown_takes(TakeId after, uint64_t instance_id,
                                                   const std::string& upload_token) override {
    pb::SpoolCheckpoint checkpoint = make_checkpoint(after, instance_id, upload_token);
    checkpoint.set_is_for_unknown_takes(true);
    return as_unknown_takes(start_log(std::move(checkpoint)));
  }

  std::shared_ptr<UnknownTakes> declare_missed_takes(TakeId after, uint32_t end_number,
                                                     uint64_t instance_id,
                                                     const std::string& upload_token) override {
    pb::SpoolCheckpoint checkpoint = make_checkpoint(after, instance_id, upload_token);
    checkpoint.set_is_for_unknown_takes(true);
    checkpoint.set_end_take_number(end_number);
    return as_unknown_takes(
        start_frameless_log(std::move(checkpoint), to_unix_ms(scheduler_.get_wall_time())));
  }

  void release_take(SpooledTake& take) override {
    take.release_for_upload();
    upload_takes();
  }

  void release_frames(SpooledTake& take, Stamp end_stamp) override {
    take.release_frames(end_stamp);
    upload_takes();
  }

  void pace_uploads(std::optional<double> bytes_per_second) override {
    upload_rate_limit_ = bytes_per_second;
    pacing_end_ = scheduler_.now() + kPacingPeriod;
    if (bytes_per_second || !is_uploading_) upload_frame_count_ = kMinUploadFrames;
  }

  void write_checkpoints() override {
    store_unreported_loss();
    update_unlogged_takes();
    for (const Entry& entry : entries_) entry.take->write_checkpoint(scheduler_.get_wall_time());
    std::erase_if(entries_, [](const Entry& entry) { return entry.take->is_removable(); });
  }

  void close_logs() override {
    for (const Entry& entry : entries_) entry.take->close_take();
    write_checkpoints();
  }

  void acknowledge_losses() override {
    reported_totals_ = totals_;
    if (loss_entry_) std::exchange(loss_entry_, nullptr)->set_unreported_loss("", 0);
    write_checkpoints();
  }

  [[nodiscard]] bool has_storage() const override { return space_.has_value(); }

  [[nodiscard]] SpoolStatus get_status() const override {
    SpoolStatus status{
        .totals = totals_, .upload_status = upload_status_, .recovery_status = recovery_status_};
    status.pending_take_count = expiry_check_count_;
    if (space_) status.storage_status = space_->status;
    for (const Entry& entry : entries_) {
      status.unsaved_count += entry.take->get_unsaved_count();
      const auto run = as_unknown_takes(entry.take);
      if (status.storage_status && !run) status.storage_status = entry.take->get_storage_status();
      const bool is_placeholder = run && (!run->is_closed() || run->is_awaiting_seat_loss());
      if (!entry.take->is_finished() && !is_placeholder && !is_deferred(entry))
        ++status.pending_take_count;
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
    if (checkpoint.is_for_unknown_takes()) {
      entries_.push_back(
          {std::make_shared<UnknownTakes>(totals_, std::move(checkpoint), std::move(log))});
    } else {
      entries_.push_back(
          {std::make_shared<SpooledTake>(totals_, std::move(checkpoint), std::move(log))});
    }
    return entries_.back().take;
  }

  /// Must precede the removal of the log that had the loss.
  void store_unreported_loss() {
    const uint64_t lost_count = totals_.abandoned_count - reported_totals_.abandoned_count;
    if (!stores_losses_ || (lost_count == 0 && totals_.loss_cause == reported_totals_.loss_cause))
      return;
    if (!loss_entry_) {
      pb::SpoolCheckpoint checkpoint;
      checkpoint.set_is_declared(true);
      loss_entry_ = add_take(std::move(checkpoint), std::make_shared<TakeLog>(*space_, random_()));
      loss_entry_->close_take();
    }
    loss_entry_->set_unreported_loss(totals_.loss_cause, lost_count);
    loss_entry_->write_checkpoint(scheduler_.get_wall_time());
  }

  void recover_unreported_loss(pb::SpoolCheckpoint& checkpoint) {
    const std::string cause = std::exchange(*checkpoint.mutable_unreported_loss_cause(), {});
    if (cause.empty()) return;
    const uint64_t lost_count = checkpoint.unreported_lost_count();
    lost_count > 0 ? totals_.record_loss(lost_count, cause) : totals_.record_possible_loss(cause);
  }

  /// A full disk can refuse a take's new file and still accept appends to the log of unknown takes,
  /// so that log names each take of its run until the take's own log is on the disk.
  void update_unlogged_takes() {
    if (!space_) return;
    for (const Entry& run_entry : entries_) {
      const pb::SpoolCheckpoint& run = run_entry.take->get_checkpoint();
      if (!run.is_for_unknown_takes() || run.end_take_number() != 0 ||
          run_entry.take->is_recovered())
        continue;
      std::vector<uint32_t> take_numbers;
      for (const Entry& entry : entries_) {
        const pb::SpoolCheckpoint& checkpoint = entry.take->get_checkpoint();
        const bool may_have_frames =
            !entry.take->is_closed() || checkpoint.captured_frame_count() > 0;
        if (!checkpoint.is_for_unknown_takes() && may_have_frames && !entry.take->is_finished() &&
            !entry.take->has_synced_log() &&
            checkpoint.declaration().instance_id() == run.declaration().instance_id())
          take_numbers.push_back(checkpoint.take_number());
      }
      run_entry.take->set_unlogged_takes(take_numbers);
    }
  }

  void report_unlogged_takes(const pb::SpoolCheckpoint& run,
                             const std::map<uint64_t, RecoveredLog>& logs) {
    for (const uint32_t take_number : run.unlogged_take_numbers()) {
      const auto log = logs.find(make_take_log_id(run.declaration().instance_id(), take_number));
      if (log == logs.end() || (!log->second.checkpoint && log->second.read_status))
        totals_.record_unknown_end({run.room_id(), take_number});
    }
  }

  /// Returns null if nothing can be uploaded.
  std::shared_ptr<SpooledTake> recover_log(uint64_t log_id, RecoveredLog& recovered) {
    auto log = std::make_shared<TakeLog>(*space_, log_id, &recovered);
    if (!recovered.checkpoint) {
      // Otherwise the run was killed while it created or removed the log, or an earlier release
      // has removed all but the exit record.
      const bool has_files =
          !recovered.disk_copy.files.empty() || !recovered.volatile_copy.files.empty();
      if (!recovered.payloads.empty() || (has_files && !recovered.is_end_known()))
        totals_.record_possible_loss("a spool log has no intact checkpoint");
      log->remove_files();
      return nullptr;
    }
    recovered.checkpoint->clear_unlogged_take_numbers();
    recover_unreported_loss(*recovered.checkpoint);
    auto take = add_take(*recovered.checkpoint, std::move(log));
    take->recover_frames(std::move(recovered.payloads), recovered.is_end_known(),
                         recovered.exit_slot);
    return take;
  }

  /// The result neither changes the log, nor reports a loss, nor declares. It can be null.
  std::shared_ptr<SpooledTake> recover_readable_frames(RecoveredLog& recovered) {
    recovery_status_ = recovered.read_status;
    if (!recovered.checkpoint || recovered.payloads.empty()) return nullptr;
    recovered.checkpoint->mutable_declaration()->clear_ranges();
    recovered.checkpoint->set_is_end_unknown(true);
    auto take = add_take(*recovered.checkpoint, nullptr);
    take->recover_frames(std::move(recovered.payloads), false);
    return take;
  }

  /// For a log with an unreadable file, which has expired by the device's clock. The file counts as
  /// damaged only if a coordinator refuses the take too.
  Detached recover_expired_log(uint64_t log_id, RecoveredLog recovered, FrameObserver* observer) {
    const std::weak_ptr<UploadingSpool> spool = weak_from_this();
    pb::UploadRequest request;
    request.set_take_number(recovered.checkpoint->take_number());
    ++expiry_check_count_;
    const Result<pb::UploadResponse> response =
        co_await channel_.send_upload(recovered.checkpoint->upload_token(), request);
    if (spool.expired()) co_return;
    --expiry_check_count_;
    const bool is_refused = response.has_error(ErrorCode::kNotFound) ||
                            response.has_error(ErrorCode::kPermissionDenied);
    if (const auto take =
            is_refused ? recover_log(log_id, recovered) : recover_readable_frames(recovered))
      take->set_observer(observer);
    upload_takes();
  }

  std::shared_ptr<SpooledTake> start_log(pb::SpoolCheckpoint checkpoint) {
    const uint64_t instance_id = checkpoint.declaration().instance_id();
    const uint64_t log_id = checkpoint.is_for_unknown_takes()
                                ? instance_id - checkpoint.end_take_number()
                                : make_take_log_id(instance_id, checkpoint.take_number());
    auto take = add_take(std::move(checkpoint),
                         space_ ? std::make_shared<TakeLog>(*space_, log_id) : nullptr);
    take->write_checkpoint(scheduler_.get_wall_time());
    return take;
  }

  std::shared_ptr<SpooledTake> start_frameless_log(pb::SpoolCheckpoint checkpoint,
                                                   int64_t captured_unix_ms) {
    checkpoint.set_captured_unix_ms(captured_unix_ms);
    checkpoint.set_is_final(true);
    auto take = start_log(std::move(checkpoint));
    take->close_take();
    release_take(*take);
    return take;
  }

  void declare_unknown_takes(UnknownTakes& run, const pb::UploadResponse& response) {
    const uint64_t instance_id = run.get_checkpoint().declaration().instance_id();
    const uint32_t end_number = run.get_checkpoint().end_take_number();
    uint32_t last_listed_number = response.last_listed_take_number();
    for (const uint32_t take_number : response.undeclared_take_numbers()) {
      last_listed_number = std::max(last_listed_number, take_number);
      if (end_number != 0 && take_number >= end_number) break;
      const TakeId take_id{run.get_id().room_id, take_number};
      // The run's own log can be ahead of `run` after a failed write.
      const bool has_log = std::ranges::any_of(entries_, [&](const Entry& entry) {
        const pb::SpoolCheckpoint& checkpoint = entry.take->get_checkpoint();
        return !checkpoint.is_for_unknown_takes() && entry.take->get_id() == take_id &&
               checkpoint.declaration().instance_id() == instance_id;
      });
      if (!has_log && run.get_checkpoint().is_end_unknown()) {
        // The run may have sung in the take and failed to create its log.
        totals_.record_unknown_end(take_id);
      } else if (!has_log) {
        run.add_missed_take(start_frameless_log(
            make_checkpoint(take_id, instance_id, run.get_checkpoint().upload_token()),
            run.get_checkpoint().captured_unix_ms()));
      }
    }
    if (last_listed_number != 0)
      run.exclude_known_takes(last_listed_number, scheduler_.get_wall_time());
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

  /// Prefers the newest take without a failure, then the longest overdue retry, so that takes that
  /// keep failing starve no other. Returns null if all are backing off.
  [[nodiscard]] std::shared_ptr<SpooledTake> choose_take() const {
    const Time now = scheduler_.now();
    const auto get_rank = [&](const Entry& entry) {
      const bool is_paced =
          now < pacing_end_ && upload_rate_limit_ && entry.take->has_released_frames();
      return std::tuple(is_paced, entry.retry_time,
                        entry.take->get_checkpoint().is_token_rejected(),
                        -entry.take->get_checkpoint().captured_unix_ms());
    };
    const Entry* chosen = nullptr;
    for (const Entry& entry : entries_) {
      if (needs_upload(entry) && entry.retry_time <= now &&
          (chosen == nullptr || get_rank(entry) <= get_rank(*chosen)))
        chosen = &entry;
    }
    return chosen != nullptr ? chosen->take : nullptr;
  }

  /// Sends one request at a time.
  Detached upload_takes() {
    if (std::exchange(is_uploading_, true)) co_return;
    const std::weak_ptr<UploadingSpool> spool = weak_from_this();
    while (true) {
      co_await scheduler_.sleep_for(kUploadInterval);
      if (spool.expired()) co_return;
      if (std::ranges::none_of(entries_, [&](const Entry& entry) { return needs_upload(entry); }))
        break;
      const std::shared_ptr<SpooledTake> take = choose_take();
      if (!take) continue;
      const pb::UploadRequest request = take->make_upload(get_request_frame_count(*take));
      if (!is_upload_due(request)) continue;
      last_upload_time_ = scheduler_.now();
      const Result<pb::UploadResponse> response =
          co_await channel_.send_upload(take->get_checkpoint().upload_token(), request);
      if (spool.expired()) co_return;
      if (response && request.lists_undeclared_takes())
        declare_unknown_takes(*as_unknown_takes(take), *response);
      const auto entry = std::ranges::find(entries_, take, &Entry::take);
      if (entry != entries_.end()) apply_response(*entry, request, response);
    }
    is_uploading_ = false;
  }

  [[nodiscard]] size_t get_request_frame_count(const SpooledTake& take) const {
    if (scheduler_.now() >= pacing_end_) return upload_frame_count_;
    return std::clamp(take.get_unsaved_count() / kMaxBacklogToRequestRatio, upload_frame_count_,
                      protocol::kMaxUploadFrames);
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
    if (response.has_error(ErrorCode::kUnauthenticated)) {
      ++rejection_count_;
      rejection_unix_ms_ = channel_.get_server_unix_ms().value_or(0);
      entry.take->set_token_rejected(true);
    }
    if (response) {
      entry.backoff = {};
      entry.take->set_token_rejected(false);
      if (!request.runs().empty())
        upload_frame_count_ = std::min(upload_frame_count_ * 2, protocol::kMaxUploadFrames);
      entry.take->finish_upload(request, *response);
      if (const auto run = as_unknown_takes(entry.take); run && run->is_awaiting_seat_loss())
        entry.retry_time = scheduler_.now() + kSeatPollInterval;
      return;
    }
    if (is_final(*entry.take, request, response.error().code))
      return entry.take->abandon_upload(request, response.error().message);
    upload_status_ = response.error();
    if (response.has_error(ErrorCode::kNotFound)) entry.take->report_not_found(response.error());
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
    return code == ErrorCode::kNotFound && has_expired(take.get_checkpoint());
  }

  /// A log without frames must not stay pending for good after its token's secret is retired. Its
  /// files stay for the next launch, because the rejection can be temporary. The device and the
  /// server must agree that the log has expired, because either clock can be wrong.
  [[nodiscard]] bool is_deferred(const Entry& entry) const {
    return rejection_count_ >= kMaxTokenRejections &&
           entry.take->get_checkpoint().is_token_rejected() && entry.take->is_recovered() &&
           entry.take->get_unsaved_count() == 0 && has_expired(entry.take->get_checkpoint()) &&
           has_expired_at(entry.take->get_checkpoint(), rejection_unix_ms_);
  }

  [[nodiscard]] bool needs_upload(const Entry& entry) const {
    return entry.take->needs_upload() && !is_deferred(entry);
  }

  [[nodiscard]] bool has_expired(const pb::SpoolCheckpoint& checkpoint) const {
    return has_expired_at(checkpoint, to_unix_ms(scheduler_.get_wall_time()));
  }

  Scheduler& scheduler_;
  Random& random_;
  UploadChannel& channel_;
  std::optional<LogSpace> space_;
  FrameTotals totals_;
  /// At the last acknowledge_losses().
  FrameTotals reported_totals_;
  /// Holds the losses since then. Null without one.
  std::shared_ptr<SpooledTake> loss_entry_;
  bool stores_losses_ = false;
  /// In the order in which they were recovered or opened.
  std::vector<Entry> entries_;
  /// Starts small, so that a short-lived spool makes progress on a slow link.
  size_t upload_frame_count_ = kMinUploadFrames;
  std::optional<double> upload_rate_limit_;
  Time pacing_end_ = Time::min();
  Time last_upload_time_ = scheduler_.now();
  Status upload_status_;
  Status recovery_status_;
  /// Unanswered requests of recover_expired_log().
  size_t expiry_check_count_ = 0;
  /// Responses with kUnauthenticated.
  int rejection_count_ = 0;
  /// The server's wall clock at the last of those, or 0.
  int64_t rejection_unix_ms_ = 0;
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
