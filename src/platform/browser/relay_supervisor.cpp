#include "platform/browser/relay_supervisor.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <functional>

#include "base/log.h"
#include "platform/browser/reloading_tls_context.h"
#include "platform/event_loop.h"

namespace cuckoo::platform {
namespace {

/// Bounds the CPU time that input which ends every relay process can take.
constexpr Duration kMinStartInterval = 1s;
/// Counted in polls, so that a pause of both processes is not a hang.
constexpr int kMaxMissedHeartbeatCount = 10;
constexpr Duration kCertificateReloadInterval = 1min;

/// A relay process cannot truncate the file, which would crash a process that has mapped it.
Result<FileDescriptor> create_sealed_file(const std::string& content, int extra_seals) {
  FileDescriptor file(memfd_create("cuckoo-relay", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || write(file.get(), content.data(), content.size()) != std::ssize(content) ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL | extra_seals) != 0)
    return make_errno_error("create a memory file for the relay");
  return file;
}

}  // namespace

Result<std::unique_ptr<RelaySupervisor>> RelaySupervisor::start(
    std::vector<std::string> command, pb::RelaySettings settings,
    std::vector<FileDescriptor> sockets) {
  Result<FileDescriptor> counters_file =
      create_sealed_file(std::string(sizeof(RelayCounters), '\0'), 0);
  if (!counters_file) return counters_file.error();
  const auto counters = map_relay_counters(*counters_file);
  if (!counters) return counters.error();
  settings.set_counters_descriptor(counters_file->get());
  for (const FileDescriptor& socket : sockets) settings.add_socket_descriptors(socket.get());
  auto self = std::make_unique<RelaySupervisor>();
  if (const auto& files = settings.websocket(); !files.certificate_file().empty()) {
    self->tls_files_ = {.certificate_file = files.certificate_file(), .key_file = files.key_file()};
    std::array<int, 2> ends{};
    if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
      return make_errno_error("create a socket for the relay's certificate");
    self->identity_socket_ = FileDescriptor(ends[0]);
    sockets.emplace_back(ends[1]);
    settings.mutable_websocket()->set_identity_descriptor(ends[1]);
  }
  Result<FileDescriptor> settings_file =
      create_sealed_file(settings.SerializeAsString(), F_SEAL_WRITE);
  if (!settings_file) return settings_file.error();
  command.push_back(fmt::format("/proc/self/fd/{}", settings_file->get()));

  self->counters_ = *counters;
  self->inherited_files_ = std::move(sockets);
  self->inherited_files_.push_back(std::move(*counters_file));
  self->inherited_files_.push_back(std::move(*settings_file));
  self->process_options_.command = std::move(command);
  for (const FileDescriptor& file : self->inherited_files_)
    self->process_options_.inherited_descriptors.push_back(file.get());
  self->thread_ = std::jthread(std::bind_front(&RelaySupervisor::run_processes, self.get()),
                               settings.has_webtransport() ? "WebTransport" : "WebSocket");
  return self;
}

void RelaySupervisor::run_processes(const std::stop_token& stop_token, const std::string& name) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  while (!stop_token.stop_requested()) {
    const Time next_start_time = read_monotonic_clock() + kMinStartInterval;
    const std::string reason = run_process(stop_token);
    if (stop_token.stop_requested()) return;
    counters_->connection_count = 0;
    ++restart_count_;
    log_error("restarting the {} relay: {}", name, reason);
    std::condition_variable_any().wait_until(lock, stop_token, next_start_time,
                                             [] { return false; });
  }
}

void RelaySupervisor::send_identity(bool is_new_process) {
  if (!identity_socket_) return;
  const Result<std::string> identity = read_tls_identity(tls_files_);
  if (!identity) log_warning("keeping the previous certificate: {}", identity.error().message);
  const bool has_changed = identity && *identity != std::exchange(identity_, *identity);
  if (!has_changed && !is_new_process) return;
  if (send(identity_socket_.get(), identity_.data(), identity_.size(), MSG_DONTWAIT) < 0)
    log_warning("{}", make_errno_error("send the certificate to the relay").message);
}

std::string RelaySupervisor::run_process(const std::stop_token& stop_token) try {
  send_identity(true);
  Time reload_time = read_monotonic_clock() + kCertificateReloadInterval;
  const auto process = ChildProcess::start(process_options_);
  if (!process) return process.error().message;
  pid_ = (*process)->get_pid();
  const std::stop_callback kill_at_stop(stop_token, [&] { (*process)->send_signal(SIGKILL); });
  for (int missed_count = 0; missed_count < kMaxMissedHeartbeatCount;) {
    if (read_monotonic_clock() >= reload_time) {
      send_identity(false);
      reload_time = read_monotonic_clock() + kCertificateReloadInterval;
    }
    const uint64_t heartbeat_count = counters_->heartbeat_count;
    if (const std::optional<int> status = (*process)->wait_for_exit(kRelayHeartbeatInterval))
      return fmt::format("it exited with status {}", *status);
    missed_count = counters_->heartbeat_count == heartbeat_count ? missed_count + 1 : 0;
  }
  return "its event loop hangs";
} catch (const std::system_error& error) {
  return fmt::format("cannot start a thread: {}", error.what());
}

}  // namespace cuckoo::platform
