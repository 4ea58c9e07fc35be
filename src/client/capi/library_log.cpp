#include "client/capi/library_log.h"

#include <fmt/core.h>

#include <cstdlib>
#include <tuple>

#include "platform/log_queue.h"

namespace cuckoo::capi {

void queue_log_message(std::string_view message) {
  std::ignore = LogQueue::get_instance().push_line(fmt::format("libcuckoo: {}\n", message));
  [[maybe_unused]] static const int kAtexitResult =
      std::atexit([] { std::ignore = LogQueue::get_instance().wait_until_empty(1s); });
}

}  // namespace cuckoo::capi
