#include "fit/judgement.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <functional>

#include "fit/objective.hpp"

namespace adhex::fit {
namespace {

// The figures behind these limits are in journal/screening.md.

/// Fewer unreached observations are those that the run's end cuts off by chance.
constexpr double most_unreached = 0.001;
/// ms. So are any number that were recorded this near that end, by which a fit may move its sites.
constexpr double due_within = 1;
/// Sound fits leave up to this, and chance adds the second over the root of the number of points.
constexpr double most_correlation = 0.12;
constexpr double correlation_by_chance = 1.25;
constexpr double most_unevenness = 1.25;
constexpr double most_trace_correlation = 0.5;
/// A residual below this, in ms or as a share of the traces, is too small to matter. It is well
/// below any recording's noise, since the fields take up most of a noise that is smooth.
constexpr double negligible = 0.005;
constexpr double negligible_in_traces = 0.02;
/// A residual above this share leaves the recording unexplained, whatever its pattern.
constexpr double unexplained = 0.5;
/// Durations may be the same everywhere, so that their spread is all noise. A residual under this
/// share of them hides no field that matters.
constexpr double negligible_in_durations = 0.03;
constexpr double most_over_noise = 1.5;
constexpr double most_suspects = 0.1;
constexpr double most_held_out_over_fitted = 1.5;
constexpr double most_on_bound = 0.001;
/// A stimulus that starts no front still activates the cells around it.
constexpr double nearly_all = 0.9;
/// A weight within this factor of the one from the data gives much the same fields.
constexpr double weight_leeway = 2;

constexpr std::string_view to_the_default =
    "leave fit.regulariser and fit.smoothness out, so that the weight comes from the data.";

/// A clause that says how a beat's residuals are unlike noise, or nothing.
using Test = std::function<std::string(const BeatOutcome&, const Findings&)>;

/// Each is made only if those before it have found nothing in the beat.
struct Fault {
  Test test;
  std::string cure;
  std::string cure_in_repolarisation;  ///< If it is another.
};

const std::string in_repolarisation = "in the repolarisation, ";

/// One kind of a beat's recorded points.
struct Points {
  Findings found;
  std::optional<double> noise;  ///< ms, if the job gives theirs.
  double negligible = 0;        ///< ms. A residual up to this is not judged.
  double harmless = 0;          ///< ms. One up to this may be as large as their spread.
  bool may_be_few = false;

  bool matters() const { return found.rms > negligible; }
};

/// Makes it for each kind. fit.noise is that of the activation times, unless the job has none.
Test on_points(std::string (*test)(const Points&), const Evidence& evidence) {
  const bool is_timed = std::ranges::any_of(evidence.beats, [](const BeatOutcome& beat) {
    return beat.findings && beat.findings->points > 0;
  });
  return [=, &evidence](const BeatOutcome& beat, const Findings& of_times) {
    const std::optional<double> noise = evidence.noise;
    std::string clause = test({of_times, noise, negligible, 0, noise.has_value()});
    if (!clause.empty() || !beat.repolarisation || !beat.repolarisation->findings) return clause;
    clause = test({*beat.repolarisation->findings, is_timed ? std::nullopt : noise,
                   least_repolarisation_noise,
                   std::max(negligible_in_durations * beat.repolarisation->usual,
                            most_over_noise * noise.value_or(0) * evidence.repolarisation_noise),
                   noise.has_value()});
    return clause.empty() ? clause : in_repolarisation + clause;
  };
}

std::string unreached(const BeatOutcome& beat, const Findings& found) {
  const bool are_about_due =
      beat.late > 0 && found.unreached_by && *found.unreached_by <= due_within;
  if (beat.unreached <= most_unreached || are_about_due) return {};
  return fmt::format("no front reached {:.3g}% of the observations, so they were not fitted",
                     100 * beat.unreached);
}

std::string cut_off(const BeatOutcome& beat, const Findings& found) {
  return beat.late > 0 ? unreached(beat, found) : "";
}

std::string not_captured(const BeatOutcome& beat, const Findings& found) {
  return beat.unreached > nearly_all ? unreached(beat, found) : "";
}

std::string many_suspects(const Points& points) {
  const auto suspects = static_cast<double>(points.found.suspects);
  if (suspects <= most_suspects * (points.found.fitted() + suspects)) return {};
  return fmt::format("{} recorded points disagree with their neighbours", points.found.suspects);
}

std::string too_large(const Points& points) {
  const Findings& found = points.found;
  if (found.points == 0 || !points.matters()) return {};
  if (points.noise && found.rms > most_over_noise * *points.noise) {
    return fmt::format("the residual is {:.3g} ms, and fit.noise only {:.3g} ms", found.rms,
                       *points.noise);
  }
  if (points.noise || found.rms <= std::max(unexplained * found.spread, points.harmless)) return {};
  return fmt::format("the residual is {:.3g} ms, and the recorded times spread by only {:.3g} ms",
                     found.rms, found.spread);
}

std::string patterned(const Points& points) {
  const Findings& found = points.found;
  if (!points.matters() || !found.correlation) return {};
  if (*found.correlation <= most_correlation + correlation_by_chance / std::sqrt(found.points))
    return {};
  return fmt::format("the residual of {:.3g} ms has a pattern (neighbours correlate by {:.2f})",
                     found.rms, *found.correlation);
}

std::string uneven(const Points& points) {
  if (!points.matters() || points.found.unevenness <= most_unevenness) return {};
  return fmt::format("a few points hold most of the residual of {:.3g} ms", points.found.rms);
}

std::string patchy(const Points& points) {
  const Patches& patches = points.found.unexplained;
  if (patches.empty()) return {};
  const std::size_t others = patches.count() - 1;
  return fmt::format(
      "the residual has a shape of {:.2g} ms near [{:.1f}] mm{}", patches.worst().shape,
      fmt::join(patches.worst().middle, ", "),
      others > 0 ? fmt::format(", and in {} more of the {:g} mm patches", others, patches.side())
                 : "");
}

std::string patterned_waveforms(std::string_view name, std::optional<double> rms,
                                std::optional<double> correlation) {
  if (!rms || *rms <= negligible_in_traces) return {};
  if (correlation <= most_trace_correlation && *rms <= unexplained) return {};
  return fmt::format("the {}' residual is {:.3g}% of them (its steps correlate by {:.2f})", name,
                     100 * *rms, correlation.value_or(0));
}

std::string patterned_traces(const BeatOutcome& beat, const Findings& found) {
  const std::string of_traces =
      patterned_waveforms("traces", beat.trace_rms, found.trace_correlation);
  return !of_traces.empty()
             ? of_traces
             : patterned_waveforms("signals", beat.signal_rms, found.signal_correlation());
}

std::string unrepolarised(const BeatOutcome& beat, const Findings& /*found*/) {
  if (!beat.repolarisation || beat.repolarisation->unreached <= most_unreached) return {};
  return fmt::format("{:.3g}% of the recorded points did not repolarise, so they were not fitted",
                     100 * beat.repolarisation->unreached);
}

std::string too_few(const Points& points) {
  const Findings& found = points.found;
  if (found.points == 0 || points.may_be_few) return {};
  if (found.fitted() >= fewest_screened && (found.correlation || !points.matters())) return {};
  return fmt::format("there are too few points to tell a residual of {:.3g} ms from noise",
                     found.rms);
}

std::string missed(const Points& points) {
  return too_large(points) + patterned(points) + uneven(points) + patchy(points);
}

/// The residuals are too large for fit.noise, but are noise by every other test.
std::string noisier_than_given(const Points& points) {
  Points untold = points;
  untold.noise.reset();
  return points.found.correlation && missed(untold).empty() ? too_large(points) : "";
}

/// For residuals that the fields have left unexplained. The model is blamed, with `of_model`, only
/// if the search was free to explain them.
std::string cure_of_misfit(const Evidence& evidence, std::string_view of_model) {
  if (evidence.weak_site) return cure_of_site(*evidence.weak_site);
  if (evidence.still_gaining) return "The loss was still falling: raise fit.iterations.";
  if (evidence.stiffness == Stiffness::higher)
    return "The weight is higher than the data call for: leave fit.smoothness out.";
  if (evidence.stiffness == Stiffness::higher_by_noise)
    return "fit.noise is well above the residual, and makes the weight too high: leave fit.noise "
           "out.";
  if (evidence.stiffness == Stiffness::quadratic)
    return fmt::format("{} Or the weight is too high: {}", of_model, to_the_default);
  return std::string(of_model);
}

std::vector<Fault> faults(const Evidence& evidence) {
  const auto cure = std::bind_front(cure_of_misfit, std::cref(evidence));
  const auto of_points = [&](auto test, std::string of_times, std::string of_repolarisation = {}) {
    return Fault{on_points(test, evidence), std::move(of_times), std::move(of_repolarisation)};
  };
  const std::string check_repolarisation =
      "Check the annotations, model.repolarisation_threshold, the fitted fields and their bounds.";
  return {
      {cut_off, fmt::format("A front was still travelling at the end: lengthen the run{}.",
                            evidence.on_bound > most_on_bound ? ", and widen fit.bounds" : "")},
      {not_captured,
       "No front left the stimuli: make them stronger, longer or wider, and check that the guess "
       "and the bounds allow tissue that conducts."},
      {unreached,
       "The front was blocked: check the mask, the scar and the spacing, or write NaN for those "
       "times."},
      {unrepolarised, "Lengthen the run, or write NaN for those that no front reaches."},
      of_points(many_suspects, "Check the annotations."),
      of_points(noisier_than_given, cure("It looks like noise all the same: leave fit.noise out.")),
      of_points(too_large, cure("Check the pacing sites, the bounds and the annotations."),
                cure(check_repolarisation + " If it is all noise, give fit.noise, and beside "
                                            "activation times also repolarisation_weight.")),
      of_points(patterned,
                cure("The model misses something, or the noise is correlated, so the fields may "
                     "have false "
                     "detail: check the pacing sites, the fibres and the bounds."),
                cure(check_repolarisation)),
      of_points(
          uneven,
          cure("See where they lie: the model misses something there, or they need less weight."),
          cure(check_repolarisation)),
      of_points(patchy, cure("The model misses something there: check the annotations, the pacing "
                             "sites, the fibres and the bounds.")),
      {patterned_traces, cure("Check the first guess, the stimuli and the bounds.")},
      of_points(too_few, "Give fit.noise.")};
}

/// Names the first beat with each fault, and counts the others.
void judge_residuals(const Evidence& evidence, Verdict& verdict) {
  std::vector<bool> named(evidence.beats.size());
  for (const Fault& fault : faults(evidence)) {
    std::string first;
    std::string_view cure = fault.cure;
    int count = 0;
    for (std::size_t number = 0; number < named.size(); ++number) {
      const BeatOutcome& beat = evidence.beats[number];
      const std::string clause = fault.test(beat, beat.findings.value_or(Findings()));
      if (named[number] || clause.empty()) continue;
      named[number] = true;
      if (count++ > 0) continue;
      first = fmt::format("In beat {}, {}", number, clause);
      if (clause.starts_with(in_repolarisation) && !fault.cure_in_repolarisation.empty())
        cure = fault.cure_in_repolarisation;
    }
    if (count > 1) first += fmt::format("; likewise in {} more", count - 1);
    if (count > 0) verdict.fail(Concern::residuals, fmt::format("{}. {}", first, cure));
  }
}

bool predicts_worse(const BeatOutcome& beat) {
  const auto exceeds = [](std::optional<double> held_out, std::optional<double> fitted) {
    return held_out && fitted && *held_out > most_held_out_over_fitted * *fitted;
  };
  // Their residuals are relative, and the same noise is a larger share of a weak waveform.
  const auto also_in_size = [](const RawWaveforms& raw) {
    return !raw.held_out_ratio || raw.held_out_ratio > most_held_out_over_fitted;
  };
  const Findings found = beat.findings.value_or(Findings());
  return exceeds(beat.held_out_rms, beat.rms) ||
         (exceeds(beat.held_out_trace_rms, beat.trace_rms) && also_in_size(found.raw_traces)) ||
         (exceeds(beat.held_out_signal_rms, beat.signal_rms) && also_in_size(found.raw_signals)) ||
         (beat.repolarisation &&
          exceeds(beat.repolarisation->held_out_rms, beat.repolarisation->rms));
}

std::string set_aside(std::span<const BeatOutcome> beats) {
  std::uint64_t listed = 0;
  std::uint64_t all = 0;
  const auto count = [&](const std::optional<Findings>& found) {
    if (!found) return;
    listed += found->set_aside.size();
    all += found->has_unlisted ? found->suspects : found->set_aside.size();
  };
  for (const BeatOutcome& beat : beats) {
    count(beat.findings);
    if (beat.repolarisation) count(beat.repolarisation->findings);
  }
  if (listed == 0) return {};
  return fmt::format("Set aside as wrongly annotated: {} point{}{}.", all, all == 1 ? "" : "s",
                     all > listed ? fmt::format(", of which {} are listed", listed) : "");
}

/// A weight above the one from the data makes both the field and its predictions worse.
std::string cure_of_prediction(Stiffness stiffness) {
  if (stiffness == Stiffness::lower)
    return "The weight is too low, so the fields follow the noise: leave fit.smoothness out.";
  if (stiffness == Stiffness::lower_by_noise)
    return "The weight is too low, so the fields follow the noise: leave fit.noise out.";
  if (stiffness == Stiffness::quadratic) {
    return fmt::format("The fields may follow the noise: {}", to_the_default);
  }
  return "Unless wrong annotations cause that, since held-out points are not screened, the fitted "
         "ones are too sparse to show all detail: leave fit.held_out out, with any held_out_patch, "
         "or record more.";
}

}  // namespace

Stiffness stiffness_of(const Settings& settings, double called_for, double rms) {
  if (settings.regions > 0) return Stiffness::as_default;
  if (settings.weight == 0) return Stiffness::lower;
  if (!settings.automatic) return Stiffness::quadratic;
  if (!settings.weight && settings.noise && settings.timed_beats > 0) {
    if (*settings.noise > weight_leeway * rms) return Stiffness::higher_by_noise;
    if (weight_leeway * *settings.noise < rms) return Stiffness::lower_by_noise;
  }
  const double given = settings.weight.value_or(called_for);
  if (given > weight_leeway * called_for) return Stiffness::higher;
  return weight_leeway * given < called_for ? Stiffness::lower : Stiffness::as_default;
}

Stiffness stiffness_of(const Settings& settings, std::span<const Iteration> history,
                       double radius) {
  if (history.empty()) return Stiffness::as_default;
  const Evaluated& last = history.back().evaluated;
  const Objective objective(settings, 1, {radius});  // The pull is the same for any cells.
  return stiffness_of(settings, objective.pull_of_noise(weighed(settings), last), last.rms);
}

// A field that follows the noise is rough everywhere, and slow in most of the rim's cells.
std::string cure_of_rim(Stiffness stiffness) {
  if (stiffness == Stiffness::lower || stiffness == Stiffness::lower_by_noise)
    return cure_of_prediction(stiffness);
  return "An edge is a wall: if the recorded tissue goes on beyond it, widen the grid and any mask "
         "by 5 mm, and give the map a margin of NaN there.";
}

Verdict verdict(const Evidence& evidence) {
  Verdict verdict{evidence.reason};
  judge_residuals(evidence, verdict);
  verdict.remark(Concern::search, set_aside(evidence.beats));
  if (evidence.on_bound > most_on_bound) {
    verdict.remark(Concern::search, fmt::format("{:.3g}% of the fitted cells lie on a bound.",
                                                100 * evidence.on_bound));
  }
  if (std::ranges::any_of(evidence.beats, predicts_worse)) {
    verdict.remark(Concern::search, "The held-out residual is well above the fitted one. " +
                                        cure_of_prediction(evidence.stiffness));
  }
  // A false slow patch around such a site may well explain the recording.
  if (evidence.weak_site && evidence.weak_site->fires)
    verdict.fail(Concern::weak_site, cure_of_site(*evidence.weak_site));
  return verdict;
}

std::string cure_of_site(const WeakSite& site) {
  return fmt::format("Stimulus {} of beat {} is too weak, and {}: make it stronger or wider.",
                     site.stimulus, site.beat,
                     site.fires ? "barely starts a front, so the tissue around the sites may be "
                                  "too slow, and nothing has any trust"
                                : "starts no front in the fitted tissue");
}

bool misses_the_recordings(const Evidence& evidence) {
  return std::ranges::any_of(evidence.beats, [&](const BeatOutcome& beat) {
    const Findings found = beat.findings.value_or(Findings());
    return !(unreached(beat, found) + unrepolarised(beat, found) +
             on_points(missed, evidence)(beat, found) + patterned_traces(beat, found))
                .empty();
  });
}

}  // namespace adhex::fit
