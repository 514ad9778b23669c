// The states here are lists of fields, in the order in which release 0.5.0 stored them.
#include <gtest/gtest.h>

#include <numeric>

#include "base/codec.hpp"
#include "saves/job_state.hpp"

namespace adhex::saves {
namespace {

struct StoredTrial {
  std::vector<SiteNumber> sites;
  double gain = 1;
  ADHEX_FIELDS(sites, gain)
};

struct StoredEnding {
  std::vector<fit::Iteration> history;
  std::string verdict;
  std::vector<BeatState> beats;
  int probes = 0;
  bool has_trust = false;
  std::vector<fit::Texture> textures;
  int members = 0;
  std::optional<double> loss;
  std::vector<std::string> outputs;
  std::optional<StoredTrial> site_trial;
  bool has_examined_sites = true;
  ADHEX_FIELDS(history, verdict, beats, false, false, 2.5, probes, has_trust, textures, members,
               loss, outputs, site_trial, false, false, has_examined_sites)
};

const Bytes some_optimiser = encode(std::string("an optimiser"));

FitState migrated(const std::optional<StoredEnding>& ending, const Bytes& optimiser = {}) {
  const std::vector<int> no_list;
  const std::optional<int> nothing;
  const JobState state =
      decode_state(encode(std::tuple(7, sweep::Receipt(), optimiser, EvaluationState(), Effort(),
                                     no_list, nothing, 0, 0, false, Standing(), ending)));
  EXPECT_EQ(state.evaluations, 7);
  EXPECT_EQ(encode_state(decode_state(encode_state(state))).view(), encode_state(state).view());
  return state.fit;
}

template <class... Phases>
std::vector<int> stored_numbers() {
  return {decode<std::pair<int, Phases>>(encode(FitPhase(Phases()))).first...};
}

// Release 0.6.0 stored these numbers.
TEST(StoredState, PhasesChecksAndConcernsKeepTheirNumbers) {
  const auto count_up_to = [](int end) {
    std::vector<int> numbers(end);
    std::iota(numbers.begin(), numbers.end(), 0);
    return numbers;
  };
  EXPECT_EQ((stored_numbers<Starting, Searching, TryingSignals, SuspectingSites, HalvingSites,
                            DoublingSites, Probing, Rating, Checking, DoubtingWalls, TryingWindow,
                            PlantingMember, FittingMember, Filming, Finishing>()),
            count_up_to(15));
  const std::vector checks{FitCheck::rims,
                           FitCheck::walls,
                           FitCheck::rivals,
                           FitCheck::flattened_patches,
                           FitCheck::level_of_durations,
                           FitCheck::overhangs,
                           FitCheck::none_left};
  EXPECT_EQ(decode<std::vector<int>>(encode(checks)), count_up_to(7));
  using enum fit::Concern;
  const std::vector concerns{earlier_release, residuals,          search,     start,
                             signal_clock,    weak_site,          moved_site, direction,
                             dropped_site,    few_points,         rim,        rival,
                             flattened_patch, level_of_durations, overhang,   error_bars};
  EXPECT_EQ(decode<std::vector<int>>(encode(concerns)), count_up_to(16));
}

TEST(StoredState, AnotherLayoutIsRefused) {
  EXPECT_NO_THROW(decode_state(encode(std::pair(2, JobState()))));
  EXPECT_THROW(decode_state(encode(std::pair(3, JobState()))), Failure);
}

TEST(StoredState, AnEarlierReleasesFlagsBecomeAPhase) {
  EXPECT_TRUE(migrated({}).is_in<Starting>());
  EXPECT_EQ(std::get<Searching>(migrated({}, some_optimiser).phase).search.optimiser.view(),
            some_optimiser.view());
  EXPECT_TRUE(migrated({{.has_examined_sites = false}}).is_in<SuspectingSites>());
  const std::vector<SiteNumber> sites{{1, 2}};
  EXPECT_EQ(std::get<HalvingSites>(migrated({{.site_trial = {{sites, 0.5}}}}).phase).sites, sites);
  EXPECT_TRUE(migrated({{.site_trial = {{sites, 2}}}}, some_optimiser).is_in<DoublingSites>());
  EXPECT_EQ(std::get<Probing>(migrated({{.probes = 3}}).phase).probes, 3);
  const StoredEnding trusted{.has_trust = true, .members = 4};
  EXPECT_EQ(std::get<PlantingMember>(migrated(trusted).phase).ensemble.members, 4);
  EXPECT_TRUE(migrated(trusted, some_optimiser).is_in<FittingMember>());
  for (const std::string last : {"trust", "sigma_l_low"}) {
    const FitState filming = migrated({{.has_trust = true, .outputs = {"sigma_l", last}}});
    EXPECT_EQ(std::get<Filming>(filming.phase).has_error_bars, last != "trust");
    EXPECT_EQ(filming.ending.value().radius, 2.5);
  }
}

TEST(StoredState, AnEarlierVerdictReadsAsBeforeAndCanStillFail) {
  const std::string stopped = "Stopped: the loss has stopped falling, but the ";
  for (const std::string& text : std::vector<std::string>{
           "Stopped on request.", "Reached the limit of 30 iterations. It has a remark.",
           stopped + "residuals do not look like noise. In beat 0, they don't.",
           stopped + "fields are in doubt. A site moved.", "It has other words."}) {
    fit::Verdict verdict = migrated({{.verdict = text}}).ending.value().verdict;
    EXPECT_EQ(verdict.text(), text);
    verdict.fail(fit::Concern::rim, "The rim is slow.");
    EXPECT_EQ(verdict.text(), text + " The rim is slow.");
  }
  const std::string converged = "Converged: the loss has stopped falling. It has a remark.";
  fit::Verdict verdict = migrated({{.verdict = converged}}).ending.value().verdict;
  EXPECT_EQ(verdict.text(), converged);
  verdict.fail(fit::Concern::rim, "The rim is slow.");
  EXPECT_EQ(verdict.text(), stopped + "fields are in doubt. It has a remark. The rim is slow.");
}

TEST(StoredState, AnOptimisersSentenceBecomesItsReason) {
  const auto limit = decode<fit::Reason>(encode(std::string("Reached the limit of 8 iterations.")));
  EXPECT_EQ(limit.kind, fit::Reason::Kind::limit);
  EXPECT_EQ(limit.iterations, 8);
  EXPECT_EQ(decode<fit::Reason>(encode(std::string())).kind, fit::Reason::Kind::none);
}

}  // namespace
}  // namespace adhex::saves
