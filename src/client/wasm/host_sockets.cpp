#include "client/wasm/host_sockets.h"

#include "client/session/browser_url.h"
#include "client/wasm/host.h"
#include "client/wasm/host_loop.h"

namespace cuckoo::wasm {
namespace {

class HostSocket final : public DatagramSender {
 public:
  HostSocket(uint32_t id, const std::string& url) : id_(id) {
    post_to_host({{"type", "openSocket"}, {"socketId", id_}, {"url", url}});
  }
  ~HostSocket() override { post_to_host({{"type", "closeSocket"}, {"socketId", id_}}); }

  void send_datagram(const SocketAddress& /*destination*/, ByteSpan datagram) override {
    host::send_datagram(id_, datagram.data(), datagram.size());
  }

 private:
  uint32_t id_;
};

}  // namespace

HostSockets::HostSockets(const Scheduler& scheduler,
                         std::function<const pb::Placement&()> get_placement)
    : table_(scheduler,
             [get_placement = std::move(get_placement),
              last_id = uint32_t{0}](const Path& path) mutable -> std::unique_ptr<DatagramSender> {
               const std::optional<std::string> url =
                   session::find_browser_url(get_placement(), path);
               return url ? std::make_unique<HostSocket>(++last_id, *url) : nullptr;
             }) {}

void HostSockets::send_on_path(const Path& path, ByteSpan datagram) {
  Path own_path = path;
  if (path.socket_id == 0) {
    own_path.socket_id =
        first_socket_ids_.try_emplace(path.address, first_socket_ids_.size()).first->second;
  }
  table_.send_on_path(own_path, datagram);
}

}  // namespace cuckoo::wasm
