// The seam between an equation's kernel and the sweep that drives it. A new equation implements
// Equation and Stepper (see stepper.hpp), and changes nothing else.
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
/// is not used. For an electrode see observables/signals.hpp.
struct Sample {
  std::uint32_t cell;  ///< Cells::owned().index(cell), which counts empty cells too.
  std::int32_t step;
  double before;  ///< v[step]
  double after;   ///< v[step + 1]
};

/// A cell crosses its threshold upwards as it activates, and another downwards as it repolarises.
enum class Way : bool { down, up };
inline Way way_of(const Sample& crossing) { return Way{crossing.before < crossing.after}; }

struct Round {
  int first_step;
  int steps;  ///< k, or fewer in the last round.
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
  /// Only a model that rests far below 0 counts its first state in a unit.
  bool is_in_millivolts() const { return states.front().initial < -10; }
};

/// Bytes that a Stepper holds.
struct StepperMemory {
  std::uint64_t forward = 0;
  std::uint64_t reverse = 0;       ///< More, from start_adjoint() on.
  std::uint64_t tangent = 0;       ///< More, from start_tangent() on.
  std::uint64_t taped_round = 0;   ///< More, for each round of its Tape.
  std::uint64_t accumulators = 0;  ///< The size of accumulators().
  /// What `forward` and `taped_round` are after Stepper::set_lean().
  std::uint64_t lean_forward = forward;
  std::uint64_t lean_taped_round = taped_round;
  /// More in reverse, for each further thread that shares the block, unless it is lean.
  std::uint64_t seam = 0;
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

class Stepper;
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
