#include "client/capi/wakeup_pipe.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

namespace cuckoo::capi {

struct WakeupPipe::Ends {
  Ends(boost::asio::io_context& context, std::array<int, 2> descriptors)
      : reader(context, descriptors[0]), writer(context, descriptors[1]) {}

  boost::asio::posix::stream_descriptor reader;
  boost::asio::posix::stream_descriptor writer;
  std::array<char, 64> buffer{};
};

WakeupPipe::WakeupPipe(platform::EventLoop& loop, std::function<void()> handler)
    : handler_(std::move(handler)) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC | O_NONBLOCK) != 0) {
    throw std::system_error(errno, std::generic_category(), "pipe2");
  }
  ends_ = std::make_unique<Ends>(loop.get_io_context(), descriptors);
  wait_for_wakeup();
}

WakeupPipe::~WakeupPipe() = default;

void WakeupPipe::wake_loop() const {
  // If the pipe is full, a wakeup is pending already.
  [[maybe_unused]] const ssize_t count = write(ends_->writer.native_handle(), "", 1);
}

void WakeupPipe::wait_for_wakeup() {
  ends_->reader.async_read_some(boost::asio::buffer(ends_->buffer),
                                [this](boost::system::error_code error, size_t /*count*/) {
                                  if (error) return;
                                  handler_();
                                  wait_for_wakeup();
                                });
}

}  // namespace cuckoo::capi
