#include "app/node/logging.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "app/config/node_config.h"

namespace cuckoo::node {
namespace {

/// Writes the message as a JSON string.
class JsonMessageFlag final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    const nlohmann::json text = std::string(message.payload.begin(), message.payload.end());
    output.append(text.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  }

  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<JsonMessageFlag>();
  }
};

}  // namespace

Status configure_logging(const std::string& format, const std::string& node_id) {
  if (format != "json" && format != "text") {
    return config::make_setting_error("log_format", "must be json or text");
  }
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<JsonMessageFlag>('J').set_pattern(
      format == "json" ? R"({"time":"%Y-%m-%dT%T.%eZ","level":"%l","node":"%n","message":%J})"
                       : "%Y-%m-%dT%T.%eZ %l %n: %v");
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>(node_id, std::make_shared<spdlog::sinks::stderr_sink_mt>()));
  spdlog::set_formatter(std::move(formatter));
  return {};
}

}  // namespace cuckoo::node
