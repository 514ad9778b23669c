// Sources keep the promises: neither crashes nor teams change a bit of their gradient or their fit.
#include "model/sources.hpp"

#include <gtest/gtest.h>

#include "base/codec.hpp"
#include "base/planted.hpp"
#include "fit/lbfgs.hpp"
#include "fit/starts.hpp"
#include "promises/rig.hpp"
#include "promises/sources_seen.hpp"
#include "saves/before_trust.hpp"
#include "saves/job_state.hpp"
#include "saves/save_tracker.hpp"

namespace adhex::testing {
namespace {

/// One source lies on the corner of eight blocks, and the other's front enters along x. Both are on
/// across many saves.
CutJob with_sources(JobKind kind) {
  CutJob job = cut({.grid = {{16, 12, 8}, {0.25, 0.27, 0.23}},
                    .blocks = {2, 2, 2},
                    .steps = 131,
                    .kind = kind,
                    .beats = 3,
                    .fit_offset = true,
                    .resources = {.save_every = kind == JobKind::fit ? 70 : 14}});
  const model::Smooth smooth{.start = 0.2,
                             .duration = 2,
                             .speed = 2,
                             .edge = 0.27,
                             .lo = {0, -INFINITY, -INFINITY},
                             .hi = {3.75, INFINITY, INFINITY}};
  std::vector<model::Beat>& beats = job.job.problem.beats;
  const model::Stimulus inside{
      .center = {1.9, 1.5, 0.8}, .radius = 1, .amplitude = 0.6, .smooth = smooth};
  model::Stimulus entering = inside;
  entering.center[0] = -1.3;
  beats[0].stimuli = {inside, entering};
  beats[2].stimuli.push_back(inside);
  const Values numbers = numbers_of(job.job.problem);
  place_sources(numbers, job.job.problem);
  for (const double number : kind == JobKind::fit ? numbers : Values())
    job.job.fit.sources.push_back({number, {number - 0.2, number + 0.2}, 0.3, 0.1});
  job.job.fit.staged = kind == JobKind::fit;
  job.job.fit.timed_beats = kind == JobKind::fit ? 3 : 0;
  validate(job.job);
  return job;
}

Outcome undisturbed(JobKind kind) {
  Rig rig(with_sources(kind), 1);
  rig.run();
  return rig.outcome.value();
}

/// Goes on from every save, on other nodes and in other teams.
Outcome disturbed(const CutJob& job, const std::function<void(const Progress&)>& see = {}) {
  sim::Random random(2);
  Rig rig(job, 3);
  for (Epoch epoch = 1; !rig.outcome && !rig.refusal; ++epoch) {
    rig.teams = random.between(1, 2);
    if (epoch % 3 == 0) rig.restart(random.between(0, 2));
    rig.assign();
    rig.run([&] { return rig.progress && rig.progress->epoch == epoch; });
    if (see && rig.progress) see(*rig.progress);
  }
  EXPECT_TRUE(rig.troubles.empty());
  EXPECT_GT(rig.outcome.value().recoveries.size(), 15U);
  return rig.outcome.value();
}

TEST(Sources, TheirGradientSurvivesACrashAfterEverySave) {
  const Outcome calm = undisturbed(JobKind::gradient);
  ASSERT_EQ(calm.source_gradient.size(), 3U * model::source_numbers);
  EXPECT_EQ(std::ranges::count(calm.source_gradient, 0.0), 2);  // The speed counts only outside.
  const Outcome crashed = disturbed(with_sources(JobKind::gradient));
  EXPECT_EQ(crashed.source_gradient, calm.source_gradient);
  EXPECT_EQ(crashed.digest, calm.digest);

  const PlantBug plant("restore-forgets-sources");
  EXPECT_NE(disturbed(with_sources(JobKind::gradient)).digest, calm.digest);
}

TEST(Sources, TheirFitSurvivesACrashAfterEverySave) {
  SourcesSeen calm_sources;
  Rig rig(with_sources(JobKind::fit), 1);
  rig.run([&] {
    if (rig.progress) calm_sources(*rig.progress);
    return false;
  });
  const Outcome& calm = rig.outcome.value();
  ASSERT_EQ(calm.history.size(), 4U);
  const Values first = numbers_of(rig.job.problem);
  ASSERT_EQ(calm.history.back().sources.size(), first.size());
  EXPECT_NE(calm.history.back().sources, first);
  SourcesSeen sources;
  const Outcome crashed = disturbed(with_sources(JobKind::fit), std::ref(sources));
  ASSERT_EQ(calm_sources.by_iteration.size(), 4U);
  EXPECT_EQ(calm_sources.by_iteration.at(0), first);
  EXPECT_EQ(sources.by_iteration, calm_sources.by_iteration);
  EXPECT_EQ(encode(crashed.history).view(), encode(calm.history).view());
  EXPECT_EQ(crashed.digest, calm.digest);
}

CutJob fit_that_tries_its_sites() {
  CutJob job = cut({.grid = {{16, 12, 8}, {0.25, 0.27, 0.23}},
                    .blocks = {2, 2, 1},
                    .steps = 131,
                    .kind = JobKind::fit,
                    .beats = 2,
                    .resources = {.save_every = 70}});
  job.job.fit.iterations = 5;
  job.job.fit.members = 2;
  return job;
}

TEST(Sources, ATrialOfTheSitesKeepsItsBitsThroughACrashAfterEverySave) {
  const CutJob job = fit_that_tries_its_sites();
  Rig calm(job, 1);
  calm.run();
  int in_trial = 0;
  const Outcome crashed = disturbed(job, [&](const Progress& saved) {
    if (saves::decode_state(saved.state).fit.is_in<saves::DoublingSites>()) ++in_trial;
  });
  EXPECT_GT(in_trial, 1);
  EXPECT_EQ(crashed.digest, calm.outcome.value().digest);
  EXPECT_EQ(crashed.verdict, calm.outcome->verdict);
  EXPECT_EQ(encode(crashed.receipt).view(), encode(calm.outcome->receipt).view());
}

/// As an upgrade does, and a recall from the archive of a fit that was once upgraded.
TEST(Sources, AFitThatIsTakenBackBeforeItsTrustEndsAlike) {
  CutJob job = fit_that_tries_its_sites();
  job.job.problem.beats[0].frames = {40, 80};
  Rig calm(job, 1);
  calm.run();
  const std::map<std::string, std::function<bool(const saves::FitState&)>> moments{
      {"in the trial", [](const saves::FitState& at) { return at.is_in<saves::HalvingSites>(); }},
      {"after it",
       [](const saves::FitState& at) {
         return at.is_in<saves::Probing>() && at.ending->has_rival;
       }},
      {"with trust", [](const saves::FitState& at) {
         return at.is_in<saves::PlantingMember>() && at.ending->has_rival;
       }}};
  for (const auto& [name, has_come] : moments) {
    Rig rig(job, 1);
    rig.run([&, &has_come = has_come] { return has_come(rig.saved_fit()); });
    ASSERT_FALSE(rig.outcome) << name;
    rig.progress = saves::before_trust(saves::before_evaluation(rig.progress.value()));
    rig.restart(0);
    rig.assign();
    rig.run();
    ASSERT_TRUE(rig.outcome) << name << ": " << rig.refusal.value_or("");
    EXPECT_EQ(rig.outcome.value().digest, calm.outcome.value().digest) << name;
  }
}

TEST(Sources, AnUpgradeTriesTheSitesOfAFitWhoseSearchHasEnded) {
  const CutJob job = fit_that_tries_its_sites();
  Rig calm(job, 1);
  calm.run();
  Rig rig(job, 1);
  rig.run([&] { return rig.saved_fit().ending.has_value(); });
  Progress earlier = saves::before_evaluation(rig.progress.value());
  saves::JobState state = saves::decode_state(earlier.state);
  ASSERT_TRUE(state.fit.is_in<saves::HalvingSites>());
  state.fit.phase = saves::SuspectingSites{};  // As a save of release 0.4.0 is migrated.
  earlier.state = saves::encode_state(state);
  rig.progress = saves::before_trust(earlier);
  rig.restart(0);
  rig.assign();
  rig.run();
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  EXPECT_TRUE(rig.troubles.empty());
  EXPECT_EQ(rig.outcome.value().digest, calm.outcome.value().digest);
  EXPECT_EQ(rig.outcome.value().verdict, calm.outcome.value().verdict);
}

/// Both beats with sources have a second start. There, the recording of the beats in `better` is
/// the job's own, and in the first start it is spoilt; for the others it is the other way round.
CutJob with_starts(const fit::InsideBeats& better) {
  CutJob cut = with_sources(JobKind::fit);
  Job& job = cut.job;
  job.fit.iterations = 1;
  for (const int beat : {0, 2}) {
    const auto first = static_cast<std::uint32_t>(first_number(job.problem, beat));
    const auto ranges = std::span(job.fit.sources).first(first_number(job.problem, beat + 1));
    job.fit.inside.push_back({beat, first, {ranges.begin() + first, ranges.end()}});
    job.fit.inside.back().sources.front().first += 0.1;
    for (const std::string& name : fit::inputs_of_start(beat)) {
      if (job.inputs.contains(name)) job.inputs[fit::inside_name(name)] = job.inputs[name];
    }
    const std::string name = model::observed_name(beat);
    for (Hash& content : job.inputs.at(better.contains(beat) ? name : fit::inside_name(name))) {
      Values times = cut.pieces.at(content).to_vector<double>();
      for (std::size_t i = 0; i < times.size(); i += 2) times[i] += 30;
      const Bytes piece = Bytes::adopt(std::move(times));
      cut.pieces[content = content_hash(piece)] = piece;
    }
  }
  validate(job);
  return cut;
}

class Starts : public ::testing::TestWithParam<fit::InsideBeats> {};

TEST_P(Starts, TheBestGivesTheBitsOfAFitFromItAloneThroughACrashAfterEverySave) {
  CutJob alone = with_starts(GetParam());
  Job& job = alone.job;
  job.fit = fit::started_from(job.fit, GetParam());
  job.fit.inside.clear();
  place_sources(fit::first_sources(job.fit), job.problem);
  for (const int beat : GetParam()) {
    const std::string name = model::observed_name(beat);
    job.inputs[name] = job.inputs.at(fit::inside_name(name));
  }
  Rig calm(alone, 1);
  calm.run();

  double least = INFINITY;
  const Outcome crashed = disturbed(with_starts(GetParam()), [&](const Progress& saved) {
    if (saved.history.empty()) return;
    EXPECT_LE(saved.history.back().loss, std::exchange(least, saved.history.back().loss));
    for (const Output& field : saved.preview) EXPECT_NE(saved.manifest.find(field.item), nullptr);
  });
  EXPECT_EQ(crashed.history.back().inside, GetParam());
  EXPECT_EQ(crashed.digest, calm.outcome.value().digest);
}

INSTANTIATE_TEST_SUITE_P(Sources, Starts,
                         ::testing::Values(fit::InsideBeats{0, 2}, fit::InsideBeats{},
                                           fit::InsideBeats{2}));

TEST(Sources, AFitThatIsStoppedBetweenItsStartsKeepsTheBestAndSaysSo) {
  for (const int evaluation : {1, 3}) {
    Rig rig(with_starts({0, 2}), 2);
    rig.run([&] { return rig.progress && rig.progress->position.evaluation == evaluation; });
    rig.stop_fit();
    rig.run();
    EXPECT_EQ(rig.outcome.value().history.back().inside, (fit::InsideBeats{0, 2}));
    EXPECT_NE(rig.outcome->verdict.find("before it knew whether a front enters"),
              std::string::npos);
  }
}

TEST(Sources, ASaveHasThoseOfItsLastIterationOnly) {
  Rig rig(with_sources(JobKind::fit), 2);
  rig.run([&] { return rig.progress && rig.progress->history.size() == 3; });
  const std::vector<fit::Iteration>& history = rig.progress.value().history;
  EXPECT_TRUE(history[0].sources.empty() && history[1].sources.empty());
  EXPECT_EQ(history[2].sources.size(), 3U * model::source_numbers);
}

TEST(Sources, VerifyGivesTheSameFiguresAfterCrashesInItsTangentRunAndTranspose) {
  Rig rig(with_sources(JobKind::verify), 3);
  for (const int run : {1, 2}) {
    rig.run([&] {
      const Position at = rig.progress.value_or(Progress()).position;
      return at.evaluation == run && at.beat == 1 && at.step > 0;
    });
    ASSERT_FALSE(rig.outcome);
    rig.restart(2);
    rig.assign();
  }
  rig.run();
  EXPECT_EQ(encode(rig.outcome.value().checks).view(),
            encode(undisturbed(JobKind::verify).checks).view());
}

/// The Taylor test moves them, in blocks that the next epoch keeps.
TEST(Sources, VerifyGivesTheSameFiguresAfterACrashInTheTaylorTest) {
  Rig rig(with_sources(JobKind::verify), 3);
  const std::vector<std::uint32_t> nodes{0, 0, 0, 1, 1, 1, 2, 2};
  rig.assign(nodes);
  rig.run([&] {
    const Position at = rig.standing().position;
    return at.evaluation == 3 && at.beat == 1;
  });
  ASSERT_FALSE(rig.outcome);
  rig.restart(2);
  rig.assign(nodes);
  rig.run();
  EXPECT_EQ(encode(rig.outcome.value().checks).view(),
            encode(undisturbed(JobKind::verify).checks).view());
}

TEST(Sources, AStoppedFitHasThoseOfItsLastIteration) {
  Rig stopped(with_sources(JobKind::fit), 2);
  stopped.run([&] { return stopped.progress && stopped.progress->history.size() == 2; });
  stopped.stop_fit();
  stopped.run();
  const Outcome& outcome = stopped.outcome.value();
  ASSERT_LT(outcome.history.size(), 4U);
  EXPECT_EQ(outcome.misfit, outcome.history.back().evaluated.misfit);
}

TEST(Sources, AMalformedOneIsRefused) {
  const auto expect_refused = [](const auto& spoil) {
    Job job = with_sources(JobKind::fit).job;
    spoil(job, job.problem.beats[0].stimuli[0]);
    EXPECT_THROW(validate(job), Failure);
  };
  expect_refused([](Job&, model::Stimulus& source) { source.smooth->edge = 0; });
  expect_refused([](Job&, model::Stimulus& source) { source.center[1] = NAN; });
  expect_refused([](Job&, model::Stimulus& source) { source.smooth.reset(); });
  expect_refused([](Job& job, model::Stimulus&) { job.fit.sources[1].bounds = {9, 10}; });
}

}  // namespace
}  // namespace adhex::testing
