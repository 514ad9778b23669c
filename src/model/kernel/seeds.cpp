#include "model/kernel/seeds.hpp"

#include <algorithm>
#include <ranges>

#include "base/error.hpp"
#include "base/planted.hpp"
#include "model/kernel/crossings.hpp"

namespace adhex::model {

Seeds::Seeds(const Rows& rows, const Rates& rates, const Lists& stored, double* adjoint,
             Round round, std::span<const Sample> seeds)
    : rows_(rows),
      rates_(rates),
      stored_(stored),
      adjoint_(adjoint),
      owned_(rows.local(rows.cells().owned())),
      seeds_(seeds) {
  if (seeds.empty()) return;
  ADHEX_CHECK(seeds.front().step >= round.first_step &&
              seeds.back().step < round.first_step + round.steps);
  plant_flip("flip-in-a-seed", {const_cast<double*>(&seeds.front().before), 1});
  const std::uint64_t plane = owned_.size() / owned_.extent(0);
  starts_.reserve(static_cast<std::size_t>(round.steps) * (owned_.extent(0) + 1));
  std::uint32_t next = 0;
  for (int step = 0; step < round.steps; ++step) {
    for (int x = 0; x <= owned_.extent(0); ++x) {
      const std::uint64_t first = rank_of({0, round.first_step + step}) + x * plane;
      while (next < seeds.size() && rank_of(seeds[next]) < first) ++next;
      starts_.push_back(next);
    }
  }
  parity_ = parity_of(std::as_bytes(std::span(starts_)));
}

Parity Seeds::add(int step, int x, Range rows) const {
  if (seeds_.empty() || x < owned_.lo[0] || x >= owned_.hi[0]) return 0;
  constexpr int usual_seeds = 32;
  if (x + 1 < owned_.hi[0]) {
    for (const Sample& seed : of(step, x + 1) | std::views::take(usual_seeds))
      __builtin_prefetch(&seed, 0, 2);
  }
  const Parity changes = add(of(step - 1, x), &Sample::after, x, rows);
  return changes ^ add(of(step, x), &Sample::before, x, rows);
}

std::span<const Sample> Seeds::of(int step, int x) const {
  const std::ptrdiff_t i = std::ptrdiff_t{step} * (owned_.extent(0) + 1) + x - owned_.lo[0];
  if (i < 0 || i >= std::ssize(starts_)) return {};
  return seeds_.subspan(starts_[i], starts_[i + 1] - starts_[i]);
}

Parity Seeds::add(std::span<const Sample> seeds, double Sample::*value, int x, Range rows) const {
  if (seeds.empty()) return 0;
  const Box cells = owned_.intersect({{x, rows.begin, 0}, {x + 1, rows.end, rows_.width()}});
  if (cells.empty()) return 0;
  const auto first = static_cast<std::uint32_t>(owned_.index(cells.lo));
  const std::size_t end = first + cells.size();
  const std::uint32_t length = owned_.extent(2);
  Parity changes = 0;
  auto seed = std::ranges::lower_bound(seeds, first, {}, &Sample::cell);
  for (; seed != seeds.end() && seed->cell < end; ++seed) {
    const std::uint32_t place = seed->cell - first;
    const std::size_t at = rows_.offset(
        cells.lo + Index{0, static_cast<int>(place / length), static_cast<int>(place % length)});
    // Planes share their lists, which are therefore in the cache.
    const Line& line = stored_[x]->lines[(at - rows_.start(x)) / line_width];
    const double rate = rates_.distinct()[line.rates + at % line_width];
    replace(adjoint_[at], adjoint_[at] + (*seed).*value * rate, changes);
  }
  return changes;
}

void Seeds::check() const {
  Guarded table{"seeds", parity_};
  table.add(starts_);
  table.check();
}

}  // namespace adhex::model
