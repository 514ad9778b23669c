// A save or a result may name an item that an earlier save wrote, but only as long as that copy is
// right and is there.
#include <gmock/gmock.h>

#include "base/planted.hpp"
#include "promises/rig.hpp"
#include "saves/save_tracker.hpp"
#include "setup/prepare.hpp"

namespace adhex::testing {
namespace {

/// Its receivers are so close that the beats' gradients are added in two doubles.
CutJob acoustic_gradient() {
  std::string text = R"(
      kind = "gradient"
      accept = ["all"]
      grid = {shape = [24, 16, 1], spacing = 1.0, blocks = [2, 1, 1]}
      time = {dt = 0.1, steps = 120}
      model = {name = "acoustic", speed = 1.5}
      resources = {save_every = 40}
  )";
  for (int beat = 0; beat < 4; ++beat) {
    text += fmt::format(R"(
        [[beat]]
        stimulus = [{{center = [{}, 5, 0], radius = 0.4, frequency = 0.2, amplitude = 1}}]
        receivers = [[12, 10, 0], [12.1, 10, 0]]
        observed = "seen"
    )",
                        8 + 2 * beat);
  }
  const auto seen = std::make_shared<Values>();
  for (int i = 0; i < 2 * 120; ++i) seen->push_back(seeded_uniform(1, i));
  formats::Arrays arrays;
  arrays.memory["seen"] =
      formats::make_array({.owner = seen, .data = seen->data(), .shape = {2, 120}});
  CutJob made;
  const auto keep = [&](const setup::InputPiece& piece) {
    made.pieces[piece.content] = piece.bytes;
  };
  made.job = setup::prepare(setup::parse_job(text, formats::Syntax::toml, arrays), keep, 1).job;
  return made;
}

class ReusedItems : public ::testing::Test {
 protected:
  void run_to_a_save_in_beat(int beat) {
    rig.run([&] { return rig.progress && rig.progress->position.beat == beat; });
    ASSERT_NE(rig.progress.value().manifest.find("remainder.grad_speed"), nullptr);
  }

  void expect_the_calm_bits() {
    Rig calm(acoustic_gradient(), 2);
    calm.run();
    rig.run();
    ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
    EXPECT_EQ(rig.outcome->digest, calm.outcome.value().digest);
  }

  Rig rig{acoustic_gradient(), 2};
};

TEST_F(ReusedItems, AGradientsRemainderIsSavedAnewWithEachBeat) {
  run_to_a_save_in_beat(3);
  rig.assign();
  expect_the_calm_bits();
  EXPECT_THAT(rig.troubles, ::testing::IsEmpty());
}

TEST_F(ReusedItems, SoItIsAfterARecovery) {
  for (const int beat : {1, 3}) {
    run_to_a_save_in_beat(beat);
    rig.assign();
  }
  expect_the_calm_bits();
  EXPECT_THAT(rig.troubles, ::testing::IsEmpty());
}

TEST_F(ReusedItems, ALostRemainderIsComputedAgain) {
  run_to_a_save_in_beat(2);
  rig.lose("remainder.grad_speed");
  rig.assign();
  expect_the_calm_bits();
}

TEST_F(ReusedItems, AnUpgradeKeepsNothingOfAGradientsSave) {
  run_to_a_save_in_beat(2);
  EXPECT_THAT(saves::before_evaluation(*rig.progress).manifest.items, ::testing::IsEmpty());
}

TEST_F(ReusedItems, ABlockSeesThatOneHasChanged) {
  const PlantBug plant("save-reuses-a-sum");
  rig.most_troubles = 1;
  rig.run();
  EXPECT_THAT(rig.refusal.value_or(""), ::testing::HasSubstr("written since it was saved"));
  EXPECT_EQ(rig.progress.value().position.beat, 1);
}

}  // namespace
}  // namespace adhex::testing
