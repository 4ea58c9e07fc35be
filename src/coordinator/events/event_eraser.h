#pragma once

#include "coordinator/events/event_mirror.h"

namespace cuckoo::coordinator {

/// Removes users' ids from the stored events.
class EventEraser {
 public:
  EventEraser(Environment environment, EventMirror& mirror)
      : environment_(environment), mirror_(mirror) {}

  /// Requires that the mirror is loaded. After success, no coordinator serves `user_id`.
  Future<Status> erase_user(std::string user_id);

 private:
  /// Erases the waiting users together, because their events can share segments.
  Detached run_erasures();
  Future<Status> erase_users(std::set<std::string> user_ids);

  Environment environment_;
  EventMirror& mirror_;
  std::vector<std::pair<std::string, Promise<Status>>> waiting_erasures_;
  bool is_erasing_ = false;
};

}  // namespace cuckoo::coordinator
