#include "harness/report/plot.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace cuckoo::report {
namespace {

constexpr double kLeft = 48;
constexpr double kRight = 480;
constexpr double kTop = 16;
constexpr double kBottom = 196;
constexpr std::array kSeriesColors = {"#1f6feb", "#d9730d", "#8250df"};

/// Returns 1, 2 or 5 times a power of ten, such that `range` spans at most six steps.
double choose_axis_step(double range) {
  const double power = std::pow(10, std::floor(std::log10(range / 6)));
  for (const double multiple : {1, 2, 5}) {
    if (multiple * power * 6 >= range) return multiple * power;
  }
  return 10 * power;
}

struct Scale {
  Point maximum;

  [[nodiscard]] double map_x(double x) const { return kLeft + (kRight - kLeft) * x / maximum.x; }
  [[nodiscard]] double map_y(double y) const { return kBottom - (kBottom - kTop) * y / maximum.y; }
};

std::string render_axes(const Plot& plot, const Scale& scale, double y_step) {
  std::string svg;
  for (int index = 0; index * y_step <= scale.maximum.y * 1.001; ++index) {
    svg += fmt::format(R"(<path class="grid" d="M{0} {1:.1f}H{2}"/>)"
                       R"(<text x="{0}" y="{1:.1f}" dx="-6" dy="4" text-anchor="end">{3:g}</text>)",
                       kLeft, scale.map_y(index * y_step), kRight, index * y_step);
  }
  std::vector<AxisLabel> labels = plot.x_labels;
  const double x_step = choose_axis_step(scale.maximum.x);
  for (int index = 0; plot.x_labels.empty() && index * x_step <= scale.maximum.x; ++index) {
    labels.push_back({index * x_step, fmt::format("{:g}", index * x_step)});
  }
  const auto add_label = [&](double x, double y, std::string_view text) {
    svg += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{}</text>)", scale.map_x(x),
                       y, escape_html(text));
  };
  for (const AxisLabel& label : labels) add_label(label.x, kBottom + 16, label.text);
  add_label(scale.maximum.x / 2, kBottom + 34, plot.x_title);
  for (const AxisLabel& event : plot.events) {
    svg += fmt::format(R"(<path class="event" d="M{:.1f} {}V{}"/>)", scale.map_x(event.x), kTop,
                       kBottom);
    add_label(event.x, kTop - 5, event.text);
  }
  return svg;
}

}  // namespace

std::string escape_html(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (std::string_view("<>&\"'").find(character) == std::string_view::npos) {
      escaped += character;
    } else {
      escaped += fmt::format("&#{};", static_cast<int>(character));
    }
  }
  return escaped;
}

std::string render_plot(const Plot& plot) {
  Scale scale{{1, 0.01}};
  bool has_points = false;
  for (const Series& series : plot.series) {
    for (const Point& point : series.points) {
      scale.maximum = {std::max(scale.maximum.x, point.x), std::max(scale.maximum.y, point.y)};
      has_points = true;
    }
  }
  if (!has_points) return {};
  const double y_step = choose_axis_step(scale.maximum.y);
  scale.maximum.y = std::ceil(scale.maximum.y / y_step) * y_step;

  std::string legend;
  std::string svg = render_axes(plot, scale, y_step);
  for (size_t index = 0; index < plot.series.size(); ++index) {
    const char* color = kSeriesColors[index % kSeriesColors.size()];
    legend += fmt::format(R"( <span style="color:{}">{}</span>)", color,
                          escape_html(plot.series[index].name));
    svg += fmt::format(R"(<polyline stroke="{}" points=")", color);
    for (const Point& point : plot.series[index].points) {
      svg += fmt::format("{:.1f},{:.1f} ", scale.map_x(point.x), scale.map_y(point.y));
    }
    svg += R"("/>)";
  }
  return fmt::format(R"(<figure><figcaption>{0}{1}</figcaption>)"
                     R"(<svg viewBox="0 0 500 236" role="img" aria-label="{0}">{2}</svg></figure>)",
                     escape_html(plot.title), legend, svg);
}

}  // namespace cuckoo::report
