#include "harness/tap/packet_tap.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>
#include <pcap/pcap.h>

#include "harness/history/block_file.h"
#include "harness/history/codec.h"
#include "harness/history/recorder.h"
#include "platform/native_address.h"
#include "platform/xdp/xdp_program.h"

namespace cuckoo::tap {
namespace {

constexpr int kSnapshotBytes = 112;
constexpr int kKernelBufferBytes = 128 << 20;
constexpr std::string_view kFileKind = "tap";

/// Removes a header from the front of `packet`. Missing bytes read as 0.
template <typename Header>
Header take_header(ByteSpan& packet) {
  Header header{};
  const size_t size = std::min(sizeof header, packet.size());
  std::memcpy(&header, packet.data(), size);
  packet = packet.subspan(size);
  return header;
}

/// Removes the IP and UDP headers from `packet`, and returns its source and destination.
std::pair<SocketAddress, SocketAddress> take_addresses(ByteSpan& packet) {
  using platform::to_socket_address;
  if (packet.front() >> 4 == IPVERSION) {
    const auto network = take_header<ip>(packet);
    const auto transport = take_header<udphdr>(packet);
    return {to_socket_address({.ipv4 = {AF_INET, transport.source, network.ip_src}}),
            to_socket_address({.ipv4 = {AF_INET, transport.dest, network.ip_dst}})};
  }
  const auto network = take_header<ip6_hdr>(packet);
  const auto transport = take_header<udphdr>(packet);
  return {to_socket_address({.ipv6 = {AF_INET6, transport.source, 0, network.ip6_src}}),
          to_socket_address({.ipv6 = {AF_INET6, transport.dest, 0, network.ip6_dst}})};
}

std::string format_file_name(const SocketAddress& client) {
  std::string name = format_socket_address(client);
  name.erase(name.rfind(':'));
  std::erase_if(name, [](char character) { return character == '[' || character == ']'; });
  return name + ".tap";
}

}  // namespace

PacketTap::PacketTap(pcap* handle, TapOptions options)
    : handle_(handle, pcap_close), options_(std::move(options)) {}

Result<PacketTap> PacketTap::open_tap(const TapOptions& options) {
  const auto [first_port, last_port] = options.ports;
  if (first_port > last_port) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("the first port {} is above the last, {}", first_port, last_port)};
  }
  std::array<char, PCAP_ERRBUF_SIZE> message{};
  pcap* handle = pcap_create(options.interface_name.c_str(), message.data());
  if (handle == nullptr) return Error{ErrorCode::kUnavailable, message.data()};
  PacketTap tap(handle, options);
  pcap_set_snaplen(handle, kSnapshotBytes);
  pcap_set_buffer_size(handle, kKernelBufferBytes);
  pcap_set_timeout(handle, kReadInterval / 2ms);
  const std::string expression = fmt::format("udp portrange {}-{}", first_port, last_port);
  bpf_program filter{};
  const bool is_open =
      pcap_activate(handle) >= 0 && pcap_setnonblock(handle, 1, message.data()) == 0 &&
      pcap_compile(handle, &filter, expression.c_str(), 1, PCAP_NETMASK_UNKNOWN) == 0 &&
      pcap_setfilter(handle, &filter) == 0;
  pcap_freecode(&filter);
  if (!is_open) return tap.make_error(pcap_geterr(handle));
  if (pcap_datalink(handle) == DLT_EN10MB) {
    tap.link_header_size_ = sizeof(ether_header);
  } else if (pcap_datalink(handle) != DLT_RAW) {
    return tap.make_error("it is neither Ethernet nor an IP tunnel");
  }
  if (const Status status = tap.check_no_xdp_program(); !status) return status.error();
  if (options.mixer_pid == 0) return tap;
  cpu_probe::start_probes(*tap.probes_, options.mixer_pid, "", first_port);
  if (tap.probes_->empty()) {
    return Error{
        ErrorCode::kInvalidArgument,
        fmt::format("process {} has no mix thread that is pinned to one CPU", options.mixer_pid)};
  }
  return tap;
}

Status PacketTap::read_packets() {
  pcap_pkthdr* header = nullptr;
  const uint8_t* bytes = nullptr;
  int result = 0;
  while ((result = pcap_next_ex(handle_.get(), &header, &bytes)) > 0) {
    // The filter has found a UDP header, so the packet is longer than its link header.
    add_packet(WallTime(header->ts.tv_sec * 1s + header->ts.tv_usec * 1us),
               ByteSpan(bytes, header->caplen).subspan(link_header_size_));
  }
  pcap_stat counts{};
  if (result < 0 || pcap_stats(handle_.get(), &counts) != 0) {
    return make_error(pcap_geterr(handle_.get()));
  }
  if (counts.ps_drop > 0) {
    return make_error(fmt::format("the tap fell behind and missed {} packets", counts.ps_drop));
  }
  return check_no_xdp_program();
}

Status PacketTap::check_no_xdp_program() const {
  if (!platform::has_xdp_program(options_.interface_name)) return {};
  return make_error("its XDP program hides packets; tap the link's other end or a mirror port");
}

void PacketTap::add_packet(WallTime time, ByteSpan packet) {
  const auto [source, destination] = take_addresses(packet);
  const history::PacketId packet_id = history::read_packet_id(packet);
  if (packet_id == 0) return;
  const bool is_from_mixer =
      source.port >= options_.ports.first && source.port <= options_.ports.second;
  packets_[{is_from_mixer ? destination.ip : source.ip}].push_back(
      {packet_id, history::to_timestamp(time - start_time_)});
}

Status PacketTap::write_files(const std::filesystem::path& output_directory) {
  TapFile file{.cpu_probes = cpu_probe::stop_probes(*probes_, monotonic_start_time_)};
  for (auto& [client, packets] : packets_) {
    file.packets = std::move(packets);
    Status status = history::write_block_file(output_directory / format_file_name(client),
                                              kFileKind, std::array{history::encode_value(file)});
    if (!status) return status;
  }
  return {};
}

Error PacketTap::make_error(std::string_view cause) const {
  return {ErrorCode::kUnavailable,
          fmt::format("cannot tap the interface {}: {}", options_.interface_name, cause)};
}

Result<TapFile> read_tap_file(const std::filesystem::path& path) {
  const auto blocks = history::read_block_file(path, kFileKind);
  if (!blocks) return blocks.error();
  TapFile file;
  if (!history::decode_value(blocks->front(), file)) {
    return Error{ErrorCode::kInvalidArgument, path.string() + ": malformed tap file"};
  }
  return file;
}

}  // namespace cuckoo::tap
