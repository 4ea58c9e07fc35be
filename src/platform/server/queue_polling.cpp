#include "platform/server/queue_polling.h"

#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <sched.h>

#include <filesystem>
#include <fstream>
#include <optional>

#include "platform/xdp/queue_endpoint.h"

namespace cuckoo::platform {
namespace {

/// A mix thread that outranked its NAPI thread would keep it from emptying the queue.
constexpr int kNapiThreadPriority = 2;

/// Attaches a classic BPF program that returns `marked_result` for a marked datagram, and else 0.
bool attach_mark_filter(int descriptor, int option, uint32_t marked_result) {
  std::array<sock_filter, 4> instructions{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_LL_OFF + ETH_ALEN)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kPollingSocketMark, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, marked_result),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  return setsockopt(descriptor, SOL_SOCKET, option, &program, sizeof(program)) == 0;
}

bool set_socket_option(int descriptor, int name, int value) {
  return setsockopt(descriptor, SOL_SOCKET, name, &value, sizeof(value)) == 0;
}

std::optional<pid_t> find_thread_by_name(const std::string& name) {
  std::error_code error;
  for (std::filesystem::directory_iterator process("/proc", error), end; process != end;
       process.increment(error)) {
    std::string process_name;
    std::ifstream(process->path() / "comm") >> process_name;
    if (process_name == name) return std::stoi(process->path().filename());
  }
  return std::nullopt;
}

}  // namespace

Result<std::unique_ptr<MediaSocket>> open_polling_socket(const MediaSocket& socket, int budget) {
  const NativeAddress address = to_native_address(socket.get_address());
  FileDescriptor descriptor(
      ::socket(address.generic.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int polling = descriptor.get();
  // The first filter drops what arrives before the second chooses between the two sockets.
  const bool is_open = descriptor && attach_mark_filter(polling, SO_ATTACH_FILTER, UINT32_MAX) &&
                       set_socket_option(socket.get_descriptor(), SO_REUSEPORT, 1) &&
                       set_socket_option(polling, SO_REUSEPORT, 1) &&
                       set_socket_option(polling, SO_TIMESTAMPNS, 1) &&
                       bind(polling, &address.generic, address.get_size()) == 0 &&
                       attach_mark_filter(polling, SO_ATTACH_REUSEPORT_CBPF, 1);
  if (!is_open) return make_errno_error("open a second socket on the media port");
  if (!set_socket_option(polling, SO_BUSY_POLL, 1) ||
      !set_socket_option(polling, SO_PREFER_BUSY_POLL, 1) ||
      !set_socket_option(polling, SO_BUSY_POLL_BUDGET, budget))
    return make_errno_error("enable busy polling");
  return std::make_unique<MediaSocket>(std::move(descriptor));
}

uint32_t get_napi_id(const MediaSocket& socket) {
  uint32_t napi_id = 0;
  socklen_t size = sizeof(napi_id);
  getsockopt(socket.get_descriptor(), SOL_SOCKET, SO_INCOMING_NAPI_ID, &napi_id, &size);
  return napi_id;
}

Status pin_napi_thread(const std::string& interface_name, uint32_t napi_id, int core) {
  const std::string name = fmt::format("napi/{}-{}", interface_name, napi_id);
  const std::optional<pid_t> thread_id = find_thread_by_name(name);
  if (!thread_id) return {};
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(core, &cores);
  const sched_param parameters{.sched_priority = kNapiThreadPriority};
  if (sched_setscheduler(*thread_id, SCHED_FIFO, &parameters) == 0 &&
      sched_setaffinity(*thread_id, sizeof(cores), &cores) == 0)
    return {};
  return make_errno_error(
      fmt::format("move thread {} to core {}, which needs CAP_SYS_NICE", name, core));
}

}  // namespace cuckoo::platform
