#include "client/api_client/coordinator_pool.h"

#include <fmt/core.h>

#include <iomanip>
#include <nlohmann/json.hpp>
#include <numeric>
#include <sstream>

#include "protocol/api/api.pb.h"

namespace cuckoo::api_client {
namespace {

/// A single URL can be a proxy's, so it stands for this many coordinators.
constexpr size_t kCoordinatorsPerProxy = 3;
/// A call ends after this many responses that it could retry. An outage that all coordinators share
/// would otherwise multiply each call by their number.
constexpr size_t kMaxErrorResponseCount = 8;

/// Returns the distance between the origins of consecutive attempts. In a long list, neighbors may
/// share a rack, so the attempts are spread over it.
size_t choose_origin_stride(size_t origin_count) {
  size_t stride = (origin_count + kMaxErrorResponseCount - 1) / kMaxErrorResponseCount;
  while (stride > 1 && std::gcd(stride, origin_count) != 1) ++stride;
  return stride;
}

/// Any JSON object, such as a proxy's status page, parses as a message of default values. But a
/// coordinator writes every field without presence, and every release has the first of those.
bool is_json_of_type(std::string_view text, const google::protobuf::Descriptor& type) {
  const auto json = nlohmann::json::parse(text, nullptr, false);
  for (int index = 0; index < type.field_count(); ++index) {
    if (!type.field(index)->has_presence()) return json.contains(type.field(index)->name());
  }
  return json.empty() == (type.field_count() == 0);
}

std::optional<int64_t> parse_date_unix_ms(const std::string& text) {
  std::istringstream stream(text);
  stream.imbue(std::locale::classic());
  std::tm date{};
  if (!(stream >> std::get_time(&date, "%a, %d %b %Y %H:%M:%S GMT"))) return std::nullopt;
  return int64_t{timegm(&date)} * 1000;
}

std::optional<int64_t> parse_server_unix_ms(const http::Response& response) {
  api::ErrorResponse body;
  if (response.status == 401 && api::parse_json(response.body, api::UnknownFields::kIgnore, body) &&
      body.error().has_server_unix_ms())
    return body.error().server_unix_ms();
  return parse_date_unix_ms(std::string(http::get_header(response.headers, "date")));
}

}  // namespace

struct CoordinatorPool::State {
  Scheduler& scheduler;
  http::Client& http_client;
  std::vector<std::string> origins;
  std::string authorization;
  /// Each entry of `origins` is the same URL, and a request names its index to the proxy.
  bool has_single_url = false;
  size_t preferred_index = 0;
  bool is_offline = false;
  bool has_received_response = false;
  std::optional<int64_t> server_unix_ms;
};

/// One request, sent to each coordinator at most once.
class CoordinatorPool::Call : public std::enable_shared_from_this<Call> {
 public:
  Call(std::shared_ptr<State> pool, http::Request request, RetryPolicy policy,
       ResponseValidator validate_response)
      : pool_(std::move(pool)),
        request_(std::move(request)),
        policy_(policy),
        validate_response_(std::move(validate_response)),
        start_time_(pool_->scheduler.now()),
        first_index_(pool_->preferred_index) {}

  Future<Result<http::Response>> start_call() {
    start_attempt();
    return promise_.get_future();
  }

 private:
  /// Returns false if no coordinator or no time is left, or the caller has its result.
  bool start_attempt() {
    const Duration elapsed = pool_->scheduler.now() - start_time_;
    const Duration timeout = policy_.timeout - elapsed;
    const size_t origin_count = pool_->origins.size();
    if (started_count_ == origin_count || timeout <= 0s ||
        response_count_ >= kMaxErrorResponseCount || promise_.get_future().is_ready())
      return false;
    const size_t origin_index =
        (first_index_ + started_count_ * choose_origin_stride(origin_count)) % origin_count;
    if (started_count_++ > 0) request_.headers["elapsed-ms"] = std::to_string(elapsed / 1ms);
    if (pool_->has_single_url) request_.headers["coordinator-index"] = std::to_string(origin_index);
    ++pending_count_;
    // Three unanswered attempts suggest an overload, which further ones would add to.
    pool_->scheduler.schedule_after(
        policy_.hedge_delay * (pending_count_ < 3 ? 1 : 4),
        [weak_call = weak_from_this(), started_count = started_count_] {
          const auto call = weak_call.lock();
          if (call && !call->is_answered_ && call->started_count_ == started_count) {
            call->start_attempt();
          }
        });
    pool_->http_client.send_request(pool_->origins[origin_index], request_, timeout)
        .then([call = shared_from_this(), origin_index](Result<http::Response> response) {
          call->finish_attempt(origin_index, std::move(response));
        });
    return true;
  }

  void finish_attempt(size_t origin_index, Result<http::Response> response) {
    --pending_count_;
    pool_->is_offline = !response;
    if (response) {
      ++response_count_;
      pool_->has_received_response = true;
      pool_->server_unix_ms = parse_server_unix_ms(*response);
    }
    if (response && response->status / 100 == 2) {
      const Status validity = validate_response_ ? validate_response_(*response) : Status();
      if (validity) {
        mark_answered(origin_index);
        return promise_.resolve(std::move(response));
      }
      response = validity.error();
    }
    Error error = response ? api::parse_error_response(*response) : response.error();
    if (policy_.confirms_unauthenticated && error.code == ErrorCode::kUnauthenticated &&
        !is_answered_ && !unconfirmed_error_) {
      unconfirmed_error_ = error;
      if (!error_) error_ = std::move(error);
      start_attempt();
      return report_final_error();
    }
    if (policy_.retries_conflict && error.code == ErrorCode::kConflict)
      error.code = ErrorCode::kUnavailable;
    if (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kUnknownOutcome) {
      // A proxy's error page is kUnknownOutcome, and says nothing about the credential.
      has_unavailable_response_ |= response && error.code == ErrorCode::kUnavailable;
      may_have_effect_ |= error.code == ErrorCode::kUnknownOutcome && request_.method != "GET";
      error.message = fmt::format("{}: {}", pool_->origins[origin_index], error.message);
      if (!is_answered_) {
        if (response && error.code == ErrorCode::kUnknownOutcome && policy_.rejection_delay > 0s) {
          pool_->scheduler.schedule_at(
              start_time_ + policy_.rejection_delay,
              [call = shared_from_this()] { call->promise_.resolve(*call->error_); });
        }
        // A coordinator's own error says more than a failure to reach another one.
        if (response || !error_) error_ = std::move(error);
        if (start_attempt()) return;
      }
    } else {
      // These can come from one coordinator's clock, configuration, load or fault.
      const bool may_be_local =
          (error.code == ErrorCode::kUnauthenticated && !policy_.is_credential_judged_by_primary) ||
          error.code == ErrorCode::kInternal ||
          (error.code == ErrorCode::kRateLimited && !policy_.retries_conflict) ||
          (policy_.retries_conflict && error.code != ErrorCode::kPermissionDenied &&
           error.code != ErrorCode::kRateLimited);
      mark_answered((origin_index + (may_be_local ? 1 : 0)) % pool_->origins.size());
      error_ = std::move(error);
      if (!policy_.requires_certain_rejection) return report_rejection(*error_);
    }
    report_final_error();
  }

  /// Does nothing while an attempt is pending.
  void report_final_error() {
    if (pending_count_ != 0 || !error_) return;
    if (unconfirmed_error_ && !is_answered_ && !has_unavailable_response_) {
      error_ = unconfirmed_error_;
      if (!policy_.requires_certain_rejection) return promise_.resolve(*error_);
    }
    if (may_have_effect_) error_->code = ErrorCode::kUnknownOutcome;
    promise_.resolve(*error_);
  }

  void report_rejection(Error error) {
    // A coordinator that sheds a creation has not looked for the room of another attempt.
    if (policy_.rejection_delay > 0s && error.code == ErrorCode::kRateLimited &&
        (may_have_effect_ || pending_count_ != 0))
      error.code = ErrorCode::kUnknownOutcome;
    const Time report_time = start_time_ + policy_.rejection_delay;
    if (pending_count_ == 0 || report_time <= pool_->scheduler.now())
      return promise_.resolve(error);
    pool_->scheduler.schedule_at(report_time,
                                 [promise = promise_, error] { promise.resolve(error); });
  }

  void mark_answered(size_t preferred_index) {
    if (!std::exchange(is_answered_, true)) pool_->preferred_index = preferred_index;
  }

  std::shared_ptr<State> pool_;
  http::Request request_;
  RetryPolicy policy_;
  ResponseValidator validate_response_;
  Time start_time_;
  size_t first_index_;
  size_t started_count_ = 0;
  size_t pending_count_ = 0;
  size_t response_count_ = 0;
  bool is_answered_ = false;
  bool may_have_effect_ = false;
  bool has_unavailable_response_ = false;
  std::optional<Error> error_;
  /// The first kUnauthenticated. It is the result if no other coordinator responds.
  std::optional<Error> unconfirmed_error_;
  Promise<Result<http::Response>> promise_;
};

CoordinatorPool::CoordinatorPool(Scheduler& scheduler, http::Client& http_client,
                                 std::vector<std::string> origins, const std::string& bearer_token,
                                 uint64_t first_index)
    : state_(std::make_shared<State>(
          State{scheduler, http_client, std::move(origins), "Bearer " + bearer_token})) {
  state_->has_single_url = state_->origins.size() == 1;
  if (state_->has_single_url)
    state_->origins = std::vector(kCoordinatorsPerProxy, state_->origins.front());
  if (!state_->origins.empty()) state_->preferred_index = first_index % state_->origins.size();
}

Future<Result<http::Response>> CoordinatorPool::send_request(
    http::Request request, RetryPolicy policy, ResponseValidator validate_response) const {
  if (state_->origins.empty()) {
    return make_ready_future<Result<http::Response>>(
        Error{ErrorCode::kInvalidArgument, "the list of coordinators is empty"});
  }
  request.headers.try_emplace("authorization", state_->authorization);
  return std::make_shared<Call>(state_, std::move(request), policy, std::move(validate_response))
      ->start_call();
}

const std::string& CoordinatorPool::get_preferred_origin() const {
  return state_->origins.at(state_->preferred_index);
}

bool CoordinatorPool::is_offline() const { return state_->is_offline; }

bool CoordinatorPool::has_received_response() const { return state_->has_received_response; }

std::optional<int64_t> CoordinatorPool::get_server_unix_ms() const {
  return state_->server_unix_ms;
}

Status CoordinatorPool::parse_response(const http::Response& response,
                                       google::protobuf::Message& body) {
  const bool is_parsed =
      http::get_header(response.headers, "content-type") == api::kProtobufContentType
          ? body.ParseFromString(response.body)
          : api::parse_json(response.body, api::UnknownFields::kIgnore, body) &&
                is_json_of_type(response.body, *body.GetDescriptor());
  if (is_parsed) return {};
  return Error{ErrorCode::kUnknownOutcome, "the response is not a valid " + body.GetTypeName()};
}

http::Request make_post_request(std::string target, const google::protobuf::Message& body) {
  return {.method = "POST",
          .target = std::move(target),
          .headers = {{"content-type", api::kJsonContentType}},
          .body = api::format_json(body)};
}

}  // namespace cuckoo::api_client
