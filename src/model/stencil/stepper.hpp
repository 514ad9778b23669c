// One block's time stepping for any stencil model. It cuts each step into stretches, and the
// model's kernels do the arithmetic.
#pragma once

#include <array>

#include "model/receivers.hpp"
#include "model/stencil/probes.hpp"
#include "model/stencil_equation.hpp"

namespace adhex::model::stencil {

class StencilStepper final : public Stepper {
 public:
  StencilStepper(const EquationInfo& info, const Kernels& kernels, std::vector<Tap> taps,
                 const Problem& problem, const Cells& cells);

  static StepperMemory memory(const EquationInfo& info, const Kernels& kernels,
                              const Problem& problem, const BlockInfo& block);

  std::size_t offset(Index cell) const override { return layout_.offset(cell); }
  double* values(Vector vector, int field) override { return of(vector).fields[field].data(); }
  void set_parameters(const Fields& padded) override;
  void start(int beat, std::span<const Sample> sampled) override;
  void reserve_tape(std::size_t rounds) override;
  void advance(Round round, std::optional<std::size_t> tape_slot,
               std::vector<Sample>* samples) override;
  void start_tangent(const Fields& padded_direction) override;
  void advance_tangent(Round round, std::vector<Sample>& samples,
                       std::vector<Sample>& tangents) override;
  void start_adjoint() override;
  void retreat(Round round, std::size_t tape_slot, std::span<const Sample> seeds) override;
  void fold(Fields& padded_gradient) override;
  Values accumulators() const override;
  void set_accumulators(const Values& values) override;
  std::uint64_t computed_cells() const override { return layout_.extent(0).size(); }

 private:
  /// The arrays of one Vector, and room for the pointers to one stretch of them.
  struct Arrays {
    std::vector<Pages> fields;
    Pages next;
    /// One group long if it is uniform. For the adjoint, the accumulators of the wanted ones.
    std::vector<Pages> parameters;
    std::vector<double*> fields_at;
    std::vector<Line> parameters_at;
    std::vector<const double*> taps_at;
    Values noted;  ///< By the receivers.

    /// The first field before a step of the round. It and `next` take turns.
    double* first(int stage) { return (stage % 2 == 0 ? fields[0] : next).data(); }
  };

  Arrays& of(Vector vector) { return arrays_[static_cast<int>(vector)]; }
  void clear(Vector vector);
  Pages lay_out(const Values& padded) const;
  /// Points the arrays' `_at` members to this offset.
  void aim(Arrays& arrays, int stage, std::ptrdiff_t offset) const;
  Stretch stretch_at(Vector vector, int stage, int left, std::ptrdiff_t plane, Interval line);
  double* tape_at(std::size_t slot, int left, std::ptrdiff_t plane, std::ptrdiff_t place);
  /// Takes the state, and the tangent if it is among `vectors`, through a round.
  void take_round(Round round, std::optional<std::size_t> tape_slot,
                  std::span<const Vector> vectors);
  void advance_tangent_cells(const Stretch& stretch, int stage, std::ptrdiff_t offset);

  // In stepper_reverse.cpp.
  void retreat_cells(std::size_t slot, int left, std::ptrdiff_t plane, Interval tile);
  /// Returns the offsets whose adjoint it has completed.
  Interval gather_cells(int left, std::ptrdiff_t plane, Interval tile);
  double* window(int left, std::ptrdiff_t plane);

  const EquationInfo& info_;
  const Kernels& kernels_;
  std::vector<Tap> taps_;
  const Problem& problem_;
  const Cells& cells_;
  Layout layout_;
  Values weights_;
  std::vector<std::ptrdiff_t> distances_;  ///< Of the taps, in memory.
  std::vector<std::vector<std::uint8_t>> live_;
  std::uint64_t wanted_;
  std::ptrdiff_t tape_lines_;
  std::vector<std::ptrdiff_t> tape_starts_;  ///< Of a slot's steps, by how many are left after one.
  Pages zeros_{group};

  int beat_ = 0;
  Sources sources_;
  Receivers receivers_;
  std::array<Arrays, 3> arrays_;
  Pages tape_;
  std::vector<double*> gradients_at_;
  Pages windows_;
  Pages seams_;
};

}  // namespace adhex::model::stencil
