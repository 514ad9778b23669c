// One block's time stepping for any stencil model. It cuts each step into stretches, and the
// model's kernels do the arithmetic.
#pragma once

#include <array>

#include "model/stencil/cones.hpp"
#include "model/stencil/patches.hpp"
#include "model/stencil/probes.hpp"
#include "model/stencil/wavefront.hpp"
#include "model/stencil/windows.hpp"
#include "model/stencil_equation.hpp"
#include "model/stepper.hpp"

namespace adhex::model::stencil {

class StencilStepper final : public Stepper {
 public:
  StencilStepper(const EquationInfo& info, const Kernels& kernels, std::vector<Tap> taps,
                 const Problem& problem, const Cells& cells);

  static StepperMemory memory(const EquationInfo& info, const Kernels& kernels,
                              const Problem& problem, const BlockInfo& block);

  BlockState& state() override { return state_; }
  Tape& tape() override { return tape_; }
  void set_parameters(const Fields& padded) override;
  void choose_beat(int beat) override;
  std::optional<std::uint64_t> awake_cells(int step) const override;
  void start(int beat, std::span<const Sample> sampled) override;
  void advance(Round round, Taped taped, std::vector<Sample>* samples) override;
  void start_tangent(const Fields& padded_direction) override;
  void advance_tangent(Round round, std::vector<Sample>& samples,
                       std::vector<Sample>& tangents) override;
  void set_plain_adjoint(bool plain) override { state_.set_plain_adjoint(plain); }
  void start_adjoint() override;
  void reverse(Round round, std::span<const Sample> seeds) override;
  Parity fold(Fields& padded_gradient) override;
  Values accumulators() const override;
  void set_accumulators(const Values& values) override;
  std::uint64_t computed_cells() const override { return layout_.extent(0).size(); }
  std::vector<Guarded> guarded() const override;
  std::vector<Guarded> guarded_in_tangent() const override;
  std::vector<Guarded> guarded_in_reverse() const override;

 private:
  /// The arrays of one Vector.
  struct Arrays {
    std::vector<Pages> pages;
    std::vector<double*> fields;
    double* next = nullptr;  ///< It and the first field take turns.
    std::vector<Pages> parameter_pages;
    std::vector<std::vector<Line>> parameters;  ///< For each plane.
    Values noted;                               ///< For each stage and patch.

    Lines before(int stage, std::ptrdiff_t plane) const;
  };

  using Uniform = std::function<std::optional<double>(const Parameter&)>;

  Arrays& of(Vector vector) { return arrays_[static_cast<int>(vector)]; }
  const Arrays& of(Vector vector) const { return arrays_[static_cast<int>(vector)]; }
  double rest() const { return info_.states[0].initial; }
  /// A zeroed array for the block, which `owner` keeps.
  double* add_array(std::vector<Pages>& owner);
  void clear(Vector vector);
  /// Tells `state_` where the arrays are.
  void place(Vector vector);
  Guarded guarded_parameters() const;
  Guarded guarded_direction() const;
  /// `fields` has those parameters for which `uniform` gives nothing.
  void lay_out(Arrays& arrays, const Fields& fields, const Uniform& uniform);
  /// The offsets in a line of a plane that are in extent(left).
  Interval cells_in(int left, std::ptrdiff_t plane, Interval line) const;
  TapePlace tape_at(std::span<double> slot, int left, Interval cells) const;
  Moment moment(int step) const { return {cones_ ? cones_->lives() : nullptr, step}; }
  /// Groups that are left out must find 0 in both arrays of the first state.
  void clear_after_jump(Round round);
  int clearing_steps() const;
  /// Notes the patches that end in `cells`, as they are before a stage.
  void note(std::span<const Vector> vectors, int stage, Interval cells);
  /// Takes the state, and the tangent if it is among `vectors`, through a round. The receivers note
  /// those in `read`.
  void take_round(Round round, Taped taped, std::span<const Vector> vectors,
                  std::span<const Vector> read);

  // In stepper_reverse.cpp.
  Reverse reverse_at(int step, std::span<double> slot, const Windows& windows, const Visit& visit);

  const EquationInfo& info_;
  const Kernels& kernels_;
  std::vector<Tap> taps_;
  const Problem& problem_;
  const Cells& cells_;
  Layout layout_;
  Values weights_;
  Values norm_{0};
  Guarded constants_{"constants"};         ///< Those two, `distances_` and `tape_starts_`.
  std::vector<std::ptrdiff_t> distances_;  ///< Of the taps, in memory.
  std::vector<std::vector<std::uint8_t>> live_;
  std::uint64_t wanted_;
  std::ptrdiff_t tape_lines_;
  std::vector<std::ptrdiff_t> tape_starts_;  ///< Of a slot's steps, by how many are left after one.
  Guarded lists_{"lists"};                   ///< The taps, the layout, and the other numbers above.
  Pages zeros_{group};

  int beat_ = 0;
  std::optional<Cones> cones_;  ///< Without them, all is computed.
  int next_step_ = 0;           ///< Where the last round ended.
  Sources sources_;
  Patches patches_;
  std::array<Arrays, 3> arrays_;
  BlockState state_;
  Tape tape_;
  std::vector<double*> gradients_;        ///< The accumulators: null unless a parameter is wanted.
  std::vector<double*> gradient_errors_;  ///< Their rounding errors, and those of the folds.
  Parity parameters_parity_ = 0;
  Parity direction_parity_ = 0;
  Parity accumulators_parity_ = 0;
  Pages seams_;
  std::size_t arrays_made_ = 0;
};

}  // namespace adhex::model::stencil
