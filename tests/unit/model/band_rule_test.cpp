// The rule alone, told of voltages and crossings that the tests make up.
#include <gtest/gtest.h>

#include "model/band/choice.hpp"
#include "model/band/lone_cell.hpp"
#include "model/band/rule.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

/// A strip of 40 tiles, paced at its first cell.
Problem strip(std::string_view model = "mitchell-schaeffer") {
  Problem problem{.grid = {{320, 8, 1}, {0.1, 0.1, 0.1}},
                  .dt = 0.02,
                  .steps = 4000,
                  .model = std::string(model),
                  .beats = {{.stimuli = {{.end_step = 8, .amplitude = 1}}}},
                  .sleeps = true};
  for (const ParameterInfo& p : find_equation(model)->info().parameters) {
    problem.parameters.push_back({p.name, p.fallback.value_or(0.1)});
  }
  return problem;
}

struct Ruled {
  explicit Ruled(Problem given, int end = 320)
      : problem(std::move(given)),
        cells(problem.grid, {{}, {end, 8, 1}}, 1, {}),
        rule(problem, cells) {
    rule.set_parameters({});
    rule.start(0);
  }

  /// One period, in which the cells before `reached` are this far from rest.
  void pass(int reached, double departure) {
    const Departure probe = [&](const Box& box, double from) {
      return std::abs((box.lo[0] < reached ? departure : 0) - from);
    };
    rule.observe(period, probe);
    rule.decide(period++, probe);
  }

  /// The period in which the first tile freezes, if the first `count` cross at once and then keep
  /// this voltage.
  int freezes_behind(int count, double voltage = 1) {
    for (int i = 0; i < 40; ++i) pass(320, 2e-14);
    std::vector<Sample> crossings;
    for (std::uint32_t cell = 0; std::cmp_less(cell, count * 64); ++cell) {
      crossings.push_back({.cell = cell, .step = period * band::period_steps - 1});
    }
    rule.note(crossings);
    while (period < 400) pass(320, voltage);
    return life(0).freezes;
  }

  const band::Life& life(int tile) const { return rule.mask()[{tile, 0, 0}]; }

  Problem problem;
  Cells cells;
  BandRule rule;
  int period = 0;
};

TEST(BandRule, ATileWakesAPeriodAfterItsNeighbourPassesTheFloor) {
  Ruled ruled(strip());
  EXPECT_EQ(ruled.life(6).wakes, 0);
  for (int i = 0; i < 3; ++i) ruled.pass(49, 0.9e-14);
  EXPECT_EQ(ruled.life(7).wakes, band::never);
  ruled.pass(49, 1.1e-14);
  ruled.pass(49, 1);
  EXPECT_EQ(ruled.life(7).wakes, 4);
  EXPECT_EQ(ruled.life(8).wakes, band::never);
  EXPECT_TRUE(ruled.rule.holds());
}

TEST(BandRule, LongAfterAStimulusOnlyTheNearerHalfOfATileWakesItsNeighbour) {
  Ruled ruled(strip());
  for (int i = 0; i < 40; ++i) ruled.pass(0, 0);
  for (int i = 0; i < 3; ++i) ruled.pass(52, 2e-14);
  EXPECT_EQ(ruled.life(7).wakes, band::never);
  ruled.pass(53, 2e-14);
  EXPECT_EQ(ruled.life(7).wakes, 44);
}

TEST(BandRule, FailsIfAVoltageReachesATileBeforeItWakesAndASaveKeepsThat) {
  Ruled ruled(strip());
  for (int i = 0; i < 3; ++i) ruled.pass(56, 1e-11);
  EXPECT_FALSE(ruled.rule.holds());
  Ruled restored(strip());
  restored.rule.restore(ruled.rule.save());
  EXPECT_FALSE(restored.rule.holds());
  EXPECT_EQ(restored.rule.mask().lives, ruled.rule.mask().lives);
}

TEST(BandRule, AVoltageThatEndsAtTheThresholdFailsNoTrialsBand) {
  const Problem problem = strip();
  const double threshold = problem.parameters[threshold_parameter].uniform.value();
  const auto holds_with = [&](const BandWidth& width) {
    Ruled ruled(problem);
    ruled.rule.start(0, width);
    ruled.rule.finish(
        [&](const Box& /*cells*/, double rest) { return std::abs(threshold - rest); });
    return ruled.rule.holds();
  };
  EXPECT_FALSE(holds_with(BandWidth()));
  EXPECT_TRUE(holds_with(narrowest_width(problem).value()));
}

TEST(BandRule, ATileFreezesOnlyFarFromAStalledFrontAndOnItsPlateau) {
  EXPECT_EQ(Ruled(strip()).freezes_behind(7), band::never);
  EXPECT_EQ(Ruled(strip()).freezes_behind(12), 90);
  Problem long_run = strip();
  long_run.steps = 10000;
  EXPECT_EQ(Ruled(long_run).freezes_behind(40), band::never);
}

TEST(BandRule, ATileBelowItsPlateauStaysAwakeAndOneThatFellOrBlewUpFails) {
  EXPECT_NE(Ruled(strip(), 48).freezes_behind(6), band::never);
  for (const auto& [voltage, holds] : {std::pair{0.9, true}, {0.1, false}, {1e9, false}}) {
    Ruled ruled(strip(), 48);  // All of it wakes with the stimulus.
    EXPECT_EQ(ruled.freezes_behind(6, voltage), band::never) << voltage;
    EXPECT_EQ(ruled.rule.holds(), holds) << voltage;
  }
}

TEST(BandRule, RefusesNewsThatGoesAgainstWhatItKnows) {
  const Box ghost{{4, 0, 0}, {5, 1, 1}};
  Problem unpaced = strip();
  unpaced.beats[0].stimuli.clear();
  const std::vector<Signal> asleep = Ruled(unpaced).rule.signals(0, ghost);
  const std::vector<Signal> awake = Ruled(strip()).rule.signals(0, ghost);
  EXPECT_FALSE(Ruled(strip(), 32).rule.take(0, ghost, asleep));
  Ruled left(unpaced, 32);
  EXPECT_TRUE(left.rule.take(0, ghost, asleep));
  EXPECT_TRUE(left.rule.take(1, ghost, awake));
  EXPECT_EQ(left.life(4).wakes, 1);
  EXPECT_FALSE(left.rule.take(2, ghost, asleep));
}

TEST(BandRule, ARestingCellThatDriftsIsTheSameInAnyOrder) {
  const Problem problem = strip("ten-tusscher");
  const LoneCell cell(problem);
  std::vector<Values> states{cell.initial_state()};
  for (int period = 0; period < 300; ++period) {
    states.push_back(states.back());
    cell.run_period(states.back());
  }
  EXPECT_NE(states[299], states[300]);
  RestingCell resting(problem);
  for (const int period : {70, 69, 0, 300, 128, 127, 257, 257, 64}) {
    EXPECT_TRUE(std::ranges::equal(resting.at(period), states[period])) << period;
  }
}

}  // namespace
}  // namespace adhex::model
