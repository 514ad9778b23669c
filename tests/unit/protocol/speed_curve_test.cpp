#include "protocol/speed_curve.hpp"

#include <gmock/gmock.h>

#include <cmath>

namespace adhex {
namespace {

/// More of the other conductivity quickens its front.
const SpeedTable oblique{{0, 1, 10},
                         {{{0.1, 0.2, 0.5}, {0, 0.12, 0.4}},
                          {{0.08, 0.25, 0.6}, {0, 0.2, 0.5}},
                          {{0.02, 0.1, 0.3}, {0, 0.12, 0.3}}}};

TEST(SpeedTable, GivesBackTheSpeedsThatAPairWasTunedFor) {
  for (const double along : {0.05, 0.3, 0.9}) {
    for (const double across : {0.04, 0.2, 0.6}) {
      const auto [first, second] =
          conductivities_for({{{along, true}, {across, true}}}, {oblique, oblique});
      EXPECT_NEAR(oblique.speed(first, second / first), along, 1e-10);
      EXPECT_NEAR(oblique.speed(second, first / second), across, 1e-10);
      EXPECT_NEAR(oblique.at(first / second).speed(second), across, 1e-10);
    }
  }
}

TEST(SpeedTable, HasNoSpeedWhereTheFrontStopsOrTheTableIsDamaged) {
  EXPECT_EQ(oblique.speed(0.05 * 0.05, 0.5), 0);
  EXPECT_TRUE(std::isnan(SpeedTable().speed(0.1, 1)));
  EXPECT_TRUE(std::isnan(SpeedTable{{0, 1}, {oblique.curves[0]}}.speed(0.1, 0.5)));
}

}  // namespace
}  // namespace adhex
