// What a block can be told to do. All blocks of a team run the same ops in the same order, so their
// exchanges pair up. Arrays are passed between ops in registers: named owned vectors.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/exact_sum.hpp"
#include "base/hash.hpp"
#include "fit/cell_op.hpp"
#include "fit/field_op.hpp"
#include "fit/optimiser.hpp"
#include "fit/sample_op.hpp"
#include "fit/screen.hpp"
#include "model/band/equal_bits.hpp"
#include "model/band/kinks.hpp"
#include "model/band/width.hpp"
#include "model/observables/sums.hpp"
#include "schedule/cursor.hpp"
#include "sweep/item.hpp"
#include "sweep/receipt.hpp"
#include "sweep/team.hpp"

namespace adhex::sweep {

using Names = std::vector<std::string>;

/// Reads the mask and these inputs, or makes the Larchmont run's. A block's first op.
struct Load {
  bool masked = false;
  Names inputs;
  std::optional<std::uint64_t> larchmont_seed;
  bool as_guess = false;  ///< Whether the made conductivities are a fit's first guess.
  std::map<std::string, double> constants;  ///< Inputs with one value in every cell.
  int evaluation = 0;  ///< The last finished one, which names the exchanges until a Prepare.
  ADHEX_FIELDS(masked, inputs, larchmont_seed, as_guess, constants, evaluation)
};

/// Reads other pieces in place of these inputs, which only the losses may use.
struct Replace {
  std::map<std::string, std::vector<Hash>> inputs;  ///< As in Job.
  ADHEX_FIELDS(inputs)
};

/// Reads saved registers.
struct Recall {
  Names registers;
  ADHEX_FIELDS(registers)
};

/// Saves registers that can't be recomputed cheaply, in the background.
struct Keep {
  std::uint32_t save = 0;
  Names registers;
  /// Others, whose earlier copies are to serve, so they must not have changed. Each has the number
  /// of its save, or 0 if that was in an earlier epoch.
  std::map<std::string, std::uint32_t> reused;
  /// Whether those are written again under their old names. A sound copy takes no more room.
  bool again = false;
  ADHEX_FIELDS(save, registers, reused, again)
};

/// Fills the parameters' ghosts, and gives them to the kernel. Those in `shifted`, where the
/// sources and initial states may be too, are first moved by `shift` times their direction.
struct Prepare {
  int evaluation = 0;
  double shift = 0;
  Names shifted;
  ADHEX_FIELDS(evaluation, shift, shifted)
};

/// A beat's forward pass, or what a save has left of it. Writes its readout's registers.
struct Forward {
  int beat = 0;
  schedule::Resumption from;
  schedule::Shape shape;
  bool reversed = false;  ///< Whether a Reverse follows. If not, only the shape's segments count.
  /// The save at tick t (see saves.hpp) is number first_save + t. With 0, nothing is saved.
  std::uint32_t first_save = 0;
  Names carried;        ///< Earlier beats' registers that no save has yet.
  int saved_by = 0;     ///< The team whose beat it is.
  bool dense = false;   ///< Whether every tile stays awake, though the problem sleeps.
  int phases = 0;       ///< For BandTotals::shares.
  bool coarse = false;  ///< Whether it saves nothing, as on the coarse grid.
  bool shown = false;   ///< Whether its readouts are handed out before its Reverse.
  model::BandWidth width;
  int stops_at = 0;    ///< Unless it is 0, the pass stops at this step, with the readout so far.
  bool films = false;  ///< Whether it writes the beat's frames, and hands over their digest.
  Names reused;        ///< Earlier beats' registers that a save has, so they must not have changed.
  /// Whether a coarse pass's tape has room only if enough tiles sleep. A block that finds none goes
  /// on without its tape, and no Reverse may follow.
  bool may_outgrow = false;
  ADHEX_FIELDS(beat, from, shape, reversed, first_save, carried, saved_by, dense, phases, coarse,
               shown, width, stops_at, films, reused, may_outgrow)
};

/// Sums: each team's model::BeatSums, in turn.
struct Measure {
  model::Alignment alignment;
  ADHEX_FIELDS(alignment)
};

/// Leaves these recorded points out of the last Forward's loss.
struct SetAside {
  std::vector<std::uint64_t> points;
  ADHEX_FIELDS(points)
};

/// Hands over the screening of the last Forward's residuals.
struct Screen {
  model::Alignment alignment;
  /// If set, the screenings get only the company of strays: see fit/strays.hpp.
  std::optional<model::ByOutput<fit::Vicinity>> near;
  ADHEX_FIELDS(alignment, near)
};

/// Writes d loss / d readout into a register.
struct Pull {
  model::Alignment alignment;
  std::string into;
  model::ByOutput<double> total_weights{1, 1, 1, 1, 1};
  ADHEX_FIELDS(alignment, into, total_weights)
};

/// The last Forward's reverse pass, seeded by the register `pull`. Writes the gradient's
/// registers, or for the first team's later beats adds to them.
struct Reverse {
  std::string pull;
  /// The pull's size, by which the adjoint is rounded: see adjoint_grain.hpp. With 0 it is not.
  double scale = 0;
  /// Whether a wide adjoint is to be plain.
  bool plain = false;
  bool by_halves = false;  ///< Only if no block lacks its midpoints: see midpoints.hpp.
  std::optional<double> reach_of_kinks;  ///< With one, BandTotals get the pull's kinks.
  bool keeps_remainders = false;         ///< Of the gradients, which only a wide adjoint can.
  /// A parameter of the tissue that gets a gradient too, though it is not differentiated.
  std::optional<std::string> gauged;
  ADHEX_FIELDS(pull, scale, plain, by_halves, reach_of_kinks, keeps_remainders, gauged)
};

/// Writes a seeded direction for each differentiated parameter, uphill if there is a gradient.
struct Direct {
  ADHEX_FIELDS()
};

/// Writes the change of a beat's readout along the direction into a register.
struct Tangent {
  Forward pass;  ///< It is not reversed.
  std::string into;
  ADHEX_FIELDS(pass, into)
};

/// Sum: the exact inner product of two registers.
struct Dot {
  std::string left;
  std::string right;
  ADHEX_FIELDS(left, right)
};

struct Copy {
  std::string from;
  std::string into;
  ADHEX_FIELDS(from, into)
};

/// Sums: the squares of `left`, of `right` and of their difference. Maxima: the magnitudes of the
/// same three. A NaN counts as 0.
struct Compare {
  std::string left;
  std::string right;
  ADHEX_FIELDS(left, right)
};

/// Sums: <L x, y> and <x, L^T y> for the ghost fill L and a seeded x. With `integers`, x and y are
/// small integers; without, y = L x.
struct TestExchange {
  bool integers = false;
  ADHEX_FIELDS(integers)
};

/// Copies a register of the first team to all others. Every team must do it.
struct HandOut {
  std::string name;
  ADHEX_FIELDS(name)
};

/// Moves a register from each other team to the first, in their order. Every team must do it.
struct HandIn {
  Names names;           ///< From the second team on. An empty name stands for none.
  bool adds = false;     ///< Whether each is added to the first team's register.
  std::string wide_sum;  ///< If it is given, each is added to this one and its remainder instead.
  bool copies = false;   ///< Whether the others keep theirs.
  ADHEX_FIELDS(names, adds, wide_sum, copies)
};

/// Checks the ledger, and starts a new one.
struct Settle {
  bool counts = true;  ///< Whether it is handed over, or was only a repeat of another team's.
  ADHEX_FIELDS(counts)
};

/// Hands over the digest of these registers. Sum: how many of their values are not finite, in
/// outputs that have no gaps.
struct Seal {
  Names registers;
  ADHEX_FIELDS(registers)
};

/// Sums, for each block of a coarse grid: its cells that have a share in this block's.
struct SurveyCoarse {
  fit::Coarsening of;
  ADHEX_FIELDS(of)
};

/// Makes the blocks of a coarse grid in their hosts, with their inputs, or takes them away. A Keep
/// and a Recall reach their registers under fit::coarse_prefix, and each block saves its frame.
struct Coarsen {
  std::optional<fit::Coarsening> to;
  std::vector<model::BlockInfo> blocks;
  Hosts hosts;
  ADHEX_FIELDS(to, blocks, hosts)
};

/// Says whether the ops that follow in its list are the coarse grid's, which only hosts run.
struct OnGrid {
  bool coarse = false;
  ADHEX_FIELDS(coarse)
};

/// Interpolates a register of the coarse grid's into one of the same name.
struct Prolong {
  std::string name;
  ADHEX_FIELDS(name)
};

/// Writes the coarse grid's recording and weights for a beat. The times of its last Forward then
/// have the residuals of the job's own, as a weighted mean round each coarse cell and times
/// fit::coarse_response.
struct Anchor {
  int beat = 0;
  double offset = 0;
  double total_weight = 1;
  std::vector<std::uint64_t> set_aside;
  ADHEX_FIELDS(beat, offset, total_weight, set_aside)
};

/// Averages a register round each coarse cell, into one of the same name there.
struct Restrict {
  std::string name;
  std::string volumes;  ///< Unless it is empty, it gets how many cells each mean stands for.
  ADHEX_FIELDS(name, volumes)
};

/// Writes each cell's share of the weight of a beat's fitted points of one kind, if it has a time.
struct Weigh {
  Anchor of;
  std::string into;
  model::Output kind = model::Output::times;
  bool by_residual = false;  ///< Whether each point's is multiplied by its residual.
  ADHEX_FIELDS(of, into, kind, by_residual)
};

/// Adds to a register each cell's share of a beat's receivers whose recorded traces are fitted.
struct CountReceivers {
  int beat = 0;
  std::string into;
  std::optional<std::string> times;  ///< At which they need values. By default, of activation.
  ADHEX_FIELDS(beat, into, times)
};

/// Writes each cell's nearness to one of a beat's stimuli, as in fit/site_fronts.hpp.
struct MarkSite {
  int beat = 0;
  model::Stimulus site;
  std::string into;
  ADHEX_FIELDS(beat, site, into)
};

/// Sums a register, and the number 1, over the cells that have any such nearness.
struct SumNearSite {
  int beat = 0;
  model::Stimulus site;
  std::string name;
  bool skips_site = false;  ///< Whether the cells within the stimulus are left out.
  ADHEX_FIELDS(beat, site, name, skips_site)
};

/// Writes in each cell the value of the one that lies so many cells on along an axis, or 0 if the
/// tissue ends before that.
struct Look {
  std::string name;
  std::string into;
  int axis = 0;
  int cells = 0;  ///< Negative to look back.
  ADHEX_FIELDS(name, into, axis, cells)
};

/// Where a fit's result is put by.
inline std::string fitted_name(const std::string& name) { return "fitted." + name; }

/// Writes a recording of a beat's readout, with errors of random signs. They are the residuals of
/// its fitted_name() readout, unless there are `sizes`. That of times is for a weight of 1.
struct Rerecord {
  int beat = 0;
  std::uint64_t seed = 0;
  model::Alignment alignment;
  model::ByOutput<std::string> into;  ///< Empty for none.
  std::optional<model::ByOutput<double>> sizes;
  /// Without `sizes`: the error of a time of weight 1, unless its residual is far greater.
  model::ByOutput<double> noise;
  /// Whether those residuals stay in the recording too. It is then the true one, plus the errors
  /// and all that the readout has changed by.
  bool keeps_residuals = false;
  ADHEX_FIELDS(beat, seed, alignment, into, sizes, noise, keeps_residuals)
};

/// Has copies of registers stand in for inputs, until the next Substitute or the epoch's end.
struct Substitute {
  std::map<std::string, std::string> by;  ///< For each input's name.
  /// For as long, these stimuli have `gain` times their amplitude. Each is a beat and a number.
  std::vector<std::pair<int, int>> stimuli;
  double gain = 1;
  ADHEX_FIELDS(by, stimuli, gain)
};

/// The register with a beat's recorded repolarisation after a Sharpen.
inline std::string sharpened_name(int beat) { return "sharpened." + std::to_string(beat); }

/// Adds to a copy of each recorded repolarisation what the beat's last run has left of it.
struct Sharpen {
  int beat = 0;
  double offset = 0;
  ADHEX_FIELDS(beat, offset)
};

/// Says how all beats take their recorded repolarisation, or what stands in for it, until the next
/// of these, the next Substitute or the epoch's end.
struct UseRepolarisation {
  fit::RepolarisationUse how = fit::RepolarisationUse::as_recorded;
  ADHEX_FIELDS(how)
};

/// For a fit to the Larchmont run's planted fields: see model/larchmont.hpp.
struct Plant {
  enum class What : std::uint8_t {
    fields,     ///< Writes them.
    recording,  ///< Writes recorded_name: the last Forward's times, with noise.
    /// Sums, for each field and over the recorded cells: its squared error, and the guess's.
    score,
  };
  static constexpr const char* recorded_name = "recorded";
  What what = What::fields;
  std::uint64_t seed = 0;
  bool one_factor = false;
  ADHEX_FIELDS(what, seed, one_factor)
};

/// Sum: of a register's magnitudes, times those of `by` if it names one. Maxima: the largest of
/// these terms, and the inverse of the least above 0. One that is not finite counts as 0.
struct Gauge {
  std::string name;
  std::string by;
  ADHEX_FIELDS(name, by)
};

/// Adds the model::BeatSums of a search's `times` in one beat, over only the points that both of
/// the beat's starts fit: see fit/starts.hpp. No Substitute may be in force.
struct MeasureShared {
  int beat = 0;
  std::string times;
  bool inside = false;  ///< The search's start.
  double offset = 0;
  std::vector<std::uint64_t> set_aside;
  ADHEX_FIELDS(beat, times, inside, offset, set_aside)
};

/// Adds the model::BeatSums of the signals in a register, as if they were a beat's.
struct MeasureSignals {
  int beat = 0;
  std::string signals;
  model::Alignment alignment;
  ADHEX_FIELDS(beat, signals, alignment)
};

/// Writes a beat's recorded times, each less the value that the register `by` has at its place.
struct ShiftTimes {
  int beat = 0;
  std::string by;
  std::string into;
  ADHEX_FIELDS(beat, by, into)
};

/// Sums, from the place `first_sum` on: the model::Arrivals of the last Forward.
struct SortArrivals {
  double offset = 0;
  std::uint64_t first_sum = 0;
  ADHEX_FIELDS(offset, first_sum)
};

/// Gives each block the totals of the `shares` that its team has just handed over. After a Forward
/// they make the outputs that are summed. After a Pull they are the rest of its register, `pull`.
struct TakeTotals {
  std::string pull;
  Bytes totals;  ///< Doubles. There may be more than a list in a message can hold.
  ADHEX_FIELDS(pull, totals)
};

/// Makes the model::Paths of the last Forward, and lays the magnitudes of a register's `weights` on
/// them. Sum, at its team's place: those.
struct FindPaths {
  static constexpr const char* weights_name = "weights_on_paths";
  std::string weights;
  ADHEX_FIELDS(weights)
};

/// Carries them some blocks further upstream. Sum, likewise: those that are still on their way.
struct CarryWeights {
  ADHEX_FIELDS()
};

/// Sums and maxima, likewise: the model::PathSizes. It drops the paths.
struct GaugePaths {
  static constexpr std::size_t sums = 2;
  static constexpr std::size_t maxima = 6;
  ADHEX_FIELDS()
};

/// Hands over the digest of frames that earlier epochs have written. It reads one at a time.
struct SealFrames {
  Names frames;
  ADHEX_FIELDS(frames)
};

using Op = std::variant<Load, Recall, Keep, Prepare, Forward, Measure, Pull, Reverse, Direct,
                        Tangent, Dot, TestExchange, HandOut, HandIn, Settle, Seal, fit::FieldOp,
                        SetAside, Screen, Copy, Compare, Coarsen, OnGrid, Prolong, Anchor, Plant,
                        Replace, SurveyCoarse, fit::CellOp, Restrict, Weigh, Rerecord, Substitute,
                        CountReceivers, Look, Gauge, MeasureShared, MeasureSignals, ShiftTimes,
                        SortArrivals, TakeTotals, FindPaths, CarryWeights, GaugePaths, SealFrames,
                        MarkSite, Sharpen, UseRepolarisation, fit::SampleOp, SumNearSite>;
using Ops = std::vector<Op>;

inline std::string direction_name(const std::string& parameter) { return "direction_" + parameter; }

/// Of a forward pass.
struct BandTotals {
  std::uint64_t awake = 0;  ///< Cell-steps.
  std::uint64_t all = 0;
  std::uint32_t failures = 0;  ///< Blocks in which a premise of the band's rule has failed.
  /// In 255ths, how much of each block was awake in each of so many equal parts of the time.
  std::map<BlockId, std::vector<std::uint8_t>> shares;
  /// Blocks whose state is no longer finite. It may have come from a bit that flipped in another
  /// block, so the job is refused only when all have passed their checks.
  std::uint32_t blown_up = 0;
  /// The largest conductivity, and the largest inverse of one, if the adjoint may be rounded.
  double conductivity = 0;
  double resistivity = 0;
  double amplification = 1;      ///< The largest model::BandRule::amplification().
  model::Risk risk = 0;          ///< The sum of model::BandRule::risk().
  bool lacks_midpoints = false;  ///< Some block has not kept them.
  model::Kinks kinks;            ///< A Reverse gives these and the leak, and nothing else.
  ExactSum leak;                 ///< This and the next are those of a model::Leak.
  double peak_of_leak = 0;
  ADHEX_FIELDS(awake, all, failures, shares, blown_up, conductivity, resistivity, amplification,
               risk, lacks_midpoints, kinks, leak, peak_of_leak)

  void add(const BandTotals& other) {
    awake += other.awake;
    all += other.all;
    failures += other.failures;
    blown_up += other.blown_up;
    lacks_midpoints = lacks_midpoints || other.lacks_midpoints;
    conductivity = std::max(conductivity, other.conductivity);
    resistivity = std::max(resistivity, other.resistivity);
    amplification = std::max(amplification, other.amplification);
    risk += other.risk;
    kinks.add(other.kinks);
    leak.add(other.leak);
    peak_of_leak = std::max(peak_of_leak, other.peak_of_leak);
    shares.insert(other.shares.begin(), other.shares.end());
  }
};

/// What a list of ops hands back. It is added up over the blocks, in any order. Its sums stay
/// packed until they reach the driver, since a fit by regions has up to 100,000.
template <class Sums>
struct TotalsOf {
  Sums sums;
  Receipt receipt;
  Digest digest;
  std::vector<fit::Screening> screenings;  ///< Of each team, after a Screen.
  std::vector<BandTotals> bands;           ///< Of each team, after a Forward.
  std::vector<double> maxima;              ///< None is negative.
  Sums coarse_sums;                        ///< Of the coarse grid's ops.
  /// After a Load, the first team's pairs of blocks that exchange ghosts.
  std::vector<std::pair<BlockId, BlockId>> links;
  /// Of each team in turn, after a Forward or a Pull of a beat with outputs that are summed.
  PackedSums shares;
  /// As `screenings`, for recorded repolarisation. The last teams may have none.
  std::vector<fit::Screening> repolarisation_screenings;
  std::map<std::string, Digest> digests;  ///< The parts of `digest`, by array.
  /// The doubles of all blocks' `shares`, which the driver gets in their place.
  Bytes share_totals;
  bool lacks_coarse_tape = false;  ///< Some block has outgrown it: see Forward::may_outgrow.
  ADHEX_FIELDS(sums, receipt, digest, screenings, bands, maxima, coarse_sums, links, shares,
               repolarisation_screenings, digests, share_totals, lacks_coarse_tape)

  std::size_t bytes_of_sums() const {
    return sums.bytes() + coarse_sums.bytes() + shares.bytes() + share_totals.size();
  }

  void add_digest(const std::string& array, const Digest& part) {
    digest.add(part);
    digests[array].add(part);
  }

  void add(const TotalsOf& other) {
    const auto add_each = [](auto& own, const auto& others) {
      own.resize(std::max(own.size(), others.size()));
      for (std::size_t i = 0; i < others.size(); ++i) own[i].add(others[i]);
    };
    sums.add(other.sums);
    coarse_sums.add(other.coarse_sums);
    shares.add(other.shares);
    add_each(screenings, other.screenings);
    add_each(repolarisation_screenings, other.repolarisation_screenings);
    add_each(bands, other.bands);
    maxima.resize(std::max(maxima.size(), other.maxima.size()));
    for (std::size_t i = 0; i < other.maxima.size(); ++i)
      maxima[i] = std::max(maxima[i], other.maxima[i]);
    receipt.add(other.receipt);
    lacks_coarse_tape = lacks_coarse_tape || other.lacks_coarse_tape;
    digest.add(other.digest);
    for (const auto& [name, part] : other.digests) digests[name].add(part);
    links.insert(links.end(), other.links.begin(), other.links.end());
  }
};
using PackedTotals = TotalsOf<PackedSums>;
using Totals = TotalsOf<std::vector<ExactSum>>;

}  // namespace adhex::sweep
