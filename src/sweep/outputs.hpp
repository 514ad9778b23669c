// One block's outputs of its last forward pass, and their losses. The outputs rest in registers.
#pragma once

#include "model/observables/time_loss.hpp"
#include "model/readout.hpp"
#include "sweep/passes.hpp"

namespace adhex::sweep {

class Outputs {
 public:
  /// All must outlive it.
  Outputs(const model::Problem& problem, const Cells& cells, const Passes& passes, Ghosts& ghosts,
          fit::Registers& registers)
      : problem_(problem), cells_(cells), passes_(passes), ghosts_(ghosts), registers_(registers) {}

  /// Once a forward pass has ended. `shares` gets the block's values of the kinds that are summed,
  /// and `rests` what rounding took from them.
  Routine write(Values& shares, Values& rests);
  void take(const TakeTotals& op);
  /// Has the losses, if there are any, take inputs that have been replaced.
  void reread_inputs();
  void reset();

  model::BeatSums sums(const model::Alignment& alignment) const;
  /// In the block that holds the summed outputs, `shares` gets the pull on their totals.
  Routine pull(Pull op, Values& shares);
  std::vector<model::Sample> seeds(std::span<const model::Sample> samples,
                                   const Values& pull) const;
  /// From where its part for the final states begins.
  std::span<const double> on_final_states(const Values& pull) const;
  void for_each_value(model::Output kind, const model::Alignment& alignment,
                      const std::function<void(const model::TraceValue&)>& visit) const;

  /// The loss on a kind of times, which a fit screens, and the times as it reads them.
  model::TimeLoss& time_loss(model::Output kind = model::Output::times) const {
    return dynamic_cast<model::TimeLoss&>(*losses_[kind]);
  }
  const Values& times(model::Output kind = model::Output::times) const {
    return values_for_loss(kind);
  }

  /// The registers, for a beat's losses to read their inputs from.
  const Fields& inputs(int beat) const;
  /// A register, with its ghosts if the loss reads those.
  Routine read_for(const model::Loss& loss, std::string name, Values& values);
  /// The same for several, one after another.
  Routine read_all_for(const model::Loss& loss, Names names, Values& values);

 private:
  const model::Beat& beat() const { return problem_.beats[passes_.beat()]; }
  /// Made for each use, so that no bit can flip in it while it rests.
  model::Readout readout() const { return {problem_, passes_.beat(), cells_}; }
  /// Whether its loss reads anything but its output as that is.
  bool needs_copy(model::Output kind) const;
  bool holds(const model::Observable& summed) const;
  void put(const std::string& name, Values values);
  /// Empty if the beat yields none.
  const Values& values_for_loss(model::Output kind) const;

  const model::Problem& problem_;
  const Cells& cells_;
  const Passes& passes_;
  Ghosts& ghosts_;
  fit::Registers& registers_;
  bool has_outputs_ = false;
  model::ByOutput<std::unique_ptr<model::Loss>> losses_;
};

}  // namespace adhex::sweep
