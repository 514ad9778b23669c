#include <cmath>

#include "formats/job/sections.hpp"
#include "formats/limits.hpp"
#include "model/equation.hpp"

namespace adhex::formats {
namespace {

/// m/s
constexpr double slowest_front = 0.001;
constexpr double fastest_front = 20;

void read_shape(const Section& table, StimulusSpec& spec) {
  using Form = model::Stimulus::Shape;
  model::Stimulus& stimulus = spec.stimulus;
  const bool sphere = table["center"] || table["radius"];
  const bool box = table["lo"] || table["hi"];
  const bool region = static_cast<bool>(table["region"]);
  if (int{sphere} + int{box} + int{region} != 1) {
    bad_input("{} needs exactly one of: center and radius, lo and hi, or region", table.key());
  }
  if (sphere) {
    stimulus.center = table["center"].point();
    stimulus.radius = table["radius"].between(0, INFINITY);
  } else if (box) {
    stimulus.shape = Form::box;
    stimulus.lo = table["lo"].point();
    stimulus.hi = table["hi"].point();
  } else {
    stimulus.shape = Form::region;
    spec.region = table["region"].array_name();
  }
}

/// A wavelet brings its own duration.
void read_course(const Section& table, StimulusSpec& spec) {
  if (int{!!table["duration"]} + int{!!table["frequency"]} + int{!!table["wavelet"]} > 1) {
    bad_input("{} takes only one of duration, frequency and wavelet", table.key());
  }
  if (table["frequency"]) spec.frequency = table["frequency"].positive();
  if (table["wavelet"]) spec.wavelet = table["wavelet"].array_name();
  if (const Entry interval = table["wavelet_interval"]) {
    if (!spec.wavelet) bad_input("{} needs a wavelet", interval.key());
    spec.wavelet_interval = interval.positive();
  }
  if (!spec.frequency && !spec.wavelet) spec.duration = table["duration"].positive();
}

/// A fit sets the default: see unpin_sites().
void read_freedom(const Section& table, StimulusSpec& spec) {
  // Outside a fit, `pinned = false` makes a sphere a smooth source, which has a gradient by its
  // place and time; there is no figure for that gain. It is off so that a sphere paces just the
  // cells that it covers. Turn it on to repeat a fit's beat. See journal/fitted-sources.md, and
  // read_pinned() for a fit.
  const Entry pinned = table["pinned"];
  spec.reported = static_cast<bool>(table["first_center"]);
  if (spec.reported) spec.pulse = reported_pulse(table["pulse"]);
  if (const Entry speed = table["speed"]) {
    if (pinned && pinned.boolean() && !spec.reported)
      bad_input("{} is for a stimulus that is not pinned", speed.key());
    spec.speed = speed.between(slowest_front, fastest_front);
  }
  // One of a result's `sources` stays a source even if it is pinned, and is then held in its place.
  spec.held = spec.reported && pinned && pinned.boolean();
  spec.follows_fit_pinned = spec.reported || (spec.speed && !pinned);
  spec.pinned_given = pinned || spec.speed || spec.reported;
  spec.pinned = !spec.reported && (pinned ? pinned.boolean() : !spec.speed);
  if (spec.pinned || spec.stimulus.shape == model::Stimulus::Shape::sphere) return;
  bad_input("{} is a box or a region, and so always pinned: only a sphere can move", table.key());
}

/// A job that is no fit can only take the sites which the fit that it continues has found.
void read_sites(const Entry& sites, const JobFile& job, bool continues, BeatSpec& beat) {
  const bool can_find = job.kind == JobKind::fit
                            ? beat.observed || beat.electrodes || beat.has_recorded_signals()
                            : continues;
  if (sites && sites.is_text() && sites.text() != "find") sites.reject("a number or \"find\"");
  if (sites && !sites.is_text()) {
    const auto given = static_cast<int>(beat.stimuli.size());
    beat.sites = sites.whole(std::max(given, 1), static_cast<int>(limits::sources));
  }
  // A function of a fit's misfit puts its argument beside the sites that the fit has found.
  if (!beat.states.initial.empty() && (!sites || job.purpose != Purpose::misfit)) {
    if (sites) bad_input("{}: a beat with an initial state finds no site", sites.key());
    return;
  }
  if (sites && !can_find) bad_input("{} needs a fit to recorded times or signals", sites.key());
  beat.finds_sites = can_find && (sites || beat.stimuli.empty());
  if (job.kind == JobKind::fit && job.purpose != Purpose::misfit && sites &&
      beat.has_only_signals() && !beat.stimuli.empty()) {
    bad_input(
        "{}: signals show all of a beat's sites or none, so leave out its stimuli or this key",
        sites.key());
  }
}

/// Only a fit moves sites, so any other job has no use for it.
void read_site_region(const Entry& region, const JobFile& job, BeatSpec& beat) {
  if (!region) return;
  beat.site_region = region.array_name();
  if (job.kind == JobKind::fit && !beat.has_only_signals())
    bad_input("{} is for a beat that has observed_signals and no recorded times", region.key());
}

StimulusSpec read_stimulus(const Entry& entry, bool traced) {
  Names keys{"center", "radius", "lo", "hi", "region", "start", "duration", "amplitude"};
  if (traced) keys.insert(keys.end(), {"frequency", "wavelet", "wavelet_interval"});
  if (!traced) keys.insert(keys.end(), {"pinned", "speed"});
  // A result's `sources` also say where they came from, and which pulse they have.
  if (!traced && entry.peek("first_center"))
    keys.insert(keys.end(), {"stimulus", "first_center", "found", "entrance", "gradient", "pulse"});
  const Section table = entry.section(keys);
  StimulusSpec spec{.key = table.key()};
  read_shape(table, spec);
  if (table["start"]) spec.start = table["start"].number();
  read_course(table, spec);
  spec.stimulus.amplitude = table["amplitude"].number();
  if (!traced) read_freedom(table, spec);
  return spec;
}

void read_offset(const Entry& offset, BeatSpec& beat) {
  beat.offset_given = true;
  beat.fit_offset = offset.is_text();
  if (beat.fit_offset && offset.text() != "fit") offset.reject("a number or \"fit\"");
  if (!beat.fit_offset) beat.offset = offset.number();
  if (!beat.fit_offset && beat.offset == 0) return;
  if (beat.gives(RepolarisationSpec::Given::times)) return;
  if (beat.gives(RepolarisationSpec::Given::durations) && !beat.has_clock())
    bad_input("{} shifts recorded times, and durations have no offset", offset.key());
  if (beat.cotangent) bad_input("{} has no meaning beside a cotangent", offset.key());
  if ((beat.observed_traces || beat.signals) && !beat.observed && !beat.electrodes) {
    bad_input("{} shifts activation times, and not {}; move the stimuli's start instead",
              offset.key(), beat.observed_traces ? "traces" : "signals");
  }
}

void read_times(const Section& table, BeatSpec& beat) {
  if (table["observed"]) beat.observed = table["observed"].field();
  if (table["electrodes"]) beat.electrodes = table["electrodes"].array_name();
  if (table["cotangent"]) beat.cotangent = table["cotangent"].field();
  if (table["weights"]) beat.weights = table["weights"].field();
  const int given = int{beat.observed.has_value()} + int{beat.electrodes.has_value()} +
                    int{beat.cotangent.has_value()};
  if (given > 1) bad_input("{} takes only one of observed, electrodes and cotangent", table.key());
  if (beat.weights && !beat.observed && !beat.has_recorded_repolarisation())
    bad_input("{} needs an observed map", beat.weights->key);
  if (table["offset"]) read_offset(table["offset"], beat);
  if (const Entry reach = table["electrode_reach"]) {
    beat.electrode_reach = reach.between(0, longest_reach);
  }
}

/// A stencil model yields nothing else, so its traces go by the plain keys.
void read_traces(const Section& table, BeatSpec& beat) {
  const Entry observed = table[beat.timed ? "observed_traces" : "observed"];
  const Entry cotangent = table[beat.timed ? "trace_cotangent" : "cotangent"];
  if (observed && cotangent)
    bad_input("give only one of {} and {}", observed.key(), cotangent.key());
  if (observed) beat.observed_traces = observed.field();
  if (cotangent) beat.trace_cotangent = cotangent.field();
  if (const Entry weight = table["trace_weight"]) {
    if (!observed) bad_input("{} needs {}", weight.key(), observed.key());
    beat.trace_weight = weight.positive();
  }
  if (!beat.timed || observed || cotangent || table["receivers"]) {
    beat.receivers = read_positions(table["receivers"], limits::receivers_per_beat);
  }
}

void require_recording(const Section& table, JobKind kind, const BeatSpec& beat) {
  std::optional<FieldSpec> cotangent = beat.cotangent ? beat.cotangent : beat.trace_cotangent;
  if (beat.signals && !beat.has_recorded_signals()) cotangent = beat.signals;
  if (beat.gives(RepolarisationSpec::Given::cotangent))
    cotangent = beat.repolarisation.value().field;
  if (!beat.states.cotangents.empty()) cotangent = beat.states.cotangents.begin()->second;
  if (cotangent && kind == JobKind::fit) {
    bad_input("{}: a fit needs a recording instead", cotangent->key);
  }
  const bool recorded = beat.observed || beat.electrodes || beat.observed_traces ||
                        beat.has_recorded_signals() || beat.has_recorded_repolarisation();
  if (!recorded && !cotangent && kind != JobKind::forward) {
    bad_input("{} is missing: only a forward job can do without a recording",
              table["observed"].key());
  }
}

BeatSpec read_beat(const Entry& entry, JobFile& job, bool continues, bool traced) {
  Names keys{"observed", "cotangent", "receivers", "gain", "stimulus"};
  if (!traced) {
    keys.insert(keys.end(), {"electrodes", "weights", "offset", "electrode_reach",
                             "observed_traces", "trace_cotangent", "trace_weight", "sites",
                             "observed_signals", "signal_cotangent", "signal_gain", "signal_offset",
                             "signal_weight", "signal_smoothing", "signal_filter", "site_region"});
    std::ranges::move(keys_of_further_outputs(), std::back_inserter(keys));
  }
  const Section table = entry.section(keys);
  BeatSpec beat{.key = table.key(), .timed = !traced};
  for (const Entry& stimulus : table["stimulus"].list(limits::stimuli_per_beat)) {
    beat.stimuli.push_back(read_stimulus(stimulus, traced));
  }
  read_traces(table, beat);
  if (table["gain"] && !beat.observed_traces)
    bad_input("{} needs recorded traces", table["gain"].key());
  if (beat.observed_traces) std::tie(beat.gain, beat.fit_gain) = read_gain(table["gain"], job.kind);
  read_beat_signals(table, job, beat);
  if (beat.timed) read_further_outputs(table, job, beat);
  if (beat.timed) read_times(table, beat);
  if (beat.timed) read_sites(table["sites"], job, continues, beat);
  if (beat.timed) read_site_region(table["site_region"], job, beat);
  if (beat.stimuli.empty() && !beat.finds_sites && beat.states.initial.empty())
    bad_input("{} has no [[beat.stimulus]]", table.key());
  require_recording(table, job.kind, beat);
  return beat;
}

}  // namespace

model::Pulse reported_pulse(const Entry& pulse) {
  if (!pulse) return model::Pulse::leaking;
  pulse.choice({"contained"});
  return model::Pulse::contained;
}

PositionsSpec read_positions(const Entry& entry, std::size_t most) {
  if (entry.is_text()) return entry.array_name();
  std::vector<Point> positions;
  for (const Entry& one : entry.list(most)) positions.push_back(one.point());
  if (positions.empty()) entry.reject("a list of positions, or the name of an array of them");
  return positions;
}

// Nobody knows a source's amplitude or a recorder's scale exactly, so a fit fits their product.
std::pair<double, bool> read_gain(const Entry& gain, JobKind kind) {
  if (!gain) return {1, kind == JobKind::fit};
  if (gain.is_text() ? gain.text() != "fit" : gain.number() == 0)
    gain.reject("a number other than 0, or \"fit\"");
  return {gain.is_text() ? 1 : gain.number(), gain.is_text()};
}

void read_beats(const Section& root, JobFile& job) {
  const bool traced = model::find_equation(job.model)->info().readout == model::ReadoutKind::traces;
  const bool continues = static_cast<bool>(root["fit"].peek("continue_from"));
  for (const Entry& beat : root["beat"].list(limits::beats)) {
    job.beats.push_back(read_beat(beat, job, continues, traced));
  }
  if (job.beats.empty()) bad_input("a job needs at least one [[beat]]");
}

}  // namespace adhex::formats
