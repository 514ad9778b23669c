#include <algorithm>
#include <cmath>
#include <limits>

#include "fit/error_bars.hpp"
#include "formats/job/sections.hpp"
#include "formats/limits.hpp"
#include "model/equation.hpp"

namespace adhex::formats {
namespace {

/// A heart's waveforms tie the sites' starts to the speed, in a narrow valley that takes more
/// steps.
constexpr int iterations_for_waveforms = 200;

const Names scaled{"sigma_l", "sigma_t"};

model::Sign sign_of(const JobFile& job, const std::string& name) {
  const auto& parameters = model::find_equation(job.model)->info().parameters;
  return std::ranges::find(parameters, name, &model::ParameterInfo::name)->sign;
}

/// The conductivity that a velocity's name stands for. Any other name stands for itself.
std::string parameter_meant(const std::string& name) {
  const auto found =
      std::ranges::find(scaled, name, [](auto& of) { return velocity_names.at(of); });
  return found == scaled.end() ? name : *found;
}

/// A conductivity's bounds may stand under its velocity's name. If there are none, the entry has
/// the name `written`.
Entry bounds_of(const Section& bounds, const std::string& written) {
  const std::string name = parameter_meant(written);
  if (!velocity_names.contains(name)) return bounds[name];
  const Entry velocity = bounds[velocity_names.at(name)];
  if (velocity && bounds[name])
    bad_input("{} and {} bound the same field; give one", bounds[name].key(), velocity.key());
  return velocity ? velocity : bounds[bounds[name] ? name : written];
}

std::array<double, 2> read_bounds(const Section& bounds, JobFile& job, const std::string& written) {
  const Entry entry = bounds_of(bounds, written);
  const std::string name = parameter_meant(written);
  if (!bounds[name] && entry) job.fit.velocity_bounds.insert(name);
  const std::vector<Entry> ends = entry.list(3);
  if (ends.size() != 2 || ends[0].number() >= ends[1].number()) {
    entry.reject("[lower, upper], with lower < upper");
  }
  const model::Sign sign = name == fit::scale_name ? model::positive : sign_of(job, name);
  if (!allows(sign, ends[0].number())) ends[0].reject(describe(sign));
  return {ends[0].number(), ends[1].number()};
}

fit::Unknown read_unknown(const std::string& name, const Section& bounds, JobFile& job) {
  if (name == fit::fibres_name) {
    if (bounds[name]) bad_input("{}: a direction has no bounds", bounds[name].key());
    return {name, fibre_names, fit::fibre_bounds};
  }
  const std::string meant = parameter_meant(name);
  if (name != fit::scale_name) return {meant, {meant}, read_bounds(bounds, job, name)};
  for (const std::string& target : scaled) {
    if (bounds_of(bounds, target)) job.fit.target_bounds[target] = read_bounds(bounds, job, target);
  }
  if (!bounds[name] && !job.fit.target_bounds.empty()) return {name, scaled, {0, INFINITY}};
  return {name, scaled, read_bounds(bounds, job, name)};
}

/// Returns the parameters that they move.
Names read_unknowns(const Section& table, JobFile& job) {
  const Names choices = fittable(job);
  const Section bounds = table["bounds"].section(choices);
  Names moved;
  for (const Entry& entry : table["parameters"].list(most_unknowns)) {
    fit::Unknown unknown = read_unknown(choices[entry.choice(choices)], bounds, job);
    for (const std::string& target : unknown.targets) {
      if (std::ranges::count(moved, target) > 0) {
        bad_input("{} moves {} a second time", entry.key(), target);
      }
      moved.push_back(target);
    }
    job.fit.settings.unknowns.push_back(std::move(unknown));
  }
  if (moved.empty()) table["parameters"].reject("a list of one parameter or more");
  return moved;
}

/// A job that is no fit needs no `parameters`, and passes over those that have no bounds.
void read_bounded_unknowns(const Section& table, JobFile& job) {
  const Names choices = fittable(job);
  const Section bounds = table["bounds"].section(choices);
  Names names = table["parameters"] ? Names() : table["bounds"].names();
  for (const Entry& entry : table["parameters"].list(most_unknowns))
    names.push_back(choices[entry.choice(choices)]);
  const auto is_bounded = [&](const std::string& name) { return !!bounds_of(bounds, name); };
  for (const std::string& name : names) {
    const bool bounded = is_bounded(name) || name == fit::fibres_name ||
                         (name == fit::scale_name && std::ranges::any_of(scaled, is_bounded));
    if (bounded && job.fit.settings.unknowns.size() < most_unknowns)
      job.fit.settings.unknowns.push_back(read_unknown(name, bounds, job));
  }
}

/// Which recorded points are fitted.
void read_points(const Section& table, FitSpec& fit) {
  fit.recording.screened = !table["screen"] || table["screen"].boolean();
  // Held-out points show overfitting. They are off because the fit loses them; neither that cost
  // nor the gain was measured. Turn them on to compare fits of real recordings. See
  // journal/screening.md.
  if (table["held_out"]) fit.held_out = table["held_out"].between(0, 0.9);
  if (const Entry seed = table["held_out_seed"]) {
    fit.recording.held_out_seed = seed.whole(0, std::numeric_limits<int>::max());
  }
  if (const Entry patch = table["held_out_patch"]) {
    if (!table["held_out"]) bad_input("{} needs fit.held_out, the share to hold out", patch.key());
    fit.recording.held_out_patch = patch.between(0, INFINITY);
  }
}

/// The spheres that pace a beat with recorded times, unless the job would have too many sources.
std::vector<StimulusSpec*> movable_sites(JobFile& job) {
  std::vector<StimulusSpec*> sites;
  std::size_t others = 0;
  for (BeatSpec& beat : job.beats) {
    for (StimulusSpec& spec : beat.stimuli) {
      const bool paces =
          spec.stimulus.shape == model::Stimulus::Shape::sphere && spec.stimulus.amplitude > 0;
      const bool is_shown = beat.observed || beat.electrodes || beat.has_recorded_signals();
      if (paces && !spec.pinned_given && is_shown) sites.push_back(&spec);
      if (spec.pinned_given && !spec.pinned) ++others;
    }
  }
  if (sites.size() + others > limits::sources) sites.clear();
  return sites;
}

void read_pinned(const Section& table, JobFile& job) {
  const std::vector<StimulusSpec*> sites = movable_sites(job);
  // Pinning a true site gives a closer field: 0.16% off, not 0.74%, on a noise-free sheet. It is
  // off because a pinned site that is 3 mm wrong gave a true field in only 3 of 10 sheets. Turn it
  // on where the sites are known exactly, as in synthetic data. See journal/fitted-sources.md.
  if (table["pinned"] && table["pinned"].boolean()) return;
  for (StimulusSpec* spec : sites) {
    spec->pinned = false;
    spec->unpinned_by_default = true;
  }
}

/// A pinned stimulus that an earlier fit has moved stays where that left it, as a source.
void hold_earlier_sites(const Section& table, JobFile& job) {
  const bool all_pinned = table["pinned"] && table["pinned"].boolean();
  for (std::size_t beat = 0; beat < job.beats.size(); ++beat) {
    for (std::size_t number = 0; number < job.beats[beat].stimuli.size(); ++number) {
      StimulusSpec& spec = job.beats[beat].stimuli[number];
      spec.held = spec.held || (spec.follows_fit_pinned && all_pinned);
      const auto earlier = job.fit.continued_sources.find({beat, number});
      if (!spec.pinned || earlier == job.fit.continued_sources.end()) continue;
      spec.pinned = false;
      spec.held = true;
      // Whether its charge was raised.
      spec.unpinned_by_default = earlier->second.amplitude != spec.stimulus.amplitude;
    }
  }
}

std::optional<int> read_stride(const Entry& coarse) {
  if (coarse.is_boolean()) return coarse.boolean() ? std::nullopt : std::optional(1);
  if (!coarse.is_number() || (coarse.number() != 2 && coarse.number() != 4 && coarse.number() != 8))
    coarse.reject("true, false, 2, 4 or 8");
  return static_cast<int>(coarse.number());
}

int read_members(const Entry& bars, const fit::Settings& settings) {
  if (bars.is_boolean() && !bars.boolean()) return 0;
  if (std::ranges::all_of(settings.unknowns, &fit::Unknown::is_fibre))
    bad_input("{}: fibres have no error bars, and nothing else is fitted", bars.key());
  return bars.is_boolean() ? fit::default_members
                           : bars.whole(fit::least_members, fit::most_members);
}

int count_of_samples(const Entry& samples) {
  if (!samples) return 0;
  if (samples.is_boolean()) return samples.boolean() ? fit::default_samples : 0;
  return samples.whole(fit::least_samples, fit::most_samples);
}

/// One ensemble gives both the samples and the error bars.
void read_samples(const Section& table, JobFile& job) {
  const Entry samples = table["samples"];
  const int count = count_of_samples(samples);
  if (count == 0 || job.purpose == Purpose::misfit) return;
  if (model::find_equation(job.model)->scalar_cell() == nullptr)
    bad_input("{} is for cardiac models, and not for {}", samples.key(), job.model);
  if (!job.fit.unfitted.empty()) {
    bad_input(
        "{}: this fit holds the earlier fit's {} fixed, so its samples would take that to be "
        "certain. Fit it again here too, or name it in fit.keep_own and give it in this job",
        samples.key(), job.fit.unfitted.front());
  }
  fit::Settings& settings = job.fit.settings;
  if (table["error_bars"].is_number() && settings.members != count)
    bad_input("{} and {} come from the same fits, so give the latter as true", samples.key(),
              table["error_bars"].key());
  settings.sampling = {.has_error_bars = settings.members > 0};
  settings.members = count;
}

/// One file may serve as a fit and, with only its kind changed, as a job of another kind. That
/// takes the fit's step, and all of the fit that it continues.
void read_for_another_kind(const Section& table, JobFile& job, ContinueFrom continue_from) {
  if (job.purpose == Purpose::step) read_bounded_unknowns(table, job);
  if (count_of_samples(table["samples"]) > 0 && job.purpose == Purpose::step)
    job.fit.settings.sampling.emplace();
  job.fit.bounds_step = table["bounds"] || table["parameters"];
  if (table["continue_from"]) continue_from(table, job);
}

}  // namespace

Names fittable(const JobFile& job) {
  Names names = varying_fields(job);
  if (job.parameters.contains(scaled[0]) && job.parameters.contains(scaled[1])) {
    names.emplace_back(fit::scale_name);
    for (const std::string& name : scaled) names.push_back(velocity_names.at(name));
  }
  return names;
}

void read_fit(const Section& root, JobFile& job, ContinueFrom continue_from) {
  const Section table = root["fit"].section(
      {"parameters", "bounds", "iterations", "smoothness", "fibre_smoothness", "regulariser",
       "noise", "regions", "held_out", "held_out_seed", "held_out_patch", "screen", "continue_from",
       "keep_own", "coarse", "pinned", "error_bars", "samples", "tolerance"});
  if (job.kind != JobKind::fit) return read_for_another_kind(table, job, continue_from);
  const Names moved = read_unknowns(table, job);
  if (!root["differentiate"]) job.differentiate = moved;  // For `verify`.
  fit::Settings& settings = job.fit.settings;
  const auto has_waveforms = [](const BeatSpec& beat) {
    return beat.has_recorded_signals() || (beat.timed && beat.observed_traces);
  };
  if (std::ranges::any_of(job.beats, has_waveforms)) settings.iterations = iterations_for_waveforms;
  if (table["iterations"]) settings.iterations = table["iterations"].whole(0, limits::iterations);
  if (table["smoothness"]) settings.weight = table["smoothness"].between(0, INFINITY);
  if (const Entry weight = table["fibre_smoothness"])
    settings.fibre_weight = weight.between(0, INFINITY);
  if (table["regulariser"] && table["regulariser"].choice({"smoothness", "total_variation"}) == 1) {
    settings.regulariser = fit::Regulariser::total_variation;
  }
  job.fit.quadratic = table["regulariser"] && settings.regulariser == fit::Regulariser::smoothness;
  if (table["noise"]) settings.noise = table["noise"].positive();
  if (job.purpose == Purpose::verify) {
    job.fit = {.settings = {.weight = settings.weight, .noise = settings.noise},
               .quadratic = job.fit.quadratic};
    read_for_another_kind(table, job, continue_from);
    return read_pinned(table, job);
  }
  if (table["regions"] && job.purpose != Purpose::misfit)
    job.fit.regions = table["regions"].array_name();
  if (table["continue_from"]) continue_from(table, job);
  read_points(table, job.fit);
  read_pinned(table, job);
  hold_earlier_sites(table, job);
  // Error bars are 90% intervals, which held the truth in 0.89 to 0.94 of the cells. They are off
  // because they take 12 more fits. Turn them on for a fit that you will report. See
  // journal/error-bars.md.
  if (table["error_bars"]) settings.members = read_members(table["error_bars"], settings);
  // Samples give a prediction its intervals. They are off because they take 16 more fits. Turn them
  // on for a fit that will predict anything. See journal/intervals.md.
  read_samples(table, job);
  if (const Entry tolerance = table["tolerance"])
    settings.tolerance = tolerance.between(model::least_tolerance, model::most_tolerance);
  if (table["coarse"]) job.fit.stride = read_stride(table["coarse"]);
}

}  // namespace adhex::formats
