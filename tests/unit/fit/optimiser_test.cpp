#include "fit/optimiser.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "fit/passes.hpp"
#include "rig.hpp"

namespace adhex::fit {
namespace {

using ::testing::DoubleNear;
using ::testing::Each;
using ::testing::HasSubstr;
using ::testing::Pointwise;

const Partition rod{{{40, 4, 2}, {0.5, 0.5, 0.5}}, {3, 2, 1}};
const std::size_t cells = rod.grid.box().size();

Values field(const std::function<double(std::size_t)>& value) {
  Values values(cells);
  for (std::size_t i = 0; i < cells; ++i) values[i] = value(i);
  return values;
}

Rig rig_from(double guess, Fields inputs = {}) {
  inputs.emplace("guess_a", Values(cells, guess));
  inputs.emplace("guess_b", Values(cells, guess / 2));
  return {rod, [](Index /*cell*/) { return true; }, inputs};
}

/// Travel times along the rod at the speed sqrt(a), which are cut off at `end`. As in tissue, a
/// cell's value moves all the times behind it.
Rig::Loss travel_times(const Values& truth, double end = 1e9) {
  return [=](Fields& fields) {
    const std::size_t lanes = 8;
    const Values& a = fields.at("a");
    Values time(cells + lanes);
    Values observed(cells + lanes);
    for (std::size_t i = 0; i < cells; ++i) {
      time[i + lanes] = time[i] + 1 / std::sqrt(a[i]);
      observed[i + lanes] = observed[i] + 1 / std::sqrt(truth[i]);
    }
    Evaluated found;
    Values pull(cells + lanes);
    Values& gradient = fields["grad_a"] = fields["grad_b"] = Values(cells);
    for (std::size_t i = cells; i-- > 0;) {
      const bool reached = time[i + lanes] < end;
      const double residual = std::min(time[i + lanes], end) - observed[i + lanes];
      found.misfit += residual * residual / (2.0 * cells);
      found.unreached += reached ? 0 : 1.0 / cells;
      pull[i] = pull[i + lanes] + (reached ? residual / cells : 0);
      gradient[i] = -pull[i] / (2 * a[i] * std::sqrt(a[i]));
    }
    return found;
  };
}

/// A bowl in the logarithms of a and b, whose curvatures differ a thousandfold.
Rig::Loss bowl(const Values& lowest) {
  return [=](Fields& fields) {
    Evaluated found;
    for (const std::string name : {"a", "b"}) {
      Values& gradient = fields["grad_" + name] = Values(cells);
      for (std::size_t i = 0; i < cells; ++i) {
        const double curvature = std::pow(1000, seeded_uniform(name[0], i) / 2);
        const double miss = std::log(fields.at(name)[i] / lowest[i]);
        found.misfit += curvature * miss * miss / 2;
        gradient[i] = curvature * miss / fields.at(name)[i];
      }
    }
    return found;
  };
}

const Values scar = field([](std::size_t i) { return i / 8 >= 15 && i / 8 < 25 ? 0.3 : 1.0; });
const Unknown a{"a", {"a"}, {0.001, 2}};

TEST(Optimiser, FindsTheMinimumWithinTheBoundsAndNeverLeavesThem) {
  const Values lowest = field([](std::size_t i) { return std::exp(2 * seeded_uniform(1, i)); });
  const Settings settings{{{"a", {"a"}, {0.3, 2}}, {"b", {"b"}, {0.3, 2}}}, 300, {}, 0.0};
  Rig rig = rig_from(1);
  const auto done = rig.fit(settings, [&](Fields& fields) {
    EXPECT_GE(std::ranges::min(fields.at("b")), 0.3);
    EXPECT_LE(std::ranges::max(fields.at("b")), 2);
    return bowl(lowest)(fields);
  });
  const Values expected = field([&](std::size_t i) { return std::clamp(lowest[i], 0.3, 2.0); });
  EXPECT_THAT(rig.gather("a"), Pointwise(DoubleNear(0.03), expected));
  EXPECT_THAT(rig.gather("b"), Pointwise(DoubleNear(0.03), expected));
  EXPECT_THAT(done->reason().sentence(), HasSubstr("Converged"));
  EXPECT_TRUE(done->converged());
  EXPECT_LT(done->history().back().evaluations, 80);
}

TEST(Optimiser, AParameterCrossesZeroAndStopsAtItsBounds) {
  const Values lowest = field([](std::size_t i) { return 400 * seeded_uniform(1, i); });
  Rig rig = rig_from(0);
  rig.fit({{{"a", {"a"}, {-300, 100}}}, 100, {}, 0.0}, [&](Fields& fields) {
    Evaluated found;
    Values& gradient = fields["grad_a"] = Values(cells);
    for (std::size_t i = 0; i < cells; ++i) {
      gradient[i] = fields.at("a")[i] - lowest[i];
      found.misfit += gradient[i] * gradient[i] / 2;
    }
    return found;
  });
  const Values expected =
      field([&](std::size_t i) { return std::clamp(lowest[i], -300.0, 100.0); });
  EXPECT_THAT(rig.gather("a"), Pointwise(DoubleNear(1e-3), expected));
  EXPECT_EQ(std::ranges::min(rig.gather("a")), -300);
}

TEST(Optimiser, EveryIterationLowersTheLossAndMemoryStaysFlat) {
  const Settings settings{{a}, 200, {}, 0.0};
  Rig rig = rig_from(0.8);
  const auto history = rig.fit(settings, travel_times(scar))->history();
  ASSERT_GT(history.size(), 60);
  for (std::size_t i = 1; i < history.size(); ++i) ASSERT_LT(history[i].loss, history[i - 1].loss);
  EXPECT_THAT(rig.gather("a"), Pointwise(DoubleNear(0.02), scar));
  EXPECT_LE(rig.peak(), most_registers(settings));
}

TEST(Optimiser, LosingAllButTheKeptRegistersChangesNoBit) {
  const Fields labels{{"regions", field([](std::size_t i) { return i / 40; })}};
  for (const Settings& settings :
       {Settings{{a}, 40}, Settings{{a}, 40, Regulariser::total_variation, 0.1, 8},
        Settings{{{"scale", {"a", "b"}, {0.5, 30}}}, 40}}) {
    Rig steady = rig_from(0.05, labels);
    Rig crashing = rig_from(0.05, labels);
    const auto expected = steady.fit(settings, travel_times(scar, 60));
    const auto found = crashing.fit(settings, travel_times(scar, 60), true);
    EXPECT_EQ(found->state(), expected->state());
    EXPECT_EQ(crashing.gather("a"), steady.gather("a"));
    EXPECT_LT(found->history().back().loss, 0.01 * found->history().front().loss);
  }
}

TEST(Optimiser, RegionsGetOneValueEachEvenFromAnUnevenGuess) {
  Rig rig = rig_from(1, {{"regions", field([](std::size_t i) { return scar[i] < 1 ? 2 : 0; })},
                         {"guess_a", field([](std::size_t i) { return 0.5 + 0.001 * i; })}});
  rig.fit({.unknowns = {a}, .regions = 3}, travel_times(scar));
  const Values fitted = rig.gather("a");
  EXPECT_THAT(fitted, Pointwise(DoubleNear(1e-5), scar));
  EXPECT_EQ(std::set(fitted.begin(), fitted.end()).size(), 2);
}

TEST(Optimiser, AScaleMovesBothTargetsAlike) {
  Rig rig = rig_from(0.5);
  rig.fit({{{"scale", {"a", "b"}, {0.1, 1.5}}}}, travel_times(scar));
  const Values fitted = rig.gather("a");
  EXPECT_EQ(rig.gather("b"), field([&](std::size_t i) { return fitted[i] / 2; }));
  EXPECT_EQ(std::ranges::max(fitted), 0.75);
}

TEST(Optimiser, AContinuedScaleStartsAtTheLossWhereItStopped) {
  const Settings settings{{{"scale", {"a", "b"}, {0.1, 1.5}}}, 8};
  Rig first = rig_from(0.5);
  const double stopped_at = first.fit(settings, travel_times(scar))->history().back().loss;
  Rig second = rig_from(0.5, {{continued_name, first.gather("a")}});
  EXPECT_EQ(second.fit(settings, travel_times(scar))->history().front().loss, stopped_at);
  EXPECT_EQ(std::ranges::max(second.gather("a")), 0.75);
}

TEST(Optimiser, TotalVariationKeepsAnEdgeThatSmoothnessBlurs) {
  const auto jump = [](Regulariser kind) {
    Rig rig = rig_from(1);
    rig.fit({{a}, 200, kind, 0.05}, travel_times(scar));
    const Values fitted = rig.gather("a");
    return fitted[std::size_t{14} * 8] - fitted[std::size_t{15} * 8];
  };
  EXPECT_GT(jump(Regulariser::total_variation), 1.5 * jump(Regulariser::smoothness));
}

TEST(Optimiser, AGuessThatReachesNothingStillConverges) {
  Rig rig = rig_from(0.01);
  const auto done = rig.fit({{a}}, [&](Fields& fields) {
    // Below this conduction is blocked, and the gradient is exactly zero.
    if (std::ranges::max(fields.at("a")) < 0.03) fields["a"] = Values(cells, 1e-9);
    return travel_times(scar, 55)(fields);
  });
  EXPECT_EQ(done->history().front().gradient_norm, 0);
  EXPECT_LT(done->history().back().evaluated.misfit, 1e-3);
  EXPECT_EQ(done->history().back().evaluated.unreached, 0);
}

TEST(Optimiser, ALiftDoublesHalvesOrLeavesEachUnknown) {
  for (const int quickens : {1, -1, 0}) {
    Rig rig = rig_from(0.01);
    rig.fit({{a, {"b", {"b"}, {0.001, 2}, quickens}}, 1}, travel_times(scar, 55));
    EXPECT_THAT(rig.gather("a"), Each(DoubleNear(0.02, 1e-7)));
    EXPECT_THAT(rig.gather("b"), Each(DoubleNear(std::ldexp(0.005, quickens), 1e-7)));
  }
}

/// As travel_times(), with all that the weight is taken from.
Rig::Loss recorded_times(const Values& truth, double end = 1e9) {
  return [=](Fields& fields) {
    Evaluated found = travel_times(truth, end)(fields);
    found.rms = std::sqrt(2 * found.misfit);
    found.count = cells;
    found.spread = 14;
    return found;
  };
}

Settings from_data(int iterations, double blur = 0) {
  return {.unknowns = {a},
          .iterations = iterations,
          .staged = true,
          .automatic = true,
          .timed_beats = 1,
          .blur = blur};
}

TEST(Optimiser, TheWholeFieldIsFittedBeforeItsParts) {
  Rig rig = rig_from(0.4);
  rig.fit(from_data(3), recorded_times(Values(cells, 1)));
  const Values fitted = rig.gather("a");
  EXPECT_THAT(fitted, Each(fitted.front()));
  EXPECT_NEAR(fitted.front(), 1, 0.1);
}

TEST(Optimiser, AGuessTooHighToCaptureIsLowered) {
  Rig rig = rig_from(1.8);
  rig.fit(from_data(20), [&](Fields& fields) {
    if (std::ranges::min(fields.at("a")) > 1.2) fields["a"] = Values(cells, 1e-9);
    return recorded_times(Values(cells, 1), 55)(fields);
  });
  EXPECT_THAT(rig.gather("a"), Each(DoubleNear(1, 0.01)));
}

TEST(Optimiser, NoStepLosesTheFrontOfAnyBeatThoughThatLowersTheLoss) {
  for (const Settings& settings : {from_data(20), Settings{{a}, 20}}) {
    Rig rig = rig_from(0.2);
    rig.fit(settings, [&](Fields& fields) {
      const bool captures = std::ranges::max(fields.at("a")) < 0.7;
      Evaluated found = recorded_times(Values(cells, 1))(fields);
      found.fronts = std::vector<Front>(30, {1});
      if (!captures) found.misfit = found.fronts[7].reach = 0;
      return found;
    });
    EXPECT_THAT(std::ranges::max(rig.gather("a")), DoubleNear(0.65, 0.05));
  }
}

TEST(Optimiser, OneWhoseEveryStepLosesAFrontBlamesTheStimuli) {
  Rig rig = rig_from(0.2);
  const auto done = rig.fit(Settings{{a}, 20}, [&](Fields& fields) {
    const bool captures = std::ranges::max(fields.at("a")) < 0.2 + 1e-15;
    Evaluated found = recorded_times(Values(cells, 1))(fields);
    found.fronts = {Front{captures ? 1.0 : 0.0}};
    return found;
  });
  EXPECT_THAT(done->reason().sentence(), HasSubstr("make the stimuli stronger"));
}

TEST(Passes, OneThatLosesAFrontIsRejectedAndOneThatSlowsItIsNot) {
  const std::vector<Iteration> history{{.loss = 9, .evaluated = {.fronts = {{1}}}}};
  for (const auto state : {Front::State::ended, Front::State::travelling}) {
    const PassOutcome outcome{{.loss = 1, .evaluated = {.fronts = {{0.5, state}}}}, 1};
    EXPECT_EQ(rule_on(outcome, history).accepted, state == Front::State::travelling);
  }
}

TEST(Passes, APatternThatStillFadesGetsAnotherBeforeExactGradients) {
  const auto next_after = [](double earlier) {
    const Iteration now{.number = 2, .loss = 1, .evaluated = {.misfit = 1, .correlation = 0.019}};
    const PassOutcome outcome{now, 1, 1, true};
    return rule_on(outcome, {{.loss = 1.08, .evaluated = {.correlation = earlier}}}).next;
  };
  EXPECT_EQ(next_after(0.1), Ruling::Next::pass);
  EXPECT_EQ(next_after(0.03), Ruling::Next::exact_gradients);
}

TEST(Passes, OnlyTheFirstDescentEndsOnceItGainsLittleBesideWhatItHasGained) {
  const auto spent_after = [](double gain, const Iteration& before) {
    std::vector<Iteration> descent;
    for (double left = gain; descent.size() < 40 && !has_spent_anchor(descent, before); left /= 2)
      descent.push_back({.evaluations = static_cast<int>(descent.size()) + 1, .loss = 1 + left});
    return descent.size();
  };
  const Iteration guess{.number = 0};
  const Iteration later{.number = 1};
  EXPECT_LT(spent_after(10, guess), 20U);
  EXPECT_EQ(spent_after(10, later), 40U);
  EXPECT_EQ(spent_after(0.05, guess), 40U);  // It may be the last, so it must settle.
}

TEST(Optimiser, GivingTheWeightThatTheDataGiveChangesNothing) {
  Settings settings = from_data(12, 0.7);
  settings.noise = 0.3;
  Rig from_noise = rig_from(0.5);
  settings.weight = from_noise.fit(settings, recorded_times(scar))->history().back().weight;
  settings.noise = 7;
  Rig given = rig_from(0.5);
  given.fit(settings, recorded_times(scar));
  EXPECT_EQ(given.gather("a"), from_noise.gather("a"));
}

TEST(Optimiser, TheWeightFollowsTheResidualUnlessTheNoiseIsGiven) {
  const double radius = 0.5 * std::sqrt((40 * 40 + 4 * 4 + 2 * 2 - 3) / 12.0);
  const double pull = 0.5 * 14 * radius / std::sqrt(cells);
  Settings settings = from_data(8);
  const auto followed = rig_from(0.5).fit(settings, recorded_times(scar));
  for (const Iteration& at : followed->history()) {
    EXPECT_NEAR(at.weight, pull * at.evaluated.rms, 1e-9);
  }
  settings.noise = 0.3;
  EXPECT_NEAR(rig_from(0.5).fit(settings, recorded_times(scar))->history().back().weight,
              pull * 0.3, 1e-9);
}

TEST(Optimiser, PreconditionedTotalVariationConvergesInTensOfSteps) {
  const auto loss_after = [](int iterations, bool staged) {
    Settings settings = from_data(iterations);
    settings.noise = 0.1;
    settings.staged = staged;
    return rig_from(0.8).fit(settings, recorded_times(scar))->history().back().loss;
  };
  const double least = loss_after(300, true);
  EXPECT_LT(loss_after(40, true), 1.03 * least);
  EXPECT_GT(loss_after(40, false), 1.05 * least);
}

TEST(Optimiser, AStagedFitLosesNoBitInACrashAndStaysWithinItsMemory) {
  const Settings settings = from_data(16, 0.7);
  Rig steady = rig_from(0.05);
  Rig crashing = rig_from(0.05);
  const auto expected = steady.fit(settings, recorded_times(scar, 60));
  EXPECT_EQ(crashing.fit(settings, recorded_times(scar, 60), true)->state(), expected->state());
  EXPECT_EQ(crashing.gather("a"), steady.gather("a"));
  EXPECT_LT(expected->history().back().loss, 0.01 * expected->history().front().loss);
  EXPECT_LE(steady.peak(), most_registers(settings));
}

TEST(Optimiser, StoppingGivesTheLastAcceptedIteration) {
  const Settings settings{{a}};
  for (const std::size_t iterations : {0, 3}) {
    Rig limited = rig_from(0.7);
    limited.fit({{a}, static_cast<int>(iterations)}, travel_times(scar));
    Rig rig = rig_from(0.7);
    const auto optimiser = make_optimiser(settings);
    while (optimiser->history().size() <= iterations ||
           optimiser->ask().then != Request::Then::evaluate) {
      rig.serve(*optimiser, settings, travel_times(scar));
    }
    optimiser->stop();
    EXPECT_FALSE(rig.serve(*optimiser, settings, travel_times(scar)));
    EXPECT_EQ(rig.gather("a"), limited.gather("a"));
    if (iterations > 0) continue;
    EXPECT_THAT(rig.gather("a"), Each(0.7));
  }
}

}  // namespace
}  // namespace adhex::fit
