#include "platform/server/transport_thread.h"

#include "platform/server/scheduling.h"

namespace cuckoo::platform {

void TransportThread::start(std::string name) {
  thread_ = std::thread([this, name = std::move(name)] {
    pthread_setname_np(pthread_self(), name.c_str());
    lower_thread_priority();
    loop_.run();
  });
}

void TransportThread::stop() {
  if (!thread_.joinable()) return;
  loop_.stop();
  thread_.join();
}

}  // namespace cuckoo::platform
