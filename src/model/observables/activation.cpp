// Activation times: when each cell's voltage first rises through the threshold.

#include "model/observables/crossing_sampler.hpp"
#include "model/observables/time_loss.hpp"

namespace adhex::model {
namespace {

class Activation final : public Observable {
 public:
  Activation() : Observable({.kind = Output::times, .has_gaps = true}) {}

  bool is_in(const Beat& beat) const override { return beat.timed(); }
  Term term(const Beat& beat) const override { return {beat.of_times()}; }
  std::string output_name(int beat) const override { return activation_name(beat); }
  std::vector<std::string> input_names(const Beat& beat, int number) const override {
    return {recorded_name(beat, number), weights_name(number), pixels_name(number)};
  }

  std::unique_ptr<Sampler> sampler(const Problem& problem, int /*beat*/,
                                   const Cells& cells) const override {
    const auto threshold = std::ranges::find(problem.parameters, "threshold", &Parameter::name);
    return std::make_unique<CrossingSampler>(problem, cells, threshold->uniform.value(), Way::up);
  }
  std::unique_ptr<Loss> loss(const Problem& problem, int beat, const Cells& cells,
                             const Fields& inputs) const override {
    return std::make_unique<TimeLoss>(problem, beat, cells, inputs);
  }
};

}  // namespace

const Observable& activation_observable() {
  static const Activation kind;
  return kind;
}

}  // namespace adhex::model
