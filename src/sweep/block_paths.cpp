// A block's part in following a front back from the points that count. See model/band/paths.hpp.
#include <cmath>
#include <numeric>

#include "sweep/block.hpp"

namespace adhex::sweep {
namespace {

const std::string flow_name = "flow";
/// Each stage costs a round trip to the driver.
constexpr int exchanges_in_a_stage = 3;

}  // namespace

Values Block::rises() const {
  const std::span<const model::Sample> samples = passes_->samples();
  return model::Readout(*problem_, passes_->beat(), *cells_)
      .tangent(samples, std::vector(samples.size(), model::Sample{0, 0, -1, -1}));
}

Routine Block::run(const FindPaths& op) {
  const int beat = passes_->beat();
  const std::string times = model::activation_name(beat);
  InTransit vectors;
  co_await pad(times, get(times), vectors);
  std::array<Values, model::Paths::parameters> values;
  model::Paths::Tissue tissue;
  for (int p = 0; p < std::ssize(tissue); ++p) tissue[p] = values[p] = stepper_->tissue(p);
  paths_ =
      std::make_unique<model::Paths>(*problem_, *cells_, tissue, vectors.padded.at(times), rises());
  registers_[FindPaths::weights_name] = model::weights_for_paths(get(op.weights), get(times));
  registers_[flow_name] = Values(info_.cells);
  add_weights_left();
}

Routine Block::run(const CarryWeights& /*op*/) {
  const std::string name = FindPaths::weights_name;
  Values flow(cells_->padded_count());
  for (int exchange = 0; exchange < exchanges_in_a_stage; ++exchange) {
    Values weights = cells_->pad(get(name));
    paths_->carry(weights, flow);
    co_await ghosts_->scatter_add(name, weights);
    registers_[name] = cells_->unpad(weights);
  }
  co_await ghosts_->scatter_add(flow_name, flow);
  put(flow_name, cells_->unpad(flow), true);
  add_weights_left();
}

void Block::add_weights_left() {
  const Values& weights = get(FindPaths::weights_name);
  totals_.sums.pad_to(context_.team.number);
  totals_.sums.push_back(ExactSum(std::accumulate(weights.begin(), weights.end(), 0.0)));
}

Routine Block::run(const GaugePaths& /*op*/) {
  const model::PathSizes sizes = std::exchange(paths_, nullptr)->sizes(get(flow_name));
  registers_.erase(flow_name);
  registers_.erase(FindPaths::weights_name);
  totals_.sums.pad_to(context_.team.number * GaugePaths::sums);
  totals_.sums.push_back(ExactSum(sizes.delays));
  totals_.sums.push_back(ExactSum(sizes.squared_delays));
  totals_.maxima.resize(context_.team.number * GaugePaths::maxima);
  std::ranges::copy(sizes.largest_delay, std::back_inserter(totals_.maxima));
  std::ranges::copy(sizes.largest_product, std::back_inserter(totals_.maxima));
  co_return;
}

}  // namespace adhex::sweep
