#include "fit/means.hpp"

#include "fit/fibre.hpp"
#include "fit/registers.hpp"

namespace adhex::fit {
namespace {

/// From the sums of this many SumRegions.
Means take_means(std::size_t count, int regions, std::span<const double>& sums) {
  Means means{std::vector<Values>(count)};
  for (Values& values : means.by_component) {
    means.cells = 0;
    for (int region = 0; region < std::max(regions, 1); ++region, sums = sums.subspan(2)) {
      values.push_back(sums[0] / std::max(sums[1], 1.0));
      means.cells += sums[1];
    }
  }
  return means;
}

}  // namespace

// Fibres of opposite signs would cancel in a plain mean, so theirs comes from that of f f'.
void sum_levels(const Unknown& unknown, int regions, std::vector<FieldOp>& ops) {
  if (!unknown.is_fibre()) {
    ops.emplace_back(SumRegions{level_name(unknown.name), regions});
    return;
  }
  for (const std::string& row : unknown.targets) {
    for (const std::string& column : unknown.targets) {
      ops.emplace_back(SumRegions{row, regions, column});
    }
  }
}

Means take_mean_levels(const Unknown& unknown, int regions, std::span<const double>& sums) {
  if (!unknown.is_fibre()) return take_means(1, regions, sums);
  const Means products = take_means(9, regions, sums);
  Means means{std::vector<Values>(3), products.cells};
  for (std::size_t region = 0; region < products.by_component[0].size(); ++region) {
    Tensor tensor{};
    for (int m = 0; m < 9; ++m) tensor[m / 3][m % 3] = products.by_component[m][region];
    const Point fibre = mean_fibre(tensor);
    for (int c = 0; c < 3; ++c) means.by_component[c].push_back(fibre[c]);
  }
  return means;
}

void sum_slopes(const Unknown& unknown, int regions, std::vector<FieldOp>& ops) {
  for (const std::string& name : unknown.components()) {
    ops.emplace_back(SumRegions{slope_name(name), regions});
  }
}

Means take_mean_slopes(const Unknown& unknown, int regions, std::span<const double>& sums) {
  return take_means(unknown.components().size(), regions, sums);
}

}  // namespace adhex::fit
