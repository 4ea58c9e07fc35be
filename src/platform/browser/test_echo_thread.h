#pragma once

#include "platform/browser/media_router.h"

// Test support.
namespace cuckoo::platform {

inline constexpr std::string_view kEchoTarget = "/v1/media/7500";

/// Returns a router to one mix thread, which sends every datagram back through `scheduler`.
inline std::unique_ptr<MediaRouter> create_echo_router(
    Scheduler& scheduler, std::function<void()> count_downlink = [] {}) {
  class EchoSocket final : public DatagramSender {
   public:
    EchoSocket(Scheduler& scheduler, DatagramHandler handler)
        : scheduler_(scheduler), handler_(std::make_shared<DatagramHandler>(std::move(handler))) {}

    void send_datagram(const SocketAddress& destination, ByteSpan datagram) override {
      scheduler_.schedule_after(0s, [weak_handler = std::weak_ptr(handler_), destination,
                                     bytes = std::string(as_string_view(datagram))] {
        if (const auto handler = weak_handler.lock()) (*handler)(destination, as_byte_span(bytes));
      });
    }

   private:
    Scheduler& scheduler_;
    std::shared_ptr<DatagramHandler> handler_;
  };
  return std::make_unique<MediaRouter>(
      [&scheduler](DatagramHandler handler) {
        return std::make_unique<EchoSocket>(scheduler, std::move(handler));
      },
      std::map<uint16_t, SocketAddress>{{7500, {.port = 7500}}}, std::move(count_downlink));
}

}  // namespace cuckoo::platform
