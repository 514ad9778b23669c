// What a fit is asked to do.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "fit/site_region.hpp"
#include "grid/box.hpp"
#include "model/observables/filter.hpp"

namespace adhex::fit {

inline const char* const scale_name = "scale";
inline const char* const fibres_name = "fibres";

/// One fitted field: a parameter, a factor that multiplies the first guess of each target, or the
/// unit fibre whose components are the targets.
struct Unknown {
  std::string name;                  ///< A parameter's name, "scale" or "fibres".
  std::vector<std::string> targets;  ///< The parameters that it moves.
  /// Of the parameter itself, or of the factor for "scale". A fibre's are fibre_bounds.
  std::array<double, 2> bounds{};
  /// The sign of the change that quickens a front, or 0 if none is known to.
  int quickens = 1;
  ADHEX_FIELDS(name, targets, bounds, quickens)
  std::uint32_t unwritten_fields() const { return quickens == 1 ? 1 : 0; }  ///< As for a Beat.

  bool is_fibre() const { return name == fibres_name && targets.size() == 3; }
  bool is_factor() const { return name != targets.front() && !is_fibre(); }
  bool is_logarithmic() const { return is_factor() || bounds[0] > 0; }
  /// What a Direction's lift is multiplied by.
  int lift() const { return is_logarithmic() ? quickens : 0; }

  /// The name of each of its fields of levels.
  std::vector<std::string> components() const { return is_fibre() ? targets : std::vector{name}; }
};

inline constexpr std::array<double, 2> fibre_bounds{-1, 1};

enum class Regulariser : std::uint8_t { smoothness, total_variation };

/// See coarse_grid.hpp.
struct Coarsening {
  Index stride{1, 1, 1};
  double dt = 0;
  int round_steps = 1;
  double spacing = 0;  ///< Its widest, in mm.
  Index block_counts{1, 1, 1};
  /// mm^2/ms. What its wider spacing takes from every diffusivity, which it is given back.
  double lost_diffusivity = 0;
  ADHEX_FIELDS(stride, dt, round_steps, spacing, block_counts, lost_diffusivity)
  std::uint32_t unwritten_fields() const { return lost_diffusivity != 0 ? 0 : 1; }
};

/// Bounds on the sum of a centre's coordinate and multiples of the other two. See site_slant.hpp.
struct Slant {
  Point tilt{};  ///< 0 for that coordinate itself.
  std::array<double, 2> bounds{};
  ADHEX_FIELDS(tilt, bounds)
};

/// One of a source's numbers, as a fit moves it. Equal bounds hold it.
struct SourceRange {
  double first = 0;
  std::array<double, 2> bounds{};
  double unit = 1;     ///< A change that alone would add about half a ms^2 to the misfit.
  double longest = 0;  ///< The most that an iteration changes it.
  std::optional<Slant> slant;
  ADHEX_FIELDS(first, bounds, unit, longest, slant)
  std::uint32_t unwritten_fields() const { return slant ? 0 : 1; }  ///< As for a Beat.
};

/// Another way for a beat to start, whose front may enter from outside. See starts.hpp.
struct InsideStart {
  int beat = 0;
  std::uint32_t first_number = 0;    ///< The place of the beat's in Settings::sources.
  std::vector<SourceRange> sources;  ///< In place of those.
  bool goes_first = true;            ///< Whether it is tried before the other.
  ADHEX_FIELDS(beat, first_number, sources, goes_first)
};

/// What a fit to recorded repolarisation does beyond one descent. See recovery_searches.hpp.
struct RecoveryPlan {
  bool conducts_apart = false;  ///< Whether conduction is fitted to the other recordings alone.
  bool has_waveforms = false;   ///< Whether those show recovery too.
  bool scans_level = false;     ///< Whether only signals can show the level of the durations.
  ADHEX_FIELDS(conducts_apart, has_waveforms, scans_level)
};

/// What a fit that writes samples needs to know. See sampler.hpp.
struct Sampling {
  bool has_error_bars = false;
  bool is_isotropic = false;  ///< Whether the first guess has one conductivity in all directions.
  ADHEX_FIELDS(has_error_bars, is_isotropic)
};

/// A fit with fewer is only a first look, which neither smooths its signals nor tries them.
inline constexpr int fewest_iterations = 12;

/// What a fit's result tells a fit that continues it, beside its fields and its sites.
struct Handover {
  int iterations = 0;          ///< A search from the first guess needs so many to be its equal.
  bool was_held_back = false;  ///< As its Optimiser said.
  int probes = 0;              ///< These two are those of its trust: see trust.hpp.
  bool has_coarse_probes = false;
  ADHEX_FIELDS(iterations, was_held_back, probes, has_coarse_probes)
};

/// Only the first search of a continued fit goes on from the earlier one. Those fields may have
/// taken up a wrong filter, clock or site, and a rival that began there would agree with them. So
/// all later searches are those of one fit from the job's own first guess, with the iterations of
/// both fits. They raise again each doubt that the earlier fit had.
struct Continuation {
  // The first search has these in place of the Settings'.
  int iterations = 0;
  std::vector<double> smoothings;
  bool fields_first = false;
  std::optional<RecoveryPlan> recovery;
  // It goes on fitting the clocks and the filters that the earlier fit had guessed.
  bool frees_offsets = false;
  model::FilterForms filter_forms = model::FilterForms::all;
  Handover earlier;
  // The later searches have these in place of the Settings'.
  std::vector<SourceRange> own_sources;
  std::vector<InsideStart> own_inside;
  ADHEX_FIELDS(iterations, smoothings, fields_first, recovery, frees_offsets, filter_forms, earlier,
               own_sources, own_inside)
};

struct Settings {
  std::vector<Unknown> unknowns;
  int iterations = 50;
  Regulariser regulariser = Regulariser::smoothness;
  std::optional<double> weight;
  /// If not 0, the fitted fields are constant on each label of the input "regions", whose labels
  /// are 0 .. regions - 1.
  int regions = 0;
  std::optional<double> fibre_weight;
  /// Whether whole fields are fitted first, crossed fibres turned, and total variation
  /// preconditioned. See search.hpp.
  bool staged = false;
  /// Whether it has the default objective: every unknown but a fibre takes sharp total variation,
  /// and unless `weight` is set, the weights come from the data. See objective.hpp.
  bool automatic = false;
  int timed_beats = 0;               ///< Those with recorded times. Set if `staged`.
  double blur = 0;                   ///< The deviation of the Gaussian that smooths changes, in mm.
  std::optional<double> noise;       ///< Of the recorded times, in ms, if the user knows it.
  std::optional<Coarsening> coarse;  ///< If set, most steps are taken there. See two_grids.hpp.
  /// Whether the nodes first record the Larchmont run's planted fields, and score the result.
  bool planted = false;
  std::vector<SourceRange> sources;  ///< For each number of each source: see model/sources.hpp.
  int members = 0;   ///< Of the ensemble that gives error bars, if any. See error_bars.hpp.
  double grain = 0;  ///< What `blur` would be, whether or not the fit has one. See trust.hpp.
  std::vector<InsideStart> inside;  ///< In the beats' order.
  /// Whether the noise of waveforms adds to a weight from the data. It did not before 0.4.0.
  bool weighs_traces = false;
  /// ms. The least smoothing of signals in each stage of the search but the last. See search.hpp.
  std::vector<double> smoothings;
  std::optional<double> tolerance;       ///< Of its trial steps, if it is not the default.
  bool fields_first = false;             ///< Whether whole fields move before the sites' starts do.
  std::optional<RecoveryPlan> recovery;  ///< A fit that was stored before 0.6.0 has none.
  std::optional<Sampling> sampling;      ///< If set, each of the `members` gives a sample.
  std::vector<SiteRegion> site_regions;
  /// Other numbers for all sources, which explain the signals that they were found in about as
  /// well.
  std::vector<Values> rival_sources;
  std::optional<Continuation> continuation;
  ADHEX_FIELDS(unknowns, iterations, regulariser, weight, regions, fibre_weight, staged, automatic,
               timed_beats, blur, noise, coarse, planted, sources, members, grain, inside,
               weighs_traces, smoothings, tolerance, fields_first, recovery, sampling, site_regions,
               rival_sources, continuation)
  /// Whether the recordings are dense enough to show more than the coarse grid holds.
  bool shows_finer_detail() const { return coarse && blur < coarse->spacing; }
  /// Nothing if the trial steps have the job's own.
  std::optional<double> trial_tolerance(double of_job) const;
  /// As for a Beat.
  std::uint32_t unwritten_fields() const {
    if (continuation) return 0;
    if (!site_regions.empty() || !rival_sources.empty()) return 1;
    if (sampling) return 3;
    return recovery ? 4 : 5 + unwritten_before_recovery();
  }
  std::uint32_t unwritten_before_recovery() const {
    if (fields_first) return 0;
    if (tolerance) return 1;
    if (!smoothings.empty()) return 2;
    if (weighs_traces) return 3;
    if (!inside.empty()) return 4;
    if (members > 0 || grain > 0) return 5;
    if (!sources.empty()) return 7;
    if (coarse || planted) return 8;
    return staged || noise ? 10 : (fibre_weight ? 15 : 16);
  }
};

/// A fit's inputs hold each target's first guess under this name, always as a field.
inline std::string guess_name(const std::string& parameter) { return "guess_" + parameter; }

/// An optional input for a fit of a factor: its first target, as an earlier fit of the same job
/// left it. The factor then starts there, and its bounds and its regulariser stay what they were.
inline const char* const continued_name = "continued";

/// In a fit with a Continuation: the input that has the job's own first guess, where the input of
/// that name has the earlier fit's field.
inline std::string own_name(const std::string& input) { return "own." + input; }

/// Those of a fit's first search, and those of all later ones. See Continuation.
Settings going_on(Settings settings);
Settings afresh(Settings settings);

/// The unknown whose weight a history gives: the first that is no fibre, if there is any.
const Unknown& weighed(const Settings& settings);

/// The regulariser's weight on one unknown: the one given, or the fixed default.
double regulariser_weight(const Settings& settings, const Unknown& unknown);

/// The most by which a fixed default weight grows.
inline constexpr double most_growth = 16;

/// Writes stronger defaults into the settings where recorded times are sparse, and says whether it
/// did. That happens once, as a job is prepared, so a stored job keeps its objective.
bool strengthen_defaults(Settings& settings, double cells_per_time);

}  // namespace adhex::fit
