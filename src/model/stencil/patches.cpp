#include "model/stencil/patches.hpp"

#include <numeric>

#include "model/interpolation.hpp"
#include "model/receivers.hpp"
#include "model/tissue.hpp"

namespace adhex::model::stencil {

Patches::Patches(const Beat& beat, const Cells& cells, const Layout& layout, int radius)
    : row_(layout.row()), span_(2 * layout.reach()) {
  const Index axes = kernel_axes(cells.grid());
  for (const Receiver& receiver : own_receivers(beat, cells)) {
    std::array<Values, 3> along;
    Index corner;
    for (int i = 0; i < 3; ++i) {
      AxisShares of_axis = shares_along(axes[i], receiver, radius);
      corner[axes[i]] = of_axis.first;
      along[i] = std::move(of_axis.shares);
    }
    const auto& [planes, rows, columns] = along;
    Patch patch{.first = layout.offset(corner),
                .shares = shares_.size(),
                .rows = static_cast<int>(rows.size()),
                .columns = static_cast<int>(columns.size()),
                .receiver = static_cast<std::uint32_t>(receivers())};
    const std::ptrdiff_t shift = patch.first % cache_line;
    shares_.insert(shares_.end(), rows.begin(), rows.end());
    shares_.resize(shares_.size() + round_up(shift + patch.columns, cache_line));
    std::ranges::copy(columns, &shares_[patch.shares + patch.rows + shift]);
    for (const double share : planes) {
      patch.share = share;
      patch.last = patch.first + (patch.rows - 1) * row_ + patch.columns - 1;
      patch.number = static_cast<std::uint32_t>(patches_.size());
      patches_.push_back(patch);
      patch.first += layout.offset(1, 0);
    }
    plane_counts_.push_back(planes.size());
  }
  std::ranges::stable_sort(patches_, {}, &Patch::last);
  parity_ = guarded().actual_parity();
}

std::uint64_t Patches::bytes(const Receiver& receiver, int radius, int round_steps) {
  const bool is_between = receiver.fraction != Point{};
  const std::uint64_t side = is_between ? 2 * radius : 1;
  // A vector that has grown may hold twice its size.
  return 2 * (side * sizeof(Patch) + (2 * side + 2 * cache_line) * sizeof(double)) +
         side * 2 * round_steps * sizeof(double);
}

PatchList Patches::ending_in(Interval cells) const {
  const auto from = [&](std::ptrdiff_t offset) {
    return std::to_address(std::ranges::lower_bound(patches_, offset, {}, &Patch::last));
  };
  return {from(cells.begin), from(std::max(cells.begin, cells.end)), shares_.data(), row_};
}

void Patches::read(Round round, const Values& noted, std::vector<Sample>& samples) const {
  const double* terms = noted.data();
  for (int step = round.first_step; step < round.first_step + round.steps; ++step) {
    for (std::uint32_t receiver = 0; receiver < receivers(); ++receiver) {
      const double* first = std::exchange(terms, terms + plane_counts_[receiver]);
      samples.push_back({receiver, step, std::accumulate(first, terms, 0.0), 0});
    }
  }
}

Guarded Patches::guarded() const {
  Guarded tables{"receivers", parity_};
  tables.add(patches_);
  tables.add(shares_);
  tables.add(plane_counts_);
  return tables;
}

}  // namespace adhex::model::stencil
