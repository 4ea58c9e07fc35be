#include "harness/real_testbed/host_tap.h"

#include <ifaddrs.h>

#include "base/log.h"
#include "harness/tap/tap_merge.h"
#include "platform/files.h"
#include "platform/native_address.h"

namespace cuckoo::load {
namespace {

/// Below the ephemeral ports, which the clients have.
constexpr uint16_t kLastMixerPort = 16383;

Result<std::string> find_interface(const SocketAddress& address) {
  ifaddrs* list = nullptr;
  if (getifaddrs(&list) != 0) return platform::make_errno_error("list the network interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(list, freeifaddrs);
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr != nullptr && entry->ifa_addr->sa_family == AF_INET &&
        platform::to_socket_address({.generic = *entry->ifa_addr}).ip == address.ip)
      return std::string(entry->ifa_name);
  }
  return Error{ErrorCode::kInvalidArgument, "no network interface has the address of this shard, " +
                                                format_socket_address(address)};
}

}  // namespace

Result<std::unique_ptr<HostTap>> HostTap::start_tap(const std::vector<SocketAddress>& addresses,
                                                    ShardGroup& shards) {
  const SocketAddress& own_address = addresses[shards.get_own_index()];
  const Result<std::string> name = find_interface(own_address);
  if (!name) return name.error();
  Result<tap::PacketTap> tap =
      tap::PacketTap::open_tap({*name, {own_address.port, kLastMixerPort}});
  if (!tap) return tap.error();
  return std::make_unique<HostTap>(std::move(*tap), addresses, shards);
}

HostTap::HostTap(tap::PacketTap tap, std::vector<SocketAddress> addresses, ShardGroup& shards)
    : tap_(std::move(tap)),
      addresses_(std::move(addresses)),
      shards_(shards),
      thread_([this](const std::stop_token& stop) {
        // The kernel delivers packets late, so the last read is a whole interval after the stop.
        for (bool is_last_read = false; status_ && !is_last_read;) {
          is_last_read = stop.stop_requested();
          std::this_thread::sleep_for(tap::kReadInterval);
          status_ = tap_.read_packets();
        }
      }) {}

Future<Status> HostTap::send_packets() {
  thread_ = {};
  for (size_t offset = 1; offset < addresses_.size() && status_; ++offset) {
    const size_t index = (shards_.get_own_index() + offset) % addresses_.size();
    const tap::TapFile file{tap_.take_packets(addresses_[index])};
    if (file.packets.empty()) continue;
    auto reply = shards_.send_tap_file(index, history::encode_value(file));
    status_ = co_await reply;
  }
  co_return status_;
}

Status HostTap::merge_packets(const HostLayout& layout, history::History& history,
                              size_t thread_count) {
  std::vector<tap::TapFile> files;
  for (const auto& [index, bytes] : shards_.take_tap_files()) {
    if (!history::decode_value(bytes, files.emplace_back()))
      return Error{ErrorCode::kInternal, fmt::format("shard {} sent a malformed tap file", index)};
  }
  std::set<std::string> own_mixer_ids;
  for (NodeRef mixer; mixer.index < layout.spec.mixers; ++mixer.index) {
    if (layout.get_host_index(mixer) == shards_.get_own_index())
      own_mixer_ids.insert(mixer.get_id());
  }
  const Result<size_t> lost_count =
      tap::merge_taps(std::move(files), history, thread_count, own_mixer_ids);
  if (!lost_count) return lost_count.error();
  log_info("{} transmissions of frames reached no mixer's machine", *lost_count);
  return {};
}

}  // namespace cuckoo::load
