#include "client/spool_directory/spool_upload.h"

#include <fmt/core.h>

#include "client/api_client/control_channel.h"
#include "client/spool_directory/spool_directory.h"
#include "platform/http_client.h"

namespace cuckoo::spool {
namespace {

Status check_spool_is_empty(const SpoolStatus& status) {
  if (!status.recovery_status)
    return Error{ErrorCode::kUnavailable, status.recovery_status.error().message};
  if (status.pending_take_count == 0) return {};
  return Error{ErrorCode::kUnavailable,
               fmt::format("{} frames of {} takes are still in the spool: {}", status.unsaved_count,
                           status.pending_take_count,
                           status.upload_status ? "the timeout passed"
                                                : status.upload_status.error().message)};
}

}  // namespace

Result<SpoolStatus> upload_spool_directory(const UploadOptions& options) {
  constexpr Duration kPollInterval = 20ms;
  // Lets a timeout of 0 report what a small spool holds.
  constexpr Duration kMinDiskTimeout = 100ms;
  constexpr Duration kMaxWriteReserve = 50ms;
  platform::EventLoop loop;
  const Time deadline = loop.now() + options.timeout;
  const auto http_client = platform::create_http_client(loop, options.ca_file);
  if (!http_client) return http_client.error();
  const auto channel =
      api_client::create_control_channel(loop, **http_client, options.coordinators, "");
  const Time disk_deadline = std::max(deadline, loop.now() + kMinDiskTimeout);
  const auto storage = open_spool_directory(loop, options.directory, disk_deadline);
  if (storage.has_error(ErrorCode::kNoCapacity)) return SpoolStatus();
  if (!storage) return storage.error();
  SecureRandom random;
  const auto spool = create_spool(loop, random, *channel,
                                  {.storage = storage->get(), .recovery_deadline = disk_deadline});
  // The rest of the timeout is for writing the checkpoints.
  const Time upload_deadline = deadline - std::min(options.timeout / 10, kMaxWriteReserve);
  while (spool->get_status().pending_take_count > 0 && loop.now() < upload_deadline)
    loop.run_until_ready(loop.sleep_for(kPollInterval));
  spool->write_checkpoints();
  return spool->get_status();
}

Status get_upload_outcome(const SpoolStatus& status) {
  Status remainder = check_spool_is_empty(status);
  if (status.totals.loss) return remainder;
  Error loss = status.totals.loss.error();
  if (!remainder) loss.message += "; upload again, because " + remainder.error().message;
  return loss;
}

}  // namespace cuckoo::spool
