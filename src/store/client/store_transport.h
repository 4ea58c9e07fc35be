#pragma once

#include "cluster/environment.h"

namespace cuckoo::store {

/// Returns the form of an address that StoreTransport accepts, and that the placement map holds.
std::string make_store_address(const std::string& node_id, const std::string& rpc_address);

/// Delivers a call only to the store that its address names. Another store that has taken over the
/// network address would otherwise vote for data that it never had, and acknowledge a write twice.
class StoreTransport final : public Transport {
 public:
  /// `node_id` is needed only to register handlers.
  explicit StoreTransport(Environment environment, std::string node_id = "")
      : transport_(environment.transport),
        environment_(environment),
        node_id_(std::move(node_id)) {}
  /// For calls only, without get_environment().
  explicit StoreTransport(Transport& transport) : transport_(transport) {}

  /// The constructor's environment with this transport.
  Environment get_environment() {
    const Environment& base = environment_.value();
    return {base.scheduler, base.random, *this, base.key_value_store, base.etcd_guard};
  }

  Reply call_method(const std::string& address, const std::string& method, std::string request,
                    Duration timeout) override;
  Reply call_with_parts(const std::string& address, const std::string& method,
                        const RequestParts& parts, Duration timeout) override;
  void set_method_handler(const std::string& method, Handler handler) override;

 private:
  Transport& transport_;
  std::optional<Environment> environment_;
  std::string node_id_;
};

}  // namespace cuckoo::store
