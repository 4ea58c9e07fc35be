#pragma once

#include <map>
#include <string>
#include <vector>

namespace cuckoo {

/// One sample of a counter or gauge, read when a node is scraped. Counters end in "_total".
struct Metric {
  std::string name;
  std::string help;
  double value = 0;
  std::map<std::string, std::string> labels;
};

using Metrics = std::vector<Metric>;

}  // namespace cuckoo
