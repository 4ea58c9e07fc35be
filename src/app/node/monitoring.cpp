#include "app/node/monitoring.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "app/config/addresses.h"
#include "app/config/secret_file.h"
#include "platform/server/child_process.h"
#include "platform/server/http_server.h"
#include "protocol/crypto.h"

namespace cuckoo::node {
namespace {

std::string escape_characters(std::string_view text, std::string_view special_characters) {
  std::string escaped;
  for (const char character : text) {
    if (special_characters.find(character) != std::string_view::npos) escaped += '\\';
    escaped += character == '\n' ? 'n' : character;
  }
  return escaped;
}

/// Returns the name and the type of the family that `metric` belongs to.
std::pair<std::string, std::string> classify_metric(
    const Metric& metric, const std::set<std::string_view>& metric_names) {
  const std::string stem = metric.name.substr(0, metric.name.rfind('_'));
  for (const char* suffix : {"_bucket", "_sum", "_count"}) {
    if (metric.name.ends_with(suffix) && metric_names.contains(stem + "_bucket")) {
      return {stem, "histogram"};
    }
  }
  return {metric.name, metric.name.ends_with("_total") ? "counter" : "gauge"};
}

std::string scrape_node(const MonitoredNode& node) {
  const platform::ProcessUsage usage = platform::measure_process_usage(getpid());
  Metrics metrics{
      {"cuckoo_ready", "1 if /readyz succeeds.", static_cast<double>(node.is_ready())},
      {"process_cpu_seconds_total", "User and kernel time.", to_seconds(usage.cpu_time)},
      {"process_resident_memory_bytes", "Resident memory.",
       static_cast<double>(usage.memory_bytes)},
  };
  node.collect_metrics(metrics);
  return format_metrics(metrics);
}

Future<http::Response> answer_monitoring_request(const MonitoredNode& node,
                                                 const std::vector<std::string>& tokens,
                                                 const http::Request& request) {
  const auto respond = [](int status, std::string body) {
    return make_ready_future(http::Response{
        status, {{"content-type", "text/plain; version=0.0.4; charset=utf-8"}}, std::move(body)});
  };
  const std::string presented_token = http::get_bearer_token(request.headers);
  const auto is_presented = [&](const std::string& token) {
    return protocol::is_equal_in_constant_time(as_byte_span(token), as_byte_span(presented_token));
  };
  const std::string path = request.target.substr(0, request.target.find('?'));
  if (path == "/healthz") return respond(200, "ok\n");
  if (path == "/readyz")
    return node.is_ready() ? respond(200, "ok\n") : respond(503, "not ready\n");
  if (path != "/metrics") return respond(404, "the paths are /metrics, /healthz and /readyz\n");
  if (!tokens.empty() && std::ranges::none_of(tokens, is_presented)) {
    return respond(401, "a bearer token from metrics_token_file is required\n");
  }
  return respond(200, scrape_node(node));
}

}  // namespace

Result<std::unique_ptr<platform::Listener>> start_monitoring_server(
    platform::EventLoop& loop, const config::NodeConfig& config, MonitoredNode node) {
  if (config.metrics_listen.empty()) return {};
  const auto address = config::parse_address_setting("metrics_listen", config.metrics_listen);
  if (!address) return address.error();
  Result<std::vector<std::string>> tokens;
  if (!config.metrics_token_file.empty()) {
    tokens = config::load_secrets("metrics_token_file", config.metrics_token_file);
  } else if (!config::is_loopback(*address)) {
    tokens = config::make_setting_error("metrics_token_file",
                                        "is required because metrics_listen is not on loopback");
  }
  if (!tokens) return tokens.error();
  return platform::start_http_server(
      loop, {.address = *address, .max_body_bytes = 0, .max_connections = 100},
      std::bind_front(answer_monitoring_request, std::move(node), *tokens));
}

std::string format_metrics(const Metrics& metrics) {
  std::set<std::string_view> metric_names;
  for (const Metric& metric : metrics) metric_names.insert(metric.name);
  std::map<std::string, std::string> families;
  for (const Metric& metric : metrics) {
    const auto [family_name, type] = classify_metric(metric, metric_names);
    std::string& text = families[family_name];
    if (text.empty()) {
      text = fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", family_name,
                         escape_characters(metric.help, "\\\n"), type);
    }
    std::vector<std::string> labels;
    labels.reserve(metric.labels.size());
    for (const auto& [name, value] : metric.labels) {
      labels.push_back(fmt::format("{}=\"{}\"", name, escape_characters(value, "\\\n\"")));
    }
    text +=
        labels.empty() ? metric.name : fmt::format("{}{{{}}}", metric.name, fmt::join(labels, ","));
    text += fmt::format(" {}\n", metric.value);
  }
  std::string document;
  for (const auto& [name, text] : families) document += text;
  return document;
}

}  // namespace cuckoo::node
