#include "fit/turn.hpp"

#include <algorithm>

#include "fit/fibre.hpp"
#include "fit/registers.hpp"

namespace adhex::fit {
namespace {

int thinnest_axis(const Grid& grid) {
  return std::ranges::min(Index{2, 1, 0}, {},
                          [&](int axis) { return (grid.shape[axis] - 1) * grid.spacing[axis]; });
}

/// A unit vector across the fibre: perpendicular to the axis, or else as near to it as can be.
Point turned(const Point& fibre, int axis, bool towards_axis) {
  if (std::abs(fibre[axis]) > 0.9) axis = (axis + 1) % 3;
  Point to{};
  to[axis] = 1;
  return normalised(towards_axis ? across(fibre, to) : cross(to, fibre));
}

/// Calls turn(along, across, fibre) for each crossed cell of the registers that `named` gives.
void for_each_crossed(const Anisotropy& of, const auto& named, auto& registers, const auto& turn) {
  const auto at = [&](const std::string& name) -> Values& { return registers.at(named(name)); };
  Values& along = at(of.along.name);
  Values& across = at(of.across.name);
  const std::array parts{&at(of.fibre.targets[0]), &at(of.fibre.targets[1]),
                         &at(of.fibre.targets[2])};
  for (std::size_t i = 0; i < along.size(); ++i) {
    if (across[i] <= along[i]) continue;
    Point fibre{(*parts[0])[i], (*parts[1])[i], (*parts[2])[i]};
    turn(along[i], across[i], fibre);
    for (int c = 0; c < 3; ++c) (*parts[c])[i] = fibre[c];
  }
}

void turn_targets_in(auto& registers, const Anisotropy& of, const Grid& grid) {
  const int axis = thinnest_axis(grid);
  if (!grid.thin(axis)) return;
  const Range of_along(of.along);
  const Range of_across(of.across);
  for_each_crossed(
      of, std::identity(), registers, [&](double& along, double& across, Point& fibre) {
        const bool allowed =
            of_along.nearest_value(across) == across && of_across.nearest_value(along) == along;
        if (!allowed || fibre[axis] != 0) return;
        std::swap(along, across);
        fibre = turned(fibre, axis, false);
      });
}

}  // namespace

std::optional<Anisotropy> fitted_anisotropy(const Settings& settings) {
  const auto& all = settings.unknowns;
  const auto fibre = std::ranges::find_if(all, &Unknown::is_fibre);
  const auto along = std::ranges::find(all, "sigma_l", &Unknown::name);
  const auto across = std::ranges::find(all, "sigma_t", &Unknown::name);
  if (fibre == all.end() || along == all.end() || across == all.end()) return std::nullopt;
  if (!along->is_logarithmic() || !across->is_logarithmic()) return std::nullopt;
  return Anisotropy{*fibre, *along, *across};
}

std::vector<ExactSum> sum_torque(const SumTorque& op, const Registers& registers) {
  std::vector<const Values*> parts;
  for (const std::string& name : op.fibre.targets) {
    parts.push_back(&registers.read(iterate_name(name, op.evaluation)));
  }
  std::vector<ExactSum> sums(3);
  for (std::size_t i = 0; i < parts[0]->size(); ++i) {
    Point fibre{};
    Point slope{};
    for (int c = 0; c < 3; ++c) {
      const Iterate iterate = Iterate::unpack((*parts[c])[i]);
      fibre[c] = iterate.level;
      slope[c] = iterate.slope;
    }
    const Point torque = cross(fibre, slope);
    for (int c = 0; c < 3; ++c) sums[c].add(torque[c]);
  }
  return sums;
}

void rotate(const Rotate& op, Registers& registers) {
  Values& x = registers.at(level_name(op.fibre.targets[0]));
  Values& y = registers.at(level_name(op.fibre.targets[1]));
  Values& z = registers.at(level_name(op.fibre.targets[2]));
  for (std::size_t i = 0; i < x.size(); ++i) {
    const Point move = cross(op.by, {x[i], y[i], z[i]});
    const Point fibre = normalised({x[i] + move[0], y[i] + move[1], z[i] + move[2]});
    x[i] = static_cast<float>(fibre[0]);
    y[i] = static_cast<float>(fibre[1]);
    z[i] = static_cast<float>(fibre[2]);
  }
}

double count_crossed(const CountCrossed& op, const Registers& registers) {
  const Values& along = registers.read(op.of.along.name);
  const Values& across = registers.read(op.of.across.name);
  double count = 0;
  for (std::size_t i = 0; i < along.size(); ++i) {
    if (across[i] > op.ratio * along[i]) ++count;
  }
  return count;
}

void turn_levels(const TurnLevels& op, const Grid& grid, Registers& registers) {
  const int axis = thinnest_axis(grid);
  const Range of_along(op.of.along);
  const Range of_across(op.of.across);
  for_each_crossed(op.of, level_name, registers, [&](double& along, double& across, Point& fibre) {
    along = of_along.nearest_level(std::exchange(across, of_across.nearest_level(along)));
    fibre = turned(fibre, axis, op.through_wall && !grid.thin(axis));
    for (double& part : fibre) part = static_cast<float>(part);
  });
}

void turn_targets(const Anisotropy& of, const Grid& grid, Registers& registers) {
  turn_targets_in(registers, of, grid);
}

void turn_targets(const Anisotropy& of, const Grid& grid, Fields& fields) {
  turn_targets_in(fields, of, grid);
}

}  // namespace adhex::fit
