#include "client/status_json.hpp"

#include <gtest/gtest.h>

namespace adhex::client {
namespace {

TEST(StatusJson, AJobThatLoadsStandsAtItsSavedStep) {
  JobStatus status;
  status.summary.kind = JobKind::gradient;
  status.standing.saved = {.phase = Phase::reverse, .step = 640};
  const Json shown = to_json(status);
  EXPECT_EQ(shown["stage"], "loading");
  EXPECT_EQ(shown["phase"], "reverse");
  EXPECT_EQ(shown["step"], 640);
}

}  // namespace
}  // namespace adhex::client
