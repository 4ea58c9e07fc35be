#pragma once

#include <filesystem>
#include <memory>

#include "base/datagram.h"
#include "harness/cpu_probe/cpu_probe.h"

struct pcap;

namespace cuckoo::tap {

/// A media packet passed the network interface of a mixer's machine.
struct PacketRecord {
  history::PacketId packet_id = 0;
  history::Timestamp time{};  ///< By that machine's kernel, since the tap was opened.
  CUCKOO_FIELDS(packet_id, time)
};

/// The packets between one mixer's machine and one load machine, in both directions.
using PacketTable = history::Table<PacketRecord>;

struct TapFile {
  PacketTable packets;
  std::vector<history::CpuProbeRecord> cpu_probes;  ///< On the packets' clock, without node ids.
  CUCKOO_FIELDS(packets, cpu_probes)
};

struct TapOptions {
  std::string interface_name;
  std::pair<uint16_t, uint16_t> ports;  ///< The mixer's first and last.
  pid_t mixer_pid = 0;                  ///< If not 0, the CPUs of its mix threads are probed.
};

/// The kernel passes packets on after at most this long, and buffers several seconds of them.
inline constexpr Duration kReadInterval = 100ms;

/// Observes a mixer's UDP ports from outside its process. It holds 16 bytes per packet.
class PacketTap {
 public:
  /// Needs CAP_NET_RAW.
  static Result<PacketTap> open_tap(const TapOptions& options);

  /// Never blocks. Fails once the kernel has dropped a packet, which would pass for network loss.
  Status read_packets();
  /// Removes and returns the packets of the clients with the IP address of `client`.
  PacketTable take_packets(const SocketAddress& client) {
    return std::exchange(packets_[{client.ip}], {});
  }
  /// Stops the probes, and writes ADDRESS.tap for each IP address of clients.
  Status write_files(const std::filesystem::path& output_directory);

 private:
  PacketTap(pcap* handle, TapOptions options);
  [[nodiscard]] Status check_no_xdp_program() const;
  void add_packet(WallTime time, ByteSpan packet);
  [[nodiscard]] Error make_error(std::string_view cause) const;

  std::shared_ptr<pcap> handle_;
  TapOptions options_;
  size_t link_header_size_ = 0;
  WallTime start_time_ = std::chrono::system_clock::now();
  Time monotonic_start_time_{std::chrono::steady_clock::now().time_since_epoch()};
  std::unique_ptr<std::deque<cpu_probe::CpuProbe>> probes_ =
      std::make_unique<std::deque<cpu_probe::CpuProbe>>();
  /// By the client's address, with port 0.
  std::map<SocketAddress, PacketTable> packets_;
};

Result<TapFile> read_tap_file(const std::filesystem::path& path);

}  // namespace cuckoo::tap
