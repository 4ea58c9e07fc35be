#include "app/node/logging.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "app/config/node_config.h"
#include "platform/files.h"
#include "platform/log_queue.h"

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

class QueueSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (dropped_count_ != 0) {
      const std::string text =
          fmt::format("{} log messages were dropped: standard error was blocked", dropped_count_);
      if (push_message({message.logger_name, spdlog::level::warn, text})) dropped_count_ = 0;
    }
    if (!push_message(message)) ++dropped_count_;
  }

  void flush_() override {}

  bool push_message(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    return queue_.push_line(fmt::to_string(line));
  }

  LogQueue& queue_ = LogQueue::get_instance();
  uint64_t dropped_count_ = 0;
};

}  // namespace

void flush_log_before_exit() {
  constexpr Duration kFlushTimeout = 1s;
  pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
  if (LogQueue::get_instance().wait_until_empty(kFlushTimeout) || poll(&request, 1, 0) != 0) return;
  dup2(platform::FileDescriptor(open("/dev/null", O_WRONLY | O_CLOEXEC)).get(), STDERR_FILENO);
}

Status configure_logging(const std::string& format, const std::string& node_id) {
  if (format != "json" && format != "text") {
    return config::make_setting_error("log_format", "must be json or text");
  }
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<JsonMessageFlag>('J').set_pattern(
      format == "json" ? R"({"time":"%Y-%m-%dT%T.%eZ","level":"%l","node":"%n","message":%J})"
                       : "%Y-%m-%dT%T.%eZ %l %n: %v");
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>(node_id, std::make_shared<QueueSink>()));
  spdlog::set_formatter(std::move(formatter));
  std::ignore = std::atexit(flush_log_before_exit);
  return {};
}

}  // namespace cuckoo::node
