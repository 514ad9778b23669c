// Activation times: when each cell's voltage first rises through the threshold.
#include <limits>

#include "model/observables/by_sample.hpp"
#include "model/observables/time_loss.hpp"

namespace adhex::model {
namespace {

class ActivationSampler final : public BySample<ActivationSampler> {
 public:
  static constexpr double blank = std::numeric_limits<double>::quiet_NaN();

  ActivationSampler(const Problem& problem, const Cells& cells)
      : problem_(problem),
        cells_(cells),
        threshold_(
            std::ranges::find(problem.parameters, "threshold", &Parameter::name)->uniform.value()) {
  }

  std::size_t size() const override { return cells_.owned_count(); }
  bool owns(const Sample& sample) const { return sample.cell < cells_.owned().size(); }
  std::size_t place_of(const Sample& sample) const {
    return cells_.owned_index(cells_.owned().cell(sample.cell));
  }

  double value_of(const Sample& sample) const {
    const double fraction = (threshold_ - sample.before) / (sample.after - sample.before);
    return problem_.dt * (sample.step + fraction);
  }

  std::pair<double, double> slopes_of(const Sample& sample) const {
    const double rise = sample.after - sample.before;
    const double scale = problem_.dt / (rise * rise);
    return {scale * (threshold_ - sample.after), scale * (sample.before - threshold_)};
  }

  void count(std::span<const Sample> samples, LossSums& sums) const override {
    const int late_from = problem_.steps - (problem_.steps + 19) / 20;
    std::size_t never = size();
    std::size_t late = 0;
    for (const Sample& sample : samples) {
      if (!owns(sample)) continue;
      --never;
      if (sample.step >= late_from) ++late;
    }
    sums.never.add(static_cast<double>(never));
    sums.late.add(static_cast<double>(late));
  }

 private:
  const Problem& problem_;
  const Cells& cells_;
  const double& threshold_;  ///< In the problem, where a flipped bit is found.
};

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
    return std::make_unique<ActivationSampler>(problem, cells);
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
