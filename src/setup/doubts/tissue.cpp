#include "setup/doubts/tissue.hpp"

#include <cmath>

#include "fit/fibre.hpp"
#include "setup/doubts/sketch.hpp"

namespace adhex::setup {
namespace {

constexpr double most_error = 0.25;
/// What the spacing that a refusal names keeps the error within.
constexpr double fair_error = 0.1;
/// Tissue that conducts this share of what the best does is there to block.
constexpr double dense_scar = 0.01;
/// Along an axis of no more cells than this, a front has no room to travel.
constexpr int shallow = 3;

/// Drops dense scar from `sample`, and gives the medians of the rest.
Values typical_of(std::vector<Values>& sample) {
  const auto along = [](const Values& cell) { return diffusivity_of(cell, at_sigma_l); };
  const double best = quantile(values_of(sample, along), 0.98);
  std::erase_if(sample, [&](const Values& cell) { return along(cell) < dense_scar * best; });
  Values medians;
  for (std::size_t i = 0; i < sample.front().size(); ++i) {
    medians.push_back(median(values_of(sample, [&](const Values& cell) { return cell[i]; })));
  }
  return medians;
}

/// A speed goes with the root of a conductivity, and about so with a cell's rates.
std::array<double, 2> leeway_of(const Job& job, const Values& guess) {
  const auto& parameters = job.problem.parameters;
  std::array<double, 2> leeway{1, 1};
  for (const fit::Unknown& unknown : job.fit.unknowns) {
    if (unknown.is_fibre()) continue;
    const auto place = std::ranges::find(parameters, unknown.name, &model::Parameter::name);
    const double now = unknown.is_factor() ? 1 : guess[place - parameters.begin()];
    double down = unknown.bounds[0] / now;
    double up = unknown.bounds[1] / now;
    if (unknown.quickens < 0) std::tie(down, up) = std::pair(1 / up, 1 / down);
    if (!unknown.is_logarithmic()) std::tie(down, up) = std::pair(0.25, 4);
    leeway = {std::min(leeway[0], std::sqrt(down)), std::max(leeway[1], std::sqrt(up))};
  }
  return leeway;
}

using fit::dot;

double spacing_along(const Point& direction, const Grid& grid) {
  Point scaled{};
  for (int axis = 0; axis < 3; ++axis) scaled[axis] = direction[axis] * grid.spacing[axis];
  return std::sqrt(dot(scaled, scaled) / dot(direction, direction));
}

/// Of the `deep` axes' parts across `fibre`, the one that sees the widest spacing; or 0.
double spacing_across(const Point& fibre, const std::vector<int>& deep, const Grid& grid) {
  double widest = 0;
  for (const int axis : deep) {
    const double part = fibre == Point{} ? 0 : fibre[axis] / dot(fibre, fibre);
    Point across{-part * fibre[0], -part * fibre[1], -part * fibre[2]};
    across[axis] += 1;
    if (dot(across, across) > 0.3) widest = std::max(widest, spacing_along(across, grid));
  }
  return widest;
}

double round_down(double value) {
  const double unit = std::pow(10, std::floor(std::log10(value)) - 1);
  return std::floor(value / unit) * unit;
}

}  // namespace

TypicalTissue::TypicalTissue(const Job& job, std::vector<Values> sample)
    : problem_(job.problem),
      parameters_(typical_of(sample)),
      membrane_(equation_of(problem_), parameters_),
      converged_(membrane_.converged_speed()),
      leeway_(leeway_of(job, parameters_)) {
  find_courses(sample);
}

void TypicalTissue::find_courses(const std::vector<Values>& sample) {
  const Grid& grid = problem_.grid;
  std::vector<int> deep;
  for (int axis = 0; axis < 3; ++axis) {
    if (grid.shape[axis] > shallow) deep.push_back(axis);
  }
  std::vector<Course> along;
  std::vector<Course> across;
  for (const Values& cell : sample) {
    const Point whole{cell[at_fibre], cell[at_fibre + 1], cell[at_fibre + 2]};
    for (int axis = 0; axis < 3 && whole != Point{}; ++axis) {
      alignment_[axis] +=
          whole[axis] * whole[axis] / dot(whole, whole) / static_cast<double>(sample.size());
    }
    Point fibre{};
    for (const int axis : deep) fibre[axis] = whole[axis];
    const double lying = dot(fibre, fibre) / dot(whole, whole);
    const double transverse = diffusivity_of(cell, at_sigma_t);
    if (lying > 0) {
      along.push_back({std::lerp(transverse, diffusivity_of(cell, at_sigma_l), lying),
                       spacing_along(fibre, grid)});
    }
    const double spacing = spacing_across(fibre, deep, grid);
    if (spacing > 0) across.push_back({transverse, spacing});
  }
  if (2 * along.size() >= sample.size()) along_ = quantile(along, 0.5, &Course::coarseness);
  if (2 * across.size() >= sample.size()) across_ = quantile(across, 0.5, &Course::coarseness);
}

double TypicalTissue::quickest() const {
  return *converged_ * std::sqrt(std::max(diffusivity_of(parameters_, at_sigma_l),
                                          diffusivity_of(parameters_, at_sigma_t)));
}

double TypicalTissue::slowest() const {
  return *converged_ * std::sqrt(std::min(diffusivity_of(parameters_, at_sigma_l),
                                          diffusivity_of(parameters_, at_sigma_t)));
}

Point TypicalTissue::axis_speeds() const {
  Point speeds = alignment_;
  for (double& x : speeds) {
    x = *converged_ * std::sqrt(std::lerp(diffusivity_of(parameters_, at_sigma_t),
                                          diffusivity_of(parameters_, at_sigma_l), x));
  }
  return speeds;
}

std::vector<SpeedSample> TypicalTissue::speeds_at(
    const std::vector<std::pair<Point, Values>>& cells) const {
  std::vector<SpeedSample> speeds;
  for (const auto& [at, cell] : cells) {
    const double along = diffusivity_of(cell, at_sigma_l);
    if (along < dense_scar * diffusivity_of(parameters_, at_sigma_l)) continue;
    speeds.push_back({at,
                      {cell[at_fibre], cell[at_fibre + 1], cell[at_fibre + 2]},
                      *converged_ * std::sqrt(along),
                      *converged_ * std::sqrt(diffusivity_of(cell, at_sigma_t))});
    if (speeds.size() == SpeedSample::in_a_job) break;
  }
  return speeds;
}

double TypicalTissue::error_on(const Course& course, double refined, double dt) const {
  const double error = membrane_.speed_error(*converged_, course.coarseness() / refined, dt);
  return std::round(1000 * error) / 1000 + 0.0;
}

SpeedError TypicalTissue::speed_error(double quicker) const {
  SpeedError error;
  if (along_) error.along = error_on(*along_, quicker, problem_.dt);
  if (across_) error.across = error_on(*across_, quicker, problem_.dt);
  return error;
}

std::optional<Doubt> TypicalTissue::doubt_resolution(double quicker) const {
  if (!along_ && !across_) return std::nullopt;
  const Course worst =
      !along_ || (across_ && across_->coarseness() > along_->coarseness()) ? *across_ : *along_;
  if (std::abs(error_on(worst, quicker, problem_.dt)) <= most_error) return std::nullopt;
  const std::string finding = "in typical tissue a front " + describe(speed_error(quicker));
  const double dt = std::min(problem_.dt, equation_of(problem_).info().longest_step);
  if (std::abs(error_on(worst, quicker, dt / 8)) <= fair_error) {
    return Doubt{"coarse-step",
                 fmt::format("time.dt = {} ms is too long: {}", problem_.dt, finding),
                 fmt::format("Use a step of {:g} ms or less", round_down(dt / 8))};
  }
  // No front is resolved on cells much wider than its foot, so the search starts there.
  double refined = std::max(1.0, worst.coarseness() * *converged_ / quicker / 3);
  for (int i = 0; i < 16 && std::abs(error_on(worst, quicker * refined, dt)) > fair_error; ++i) {
    refined *= 1.15;
  }
  return Doubt{"coarse-grid",
               fmt::format("the grid is too coarse: at {:.3g} mm, {}", worst.spacing, finding),
               fmt::format("A spacing of {:g} mm or less keeps the error within {:g}%",
                           round_down(worst.spacing / refined), 100 * fair_error)};
}

}  // namespace adhex::setup
