#include "fit/trial.hpp"

#include <algorithm>

namespace adhex::fit {
namespace {

std::span<const double> take(std::size_t count, std::span<const double>& sums) {
  return std::exchange(sums, sums.subspan(count)).first(count);
}

}  // namespace

void Trial::take_penalty(const Unknown& unknown, const Objective& objective,
                         const Evaluated& before, std::span<const double>& sums) {
  const double part = take(1, sums).front();
  const double now = objective.weight(unknown, evaluated);
  penalty += part;
  if (now > 0) penalty_as_before += part * (objective.weight(unknown, before) / now);
}

void Trial::take_record(const Unknown& unknown, double cells, std::span<const double>& sums) {
  const std::span<const double> part = take(Record::sums, sums);
  std::ranges::transform(record, part, record.begin(), std::plus());
  on_bound = std::max(on_bound, part[Record::on_bound] / cells);
  whole.levels.push_back(part[Record::level] / cells);
  whole.slopes.push_back(part[Record::slope]);
  if (unknown.is_fibre()) std::ranges::copy(take(3, sums), whole.torque.begin());
}

// A shift of 1% may be most of a trace's period. The curvature is that of descent's first step.
void Trial::scale_shifts_by_loss(double cells) {
  constexpr double slight_share = 0.1;
  const double loss = std::abs(evaluated.movable(evaluated.misfit + penalty));
  whole.curvature = cells * record[Record::free_gg] / loss;
  whole.slight_gain = slight_share * loss;
  if (!evaluated.signal_rms || !(evaluated.pull_on_size > 0)) return;
  // The slope of signals is far from even, so that would hardly move a field. Speed goes as the
  // root of the conductivity.
  const double stretch = evaluated.pull_on_speed / evaluated.pull_on_size / 2;
  whole.curvature = std::min(whole.curvature, stretch * stretch);
}

}  // namespace adhex::fit
