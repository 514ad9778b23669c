#include "model/kernel/seeds.hpp"

#include <algorithm>
#include <numeric>

#include "base/error.hpp"
#include "base/planted.hpp"
#include "model/guarded.hpp"

namespace adhex::model {

Seeds::Seeds(const Rows& rows, const Rates& rates, double* adjoint, Round round,
             std::span<const Sample> seeds)
    : planes_(rows.planes()), adjoint_(adjoint), starts_((round.steps + 1) * planes_ + 2) {
  std::vector<Seed> unsorted;
  unsorted.reserve(2 * seeds.size());
  const auto note = [&](Seed seed) {
    parity_ ^= seed.parity();
    unsorted.push_back(seed);
  };
  for (const Sample& seed : seeds) {
    if (seed.cell >= rows.cells().owned().size()) continue;  // It is no crossing's.
    const int step = seed.step - round.first_step;
    ADHEX_CHECK(step >= 0 && step < round.steps);
    const Index local = rows.local(rows.cells().owned().cell(seed.cell));
    const std::size_t offset = rows.offset(local);
    note({offset, seed.before * rates[offset], local[1], step * planes_ + local[0]});
    note({offset, seed.after * rates[offset], local[1], (step + 1) * planes_ + local[0]});
  }
  for (const Seed& seed : unsorted) ++starts_[seed.list + 2];
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  seeds_.resize(unsorted.size());
  for (const Seed& seed : unsorted) seeds_[starts_[seed.list + 1]++] = seed;
  if (!seeds_.empty()) plant_flip("flip-in-a-seed", {&seeds_[0].value, 1});
}

void Seeds::check() const {
  Parity parity = 0;
  bool filed =
      starts_.front() == 0 && starts_.back() == seeds_.size() && std::ranges::is_sorted(starts_);
  for (int list = 0; filed && list + 1 < std::ssize(starts_); ++list) {
    for (std::uint32_t i = starts_[list]; i < starts_[list + 1]; ++i) {
      parity ^= seeds_[i].parity();
      filed &= seeds_[i].list == list;
    }
  }
  if (!filed || parity != parity_) throw_corrupted("seeds");
}

Parity Seeds::add(int step, int x, Range rows) const {
  Parity changes = 0;
  const int list = step * planes_ + x;
  for (std::uint32_t i = starts_[list]; i < starts_[list + 1]; ++i) {
    const Seed& seed = seeds_[i];
    if (rows.contains(seed.y))
      replace(adjoint_[seed.offset], adjoint_[seed.offset] + seed.value, changes);
  }
  return changes;
}

}  // namespace adhex::model
