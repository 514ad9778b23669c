// What is computed: everything that a result's bits depend on, apart from the input arrays.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "band/tiles.hpp"
#include "base/shared_list.hpp"
#include "model/leads.hpp"
#include "model/observables/filter.hpp"

namespace adhex::model {

/// A number that the equation reads: "sigma_l", "fibre_x", "tau_in", "chi", "threshold", ...
struct Parameter {
  std::string name;
  /// Its value in every cell. Without one it is a field: the input of the same name.
  std::optional<double> uniform;
  /// Whether the gradient with respect to each cell's value is wanted, as gradient_name(name).
  bool differentiate = false;
  ADHEX_FIELDS(name, uniform, differentiate)
};

/// A Ricker wavelet. It peaks after `delay` periods, and begins and ends at 1e-8 of that peak.
struct Ricker {
  static constexpr double delay = 1.5;
  double frequency = 0;  ///< 1/ms
  double start = 0;      ///< ms
  double dt = 0;
  ADHEX_FIELDS(frequency, start, dt)

  double periods_at(int step) const { return (step * dt - start) * frequency; }
  double at(int step) const;
};

/// The sphere from which a fit first had a front enter. It leaves out the points that this paces.
struct Entrance {
  Point center{};
  double radius = 0;
  Point site{};  ///< The given or found centre, whose place it takes.
  ADHEX_FIELDS(center, radius, site)
};

/// How a source's amplitude rises and falls.
enum class Pulse : std::uint8_t {
  /// It rises about its start, and falls about its end. Jobs that were settled before numerics 6
  /// keep this pulse, and so do the jobs that continue them, since it is part of their objective.
  leaking,
  /// It gives no charge before its start, so a run can be cut there.
  contained,
};

/// What makes a sphere a source: see sources.hpp.
struct Smooth {
  double start = 0;  ///< ms
  double duration = 0;
  double speed = 0;  ///< mm/ms, of its front outside the window.
  double edge = 0;   ///< mm. The weight falls over twice this.
  Point lo{};        ///< The window. It has no end along an axis by which no front enters.
  Point hi{};
  bool found = false;          ///< Whether its place came from the recording.
  std::optional<Point> given;  ///< The job file's centre, if a fit starts from another.
  std::optional<Entrance> entrance;
  Pulse pulse = Pulse::leaking;
  ADHEX_FIELDS(start, duration, speed, edge, lo, hi, found, given, entrance, pulse)
  std::uint32_t unwritten_fields() const {
    if (pulse != Pulse::leaking) return 0;
    return entrance ? 1 : given ? 2 : 3;
  }
};

struct Stimulus {
  enum class Shape : std::uint8_t { sphere, box, region };
  Shape shape = Shape::sphere;
  Point center{};
  double radius = 0;
  Point lo{};
  Point hi{};
  std::string region;  ///< The input that is not zero at the covered cells.
  int first_step = 0;  ///< On while first_step <= n < end_step.
  int end_step = 0;
  double amplitude = 0;
  /// If not empty, a factor for each step that it is on. Only stencil models take one.
  SharedList<double> wavelet;
  std::optional<Ricker> ricker;  ///< In place of `wavelet`.
  std::optional<Smooth> smooth;  ///< Only cardiac models take one.
  ADHEX_FIELDS(shape, center, radius, lo, hi, region, first_step, end_step, amplitude, wavelet,
               ricker, smooth)
  std::uint32_t unwritten_fields() const { return smooth ? 0 : ricker ? 1 : 2; }

  double amplitude_at(int step) const {
    if (step < first_step || step >= end_step) return 0;
    if (ricker) return amplitude * ricker->at(step);
    return wavelet.empty() ? amplitude : amplitude * wavelet[step - first_step];
  }

  /// A box around the unwrapped cells of `among` that a sphere or a box covers, or that have any
  /// weight in a source.
  Box bounds(const Grid& grid, const Box& among) const;

  /// Whether a sphere or a box covers a cell at `position`. For a source, half its weight counts.
  bool covers(const Point& position) const;
};

enum class Observation : std::uint8_t {
  none,
  map,         ///< observed_name(beat) is a time for each cell, NaN where none was recorded.
  electrodes,  ///< observed_name(beat) holds each block's Electrodes, as they lie in memory.
  cotangent,   ///< The loss is the sum of observed_name(beat) times the readout.
  traces,      ///< Waveforms: each receiver's or lead's value at each time, or NaN.
};

/// What a beat says of one term of its loss.
struct Term {
  enum class Offset : std::uint8_t {
    given,
    fitted,   ///< It is the one with the least misfit.
    doubted,  ///< As `given`, but a fit also searches with it fitted, and keeps the better.
  };
  Observation observation = Observation::none;
  double weight = 1;
  double gain = 1;        ///< The recorded values over the simulated ones.
  bool fit_gain = false;  ///< If so, the gain is the one with the least misfit.
  /// ms. Set if waveforms may be smoothed before they are compared, even if only by a fit.
  std::optional<double> smoothing;
  double offset = 0;  ///< ms. Of signals: the recording's time at the run's start.
  Offset offset_rule = Offset::given;
  /// The rows that are held out, in order, unless they are those that is_row_held_out() draws.
  std::optional<std::vector<int>> held_out;
  Filter filter;  ///< Of signals: the recorder's.
  OpenFilter open_filter;
  /// Those with a further gain, which is fitted: see observables/lead_groups.hpp.
  std::vector<int> chest_leads;
  ADHEX_FIELDS(observation, weight, gain, fit_gain, smoothing, offset, offset_rule, held_out,
               filter, open_filter, chest_leads)
  std::uint32_t unwritten_fields() const {  ///< As for a Beat.
    if (!chest_leads.empty()) return 0;
    if (filter != Filter() || open_filter.any()) return 1;
    return held_out || offset != 0 || offset_rule != Offset::given ? 3 : 6;
  }

  bool has_chest_gain(std::size_t lead) const {
    return std::ranges::count(chest_leads, static_cast<int>(lead)) > 0;
  }
  /// Multiplies the chest leads among the rows of so many `columns`, which begin with that of the
  /// lead `first`. It is its own transpose.
  void raise_chest_leads(std::span<double> rows, std::size_t columns, double gain,
                         std::size_t first = 0) const {
    for (; !rows.empty(); rows = rows.subspan(columns)) {
      if (!has_chest_gain(first++)) continue;
      for (double& value : rows.first(columns)) value *= gain;
    }
  }
};

/// An electrode belongs to the block that owns its element's lowest corner.
struct Electrode {
  Index element;
  std::int32_t number;  ///< Its place in the user's list.
  Point fraction;       ///< Its place inside the element, each in [0, 1].
  double observed;
  double weight;
};

/// A map's pixel as one electrode. Only the corners that have a share in it need be simulated, and
/// the lowest always has one.
struct Centre {
  Electrode electrode;
  std::uint64_t pixel;  ///< As in pixels_name().

  /// Whether the map has no time at that corner, by a bit of the electrode's number. Such a corner
  /// has its share only if a front reaches it, even without Recording::skips_dead_cells.
  bool is_blank(std::size_t corner) const { return (electrode.number >> corner & 1) != 0; }
};

/// A place whose value is read at each step. It belongs to a block as an Electrode does.
struct Receiver {
  Index element{};
  Point fraction{};
  ADHEX_FIELDS(element, fraction)
  bool operator==(const Receiver&) const = default;
};

/// How a fit takes a beat's recorded points: its electrodes, or its map's pixels.
struct Recording {
  std::uint64_t points = 0;
  bool pixelated = false;  ///< Whether a map comes with the input pixels_name(beat).
  bool screened = false;   ///< Whether wrong annotations are set aside.
  std::uint32_t held_out_seed = 0;
  double held_out_patch = 0;  ///< mm. If not 0, whole cubes of this width are held out.
  /// Whether the loss reads centres_name(beat), and the map is only shown. If not, it compares
  /// each cell with its pixel.
  bool centred = false;
  /// The offset of the points that no front reaches, if the beat's is fitted. By sharing that one,
  /// they would pull on all others. It counts from Beat::clock.
  double unreached_offset = 0;
  /// Whether a point reads only its cells that have a time, and is unreached only if none has.
  /// A fit that was stored without this and the next goes on without: its saved loss has neither.
  bool skips_dead_cells = false;
  /// Whether unreached points add only a constant. The loss then jumps where the run's end passes a
  /// point, which only the engine's own search allows for: see fit::OffsetGap.
  bool parts_unreached = false;
  ADHEX_FIELDS(points, pixelated, screened, held_out_seed, held_out_patch, centred,
               unreached_offset, skips_dead_cells, parts_unreached)
  std::uint32_t unwritten_fields() const {
    if (skips_dead_cells || parts_unreached) return 0;
    return unreached_offset != 0 ? 2 : centred ? 3 : 4;
  }
};

/// When each cell's voltage first falls through a threshold, after the cell has activated.
struct Repolarisation {
  double threshold = 0;
  Observation observation = Observation::none;
  bool of_durations = false;  ///< Whether the recorded times count from each cell's activation.
  bool weighted = false;      ///< Whether a map comes with weights.
  double weight = 1;          ///< What its misfit is multiplied by.
  bool is_lowered = false;    ///< Whether that is 0.5.0's default of 0.1, which implies no noise.
  ADHEX_FIELDS(threshold, observation, of_durations, weighted, weight, is_lowered)
  std::uint32_t unwritten_fields() const { return is_lowered ? 0 : 1; }
};

/// The states at the two ends of a beat, by their names. Each list is in the model's order.
struct EndStates {
  std::vector<std::string> initial;         ///< Those that start from an input.
  std::vector<std::string> differentiated;  ///< Those of them whose gradient is wanted.
  std::vector<std::string> written;         ///< After the last step: all, or none.
  std::vector<std::string> weighed;         ///< Those of them that have a cotangent.
  ADHEX_FIELDS(initial, differentiated, written, weighed)
};

struct Beat {
  std::vector<Stimulus> stimuli;
  Observation observation = Observation::none;
  bool weighted = false;  ///< Whether a map comes with the input weights_name(beat).
  double offset = 0;
  bool fit_offset = false;
  /// The share of the observations that the loss leaves out: see is_held_out().
  double held_out = 0;
  SharedList<Receiver> receivers;
  /// Set if the beat has receivers beside its activation times, which `observation` is then about.
  std::optional<Observation> trace_observation;
  double trace_weight = 1;  ///< What the traces' misfit is multiplied by.
  double gain = 1;          ///< The recorded traces over the simulated ones.
  bool fit_gain = false;    ///< If so, the gain is the one with the least misfit.
  std::optional<Recording> recording;
  /// ms. The loss takes it off the recorded times, and its offsets count from it. Beside a time
  /// stamp, a simulated time would lose most of its digits.
  double clock = 0;
  std::optional<Term> signals;  ///< Set in all beats of a problem that has Signals.
  /// Only cardiac models take these three. Their arrays are named in observables/names.hpp.
  std::optional<Repolarisation> repolarisation;
  std::optional<EndStates> states;
  std::vector<int> frames;  ///< The steps before which the voltage is written, in order.
  ADHEX_FIELDS(stimuli, observation, weighted, offset, fit_offset, held_out, receivers,
               trace_observation, trace_weight, gain, fit_gain, recording, clock, signals,
               repolarisation, states, frames)
  /// A job that needs none of them keeps the checksum by which a stored key knows it.
  std::uint32_t unwritten_fields() const {
    if (repolarisation || states || !frames.empty()) return 0;
    if (signals) return 3;
    if (clock != 0) return 4;
    if (recording) return 5;
    if (fit_gain || gain != 1) return 6;
    return trace_observation ? 8 : 10;
  }

  bool skips_dead_cells() const { return recording && recording->skips_dead_cells; }
  bool parts_unreached() const { return recording && recording->parts_unreached; }
  /// Whether the points that no front reaches have Recording::unreached_offset.
  bool parts_offsets() const { return parts_unreached() && fit_offset; }

  bool centred() const { return recording && recording->centred; }
  /// Whether its recorded times are a list, and not a value for each cell.
  bool listed() const { return centred() || of_times() == Observation::electrodes; }

  /// Whether it yields traces, and whether it yields activation times.
  bool traced() const { return !receivers.empty(); }
  bool timed() const { return !traced() || trace_observation.has_value(); }

  bool has_recorded_signals() const {
    return signals && signals->observation == Observation::traces;
  }
  /// Whether nothing else in it shows when and where its fronts pass.
  bool has_only_signals() const {
    return has_recorded_signals() && of_times() == Observation::none &&
           of_traces() == Observation::none;
  }
  /// Whether its sites are one of the many sets that explain its signals.
  bool has_sites_from_signals() const {
    const auto is_found = [](const Stimulus& site) { return site.smooth && site.smooth->found; };
    return has_recorded_signals() && of_times() == Observation::none &&
           std::ranges::any_of(stimuli, is_found);
  }
  /// Whether it yields anything as time goes on, which means something where no front travels.
  bool has_waveforms() const { return traced() || signals; }

  Observation of_times() const { return timed() ? observation : Observation::none; }
  Observation of_repolarisation() const {
    return repolarisation ? repolarisation->observation : Observation::none;
  }
  bool has_recorded_repolarisation() const {
    return of_repolarisation() == Observation::map ||
           of_repolarisation() == Observation::electrodes;
  }
  bool has_recorded_durations() const { return repolarisation && repolarisation->of_durations; }
  /// Whether it has recorded repolarisation times, to which the offset and the clock apply too.
  bool shifts_repolarisation() const {
    return has_recorded_repolarisation() && !has_recorded_durations();
  }
  /// Whether nothing but those times sets its offset.
  bool has_loose_clock() const {
    return fit_offset && shifts_repolarisation() && of_times() == Observation::none;
  }
  bool fixes_durations() const { return has_recorded_repolarisation() && !has_loose_clock(); }
  Observation of_traces() const {
    return traced() ? trace_observation.value_or(observation) : Observation::none;
  }
};

/// A block that has simulated cells.
struct BlockInfo {
  BlockId id = 0;
  std::uint64_t cells = 0;   ///< Cells::owned_count()
  std::uint64_t padded = 0;  ///< Cells::padded_count()
  std::uint64_t stored = 0;  ///< Equation::stored_cells()
  ADHEX_FIELDS(id, cells, padded, stored)
};

/// For each beat's receivers and each stimulus's wavelet, the place of the first that equals it.
struct Repeats {
  static constexpr std::size_t most_bytes = std::size_t{1} << 27;  ///< Of either kind, unfolded.
  std::vector<std::uint32_t> receivers;
  std::vector<std::uint32_t> wavelets;
  ADHEX_FIELDS(receivers, wavelets)
};

/// Where an element's stiffness is integrated: at its eight Gauss points, which is exact, or at its
/// corners, as its mass is.
enum class Quadrature : std::uint8_t { gauss, nodal };

/// Of a coordinate that runs from -1 to 1 across an element.
constexpr double mean_square(Quadrature quadrature) {
  return quadrature == Quadrature::gauss ? 1.0 / 3 : 1;
}

/// Of a job that sleeps: see Problem::tolerance.
inline constexpr double least_tolerance = 1e-12;
inline constexpr double most_tolerance = 1e-4;

struct Problem {
  Grid grid;
  Index block_counts{1, 1, 1};
  int round_steps = 1;  ///< k: the steps between two ghost fills.
  double dt = 0;
  int steps = 0;
  std::string model;
  std::string model_version;          ///< EquationInfo::version
  std::vector<Parameter> parameters;  ///< All of the equation's, in its order.
  std::vector<Beat> beats;
  /// Sorted by id. Lists "for each block" everywhere follow this list.
  std::vector<BlockInfo> blocks;
  std::optional<Repeats> repeats;  ///< Set only between folded() and unfold().
  /// Whether only the tiles near a front are computed: see band/mask.hpp. Blocks are then cut on
  /// the tiles, k divides a period, and no axis is periodic.
  bool sleeps = false;
  /// Whether an earlier release settled it. BlockInfo::stored is then by that release's layout, and
  /// serves only to plan memory.
  bool upgraded = false;
  /// Whether a stencil model computes even the cells outside its cones: see stencil/cones.hpp.
  bool dense = false;
  Quadrature quadrature = Quadrature::gauss;  ///< Of a cardiac model.
  bool tapes_gates = false;  ///< Nothing reads it. Stored jobs have it in this place.
  std::optional<Signals> signals;
  /// Whether tiles would sleep, but for `time.dense`. The blocks and k are then as if they did.
  /// Those order a gradient's sums, so it has the bits of the sleeping job's dense rerun.
  bool kept_awake = false;
  /// How far a job that sleeps may be from its dense run.
  double tolerance = least_tolerance;
  /// If it is `upgraded`: the numerics of the release that settled it. Upgrades to numerics 5 or
  /// earlier left this at 0.
  std::uint32_t settled_numerics = 0;
  ADHEX_FIELDS(grid, block_counts, round_steps, dt, steps, model, model_version, parameters, beats,
               blocks, repeats, sleeps, upgraded, dense, quadrature, tapes_gates, signals,
               kept_awake, tolerance, settled_numerics)
  std::uint32_t unwritten_fields() const {
    if (settled_numerics != 0) return 0;
    if (tolerance != least_tolerance) return 1;
    if (kept_awake) return 2;
    if (signals) return 3;
    if (tapes_gates) return 4;
    if (quadrature != Quadrature::gauss) return 5;
    if (dense) return 6;
    return upgraded ? 7 : sleeps ? 8 : repeats ? 9 : 10;
  }

  /// Whether tiles sleep by a far looser rule, which moves the times a little. Only a fit's coarse
  /// grid does, so it is never written.
  bool rough = false;

  /// For the codec. A problem with many receivers or long wavelets is written with each distinct
  /// list only once, and is read with that list shared. Nothing for any other.
  std::optional<Problem> folded() const;
  void unfold();

  Partition partition() const {
    return {grid, block_counts, sleeps || kept_awake ? band::tile_side : 1};
  }
  /// Of all beats.
  std::size_t frame_count() const;
  int rounds() const { return (steps + round_steps - 1) / round_steps; }
};

// Every input but the mask and the electrodes is an owned vector of doubles for each block, and so
// is every output; for tables see table_of(). Without the input "mask" (see Cells), all is
// tissue.
inline const char* const mask_name = "mask";
inline std::string observed_name(int beat) { return "observed_" + std::to_string(beat); }
inline std::string weights_name(int beat) { return "weights_" + std::to_string(beat); }
/// For each cell, the global index of the cell at the centre of the map's pixel that it lies in.
inline std::string pixels_name(int beat) { return "pixels_" + std::to_string(beat); }
/// Each block's Centres, as they lie in memory.
inline std::string centres_name(int beat) { return "centres_" + std::to_string(beat); }
/// The input whose times the loss reads.
inline std::string recorded_name(const Beat& beat, int number) {
  return beat.centred() ? centres_name(number) : observed_name(number);
}
inline std::string activation_name(int beat) { return "activation_" + std::to_string(beat); }
inline std::string traces_name(int beat) { return "traces_" + std::to_string(beat); }
inline std::string observed_traces_name(const Beat& beat, int number) {
  return beat.timed() ? "observed_" + traces_name(number) : observed_name(number);
}
inline std::string gradient_name(const std::string& parameter) { return "grad_" + parameter; }

/// Whether the observation at `place` (a map's global cell, or an electrode's number) is held out.
bool is_held_out(const Beat& beat, std::uint64_t place);
/// It is, if this lies below Beat::held_out.
double held_out_draw(const Beat& beat, std::uint64_t place);
/// The same for one of a beat's traces or leads. If all would be, none is. The `term` may have
/// chosen others.
bool is_row_held_out(const Beat& beat, std::uint64_t row, std::uint64_t rows,
                     const Term& term = {});
/// The same for an electrode, and for the pixel at a global cell. Either may go with its patch.
bool is_held_out(const Beat& beat, const Grid& grid, const Electrode& electrode);
bool is_held_out(const Beat& beat, const Grid& grid, std::uint64_t pixel);

/// In mm.
Point position_of(const Grid& grid, const Electrode& electrode);

}  // namespace adhex::model
