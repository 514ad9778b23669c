#include "setup/velocities/plane_front.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "fit/fibre.hpp"
#include "model/reference/simulation.hpp"
#include "setup/cutters/spectrum.hpp"
#include "setup/doubts/tissue.hpp"

namespace adhex::setup {
namespace {

using fit::dot;
using fit::normalised;

/// Of a lattice direction. On equal spacings, one then lies within 13 degrees of any direction.
constexpr int largest_rough_index = 3;
/// A cable has about so many times the cells of one along an axis.
constexpr int largest_index = 32;
/// In radians. On a coarse grid, a degree towards the fibre changes the speed across it by up to
/// 1%. A turn about the fibre, or of a front that runs along it, matters less.
constexpr double leeway_towards_fibre = 0.007;
constexpr double leeway_about_fibre = 0.06;
constexpr double leeway_along_fibre = 0.025;
constexpr double leeway_along_fibre_in_cubes = 0.08;

/// Its length is that of one step of p i + q j + r k, inverted.
Point normal_of(const Index& direction, const Grid& grid) {
  return {direction[0] / grid.spacing[0], direction[1] / grid.spacing[1],
          direction[2] / grid.spacing[2]};
}

bool is_close(const Point& normal, const Point& wanted, const Point& fibre, const Grid& grid) {
  const Point off = fit::across(wanted, normal);
  const double angle = std::sqrt(dot(off, off));
  const bool cubes = std::ranges::min(grid.spacing) == std::ranges::max(grid.spacing);
  if (wanted == fibre) return angle < (cubes ? leeway_along_fibre_in_cubes : leeway_along_fibre);
  return angle < leeway_about_fibre && std::abs(dot(normal, fibre)) < leeway_towards_fibre;
}

/// The first that is close as the indices grow, or else the nearest.
Index lattice_direction(const Point& wanted, const Point& fibre, const Grid& grid, Aim aim) {
  Point steps;
  for (int axis = 0; axis < 3; ++axis) steps[axis] = wanted[axis] * grid.spacing[axis];
  const double longest = std::max({std::abs(steps[0]), std::abs(steps[1]), std::abs(steps[2])});
  Index best{};
  std::pair<bool, double> best_rank{false, 0};
  const int largest = aim == Aim::rough ? largest_rough_index : largest_index;
  for (int reach = 1; reach <= largest && !best_rank.first; ++reach) {
    Box near;
    for (int axis = 0; axis < 3; ++axis) {
      const double index = reach * steps[axis] / longest;
      near.lo[axis] = static_cast<int>(std::floor(index + 1e-9));
      near.hi[axis] = static_cast<int>(std::ceil(index - 1e-9)) + 1;
    }
    near.for_each([&](Index direction) {
      const Point normal = normalised(normal_of(direction, grid));
      const bool close = aim == Aim::close && is_close(normal, wanted, fibre, grid);
      const double cosine = dot(normal, wanted);
      if (std::pair(close, cosine - 1e-9) <= best_rank) return;
      best = direction;
      best_rank = {close, cosine};
    });
  }
  return best;
}

/// Of the directions across a unit fibre, one in which the grid has most room.
Point widest_across(const Point& fibre, const Grid& grid) {
  Point widest{};
  double most_room = 0;
  for (int axis = 0; axis < 3; ++axis) {
    Point unit{};
    unit[axis] = 1;
    const Point across = fit::across(fibre, unit);
    // No front runs along an axis of one cell, whatever its spacing.
    const double length = grid.shape[axis] > 1 ? grid.shape[axis] * grid.spacing[axis] : 1e-9;
    const double room = dot(across, across) * length;
    if (room > most_room) std::tie(widest, most_room) = std::pair(across, room);
  }
  return normalised(widest);
}

/// For each distance along the cable from 1 on, the rate at which a cell's voltage pulls another's.
Values pull_rates(model::Problem problem, const Values& tissue, const Index& direction) {
  const model::Equation& equation = equation_of(problem);
  problem.grid = {.shape = {5, 5, 5}, .spacing = problem.grid.spacing};
  problem.beats.assign(1, {});
  problem.parameters.clear();
  for (const model::ParameterInfo& info : equation.info().parameters)
    problem.parameters.push_back({info.name, tissue[problem.parameters.size()]});
  const Cells cells(problem.grid, problem.grid.box(), 1, {});
  const model::ReferenceInputs none;
  model::reference::Simulation simulation(problem, equation, cells, none);
  model::reference::State state = simulation.start(problem.beats.front(), nullptr);
  const auto voltage = [&](const Index& cell) -> double& {
    return state[simulation.voltage(cells.owned_index(cell))];
  };
  const Index centre{2, 2, 2};
  voltage(centre) += 1;
  simulation.advance(state, 0);
  Values rates(std::abs(direction[0]) + std::abs(direction[1]) + std::abs(direction[2]));
  Box{{-1, -1, -1}, {2, 2, 2}}.for_each([&](Index by) {
    const int distance = by[0] * direction[0] + by[1] * direction[1] + by[2] * direction[2];
    if (distance > 0) rates[distance - 1] += (voltage(centre + by) - voltage({})) / problem.dt;
  });
  return rates;
}

}  // namespace

Point heading_of(Course course, const Point& fibre, const Grid& grid) {
  if (course == Course::along_fibre) return fibre;
  const Point first = widest_across(fibre, grid);
  if (course == Course::across_fibre) return first;
  Point heading = fit::cross(fibre, first);
  if (course == Course::aside) return heading;
  for (int axis = 0; axis < 3; ++axis)
    heading[axis] += course == Course::diagonal ? first[axis] : -first[axis];
  return normalised(heading);
}

PlaneFront::PlaneFront(const model::Problem& problem, Values tissue, Course course,
                       double converged, Aim aim)
    : membrane_(equation_of(problem), tissue),
      converged_(converged),
      dt_(problem.dt),
      capacity_(tissue[at_chi] * tissue[at_cm]) {
  const bool along = course == Course::along_fibre;
  const Point fibre = normalised({tissue[at_fibre], tissue[at_fibre + 1], tissue[at_fibre + 2]});
  const Index direction =
      lattice_direction(heading_of(course, fibre, problem.grid), fibre, problem.grid, aim);
  const Point normal = normal_of(direction, problem.grid);
  std::ranges::copy(along ? normal : fit::across(normalised(normal), fibre), &tissue[at_fibre]);
  gap_ = 1 / std::sqrt(dot(normal, normal));
  couplings_ = pull_rates(problem, tissue, direction);
  const double diffusivity = diffusivity_of(tissue, along ? at_sigma_l : at_sigma_t);
  for (double& coupling : couplings_) coupling *= gap_ * gap_ / diffusivity;
}

bool PlaneFront::is_like(const PlaneFront& other) const {
  if (gap_ != other.gap_ || couplings_.size() != other.couplings_.size()) return false;
  for (int apart = 1; apart <= std::ssize(couplings_); ++apart) {
    const double difference = couplings_[apart - 1] - other.couplings_[apart - 1];
    if (!(std::abs(difference) * apart * apart < 1e-4)) return false;
  }
  return true;
}

double PlaneFront::speed(double conductivity, const Values& start) const {
  const double root = std::sqrt(conductivity / capacity_);
  return root * membrane_.front_speed(1 / converged_, {gap_ / root, couplings_, start}, dt_);
}

double PlaneFront::top_conductivity() const {
  const int waves = std::max(64, 7 * static_cast<int>(couplings_.size()));
  constexpr double fine_cells_per_foot = 6;
  double stiffest = 0;
  for (int wave = 1; wave <= waves; ++wave) {
    double rate = 0;
    for (int i = 0; i < std::ssize(couplings_); ++i) {
      if (couplings_[i] == 0) continue;
      rate += 2 * couplings_[i] * (1 - cosine((i + 1) * wave * std::numbers::pi / waves));
    }
    stiffest = std::max(stiffest, rate / (gap_ * gap_));
  }
  const double fine = fine_cells_per_foot * converged_;
  return capacity_ * std::min(2 / dt_ - membrane_.stiffness(), 4 * fine * fine) / stiffest;
}

double PlaneFront::coarse_conductivity() const {
  return capacity_ * (gap_ * converged_) * (gap_ * converged_);
}

double PlaneFront::converged_speed(double conductivity) const {
  return converged_ * std::sqrt(conductivity / capacity_);
}

}  // namespace adhex::setup
