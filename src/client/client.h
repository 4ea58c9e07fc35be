#pragma once

#include "client/client_observer.h"
#include "client/client_options.h"

namespace cuckoo::client {

/// All of these must outlive the client.
struct ClientEnvironment {
  Scheduler& scheduler;
  Random& random;
  DatagramSender& socket;
  session::ControlChannel& control_channel;
  ClientObserver& observer;
};

}  // namespace cuckoo::client
