#include "client/glances.hpp"

#include <gtest/gtest.h>

namespace adhex::client {
namespace {

using namespace std::chrono_literals;

TEST(Glances, LengthenWhileTheLeaderAnswersLate) {
  Glances glances;
  glances.took(glances.length() + 10ms);
  EXPECT_EQ(glances.length(), 250ms);
  glances.took(glances.length() + 200ms);
  EXPECT_EQ(glances.length(), 2s);
  glances.took(1min);
  EXPECT_EQ(glances.length(), 5s);
  for (int call = 0; call < 5; ++call) glances.took(glances.length() + 10ms);
  EXPECT_EQ(glances.length(), 250ms);
}

}  // namespace
}  // namespace adhex::client
