#include "objects/backends/s3_store.h"

#include <curl/curl.h>
#include <fmt/format.h>

#include <charconv>
#include <pugixml.hpp>
#include <regex>
#include <thread>

#include "base/check.h"
#include "base/text.h"
#include "objects/backends/lifecycle_rules.h"
#include "objects/backends/threaded_store.h"

namespace cuckoo::objects {
namespace {

constexpr size_t kS3ThreadCount = 128;
constexpr long kTransferBufferBytes = 120 << 10;
constexpr Duration kS3ConnectTimeout = 3s;
constexpr int kS3AttemptCount = 5;
/// Doubles with each retry.
constexpr Duration kFirstS3RetryDelay = 25ms;

/// Limits the retries to a tenth of the answered requests, beyond a reserve, so that they do not
/// add to an overload. Used on several threads at once.
class RetryBudget {
 public:
  void record_answer() { add_credit(1); }
  bool try_spend_retry() { return add_credit(-kRetryCost); }

 private:
  static constexpr int kRetryCost = 10;
  static constexpr int kMaxCredit = 100 * kRetryCost;

  bool add_credit(int amount) {
    for (int credit = credit_; credit + amount >= 0;) {
      if (credit_.compare_exchange_weak(credit, std::min(credit + amount, kMaxCredit))) return true;
    }
    return false;
  }

  std::atomic<int> credit_ = kMaxCredit;
};

struct HttpRequest {
  const char* method = "GET";
  /// After the bucket's URL. libcurl signs the query as it is, so its names must be sorted.
  std::string target;
  std::string_view body;
  /// Empty, or hash_content(body).
  std::string_view body_sha256;
  std::vector<std::string> headers;
};

struct HttpResponse {
  long status = 0;
  std::string body;
  /// An earlier attempt of the request can have had an effect.
  bool is_retried = false;

  [[nodiscard]] std::string get_error_code() const {
    pugi::xml_document document;
    if (status >= 300) document.load_buffer(body.data(), body.size());
    return document.child("Error").child_value("Code");
  }
};

/// `key` has only characters that check_key() allows.
std::string escape_query_value(const std::string& key) {
  std::string text;
  for (const char character : key) text += character == '/' ? "%2F" : std::string(1, character);
  return text;
}

size_t append_response_body(char* bytes, size_t /*size*/, size_t count, std::string* body) {
  if (body->size() + count > kMaxObjectBytes) return 0;
  body->append(bytes, count);
  return count;
}

size_t reserve_response_body(char* bytes, size_t /*size*/, size_t count, std::string* body) {
  constexpr std::string_view kName = "Content-Length: ";
  constexpr size_t kMaxReservedBytes = 16 << 20;
  size_t byte_count = 0;
  if (std::string_view(bytes, count).starts_with(kName))
    std::from_chars(bytes + kName.size(), bytes + count, byte_count);
  body->reserve(std::min(byte_count, kMaxReservedBytes));
  return count;
}

Error make_status_error(const HttpResponse& response) {
  const bool is_refused = !response.is_retried && response.status < 500 && response.status != 409;
  return {is_refused ? ErrorCode::kUnavailable : ErrorCode::kUnknownOutcome,
          fmt::format("the object store answered with status {} and code {}", response.status,
                      quote_text(response.get_error_code()))};
}

/// One HTTP request's part of a call's progress.
struct Transfer {
  CallProgress& progress;
  const uint64_t initial_byte_count = progress.byte_count;
};

int record_transfer_progress(Transfer* transfer, curl_off_t, curl_off_t received_byte_count,
                             curl_off_t, curl_off_t sent_byte_count) {
  transfer->progress.byte_count =
      transfer->initial_byte_count + received_byte_count + sent_byte_count;
  return transfer->progress.is_abandoned ? 1 : 0;
}

/// A write is repeated only once the server itself has answered. After a broken connection or a
/// proxy's error, the first one could still take effect later than the second.
bool is_retriable(const HttpRequest& request, const Result<HttpResponse>& response) {
  if (response && (response->status == 500 || response->status == 503 || response->status == 429))
    return true;
  return std::string_view(request.method) == "GET" &&
         (!response || response->status == 502 || response->status == 504);
}

/// Serves one request.
class S3Call {
 public:
  using Request = ObjectStore::Request;
  using Response = ObjectStore::Response;

  S3Call(const S3Options& options, const std::string& bucket_url, const std::string& prefix,
         RetryBudget& retry_budget, CallProgress& progress)
      : options_(options),
        bucket_url_(bucket_url),
        prefix_(prefix),
        retry_budget_(retry_budget),
        progress_(progress) {}

  [[nodiscard]] Result<Response> serve_request(const Request& request) const {
    const std::string target = "/" + prefix_ + request.key;
    HttpRequest http{.target = target};
    switch (request.kind) {
      case Request::Kind::kList:
        return list_keys(request);
      case Request::Kind::kCheckSettings:
        return check_settings(request.key);
      case Request::Kind::kPutIfAbsent:
        http.headers.emplace_back("If-None-Match: *");
        [[fallthrough]];
      case Request::Kind::kPut:
        http.method = "PUT";
        http.body = request.content;
        http.body_sha256 = request.sha256;
        break;
      case Request::Kind::kDelete:
        http.method = "DELETE";
        break;
      case Request::Kind::kGet:
        if (!request.range) break;
        http.headers.push_back(fmt::format("Range: bytes={}-{}", request.range->offset,
                                           request.range->offset + request.range->length - 1));
        break;
    }
    Result<HttpResponse> response = send_request(http);
    if (!response) return response.error();
    const bool is_deletion = request.kind == Request::Kind::kDelete;
    if (response->status == (is_deletion ? 204 : request.range ? 206 : 200))
      return Response{std::move(response->body)};
    if (response->status == 412 && response->is_retried) {
      return Error{ErrorCode::kUnknownOutcome,
                   fmt::format("object {} exists, perhaps from this request", request.key)};
    }
    if (response->status == 412) return make_existing_object_error(request.key);
    if (response->status == 416) return make_range_error(request.key);
    if (response->get_error_code() != "NoSuchKey") return make_status_error(*response);
    if (is_deletion) return Response();
    return make_missing_object_error(request.key);
  }

 private:
  [[nodiscard]] Result<HttpResponse> send_request(const HttpRequest& request) const {
    Duration delay = kFirstS3RetryDelay;
    for (int attempt_count = 1;; ++attempt_count, delay *= 2) {
      Result<HttpResponse> response = send_attempt(request);
      if (response) response->is_retried = attempt_count > 1;
      if (!is_retriable(request, response)) {
        if (response) retry_budget_.record_answer();
        return response;
      }
      if (attempt_count == kS3AttemptCount || progress_.is_abandoned ||
          !retry_budget_.try_spend_retry())
        return response;
      // The clock's last digits spread the retries of requests that have failed together.
      std::this_thread::sleep_for(delay +
                                  std::chrono::steady_clock::now().time_since_epoch() % delay);
      if (progress_.is_abandoned) return response;
    }
  }

  [[nodiscard]] Result<HttpResponse> send_attempt(const HttpRequest& request) const {
    // A handle keeps its connection between requests.
    thread_local const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle(
        curl_easy_init(), curl_easy_cleanup);
    curl_easy_reset(handle.get());
    const auto set_option = [](CURLoption option, auto value) {
      CUCKOO_CHECK(curl_easy_setopt(handle.get(), option, value) == CURLE_OK);
    };
    // The server refuses a body that does not have this hash.
    const std::string hash_header =
        "x-amz-content-sha256: " + (request.body_sha256.empty() ? hash_content(request.body)
                                                                : std::string(request.body_sha256));
    const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
        curl_slist_append(nullptr, hash_header.c_str()), curl_slist_free_all);
    for (const std::string& header : request.headers)
      curl_slist_append(headers.get(), header.c_str());
    if (std::string_view(request.method) == "PUT") {
      curl_slist_append(headers.get(), "Content-Type: application/octet-stream");
      set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
      set_option(CURLOPT_POSTFIELDS, request.body.data());
    }
    HttpResponse response;
    set_option(CURLOPT_CUSTOMREQUEST, request.method);
    set_option(CURLOPT_URL, (bucket_url_ + request.target).c_str());
    set_option(CURLOPT_HTTPHEADER, headers.get());
    set_option(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", options_.region).c_str());
    set_option(CURLOPT_USERPWD, options_.credentials.c_str());
    if (!options_.ca_file.empty()) set_option(CURLOPT_CAINFO, options_.ca_file.c_str());
    set_option(CURLOPT_PROXY, "");
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_CONNECTTIMEOUT_MS, static_cast<long>(kS3ConnectTimeout / 1ms));
    Transfer transfer{progress_};
    set_option(CURLOPT_NOPROGRESS, 0L);
    set_option(CURLOPT_XFERINFOFUNCTION, record_transfer_progress);
    set_option(CURLOPT_XFERINFODATA, &transfer);
    set_option(CURLOPT_BUFFERSIZE, kTransferBufferBytes);
    set_option(CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferBytes);
    set_option(CURLOPT_HEADERFUNCTION, reserve_response_body);
    set_option(CURLOPT_HEADERDATA, &response.body);
    set_option(CURLOPT_WRITEFUNCTION, append_response_body);
    set_option(CURLOPT_WRITEDATA, &response.body);
    const CURLcode code = curl_easy_perform(handle.get());
    if (code != CURLE_OK) {
      // libcurl resends a request on a closed connection, so even a refusal proves nothing.
      return Error{ErrorCode::kUnknownOutcome,
                   fmt::format("the object store did not answer: {}", curl_easy_strerror(code))};
    }
    curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &response.status);
    return response;
  }

  /// Returns the element `root_name`, or an empty one for a setting that the bucket lacks.
  Result<pugi::xml_node> get_document(const std::string& query, const char* root_name,
                                      pugi::xml_document& document) const {
    const Result<HttpResponse> response = send_request({.target = "?" + query});
    if (!response) return response.error();
    const std::string code = response->get_error_code();
    if (code == "NoSuchLifecycleConfiguration" || code == "NotImplemented") return pugi::xml_node();
    if (response->status != 200) return make_status_error(*response);
    if (!document.load_buffer(response->body.data(), response->body.size()) ||
        !document.child(root_name))
      return Error{ErrorCode::kUnavailable, fmt::format("the answer is no {}", root_name)};
    return document.child(root_name);
  }

  [[nodiscard]] Result<Response> list_keys(const Request& request) const {
    Response response;
    const std::string& after_key = request.after_key;
    // A server may return fewer keys than it was asked for, and even none.
    std::string token_parameter;
    do {
      const std::string query = fmt::format(
          "{}list-type=2&max-keys={}&prefix={}{}", token_parameter,
          request.limit - response.page.keys.size(), escape_query_value(prefix_ + request.key),
          after_key.empty() ? "" : "&start-after=" + escape_query_value(prefix_ + after_key));
      pugi::xml_document document;
      const Result<pugi::xml_node> result = get_document(query, "ListBucketResult", document);
      if (!result) return result.error();
      if (!*result) return Error{ErrorCode::kUnavailable, "the object store cannot list objects"};
      for (const pugi::xml_node entry : result->children("Contents")) {
        const std::string_view key = entry.child_value("Key");
        if (key.starts_with(prefix_ + request.key) && check_key(key.substr(prefix_.size())))
          response.page.keys.emplace_back(key.substr(prefix_.size()));
      }
      response.page.has_more = result->child("IsTruncated").text().as_bool();
      const std::unique_ptr<char, decltype(&curl_free)> token(
          curl_easy_escape(nullptr, result->child_value("NextContinuationToken"), 0), curl_free);
      if (response.page.has_more && *token == '\0')
        return Error{ErrorCode::kUnavailable, "a truncated list has no NextContinuationToken"};
      token_parameter = fmt::format("continuation-token={}&", token.get());
    } while (response.page.has_more && response.page.keys.size() < request.limit);
    return response;
  }

  [[nodiscard]] Result<Response> check_settings(const std::string& key_prefix) const {
    pugi::xml_document document;
    const auto versioning = get_document("versioning=", "VersioningConfiguration", document);
    if (!versioning) return versioning.error();
    // With the status Suspended, the earlier versions remain.
    if (*versioning->child_value("Status") != '\0') {
      return Error{ErrorCode::kConflict,
                   "the bucket has or had versioning, which keeps deleted and erased audio"};
    }
    if (key_prefix.empty()) return Response();
    const auto lifecycle = get_document("lifecycle=", "LifecycleConfiguration", document);
    if (!lifecycle) return lifecycle.error();
    if (const Status status = check_lifecycle_rules(*lifecycle, prefix_ + key_prefix); !status)
      return status.error();
    return Response();
  }

  const S3Options& options_;
  const std::string& bucket_url_;
  /// Empty, or ends with '/'.
  const std::string& prefix_;
  RetryBudget& retry_budget_;
  CallProgress& progress_;
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_s3_store(platform::EventLoop& loop, S3Options options) {
  const std::regex pattern(R"(((https://([-.\w]+|\[[:\da-f]+\])|)"
                           R"(http://(localhost|127(\.\d+){3}|\[::1\])))"
                           R"((:\d+)?/[\w][-.\w]*)(/(.+?))?/?)");
  std::smatch match;
  if (options.url.size() > 400 || !std::regex_match(options.url, match, pattern) ||
      (match[8].matched && !check_key(match.str(8)))) {
    return Error{ErrorCode::kInvalidArgument,
                 "expected https://HOST[:PORT]/BUCKET[/PREFIX], or http:// on loopback"};
  }
  CUCKOO_CHECK(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK);
  const auto serve_request = [options, bucket_url = match.str(1),
                              prefix = match[8].matched ? match.str(8) + "/" : "",
                              retry_budget = std::make_shared<RetryBudget>()](
                                 const ObjectStore::Request& request, CallProgress& progress) {
    return S3Call(options, bucket_url, prefix, *retry_budget, progress).serve_request(request);
  };
  return create_threaded_store(loop, kS3ThreadCount, options.timeout, serve_request);
}

}  // namespace cuckoo::objects
