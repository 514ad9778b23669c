// The seam between an equation's kernel and the sweep that drives it. A new equation implements
// these two interfaces and changes nothing else.
//
// A round is a ghost fill and up to k steps on a shrinking box. Its adjoint is those steps
// backwards on a growing box, and a scatter-add. The sweep does the fill and the scatter-add, and a
// Stepper the steps. A cell's forward bits depend on neither the block nor k.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "band/mask.hpp"
#include "grid/cells.hpp"
#include "model/problem.hpp"
#include "model/sign.hpp"

namespace adhex::model {

/// The observed field at an owned cell before and after one step. The same shape carries the
/// tangents of these two values, and seeds: the loss's derivatives with respect to them.
/// For a receiver, `cell` is first_receiver_sample() plus its place in receivers_in(), and `after`
/// is not used.
struct Sample {
  std::uint32_t cell;  ///< Cells::owned().index(cell), which counts empty cells too.
  std::int32_t step;
  double before;  ///< v[step]
  double after;   ///< v[step + 1]
};

struct Round {
  int first_step;
  int steps;  ///< k, or fewer in the last round.
};

enum class Vector : std::uint8_t { state, tangent, adjoint };

/// One block's time stepping. One thread calls it at a time, with subnormals flushed. It may hand
/// parts of a round to that thread's helpers: see base/pipeline.hpp.
class Stepper {
 public:
  virtual ~Stepper() = default;

  /// The simulated padded `cell` of a field is values(vector, field)[offset(cell)]. The adjoint
  /// may be scaled by a factor for each cell, if a ghost's factor equals its owner's. A pointer
  /// holds until that vector is next stepped or started.
  virtual std::size_t offset(Index cell) const = 0;
  virtual double* values(Vector vector, int field) = 0;

  /// `padded` has each parameter that is a field, and each stimulus's region.
  virtual void set_parameters(const Fields& padded) = 0;

  /// From now on only the mask's awake cells take part, or all if it is null, as at first. It must
  /// stay in place. It is null unless the problem sleeps, and changes only between beats.
  ///
  /// Only the values of awake cells mean anything. The caller writes a tile's state when it wakes,
  /// and that of awake ghosts; any other may be left from anywhere, NaN too. A tile's tangent is
  /// zero when it wakes, and its adjoint when the reverse pass first meets it. fold() and the
  /// accumulators may leave out tiles that have not been awake since the last fold:
  virtual void set_mask(const band::Mask* mask) { ADHEX_CHECK(mask == nullptr); }

  /// With no mask, a stepper may still leave out cells that can change no bit of a beat's results.
  /// If it does, it tells how many simulated, owned cells a step of the chosen beat computes.
  virtual void choose_beat(int /*beat*/) {}
  virtual std::optional<std::uint64_t> awake_cells(int /*step*/) const { return std::nullopt; }

  /// Sets the initial state and the beat's stimuli. `sampled` are the samples that earlier steps
  /// gave, when a saved run goes on.
  virtual void start(int beat, std::span<const Sample> sampled) = 0;

  /// Makes room to record this many rounds. What was recorded is lost.
  virtual void reserve_tape(std::size_t rounds) = 0;

  /// Takes the state, with filled ghosts, through one round. Records into `tape_slot` what
  /// reverse() needs. Appends to `samples`, sorted by (step, cell), the owned cells that cross the
  /// threshold for the first time, and every receiver. A recomputation passes no `samples`.
  virtual void advance(Round round, std::optional<std::size_t> tape_slot,
                       std::vector<Sample>* samples) = 0;

  /// Zeroes the tangent. `padded_direction` has the change of each differentiated parameter, and
  /// may have that of the sources' numbers.
  virtual void start_tangent(const Fields& padded_direction) = 0;

  /// advance() for the state and its tangent together. `tangents` grows in step with `samples`.
  virtual void advance_tangent(Round round, std::vector<Sample>& samples,
                               std::vector<Sample>& tangents) = 0;

  /// Zeroes the adjoint and the gradient's accumulators.
  virtual void start_adjoint() = 0;

  /// Takes the adjoint, with zero ghosts, from the end of a recorded round to its start, and adds
  /// to the accumulators. `seeds` are those of this round's steps, sorted by (step, cell). The
  /// state is left alone. The slot is used up: it must be recorded again before another reverse().
  virtual void reverse(Round round, std::size_t tape_slot, std::span<const Sample> seeds) = 0;

  /// Adds the accumulators' part of each differentiated parameter's gradient to its padded vector,
  /// which is filed under the parameter's name, and zeroes them. With a wide adjoint they keep
  /// what the addition rounds away.
  virtual void fold(Fields& padded_gradient) = 0;

  /// The accumulators between two folds, in a layout that no vector width changes.
  virtual Values accumulators() const = 0;
  virtual void set_accumulators(const Values& values) = 0;

  /// The sums over the beat's reversed steps from which source_gradient() follows. No fold changes
  /// them, and no vector width their layout.
  virtual std::span<double> source_sums() { return {}; }
  /// After a beat's last reverse(): the block's part of the gradient by all sources' numbers.
  virtual Values source_gradient() const { return {}; }

  /// The cells whose update one step computes for the owned box, empty lanes of vectors included.
  virtual std::uint64_t computed_cells() const = 0;
};

struct StateInfo {
  std::string name;
  /// Whether neighbours read it. Other fields need ghosts one stencil radius less deep.
  bool coupled = false;
  double initial = 0;
};

struct ParameterInfo {
  std::string name;
  std::string unit;
  std::optional<double> fallback;  ///< Its default; without one a job must give it.
  bool may_vary = false;           ///< Whether it may be a field, and be differentiated.
  Sign sign = any_sign;
  std::string meaning;
};

/// What a beat yields: see readout.hpp.
enum class ReadoutKind : std::uint8_t { activation, traces };

struct EquationInfo {
  std::string name;
  std::string version;  ///< Changes with the arithmetic. A plug-in's is the hash of its file.
  std::string summary;
  int radius = 1;             ///< How far one step reaches.
  int round_steps = 1;        ///< The k that suits it.
  double longest_step = 0.1;  ///< ms, for a job that gives no dt.
  ReadoutKind readout = ReadoutKind::activation;
  std::vector<StateInfo> states;
  std::vector<ParameterInfo> parameters;
  std::string wave_speed;    ///< See StencilSummary.
  bool homogeneous = false;  ///< See stencil_model.hpp.
  /// Whether the adjoint has a second field for each state, after all first ones. It holds the
  /// first's rounding errors, and whatever adds to that must keep its own there.
  bool wide_adjoint = false;

  int adjoint_fields() const { return static_cast<int>(states.size()) * (wide_adjoint ? 2 : 1); }
};

/// Bytes that a Stepper holds.
struct StepperMemory {
  std::uint64_t forward = 0;
  std::uint64_t reverse = 0;       ///< More, from start_adjoint() on.
  std::uint64_t tangent = 0;       ///< More, from start_tangent() on.
  std::uint64_t taped_round = 0;   ///< More, for each round of tape.
  std::uint64_t accumulators = 0;  ///< The size of accumulators().
};

/// What limits the time step. The two rates may peak in different blocks, so each is gathered over
/// the whole job before they are added.
struct StepLimit {
  double diffusion = 0;       ///< 1/ms
  double reaction = 0;        ///< 1/ms
  double longest = INFINITY;  ///< ms, where each cell has a limit of its own.

  void add(const StepLimit& other) {
    diffusion = std::max(diffusion, other.diffusion);
    reaction = std::max(reaction, other.reaction);
    longest = std::min(longest, other.longest);
  }
  /// The largest stable dt.
  double step() const { return std::min(2 / (diffusion + reaction), longest); }
};

struct ScalarCell;
struct ScalarStencil;

class Equation {
 public:
  virtual ~Equation() = default;
  virtual const EquationInfo& info() const = 0;

  /// `problem` and `cells` must outlive the result. The ghost depth of `cells` is radius times k.
  virtual std::unique_ptr<Stepper> stepper(const Problem& problem, const Cells& cells) const = 0;

  /// The length of a Stepper's array for one field.
  virtual std::uint64_t stored_cells(const Cells& cells) const = 0;
  virtual StepperMemory memory(const Problem& problem, const BlockInfo& block) const = 0;

  /// One block's part of it. `padded` has each parameter that is a field.
  virtual StepLimit step_limit(const Problem& problem, const Cells& cells,
                               const Fields& padded) const = 0;

  /// A cardiac equation's cell model on plain doubles (see cell_model.hpp), and otherwise null.
  virtual const ScalarCell* scalar_cell() const { return nullptr; }
  /// The same for a stencil model (see stencil_model.hpp).
  virtual const ScalarStencil* scalar_stencil() const { return nullptr; }
};

/// The built-in or installed equation of this name, or null.
const Equation* find_equation(std::string_view name);
/// Throws a bad-input Failure if this process does not have the problem's.
const Equation& equation_of(const Problem& problem);
std::vector<const Equation*> equations();

/// Runs a known small gradient on this CPU's kernel, and says whether it gave the known bits.
bool arithmetic_is_sound();

}  // namespace adhex::model
