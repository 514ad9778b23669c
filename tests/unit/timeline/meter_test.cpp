#include "timeline/meter.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace adhex::timeline {
namespace {

using enum Figure;

Figures figures_of(const TimeSample& sample) {
  Figures figures;
  std::ranges::copy(sample.figures, figures.values.begin());
  EXPECT_NEAR(figures.seconds(), sample.to - sample.from, 1e-5);
  return figures;
}

Meter meter_of(int threads, std::size_t blocks) { return {0, threads, blocks, {.usage = Usage()}}; }

TEST(Meter, TimeThatATaskWasDeniedIsNotTheKernels) {
  const Figures figures = figures_of(meter_of(2, 2).sample(
      {.time = 10,
       .usage = Usage{.pool = 10, .run_delay = 6, .job_tasks = 20, .stolen = 2},
       .effort = {.computing = 15, .packing = 5}}));
  EXPECT_NEAR(figures[kernel], 3.75, 1e-5);
  EXPECT_NEAR(figures[packing], 1.25, 1e-5);
  EXPECT_NEAR(figures[preempted], 3, 1e-5);
  EXPECT_NEAR(figures[stolen], 2, 1e-5);
}

TEST(Meter, ItsOwnEventThreadIsNotTakenForAnotherProcess) {
  const Figures figures = figures_of(meter_of(1, 2).sample(
      {.time = 10,
       .usage =
           Usage{.pool = 6, .run_delay = 4, .job_tasks = 10, .event_own = 1, .event_system = 3},
       .effort = {.computing = 10}}));
  EXPECT_NEAR(figures[kernel], 6, 1e-5);
  EXPECT_NEAR(figures[network], 1, 1e-5);
  EXPECT_NEAR(figures[sockets], 3, 1e-5);
  EXPECT_NEAR(figures[preempted], 0, 1e-5);
}

TEST(Meter, PollingChoresAndOtherJobsAreTakenOutOfThePoolsTime) {
  const Figures figures = figures_of(
      meter_of(1, 1).sample({.time = 10,
                             .usage = Usage{.pool = 10, .polling = 1, .job_tasks = 7, .chores = 2},
                             .effort = {.computing = 4}}));
  EXPECT_NEAR(figures[kernel], 4, 1e-5);
  EXPECT_NEAR(figures[other_jobs], 3, 1e-5);
  EXPECT_NEAR(figures[disk], 2, 1e-5);
  EXPECT_NEAR(figures[polling], 1, 1e-5);
}

TEST(Meter, ATaskThatOutlastsASampleIsNotIdleness) {
  Meter meter = meter_of(1, 1);
  meter.sample({.time = 1, .usage = Usage{.pool = 1, .job_tasks = 1}, .effort = {.computing = 1}});
  const Figures figures = figures_of(meter.sample(
      {.time = 2, .usage = Usage{.pool = 2, .job_tasks = 1}, .effort = {.computing = 1}}));
  EXPECT_NEAR(figures[kernel], 1, 1e-5);
}

TEST(Meter, OnlyTheWaitsThatLeftThreadsIdleCount) {
  const TimeSample sample = meter_of(1, 8).sample({.time = 10,
                                                   .usage = Usage{.pool = 6, .job_tasks = 6},
                                                   .effort = {.computing = 6},
                                                   .between_stages = 1,
                                                   .for_disk = 5,
                                                   .in_transit = 5,
                                                   .for_node = {{3, 5}, {7, 15}}});
  const Figures figures = figures_of(sample);
  EXPECT_NEAR(figures[wait_orders], 1, 1e-5);
  EXPECT_NEAR(figures[wait_disk], 0.5, 1e-5);
  EXPECT_NEAR(figures[wait_transit], 0.5, 1e-5);
  EXPECT_EQ(sample.awaited, (Awaited{{7, 1.5}, {3, 0.5}}));
}

TEST(Meter, ThreadsThatALoneBlockCannotUseAreIdle) {
  const Figures figures =
      figures_of(meter_of(4, 1).sample({.time = 10,
                                        .usage = Usage{.pool = 8, .job_tasks = 8},
                                        .effort = {.computing = 8},
                                        .for_node = {{1, 2}}}));
  EXPECT_NEAR(figures[wait_neighbours], 2, 1e-5);
  EXPECT_NEAR(figures[idle], 6, 1e-5);
}

}  // namespace
}  // namespace adhex::timeline
