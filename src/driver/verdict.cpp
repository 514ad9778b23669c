#include "driver/verdict.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>

#include "fit/search.hpp"

namespace adhex::driver {
namespace {

// The figures behind these limits are in journal/screening.md.

/// Fewer unreached observations are those that the run's end cuts off by chance.
constexpr double most_unreached = 0.001;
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
constexpr double most_over_noise = 1.5;
constexpr double most_suspects = 0.1;
constexpr double most_held_out_over_fitted = 1.5;
constexpr double most_on_bound = 0.001;

/// A clause that says how a beat's residuals are unlike noise, or nothing.
using Test = std::function<std::string(const BeatOutcome&, const fit::Findings&)>;

/// Each is made only if those before it have found nothing in the beat.
struct Fault {
  Test test;
  std::string_view cure;
};

std::string unreached(const BeatOutcome& beat, const fit::Findings& /*found*/) {
  if (beat.unreached <= most_unreached) return {};
  return fmt::format("no front reached {:.3g}% of the observations, so they were not fitted",
                     100 * beat.unreached);
}

std::string many_suspects(const BeatOutcome& /*beat*/, const fit::Findings& found) {
  const auto suspects = static_cast<double>(found.suspects);
  if (suspects <= most_suspects * (found.fitted() + suspects)) return {};
  return fmt::format("{} recorded points disagree with their neighbours", found.suspects);
}

bool matters(const fit::Findings& found) { return found.rms > negligible; }

std::string too_large(const fit::Findings& found, std::optional<double> noise) {
  if (found.points == 0 || !matters(found)) return {};
  if (noise && found.rms > most_over_noise * *noise) {
    return fmt::format("the residual is {:.3g} ms, and fit.noise only {:.3g} ms", found.rms,
                       *noise);
  }
  if (noise || found.rms <= unexplained * found.spread) return {};
  return fmt::format("the residual is {:.3g} ms, and the recorded times spread by only {:.3g} ms",
                     found.rms, found.spread);
}

std::string patterned(const BeatOutcome& /*beat*/, const fit::Findings& found) {
  if (!matters(found) || !found.correlation) return {};
  if (*found.correlation <= most_correlation + correlation_by_chance / std::sqrt(found.points))
    return {};
  return fmt::format("the residual of {:.3g} ms has a pattern (neighbours correlate by {:.2f})",
                     found.rms, *found.correlation);
}

std::string uneven(const BeatOutcome& /*beat*/, const fit::Findings& found) {
  if (!matters(found) || found.unevenness <= most_unevenness) return {};
  return fmt::format("a few points hold most of the residual of {:.3g} ms", found.rms);
}

std::string patterned_traces(const BeatOutcome& beat, const fit::Findings& found) {
  if (beat.trace_rms <= negligible_in_traces) return {};
  if (found.trace_correlation <= most_trace_correlation && beat.trace_rms <= unexplained) return {};
  return fmt::format("the traces' residual is {:.3g}% of them (its steps correlate by {:.2f})",
                     100 * *beat.trace_rms, found.trace_correlation.value_or(0));
}

std::string too_few(const fit::Findings& found, std::optional<double> noise) {
  if (found.points == 0 || noise) return {};
  if (found.fitted() >= fit::fewest_screened && (found.correlation || !matters(found))) return {};
  return fmt::format("there are too few points to tell a residual of {:.3g} ms from noise",
                     found.rms);
}

std::vector<Fault> faults(std::optional<double> noise) {
  return {
      {unreached,
       "The tissue is too slow or the run too short: start from faster tissue, widen the bounds, "
       "lengthen the run, or check that the stimuli capture."},
      {many_suspects, "Check the annotations."},
      {[=](const auto&, const auto& found) { return too_large(found, noise); },
       "Check the pacing sites, the bounds and the annotations."},
      {patterned,
       "The model misses something, or the noise is correlated, so the fields may have false "
       "detail: check the pacing sites, the fibres and the bounds."},
      {uneven, "See where they lie: the model misses something there, or they need less weight."},
      {patterned_traces, "Check the first guess, the stimuli and the bounds."},
      {[=](const auto&, const auto& found) { return too_few(found, noise); }, "Give fit.noise."}};
}

/// Names the first beat with each fault, and counts the others.
std::string unlike_noise(const Evidence& evidence) {
  std::string text;
  std::vector<bool> named(evidence.beats.size());
  for (const Fault& fault : faults(evidence.noise)) {
    std::string first;
    int count = 0;
    for (std::size_t number = 0; number < named.size(); ++number) {
      const BeatOutcome& beat = evidence.beats[number];
      const std::string clause = fault.test(beat, beat.findings.value_or(fit::Findings()));
      if (named[number] || clause.empty()) continue;
      named[number] = true;
      if (count++ == 0) first = fmt::format(" In beat {}, {}", number, clause);
    }
    if (count > 1) first += fmt::format("; likewise in {} more", count - 1);
    if (count > 0) text += fmt::format("{}. {}", first, fault.cure);
  }
  return text;
}

bool overfitted(const BeatOutcome& beat) {
  const auto exceeds = [](std::optional<double> held_out, std::optional<double> fitted) {
    return held_out && fitted && *held_out > most_held_out_over_fitted * *fitted;
  };
  return exceeds(beat.held_out_rms, beat.rms) || exceeds(beat.held_out_trace_rms, beat.trace_rms);
}

std::string set_aside(std::span<const BeatOutcome> beats) {
  std::uint64_t listed = 0;
  std::uint64_t suspects = 0;
  for (const BeatOutcome& beat : beats) {
    listed += beat.findings ? beat.findings->set_aside.size() : 0;
    suspects += beat.findings ? beat.findings->suspects : 0;
  }
  if (listed == 0) return {};
  return fmt::format(" Set aside as wrongly annotated: {}{} point{}.", listed,
                     suspects > listed ? fmt::format(" of {} suspect", suspects) : "",
                     suspects == 1 ? "" : "s");
}

std::string remarks(const Evidence& evidence) {
  std::string text = set_aside(evidence.beats);
  if (evidence.on_bound > most_on_bound) {
    text += fmt::format(" {:.3g}% of the fitted cells lie on a bound.", 100 * evidence.on_bound);
  }
  if (std::ranges::any_of(evidence.beats, overfitted)) {
    text +=
        " The held-out residual is well above the fitted one, so the fields have detail that the "
        "data do not support, or lack some that only held-out points show. Raise fit.smoothness, "
        "or fit regions, unless a few of those points hold most of it: they are not screened.";
  }
  return text;
}

}  // namespace

std::string verdict(const Evidence& evidence) {
  const std::string found = unlike_noise(evidence);
  const std::string reason =
      evidence.at_minimum && !found.empty()
          ? "Stopped: the loss has stopped falling, but the residuals do not look like noise."
          : evidence.reason;
  return reason + found + remarks(evidence);
}

bool misses_the_recordings(const Evidence& evidence) {
  return std::ranges::any_of(evidence.beats, [&](const BeatOutcome& beat) {
    const fit::Findings found = beat.findings.value_or(fit::Findings());
    return !(unreached(beat, found) + too_large(found, evidence.noise) + patterned(beat, found) +
             uneven(beat, found) + patterned_traces(beat, found))
                .empty();
  });
}

std::string with_fault(std::string verdict, const std::string& sentences) {
  if (sentences.empty()) return verdict;
  const std::string_view converged = fit::stopped_falling;
  if (verdict.starts_with(converged)) {
    verdict.replace(0, converged.size(),
                    "Stopped: the loss has stopped falling, but the fields are in doubt.");
  }
  return verdict + " " + sentences;
}

}  // namespace adhex::driver
