// A job as its user wrote it. Reading one checks its keys and numbers, and opens no array: that is
// for prepare().
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "formats/array.hpp"
#include "formats/memo.hpp"
#include "protocol/job.hpp"

namespace adhex::formats {

/// Where a job's arrays are found. A name is looked up in `memory` first, then in `folder`.
struct Arrays {
  std::filesystem::path folder;
  std::map<std::string, ArrayPtr> memory;
  /// The grids of arrays that adhex made, which are read as images whatever their format.
  std::map<std::string, Grid> grids;
  /// What a settled job's arrays must still hash to.
  std::map<std::string, std::string> hashes;
  /// For each file that is no array, the hash of what the job takes from it.
  std::map<std::string, Hash> excerpts;
  std::shared_ptr<Memo> memo;  ///< Null unless the job is one of several evaluations.
  std::shared_ptr<FileWatch> own_watch = std::make_shared<FileWatch>();

  /// Of the files that have been opened.
  FileWatch& watch() const { return memo ? memo->files() : *own_watch; }

  /// For what is read from this array. Arrays in memory differ from one evaluation to the next.
  Memo* memo_for(const std::string& name) const {
    return memory.contains(name) ? nullptr : memo.get();
  }
};

struct PairedTuning;

/// A number, or the name of an array.
struct FieldSpec {
  std::string key;  ///< For messages: "tissue.sigma_l".
  std::variant<double, std::string> value;
  bool is_velocity = false;  ///< Whether it stands for a conductivity, and was given in m/s.
  /// Once such a one has been tuned. A number is then in S/m, and an array is read through this.
  std::shared_ptr<const SpeedCurve> tuning;
  /// Set if that curve holds only for typical cells, since the front feels both conductivities.
  /// Also for fitted conductivities that must keep their velocities.
  std::shared_ptr<const PairedTuning> pair;

  const double* number() const { return std::get_if<double>(&value); }
  const std::string* array() const { return std::get_if<std::string>(&value); }
};

/// Along the fibres, then across them.
struct PairedTuning {
  std::array<FieldSpec, 2> fields;
  std::array<SpeedTable, 2> tables;
  /// For conductivities that were fitted at another step or with other elements: which of them
  /// keep their velocities, and that fit's tables.
  std::array<bool, 2> keeps_velocity{};
  std::array<SpeedTable, 2> of_fit;
};

/// How far a fit may move a source: see setup/sites/fence.hpp.
struct Fence {
  Point lo{-INFINITY, -INFINITY, -INFINITY};
  Point hi{INFINITY, INFINITY, INFINITY};
  bool may_grow = true;
  std::optional<fit::Slant> slant;
  int slanting_axis = 0;

  /// Within `lo` and `hi`.
  Point nearest_to(Point place) const {
    for (int axis = 0; axis < 3; ++axis) place[axis] = std::clamp(place[axis], lo[axis], hi[axis]);
    return place;
  }
};

struct StimulusSpec {
  std::string key;
  model::Stimulus stimulus;  ///< Without its steps, which depend on dt.
  std::optional<FieldSpec> region;
  double start = 0;
  double duration = 0;
  std::optional<double> frequency;         ///< The peak of a Ricker wavelet, in 1/ms.
  std::optional<FieldSpec> wavelet;        ///< Factors, at `wavelet_interval` from `start` on.
  std::optional<double> wavelet_interval;  ///< By default, dt.
  bool pinned = true;                      ///< If not, it is a source: see model/sources.hpp.
  bool pinned_given = false;
  bool follows_fit_pinned =
      false;  ///< Whether it is a source that `fit.pinned` holds in its place.
  bool unpinned_by_default = false;  ///< If so, it is pinned where too little was recorded.
  bool held = false;            ///< Whether it is a source that stays where an earlier fit left it.
  std::optional<double> speed;  ///< mm/ms, of a source's front outside the grid.
  bool found = false;           ///< Whether its place came from the recording.
  bool reported = false;        ///< Whether it is one of a result's `sources`.
  model::Pulse pulse = model::Pulse::contained;  ///< Of a source.
  Fence fence;
};

/// Nothing, positions, or the name of an array of them.
using PositionsSpec = std::variant<std::monostate, std::vector<Point>, FieldSpec>;

struct LeadSpec {
  std::string key;
  std::string name;
  std::vector<std::pair<std::string, double>> weights;  ///< By the electrodes' names.
};

struct SignalsSpec {
  PositionsSpec positions;
  std::vector<FieldSpec> lead_fields;
  std::optional<std::vector<std::string>> names;
  std::vector<LeadSpec> leads;  ///< If empty, each electrode is one.
  model::Signals numbers;       ///< Only its radius, its bath and its scale.
};

struct RepolarisationSpec {
  enum class Given : std::uint8_t { nothing, times, durations, cotangent };
  Given given = Given::nothing;
  std::optional<FieldSpec> field;  ///< A map, or electrodes.
  std::optional<double> weight;

  bool is_recorded() const { return given == Given::times || given == Given::durations; }
};

/// Its fields go by their states' names.
struct EndStatesSpec {
  std::map<std::string, FieldSpec> initial;
  bool follows_velocities = false;  ///< Whether all those are the last of a run in m/s.
  bool writes_final = false;
  std::map<std::string, FieldSpec> cotangents;
};

/// In ms. At most one of the two is given.
struct SnapshotsSpec {
  Values times;
  std::optional<double> interval;

  bool any() const { return interval || !times.empty(); }
};

struct BeatSpec {
  std::string key;
  std::vector<StimulusSpec> stimuli;
  /// If any of those has been moved out of the grid, all as they were before.
  std::vector<StimulusSpec> inside;
  bool finds_sites = false;              ///< Whether more are to be found in the recording.
  std::optional<std::size_t> sites;      ///< How many there are in all, if the user knows.
  std::optional<FieldSpec> site_region;  ///< Where they may lie.
  std::optional<FieldSpec> observed;     ///< A map, or electrodes.
  std::optional<FieldSpec> electrodes;   ///< Electrodes, where `observed` could be read either way.
  std::optional<FieldSpec> weights;
  std::optional<FieldSpec> cotangent;
  PositionsSpec receivers;
  bool timed = true;  ///< Whether it yields activation times.
  std::optional<FieldSpec> observed_traces;
  std::optional<FieldSpec> trace_cotangent;
  double trace_weight = 1;
  double gain = 1;
  bool fit_gain = false;
  std::optional<FieldSpec> signals;  ///< Their recording or their cotangent, as the term says.
  model::Term signal_term;
  bool signal_gain_given = false;
  bool has_chest_gain = false;  ///< Whether its chest leads have a further one.
  bool signal_offset_given = false;
  bool signal_filter_given = false;
  double offset = 0;
  bool fit_offset = false;
  bool offset_given = false;
  bool offset_taken = false;   ///< Whether it is the one that an earlier fit found.
  double electrode_reach = 5;  ///< mm: how far an electrode or a receiver may be moved.
  std::optional<RepolarisationSpec> repolarisation;
  EndStatesSpec states;
  SnapshotsSpec snapshots;

  bool gives(RepolarisationSpec::Given what) const {
    return repolarisation && repolarisation->given == what;
  }
  bool has_recorded_repolarisation() const {
    return repolarisation && repolarisation->is_recorded();
  }
  /// Whether it has any recording that the offset applies to.
  bool has_clock() const {
    return observed || electrodes || gives(RepolarisationSpec::Given::times);
  }
  bool has_recorded_signals() const {
    return signal_term.observation == model::Observation::traces;
  }
  /// Whether no recorded activation times stand beside them.
  bool has_only_signals() const { return has_recorded_signals() && !observed && !electrodes; }
};

struct GridSpec {
  std::optional<Index> shape;
  std::optional<Point> spacing;
  std::optional<Point> origin;
  std::optional<Index> blocks;
  std::array<bool, 3> periodic{};
  std::optional<model::Quadrature> quadrature;
  std::optional<FieldSpec> mask;
  /// Images that the job was derived with, under the keys that they had. They may place the grid.
  std::vector<FieldSpec> replaced;
};

/// The step that a fit has, on a grid of this spacing.
struct FitStep {
  double dt = 0;
  std::optional<Point> spacing;  ///< If not known, it is the job's own.
};

/// Two of dt, steps and duration, or duration alone.
struct TimeSpec {
  std::optional<double> dt;
  std::optional<int> steps;
  std::optional<double> duration;
  std::optional<int> round_steps;
  std::optional<double> trace_interval;  ///< Between a recorded trace's values. By default, dt.
  double tolerance = model::least_tolerance;
  bool dense = false;  ///< Whether every cell is computed at every step.
  /// Off only to match a stored job that an earlier release cut without regard to tiles.
  bool cuts_on_tiles = true;
  /// A job that is no fit and leaves its step open takes this one, if it is stable.
  std::optional<FitStep> of_fit;
};

/// The numbers of a beat and of one of its stimuli.
using SourcePlace = std::pair<std::size_t, std::size_t>;

/// A source of the result that a job continues from.
struct EarlierSource {
  Values numbers;  ///< As model::SourceNumbers, perhaps without the speed.
  Point first_center{};
  std::optional<model::Entrance> entrance;  ///< If its front was fitted as one that enters.
  bool found = false;
  double amplitude = 0;
  double duration = 0;
  model::Pulse pulse{};
  bool pinned = false;          ///< Whether a found one must stay.
  bool same_recording = false;  ///< Whether it was found in the recording that its beat now has.

  Point center() const { return {numbers[0], numbers[1], numbers[2]}; }
};

/// What a forward job takes for its intervals, from the fit that it continues.
struct TakenSamples {
  fit::Samples of_fit;
  std::map<std::string, FieldSpec> arrays;
  std::map<SourcePlace, EarlierSource> sources;  ///< All of that fit's, which each sample moves.
};

struct FitSpec {
  bool bounds_step = false;      ///< Whether the job is no fit, and takes its step from the bounds.
  bool is_near_signals = false;  ///< Whether its sites were found in its signals.
  /// Whether it continues a fit to signals that had reached its last stage of smoothing.
  bool goes_on_sharply = false;
  /// The first guess of each field that it fits on from that fit's. "scale" has none.
  std::map<std::string, FieldSpec> own_guesses;
  fit::Settings settings;
  /// Bounds on the targets of "scale", where it has none itself. Its own then follow from these.
  std::map<std::string, std::array<double, 2>> target_bounds;
  std::set<std::string> velocity_bounds;  ///< The conductivities whose bounds were given in m/s.
  std::map<std::string, std::array<double, 2>> bounds_in_metres;  ///< Those, once they are tuned.
  /// The earlier result's fields from which a fit of "scale" starts. See fit::continued_name.
  std::map<std::string, FieldSpec> continued;
  bool keeps_ratio = false;  ///< Whether sigma_t follows that sigma_l in the first guess's ratio.
  /// For the name of each array of an earlier result, the first guess that it replaces, if any.
  std::map<std::string, std::optional<FieldSpec>> replaced;
  std::string missing_image;  ///< A file that showed how that fit's plain arrays lie, and is gone.
  std::optional<double> earlier_step;  ///< That fit's.
  model::Quadrature earlier_quadrature = model::Quadrature::gauss;
  /// Whether velocities are converted as they were up to 0.4.0, which made that fit.
  bool tunes_as_before = false;
  /// The earlier fit's sources, by the places of this job's stimuli. Found ones come after those.
  std::map<SourcePlace, EarlierSource> continued_sources;
  std::vector<std::string> unfitted;  ///< The earlier fit's fields that it takes, and does not fit.
  std::vector<FieldSpec> held_trust;  ///< Its trust in those of them that set the speed.
  TakenSamples samples;
  std::vector<std::string> notes;  ///< On what it takes from that fit.
  /// The bounds within which those of them that are cells' parameters were fitted.
  std::map<std::string, std::array<double, 2>> earlier_bounds;
  bool quadratic = false;  ///< Whether the file names the regulariser "smoothness".
  /// The coarse grid's stride: 1 for none. Without one, the widest that pays.
  std::optional<int> stride;
  std::optional<FieldSpec> regions;
  double held_out = 0;
  model::Recording recording{.screened = true};  ///< What all beats' have in common.
};

/// The parameters that `fibres` stands for.
inline const std::vector<std::string> fibre_names{"fibre_x", "fibre_y", "fibre_z"};

/// What a job's keys are read for.
enum class Purpose : std::uint8_t {
  run,
  /// A fit becomes a gradient job whose loss is its misfit. Its beats are settled as the fit's are,
  /// it has no unknowns, and it takes only the sources from `continue_from`.
  misfit,
  /// A job of any kind becomes one of kind `verify`. A fit is tested where it would start.
  verify,
  /// A job of any kind becomes a fit of its [fit] table, which is only good for choosing the step.
  step,
};

struct JobFile {
  JobKind kind = JobKind::gradient;
  Purpose purpose = Purpose::run;
  std::string label;
  Accepted accepted;
  GridSpec grid;
  TimeSpec time;
  std::string model;
  std::map<std::string, std::string> model_versions;  ///< Those that the job was settled with.
  /// Each of the equation's parameters, but for the fibre's components if `fibres` is set.
  std::map<std::string, FieldSpec> parameters;
  std::optional<FieldSpec> fibres;  ///< An array of vectors.
  bool tuned_along = false;         ///< Whether sigma_l has been worked out from a velocity.
  /// What a function has copied from a fit into its job: fields' names, and keys of beats' offsets.
  std::set<std::string> from_fit;
  double wall_reach = 2;  ///< mm: how far a wall cell may look for a value in an image.
  std::vector<std::string> differentiate;
  std::vector<std::string> differentiated_states;  ///< In the model's order.
  FieldSpec repolarisation_threshold;              ///< A number.
  bool gives_repolarisation_threshold = false;
  std::vector<BeatSpec> beats;
  std::optional<SignalsSpec> signals;
  FitSpec fit;
  Resources resources;
  Arrays arrays;
  std::string keys;  ///< As they were written, in JSON.

  /// Whether its beats are settled as a fit's: with sites that move, and clocks that are fitted.
  bool fits() const { return kind == JobKind::fit && purpose != Purpose::verify; }
};

enum class Syntax : std::uint8_t { toml, json };

Syntax syntax_of(const std::filesystem::path& path);

class Section;
/// Gives the job all of the earlier fit that this [fit] table names.
using ContinueFrom = void (*)(const Section& table, JobFile& job);

/// Throws a bad-input Failure that names the key and the cause. See setup/read_job.hpp.
JobFile read_job_keys(std::string_view text, Syntax syntax, Arrays arrays, Purpose purpose,
                      ContinueFrom continue_from);

/// "2GiB", "500 MB" or "1048576" as bytes; nothing if it is no size.
std::optional<std::uint64_t> parse_bytes(std::string_view text);

}  // namespace adhex::formats
