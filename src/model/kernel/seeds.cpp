#include "model/kernel/seeds.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/planted.hpp"
#include "model/kernel/crossings.hpp"

namespace adhex::model {

Seeds::Seeds(const Rows& rows, const Rates& rates, double* adjoint, Round round,
             std::span<const Sample> seeds)
    : rows_(rows), rates_(rates), adjoint_(adjoint), first_step_(round.first_step), seeds_(seeds) {
  if (seeds.empty()) return;
  ADHEX_CHECK(seeds.front().step >= first_step_ && seeds.back().step < first_step_ + round.steps);
  plant_flip("flip-in-a-seed", {const_cast<double*>(&seeds.front().before), 1});
}

Parity Seeds::add(int step, int x, Range rows) const {
  if (seeds_.empty()) return 0;
  const Box owned = rows_.local(rows_.cells().owned());
  const Box cells = owned.intersect({{x, rows.begin, 0}, {x + 1, rows.end, rows_.width()}});
  if (cells.empty()) return 0;
  const auto first = static_cast<std::uint32_t>(owned.index(cells.lo));
  const std::uint32_t length = owned.extent(2);
  Parity changes = 0;
  const auto add_all = [&](int of_step, double Sample::*value) {
    if (of_step < first_step_) return;
    const std::uint64_t begin = rank_of({first, of_step});
    const std::uint64_t end = begin + cells.size();
    auto seed =
        std::ranges::partition_point(seeds_, [&](const Sample& s) { return rank_of(s) < begin; });
    for (; seed != seeds_.end() && rank_of(*seed) < end; ++seed) {
      const std::uint32_t place = seed->cell - first;
      const std::size_t at = rows_.offset(
          cells.lo + Index{0, static_cast<int>(place / length), static_cast<int>(place % length)});
      replace(adjoint_[at], adjoint_[at] + (*seed).*value * rates_[at], changes);
    }
  };
  add_all(first_step_ + step - 1, &Sample::after);
  add_all(first_step_ + step, &Sample::before);
  return changes;
}

}  // namespace adhex::model
