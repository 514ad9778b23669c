// Frames leave the nodes as they are made, and final states rest through a reverse pass. Neither
// changes a bit, whatever is lost meanwhile.
#include <gmock/gmock.h>

#include "base/planted.hpp"
#include "model/observables/names.hpp"
#include "promises/rig.hpp"
#include "protocol/piece.hpp"
#include "sweep/observer.hpp"

namespace adhex::testing {
namespace {

/// Each beat has 12 frames, both ends' states, and recorded durations.
CutJob job_with_outputs(JobKind kind, int beats, int save_every) {
  CutJob made = cut({.grid = {{14, 10, 8}, {0.25, 0.27, 0.23}},
                     .blocks = {2, 2, 1},
                     .steps = 151,
                     .kind = kind,
                     .beats = beats,
                     .resources = {.save_every = save_every}});
  for (model::Parameter& parameter : made.job.problem.parameters) {
    if (parameter.name == "tau_close" || parameter.name == "tau_out") parameter.uniform = 1;
  }
  auto& inputs = made.job.inputs;
  for (int number = 0; number < beats; ++number) {
    model::Beat& beat = made.job.problem.beats[number];
    beat.frames = {0, 1, 2, 13, 14, 14, 15, 40, 41 + number, 99, 150, 151};
    beat.repolarisation = {0.45, model::Observation::map, true};
    inputs[model::observed_repolarisation_name(number)] = inputs.at(model::observed_name(0));
    model::EndStates& states = beat.states.emplace(model::EndStates{{"v"}, {}, {"v", "h"}});
    inputs[model::initial_name("v", number)] =
        inputs.at(kind == JobKind::fit ? "guess_sigma_l" : "sigma_l");
    if (kind != JobKind::gradient) continue;
    states.differentiated = {"v"};
    states.weighed = {"h"};
    inputs[model::final_cotangent_name("h", number)] = inputs.at(model::weights_name(0));
  }
  return made;
}

/// It must also be that of the pieces that the result names.
Digest digest_with_frames(Rig& rig) {
  rig.run();
  EXPECT_TRUE(rig.outcome) << rig.refusal.value_or("");
  const Outcome outcome = rig.outcome.value_or(Outcome());
  Digest stored = outcome.digest_of_numbers();
  for (const Output& output : outcome.outputs) {
    for (std::uint64_t cell = 0; const double value : rig.output(output.name))
      stored.add(Digest::key(output.name), cell++, value);
  }
  EXPECT_EQ(stored, outcome.digest);
  return stored;
}

Digest calm_digest_with_frames(JobKind kind, int beats) {
  Rig rig(job_with_outputs(kind, beats, 0), 1);
  const Digest digest = digest_with_frames(rig);
  EXPECT_LT(rig.outcome.value().beats[0].repolarisation.value().unrepolarised, 14U * 10 * 8);
  return digest;
}

bool has_saved(const Rig& rig, const std::string& item) {
  return rig.progress && rig.progress->manifest.find(item) != nullptr;
}

TEST(Outputs, KeepTheirBitsThroughALostNodeAndOtherTeamsAfterEverySave) {
  for (const JobKind kind : {JobKind::forward, JobKind::gradient, JobKind::fit}) {
    SCOPED_TRACE(static_cast<int>(kind));
    Rig rig(job_with_outputs(kind, 2, kind == JobKind::fit ? 42 : 14), 3);
    int among_frames = 0;
    for (int losses = 0; losses < 300; ++losses) {
      const auto last = [&] { return rig.progress ? rig.progress->epoch : 0; };
      const Epoch before = last();
      rig.run([&] { return last() != before; });
      if (rig.outcome || rig.refusal) break;
      if (has_saved(rig, model::frame_name(0, 0))) ++among_frames;
      rig.restart(losses % 3);
      rig.teams = 1 + losses / 3 % 2;
      rig.assign();
    }
    EXPECT_GE(among_frames, 3);
    EXPECT_EQ(digest_with_frames(rig), calm_digest_with_frames(kind, 2));
    EXPECT_TRUE(rig.troubles.empty());
  }
}

TEST(Outputs, AFrameOfWhichNoCopyIsLeftIsMadeAgain) {
  for (const JobKind kind : {JobKind::forward, JobKind::gradient, JobKind::fit}) {
    SCOPED_TRACE(static_cast<int>(kind));
    Rig rig(job_with_outputs(kind, 2, 14), 3);
    rig.run([&] { return has_saved(rig, model::frame_name(1, 7)); });
    rig.lose(model::frame_name(0, 3));
    rig.assign();
    EXPECT_EQ(digest_with_frames(rig), calm_digest_with_frames(kind, 2));
    EXPECT_EQ(rig.troubles.size(), 1U);
  }
}

TEST(Outputs, ABlockWaitsForTheDisksAndPilesUpNoFrames) {
  Rig rig(job_with_outputs(JobKind::forward, 1, 0), 3);
  int furthest = 0;
  int refusals = 0;
  sweep::round_observer() = [&](const sweep::ComputedRound& at) {
    furthest = std::max(furthest, at.round);
  };
  rig.turns_away = [&](const PieceId& id) {
    return id.item.name == model::frame_name(0, 3) && ++refusals > 0;
  };
  rig.run([&] { return refusals > 20; });
  sweep::round_observer() = {};
  EXPECT_EQ(furthest, 7);  // That frame is of round 6.
  rig.turns_away = [](const PieceId&) { return false; };
  EXPECT_EQ(digest_with_frames(rig), calm_digest_with_frames(JobKind::forward, 1));
}

TEST(Outputs, AJobThatFreesItsCheckpointsForItsResultKeepsItsFramesAndItsSavedBeats) {
  Rig rig(job_with_outputs(JobKind::gradient, 2, 14), 3);
  rig.turns_away = [&](const PieceId& id) {
    return id.item.name == "grad_initial_v_1" && rig.world.now() < std::chrono::minutes(2);
  };
  EXPECT_EQ(digest_with_frames(rig), calm_digest_with_frames(JobKind::gradient, 2));
  EXPECT_TRUE(has_saved(rig, model::activation_name(0)));
}

TEST(Outputs, AResultThatWaitsForRoomKeepsTheFramesThatFollowTheLastSave) {
  for (const JobKind kind : {JobKind::forward, JobKind::gradient}) {
    for (const auto& [beats, save_every] : {std::pair(1, 0), {1, 100}, {2, 0}, {2, 100}}) {
      SCOPED_TRACE(fmt::format("kind {}, {} beats, every {}", int(kind), beats, save_every));
      Rig rig(job_with_outputs(kind, beats, save_every), 3);
      std::optional<Duration> full_since;
      rig.turns_away = [&](const PieceId& id) {
        if (id.item.name == model::frame_name(beats - 1, 11)) {
          full_since = rig.world.now();
          return false;
        }
        return full_since && rig.world.now() < *full_since + std::chrono::seconds(10) &&
               !id.item.name.starts_with("voltage_");
      };
      EXPECT_EQ(digest_with_frames(rig), calm_digest_with_frames(kind, beats));
      EXPECT_TRUE(rig.troubles.empty());
    }
  }
}

TEST(Outputs, FramesTakeTheRoomOfAnEarlierBeatsFailedSaves) {
  Rig rig(job_with_outputs(JobKind::gradient, 3, 14), 3);
  std::uint32_t failed = 0;
  bool has_waited = false;
  rig.turns_away = [&](const PieceId& id) {
    if (has_waited && rig.progress->save >= failed) return false;
    if (id.item.name == model::frame_name(2, 3)) return has_waited = true;
    if (id.item.name == "adjoint" && !has_waited) failed = id.item.save;
    return failed > 0 && id.block == 1 && !id.item.name.starts_with("voltage_");
  };
  rig.run([&] { return rig.world.now() > std::chrono::minutes(10); });
  ASSERT_TRUE(rig.outcome);
  EXPECT_TRUE(has_waited);
  EXPECT_EQ(digest_with_frames(rig), calm_digest_with_frames(JobKind::gradient, 3));
  EXPECT_TRUE(rig.troubles.empty());
}

TEST(Outputs, AFlipInAFrameIsFound) {
  const Digest calm = calm_digest_with_frames(JobKind::forward, 1);
  const PlantBug plant("flip-in-a-frame", 30);
  Rig rig(job_with_outputs(JobKind::forward, 1, 14), 3);
  EXPECT_EQ(digest_with_frames(rig), calm);
  ASSERT_EQ(rig.troubles.size(), 1U);
  EXPECT_THAT(rig.troubles[0].cause, ::testing::HasSubstr("frames"));
}

TEST(Outputs, AFlipInWhatIsKeptOfTheFinishedFramesIsFoundAndSparesTheSaves) {
  const Digest calm = calm_digest_with_frames(JobKind::forward, 1);
  for (const char* flip :
       {"flip-in-a-blocks-digest", "flip-in-the-drivers-digest", "flip-in-the-list-of-frames"}) {
    SCOPED_TRACE(flip);
    const PlantBug plant(flip);
    Rig rig(job_with_outputs(JobKind::forward, 1, 14), 3);
    EXPECT_EQ(digest_with_frames(rig), calm);
    ASSERT_EQ(rig.troubles.size(), 1U);
    EXPECT_TRUE(rig.troubles[0].spares_saves);
  }
}

}  // namespace
}  // namespace adhex::testing
