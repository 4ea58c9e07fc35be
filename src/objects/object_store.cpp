#include "objects/object_store.h"

#include <fmt/format.h>

#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/hex.hpp>

#include "base/check.h"
#include "base/text.h"

namespace cuckoo::objects {

std::string hash_content(std::string_view content) {
  // Twice as fast on large inputs as protocol::compute_sha256(), whose library clients link.
  static EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  std::array<uint8_t, 32> digest{};
  CUCKOO_CHECK(
      EVP_Digest(content.data(), content.size(), digest.data(), nullptr, kAlgorithm, nullptr) == 1);
  return boost::algorithm::hex_lower(std::string(digest.begin(), digest.end()));
}

Status check_key(std::string_view key) {
  constexpr std::string_view kCharacters =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_.";
  bool is_valid = key.size() <= 512;
  for (size_t start = 0; is_valid && start <= key.size();) {
    const std::string_view component = key.substr(start, key.find('/', start) - start);
    is_valid = !component.empty() && component.size() <= 200 && component.front() != '.' &&
               component.find_first_not_of(kCharacters) == std::string_view::npos;
    start += component.size() + 1;
  }
  if (is_valid) return {};
  return Error{ErrorCode::kInvalidArgument, "invalid object key " + quote_text(key)};
}

Error make_missing_object_error(std::string_view key) {
  return {ErrorCode::kNotFound, fmt::format("object {} does not exist", key)};
}

Error make_existing_object_error(std::string_view key) {
  return {ErrorCode::kConflict, fmt::format("object {} already exists", key)};
}

Error make_range_error(std::string_view key) {
  return {ErrorCode::kInvalidArgument, fmt::format("the range has no byte of object {}", key)};
}

Future<Status> ObjectStore::send_write(Request::Kind kind, std::string key, std::string content,
                                       std::string sha256) {
  if (Status status = check_key(key); !status) co_return status;
  if (content.size() > kMaxObjectBytes) {
    co_return Error{ErrorCode::kInvalidArgument,
                    fmt::format("object {} exceeds {} bytes", key, kMaxObjectBytes)};
  }
  Request request{.kind = kind,
                  .key = std::move(key),
                  .content = std::move(content),
                  .sha256 = std::move(sha256)};
  const Result<Response> response = co_await send_request(std::move(request));
  co_return response ? Status() : response.error();
}

Future<Status> ObjectStore::put_object(std::string key, std::string content, std::string sha256) {
  return send_write(Request::Kind::kPut, std::move(key), std::move(content), std::move(sha256));
}

Future<Status> ObjectStore::put_object_if_absent(std::string key, std::string content) {
  return send_write(Request::Kind::kPutIfAbsent, std::move(key), std::move(content));
}

Future<Status> ObjectStore::delete_object(std::string key) {
  return send_write(Request::Kind::kDelete, std::move(key), "");
}

Future<Result<std::string>> ObjectStore::get_object(std::string key,
                                                    std::optional<ObjectRange> range) {
  if (const Status status = check_key(key); !status) co_return status.error();
  if (range && (range->length == 0 || range->offset >= kMaxObjectBytes))
    co_return make_range_error(key);
  if (range) range->length = std::min<uint64_t>(range->length, kMaxObjectBytes);
  Request request{.kind = Request::Kind::kGet, .key = std::move(key), .range = range};
  Result<Response> response = co_await send_request(std::move(request));
  if (!response) co_return response.error();
  co_return std::move(response->content);
}

Future<Result<ObjectPage>> ObjectStore::list_objects(std::string prefix, std::string after_key,
                                                     size_t limit) {
  // Both may end anywhere in a key.
  for (const std::string& key_start : {prefix, after_key}) {
    if (const Status status = check_key(key_start + "x"); !status) co_return status.error();
  }
  Request request{.kind = Request::Kind::kList,
                  .key = std::move(prefix),
                  .after_key = std::move(after_key),
                  .limit = std::clamp<size_t>(limit, 1, kMaxPageKeys)};
  Result<Response> response = co_await send_request(std::move(request));
  if (!response) co_return response.error();
  co_return std::move(response->page);
}

Future<Status> ObjectStore::check_settings(std::string prefix) {
  Request request{.kind = Request::Kind::kCheckSettings, .key = std::move(prefix)};
  const Result<Response> response = co_await send_request(std::move(request));
  co_return response ? Status() : response.error();
}

}  // namespace cuckoo::objects
