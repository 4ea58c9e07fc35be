#pragma once

#include <string>
#include <vector>

namespace cuckoo::report {

std::string escape_html(std::string_view text);

struct Point {
  double x = 0;
  double y = 0;
};

struct Series {
  std::string name;
  std::vector<Point> points;
};

struct AxisLabel {
  double x = 0;
  std::string text;
};

/// A line plot whose axes start at zero.
struct Plot {
  std::string title;
  std::string x_title;
  std::vector<Series> series;
  std::vector<AxisLabel> x_labels;  ///< Empty: evenly spaced numbers.
  std::vector<AxisLabel> events;    ///< Drawn as vertical lines.
};

/// Returns a <figure> with inline SVG, or nothing if the plot has no points.
std::string render_plot(const Plot& plot);

}  // namespace cuckoo::report
