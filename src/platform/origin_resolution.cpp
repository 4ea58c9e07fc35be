#include "platform/origin_resolution.h"

#include "base/http/http.h"
#include "platform/tcp.h"

namespace cuckoo::platform {
namespace {

/// The resolver waits 5 s for each DNS server that does not answer.
constexpr Duration kOriginLookupTimeout = 30s;
/// Lookups that finish within this time of each other need no connection.
constexpr Duration kOriginProbeDelay = 100ms;

struct OriginLookups {
  size_t pending_count = 0;
  Promise<> completion;
};

Detached resolve_origin(EventLoop& loop, std::string address,
                        std::shared_ptr<OriginLookups> lookups) {
  const Time deadline = loop.now() + kOriginLookupTimeout;
  auto lookup = resolve_address(loop, std::move(address), deadline);
  const Result<std::vector<SocketAddress>> endpoints = co_await lookup;
  if (--lookups->pending_count == 0) lookups->completion.resolve({});
  if (!endpoints) co_return;
  co_await loop.sleep_for(kOriginProbeDelay);
  if (lookups->pending_count == 0) co_return;
  auto connection = connect_to_any(loop, *endpoints, deadline);
  const Result<StreamPointer> stream = co_await connection;
  if (stream) lookups->completion.resolve({});
}

}  // namespace

Future<> wait_for_origin_addresses(EventLoop& loop, const std::vector<std::string>& origins) {
  std::vector<std::string> addresses;
  for (const std::string& text : origins) {
    if (const Result<http::Origin> origin = http::parse_base_url(text))
      addresses.push_back(origin->address);
  }
  const auto lookups = std::make_shared<OriginLookups>();
  lookups->pending_count = addresses.size();
  if (addresses.empty()) lookups->completion.resolve({});
  for (const std::string& address : addresses) resolve_origin(loop, address, lookups);
  return lookups->completion.get_future();
}

}  // namespace cuckoo::platform
