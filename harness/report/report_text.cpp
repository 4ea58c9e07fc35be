#include <fmt/core.h>

#include "harness/report/report.h"
#include "harness/report/report_json.h"

namespace cuckoo::report {
namespace {

constexpr size_t kPrintedExampleCount = 3;

/// Replaces control characters, which a terminal would interpret.
std::string sanitize_text(const Json& value) {
  auto text = value.get<std::string>();
  std::ranges::replace_if(
      text, [](unsigned char byte) { return byte < 0x20 || byte == 0x7F; }, '?');
  return text;
}

std::string format_check_lines(const Json& checks) {
  std::string text = fmt::format("{:<22}{:>14}{:>12}\n", "check", "cases", "violations");
  for (const auto& [name, check] : checks.items()) {
    text += fmt::format("{:<22}{:>14}{:>12}  {}\n", name, check["cases"].dump(),
                        check["violations"].dump(),
                        check["status"] == "failed" ? "FAILED" : sanitize_text(check["status"]));
    for (size_t index = 0; index < std::min(check["examples"].size(), kPrintedExampleCount);
         ++index) {
      text += "    " + sanitize_text(check["examples"][index]) + "\n";
    }
  }
  return text;
}

}  // namespace

std::string format_text(const checker::Verdict& verdict) {
  const Json report = build_json(verdict);
  const auto get_number = [&](const char* key) { return report[key].get<double>(); };
  std::string text = format_check_lines(report["checks"]);
  text += fmt::format("\n{:<22}{:>14}{:>12}{:>12}\n", "", "p50", "p99", "max");
  for (const char* key : kDistributionKeys) {
    const Json& figure = report[key];
    text += fmt::format("{:<22}{:>14.2f}{:>12.2f}{:>12.2f}\n", key, figure["p50"].get<double>(),
                        figure["p99"].get<double>(), figure["max"].get<double>());
  }
  text += fmt::format(
      "\n{:.0f} rooms admitted, {:.0f} refused, {:.0f} singers at the peak, {:.2f}% concealed\n"
      "{:.0f} of {:.0f} frames saved, {:.0f} takeovers ({:.0f} false)\n",
      get_number("rooms_admitted"), get_number("rooms_refused"), get_number("peak_singers"),
      get_number("concealed_percent"), get_number("frames_saved"), get_number("frames_captured"),
      get_number("takeovers"), get_number("false_takeovers"));
  if (get_number("frames_unread") > 0) {
    text +=
        fmt::format("{:.0f} saved frames were never read back, so their loss is not ruled out\n",
                    get_number("frames_unread"));
  }
  if (!verdict.summary.run.is_simulated) {
    const history::ScheduleAccuracy& schedule_accuracy = verdict.summary.run.schedule_accuracy;
    text += fmt::format("load generator: {} of {} frames over 5 ms late, at most {:.1f} ms\n",
                        schedule_accuracy.late_frame_count, schedule_accuracy.frame_count,
                        to_milliseconds(schedule_accuracy.max_lateness));
  }
  for (const Json& crash : report["node_crashes"]) text += "failed: " + sanitize_text(crash) + "\n";
  for (const Json& reason : report["invalid_reasons"]) {
    text += "invalid: " + sanitize_text(reason) + "\n";
  }
  text += fmt::format("{} ({}, seed {}): {}\n", sanitize_text(report["workload"]),
                      sanitize_text(report["mode"]), report["seed"].dump(),
                      sanitize_text(report["result"]));
  if (!verdict.summary.run.is_simulated) {
    text += fmt::format("server CPU: {:.2f} us per singer-frame\n",
                        get_number("server_cpu_us_per_singer_frame"));
  }
  return text;
}

}  // namespace cuckoo::report
