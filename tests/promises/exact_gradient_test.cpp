// The inner products agree, the gradient is the single-rank reference's, and its bits are the
// job's.
#include <gtest/gtest.h>

#include <cmath>

#include "model/reference.hpp"
#include "promises/rig.hpp"
#include "protocol/footprint.hpp"
#include "support/sweeps.hpp"

namespace adhex::testing {
namespace {

/// The larger of the relative errors in the largest entry and in the 2-norm.
double relative_error(const Values& values, const Values& truth) {
  double most_error = 0;
  double most = 0;
  double error_squares = 0;
  double squares = 0;
  for (std::size_t i = 0; i < truth.size(); ++i) {
    if (std::isnan(truth[i]) != std::isnan(values[i])) return 1;
    if (std::isnan(truth[i])) continue;
    most_error = std::max(most_error, std::abs(values[i] - truth[i]));
    most = std::max(most, std::abs(truth[i]));
    error_squares += (values[i] - truth[i]) * (values[i] - truth[i]);
    squares += truth[i] * truth[i];
  }
  return most_error == 0 ? 0 : std::max(most_error / most, std::sqrt(error_squares / squares));
}

void expect_reference(Scene scene, int nodes, bool alive = true) {
  Rig rig(cut(scene), nodes);
  rig.run();
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  scene.blocks = {1, 1, 1};
  const CutJob whole = cut(scene);
  std::map<std::string, Bytes> pieces;
  for (const auto& [name, hashes] : whole.job.inputs) pieces[name] = whole.pieces.at(hashes[0]);
  const auto reference =
      model::run_reference(whole.job.problem, pieces, model::ReferencePass::gradient);
  EXPECT_NEAR(rig.outcome->loss, reference.loss, 1e-13 * reference.loss);
  const Cells cells(scene.grid, scene.grid.box(), scene.round_steps, pieces[model::mask_name]);
  for (const auto& output : reference.outputs) {
    Values truth(scene.grid.box().size());
    cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
      truth[scene.grid.global_index(cell)] = output.second[i];
    });
    EXPECT_LE(relative_error(rig.output(output.first), truth), 1e-12) << output.first;
    EXPECT_EQ(relative_error(Values(truth.size()), truth) > 0, alive || output.first[0] == 'a');
  }
}

void expect_verified(Scene scene, int nodes) {
  scene.kind = JobKind::verify;
  const Outcome outcome = outcome_of(scene, nodes);
  ASSERT_EQ(outcome.checks.size(), 5U);
  for (const Check& check : outcome.checks) {
    EXPECT_TRUE(check.passed) << check.name << ": " << check.error << " > " << check.tolerance;
    EXPECT_NE(check.left, 0) << check.name;
  }
}

/// Its stimulus leaves part of even the smallest grid to the front.
Scene alive_scene(std::uint64_t seed) {
  Scene scene = random_scene(seed);
  scene.grid.shape[seed % 3] += 8;
  return scene;
}

TEST(ExactGradient, RandomPartitionsMatchTheReference) {
  for (std::uint64_t seed = 0; seed < swept(60); ++seed) {
    SCOPED_TRACE(seed);
    expect_reference(alive_scene(seed), 3);
  }
}

TEST(ExactGradient, RandomPartitionsPassVerify) {
  for (std::uint64_t seed = 100; seed < 100 + swept(40); ++seed) {
    SCOPED_TRACE(seed);
    expect_verified(alive_scene(seed), 3);
  }
}

TEST(ExactGradient, PeriodicAxesWithOneOrTwoBlocks) {
  for (const Index blocks : {Index{1, 1, 1}, Index{2, 2, 2}, Index{1, 2, 1}}) {
    const Scene scene{.grid = {{14, 9, 3}, {0.25, 0.25, 0.25}, {}, {true, true, true}},
                      .blocks = blocks,
                      .round_steps = 4,
                      .steps = 83};
    expect_reference(scene, 2);
    expect_verified(scene, 2);
  }
}

TEST(ExactGradient, BlocksOneCellThickUnderDeeperGhosts) {
  expect_reference(
      {.grid = {{10, 7, 6}, {0.3, 0.3, 0.3}}, .blocks = {10, 2, 6}, .round_steps = 3, .steps = 67},
      3);
}

TEST(ExactGradient, StimuliAndElectrodesOnFacesEdgesAndCorners) {
  Scene scene{.grid = {{12, 12, 12}, {0.25, 0.25, 0.25}}, .blocks = {2, 2, 2}, .beats = 2};
  scene.stimuli = {{.center = {1.5, 1.5, 1.5}, .radius = 1.25, .end_step = 40, .amplitude = 0.5},
                   {.center = {1.5, 1.5, 0}, .radius = 0, .end_step = 9, .amplitude = 0.5}};
  scene.electrodes = {{{5, 5, 5}, 0, {0.5, 0.5, 0.5}, 1, 1},
                      {{5, 5, 5}, 1, {1, 1, 1}, 2, 1},
                      {{5, 5, 0}, 2, {0.5, 1, 0}, 3, 2},
                      {{10, 5, 3}, 3, {1, 0.5, 0}, 4, 1}};
  expect_reference(scene, 8);
  expect_verified(scene, 8);
}

TEST(ExactGradient, OneElectrodeAnd27BlocksSomeEmpty) {
  Scene scene{.tissue = [](Index cell) { return cell[0] < 11 || cell[1] < 4; }, .beats = 2};
  scene.electrodes = {{{5, 4, 3}, 0, {0.9, 0.8, 0.7}, 5, 1}};
  ASSERT_LT(cut(scene).job.problem.blocks.size(), 27U);
  expect_reference(scene, 3);
}

TEST(ExactGradient, OneStep) {
  Scene scene{.steps = 1};
  scene.stimuli = {{.radius = 1, .end_step = 1, .amplitude = 20}};
  expect_reference(scene, 2, false);
}

TEST(ExactGradient, OneDigestForAnyNodesThreadsAndNetwork) {
  const Scene scene{.beats = 2, .fit_offset = true};
  const Outcome clean = outcome_of(scene);
  ASSERT_GT(clean.beats[0].late, 0U);
  for (const int nodes : {3, 8, 27}) {
    Rig rig(cut(scene), nodes, nodes, nodes % 4 + 1);
    rig.world.network.reordering = 0.3;
    rig.world.network.duplication = 0.2;
    rig.world.network.loss = 0.02;
    rig.run();
    ASSERT_TRUE(rig.outcome);
    EXPECT_EQ(rig.outcome->digest, clean.digest);
    EXPECT_EQ(rig.outcome->receipt, clean.receipt);
  }
}

TEST(ExactGradient, OneDigestForAnyMemoryAndAStimulusAcrossCheckpoints) {
  const Scene scene{.blocks = {2, 2, 1}, .steps = 131};
  const Outcome clean = outcome_of(scene);
  const CutJob job = cut(scene);
  MemoryNeeds all;
  for (const Footprint& block : footprints(job.job)) all += block;
  std::uint64_t work = ~0ULL;
  for (const int spare : {0, 2, 9, 60}) {
    Rig rig(job, 1);
    rig.memory = all.least() + spare * all.per_slot;
    rig.run();
    ASSERT_TRUE(rig.outcome);
    EXPECT_EQ(rig.outcome->digest, clean.digest);
    EXPECT_EQ(rig.outcome->receipt, clean.receipt);
    EXPECT_LT(rig.outcome->effort.cell_steps, work);
    work = rig.outcome->effort.cell_steps;
  }
  EXPECT_LE(work, 3 * scene.grid.box().size() * scene.steps);
  Rig starved(job, 1);
  starved.memory = all.least() - 1;
  starved.run();
  EXPECT_NE(starved.refusal.value_or("").find("MiB of memory"), std::string::npos);
}

}  // namespace
}  // namespace adhex::testing
