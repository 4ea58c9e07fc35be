#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/future.h"

namespace cuckoo::objects {

inline constexpr size_t kMaxObjectBytes = 1 << 30;
inline constexpr size_t kMaxPageKeys = 1000;

/// `length` bytes from `offset`, or fewer at the object's end.
struct ObjectRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

struct ObjectPage {
  /// In ascending byte order.
  std::vector<std::string> keys;
  bool has_more = false;
};

/// A bucket that all coordinators share. Used on one event loop.
///
/// A write is atomic, and is durable and visible to every later read and list once it has
/// succeeded. One that fails with kUnknownOutcome can still take effect at any later time. A call
/// fails once its transfer stalls. A back end repeats it after a transient error, if that is safe.
///
/// Keys obey check_key(). No key may be another's directory, as "a" is of "a/b".
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  /// Creates or replaces an object. A caller that has hash_content(content) passes it as `sha256`.
  Future<Status> put_object(std::string key, std::string content, std::string sha256 = "");
  /// Fails with kConflict if `key` exists.
  Future<Status> put_object_if_absent(std::string key, std::string content);
  /// Fails with kNotFound if `key` does not exist, and never because the bucket does not. A `range`
  /// that is empty or starts at or after the object's end fails with kInvalidArgument.
  Future<Result<std::string>> get_object(std::string key, std::optional<ObjectRange> range = {});
  /// Lists at most `limit` keys that start with `prefix` and are greater than `after_key`.
  Future<Result<ObjectPage>> list_objects(std::string prefix, std::string after_key = "",
                                          size_t limit = kMaxPageKeys);
  /// Succeeds also if `key` does not exist.
  Future<Status> delete_object(std::string key);
  /// Fails with kConflict if the bucket keeps deleted objects. If `prefix` is not empty, also if it
  /// can delete objects under that by itself, or make them unreadable.
  Future<Status> check_settings(std::string prefix = "");

  /// One validated call, for back ends and decorators.
  struct Request {
    enum class Kind { kPut, kPutIfAbsent, kGet, kList, kDelete, kCheckSettings };
    Kind kind = Kind::kGet;
    /// The prefix, for kList and kCheckSettings.
    std::string key;
    std::string content;
    /// Empty, or hash_content(content).
    std::string sha256;
    std::optional<ObjectRange> range;
    std::string after_key;
    size_t limit = 0;
  };
  struct Response {
    std::string content;
    ObjectPage page;
  };
  virtual Future<Result<Response>> send_request(Request request) = 0;

 private:
  Future<Status> send_write(Request::Kind kind, std::string key, std::string content,
                            std::string sha256 = "");
};

/// Returns the SHA-256 in lowercase hexadecimal digits.
std::string hash_content(std::string_view content);

/// A key has at most 512 bytes, in components that '/' separates. A component has 1 to 200 ASCII
/// letters, digits, '-', '_' and '.', and does not start with '.'.
Status check_key(std::string_view key);

/// The errors that every back end returns for these cases.
Error make_missing_object_error(std::string_view key);
Error make_existing_object_error(std::string_view key);
Error make_range_error(std::string_view key);

}  // namespace cuckoo::objects
