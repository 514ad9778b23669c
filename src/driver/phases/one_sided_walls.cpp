// Points on one surface of a wall show only a mean through it: a deeper layer could undo any change
// of the layer that they lie on. So a cell needs points on both sides, or within the wall. Their
// outward normals then cancel round it, while those of one surface add up. The figures are in
// journal/bugs/truth-1.md.
#include <algorithm>
#include <cmath>

#include "driver/phases/checks.hpp"
#include "driver/phases/edges.hpp"

namespace adhex::driver {
namespace {

using fit::Combine;
using fit::Map;
using fit::Pair;

/// mm. A cell lies on a surface if the tissue ends within this. A wall that is no thicker is a
/// sheet.
constexpr double skin = 1;
/// Of the wall's thickness: a blur by this mixes its two surfaces.
constexpr double mixing_width = 0.7;
/// The length of the points' mean normal, which is 1 on one flat surface.
constexpr double most_lopsided = 0.45;
/// Points lie all through a thick wall unless so many more of them than of its cells are on its
/// surfaces.
constexpr double least_crowding = 1.25;
/// The verdict tells of it if so much of the trusted tissue has lost its trust.
constexpr double telling_share = 0.1;

const std::string points_name = "sided.points";
const std::string length_name = "sided.length";
const std::string part_name = "sided.part";
const std::string other_name = "sided.other";
const std::string lopsided_name = "sided.cells";

/// Writes 1 or -1 where the tissue ends on only one side along an axis, and else 0.
void add_outward(const Grid& grid, int axis, Ops& ops) {
  const Edge low{axis, -1, grid.spacing[axis]};
  const Edge high{axis, 1, grid.spacing[axis]};
  low.add_beyond(low.cells_in(skin), part_name, ops);
  high.add_beyond(high.cells_in(skin), other_name, ops);
  ops.emplace_back(Combine{part_name, {{1, part_name}, {-1, other_name}}});
}

void add_square_to(const std::string& sum, Ops& ops) {
  ops.insert(ops.end(), {Map{Map::square, part_name}, Combine{sum, {{1, sum}, {1, part_name}}}});
}

/// Writes the points in each cell, but for electrodes, which hear the wall's depth.
void add_points(const Fitted& fitted, fit::Phase phase, Ops& ops) {
  ops.emplace_back(Combine{points_name});
  for (const Recording& of : fitted.recordings()) {
    if (!of.shows(phase) || of.kind == model::Output::signals) continue;
    const bool is_trace = of.kind == model::Output::traces;
    ops.emplace_back(Combine{part_name});
    if (is_trace)
      ops.emplace_back(sweep::CountReceivers{of.beat, part_name});
    else
      ops.emplace_back(fitted.weighing(of, part_name));
    ops.emplace_back(
        Combine{points_name, {{1, points_name}, {is_trace ? 1 : of.points, part_name}}});
  }
}

/// Finds the width over which normals are to be averaged, or leaves it 0 if nothing is lopsided.
/// Leaves the points, and the length of each cell's outward vector.
Routine measure_wall(const Fitted& fitted, fit::Phase phase, double& width) {
  const Grid& grid = fitted.problem.grid;
  Ops ops{Combine{length_name}};
  add_points(fitted, phase, ops);
  for (int axis = 0; axis < 3; ++axis) {
    add_outward(grid, axis, ops);
    add_square_to(length_name, ops);
  }
  ops.insert(
      ops.end(),
      {fit::Copy{length_name, part_name}, Map{Map::positive, part_name}, fit::SumRegions{part_name},
       fit::SumRegions{points_name}, fit::SumRegions{points_name, 0, part_name},
       Combine{length_name, {{1, length_name}, {-1, part_name}}, 1}, Map{Map::root, length_name}});
  Values sums;
  co_await fitted.fit.add_up(std::move(ops), sums);
  const double outer_cells = sums[0];
  const double outer_share = outer_cells / sums[1];
  const double points = sums[2];
  if (!(sums[4] > points * std::min(least_crowding * outer_share, most_lopsided))) co_return;
  const double area = outer_cells * grid.spacing[0] * grid.spacing[1] * grid.spacing[2] / skin;
  const double thickness = 2 * skin / outer_share;
  const double between_points = std::sqrt(area / points);
  width = std::min(std::max(mixing_width * thickness, between_points), fitted.ending.radius);
}

/// Writes a positive value where the points around lie on one side. `blur` adds a register's blur.
void add_lopsided_cells(const Grid& grid, const auto& blur, Ops& ops) {
  ops.insert(ops.end(),
             {Combine{lopsided_name}, Pair{length_name, Pair::quotient, points_name, length_name}});
  for (int axis = 0; axis < 3; ++axis) {
    add_outward(grid, axis, ops);
    ops.emplace_back(Pair{part_name, Pair::product, part_name, length_name});
    blur(part_name);
    add_square_to(lopsided_name, ops);
  }
  blur(points_name);
  ops.insert(ops.end(),
             {Map{Map::root, lopsided_name},
              Combine{lopsided_name, {{1, lopsided_name}, {-most_lopsided, points_name}}}});
  // Each surface still leans its own way, but the middle of a wall between two does not.
  blur(lopsided_name);
}

void add_count_of_trusted(const std::string& trust, Ops& ops) {
  ops.insert(ops.end(), {Combine{part_name, {{1, trust}}, -0.5}, Map{Map::positive, part_name},
                         fit::SumRegions{part_name}});
}

bool may_have_layers(const Fitted& fitted) {
  return fitted.is_heart() && fitted.settings.regions == 0 &&
         std::ranges::min(fitted.problem.grid.shape) > 1;
}

fit::Drop drop_of_measures() { return {{points_name, length_name, part_name, other_name}}; }

}  // namespace

Routine mark_one_sided_walls(const Fitted& fitted, fit::Phase phase, std::string into) {
  double width = 0;
  if (may_have_layers(fitted)) co_await measure_wall(fitted, phase, width);
  Ops ops{Combine{lopsided_name}};
  // After the checks there may be no coarse grid.
  const auto blur = [&](const std::string& name) { add_blur(name, width, ops); };
  if (width > 0) add_lopsided_cells(fitted.problem.grid, blur, ops);
  ops.insert(ops.end(), {fit::Copy{lopsided_name, into}, Map{Map::positive, into},
                         fit::Drop{{lopsided_name}}, drop_of_measures()});
  std::ranges::move(ops, std::back_inserter(fitted.fit.ops));
}

Routine doubt_one_sided_walls(const Fitted& fitted) {
  if (!may_have_layers(fitted)) co_return;
  const Grid& grid = fitted.problem.grid;
  double lost = 0;
  for (const fit::Phase phase : fit::all_phases) {
    const std::vector<fit::Unknown> shown = fitted.trust().unknowns_of(phase);
    if (shown.empty()) continue;
    double width = 0;
    co_await measure_wall(fitted, phase, width);
    Ops ops;
    const auto count_trusted = [&] {
      for (const fit::Unknown& unknown : shown)
        add_count_of_trusted(fit::trust_name_of(fitted.settings, unknown), ops);
    };
    if (width > 0) {
      count_trusted();
      const auto blur = [&](const std::string& name) { add_blur(fitted, name, width, ops); };
      add_lopsided_cells(grid, blur, ops);
      add_unplacing(fitted.settings, shown, lopsided_name, ops);
      count_trusted();
    }
    ops.emplace_back(drop_of_measures());
    Values sums;
    co_await fitted.fit.add_up(std::move(ops), sums);
    const std::size_t after = sums.size() / 2;
    for (std::size_t i = 0; i < after; i += 2)
      lost = std::max(lost, (sums[i] - sums[after + i]) / std::max(sums[i], 1.0));
  }
  if (lost < telling_share) co_return;
  fitted.ending.verdict.remark(
      Concern::one_sided_wall,
      "Where the wall is mapped on one side only, the fit shows the mean through the wall and not "
      "its layers, so the trust there is under 0.5. Points on the other side or within the wall "
      "would tell.");
}

}  // namespace adhex::driver
