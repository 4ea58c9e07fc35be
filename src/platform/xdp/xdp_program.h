#pragma once

#include <atomic>

#include "base/datagram.h"
#include "platform/files.h"
#include "platform/xdp/bpf_object.h"
#include "platform/xdp/queue_endpoint.h"

namespace cuckoo::platform {

bool has_xdp_program(const std::string& interface_name);

/// redirect.bpf.c, attached to an interface until this object is destroyed or the process ends.
class XdpProgram {
 public:
  /// This many of an address's first datagrams are not redirected.
  static constexpr uint32_t kKernelDatagramCount = 8;

  /// `queue_count` queues, from queue 0, can then be given a socket.
  static Result<std::unique_ptr<XdpProgram>> attach(const std::string& interface_name,
                                                    uint32_t queue_count);
  XdpProgram(std::string interface_name, int interface_index, BpfObject object, FileDescriptor link,
             std::span<QueueCredit> credits)
      : interface_name_(std::move(interface_name)),
        interface_index_(interface_index),
        object_(std::move(object)),
        link_(std::move(link)),
        credits_(credits) {}
  ~XdpProgram();

  /// Redirects the datagrams that arrive on queue `queue_index` for one of `addresses`, which has
  /// at most one address per family, to the AF_XDP socket `descriptor`.
  Status add_socket(uint32_t queue_index, std::span<const SocketAddress> addresses, int descriptor);

  /// See QueueCredit. It starts at 0.
  void set_credit(uint32_t queue_index, uint32_t datagram_count) {
    std::atomic_ref(credits_[queue_index].datagram_count)
        .store(datagram_count, std::memory_order_release);
  }

  [[nodiscard]] const std::string& get_interface_name() const { return interface_name_; }
  [[nodiscard]] int get_interface_index() const { return interface_index_; }

 private:
  std::string interface_name_;
  int interface_index_;
  BpfObject object_;
  FileDescriptor link_;
  std::span<QueueCredit> credits_;
};

}  // namespace cuckoo::platform
