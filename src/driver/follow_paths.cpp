#include "driver/follow_paths.hpp"

#include <algorithm>

namespace adhex::driver {

Routine follow_paths(Stages& stages, TeamOps ops, int tick, std::vector<model::PathSizes>& sizes) {
  // A path along the border of two blocks crosses it again and again, with ever less weight.
  constexpr double negligible_share = 1e-6;
  const auto has_work = [](const TeamOps& all) { return !std::ranges::all_of(all, &Ops::empty); };
  sizes.assign(ops.size(), {});
  if (!has_work(ops)) co_return;
  TeamOps gauging(ops.size());
  TeamOps carrying(ops.size());
  for (std::size_t team = 0; team < ops.size(); ++team) {
    if (ops[team].empty()) continue;
    carrying[team].emplace_back(sweep::CarryWeights{});
    gauging[team].emplace_back(sweep::GaugePaths{});
  }
  sweep::Totals whole;
  co_await stages.run(std::move(ops), whole, tick);
  sweep::Totals totals;
  while (has_work(carrying)) {
    co_await stages.run(carrying, totals, tick);
    for (std::size_t team = 0; team < carrying.size(); ++team) {
      if (!carrying[team].empty() &&
          !(totals.sums[team].value() > negligible_share * whole.sums[team].value())) {
        carrying[team].clear();
      }
    }
  }
  co_await stages.run(gauging, totals, tick);
  for (std::size_t team = 0; team < gauging.size(); ++team) {
    if (gauging[team].empty()) continue;
    sizes[team].delays = totals.sums[team * sweep::GaugePaths::sums].value();
    sizes[team].squared_delays = totals.sums[team * sweep::GaugePaths::sums + 1].value();
    const auto maxima = std::span(totals.maxima).subspan(team * sweep::GaugePaths::maxima);
    constexpr std::size_t kinds = model::PathSizes::kinds;
    std::ranges::copy(maxima.first(kinds), sizes[team].largest_delay.begin());
    std::ranges::copy(maxima.subspan(kinds, kinds), sizes[team].largest_product.begin());
  }
}

}  // namespace adhex::driver
