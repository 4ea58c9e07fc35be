#include "store/client/store_transport.h"

namespace cuckoo::store {
namespace {
constexpr char kNodeIdSeparator = '@';
}  // namespace

std::string make_store_address(const std::string& node_id, const std::string& rpc_address) {
  return node_id + kNodeIdSeparator + rpc_address;
}

Transport::Reply StoreTransport::call_method(const std::string& address, const std::string& method,
                                             std::string request, Duration timeout) {
  return call_with_parts(address, method, {std::make_shared<std::string>(std::move(request))},
                         timeout);
}

Transport::Reply StoreTransport::call_with_parts(const std::string& address,
                                                 const std::string& method,
                                                 const RequestParts& parts, Duration timeout) {
  const size_t prefix_size = address.rfind(kNodeIdSeparator) + 1;
  return transport_.call_with_parts(address.substr(prefix_size),
                                    address.substr(0, prefix_size) + method, parts, timeout);
}

void StoreTransport::set_method_handler(const std::string& method, Handler handler) {
  transport_.set_method_handler(node_id_ + kNodeIdSeparator + method, std::move(handler));
}

}  // namespace cuckoo::store
