#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "base/scheduler.h"

namespace cuckoo::wasm {

using Json = nlohmann::json;

/// What the module and the host exchange. "type" says what the other fields are.
struct HostMessage {
  Json fields;
  std::string bytes;
};

void post_to_host(const Json& fields, std::string_view bytes = {});
/// Returns null for success.
Json encode_status(const Status& status);

/// The Worker's event loop: timers that the host runs, and requests that the host answers.
class HostLoop final : public Scheduler {
 public:
  [[nodiscard]] Time now() const override;
  [[nodiscard]] WallTime get_wall_time() const override;
  void schedule_at(Time time, std::function<void()> callback) override;

  /// Runs the timers that were due when it was called.
  void run_due_timers();
  [[nodiscard]] Time get_next_timer_time() const;

  /// Adds "requestId" to `fields`. A reply with "error" gives kUnknownOutcome.
  Future<Result<HostMessage>> call_host(Json fields, std::string_view bytes);
  void receive_reply(HostMessage reply);

 private:
  std::multimap<Time, std::function<void()>> timers_;
  std::map<uint32_t, Promise<Result<HostMessage>>> pending_requests_;
  uint32_t last_request_id_ = 0;
};

}  // namespace cuckoo::wasm
