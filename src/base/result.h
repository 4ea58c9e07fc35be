#pragma once

#include <string>
#include <utility>
#include <variant>

namespace cuckoo {

/// Values are sent between nodes: append only.
enum class ErrorCode {
  kInvalidArgument = 1,
  kUnauthenticated,
  kPermissionDenied,
  kNotFound,
  kConflict,  ///< The request does not apply to the current state.
  kRateLimited,
  kNoCapacity,
  kUnavailable,     ///< The request certainly had no effect, and can be retried.
  kUnknownOutcome,  ///< A timeout or lost connection: the request may still take effect.
  kDataLoss,
  kInternal,
};

struct Error {
  ErrorCode code = ErrorCode::kInternal;
  std::string message;
};

/// A value or an expected failure. Reading the absent alternative throws.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result() = default;
  Result(T value) : state_(std::move(value)) {}
  Result(Error error) : state_(std::move(error)) {}

  explicit operator bool() const { return state_.index() == 0; }
  T& operator*() { return std::get<0>(state_); }
  const T& operator*() const { return std::get<0>(state_); }
  T* operator->() { return &**this; }
  const T* operator->() const { return &**this; }
  [[nodiscard]] const Error& error() const { return std::get<1>(state_); }
  [[nodiscard]] bool has_error(ErrorCode code) const { return !*this && error().code == code; }

 private:
  std::variant<T, Error> state_;
};

using Unit = std::monostate;

/// `Status()` is success.
using Status = Result<Unit>;

}  // namespace cuckoo
