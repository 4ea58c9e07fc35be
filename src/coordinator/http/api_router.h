#pragma once

#include "cluster/etcd_confirmation.h"
#include "coordinator/http/request_parser.h"
#include "coordinator/http/route_metrics.h"

namespace cuckoo::coordinator {

/// Passes each API request to its route's handler, and the handler's result or error to the caller.
class ApiRouter {
 public:
  ApiRouter(const Scheduler& scheduler, const Authenticator& authenticator,
            const cluster::EtcdGuard& etcd_guard, cluster::EtcdConfirmation& confirmation)
      : scheduler_(scheduler),
        parser_(scheduler, authenticator),
        etcd_guard_(etcd_guard),
        confirmation_(confirmation) {}

  /// Returns an indexer's reply, or nothing if this coordinator is to answer the request.
  using Forwarder = std::function<std::optional<ApiReply>(const http::Request&)>;

  /// Calls the route's handler for a request with a link, unless that is revoked.
  using LinkServer = std::function<ApiReply(const Route&, ApiRequest)>;

  /// These three are not callable once requests are handled.
  void add_route(Route route);
  void set_forwarder(Forwarder forwarder) { forwarder_ = std::move(forwarder); }
  void set_link_server(LinkServer server) { link_server_ = std::move(server); }
  Future<http::Response> handle_request(http::Request request, api::Target target);
  /// Returns the query parameters that the routes of `path` accept.
  [[nodiscard]] std::vector<std::string> list_query_names(std::string_view path) const;
  void collect_metrics(Metrics& metrics) const;

 private:
  struct Entry {
    Route route;
    std::vector<std::string> segments;
    RouteMetrics metrics;
    Time next_log_time = Time::min();
  };

  ApiReply call_handler(const Route& route, ApiRequest request);
  Future<http::Response> run_handler(Entry& entry, Result<ApiRequest> request);
  /// Moves the cause of a server error to the log, for a caller without the API key.
  Error redact_error(Entry& entry, const Error& error) const;

  const Scheduler& scheduler_;
  const RequestParser parser_;
  const cluster::EtcdGuard& etcd_guard_;
  cluster::EtcdConfirmation& confirmation_;
  std::vector<Entry> entries_;
  Forwarder forwarder_;
  LinkServer link_server_;
};

}  // namespace cuckoo::coordinator
