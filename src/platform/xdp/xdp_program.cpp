#include "platform/xdp/xdp_program.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/mman.h>

#include <cstring>

#include "base/text.h"

CUCKOO_DEFINE_BPF_OBJECT(get_redirect_object)

namespace cuckoo::platform {

bool has_xdp_program(const std::string& interface_name) {
  bpf_xdp_query_opts query{.sz = sizeof(query)};
  return bpf_xdp_query(static_cast<int>(if_nametoindex(interface_name.c_str())), 0, &query) == 0 &&
         query.attach_mode != 0;
}

Result<std::unique_ptr<XdpProgram>> XdpProgram::attach(const std::string& interface_name,
                                                       uint32_t queue_count) {
  const int interface_index = static_cast<int>(if_nametoindex(interface_name.c_str()));
  if (interface_index == 0) return make_errno_error("find interface " + quote_text(interface_name));
  Result<BpfObject> object = open_bpf_object(get_redirect_object());
  if (!object) return object.error();
  bpf_map__set_max_entries(bpf_object__find_map_by_name(object->get(), "endpoints"),
                           2 * queue_count);
  bpf_map__set_max_entries(bpf_object__find_map_by_name(object->get(), "sockets"), queue_count);
  bpf_map* const credit_map = bpf_object__find_map_by_name(object->get(), "credits");
  bpf_map__set_max_entries(credit_map, queue_count);
  if (bpf_object__load(object->get()) != 0) {
    return make_errno_error("load the XDP program, which needs CAP_BPF and CAP_NET_ADMIN");
  }
  // Unlike an attachment through netlink, a link cannot outlive the process.
  const int program = bpf_program__fd(bpf_object__next_program(object->get(), nullptr));
  FileDescriptor link(bpf_link_create(program, interface_index, BPF_XDP, nullptr));
  if (!link) {
    return make_errno_error("attach to " + quote_text(interface_name) +
                            ", which must have no other XDP program and an MTU that XDP supports");
  }
  void* const credits = mmap(nullptr, queue_count * sizeof(QueueCredit), PROT_READ | PROT_WRITE,
                             MAP_SHARED, bpf_map__fd(credit_map), 0);
  if (credits == MAP_FAILED) return make_errno_error("map the XDP program's credits");
  return std::make_unique<XdpProgram>(interface_name, interface_index, std::move(*object),
                                      std::move(link),
                                      std::span(static_cast<QueueCredit*>(credits), queue_count));
}

XdpProgram::~XdpProgram() { munmap(credits_.data(), credits_.size_bytes()); }

Status XdpProgram::add_socket(uint32_t queue_index, std::span<const SocketAddress> addresses,
                              int descriptor) {
  const auto update_map = [&](const char* name, uint32_t key, const auto& value) {
    return bpf_map__update_elem(bpf_object__find_map_by_name(object_.get(), name), &key,
                                sizeof(key), &value, sizeof(value), BPF_ANY) == 0;
  };
  bool is_updated = update_map("sockets", queue_index, descriptor);
  for (const SocketAddress& address : addresses) {
    QueueEndpoint endpoint{.port = htons(address.port),
                           .kernel_datagram_count = kKernelDatagramCount};
    std::memcpy(&endpoint.ip, address.ip.data(), sizeof(endpoint.ip));
    is_updated = is_updated &&
                 update_map("endpoints", 2 * queue_index + (address.is_ipv4() ? 0 : 1), endpoint);
  }
  return is_updated ? Status() : make_errno_error("update the XDP program's maps");
}

}  // namespace cuckoo::platform
