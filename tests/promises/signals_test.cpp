// Signals are sums over all blocks, and rest half-made between rounds. Neither changes a bit.
#include <gmock/gmock.h>

#include "base/planted.hpp"
#include "promises/rig.hpp"
#include "protocol/piece.hpp"
#include "sweep/observer.hpp"

namespace adhex::testing {
namespace {

/// With two electrodes at points, and one whose lead field is that of the first beat's weights.
CutJob job_with_signals(JobKind kind, int beats, int save_every) {
  CutJob made = cut({.grid = {{14, 10, 8}, {0.25, 0.27, 0.23}},
                     .blocks = {2, 2, 1},
                     .steps = 91,
                     .kind = kind,
                     .beats = beats,
                     .resources = {.save_every = save_every}});
  model::Problem& problem = made.job.problem;
  problem.signals = {.positions = {{1, 1, 3}, {-4, 2, 0}},
                     .lead_fields = 1,
                     .leads = {{"a", {{0, 1}}}, {"b", {{1, 1}, {2, -0.01}}}},
                     .stride = 3};
  made.job.inputs[model::lead_field_name(0)] = made.job.inputs.at(model::weights_name(0));
  for (int beat = 0; beat < beats; ++beat) {
    problem.beats[beat].signals = {model::Observation::traces, 5, 1, true, 0.4};
    Values recorded(62);
    for (std::size_t i = 0; i < recorded.size(); ++i) recorded[i] = seeded_uniform(beat, i);
    for (std::size_t block = 0; block < problem.blocks.size(); ++block) {
      const Bytes piece = block == 0 ? Bytes::adopt(recorded) : Bytes();
      made.job.inputs[model::observed_signals_name(beat)].push_back(content_hash(piece));
      made.pieces[content_hash(piece)] = piece;
    }
  }
  return made;
}

Digest final_digest(Rig& rig) {
  rig.run();
  EXPECT_TRUE(rig.outcome) << rig.refusal.value_or("");
  return rig.outcome.value_or(Outcome()).digest;
}

Digest calm_digest(JobKind kind, int beats) {
  Rig rig(job_with_signals(kind, beats, 0), 1);
  return final_digest(rig);
}

TEST(Signals, KeepTheirBitsThroughALostNodeAndOtherTeamsAfterEverySave) {
  for (const JobKind kind : {JobKind::forward, JobKind::gradient, JobKind::fit}) {
    SCOPED_TRACE(static_cast<int>(kind));
    Rig rig(job_with_signals(kind, 3, 14), 3);
    int losses = 0;
    for (; losses < 300; ++losses) {
      const auto last = [&] { return rig.progress ? rig.progress->epoch : 0; };
      const Epoch before = last();
      rig.run([&] { return last() != before; });
      if (rig.outcome || rig.refusal) break;
      rig.restart(losses % 3);
      rig.teams = 1 + losses / 4 % 3;
      rig.assign();
    }
    EXPECT_GE(losses, 5);
    EXPECT_EQ(final_digest(rig), calm_digest(kind, 3));
    EXPECT_TRUE(rig.troubles.empty());
  }
}

TEST(Signals, AFlipInTheirArraysIsFound) {
  const Digest calm = calm_digest(JobKind::gradient, 1);
  for (const halo::Pass pass : {halo::Pass::forward, halo::Pass::reverse}) {
    for (const std::string_view name : {"signals' arrays", "lead fields"}) {
      SCOPED_TRACE(name);
      Rig rig(job_with_signals(JobKind::gradient, 1, 14), 3);
      sweep::round_observer() = [&, done = false](const sweep::ComputedRound& round) mutable {
        if (round.pass != pass || round.round != 20 || std::exchange(done, true)) return;
        const auto arrays = round.arrays();
        const auto part = std::ranges::find(arrays, name, &model::Guarded::name)->parts.front();
        const_cast<std::byte&>(part[part.size() / 16 * 8 + 5]) ^= std::byte{1};
      };
      EXPECT_EQ(final_digest(rig), calm);
      sweep::round_observer() = {};
      ASSERT_EQ(rig.troubles.size(), 1U);
      EXPECT_THAT(rig.troubles[0].cause, ::testing::HasSubstr(std::string(name)));
    }
  }
}

TEST(Signals, AFlipInTheCopyOfTheirSeedsIsFound) {
  const Digest calm = calm_digest(JobKind::gradient, 1);
  const PlantBug plant("flip-in-an-electrodes-seed", 3);
  Rig rig(job_with_signals(JobKind::gradient, 1, 14), 3);
  EXPECT_EQ(final_digest(rig), calm);
  ASSERT_EQ(rig.troubles.size(), 1U);
  EXPECT_THAT(rig.troubles[0].cause, ::testing::HasSubstr("seeds"));
}

}  // namespace
}  // namespace adhex::testing
