// A fit on a coarse grid keeps every promise of one that has none.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.hpp"
#include "base/planted.hpp"
#include "fit/coarse_grid.hpp"
#include "fit/trust.hpp"
#include "model/sources.hpp"
#include "promises/register_flips.hpp"
#include "promises/rig.hpp"
#include "promises/sources_seen.hpp"
#include "saves/before_trust.hpp"
#include "saves/job_state.hpp"
#include "saves/save_tracker.hpp"

namespace adhex::testing {
namespace {

/// A thick half, and a wall of two cells that runs across the blocks. Some blocks of either grid
/// are empty.
bool has_tissue(Index cell) { return cell[0] < 12 || (cell[1] >= 5 && cell[1] < 7); }

void record(CutJob& fit, int beat, const std::function<double(const Point&)>& time_at) {
  const model::Problem& problem = fit.job.problem;
  for (std::size_t i = 0; i < problem.blocks.size(); ++i) {
    const Cells cells(problem.grid, problem.partition().box(problem.blocks[i].id),
                      problem.round_steps, fit.pieces.at(fit.job.inputs.at(model::mask_name)[i]));
    Values times;
    cells.for_each(cells.owned(), [&](Index cell, std::size_t /*i*/) {
      times.push_back(time_at(problem.grid.position(cell)));
    });
    const Bytes piece = Bytes::adopt(std::move(times));
    fit.pieces[fit.job.inputs.at(model::observed_name(beat))[i] = content_hash(piece)] = piece;
  }
}

void add_source(Job& job) {
  const model::Smooth smooth{
      .duration = 2, .speed = 1, .edge = 0.27, .lo = {-9, -9, -9}, .hi = {9, 9, 9}};
  job.problem.beats[0].stimuli.push_back(
      {.center = {1.1, 1.3, 0.7}, .radius = 1, .amplitude = 0.3, .smooth = smooth});
  const Values numbers = numbers_of(job.problem);
  place_sources(numbers, job.problem);
  for (const double number : numbers)
    job.fit.sources.push_back({number, {number - 0.3, number + 0.3}, 0.3, 0.1});
}

/// No tissue gives these times, so exact gradients follow the passes.
CutJob coarse_fit(int iterations, bool with_source = false) {
  const auto time_at = [](const Point& at) {
    const Point beyond{std::max(at[0] - 1.3, 0.0), std::max(at[1] - 1.4, 0.0), 0};
    return 2.6 * std::hypot(beyond[0], 1.4 * beyond[1]);
  };
  Scene scene{.grid = {{23, 16, 7}, {0.25, 0.27, 0.23}},
              .blocks = {3, 3, 1},
              .steps = 400,
              .kind = JobKind::fit,
              .tissue = has_tissue,
              .beats = 2,
              .fit_offset = true,
              .resources = {.save_every = 200}};
  for (int number = 0; number < 20; ++number) {
    const Index element{number, 5, number % 5};
    scene.electrodes.push_back(
        {element, number, {0.3, 0.5, 0.6}, time_at(scene.grid.position(element)), 1});
  }
  CutJob fit = cut(scene);
  record(fit, 0, time_at);
  fit::Settings& settings = fit.job.fit;
  settings.iterations = iterations;
  settings.staged = settings.automatic = true;
  settings.timed_beats = 2;
  if (with_source) add_source(fit.job);
  settings.coarse = fit::coarsening_of(fit.job.problem, 2, fit.job.problem.dt);
  settings.coarse->block_counts = {3, 2, 1};
  settings.coarse->round_steps = 1;
  validate(fit.job);
  return fit;
}

Outcome undisturbed(int iterations) {
  Rig rig(coarse_fit(iterations), 1);
  rig.run();
  EXPECT_TRUE(rig.outcome) << rig.refusal.value_or("");
  return rig.outcome.value_or(Outcome());
}

constexpr int all_iterations = 8;

TEST(CoarseFit, FindsAFlipInItsSumsOrInItsPlaces) {
  const Digest calm = undisturbed(2).digest;
  for (const auto& [flip, cause] : {std::pair{"flip-in-a-coarse-sum", "coarse sums"},
                                    std::pair{"flip-in-a-coarse-place", "places on the coarse"}}) {
    const PlantBug plant(flip, 1);
    Rig rig(coarse_fit(2), 3);
    rig.run();
    EXPECT_EQ(rig.outcome.value().digest, calm);
    EXPECT_NE(rig.troubles.at(0).cause.find(cause), std::string::npos) << rig.troubles[0].cause;
  }
}

TEST(CoarseFit, NeitherNodesNorTeamsNorGoingOnFromEverySaveChangeABit) {
  const Outcome expected = undisturbed(all_iterations);
  ASSERT_EQ(expected.history.size(), all_iterations + 1U);
  ASSERT_FALSE(expected.history[2].has_gradient);
  ASSERT_TRUE(expected.history.back().has_gradient);
  EXPECT_LT(expected.history[2].evaluated.rms, 0.8 * expected.history[0].evaluated.rms);

  sim::Random random(1);
  Rig rig(coarse_fit(all_iterations), 3);
  int from_the_coarse_grid = 0;
  for (Epoch epoch = 1; !rig.outcome && !rig.refusal; ++epoch) {
    rig.teams = random.between(1, 2);
    if (epoch % 3 == 0) rig.restart(random.between(0, 2));
    rig.assign();
    rig.run([&] { return rig.progress && rig.progress->epoch == epoch; });
    from_the_coarse_grid += rig.progress->manifest.find("coarse.observed_1.1") != nullptr ? 1 : 0;
  }
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  EXPECT_GT(from_the_coarse_grid, 5);
  EXPECT_TRUE(rig.troubles.empty());
  EXPECT_EQ(rig.outcome->digest, expected.digest);
  EXPECT_EQ(encode(rig.outcome->receipt).view(), encode(expected.receipt).view());
  EXPECT_EQ(encode(rig.outcome->history).view(), encode(expected.history).view());
}

/// A strip on which most tiles of either grid sleep.
CutJob fit_of_a_strip() {
  CutJob fit = cut({.grid = {{192, 16, 1}, {0.25, 0.25, 0.25}},
                    .blocks = {4, 1, 1},
                    .round_steps = 4,
                    .steps = 1200,
                    .kind = JobKind::fit,
                    .sleeps = true});
  record(fit, 0, [](const Point& at) { return at[0] < 10 ? 2 * at[0] : NAN; });
  fit::Settings& settings = fit.job.fit;
  settings.iterations = settings.timed_beats = 1;
  settings.staged = settings.automatic = true;
  settings.coarse = fit::coarsening_of(fit.job.problem, 2, fit.job.problem.dt);
  settings.coarse->round_steps = 8;  // As in a large job.
  validate(fit.job);
  return fit;
}

TEST(CoarseFit, ARunThatOutgrowsItsTapeIsRepeatedWithNoFaultAndTheSameBits) {
  Rig ample(fit_of_a_strip(), 1);
  ample.run();
  const Outcome& expected = ample.outcome.value();
  ASSERT_GT(expected.history.back().coarse_evaluations, 1);

  Rig tight(fit_of_a_strip(), 1);
  Footprint all;
  for (const Footprint& block : footprints(tight.job)) all += block;
  tight.memory = all.least();
  tight.run();
  EXPECT_TRUE(tight.troubles.empty());
  EXPECT_GT(tight.outcome.value().effort.cell_steps, expected.effort.cell_steps);
  EXPECT_EQ(tight.outcome->digest, expected.digest);
  EXPECT_EQ(tight.outcome->receipt, expected.receipt);
}

TEST(CoarseFit, ItsShortStepsAreSavedByTimeUnlessTheJobSetsItsSaves) {
  const auto saves_on_the_coarse_grid = [](std::optional<int> save_every) {
    CutJob fit = fit_of_a_strip();
    fit.job.resources.save_every = save_every;
    Rig rig(fit, 2);
    std::set<std::uint32_t> saves;
    rig.run([&] {
      if (rig.progress && rig.progress->manifest.find("coarse.observed_0.0"))
        saves.insert(rig.progress->save);
      return false;
    });
    return saves.size();
  };
  EXPECT_LT(2 * saves_on_the_coarse_grid(std::nullopt), saves_on_the_coarse_grid(1200));
}

TEST(CoarseFit, AnEpochShowsItsEvaluationBeforeItHasPlanned) {
  Rig rig(coarse_fit(all_iterations), 2);
  rig.run([&] { return rig.progress && rig.progress->position.evaluation > 0; });
  rig.assign();
  EXPECT_EQ(rig.standing().position.evaluation, rig.progress.value().position.evaluation);
}

TEST(CoarseFit, ItsResultIsNotWrittenASecondTime) {
  Rig rig(coarse_fit(1), 2);
  rig.run();
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  for (const char* name : {"activation_0", "activation_1", "sigma_l"}) {
    const auto output = std::ranges::find(rig.outcome->outputs, name, &Output::name);
    ASSERT_NE(output, rig.outcome->outputs.end());
    EXPECT_THAT(rig.progress.value().manifest.items,
                ::testing::Contains(*rig.outcome->manifest.find(output->item)));
  }
}

TEST(CoarseFit, ItsResultIsWrittenAgainIfDisksWereLostInItsTrust) {
  Rig calm(coarse_fit(1), 2);
  calm.run();
  Rig rig(coarse_fit(1), 2);
  rig.run([&] { return rig.progress && rig.progress->manifest.find("fitted.sigma_l"); });
  rig.lose("fitted.sigma_l");
  rig.rewrite_maps();
  rig.run();
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  EXPECT_EQ(rig.output("sigma_l"), calm.output("sigma_l"));
}

TEST(CoarseFit, SoItIsIfNobodyKnowsOfTheLossAndAnEarlierEpochWroteIt) {
  Rig calm(coarse_fit(1), 2);
  calm.run();
  Rig rig(coarse_fit(1), 2);
  rig.run([&] { return rig.progress && rig.progress->manifest.find("fitted.sigma_l"); });
  rig.assign();
  rig.run([&] { return rig.standing().position.phase == Phase::finishing; });
  rig.lose("fitted.sigma_l");
  rig.run();
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  EXPECT_EQ(rig.output("sigma_l"), calm.output("sigma_l"));
}

TEST(CoarseFit, AllThatItKeepsCanBeWrittenAgainAtAnyTime) {
  CutJob fit = coarse_fit(1);
  fit.job.problem.steps = 100;
  fit.job.fit.members = 4;
  Rig calm(fit, 2);
  calm.run();
  Rig rig(fit, 2);
  rig.run([&] {
    rig.rewrite_maps();
    return rig.progress && rig.progress->manifest.find("fitted.sigma_l");
  });
  rig.lose("fitted.sigma_l");
  rig.rewrite_maps();
  const int evaluation = rig.progress.value().position.evaluation;
  rig.run([&] { return rig.progress->position.evaluation > evaluation + 1; });
  ASSERT_FALSE(rig.outcome);
  rig.assign();
  rig.run([&] { return rig.standing().lack != Lack::none; });
  ASSERT_TRUE(rig.outcome) << rig.standing().note;
  EXPECT_EQ(rig.outcome->digest, calm.outcome.value().digest);
}

/// It has exact probes with no coarse grid, and coarse ones with one.
class ErrorBars : public ::testing::TestWithParam<bool> {};

TEST_P(ErrorBars, NeitherNodesNorTeamsNorGoingOnFromEverySaveChangeABit) {
  CutJob fit = coarse_fit(GetParam() ? 1 : 7);
  if (!GetParam()) fit.job.fit.coarse.reset();
  fit.job.fit.members = 2;
  fit.job.resources.save_every = 400;
  Rig calm(fit, 1);
  calm.run();
  ASSERT_TRUE(calm.outcome) << calm.refusal.value_or("");
  const fit::Probes probes = fit::probes_for(calm.outcome->history);
  ASSERT_GT(probes.count, 0);
  ASSERT_EQ(probes.coarse, GetParam());
  ASSERT_THAT(calm.outcome->outputs,
              ::testing::Contains(::testing::Field(&Output::name, "sigma_l_high")));

  sim::Random random(2);
  Rig rig(fit, 3);
  int from_a_member = 0;
  for (Epoch epoch = 1; !rig.outcome && !rig.refusal; ++epoch) {
    rig.teams = random.between(1, 2);
    if (epoch % 3 == 0) rig.restart(random.between(0, 2));
    rig.assign();
    rig.run([&] { return rig.progress && rig.progress->epoch == epoch; });
    from_a_member += rig.progress->manifest.find("rerecorded.1.times") != nullptr ? 1 : 0;
  }
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  EXPECT_GT(from_a_member, 4);
  EXPECT_TRUE(rig.troubles.empty());
  EXPECT_EQ(rig.outcome->digest, calm.outcome->digest);
  EXPECT_EQ(encode(rig.outcome->receipt).view(), encode(calm.outcome->receipt).view());
}

TEST_P(ErrorBars, AnUpgradeKeepsNothingOfThemOrOfTheTrust) {
  CutJob fit = coarse_fit(1);
  if (!GetParam()) fit.job.fit.coarse.reset();
  fit.job.fit.members = 2;
  Rig calm(fit, 1);
  calm.run();
  Rig rig(fit, 1);
  rig.run([&] {
    const saves::FitState saved = rig.saved_fit();
    const auto* planting = std::get_if<saves::PlantingMember>(&saved.phase);
    return planting != nullptr && planting->ensemble.members == 1;
  });
  ASSERT_FALSE(rig.outcome);
  rig.progress = saves::before_trust(saves::before_evaluation(rig.progress.value()));
  for (const ItemId& item : rig.progress->manifest.items)
    EXPECT_THAT(item.name, ::testing::StartsWith("fitted."));
  rig.restart(0);
  rig.assign();
  rig.run();
  EXPECT_TRUE(rig.troubles.empty());
  EXPECT_EQ(rig.outcome.value().digest, calm.outcome.value().digest);
}

TEST_P(ErrorBars, AnUpgradeAmidTheFramesFindsThemAgain) {
  CutJob fit = coarse_fit(1);
  if (!GetParam()) fit.job.fit.coarse.reset();
  fit.job.fit.members = 2;
  fit.job.problem.beats[0].frames = {0, 8};
  Rig calm(fit, 1);
  calm.run();
  Rig rig(fit, 1);
  rig.run([&] { return rig.saved_fit().is_in<saves::Filming>(); });
  ASSERT_FALSE(rig.outcome);
  rig.progress = saves::before_trust(saves::before_evaluation(rig.progress.value()));
  rig.restart(0);
  rig.assign();
  rig.run();
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  EXPECT_EQ(rig.outcome.value().digest, calm.outcome.value().digest);
}

INSTANTIATE_TEST_SUITE_P(OnEitherGrid, ErrorBars, ::testing::Bool());

TEST(CoarseFit, ItsSourcesSurviveGoingOnFromEverySave) {
  SourcesSeen calm_sources;
  Rig calm(coarse_fit(3, true), 1);
  calm.run([&] {
    if (calm.progress) calm_sources(*calm.progress);
    return false;
  });
  const Outcome& expected = calm.outcome.value();
  ASSERT_FALSE(expected.history[1].has_gradient);
  ASSERT_EQ(calm_sources.by_iteration.size(), expected.history.size());
  EXPECT_EQ(calm_sources.by_iteration.at(0), numbers_of(calm.job.problem));
  EXPECT_NE(calm_sources.by_iteration.at(1), calm_sources.by_iteration.at(0));

  SourcesSeen sources;
  Rig rig(coarse_fit(3, true), 3);
  for (Epoch epoch = 1; !rig.outcome && !rig.refusal; ++epoch) {
    rig.teams = 1 + static_cast<int>(epoch % 2);
    if (epoch % 3 == 0) rig.restart(epoch % 2);
    rig.assign();
    rig.run([&] { return rig.progress && rig.progress->epoch == epoch; });
    if (rig.progress) sources(*rig.progress);
  }
  EXPECT_EQ(sources.by_iteration, calm_sources.by_iteration);
  EXPECT_EQ(rig.outcome.value().digest, expected.digest);
}

/// Its search ends on the coarse grid, and pays for several probes there.
CutJob with_coarse_probes() { return coarse_fit(2, true); }

TEST(CoarseFit, ItsTrustGoesOnFromEachProbe) {
  Rig calm(with_coarse_probes(), 1);
  calm.run();
  const fit::Probes probes = fit::probes_for(calm.outcome.value().history);
  ASSERT_TRUE(probes.coarse && probes.count > 1) << probes.count;

  Rig rig(with_coarse_probes(), 3);
  std::set<int> saved_probes;
  for (Epoch epoch = 1; !rig.outcome && !rig.refusal; ++epoch) {
    rig.teams = 1 + static_cast<int>(epoch % 2);
    rig.restart(epoch % 3);
    rig.assign();
    rig.run([&] { return rig.progress && rig.progress->epoch == epoch; });
    const saves::FitState saved = rig.saved_fit();
    if (const auto* probing = std::get_if<saves::Probing>(&saved.phase))
      saved_probes.insert(probing->probes);
  }
  EXPECT_EQ(std::ssize(saved_probes), probes.count);
  EXPECT_EQ(rig.outcome.value().digest, calm.outcome->digest);
  EXPECT_EQ(rig.outcome->receipt, calm.outcome->receipt);
}

TEST(CoarseFit, AFaultInItsTrustRedoesNoExactRun) {
  Rig rig(with_coarse_probes(), 2);
  rig.run([&] { return rig.saved_fit().is_in<saves::Probing>(); });
  ASSERT_EQ(rig.standing().position.phase, Phase::coarse);
  rig.assign();
  rig.run();
  const Outcome& outcome = rig.outcome.value();
  EXPECT_LT(outcome.recoveries.at(0).redone_cell_steps, outcome.computed_cells * 10);
}

TEST(CoarseFit, ItsFractionGrowsInADescentAndInTheTrust) {
  Rig rig(with_coarse_probes(), 2);
  std::map<int, std::set<double>> fractions;
  rig.run([&] {
    const Standing now = rig.standing();
    if (now.position.phase == Phase::coarse)
      fractions[now.position.evaluation].insert(now.fraction_done);
    return false;
  });
  ASSERT_GE(fractions.size(), 3U);
  for (const auto& [evaluation, seen] : fractions) {
    EXPECT_GE(seen.size(), 3U) << evaluation;
    EXPECT_LT(*seen.begin(), 0.99) << evaluation;
  }
}

TEST(CoarseFit, ReportsTheWorkThatItRedoes) {
  const Outcome calm = undisturbed(3);
  const Job job = coarse_fit(3).job;
  const double segment = static_cast<double>(calm.computed_cells) * job.problem.round_steps *
                         preferred_segments(job).length;
  Rig rig(coarse_fit(3), 2);
  for (int saves = 1; !rig.outcome && !rig.refusal; saves += 3) {
    for (int save = 0; save < saves; ++save) {
      const auto last = [&] { return rig.progress ? rig.progress->save : 0; };
      rig.run([&, before = last()] { return last() != before; });
    }
    if (rig.outcome) break;
    rig.restart(1);
    rig.assign();
  }
  const Outcome& outcome = rig.outcome.value();
  double reported = 0;
  for (const Recovery& recovery : outcome.recoveries)
    reported += static_cast<double>(recovery.redone_cell_steps);
  const auto faults = static_cast<double>(outcome.recoveries.size());
  EXPECT_GT(faults, 3);
  EXPECT_NEAR(reported, static_cast<double>(outcome.effort.cell_steps) - calm.effort.cell_steps,
              faults * segment);
}

TEST(CoarseFit, StoppedAtAnyIterationEqualsOneLimitedToIt) {
  const std::vector<fit::Iteration> history = undisturbed(all_iterations).history;
  const auto passes = std::ranges::count(history, false, &fit::Iteration::has_gradient);
  for (const std::size_t rows : {std::ptrdiff_t{1}, passes - 1, passes}) {
    Rig rig(coarse_fit(all_iterations), 2);
    rig.run([&] { return rig.progress && rig.progress->history.size() >= rows; });
    rig.stop_fit();
    rig.run();
    ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
    EXPECT_THAT(rig.outcome->verdict, ::testing::StartsWith("Stopped on request"));
    const Outcome limited = undisturbed(rig.outcome->history.back().number);
    EXPECT_EQ(rig.outcome->digest, limited.digest) << rows;
    EXPECT_EQ(rig.outcome->misfit, limited.history.back().evaluated.misfit);
  }
}

TEST(CoarseFit, MoreCoarseBlocksThanHostsAreRefused) {
  Job job = coarse_fit(1).job;
  job.fit.coarse.value().block_counts = {4, 3, 1};
  EXPECT_THROW(validate(job), Failure);
}

TEST(CoarseFit, NoFlippedBitOfEitherGridsRegistersReachesItsResult) {
  EXPECT_THAT(flip_registers(coarse_fit(3, true), 6), ::testing::Not(::testing::IsEmpty()));
}

}  // namespace
}  // namespace adhex::testing
