#include <fmt/core.h>

#include <cmath>

#include "harness/report/plot.h"
#include "harness/report/report.h"
#include "harness/report/report_json.h"

namespace cuckoo::report {
namespace {

constexpr std::string_view kPageHead = R"(<!doctype html>
<html lang="en"><meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<style>
body { font: 15px/1.45 system-ui, sans-serif; color: #1f2328; max-width: 1100px; margin: 2em auto;
       padding: 0 1em }
h2 { font-size: 1.15em; margin: 1.8em 0 .5em }
section { overflow-x: auto }
table { border-collapse: collapse; font-variant-numeric: tabular-nums }
th, td { padding: .25em .8em; border-bottom: 1px solid #d8dee4; text-align: left;
         vertical-align: top }
th { color: #59636e; font-size: .87em; vertical-align: bottom }
.number { text-align: right }
.passed { color: #1a7f37 } .failed { color: #cf222e; font-weight: 600 } .invalid { color: #9a6700 }
.plots { display: grid; grid-template-columns: repeat(auto-fill, minmax(min(440px, 100%), 1fr));
         gap: 1.2em 2em }
figure { margin: 0 } figcaption { font-weight: 600 } figcaption span { margin-left: .6em }
svg text { font-size: 11px; fill: #59636e } polyline { fill: none; stroke-width: 1.8 }
.grid { stroke: #e4e8ec } .event { stroke: #cf222e; stroke-dasharray: 3 3 }
</style>
)";

struct Column {
  std::string_view title;
  /// A JSON pointer into each row.
  std::string pointer;
};

std::string render_value(const Json& value) {
  if (value.is_string()) return escape_html(value.get<std::string>());
  if (value.is_number_float()) return fmt::format("{:.2f}", value.get<double>());
  if (!value.is_array()) return value.dump();
  std::string html;
  for (const Json& element : value) html += "<div>" + render_value(element) + "</div>";
  return html;
}

/// `rows` is an array, or an object whose keys are available as "/name".
std::string render_table(std::string_view title, Json rows, const std::vector<Column>& columns) {
  if (rows.empty()) return {};
  for (const auto& [name, row] : rows.items()) row["name"] = name;
  const auto get_class = [](const Json& row, const Column& column) -> std::string {
    const Json& value = row[Json::json_pointer(column.pointer)];
    if (column.pointer == "/status") return value;
    return value.is_number() ? "number" : "";
  };
  std::string html = fmt::format("<h2>{}</h2><section><table><tr>", title);
  for (const Column& column : columns) {
    html += fmt::format(R"(<th class="{}">{}</th>)", get_class(rows.front(), column), column.title);
  }
  for (const Json& row : rows) {
    html += "</tr>\n<tr>";
    for (const Column& column : columns) {
      html += fmt::format(R"(<td class="{}">{}</td>)", get_class(row, column),
                          render_value(row[Json::json_pointer(column.pointer)]));
    }
  }
  return html + "</tr></table></section>\n";
}

std::string render_time_plots(const checker::Summary& summary) {
  Plot lag{"Lag (ms)", "capture time (s)", {{"p50"}, {"p99"}}};
  for (const history::FaultRecord& fault : summary.run.faults) {
    if (fault.has_fired) lag.events.push_back({to_seconds(fault.interval.start), fault.action});
  }
  Plot concealed{
      "Concealed (%)", lag.x_title, {{"all"}, {"without scripted loss"}}, {}, lag.events};
  for (const auto& [second, quality] : summary.time_series) {
    const double x = second + 0.5;
    if (quality.lag.count > 0) {
      lag.series[0].points.push_back({x, quality.lag.get_percentile_ms(0.5)});
      lag.series[1].points.push_back({x, quality.lag.get_percentile_ms(0.99)});
    }
    concealed.series[0].points.push_back({x, quality.concealed.get_percent()});
    concealed.series[1].points.push_back({x, quality.unscripted_concealed.get_percent()});
  }
  return render_plot(lag) + render_plot(concealed);
}

/// The x axis is -log10 of the share of values above y, which spreads out the tail.
std::string render_distribution(std::string title, const checker::Histogram& histogram) {
  Plot plot{std::move(title),
            "percentile",
            {{}},
            {{std::log10(2), "50"}, {1, "90"}, {2, "99"}, {3, "99.9"}, {4, "99.99"}}};
  for (int step = 1; step <= 100 && histogram.count > 0; ++step) {
    const double x = step / 25.0;
    plot.series[0].points.push_back({x, histogram.get_percentile_ms(1 - std::pow(10, -x))});
  }
  return render_plot(plot);
}

std::string render_plots(const checker::Summary& summary) {
  const checker::GroupFigures totals = summary.compute_totals();
  return R"(<h2>Plots</h2><div class="plots">)" + render_time_plots(summary) +
         render_distribution("Lag (ms)", totals.quality.lag) +
         render_distribution("Alignment error (ms)", totals.alignment_error) +
         render_distribution("Failover gap (ms)", totals.failover_gap) +
         render_distribution("Mix lateness (ms)", summary.mix_lateness) +
         render_distribution("Save latency (ms)", totals.save_latency) +
         render_distribution("Command latency (ms)", summary.command_latency) + "</div>\n";
}

std::string render_figures(const Json& report) {
  Json distributions;
  for (const char* key : kDistributionKeys) distributions[key] = report[key];
  Json totals;
  for (const auto& [key, value] : report.items()) {
    if (value.is_number()) totals[key]["value"] = value;
  }
  for (const std::string parent : {"cpu_seconds", "load_generator"}) {
    for (const auto& [key, value] : report[parent].items()) {
      totals[fmt::format("{}.{}", parent, key)]["value"] = value;
    }
  }
  return render_table("Distributions", distributions,
                      {{"", "/name"}, {"p50", "/p50"}, {"p99", "/p99"}, {"max", "/max"}}) +
         render_table("Totals", totals, {{"", "/name"}, {"", "/value"}});
}

std::string render_breakdowns(const Json& report) {
  const std::vector<Column> room_columns = {{"Room", "/room"},
                                            {"Id", "/room_id"},
                                            {"Group", "/group"},
                                            {"Seats", "/seats"},
                                            {"Lag p99 (ms)", "/mix_lag_p99_ms"},
                                            {"Concealed (%)", "/concealed_percent"}};
  const Json& worst = report["worst_1_percent_of_rooms"];
  return render_table("Groups", report["groups"],
                      {{"Group", "/name"},
                       {"Rooms", "/rooms_admitted"},
                       {"Refused", "/rooms_refused"},
                       {"Singers", "/peak_singers"},
                       {"Lag p50 (ms)", "/mix_lag_ms/p50"},
                       {"Lag p99 (ms)", "/mix_lag_ms/p99"},
                       {"Concealed (%)", "/concealed_percent"},
                       {"Gap max (ms)", "/failover_gap_ms/max"},
                       {"Save p99 (ms)", "/save_latency_ms/p99"}}) +
         render_table("Faults", report["faults"],
                      {{"At (s)", "/at_s"},
                       {"Action", "/action"},
                       {"Nodes", "/nodes"},
                       {"Rooms hit", "/rooms_hit"},
                       {"Gap p50 (ms)", "/gap_ms/p50"},
                       {"Gap max (ms)", "/gap_ms/max"},
                       {"Gap max, long round trip", "/long_round_trip_gap_ms/max"},
                       {"Gap max, all mixers lost", "/all_mixers_lost_gap_ms/max"},
                       {"Other rooms: lag p99 before", "/other_rooms/before/mix_lag_ms/p99"},
                       {"after", "/other_rooms/after/mix_lag_ms/p99"},
                       {"Concealed (%) before", "/other_rooms/before/concealed_percent"},
                       {"after", "/other_rooms/after/concealed_percent"}}) +
         render_table("Drift", report["drift"],
                      {{"Clocks", "/name"},
                       {"Lag p50, 30-60 s", "/before/mix_lag_ms/p50"},
                       {"last 30 s", "/after/mix_lag_ms/p50"},
                       {"Concealed (%), 30-60 s", "/before/concealed_percent"},
                       {"last 30 s", "/after/concealed_percent"}}) +
         render_table("Worst rooms by lag", worst["mix_lag_p99_ms"]["rooms"], room_columns) +
         render_table("Worst rooms by concealment", worst["concealed_percent"]["rooms"],
                      room_columns);
}

}  // namespace

std::string format_html(const checker::Verdict& verdict) {
  const Json report = build_json(verdict);
  return std::string(kPageHead) +
         fmt::format(
             R"(<title>{0}: {1}</title><h1>{0}: <span class="{1}">{1}</span></h1>)"
             R"(<p>A {2} run of {3:g} s with seed {4}: {5} rooms, {6} singers at the peak.</p>)"
             R"(<div class="invalid">{7}</div><div class="failed">{8}</div>)",
             render_value(report["workload"]), render_value(report["result"]),
             render_value(report["mode"]), report["duration_s"].get<double>(),
             report["seed"].dump(), report["rooms_admitted"].dump(), report["peak_singers"].dump(),
             render_value(report["invalid_reasons"]), render_value(report["node_crashes"])) +
         render_table("Checks", report["checks"],
                      {{"Check", "/name"},
                       {"Status", "/status"},
                       {"Cases", "/cases"},
                       {"Violations", "/violations"},
                       {"First violations", "/examples"}}) +
         render_plots(verdict.summary) + render_breakdowns(report) + render_figures(report) +
         "</html>\n";
}

}  // namespace cuckoo::report
