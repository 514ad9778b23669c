// The points that a fit sets aside, and so its bits, depend on the job alone.
#include <gtest/gtest.h>

#include "base/codec.hpp"
#include "promises/rig.hpp"

namespace adhex::testing {
namespace {

/// Some times are wrong, by so many different amounts that the fit changes its mind about a few.
/// Beat 0 is screened as a whole, and beat 1 block by block.
CutJob wrongly_annotated() {
  CutJob fit = cut({.grid = {{14, 10, 8}, {0.25, 0.27, 0.23}},
                    .blocks = {2, 2, 1},
                    .steps = 140,
                    .kind = JobKind::fit,
                    .beats = 2,
                    .fit_offset = true,
                    .resources = {.save_every = 28}});
  for (const int beat : {0, 1}) {
    fit.job.problem.beats[beat].recording = {.points = beat * 100'000U, .screened = true};
    for (Hash& hash : fit.job.inputs.at(model::observed_name(beat))) {
      Values times = fit.pieces.at(hash).to_vector<double>();
      for (std::size_t i = 0; i < times.size(); ++i) {
        times[i] = times[i] / 30 + (i % 13 == 0 ? 3 + 3 * seeded_uniform(beat, i) : 0);
      }
      const Bytes piece = Bytes::adopt(std::move(times));
      fit.pieces[hash = content_hash(piece)] = piece;
    }
  }
  return fit;
}

TEST(Screening, NeitherTeamsNorGoingOnFromEverySaveChangeABit) {
  Rig clean(wrongly_annotated(), 1);
  clean.run();
  ASSERT_TRUE(clean.outcome) << clean.refusal.value_or("");
  const Outcome& expected = *clean.outcome;
  for (const BeatOutcome& beat : expected.beats) ASSERT_GT(beat.findings->set_aside.size(), 5U);
  const auto changed = [](const fit::Iteration& one) { return one.evaluated.misfit_as_before; };
  ASSERT_TRUE(changed(expected.history.at(1)) || changed(expected.history.at(2)));

  sim::Random random(1);
  Rig rig(wrongly_annotated(), 3);
  for (Epoch epoch = 1; !rig.outcome && !rig.refusal; ++epoch) {
    rig.teams = random.between(1, 2);
    rig.assign();
    rig.run([&] { return rig.progress && rig.progress->epoch == epoch; });
  }
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  EXPECT_EQ(rig.outcome->digest, expected.digest);
  for (const int beat : {0, 1}) {
    EXPECT_EQ(rig.outcome->beats[beat].findings, expected.beats[beat].findings);
  }
  ASSERT_EQ(rig.outcome->history.size(), expected.history.size());
  for (std::size_t i = 0; i < expected.history.size(); ++i) {
    EXPECT_EQ(encode(rig.outcome->history[i].evaluated), encode(expected.history[i].evaluated));
  }
}

}  // namespace
}  // namespace adhex::testing
