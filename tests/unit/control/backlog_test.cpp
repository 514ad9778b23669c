#include "control/backlog.hpp"

#include <gtest/gtest.h>

#include "control/timing.hpp"
#include "sim/sim_host.hpp"

namespace adhex::control {
namespace {

TEST(Backlog, OneUsersCrowdHoldsUpNoOtherAndKeepsItsOrder) {
  sim::World world(1);
  world.add("n0");
  world.host("n0").start();
  Backlog backlog(world.host("n0"));
  std::string order;
  for (const char step : {'a', 'b', 'c', 'd'}) backlog.add([&, step] { order += step; }, "ann");
  for (const char step : {'1', '2'}) backlog.add([&, step] { order += step; }, "bob");
  EXPECT_EQ(order, "");
  world.run_for(1s);
  EXPECT_EQ(order, "a1b2cd");
}

}  // namespace
}  // namespace adhex::control
