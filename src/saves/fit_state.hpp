// A fit is a list of phases, and each has a struct here with what it needs to go on from a save.
// Their code is in driver/phases.
#pragma once

#include <set>
#include <variant>

#include "fit/beat_state.hpp"
#include "fit/error_bars.hpp"
#include "fit/starts.hpp"
#include "fit/verdict.hpp"

namespace adhex::saves {

using fit::BeatState;

/// How a search takes the signals. The first has the defaults.
struct SignalReading {
  bool frees_offsets = false;  ///< Whether it fits those that are in doubt.
  std::set<int> mirrored;      ///< The beats whose sites begin on the grid's other side.
  model::FilterForms filter_forms = model::FilterForms::all;  ///< As in a driver::Leeway.
  ADHEX_FIELDS(frees_offsets, mirrored, filter_forms)

  bool tries_filters() const { return filter_forms != model::FilterForms::all; }
  bool operator==(const SignalReading&) const = default;
};

/// What a search has found.
struct Ending {
  std::vector<fit::Iteration> history;
  fit::Verdict verdict;
  std::vector<BeatState> beats;
  std::vector<std::vector<std::uint64_t>> set_aside;  ///< Each beat's points.
  SignalReading reading;
  double radius = 0;           ///< As in a fit::Extent.
  std::optional<double> loss;  ///< Of the fitted fields, if it is not the last iteration's.
  bool ended_early = false;    ///< See fit::ended_early().
  bool shows_level = false;    ///< As in a fit::Course.
  bool was_held_back = false;  ///< As its fit::Optimiser said.
  bool has_weak_site = false;  ///< If so, nothing has any trust.
  bool has_rival = false;      ///< Whether stronger stimuli fit about as well, or better.
  /// By how many variances of the noise its signals would fit better with a filter that it lacks.
  double filter_saving = 0;
  bool may_be_window = false;  ///< Whether too few points lie at a sheet's walls to show them.
  std::vector<fit::Sample> samples;  ///< Those that its ensemble has drawn so far.
  /// The register that is 1 where searches with other filters, about as good, have other fields.
  std::optional<std::string> disputed;
  bool has_open_trial = false;  ///< If so, nothing has any trust. See driver::leave_open().
  int earlier_iterations = 0;   ///< Of the fit that this search has continued, if it has.
  ADHEX_FIELDS(history, verdict, beats, set_aside, reading, radius, loss, ended_early, shows_level,
               was_held_back, has_weak_site, has_rival, filter_saving, may_be_window, samples,
               disputed, has_open_trial, earlier_iterations)
};

/// One of a beat's several stimuli, which failed or nearly so in an evaluation.
struct LostSite {
  int beat = 0;
  int stimulus = 0;
  int iterations = 0;  ///< Those that had been accepted by then.
  ADHEX_FIELDS(beat, stimulus, iterations)
};

/// A search whose fields may become the fit's result.
struct OwnSearch {
  Bytes optimiser;
  std::vector<Capture> at_guess;      ///< Of each beat.
  std::optional<LostSite> lost_site;  ///< The last one.
  ADHEX_FIELDS(optimiser, at_guess, lost_site)
};

using SiteNumber = std::pair<int, int>;  ///< A beat, and one of its stimuli.

struct Ensemble {
  std::vector<fit::Texture> textures;  ///< For each unknown.
  int members = 0;                     ///< Finished ones.
  fit::Factors skew{};                 ///< The next one's, if it gives a sample.
  int failures = 0;                    ///< Those that blew up. Others take their places.
  ADHEX_FIELDS(textures, members, skew, failures)

  /// The number from which the next one takes its random numbers.
  int draw() const { return members + failures; }
};

// The phases, in their order. Saves hold their numbers, so a new phase takes an unused one.

struct Starting {
  static constexpr std::size_t stored_number = 0;
  ADHEX_FIELDS()
};

/// From one of the fit's starts: see fit/starts.hpp.
struct Searching {
  static constexpr std::size_t stored_number = 1;
  OwnSearch search;
  std::vector<fit::Tried> tried;
  std::optional<Ending> best;  ///< Of those.
  ADHEX_FIELDS(search, tried, best)
};

/// Searches again with another reading of the signals.
struct TryingSignals {
  static constexpr std::size_t stored_number = 2;
  enum class Doubt : std::uint8_t { offsets = 0, direction = 1, filter = 2 };
  OwnSearch search;
  Doubt doubt = Doubt::offsets;  ///< What this search puts to the test.
  SignalReading reading;
  Ending best;
  int replaced = 0;  ///< How often a search has beaten the best. It names that one's registers.
  std::vector<SignalReading> tried;  ///< Those whose searches have run to their ends.
  ADHEX_FIELDS(search, doubt, reading, best, replaced, tried)
};

/// Decides which stimuli need a trial.
struct SuspectingSites {
  static constexpr std::size_t stored_number = 3;
  ADHEX_FIELDS()
};

/// Runs the fitted tissue with these stimuli halved.
struct HalvingSites {
  static constexpr std::size_t stored_number = 4;
  std::vector<SiteNumber> sites;
  ADHEX_FIELDS(sites)
};

/// Searches again with these stimuli doubled.
struct DoublingSites {
  static constexpr std::size_t stored_number = 5;
  std::vector<SiteNumber> sites;
  Bytes optimiser;
  ADHEX_FIELDS(sites, optimiser)
};

/// Runs the gradients from which the trust is found.
struct Probing {
  static constexpr std::size_t stored_number = 6;
  int probes = 0;  ///< Finished ones.
  ADHEX_FIELDS(probes)
};

/// Turns the probes' sums into the trust.
struct Rating {
  static constexpr std::size_t stored_number = 7;
  ADHEX_FIELDS()
};

/// Saves hold these numbers. driver/phases/checking.cpp has the order in which the checks run.
enum class FitCheck : std::uint8_t {
  rims = 0,
  walls = 1,
  rivals = 2,
  flattened_patches = 3,
  level_of_durations = 4,
  overhangs = 5,
  none_left = 6,
  unexplained_patches = 7,
  fast_patches = 8,
  sparse_rims = 9,
  one_sided_walls = 10,
  steep_fields = 11,
};

/// Lowers the trust where the result may have another cause than the tissue.
struct Checking {
  static constexpr std::size_t stored_number = 8;
  FitCheck next = FitCheck::rims;
  ADHEX_FIELDS(next)
};

/// The longest of the checks: whether the recorded fronts go on where the simulated ones meet a
/// wall.
struct DoubtingWalls {
  static constexpr std::size_t stored_number = 9;
  bool has_edges = false;  ///< Whether the tissue is a sheet or a slab.
  int steps = 0;           ///< Finished ones.
  double product = 0;      ///< These two are the sums of its regression.
  double square = 0;
  ADHEX_FIELDS(has_edges, steps, product, square)
};

/// Searches again, as if the recorded tissue went on beyond the walls.
struct TryingWindow {
  static constexpr std::size_t stored_number = 10;
  Bytes optimiser;
  ADHEX_FIELDS(optimiser)
};

/// Makes up a truth and its recordings, for the error bars.
struct PlantingMember {
  static constexpr std::size_t stored_number = 11;
  Ensemble ensemble;
  ADHEX_FIELDS(ensemble)
};

/// Searches for that truth.
struct FittingMember {
  static constexpr std::size_t stored_number = 12;
  Ensemble ensemble;
  Bytes optimiser;
  ADHEX_FIELDS(ensemble, optimiser)
};

/// Runs the fitted tissue once more, and writes its frames.
struct Filming {
  static constexpr std::size_t stored_number = 13;
  bool has_error_bars = false;
  ADHEX_FIELDS(has_error_bars)
};

struct Finishing {
  static constexpr std::size_t stored_number = 14;
  bool has_error_bars = false;
  ADHEX_FIELDS(has_error_bars)
};

using FitPhase = std::variant<Starting, Searching, TryingSignals, SuspectingSites, HalvingSites,
                              DoublingSites, Probing, Rating, Checking, DoubtingWalls, TryingWindow,
                              PlantingMember, FittingMember, Filming, Finishing>;

struct FitState {
  FitPhase phase;
  /// The result's. A save has it in the phases from SuspectingSites on, and in no others.
  std::optional<Ending> ending;
  /// These two count the finished steps that are no evaluations, so that saves can be ordered.
  int coarse_evaluations = 0;
  int steps_of_trust = 0;
  ADHEX_FIELDS(phase, ending, coarse_evaluations, steps_of_trust)

  template <class... Phases>
  bool is_in() const {
    return (std::holds_alternative<Phases>(phase) || ...);
  }
};

}  // namespace adhex::saves
