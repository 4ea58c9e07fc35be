#include "app/node/monitoring.h"

#include <gtest/gtest.h>

namespace cuckoo::node {
namespace {

TEST(FormatMetricsTest, GroupsSamplesByFamilyAndEscapesLabels) {
  EXPECT_EQ(format_metrics({{"a_total", "A.", 1, {{"name", "x\"\\\n"}}},
                            {"b_bucket", "B.", 2, {{"le", "+Inf"}}},
                            {"c_count", "C.", 0.5},
                            {"b_count", "B.", 2},
                            {"a_total", "A.", 12345678901, {{"name", "y"}}}}),
            R"(# HELP a_total A.
# TYPE a_total counter
a_total{name="x\"\\\n"} 1
a_total{name="y"} 12345678901
# HELP b B.
# TYPE b histogram
b_bucket{le="+Inf"} 2
b_count 2
# HELP c_count C.
# TYPE c_count gauge
c_count 0.5
)");
}

}  // namespace
}  // namespace cuckoo::node
