// One block of cardiac tissue: the arrays, and the passes of a cell model's kernels over them.
#pragma once

#include "base/pages.hpp"
#include "model/kernel/conductivities.hpp"
#include "model/kernel/crossings.hpp"
#include "model/kernel/departure.hpp"
#include "model/kernel/inflows.hpp"
#include "model/kernel/parameters.hpp"
#include "model/kernel/potentials.hpp"
#include "model/kernel/probes.hpp"
#include "model/kernel/rates.hpp"
#include "model/kernel/stimuli.hpp"
#include "model/kernel/wavefront.hpp"
#include "model/numbers/built_tables.hpp"
#include "model/stepper.hpp"

namespace adhex::model {

/// The kernels that suit a problem's parameters and this processor.
struct KernelChoice {
  AdvanceKernel advance;
  AdvanceKernel advance_tangent;
  ReverseKernel reverse;
  GateKernel gates;
  Vectors vectors;
  const BuiltTables* tables;
};

class MonodomainStepper final : public Stepper {
 public:
  MonodomainStepper(const EquationInfo& info, const KernelChoice& kernels, const Problem& problem,
                    const Cells& cells);

  static StepperMemory memory(const EquationInfo& info, const Problem& problem,
                              const BlockInfo& block);

  BlockState& state() override { return state_; }
  Tape& tape() override { return tape_; }
  void set_lean(bool lean) override;
  void set_parameters(const Fields& padded) override;
  Values tissue(int parameter) const override { return conductivities_.values(parameter); }
  void set_lead_fields(std::span<const std::span<const double>> fields) override;
  void set_mask(const band::Mask* mask) override { mask_ = mask; }
  double departure(const Box& cells, double rest) const override {
    return largest_departure(rows_, stored_, arrays_.state, cells, rest);
  }
  void scale_grain(double factor) override;
  bool has_grazed() const override { return has_grazed_; }
  void watch_for_grazes(NearThreshold near) override;
  void choose_beat(int beat) override;
  void start(int beat, std::span<const Sample> sampled) override;
  void advance(Round round, Taped taped, std::vector<Sample>* samples) override;
  void expose(std::span<Exposure> frames) override { frames_ = frames; }
  void complete_samples(std::span<Sample> samples) override;
  Parity take_completions() override { return potentials_ ? potentials_->take_completions() : 0; }
  void start_tangent(const Fields& padded_direction) override;
  void advance_tangent(Round round, std::vector<Sample>& samples,
                       std::vector<Sample>& tangents) override;
  void start_adjoint() override;
  Values adjoint_factors() const override;
  void preview_seeds(std::span<const Sample> seeds) override;
  void reverse(Round round, std::span<const Sample> seeds) override;
  Parity fold(Fields& padded_gradient) override;
  Values accumulators() const override;
  void set_accumulators(const Values& values) override;
  std::span<const double> source_sums() const override { return stimuli_.sums(); }
  void set_source_sums(const Values& sums) override { stimuli_.set_sums(sums); }
  Values source_gradient() const override { return stimuli_.gradient(rates_); }
  std::uint64_t computed_cells() const override { return rows_.computed_cells(); }
  std::vector<Guarded> guarded() const override;
  std::vector<Guarded> guarded_in_tangent() const override;
  std::vector<Guarded> guarded_in_reverse() const override;

 private:
  int states() const { return static_cast<int>(info_.states.size()); }
  std::size_t vector_size() const { return states() * rows_.size(); }
  std::size_t tissue_sums_size() const {
    return Conductivities::sum_fields(problem_, arrays_.form) * rows_.size();
  }
  std::span<double> sums() const;
  std::size_t all_accumulators() const;
  TileSet tiles_of(const band::Mask* mask, Round round) const;
  Guarded guarded_coefficients() const;
  Guarded guarded_coefficient_changes() const;
  Guarded guarded_constants() const;
  Guarded guarded_layout() const;
  void change_constants(const auto& change);
  void change_accumulated(const auto& change);
  void place(Vector vector, Pages& pages);
  /// The doubles that a round with these lines takes on the tape.
  std::size_t taped_size(const Selection& awake) const;
  /// About that, for the round that is being taken forwards without the tape.
  /// The part of a slot that has this step of its round.
  TapedSteps taped_steps(const Selection& awake, std::span<double> slot, int step) const;
  void record(Slice& slice, std::span<double> slot) const;
  void build_coefficients();
  /// Takes a slice through a step with this kernel, and returns the end of its `crossings`.
  Crossing* step_slice(const auto& kernel, Slice& slice, int step, bool with_tangent,
                       Crossing* crossings) const;
  /// Visits the slices of a recorded round, from its last step to its first.
  void run_reverse(Round round, const Tape::Slot& slot, const Wavefront::Visit& visit);
  void run_forward(Pass pass, Round round, std::vector<Sample>* samples,
                   std::vector<Sample>* tangents);
  bool is_sampled(auto step_or_round) const {
    return potentials_ && potentials_->is_sampled(step_or_round);
  }
  void for_each_accumulator(const TileSet& tiles, const auto& visit) const;

  const EquationInfo& info_;
  KernelChoice kernels_;
  std::uint64_t earlier_repairs_ = repair(*kernels_.tables);
  const Problem& problem_;
  bool lean_ = false;
  Rows rows_;
  Rates rates_;
  Lists stored_ = link_lines(rows_, rates_);
  Parity stored_parity_ = 0;
  const band::Mask* mask_ = nullptr;
  /// A recomputation takes turns with the reverse pass, so each keeps its own lists.
  Selection awake_{rows_, stored_};
  Selection awake_in_reverse_{rows_, stored_};
  TileSet accumulated_{rows_, false};  ///< Where the accumulators may not be zero.
  Conductivities conductivities_{problem_, rows_};
  Parameters parameters_;
  Stimuli stimuli_;
  Probes probes_{rows_, rates_};
  FirstCrossings crossings_;
  bool has_grazed_ = false;
  const Beat* beat_ = nullptr;              ///< The one that was started last.
  std::span<Exposure> frames_;              ///< Of the next round.
  std::unique_ptr<Potentials> potentials_;  ///< If the problem has signals.

  Pages forward_;       ///< The state.
  Pages coefficients_;  ///< Empty if it is lean.
  Parity coefficients_parity_ = 0;
  Pages tangent_;  ///< Its change, then that of each cell's D.
  Pages reverse_;  ///< The adjoint, then the tissue's sums, then the cell parameters'.
  Parity changes_parity_ = 0;
  Parity accumulators_parity_ = 0;
  BlockState state_;
  Tape tape_;
  Arrays arrays_;
  Parity constants_parity_ = 0;
};

}  // namespace adhex::model
