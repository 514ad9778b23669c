#include "fit/judgement.hpp"

#include <gmock/gmock.h>

#include <cmath>

#include "fit/pooling.hpp"

namespace adhex::fit {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::StartsWith;

const std::string converged = "Converged: the loss has stopped falling.";
const Reason at_minimum{Reason::Kind::minimum};
const Findings noise{.points = 400, .rms = 0.5, .spread = 20, .correlation = 0.02};

/// Of a fit whose first beat is sound.
std::string with_second(const BeatOutcome& beat, std::optional<double> given = std::nullopt) {
  const std::array beats{BeatOutcome{.rms = 0.5, .findings = noise}, beat};
  return verdict({at_minimum, beats, given}).text();
}

BeatOutcome changed(const auto& change) {
  Findings found = noise;
  change(found);
  return {.rms = found.rms, .findings = found};
}

auto stops_for(const std::string& cause) {
  return AllOf(StartsWith("Stopped"), HasSubstr("In beat 1, "), HasSubstr(cause));
}

TEST(Verdict, NoiseInEveryBeatHasConverged) {
  EXPECT_EQ(with_second({.findings = noise}), converged);
  EXPECT_EQ(with_second({.findings = noise}, 0.45), converged);
}

TEST(Verdict, APatternHasNotUnlessItIsNegligible) {
  BeatOutcome beat = changed([](auto& found) { found.correlation = 0.5; });
  EXPECT_THAT(with_second(beat), stops_for("has a pattern"));
  beat.findings->rms = 0.001;
  EXPECT_EQ(with_second(beat), converged);
}

TEST(Verdict, ALargeResidualHasNot) {
  EXPECT_THAT(with_second(changed([](auto& found) { found.rms = 1; }), 0.5),
              stops_for("fit.noise only 0.5 ms"));
  EXPECT_THAT(with_second(changed([](auto& found) { found.rms = 15; })), stops_for("spread by"));
}

TEST(Verdict, AResidualInAFewPointsHasNot) {
  EXPECT_EQ(with_second(changed([](auto& found) { found.unevenness = 1.05; })), converged);
  EXPECT_THAT(with_second(changed([](auto& found) { found.unevenness = 2; })),
              stops_for("a few points hold most"));
}

BeatOutcome with_durations(const Findings& found) {
  return {.repolarisation =
              RepolarisationOutcome{.rms = found.rms, .findings = found, .usual = 250}};
}

TEST(Verdict, EachCheckOfPointsIsMadeForRepolarisationToo) {
  const std::vector<std::pair<BeatOutcome, std::string>> faults{
      {changed([](auto& found) { found.rms = 15; }), "spread by"},
      {changed([](auto& found) { found.count = 3; }), "too few points"},
      {changed([](auto& found) { found.suspects = 90; }), "disagree with their neighbours"},
      {changed([](auto& found) { found.correlation = 0.5; }), "has a pattern"},
      {changed([](auto& found) { found.unevenness = 2; }), "a few points hold most"}};
  for (const auto& [beat, cause] : faults) {
    EXPECT_THAT(with_second(beat), stops_for(cause));
    EXPECT_THAT(with_second(with_durations(beat.findings.value())),
                AllOf(stops_for(cause), HasSubstr("in the repolarisation")));
  }
  EXPECT_EQ(with_second(with_durations(noise)), converged);
}

TEST(Verdict, DurationsMayBeUniformAndHaveANoiseOfTheirOwn) {
  Findings uniform = noise;
  uniform.rms = uniform.spread = 5;
  EXPECT_EQ(with_second(with_durations(uniform)), converged);
  EXPECT_EQ(with_second(with_durations(uniform), 0.5), converged);
  uniform.rms = uniform.spread = 12;
  const std::array alone{with_durations(uniform)};
  EXPECT_TRUE(misses_the_recordings({at_minimum, alone}));
  EXPECT_EQ(verdict({at_minimum, alone, 12}).text(), converged);
  EXPECT_THAT(verdict({at_minimum, alone, 2}).text(), HasSubstr("fit.noise only 2 ms"));
}

TEST(Verdict, AnUnreachedBeatHasNot) {
  EXPECT_THAT(with_second({.unreached = 0.7, .findings = noise}),
              stops_for("no front reached 70% of the observations"));
}

TEST(Verdict, FewPointsNeedTheNoiseToBeGiven) {
  const BeatOutcome beat = changed([](auto& found) { found.correlation.reset(); });
  EXPECT_THAT(with_second(beat), stops_for("too few points"));
  EXPECT_EQ(with_second(beat, 0.5), converged);
}

TEST(Verdict, AFitThroughAFewPointsNeedsItToo) {
  const BeatOutcome beat{.findings = Findings{.points = 3, .rms = 0, .count = 3}};
  EXPECT_THAT(with_second(beat), stops_for("too few points"));
  EXPECT_EQ(with_second(beat, 0.5), converged);
}

TEST(Verdict, SuspectsAreAShareOfThePointsWhateverTheirWeights) {
  const BeatOutcome beat = changed([](auto& found) {
    found.suspects = 15;
    found.count = 485;
    found.points = 60;
  });
  EXPECT_EQ(with_second(beat), converged);
}

TEST(Verdict, AFewWrongAnnotationsAreCountedAndManyAreAFault) {
  BeatOutcome beat{.findings = noise};
  beat.findings->set_aside = {3, 4};
  beat.findings->suspects = 2;
  EXPECT_EQ(with_second(beat), converged + " Set aside as wrongly annotated: 2 points.");
  beat.findings->suspects = 80;
  EXPECT_THAT(with_second(beat), stops_for("80 recorded points disagree"));
}

TEST(Verdict, TracesHaveConvergedIfTheirResidualIsWhite) {
  BeatOutcome beat{.trace_rms = 0.2, .findings = Findings{.trace_correlation = 0.01}};
  EXPECT_EQ(with_second(beat), converged);
  beat.findings->trace_correlation = 0.95;
  EXPECT_THAT(with_second(beat), stops_for("traces' residual is 20%"));
}

TEST(Verdict, NamesBoundsAndOverfitting) {
  EXPECT_THAT(verdict({at_minimum, {}, {}, 0.25}).text(),
              HasSubstr("25% of the fitted cells lie on a"));
  EXPECT_EQ(with_second({.rms = 1, .held_out_rms = 1.2}), converged);
  EXPECT_THAT(with_second({.rms = 1, .held_out_rms = 2}), HasSubstr("leave fit.held_out out"));
}

std::string advice(const BeatOutcome& beat, Stiffness stiffness, bool still_gaining = false) {
  return verdict({.beats = {&beat, 1}, .still_gaining = still_gaining, .stiffness = stiffness})
      .text();
}

TEST(Verdict, BlamesTheWeightOnlyIfItWasGivenAndIsWrong) {
  const BeatOutcome overfitted{.rms = 1, .held_out_rms = 2};
  const BeatOutcome patterned = changed([](auto& found) { found.correlation = 0.5; });
  const auto blames_it = HasSubstr("fit.smoothness");
  EXPECT_THAT(advice(overfitted, Stiffness::lower), blames_it);
  EXPECT_THAT(advice(overfitted, Stiffness::quadratic), HasSubstr("fit.regulariser"));
  EXPECT_THAT(advice(overfitted, Stiffness::as_default), Not(blames_it));
  EXPECT_THAT(advice(patterned, Stiffness::higher), blames_it);
  EXPECT_THAT(advice(patterned, Stiffness::as_default), Not(blames_it));
  EXPECT_THAT(advice(patterned, Stiffness::as_default, true), HasSubstr("raise fit.iterations"));
}

TEST(Verdict, SaysWhyNoFrontCame) {
  EXPECT_THAT(with_second({.late = 9, .unreached = 0.95}), stops_for("lengthen the run"));
  EXPECT_THAT(with_second({.unreached = 0.95}), stops_for("No front left the stimuli"));
  EXPECT_THAT(with_second({.unreached = 0.3}), stops_for("The front was blocked"));
}

TEST(Verdict, BlamesTheGivenNoiseOnlyForResidualsThatLookLikeNoise) {
  BeatOutcome beat{.findings = noise};
  beat.findings->rms = 1;
  EXPECT_THAT(with_second(beat, 0.5), stops_for("leave fit.noise out"));
  beat.findings->correlation = 0.5;
  EXPECT_THAT(with_second(beat, 0.5), stops_for("Check the pacing sites"));
}

TEST(Pooling, BeatsCountAlikeWhateverTheirWeights) {
  for (const double weight : {1.0, 1e6}) {
    const std::array beats{
        BeatState{{.misfit = 0.5, .rms = 1, .held_out_rms = 1}, weight, weight},
        BeatState{{.misfit = 24.5, .rms = 7, .held_out_rms = 7}, 10, 1, 10, 30.0}};
    const Evaluated all = pooled(beats);
    EXPECT_EQ(all.rms, 5);
    EXPECT_EQ(all.held_out_rms, 5);
    EXPECT_EQ(all.unreached, 0.5);
    EXPECT_EQ(all.misfit, 25);
    EXPECT_EQ(all.misfit_as_before, 30.5);
  }
}

}  // namespace
}  // namespace adhex::fit
