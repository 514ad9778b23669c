// Holds a job from any client to the stated limits, and to all that nodes assume of it.
#include <algorithm>
#include <cmath>

#include "base/codec.hpp"
#include "fit/coarse_grid.hpp"
#include "fit/error_bars.hpp"
#include "fit/recovery_searches.hpp"
#include "fit/starts.hpp"
#include "model/band/premises.hpp"
#include "model/equation.hpp"
#include "model/larchmont.hpp"
#include "model/observables/names.hpp"
#include "model/sources.hpp"
#include "model/tissue.hpp"
#include "protocol/footprint.hpp"
#include "protocol/limits.hpp"
#include "protocol/work_meter.hpp"

namespace adhex {
namespace {

template <class Number, class Limit>
void within(std::string_view what, Number value, Limit least, Limit most) {
  if (std::cmp_less(value, least) || std::cmp_greater(value, most)) {
    bad_input("{} is {}, but must be from {} to {}", what, value, least, most);
  }
}

void positive(std::string_view what, double value) {
  if (!(value > 0 && std::isfinite(value)))
    bad_input("{} is {}, but must be positive", what, value);
}

bool is_finite(double number) { return std::isfinite(number); }
bool is_number(double number) { return !std::isnan(number); }

/// Whether every real number in `value`, at any depth, passes `test`.
template <class T>
bool all_numbers(const T& value, bool (*test)(double)) {
  const auto passes = [test](const auto& part) { return all_numbers(part, test); };
  if constexpr (std::is_floating_point_v<T>) {
    return test(value);
  } else if constexpr (std::is_same_v<T, model::Smooth>) {  // Its window may have no end.
    return all_numbers(std::array{value.lo, value.hi}, is_number) && passes(value.given) &&
           passes(std::array{value.start, value.duration, value.speed, value.edge});
  } else if constexpr (HasFields<T>) {
    return value.with_fields([&](const auto&... parts) { return (passes(parts) && ...); });
  } else if constexpr (requires { value.has_value(); }) {
    return !value || passes(*value);
  } else if constexpr (std::ranges::range<T>) {
    count_work(std::size(value) * std::chrono::nanoseconds(2));
    return std::all_of(value.begin(), value.end(), passes);
  } else {
    static_assert(std::is_integral_v<T> || std::is_enum_v<T>);
    return true;
  }
}

void finite(std::string_view what, const auto& value) {
  if (!all_numbers(value, is_finite)) bad_input("{} has a number that is not finite", what);
}

void require_input(const Job& job, const std::string& name) {
  if (!job.larchmont_seed && !job.inputs.contains(name))
    bad_input("the job lacks the input {}", name);
}

void validate_grid(const model::Problem& problem) {
  for (int axis = 0; axis < 3; ++axis) {
    within("an axis's number of cells", problem.grid.shape[axis], 1, limits::cells_per_axis);
    within("an axis's number of blocks", problem.block_counts[axis], 1, problem.grid.shape[axis]);
    positive("the spacing", problem.grid.spacing[axis]);
  }
  within("the number of cells", problem.grid.box().size(), std::uint64_t{1}, limits::cells);
  within("the number of blocks", problem.partition().blocks().size(), std::size_t{1},
         limits::blocks);
  within("the number of steps", problem.steps, 1, limits::steps);
  within("the number of steps in a round", problem.round_steps, 1, limits::round_steps);
  positive("dt", problem.dt);
}

void validate_blocks(const model::Problem& problem, const model::EquationInfo& equation) {
  const int depth = equation.radius * problem.round_steps;
  if (problem.blocks.empty()) bad_input("the grid has no simulated cell");
  const Partition partition = problem.partition();
  BlockId least = 0;
  for (const model::BlockInfo& block : problem.blocks) {
    within("a block's number", block.id, std::size_t{least}, partition.blocks().size() - 1);
    least = block.id + 1;
    const std::uint64_t room = problem.grid.pad(partition.box(block.id), depth).size();
    within("the number of a block's cells and ghosts", room, std::uint64_t{1},
           limits::cells_per_block);
    within("a block's simulated cells", block.cells, std::uint64_t{1}, block.padded);
    within("a block's simulated cells and ghosts", block.padded, block.cells, room);
    within("a block's stored cells", block.stored, block.padded, std::uint64_t{1} << 31);
    if (block.cells * equation.states.size() > limits::state_values_per_block) {
      bad_input("a block has {} cells of {} states, past the limit of {} values; use more blocks",
                block.cells, equation.states.size(), limits::state_values_per_block);
    }
  }
}

void validate_parameters(const Job& job, const model::EquationInfo& equation) {
  const auto& given = job.problem.parameters;
  if (!std::ranges::equal(given, equation.parameters, {}, &model::Parameter::name,
                          &model::ParameterInfo::name)) {
    bad_input("the job's parameters are not those of the model {}", equation.name);
  }
  for (std::size_t i = 0; i < given.size(); ++i) {
    if ((!given[i].uniform || given[i].differentiate) && !equation.parameters[i].may_vary) {
      bad_input("{} can neither vary in space nor be differentiated", given[i].name);
    }
    const bool fitted = job.kind == JobKind::fit && given[i].differentiate;
    if (fitted && given[i].uniform) bad_input("the fitted {} must be a field", given[i].name);
    if (given[i].uniform) continue;
    require_input(job, fitted ? fit::guess_name(given[i].name) : given[i].name);
  }
}

/// Whether its readout and its observations are those of the equation's kind.
bool suits(const model::Beat& beat, model::ReadoutKind readout) {
  using enum model::Observation;
  const model::Observation of_traces = beat.of_traces();
  if (of_traces != none && of_traces != cotangent && of_traces != traces) return false;
  if (readout == model::ReadoutKind::activation) return beat.timed() && beat.of_times() < traces;
  return !beat.timed() && !beat.weighted && !beat.fit_offset && beat.offset == 0;
}

void validate_readout(const model::Problem& problem, const model::Beat& beat,
                      model::ReadoutKind readout) {
  const bool traced = readout == model::ReadoutKind::traces;
  const std::size_t receivers = beat.receivers.size();
  within("a beat's number of receivers", receivers, std::size_t{traced},
         limits::receivers_per_beat);
  within("receivers times steps", receivers * problem.steps, std::uint64_t{0},
         limits::trace_values);
  positive("the traces' weight", beat.trace_weight);
  positive("the size of the traces' gain", std::abs(beat.gain));
  if (!suits(beat, readout)) {
    bad_input("a beat's observations do not suit the model {}", problem.model);
  }
  const Partition partition = problem.partition();
  for (const auto& [element, fraction] : beat.receivers) {
    if (!problem.grid.box().contains(element) ||
        !std::ranges::binary_search(problem.blocks, partition.block_at(partition.place_of(element)),
                                    {}, &model::BlockInfo::id)) {
      bad_input("a receiver lies in no simulated block");
    }
  }
  for (const model::Stimulus& stimulus : beat.stimuli) {
    const std::int64_t steps = std::int64_t{stimulus.end_step} - stimulus.first_step;
    const bool fits = stimulus.wavelet.empty() || std::ssize(stimulus.wavelet) == steps;
    if (traced ? fits : stimulus.wavelet.empty() && !stimulus.ricker) continue;
    bad_input("a wavelet does not suit its stimulus, or the model {}", problem.model);
  }
}

void validate_leads(const model::Problem& problem, const model::Signals& signals) {
  finite("[signals]", signals);
  within("the number of lead fields", signals.lead_fields, std::size_t{0}, limits::lead_fields);
  within("the number of electrodes", signals.electrodes(), std::size_t{1}, limits::leads);
  within("the number of leads", signals.leads.size(), std::size_t{1}, limits::leads);
  within("the steps between two samples", signals.stride, 1, limits::steps);
  within("the samples between two recorded values", signals.thinning, 1,
         limits::steps / signals.stride);
  positive("signals.electrode_radius", signals.electrode_radius);
  positive("signals.sigma_bath", signals.sigma_bath);
  validate_size_of_signals(problem, problem.beats.size());
  for (const model::Lead& lead : signals.leads) {
    for (const model::Lead::Part& part : lead.parts)
      within("a lead's electrode", part.electrode, 0, signals.electrodes() - 1);
  }
}

void validate_filter(const model::Filter& filter, double interval, int beat) {
  within("the order of the signals' filter", filter.order, 1, model::Filter::highest_order);
  if (filter.low_pass != 0) positive("the signals' low-pass", filter.low_pass);
  if (filter.high_pass == 0) return;
  positive("the signals' high-pass", filter.high_pass);
  const double highest = model::highest_frequency(interval);
  if (filter.high_pass < (filter.low_pass > 0 ? std::min(filter.low_pass, highest) : highest))
    return;
  bad_input(
      "beat[{}].signal_filter.high_pass is {} Hz, but must be under its low_pass, and under half "
      "the rate of the samples, which is {:.6g} Hz",
      beat, filter.high_pass, highest);
}

void validate_signals(const Job& job) {
  const model::Problem& problem = job.problem;
  for (int number = 0; number < std::ssize(problem.beats); ++number) {
    const std::optional<model::Term>& term = problem.beats[number].signals;
    if (term.has_value() != problem.signals.has_value())
      bad_input("either all beats of a job have signals, or none");
    if (!term || term->observation == model::Observation::none) continue;
    if (term->observation != model::Observation::cotangent &&
        term->observation != model::Observation::traces)
      bad_input("a beat's observation does not suit its signals");
    positive("the signals' weight", term->weight);
    positive("the size of the signals' gain", std::abs(term->gain));
    if (!(std::abs(term->offset) <= problem.dt * problem.steps)) {
      bad_input("beat[{}].signal_offset is {} ms, but the run lasts only {:.6g} ms", number,
                term->offset, problem.dt * problem.steps);
    }
    validate_filter(term->filter, problem.dt * problem.signals.value().stride, number);
    require_input(job, model::observed_signals_name(number));
  }
  if (!problem.signals) return;
  validate_leads(problem, *problem.signals);
  for (int number = 0; number < problem.signals->lead_fields; ++number)
    require_input(job, model::lead_field_name(number));
  for (const char* name : {"chi", "cm"}) {
    const auto found = std::ranges::find(problem.parameters, name, &model::Parameter::name);
    if (equation_of(problem).scalar_cell() == nullptr || !found->uniform || found->differentiate)
      bad_input("signals need a cardiac model whose {} is a fixed number", name);
  }
}

void validate_repolarisation(const Job& job, const model::Repolarisation& asked, int beat) {
  using enum model::Observation;
  const double threshold = job.problem.parameters[model::threshold_parameter].uniform.value();
  positive("the threshold less the repolarisation's", threshold - asked.threshold);
  positive("the repolarisation's weight", asked.weight);
  const bool is_recorded = job.problem.beats[beat].has_recorded_repolarisation();
  if (asked.observation >= traces || (asked.of_durations && !is_recorded))
    bad_input("a beat's observation does not suit its repolarisation");
  if (asked.observation != none) require_input(job, model::observed_repolarisation_name(beat));
  if (asked.weighted) require_input(job, model::repolarisation_weights_name(beat));
}

/// Whether `part` has some of the names of `all`, in their order.
bool is_part_of(const std::vector<std::string>& part, const std::vector<std::string>& all) {
  auto next = all.begin();
  return std::ranges::all_of(part, [&](const std::string& name) {
    next = std::find(next, all.end(), name);
    return next != all.end() && *next++ == name;
  });
}

/// A state's name is part of the names of files, on the nodes and in the result.
void validate_end_states(const Job& job, const model::EndStates& states, int beat) {
  std::vector<std::string> all;
  for (const model::StateInfo& state : equation_of(job.problem).info().states) {
    const auto is_plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '_'; };
    if (!std::ranges::all_of(state.name, is_plain) || std::ranges::count(all, state.name) > 0) {
      bad_input(
          "to be given or written, each state needs a name of its own, of letters, digits and '_', "
          "unlike \"{}\"",
          state.name);
    }
    all.push_back(state.name);
  }
  const bool has_gradient = job.kind == JobKind::gradient || job.kind == JobKind::verify;
  if (!is_part_of(states.initial, all) || !is_part_of(states.differentiated, states.initial) ||
      !is_part_of(states.written, all) || !is_part_of(states.weighed, states.written) ||
      (!has_gradient && !states.differentiated.empty()) ||
      (job.kind == JobKind::fit && !states.weighed.empty())) {
    bad_input("a beat's initial and final states do not suit its job");
  }
  for (const std::string& state : states.initial)
    require_input(job, model::initial_name(state, beat));
  for (const std::string& state : states.weighed)
    require_input(job, model::final_cotangent_name(state, beat));
}

void validate_further_outputs(const Job& job, int number) {
  const model::Problem& problem = job.problem;
  const model::Beat& beat = problem.beats[number];
  if (!beat.repolarisation && !beat.states && beat.frames.empty()) return;
  if (equation_of(problem).scalar_cell() == nullptr)
    bad_input("only cardiac models have repolarisation, snapshots, and initial and final states");
  if (beat.repolarisation) validate_repolarisation(job, *beat.repolarisation, number);
  if (beat.states) validate_end_states(job, *beat.states, number);
  within("a beat's number of frames", beat.frames.size(), std::size_t{0}, limits::frames_per_beat);
  within("the job's number of frames", problem.frame_count(), std::size_t{0}, limits::frames);
  within("the number of frames times that of blocks", problem.frame_count() * problem.blocks.size(),
         std::size_t{0}, limits::frame_pieces);
  int last = 0;
  for (const int step : beat.frames)
    within("a frame's step", step, std::exchange(last, step), problem.steps);
}

void validate_beats(const Job& job, const model::EquationInfo& equation) {
  within("the number of beats", job.problem.beats.size(), std::size_t{1}, limits::beats);
  int number = 0;
  for (const model::Beat& beat : job.problem.beats) {
    within("a beat's number of stimuli", beat.stimuli.size(), std::size_t{0},
           limits::stimuli_per_beat);
    for (const model::Stimulus& stimulus : beat.stimuli) {
      if (stimulus.shape != model::Stimulus::Shape::region) continue;
      if (!stimulus.region.starts_with("region_")) bad_input("a stimulus's input is no region");
      require_input(job, stimulus.region);
    }
    if (beat.of_times() != model::Observation::none)
      require_input(job, model::observed_name(number));
    if (beat.of_traces() != model::Observation::none) {
      require_input(job, model::observed_traces_name(beat, number));
    }
    validate_readout(job.problem, beat, equation.readout);
    validate_further_outputs(job, number);
    if (beat.recording && beat.recording->pixelated) require_input(job, model::pixels_name(number));
    if (beat.centred()) require_input(job, model::centres_name(number));
    if (beat.weighted) require_input(job, model::weights_name(number));
    ++number;
  }
}

void validate_ranges(const std::vector<fit::SourceRange>& ranges) {
  for (const fit::SourceRange& range : ranges) {
    positive("the unit of a source's number", range.unit);
    if (!(range.bounds[0] <= range.first && range.first <= range.bounds[1] && range.longest >= 0 &&
          std::isfinite(range.first)))
      bad_input("a source's number lies outside its bounds");
    if (!range.slant) continue;
    finite("the tilt of a source's bounds", range.slant->tilt);
    if (!(range.slant->bounds[0] <= range.slant->bounds[1]))
      bad_input("a source's slanting bounds leave it no place");
  }
}

void validate_inside_starts(const Job& job, const std::vector<fit::InsideStart>& starts) {
  const model::Problem& problem = job.problem;
  int least = 0;
  for (const fit::InsideStart& inside : starts) {
    within("the beat of a second start", inside.beat, least,
           static_cast<int>(problem.beats.size()) - 1);
    least = inside.beat + 1;
    if (inside.first_number != first_number(problem, inside.beat) ||
        inside.first_number + inside.sources.size() != first_number(problem, least))
      bad_input("a second start's sources are not those of its beat");
    validate_ranges(inside.sources);
    for (const std::string& input : fit::inputs_of_start(inside.beat)) {
      if (job.inputs.contains(input)) require_input(job, fit::inside_name(input));
    }
  }
}

void validate_sources(const Job& job, model::ReadoutKind readout) {
  const Values numbers = numbers_of(job.problem);
  within("the number of stimuli that are not pinned", numbers.size() / model::source_numbers,
         std::size_t{0}, limits::sources);
  for (const model::Beat& beat : job.problem.beats) {
    for (const model::Stimulus& source : beat.stimuli) {
      if (!source.smooth) continue;
      if (readout == model::ReadoutKind::traces || source.shape != model::Stimulus::Shape::sphere)
        bad_input("only a sphere in cardiac tissue can be a source");
      positive("a source's edge", source.smooth->edge);
      positive("a source's duration", source.smooth->duration);
      positive("a source's speed", source.smooth->speed);
    }
  }
  if (job.kind != JobKind::fit) return;
  if (!std::ranges::equal(job.fit.sources, numbers, {}, &fit::SourceRange::first))
    bad_input("the fit's sources are not those of its beats");
  validate_ranges(job.fit.sources);
  validate_inside_starts(job, job.fit.inside);
  if (const std::optional<fit::Continuation>& continuation = job.fit.continuation) {
    within("the number of further iterations", continuation->iterations, 0, job.fit.iterations);
    within("the number of probes", continuation->earlier.probes, 0, limits::iterations);
    if (continuation->own_sources.size() != numbers.size() ||
        continuation->own_inside.size() != job.fit.inside.size())
      bad_input("the sources of the fit's first guess are not like those that it continues");
    validate_ranges(continuation->own_sources);
    validate_inside_starts(job, continuation->own_inside);
  }
  for (const fit::SiteRegion& region : job.fit.site_regions) {
    finite("a site_region", region);
    positive("the width of a site_region", region.width);
    const auto is_source = [&](std::size_t first) {
      return first < numbers.size() && first % model::source_numbers == 0;
    };
    if (region.points.empty() || region.points.size() != region.cells.size() ||
        std::ranges::min(region.cells) <= 0 || !std::ranges::all_of(region.sources, is_source))
      bad_input("a site_region has no cells, or keeps what is no source");
  }
  for (const Values& rival : job.fit.rival_sources) {
    if (rival.size() != numbers.size()) bad_input("the fit's rival sources are not like its own");
  }
}

void validate_size(const Job& job) {
  std::size_t wavelet_values = 0;
  for (const model::Beat& beat : job.problem.beats) {
    for (const model::Stimulus& stimulus : beat.stimuli) wavelet_values += stimulus.wavelet.size();
  }
  within("the number of the wavelets' values", wavelet_values, std::size_t{0},
         model::Repeats::most_bytes / sizeof(double));
  const Bytes encoded = encode(job);
  count_coding(encoded);
  const std::size_t bytes = encoded.size();
  if (bytes <= limits::job_bytes) return;
  const std::size_t of_inputs = encode(job.inputs).size() + encode(job.problem.blocks).size();
  bad_input("the job takes {} bytes without its arrays, and the limit is {}; {}", bytes,
            limits::job_bytes,
            2 * of_inputs > bytes
                ? "use fewer blocks"
                : "give beats the same receivers and wavelets, or split them between jobs");
}

/// An unknown's name is part of its registers' names, and so of the names of files on the nodes.
void validate_unknown(const fit::Unknown& unknown, const fit::Settings& settings) {
  if (unknown.targets.empty()) bad_input("an unknown moves no parameter");
  const bool named = unknown.name == fit::scale_name || unknown.is_fibre() ||
                     unknown.targets == std::vector{unknown.name};
  if (!named || std::ranges::count(settings.unknowns, unknown.name, &fit::Unknown::name) > 1) {
    bad_input("each unknown needs a name of its own: its parameter's, \"{}\" or \"{}\"",
              fit::scale_name, fit::fibres_name);
  }
  if (unknown.is_fibre() && unknown.bounds != fit::fibre_bounds) bad_input("a fibre has no bounds");
  within("the sign of a lift", unknown.quickens, -1, 1);
  if (unknown.is_factor()) positive("a lower bound", unknown.bounds[0]);
  positive("the distance between two bounds", unknown.bounds[1] - unknown.bounds[0]);
}

/// What samples vary must be fields, and a sample's sources take the place of the job's.
void validate_samples(const Job& job) {
  const std::vector<fit::Change> changes =
      job.fit.sampling ? fit::changes_of(job.fit.unknowns) : job.samples.changes;
  if (changes.empty() && job.samples.list.empty()) return;
  const bool draws = job.kind == JobKind::fit && job.fit.sampling && job.samples.list.empty();
  if (equation_of(job.problem).scalar_cell() == nullptr ||
      !(draws || (job.kind == JobKind::forward && !job.fit.sampling)))
    bad_input("only a cardiac fit draws samples, and only a forward job runs them");
  for (const fit::Change& change : changes) validate_unknown(change.unknown, job.fit);
  for (const std::string& name : varied_parameters(changes)) {
    const auto found = std::ranges::find(job.problem.parameters, name, &model::Parameter::name);
    if (found == job.problem.parameters.end() || found->uniform)
      bad_input("samples vary {}, which must be a field", name);
  }
  if (draws) return within("the number of samples", job.fit.members, 1, fit::most_samples);
  const auto count = static_cast<int>(job.samples.list.size());
  within("the number of samples", count, 2, fit::most_samples);
  finite("a sample", job.samples);
  for (const std::string& name : sample_names(changes, count)) require_input(job, name);
  for (const fit::Sample& sample : job.samples.list) {
    if (sample.sources.size() != numbers_of(job.problem).size())
      bad_input("a sample's sources are not those of the job's beats");
  }
}

void validate_fit(const Job& job) {
  within("the number of iterations", job.fit.iterations, 0, limits::iterations);
  within("the number of regions", job.fit.regions, 0, limits::regions);
  within("the number of beats with times", job.fit.timed_beats,
         int{job.fit.automatic && !job.fit.weighs_traces},
         static_cast<int>(job.problem.beats.size()));
  within("the number of members", job.fit.members, 0, fit::most_members);
  if (job.fit.grain != 0) positive("a fit's grain", job.fit.grain);
  if (job.fit.blur != 0) positive("a fit's blur", job.fit.blur);
  if (job.fit.noise) positive("a fit's noise", *job.fit.noise);
  if (job.fit.regions > 0) require_input(job, "regions");
  within("the number of unknowns", job.fit.unknowns.size(), std::size_t{1},
         job.problem.parameters.size());
  std::vector<std::string> targets;
  for (const fit::Unknown& unknown : job.fit.unknowns) {
    validate_unknown(unknown, job.fit);
    targets.insert(targets.end(), unknown.targets.begin(), unknown.targets.end());
  }
  std::vector<std::string> differentiated;
  for (const model::Parameter& parameter : job.problem.parameters) {
    if (parameter.differentiate) differentiated.push_back(parameter.name);
  }
  if (!std::ranges::is_permutation(targets, differentiated)) {
    bad_input("a fit's unknowns must move each differentiated parameter once");
  }
  if (job.fit.recovery && std::ranges::none_of(job.fit.unknowns, fit::sets_recovery))
    bad_input("a fit of recovery needs an unknown that sets it");
  if (!job.fit.coarse) return;
  if (!may_coarsen(job.problem, job.fit) || !suits_coarse_grid(job.problem, job.fit))
    bad_input("this fit can have no coarse grid");
  validate(job.problem, *job.fit.coarse);
}

}  // namespace

void validate_size_of_signals(const model::Problem& problem, std::size_t beats) {
  const model::Signals& signals = problem.signals.value();
  const std::uint64_t rows = std::max<std::uint64_t>(signals.electrodes(), signals.leads.size());
  within("the number of the signals' values (leads or electrodes, times samples, times beats)",
         rows * signals.samples_before(problem.steps) * beats, std::uint64_t{1},
         limits::signal_values);
}

void validate_numbers(const Job& job) {
  const model::Problem& problem = job.problem;
  const Grid& grid = problem.grid;
  finite("the grid", grid);
  for (int axis = 0; axis < 3; ++axis)
    finite("the grid's far end", grid.origin[axis] + grid.spacing[axis] * grid.shape[axis]);
  finite("the time of the run", problem.dt * problem.steps);
  for (const model::Parameter& parameter : problem.parameters) finite("a parameter", parameter);
  for (const model::Beat& beat : problem.beats) {
    finite("a stimulus", beat.stimuli);
    finite("a beat", beat);
  }
  finite("a fit's weight", std::array{job.fit.weight, job.fit.fibre_weight});
  if (!all_numbers(job.fit, is_number)) bad_input("a fit's settings have a NaN");
}

void validate(const Job& job) {
  if (job.numerics != numerics_version) {
    bad_input("the job was made for numerics version {}, and this is version {}", job.numerics,
              numerics_version);
  }
  if (job.kind > JobKind::verify) bad_input("the kind of job is not known");
  const model::EquationInfo& equation = equation_of(job.problem).info();
  if (job.larchmont_seed && job.problem.model != model::larchmont_model) {
    bad_input("the Larchmont run's inputs do not suit the model {}", job.problem.model);
  }
  if (job.fit.planted && !(job.larchmont_seed && job.kind == JobKind::fit))
    bad_input("only a fit of the Larchmont run has planted fields");
  within("the length of the job's name", job.label.size(), std::size_t{0}, limits::name_length);
  within("save_every", job.resources.save_every.value_or(0), 0, limits::steps);
  validate_grid(job.problem);
  validate_numbers(job);
  validate_blocks(job.problem, equation);
  within("the number of inputs", job.inputs.size(), std::size_t{0}, limits::inputs);
  for (const auto& [name, pieces] : job.inputs) {
    within("the length of an input's name", name.size(), std::size_t{1}, limits::name_length);
    if (pieces.size() != job.problem.blocks.size()) bad_input("an input lacks a block's piece");
  }
  validate_parameters(job, equation);
  validate_beats(job, equation);
  validate_signals(job);
  validate_sources(job, equation.readout);
  const bool suits_tiles = band::period_steps % job.problem.round_steps == 0;
  const bool has_tiles = job.problem.sleeps || job.problem.kept_awake;
  if (has_tiles && !(suits_tiles && model::may_sleep(job.problem))) {
    bad_input("the job's tiles may not sleep");
  }
  for (const double tolerance :
       {job.problem.tolerance, job.fit.tolerance.value_or(job.problem.tolerance)}) {
    if (!(model::least_tolerance <= tolerance && tolerance <= model::most_tolerance))
      bad_input("the job's tolerance is out of range");
  }
  if (job.kind == JobKind::fit) validate_fit(job);
  validate_samples(job);
  validate_size(job);
}

}  // namespace adhex
