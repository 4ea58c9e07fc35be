#pragma once

#include <string>

#include "platform/server/media_socket.h"

// An empty AF_XDP ring means that nothing has arrived only if the mix thread has just polled the
// ring's own queue, and the driver is not waiting to run on another core.

namespace cuckoo::platform {

/// Opens a second socket on `socket`'s address, each read of which polls the interface's queue.
/// A socket keeps the queue of its first datagram, so this one gets only those that the XDP
/// program has marked.
Result<std::unique_ptr<MediaSocket>> open_polling_socket(const MediaSocket& socket, int budget);

/// Returns the id of the NAPI instance that `socket` polls, or 0.
uint32_t get_napi_id(const MediaSocket& socket);

/// If that NAPI instance has a kernel thread, runs it on `core`, above the mix thread's priority.
Status pin_napi_thread(const std::string& interface_name, uint32_t napi_id, int core);

}  // namespace cuckoo::platform
