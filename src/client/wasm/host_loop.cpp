#include "client/wasm/host_loop.h"

#include "client/wasm/host.h"

namespace cuckoo::wasm {

void post_to_host(const Json& fields, std::string_view bytes) {
  const std::string json = fields.dump(-1, ' ', false, Json::error_handler_t::replace);
  host::post_message(json.data(), json.size(), bytes.data(), bytes.size());
}

Json encode_status(const Status& status) {
  if (status) return nullptr;
  return {{"code", static_cast<int>(status.error().code)}, {"message", status.error().message}};
}

Time HostLoop::now() const { return Time(from_milliseconds(host::read_monotonic_ms())); }

WallTime HostLoop::get_wall_time() const {
  return WallTime(from_milliseconds(host::read_unix_ms()));
}

void HostLoop::schedule_at(Time time, std::function<void()> callback) {
  timers_.emplace(time, std::move(callback));
}

void HostLoop::run_due_timers() {
  // The browser's clock is coarse, so a timer can schedule itself for the same reading again.
  std::vector<std::function<void()>> callbacks;
  for (const Time time = now(); get_next_timer_time() <= time;)
    callbacks.push_back(std::move(timers_.extract(timers_.begin()).mapped()));
  for (const auto& callback : callbacks) callback();
}

Time HostLoop::get_next_timer_time() const {
  return timers_.empty() ? Time::max() : timers_.begin()->first;
}

Future<Result<HostMessage>> HostLoop::call_host(Json fields, std::string_view bytes) {
  fields["requestId"] = ++last_request_id_;
  post_to_host(fields, bytes);
  return pending_requests_[last_request_id_].get_future();
}

void HostLoop::receive_reply(HostMessage reply) {
  const auto request = pending_requests_.extract(reply.fields.at("requestId").get<uint32_t>());
  if (!request) return;
  if (!reply.fields.contains("error")) return request.mapped().resolve(std::move(reply));
  request.mapped().resolve(Error{ErrorCode::kUnknownOutcome, reply.fields.at("error")});
}

}  // namespace cuckoo::wasm
