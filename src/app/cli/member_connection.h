#pragma once

#include "app/cli/performance.h"
#include "base/http/http.h"
#include "client/session/control_channel.h"
#include "client/spool/spool.h"
#include "platform/event_loop.h"

namespace cuckoo::cli {

/// What a member of `sing` or `listen` needs besides audio and sockets.
struct MemberConnection {
  /// Obtains a ticket unless `options` has one, and opens the spool.
  Status open_connection(const config::ClientConfig& config, const PerformanceOptions& options);
  /// Call it when the session has ended. Warns of the frames that remain.
  void close_spool() const;
  /// Fails if the ticket has led to another room than the one on the command line.
  [[nodiscard]] Status check_room(const pb::RoomState& state) const;

  platform::EventLoop loop;
  SecureRandom random;
  RoomId room_id = 0;
  std::unique_ptr<http::Client> http_client;
  std::string ticket;
  std::unique_ptr<session::ControlChannel> control_channel;
  /// Null if unsaved frames are kept only in memory.
  std::unique_ptr<spool::SpoolStorage> spool_storage;
  std::shared_ptr<spool::Spool> spool;
};

}  // namespace cuckoo::cli
