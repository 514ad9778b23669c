#include "protocol/upgrade.hpp"

#include <gmock/gmock.h>

#include <random>

#include "base/codec.hpp"
#include "model/equation.hpp"
#include "model/stencil/source_shares.hpp"

namespace adhex {
namespace {

using model::Stimulus;
using testing::HasSubstr;
using testing::ThrowsMessage;

Job stored(const std::string& model, const std::string& version) {
  Job job{.numerics = 1};
  job.problem.model = model;
  job.problem.model_version = version;
  return job;
}

TEST(Upgrade, BringsABuiltInModelToThisRelease) {
  Job job = upgraded(stored("ten-tusscher", "2"));
  EXPECT_EQ(job.numerics, numerics_version);
  EXPECT_EQ(job.problem.model_version, equation_of(job.problem).info().version);
  EXPECT_EQ(encode(upgraded(job)).view(), encode(job).view());
  job.problem.model_version = "2";
  EXPECT_TRUE(is_outdated(job));
}

TEST(Upgrade, RefusesALowPassOnThinnedSignals) {
  Job job = stored("ten-tusscher", "2");
  job.problem.dt = 0.01;
  job.problem.signals.emplace().stride = 400;
  model::Term& term = job.problem.beats.emplace_back().signals.emplace();
  term.observation = model::Observation::traces;
  EXPECT_NO_THROW(upgraded(job));
  term.filter.low_pass = 100;
  EXPECT_THAT([&] { upgraded(job); }, ThrowsMessage<Failure>(HasSubstr("thinned the signals")));
  job.problem.signals->stride = 100;
  EXPECT_NO_THROW(upgraded(job));
}

TEST(Upgrade, LeavesWhatIsNewerAlone) {
  Job job = stored("ten-tusscher", "10");
  job.numerics = numerics_version;
  EXPECT_FALSE(is_outdated(job));
  job.numerics = numerics_version + 1;
  job.problem.model_version = "1";
  EXPECT_FALSE(is_outdated(job));
}

TEST(Upgrade, RefusesAnEarlierReleasesPlugIn) {
  Job job = stored("fitzhugh", "8f3a");
  EXPECT_THAT([&] { upgraded(job); }, ThrowsMessage<Failure>(HasSubstr("build it again")));
  job.numerics = numerics_version;
  EXPECT_FALSE(is_outdated(job));
}

/// With its sides on quarters of a cell, so that many lie on cells.
Stimulus random_source(const Grid& grid, std::mt19937& random) {
  const auto quarters = [&](int most) { return static_cast<int>(random() % most) / 4.0; };
  Stimulus source{.shape = random() % 2 == 0 ? Stimulus::Shape::sphere : Stimulus::Shape::box,
                  .radius = quarters(6) * grid.spacing[0]};
  for (int axis = 0; axis < 3; ++axis) {
    const double cells = static_cast<double>(random() % grid.shape[axis]);
    source.center[axis] = (cells + (random() % 4 == 0 ? quarters(4) : 0)) * grid.spacing[axis];
    const double half = (random() % 4 == 0 ? 9 : quarters(5)) * grid.spacing[axis];
    source.lo[axis] = source.center[axis] - half;
    source.hi[axis] = source.center[axis] + half;
  }
  return source;
}

void expect_drives_what_it_covers(const Stimulus& source, const Grid& grid) {
  Values shares(grid.box().size());
  for (const auto& [cell, share] : model::stencil::source_shares(source, grid, 4, grid.box()))
    shares[grid.global_index(cell)] += share;
  grid.box().for_each([&](Index cell) {
    EXPECT_EQ(shares[grid.global_index(cell)], source.covers(grid.position(cell)) ? 1 : 0);
  });
}

TEST(Upgrade, TakesOnlySourcesOfSoundThatMeanWhatTheyDid) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const std::array<Index, 3> shapes{{{6, 5, 4}, {6, 5, 1}, {7, 1, 1}}};
  int taken = 0;
  for (int trial = 0; trial < 1500; ++trial) {
    Job job = stored("acoustic", "2");
    const Grid grid = job.problem.grid = {.shape = shapes[trial % 3],
                                          .spacing = {0.5, 1, 0.25},
                                          .periodic = {trial % 2 == 0, false, false}};
    const Stimulus source = random_source(grid, random);
    job.problem.beats = {{.stimuli = {source}}};
    try {
      upgraded(job);
    } catch (const Failure&) {
      continue;
    }
    ++taken;
    expect_drives_what_it_covers(source, grid);
  }
  EXPECT_THAT(taken, testing::AllOf(testing::Gt(300), testing::Lt(1200)));
}

}  // namespace
}  // namespace adhex
