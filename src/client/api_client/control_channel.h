#pragma once

#include <memory>
#include <vector>

#include "base/http/http.h"
#include "base/scheduler.h"
#include "client/session/control_channel.h"

namespace cuckoo::api_client {

/// Returns a member's channel to the coordinators at `origins` ("http://HOST:PORT"). `ticket` names
/// the room, and uploads need none. The references must live as long as the event loop runs; the
/// channel need not.
std::unique_ptr<session::ControlChannel> create_control_channel(Scheduler& scheduler,
                                                                http::Client& http_client,
                                                                std::vector<std::string> origins,
                                                                const std::string& ticket);

}  // namespace cuckoo::api_client
