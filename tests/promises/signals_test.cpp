// Signals are sums over all blocks, and rest half-made between rounds. Neither changes a bit.
#include <gmock/gmock.h>

#include "base/planted.hpp"
#include "fit/starts.hpp"
#include "model/observables/recorder.hpp"
#include "model/sources.hpp"
#include "promises/rig.hpp"
#include "protocol/orders.hpp"
#include "protocol/piece.hpp"
#include "saves/job_state.hpp"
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

/// Its totals take about a megabyte, and the stage that hands them back half of that.
CutJob job_with_a_vest() {
  CutJob made = cut({.grid = {{20, 6, 1}, {0.25, 0.25, 0.25}},
                     .blocks = {5, 2, 1},
                     .steps = 250,
                     .kind = JobKind::forward});
  model::Signals& signals = made.job.problem.signals.emplace();
  for (int electrode = 0; electrode < 252; ++electrode) {
    signals.positions.push_back({0.1 * electrode, 1, 20});
    signals.leads.push_back({fmt::format("e{}", electrode), {{electrode, 1}}});
  }
  for (model::Beat& beat : made.job.problem.beats) beat.signals.emplace();
  return made;
}

TEST(Signals, OfAVestCrossASlowLinkOnceAndALossyOneAgain) {
  Rig alone(job_with_a_vest(), 1);
  const Digest calm = final_digest(alone);
  for (const int lost : {0, 2}) {
    Rig rig(job_with_a_vest(), 10);
    std::map<std::pair<NodeName, NodeName>, int> sent;
    rig.world.network.tap = [&](const sim::Message& message) {
      if (message.from == message.to || message.bytes.size() < 400'000) return true;
      if (++sent[{message.from, message.to}] > lost)
        rig.world.after(order_period / 2, [&rig, message] { rig.world.deliver(message); });
      return false;
    };
    EXPECT_EQ(final_digest(rig), calm);
    EXPECT_TRUE(rig.troubles.empty());
    EXPECT_EQ(sent.size(), 18U);
    EXPECT_THAT(sent, ::testing::Each(::testing::Pair(::testing::_, ::testing::Le(1 + 2 * lost))));
  }
}

/// Smoothing takes nearly all of its misfit away, and its second start has far worse times.
CutJob noisy_fit_with_two_starts() {
  CutJob made = job_with_signals(JobKind::fit, 1, 0);
  Job& job = made.job;
  job.problem.signals->leads[1] = {"b", {{0, 1}}};
  job.problem.beats[0].signals->weight = 1e4;
  job.fit.iterations = 12;
  job.fit.smoothings = {32};
  job.fit.inside = {{0}};
  for (const std::string& name : fit::inputs_of_start(0)) {
    if (job.inputs.contains(name)) job.inputs[fit::inside_name(name)] = job.inputs[name];
  }
  const auto raise_every = [&](std::size_t step, double by, Hash& content) {
    Values values = made.pieces.at(content).to_vector<double>();
    for (std::size_t i = 0; i < values.size(); i += step) values[i] += by;
    const Bytes piece = Bytes::adopt(std::move(values));
    made.pieces[content = content_hash(piece)] = piece;
  };
  raise_every(1, 0.1, job.inputs.at(model::observed_signals_name(0))[0]);
  raise_every(2, 30, job.inputs.at(model::observed_name(0))[0]);
  return made;
}

TEST(Signals, ASearchThatIsStoppedWhileItSmoothsThemGainsNothingByThat) {
  Rig rig(noisy_fit_with_two_starts(), 1);
  rig.run([&] {
    const saves::FitState saved = rig.saved_fit();
    const auto* searching = std::get_if<saves::Searching>(&saved.phase);
    return searching != nullptr && searching->best;
  });
  const int second_began = rig.progress.value().position.evaluation;
  rig.run([&] { return rig.progress->position.evaluation > second_began; });
  rig.stop_fit();
  rig.run();
  EXPECT_EQ(rig.outcome.value().history.back().inside, fit::InsideBeats{0});
  EXPECT_EQ(rig.outcome->history.back().smoothing, 0);
}

/// Its site moves, and it records the first guess's own signals, times `gain`, so many late and
/// with that low-pass.
CutJob fit_on_another_clock(double gain, int samples_late, double low_pass = 0) {
  CutJob made = job_with_signals(JobKind::fit, 1, 0);
  Job& job = made.job;
  model::Beat& beat = job.problem.beats[0];
  beat.observation = model::Observation::none;
  beat.weighted = beat.fit_offset = false;
  beat.signals = {model::Observation::traces, 1, 1, true, 0, 0, model::Term::Offset::doubted};
  beat.stimuli = {{.center = {0.5, 1, 0.8}, .radius = 0.8, .amplitude = 1}};
  constexpr double far = std::numeric_limits<double>::infinity();
  beat.stimuli[0].smooth = {0, 0.5, 0.5, 0.25, {-far, -far, -far}, {far, far, far}};
  model::lay_source_on_steps(job.problem, beat.stimuli[0]);
  for (const double number : model::numbers_of(job.problem))
    job.fit.sources.push_back({number, {number, number}});
  job.fit.sources[0] = {0.5, {0, 3.25}, 0.5, 0.1};
  job.fit.iterations = 0;
  Rig guess(made, 1);
  guess.run();

  job.fit.iterations = 12;
  Values recorded = guess.output_of_block(model::signals_name(0), 0);
  if (low_pass > 0) beat.signals->open_filter = {true, true, true, true};
  model::filter_rows(recorded, recorded.size() / 2, 3 * job.problem.dt, {low_pass, 0, 2, false});
  model::delay_rows(recorded, recorded.size() / 2, samples_late);
  for (double& value : recorded) value *= gain;
  const Bytes piece = Bytes::adopt(std::move(recorded));
  made.pieces[job.inputs.at(model::observed_signals_name(0))[0] = content_hash(piece)] = piece;
  return made;
}

TEST(Signals, TheirRivalSearchesKeepTheirBitsThroughALostNodeAfterEverySave) {
  using Doubt = saves::TryingSignals::Doubt;
  for (const auto& [gain, late, low_pass, last] :
       {std::tuple(1.0, 6, 0.0, Doubt::offsets), std::tuple(-1.0, 0, 0.0, Doubt::direction),
        std::tuple(2.0, 0, 200.0, Doubt::filter)}) {
    SCOPED_TRACE(gain);
    Rig calm(fit_on_another_clock(gain, late, low_pass), 1);
    const Digest digest = final_digest(calm);
    Rig rig(fit_on_another_clock(gain, late, low_pass), 3);
    std::set<Doubt> seen;
    bool has_ended = false;
    for (int losses = 0; losses < 500; ++losses) {
      const auto epoch = [&] { return rig.progress ? rig.progress->epoch : 0; };
      const auto evaluation = [&] { return rig.progress ? rig.progress->position.evaluation : -1; };
      rig.run([&, before = epoch(), done = evaluation()] {
        return epoch() != before && evaluation() > done;
      });
      if (rig.outcome || rig.refusal) break;
      const saves::FitState saved = rig.saved_fit();
      if (const auto* trial = std::get_if<saves::TryingSignals>(&saved.phase))
        seen.insert(trial->doubt);
      has_ended |= saved.ending.has_value();
      rig.restart(losses % 3);
      rig.assign();
    }
    EXPECT_TRUE(seen.contains(last) && has_ended);
    EXPECT_EQ(final_digest(rig), digest);
    EXPECT_EQ(rig.outcome.value().verdict, calm.outcome.value().verdict);
    EXPECT_NEAR(rig.outcome->beats[0].signal_offset, late * 3 * rig.job.problem.dt, 1e-3);
    EXPECT_NEAR(rig.outcome->beats[0].signal_filter.low_pass, low_pass, 0.02 * low_pass);
    EXPECT_TRUE(rig.troubles.empty());
  }
}

TEST(Signals, AFitThatIsStoppedWhileItTriesAnotherClockSaysSo) {
  CutJob made = fit_on_another_clock(1, 0);
  made.job.fit.sources[0].first = made.job.problem.beats[0].stimuli[0].center[0] = 1;
  Rig rig(made, 1);
  rig.run([&] { return rig.saved_fit().is_in<saves::TryingSignals>(); });
  rig.stop_fit();
  rig.run();
  EXPECT_THAT(rig.outcome.value().verdict, ::testing::HasSubstr("give signal_offset"));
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

TEST(Signals, AFlipInTheCountOfTheirWaitingSamplesIsFound) {
  const Digest calm = calm_digest(JobKind::gradient, 1);
  Rig rig(job_with_signals(JobKind::gradient, 1, 14), 3);
  sweep::round_observer() = [done = false](const sweep::ComputedRound& round) mutable {
    if (round.round != 20 || std::exchange(done, true)) return;
    const auto arrays = round.arrays();
    const auto part = std::ranges::find(arrays, "signals' counts", &model::Guarded::name)->parts[0];
    constexpr std::size_t is_cleared = 20;
    const_cast<std::byte&>(part[is_cleared]) ^= std::byte{1};
  };
  EXPECT_EQ(final_digest(rig), calm);
  sweep::round_observer() = {};
  EXPECT_THAT(rig.troubles.at(0).cause, ::testing::HasSubstr("signals' counts"));
}

TEST(Signals, AFlipInTheOpsThatWaitForTheForwardPassIsFound) {
  const Digest calm = calm_digest(JobKind::gradient, 1);
  const PlantBug plant("flip-in-a-waiting-op");
  Rig rig(job_with_signals(JobKind::gradient, 1, 14), 3);
  EXPECT_EQ(final_digest(rig), calm);
  EXPECT_THAT(rig.troubles.at(0).cause, ::testing::HasSubstr("waiting ops"));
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
