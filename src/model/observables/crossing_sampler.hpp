// The time at which each owned cell's voltage crosses a threshold, between the two ends of a step.
#pragma once

#include <limits>

#include "model/observables/by_sample.hpp"

namespace adhex::model {

class CrossingSampler final : public BySample<CrossingSampler> {
 public:
  static constexpr double blank = std::numeric_limits<double>::quiet_NaN();

  /// `threshold` lies in the problem, where a flipped bit is found.
  CrossingSampler(const Problem& problem, const Cells& cells, const double& threshold, Way way)
      : problem_(problem), cells_(cells), threshold_(threshold), way_(way) {}

  std::size_t size() const override { return cells_.owned_count(); }

  bool owns(const Sample& sample) const {
    return sample.cell < cells_.owned().size() && way_of(sample) == way_;
  }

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
  const double& threshold_;
  Way way_;
};

}  // namespace adhex::model
