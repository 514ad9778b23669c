// A fit goes on from every save of every phase, and shows which phase it is in.
#include <gmock/gmock.h>

#include "base/codec.hpp"
#include "fit/coarse_grid.hpp"
#include "fit/starts.hpp"
#include "fit/trust.hpp"
#include "model/sources.hpp"
#include "promises/rig.hpp"
#include "saves/checkpoint_plan.hpp"

namespace adhex::testing {
namespace {

using ::testing::ElementsAre;

void replace_input(CutJob& made, Hash& content, Values values) {
  const Bytes piece = Bytes::adopt(std::move(values));
  made.pieces[content = content_hash(piece)] = piece;
}

/// Its stimulus barely suffices, and it has error bars and frames.
CutJob small_fit(int iterations) {
  CutJob made = cut({.grid = {{16, 12, 4}, {0.25, 0.27, 0.23}},
                     .blocks = {2, 1, 1},
                     .steps = 131,
                     .kind = JobKind::fit});
  made.job.fit.iterations = iterations;
  made.job.fit.members = 2;
  made.job.problem.beats[0].frames = {40};
  return made;
}

/// It has a second start, whose times are much worse, and signals on a clock that is in doubt.
CutJob fit_with_rival_searches() {
  CutJob made = small_fit(12);
  Job& job = made.job;
  job.fit.inside = {{0}};
  for (const std::string& name : fit::inputs_of_start(0)) {
    if (job.inputs.contains(name)) job.inputs[fit::inside_name(name)] = job.inputs[name];
  }
  for (Hash& content : job.inputs.at(model::observed_name(0))) {
    Values times = made.pieces.at(content).to_vector<double>();
    for (std::size_t i = 0; i < times.size(); i += 2) times[i] += 30;
    replace_input(made, content, std::move(times));
  }
  job.problem.signals = {.positions = {{1, 1, 3}}, .leads = {{"a", {{0, 1}}}}, .stride = 3};
  job.problem.beats[0].signals = {model::Observation::traces,  1e-3, 1, true, 0, 0,
                                  model::Term::Offset::doubted};
  Values recorded(job.problem.signals->samples_before(job.problem.steps));
  for (std::size_t i = 0; i < recorded.size(); ++i) recorded[i] = seeded_uniform(1, i);
  std::vector<Hash>& signals = job.inputs[model::observed_signals_name(0)];
  signals.resize(2);
  replace_input(made, signals[0], std::move(recorded));
  replace_input(made, signals[1], {});
  return made;
}

CutJob fit_on_a_coarse_grid() {
  CutJob made = small_fit(2);
  fit::Settings& settings = made.job.fit;
  settings.staged = settings.automatic = true;
  settings.timed_beats = 1;
  settings.coarse = fit::coarsening_of(made.job.problem, 2, made.job.problem.dt);
  for (std::size_t i = 0; Hash & content : made.job.inputs.at(model::observed_name(0))) {
    const model::Problem& problem = made.job.problem;
    const Cells cells(problem.grid, problem.partition().box(problem.blocks[i].id),
                      problem.round_steps, made.pieces.at(made.job.inputs.at(model::mask_name)[i]));
    Values times;
    cells.for_each(cells.owned(), [&](Index cell, std::size_t /*i*/) {
      const Point at = problem.grid.position(cell);
      times.push_back(1 + 2 * std::hypot(std::max(at[0] - 1.3, 0.0), std::max(at[1] - 1.4, 0.0)));
    });
    replace_input(made, content, std::move(times));
    ++i;
  }
  return made;
}

/// It has a few noisy times of its own first guess. Those at the far walls are late, as in a
/// window.
CutJob fit_in_a_window() {
  CutJob made = small_fit(0);
  const model::Problem& problem = made.job.problem;
  for (model::Stimulus& site : made.job.problem.beats[0].stimuli) site.amplitude *= 4;
  made.job.fit.staged = made.job.fit.automatic = true;
  made.job.fit.timed_beats = 1;
  Rig guess(made, 1);
  guess.run();
  for (std::size_t block = 0; Hash & content : made.job.inputs.at(model::observed_name(0))) {
    Values times = guess.output_of_block(model::activation_name(0), block);
    const Cells cells(problem.grid, problem.partition().box(problem.blocks[block].id),
                      problem.round_steps,
                      made.pieces.at(made.job.inputs.at(model::mask_name)[block]));
    cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
      times[i] += seeded_uniform(block, i) + (cell[0] > 13 || cell[1] > 9 ? 0.5 : 0);
      if (i % 11 != 0) times[i] = NAN;
    });
    replace_input(made, content, std::move(times));
    ++block;
  }
  made.job.fit.iterations = 12;
  made.job.fit.members = 1;
  return made;
}

/// It fits one factor, so its members have other conductivities and fibres in place of its inputs.
CutJob with_samples(CutJob made) {
  fit::Settings& settings = made.job.fit;
  settings.unknowns = {{fit::scale_name, {"sigma_l", "sigma_t"}, {0.2, 1.05}}};
  settings.sampling = {.has_error_bars = true};
  return made;
}

/// Two beats with frames and signals, in three samples of the tissue and of a source.
CutJob small_prediction() {
  model::Stimulus site{.center = {0.6, 0.7, 0.3}, .radius = 1.3, .amplitude = 1};
  site.smooth = {.duration = 2, .speed = 1, .edge = 0.25, .lo = {-9, -9, -9}, .hi = {9, 9, 9}};
  CutJob made = cut({.grid = {{16, 12, 4}, {0.25, 0.27, 0.23}},
                     .blocks = {2, 1, 1},
                     .steps = 131,
                     .kind = JobKind::forward,
                     .beats = 2,
                     .stimuli = {site},
                     .resources = {.save_every = 40}});
  Job& job = made.job;
  place_sources(model::numbers_of(job.problem), job.problem);
  job.problem.beats[1].frames = {40};
  job.problem.signals = {.positions = {{1, 1, 3}}, .leads = {{"a", {{0, 1}}}}, .stride = 3};
  for (model::Beat& beat : job.problem.beats) beat.signals.emplace();
  job.samples.changes = {{{fit::scale_name, {"sigma_l", "sigma_t"}, {0.2, 2}}}};
  for (int number = 0; number < 3; ++number) {
    fit::Sample& sample = job.samples.list.emplace_back();
    sample = {{0.1, -0.1, 0, 0.1 * number}, model::numbers_of(job.problem)};
    sample.sources[0] += 0.1 * number;
    for (const model::BlockInfo& block : job.problem.blocks) {
      Hash& content = job.inputs[job.samples.changes[0].names(number)[0]].emplace_back();
      replace_input(made, content, Values(block.cells, 0.7 + 0.1 * number));
    }
  }
  return made;
}

template <class... Phases>
std::set<std::size_t> numbers_of() {
  return {saves::FitPhase(Phases()).index()...};
}

/// Both nodes lose all that they have in memory after every save. Returns the phases of the saves.
std::set<std::size_t> go_on_from_every_save(const CutJob& job) {
  const Outcome calm = [&] {
    Rig rig(job, 1);
    rig.run();
    return rig.outcome.value();
  }();
  Rig rig(job, 2);
  std::set<std::size_t> phases;
  for (Epoch epoch = 1; !rig.outcome && !rig.refusal; ++epoch) {
    rig.restart(0);
    rig.restart(1);
    rig.assign();
    rig.run([&] { return rig.progress && rig.progress->epoch == epoch; });
    phases.insert(rig.saved_fit().phase.index());
  }
  EXPECT_TRUE(rig.troubles.empty());
  EXPECT_EQ(rig.outcome.value().digest, calm.digest);
  EXPECT_EQ(rig.outcome->verdict, calm.verdict);
  EXPECT_EQ(rig.outcome->receipt, calm.receipt);
  EXPECT_EQ(encode(rig.outcome->history).view(), encode(calm.history).view());
  return phases;
}

TEST(Phases, AFitGoesOnFromEverySaveOfEach) {
  using namespace saves;
  EXPECT_EQ(go_on_from_every_save(fit_with_rival_searches()),
            (numbers_of<Searching, TryingSignals, HalvingSites, DoublingSites, Probing, Rating,
                        Checking, DoubtingWalls, PlantingMember, FittingMember, Filming>()));
}

TEST(Phases, AFitOnACoarseGridDoesToo) {
  using namespace saves;
  const CutJob job = fit_on_a_coarse_grid();
  EXPECT_THAT(go_on_from_every_save(job),
              ::testing::IsSupersetOf(numbers_of<Searching, Probing, Checking, DoubtingWalls>()));
  Rig rig(job, 1);
  rig.run();
  EXPECT_TRUE(fit::probes_for(rig.outcome.value().history).coarse);
}

TEST(Phases, AFitThatTriesAWindowDoesToo) {
  EXPECT_THAT(go_on_from_every_save(fit_in_a_window()),
              ::testing::IsSupersetOf(numbers_of<saves::TryingWindow, saves::FittingMember>()));
}

TEST(Phases, AFitThatDrawsSamplesDoesToo) {
  for (const CutJob& job : {with_samples(small_fit(3)), with_samples(fit_on_a_coarse_grid())}) {
    SCOPED_TRACE(job.job.fit.coarse ? "with a coarse grid" : "without");
    EXPECT_THAT(go_on_from_every_save(job),
                ::testing::IsSupersetOf(numbers_of<saves::PlantingMember, saves::FittingMember>()));
    Rig rig(job, 1);
    rig.run();
    ASSERT_EQ(rig.outcome.value().samples.size(), 2U);
    EXPECT_NE(rig.outcome->samples[0].skew, rig.outcome->samples[1].skew);
    EXPECT_NE(rig.output("sample_0_scale_factor"), rig.output("sample_1_scale_factor"));
  }
}

template <class Phase>
void expect_stop_to_leave_open(const CutJob& job, const std::string& question) {
  SCOPED_TRACE(question);
  Rig rig(job, 2);
  rig.run([&] { return rig.saved_fit().is_in<Phase>(); });
  ASSERT_FALSE(rig.outcome);
  rig.stop_fit();
  rig.run();
  EXPECT_THAT(rig.outcome.value().verdict,
              ::testing::HasSubstr("It ended before it knew whether " + question));
  EXPECT_THAT(rig.output(fit::trust_name), ::testing::Each(0));
}

TEST(Phases, AStopInAnyTrialLeavesItsQuestionOpenAndNoTrust) {
  using namespace saves;
  expect_stop_to_leave_open<Searching>(fit_with_rival_searches(), "a front enters");
  expect_stop_to_leave_open<TryingSignals>(fit_with_rival_searches(), "the signals begin");
  expect_stop_to_leave_open<DoublingSites>(small_fit(12), "stimulus 0");
  expect_stop_to_leave_open<TryingWindow>(fit_in_a_window(), "the tissue goes on");
}

// Only a narrow range of amplitudes spares the fit itself.
TEST(Phases, AFitGoesOnFromEverySaveThoughItsMembersBlowUp) {
  for (int gain = 86; gain > 50; --gain) {
    CutJob job = with_samples(small_fit(3));
    for (model::Stimulus& site : job.job.problem.beats[0].stimuli) site.amplitude *= gain;
    Rig rig(job, 1);
    rig.run();
    if (!rig.outcome || rig.outcome->verdict.find("were left out") == std::string::npos) continue;
    EXPECT_THAT(go_on_from_every_save(job),
                ::testing::Contains(saves::FittingMember::stored_number));
    return;
  }
  FAIL() << "no fit has outlived a member that blew up";
}

TEST(Phases, APredictionGoesOnFromEverySaveOfEachSample) {
  go_on_from_every_save(small_prediction());
}

TEST(Phases, APredictionsIntervalsAreTheSameWithTwoTeamsAndLeaveItsOwnRunAlone) {
  CutJob job = small_prediction();
  Rig one(job, 1);
  one.run();
  Rig two(job, 4);
  two.teams = 2;
  two.assign();
  two.run();
  EXPECT_EQ(two.outcome.value().digest, one.outcome.value().digest);
  job.job.samples = {};
  Rig plain(job, 1);
  plain.run();
  for (const auto& [name, digest] : plain.outcome.value().digests)
    EXPECT_EQ(one.outcome->digests.at(name), digest) << name;
  EXPECT_NE(one.output_of_block("signals_1_low", 0), one.output_of_block("signals_1_high", 0));
}

TEST(Phases, TheChecksAreNotSavedOnDisksThatHaveNoRoomToSpare) {
  Rig roomy(small_fit(1), 2);
  roomy.run();
  Rig cramped(small_fit(1), 2);
  cramped.withholds_steps = true;
  cramped.assign();
  cramped.run([&] { return cramped.saved_fit().is_in<saves::Checking, saves::DoubtingWalls>(); });
  EXPECT_EQ(cramped.outcome.value().digest, roomy.outcome.value().digest);
}

TEST(Phases, LaterSearchesAreSavedOnceTheDisksHaveRoomAgain) {
  Rig roomy(small_fit(3), 2);
  roomy.run();
  for (const bool finds_room : {false, true}) {
    Rig rig(small_fit(3), 2);
    rig.withholds_steps = true;
    rig.assign();
    rig.run([&] { return rig.standing().fit_phase == "trial of the stimuli"; });
    if (finds_room) rig.allow_steps();
    rig.run([&] { return rig.saved_fit().is_in<saves::FittingMember>(); });
    EXPECT_EQ(rig.outcome.has_value(), !finds_room);
    if (!rig.outcome) rig.assign();
    rig.run();
    EXPECT_EQ(rig.outcome.value().digest, roomy.outcome.value().digest);
  }
}

TEST(Phases, EachShowsItsNameAndHasItsOwnShareOfTheProgress) {
  Rig rig(fit_with_rival_searches(), 2);
  std::vector<std::string> names;
  std::vector<double> firsts;
  bool is_behind_its_save = false;
  rig.run([&] {
    const Standing now = rig.standing();
    is_behind_its_save |= now.saved && saves::comes_before(now.position, *now.saved);
    if (now.fit_phase.empty() || (!names.empty() && names.back() == now.fit_phase)) return false;
    names.push_back(now.fit_phase);
    firsts.push_back(now.fraction_done);
    return false;
  });
  EXPECT_THAT(names, ElementsAre("search", "trial of the signals", "trial of the stimuli",
                                 "probes for the trust", "rating of the trust", "checks",
                                 "error bars", "frames", "result"));
  EXPECT_EQ(std::ranges::adjacent_find(firsts, std::greater_equal()), firsts.end());
  EXPECT_EQ(firsts.back(), 1);
  EXPECT_FALSE(is_behind_its_save);
}

TEST(Phases, TheTrialOfTheSignalsBeginsWithTheFieldsOfTheBestStartAndNotOfTheLast) {
  CutJob job = fit_with_rival_searches();
  job.job.fit.members = 0;
  Rig doubted(job, 1);
  doubted.run();
  job.job.problem.beats[0].signals->offset_rule = {};
  Rig given(job, 1);
  given.run();
  ASSERT_EQ(doubted.outcome.value().history.back().inside, fit::InsideBeats{0});
  ASSERT_EQ(doubted.outcome->loss, given.outcome.value().loss);
  EXPECT_TRUE(doubted.output("sigma_l") == given.output("sigma_l"));
}

}  // namespace
}  // namespace adhex::testing
