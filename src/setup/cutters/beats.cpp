#include "setup/cutters/beats.hpp"
#include "setup/sites/first_sources.hpp"

#include <algorithm>
#include <cmath>

#include "fit/screen.hpp"
#include "formats/blame.hpp"
#include "model/sources.hpp"
#include "model/stencil/source_shares.hpp"
#include "setup/cutters/electrodes.hpp"
#include "setup/cutters/held_out_leads.hpp"
#include "setup/cutters/pixel_centres.hpp"
#include "setup/cutters/snapshots.hpp"
#include "setup/cutters/stimuli.hpp"
#include "setup/cutters/wavelets.hpp"

namespace adhex::setup {
namespace {

/// mm. Rows at one place are held out together, or a fitted one would give its twin away.
constexpr double width_of_a_place = 1e-3;

bool has_twins(const std::vector<model::Electrode>& electrodes, const Grid& grid) {
  std::vector<Point> places;
  for (const model::Electrode& electrode : electrodes)
    places.push_back(position_of(grid, electrode));
  std::ranges::sort(places);
  return std::ranges::adjacent_find(places) != places.end();
}

using model::Observation;

/// Fewer can't fix a site's place and the tissue as well.
constexpr std::uint64_t times_for_a_source = 16;

Spread cut_region(const Field& region, const std::string& name, const Block& block,
                  std::array<Tally, 3>& extent) {
  std::array<Spread, 3> covered;
  Values values = region.read(block.cells, block.cells.owned());
  block.cells.for_each(block.cells.owned(), [&](Index cell, std::size_t i) {
    values[i] = is_set(values[i]) ? 1 : 0;
    if (values[i] == 0) return;
    const Point position = block.cells.grid().position(cell);
    for (int axis = 0; axis < 3; ++axis) covered[axis].add(position[axis]);
  });
  for (int axis = 0; axis < 3; ++axis) extent[axis].add(covered[axis]);
  block.emit(name, Bytes::adopt(std::move(values)));
  return covered[0];
}

/// A stencil model's source lies between cells, and touches those that are less than a cell away.
Spread touched_by_shape(const model::Stimulus& stimulus, const Cells& cells) {
  Spread touched;
  for (const auto& [cell, share] :
       model::stencil::source_shares(stimulus, cells.grid(), 1, cells.owned())) {
    if (cells.simulated(cell)) ++touched.count;
  }
  return touched;
}

bool is_scored(const BeatSpec& beat) {
  return beat.observed || beat.electrodes || beat.cotangent || beat.observed_traces ||
         beat.trace_cotangent || beat.signals || !beat.states.cotangents.empty() ||
         (beat.repolarisation && beat.repolarisation->field);
}

/// Whether recorded times, which it cannot be, were probably meant as traces.
bool holds_traces(const ArrayPtr& array, const model::Beat& beat, const Grid& grid) {
  const Shape& shape = array->view.shape;
  return shape.size() == 2 && shape[0] == std::ssize(beat.receivers) && !array->affine &&
         !array->trimmed && !holds_electrodes(array, grid) && !Volume::of(array, grid.shape, 1);
}

bool has_times(const model::Beat& beat) {
  return beat.observation == Observation::map || beat.observation == Observation::electrodes;
}

/// A found site is no electrode, and its size is fitted to the points round it.
bool decides_times(const model::Beat& beat, const model::Stimulus& stimulus, bool may_enter) {
  return fit::sets_aside(beat) && (may_enter || !stimulus.smooth || !stimulus.smooth->found);
}

/// The usual recorded time, if that is so far from the run that digits are lost.
double clock_of(const RecordedTimes& times, const model::Problem& problem) {
  constexpr double far = 1000;  // ms
  const double usual = median(times.few());
  return std::abs(usual) > far + problem.dt * problem.steps ? std::round(usual) : 0;
}

/// A time that lies a whole run before the usual one is a wrong annotation.
double earliest_of(const RecordedTimes& times, const model::Problem& problem) {
  Values some = times.few();
  const double too_early = median(some) - problem.dt * problem.steps;
  some.push_back(times.fitted().least);
  std::erase_if(some, [&](double time) { return time < too_early; });
  return std::ranges::min(some);
}

void settle_clock(const RecordedTimes& times, const model::Problem& problem, model::Beat& beat) {
  beat.clock = clock_of(times, problem);
  if (beat.recording) beat.recording->unreached_offset = earliest_of(times, problem) - beat.clock;
}

}  // namespace

BeatCutter::BeatCutter(const JobFile& file, int number, ArrayShelf& shelf,
                       const model::Problem& problem, const std::optional<Field>& mask,
                       const std::optional<LeadCutter>& leads, int threads)
    : spec_(file.beats[number]),
      mask_(mask),
      number_(number),
      beat_{.offset = spec_.offset, .fit_offset = spec_.fit_offset, .held_out = file.fit.held_out},
      states_(file, number, shelf, problem.grid) {
  beat_.states = states_.states();
  take_stimuli(shelf, problem.grid);
  take_receivers(shelf, problem.grid, mask);
  if (leads) beat_.signals = spec_.signal_term;
  if (leads && spec_.has_chest_gain) {
    const std::size_t chest = (beat_.signals.value().chest_leads = leads->chest_leads()).size();
    if (chest == 0 || chest == leads->signals().leads.size()) {
      bad_input(
          R"({}.signal_gain is "groups", which needs chest leads, called V1, V2 and so on, and others)",
          spec_.key);
    }
  }
  if (leads && spec_.signals) {
    const SignalCutter& recording = signals_.emplace(*spec_.signals, shelf, beat_, *leads);
    beat_.signals.value().held_out =
        held_out_leads(beat_, leads->signals().leads, recording.recorded_leads());
  }
  const auto& field = spec_.observed ? spec_.observed : spec_.cotangent;
  if (spec_.electrodes) {
    take_electrodes(*spec_.electrodes, shelf, problem.partition(), mask, threads);
  } else if (spec_.observed && holds_electrodes(shelf.get(*spec_.observed), problem.grid)) {
    take_electrodes(*spec_.observed, shelf, problem.partition(), mask, threads);
  } else if (field) {
    beat_.observation = spec_.cotangent ? Observation::cotangent : Observation::map;
    observed_name_ = observed_.emplace(*field, shelf, problem.grid).name();
    beat_.weighted = spec_.weights && spec_.observed;
    if (spec_.weights && spec_.observed) weights_.emplace(*spec_.weights, shelf, problem.grid);
  }
  if (spec_.repolarisation) {
    beat_.repolarisation =
        repolarisation_.emplace(file, number, shelf, problem, mask, threads).settings();
  }
  if (spec_.weights && !beat_.weighted && !(repolarisation_ && repolarisation_->takes_weights()))
    bad_input("{} is for a map; electrodes have theirs in a fifth column", spec_.weights->key);
  if (const auto& recorded = spec_.electrodes ? spec_.electrodes : spec_.observed) {
    if (const ArrayPtr times = shelf.get(*recorded)) time_numbers_ = TimeNumbers::of(*times);
  }
  if (file.kind == JobKind::verify && std::ranges::none_of(file.beats, is_scored)) {
    take_own_cotangent(shelf, problem.grid);
  }
  if (file.kind != JobKind::fit) return;
  beat_.recording = file.fit.recording;
  if (beat_.held_out > 0 && beat_.recording->held_out_patch == 0 &&
      has_twins(electrodes().electrodes, problem.grid))
    beat_.recording->held_out_patch = width_of_a_place;
  beat_.recording->skips_dead_cells = true;
  beat_.recording->parts_unreached = file.purpose != formats::Purpose::misfit;
  beat_.recording->pixelated = has_times(beat_) && observed_ && observed_->resampled() != nullptr;
  beat_.recording->centred =
      has_times(beat_) && observed_ && has_own_centres(*observed_, problem.grid);
}

void BeatCutter::take_stimuli(ArrayShelf& shelf, const Grid& grid) {
  sources_.clear();
  if (beat_.signals) beat_.signals->offset = spec_.signal_term.offset;
  for (const StimulusSpec& stimulus : spec_.stimuli) {
    Source& source = sources_.emplace_back();
    source.stimulus = stimulus.stimulus;
    source.may_enter = stimulus.speed || stimulus.reported;
    source.is_fitted = stimulus.reported;
    if (stimulus.wavelet) source.wavelet = shelf.get(*stimulus.wavelet);
    if (!stimulus.region) continue;
    source.region.emplace(*stimulus.region, shelf, grid);
    source.stimulus.region = region_name(number_, sources_.size() - 1);
  }
}

void BeatCutter::take_own_cotangent(ArrayShelf& shelf, const Grid& grid) {
  beat_.observation = Observation::cotangent;
  if (spec_.timed) {
    observed_.emplace(FieldSpec{spec_.key, 1.0}, shelf, grid);
  } else {
    traces_.emplace(beat_);
  }
}

void BeatCutter::take_receivers(ArrayShelf& shelf, const Grid& grid,
                                const std::optional<Field>& mask) {
  PlacedReceivers placed = find_receivers(spec_, shelf, grid, mask);
  beat_.receivers = std::move(placed.receivers);
  receiver_moves_ = std::move(placed.moves);
  if (!beat_.traced()) return;
  const FieldSpec listed{spec_.key + ".receivers"};
  blaming(listed.key,
          [&] { weigh_seams(receiver_moves_.given, grid, shelf.reporter_for(listed)); });
  if (!placed.note.empty()) notes_.push_back(spec_.key + ".receivers: " + placed.note);
  Observation& observation = spec_.timed ? beat_.trace_observation.emplace() : beat_.observation;
  if (spec_.observed_traces) observation = Observation::traces;
  if (spec_.trace_cotangent) observation = Observation::cotangent;
  beat_.trace_weight = spec_.trace_weight;
  beat_.gain = spec_.gain;
  beat_.fit_gain = spec_.fit_gain;
  const auto& field = spec_.observed_traces ? spec_.observed_traces : spec_.trace_cotangent;
  if (field) traces_.emplace(*field, shelf, beat_, placed.listed);
  const ArrayPtr times = spec_.observed ? shelf.get(*spec_.observed) : nullptr;
  if (times && holds_traces(times, beat_, grid)) {
    bad_input("{} has a row for each receiver; a heart's recorded traces are its observed_traces",
              describe(*spec_.observed));
  }
}

void BeatCutter::take_electrodes(const FieldSpec& spec, ArrayShelf& shelf,
                                 const Partition& partition, const std::optional<Field>& mask,
                                 int threads) {
  beat_.observation = Observation::electrodes;
  observed_name_ = describe(spec);
  electrodes_ = read_electrodes(spec, shelf, partition, mask, spec_.electrode_reach, threads);
  if (!electrodes().note.empty()) notes_.push_back(observed_name_ + ": " + electrodes().note);
}

void BeatCutter::cut_times(const Block& block, RecordedTimes& into) const {
  PacedCells paced(block.cells);
  for (const Source& source : sources_) {
    if (!decides_times(beat_, source.stimulus, source.may_enter)) continue;
    source.region ? paced.add_region(*source.region)
                  : paced.add_shape(with_slack(source.stimulus, block.cells.grid()));
  }
  cut_times(block, paced, into);
}

void BeatCutter::cut_times_paced_by(const std::vector<StimulusSpec>& spheres,
                                    const Block& block) const {
  PacedCells paced(block.cells);
  for (const StimulusSpec& spec : spheres) {
    if (decides_times(beat_, spec.stimulus, spec.speed.has_value()))
      paced.add_shape(with_slack(spec.stimulus, block.cells.grid()));
  }
  RecordedTimes uncounted(beat_, number_, false);
  uncounted.drop_weights_below(times_.least_weight());
  cut_times(block, paced, uncounted);
}

void BeatCutter::cut_times(const Block& block, const PacedCells& paced, RecordedTimes& into) const {
  if (observed_) return into.cut_map(*observed_, weights_, mask_, paced, block);
  into.cut_electrodes(electrodes_.of(block.id), paced, block);
}

std::vector<TimedPoint> BeatCutter::sample_times(const ForEachBlock& blocks) const {
  RecordedTimes all(beat_, number_, true);
  all.drop_weights_below(times_.least_weight());
  blocks([&](const Block& block) {
    const Block unsent{block.id, block.cells, [](const std::string&, const Bytes&) {}};
    cut_times(unsent, all);
  });
  return all.some();
}

model::Waves BeatCutter::fitted_signals(const TimeSpec& time) const {
  const double duration = time.duration ? *time.duration : time.dt.value() * time.steps.value();
  const double interval = time.trace_interval.value();
  return signals_.value().fitted(std::ceil(duration / interval), interval);
}

/// Such points do nothing to the loss, but would count in full as neighbours and in the verdict.
void BeatCutter::drop_idle_weights(const ForEachBlock& blocks) {
  constexpr double idle_share = 2e-6;
  if (!beat_.recording || !has_times(beat_) || (observed_ && !weights_)) return;
  Values weights = values_of(sample_times(blocks), &TimedPoint::weight);
  // So few points settle no fit, so the others matter, however light they are.
  constexpr std::ptrdiff_t few = 10;
  if (std::ssize(weights) <= few) return;
  std::ranges::nth_element(weights, weights.begin() + few, std::greater());
  times_.drop_weights_below(idle_share * weights[few]);
}

void BeatCutter::cut(const Block& block) {
  for (Source& source : sources_) {
    if (source.region) {
      source.covered.add(cut_region(*source.region, source.stimulus.region, block, source.extent));
      continue;
    }
    if (!spec_.timed) {
      source.covered.add(touched_by_shape(source.stimulus, block.cells));
      continue;
    }
    // A centre far outside the grid is more likely a mistake than a front, unless it has a speed or
    // a fit has put it there.
    model::Stimulus shape = source.stimulus;
    if (!source.may_enter) shape.smooth.reset();
    // A strong site may have ended so near the tissue that only its fringe paces it.
    if (source.is_fitted && shape.smooth) shape.radius += shape.smooth->edge;
    source.covered.add(covered_by_shape(with_slack(shape, block.cells.grid()), block.cells));
    source.without_slack.add(covered_by_shape(shape, block.cells));
  }
  if (observed_ && beat_.observation == Observation::cotangent)
    cut_finite(*observed_, "a cotangent", model::observed_name(number_), block);
  if (has_times(beat_)) cut_times(block, times_);
  if (repolarisation_) repolarisation_->cut(block);
  states_.cut(block);
}

void BeatCutter::lay_traces(const model::Problem& problem, const TimeSpec& time, Notes& notes) {
  if (traces_) traces_->lay_on_steps(problem, time.trace_interval, notes);
  if (signals_) signals_->lay_on_samples(problem, notes);
}

void BeatCutter::cut_traces(const Block& block) const {
  if (traces_) block.emit(model::observed_traces_name(beat_, number_), traces_->cut(block.cells));
  if (signals_) block.emit(model::observed_signals_name(number_), signals_->cut(block.id));
}

void BeatCutter::finish_times(model::Beat& beat, Notes& notes) const {
  if (times().count == 0 && times_.paced() > 0 && times_.held_out() == 0) {
    bad_input(
        "{}: all {} recorded times lie within a cell of a stimulus, which decides them whatever "
        "the tissue. Check that their positions are in mm, not in cm or metres. Record further "
        "off, or set fit.screen = false to fit them all the same",
        observed_name_, times_.paced());
  }
  times_.require_some(observed_name_);
  if (beat.recording) beat.recording->points = times_.points();
  if (10 * times_.paced() <= recorded_times()) return;
  notes.push_back(fmt::format(
      "{}: the fit leaves out {} of the {} times, which lie within a cell of a stimulus",
      observed_name_, times_.paced(), recorded_times()));
}

model::Stimulus BeatCutter::settled(const StimulusSpec& spec, const Source& source,
                                    const model::Problem& problem) const {
  model::Stimulus stimulus = source.stimulus;
  if (spec.unpinned_by_default && !spec.held && !beat_.has_recorded_signals() &&
      times().count < times_for_a_source * spec_.stimuli.size())
    stimulus.smooth.reset();
  if (spec.unpinned_by_default && stimulus.smooth) keep_charge(stimulus, problem.grid);
  // Where the slack adds no cell, the job stays the one that a stored key knows.
  if (spec_.timed && !source.region && !stimulus.smooth &&
      source.without_slack.total().count < source.covered.total().count) {
    stimulus = with_slack(stimulus, problem.grid);
  }
  for (int axis = 0; source.region && problem.sleeps && axis < 3; ++axis) {
    stimulus.lo[axis] = source.extent[axis].total().least;
    stimulus.hi[axis] = source.extent[axis].total().most;
  }
  lay_on_steps(spec, problem, stimulus);
  shape_in_time(spec, source.wavelet, problem, stimulus);
  return stimulus;
}

model::Beat BeatCutter::finish(const model::Problem& problem, Notes& notes) const {
  model::Beat beat = beat_;
  for (const StimulusSpec& spec : spec_.stimuli) {
    const Source& source = sources_[beat.stimuli.size()];
    if (source.covered.total().count == 0) {
      const bool could_enter = model::enters(source.stimulus) && !spec.speed;
      bad_input("{} touches no tissue; the grid spans {}{}",
                source.region ? source.region->name() : spec.key, describe_extent(problem.grid),
                could_enter ? ". If its front enters from outside, give it a speed" : "");
    }
    const model::Stimulus& stimulus = beat.stimuli.emplace_back(settled(spec, source, problem));
    if (stimulus.first_step < stimulus.end_step || spec.start == model::never) continue;
    notes.push_back(fmt::format("{} is on at none of the {} steps of {} ms; its times are in ms",
                                spec.key, problem.steps, problem.dt));
  }
  if (has_times(beat)) finish_times(beat, notes);
  if (repolarisation_) repolarisation_->finish(notes);
  if (beat.shifts_repolarisation()) settle_clock(repolarisation_.value().times(), problem, beat);
  if (has_times(beat)) settle_clock(times_, problem, beat);
  beat.frames = steps_of_frames(spec_, problem);
  notes.insert(notes.end(), notes_.begin(), notes_.end());
  return beat;
}

}  // namespace adhex::setup
