#include "coordinator/uploads/upload_rules.h"

#include <gtest/gtest.h>

namespace cuckoo::coordinator {
namespace {

TEST(UploadRulesTest, WallClockDoesNotMakeTheRefusalOfARecoveredTakeFinal) {
  api::Take take;
  take.mutable_description()->set_started_unix_ms(to_unix_ms(WallTime() + 24h));
  EXPECT_TRUE(plan_upload(take, {}, {}, WallTime() + 48h).has_error(ErrorCode::kConflict));
}

}  // namespace
}  // namespace cuckoo::coordinator
