// Repolarisation times: when each cell's voltage first falls through a second threshold, after the
// cell has activated. Their loss may be on durations, which count from that activation.
#include "model/observables/crossing_sampler.hpp"
#include "model/observables/names.hpp"
#include "model/observables/time_loss.hpp"

namespace adhex::model {
namespace {

class RepolarisationTimes final : public Observable {
 public:
  RepolarisationTimes() : Observable({.kind = Output::repolarisation, .has_gaps = true}) {}

  bool is_in(const Beat& beat) const override { return beat.repolarisation.has_value(); }

  Term term(const Beat& beat) const override {
    return {beat.of_repolarisation(), beat.repolarisation.value_or(Repolarisation()).weight};
  }

  std::string output_name(int beat) const override { return repolarisation_name(beat); }

  std::vector<std::string> compared_names(const Beat& beat, int number) const override {
    if (!beat.has_recorded_durations()) return {repolarisation_name(number)};
    return {repolarisation_name(number), activation_name(number)};
  }

  std::optional<Output> origin(const Beat& beat) const override {
    return beat.has_recorded_durations() ? std::optional(Output::times) : std::nullopt;
  }

  std::vector<std::string> input_names(const Beat& /*beat*/, int number) const override {
    return {observed_repolarisation_name(number), repolarisation_weights_name(number)};
  }

  std::unique_ptr<Sampler> sampler(const Problem& problem, int beat,
                                   const Cells& cells) const override {
    const double& threshold = problem.beats[beat].repolarisation.value().threshold;
    return std::make_unique<CrossingSampler>(problem, cells, threshold, Way::down);
  }

  std::unique_ptr<Loss> loss(const Problem& problem, int beat, const Cells& cells,
                             const Fields& inputs) const override {
    return std::make_unique<TimeLoss>(problem, beat, cells, inputs, kind());
  }
};

}  // namespace

const Observable& repolarisation_observable() {
  static const RepolarisationTimes kind;
  return kind;
}

}  // namespace adhex::model
