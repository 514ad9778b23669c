#include "formats/inputs/velocities.hpp"

#include <algorithm>
#include <cmath>
#include <list>

#include "formats/doubts/sketch.hpp"
#include "formats/doubts/tissue.hpp"
#include "formats/inputs/fibre.hpp"
#include "formats/inputs/plane_front.hpp"
#include "formats/job/record.hpp"
#include "model/tissue.hpp"

namespace adhex::formats {
namespace {

/// m/s. No heart tissue is half as fast.
constexpr double fastest = 10;
/// A parameter sets the speed if a quarter more of it changes that by this share.
constexpr double slight_change = 0.005;
/// For fibres that a fit moves. It is about as oblique as a random direction in a plane.
constexpr Point unknown_fibre{2, 1, 0};

constexpr std::array courses{std::pair(at_sigma_l, Course::along_fibre),
                             std::pair(at_sigma_t, Course::across_fibre)};

bool is_fitted(const JobFile& file, const std::string& parameter) {
  return std::ranges::any_of(file.fit.settings.unknowns, [&](const fit::Unknown& unknown) {
    return std::ranges::count(unknown.targets, parameter) > 0;
  });
}

/// A continued fit keeps the curves, and so the bounds, of the one that it continues.
FieldSpec first_guess(const JobFile& file, const FieldSpec& spec) {
  if (spec.array() == nullptr || !file.fit.replaced.contains(*spec.array())) return spec;
  const FieldSpec guess = file.fit.replaced.at(*spec.array()).value_or(spec);
  return guess.array() == nullptr || has_array(file.arrays, *guess.array()) ? guess : spec;
}

/// Reads a job's parameters at some hundred cells of its tissue.
class Sampler {
 public:
  Sampler(const JobFile& file, ArrayShelf& shelf, const Grid& grid) : shelf_(shelf), grid_(grid) {
    std::optional<Field> mask;
    if (file.grid.mask) mask.emplace(*file.grid.mask, shelf, grid);
    const int widest = std::max(grid.shape[0], grid.shape[1]);
    for (int rows = 16; cells_.empty() && rows < 16 * widest; rows *= 4) find_cells(mask, rows);
  }

  /// 1 if it has no usable value. That is refused when the field is cut.
  double typical(const FieldSpec& spec) const {
    if (spec.number() != nullptr) return *spec.number();
    const Field field(spec, shelf_, grid_);
    Values values = values_of(cells_, [&](const Box& cell) { return field.read(cell).front(); });
    std::erase_if(values, [](double value) { return !std::isfinite(value); });
    return values.empty() ? 1 : median(std::move(values));
  }

  /// The one that lies as obliquely to the grid as most do.
  Point typical_fibre(const FieldSpec& spec) const {
    const Field field(spec, shelf_, grid_, 3);
    std::vector<Point> fibres;
    for (const Box& cell : cells_) {
      const Values f = field.read(cell);
      if (const auto fibre = unit_fibre({f[0], f[1], f[2]})) fibres.push_back(*fibre);
    }
    const auto alignment = [](const Point& f) {
      return std::pair(std::max({std::abs(f[0]), std::abs(f[1]), std::abs(f[2])}), f);
    };
    return fibres.empty() ? unknown_fibre : quantile(std::move(fibres), 0.5, alignment);
  }

 private:
  /// Along so many rows for each of the first two axes.
  void find_cells(const std::optional<Field>& mask, int rows) {
    const Index& shape = grid_.shape;
    const Index counts{std::min(rows, shape[0]), std::min(rows, shape[1]), 1};
    Sketch<Box, 256> sketch;
    Box{{}, counts}.for_each([&](Index first) {
      for (int axis = 0; axis < 2; ++axis)
        first[axis] = static_cast<int>((first[axis] + 0.5) * shape[axis] / counts[axis]);
      const Box row{first, first + Index{1, 1, shape[2]}};
      const Values tissue = mask ? mask->read(row) : Values(row.size(), 1);
      row.for_each([&](Index cell) {
        if (!is_set(tissue[cell[2]])) return;
        sketch.add(grid_.box().index(cell), [&] { return Box{cell, cell + Index{1, 1, 1}}; });
      });
    });
    cells_ = sketch.items();
  }

  ArrayShelf& shelf_;
  const Grid& grid_;
  std::vector<Box> cells_;
};

void check_velocity(const std::string& key, double velocity) {
  if (velocity <= fastest) return;
  bad_input(
      "{} has {:.4g}, but it is in m/s, and no heart tissue reaches {} m/s; cm/s must be "
      "divided by 100",
      key, velocity, fastest);
}

/// A job's typical tissue, and the plane fronts in it.
class Tuner {
 public:
  Tuner(const JobFile& file, ArrayShelf& shelf, const model::Problem& problem)
      : file_(file), problem_(problem), infos_(equation_of(problem).info().parameters) {
    const Sampler sampler(file, shelf, problem.grid);
    for (const model::ParameterInfo& info : infos_) {
      const auto given = file.parameters.find(info.name);
      const FieldSpec spec =
          given == file.parameters.end() ? FieldSpec{} : first_guess(file, given->second);
      const double value = tissue_.emplace_back(sampler.typical(spec));
      if (!allows(info.sign, value)) tissue_.back() = 1;  // It is refused when it is cut.
      if (!spec.is_velocity) continue;
      check_velocity(describe(spec), value);
      velocities_[info.name] = tissue_.back();
    }
    if (is_fitted(file, fibre_names[0])) {
      std::ranges::copy(unknown_fibre, &tissue_[at_fibre]);
    } else if (file.fibres) {
      std::ranges::copy(sampler.typical_fibre(*file.fibres), &tissue_[at_fibre]);
    }
    converged_ = Membrane(equation_of(problem), tissue_).converged_speed();
  }

  /// Empty if the cells carry no front. An oblique front feels both conductivities, so each round
  /// takes their ratio from the last.
  SpeedCurves find_curves() {
    const int rounds = velocities_.empty() ? 1 : 3;
    if (!converged_) return {};
    for (const auto& [place, course] : courses) {
      if (velocities_.contains(infos_[place].name)) tissue_[place] *= tissue_[place];
    }
    SpeedCurves curves;
    for (int round = 0; round < rounds; ++round) {
      for (const auto& [place, course] : courses) {
        const auto curve = curve_of(PlaneFront(problem_, tissue_, course, *converged_));
        if (!curve) return {};
        curves[infos_[place].name] = *curve;
      }
      for (const auto& [place, course] : courses) {
        const auto given = velocities_.find(infos_[place].name);
        if (given == velocities_.end()) continue;
        tissue_[place] = curves[given->first].conductivity(given->second);
      }
    }
    return curves;
  }

  /// The name of another parameter that differs from cell to cell, and sets the speed too.
  std::optional<std::string> rival(const SpeedCurve& along) const {
    const double conductivity = along.roots.back() * along.roots.back() / 2;
    const auto speed = [&](const Values& tissue) {
      return PlaneFront(problem_, tissue, Course::along_fibre, converged_.value())
          .speed(conductivity);
    };
    for (std::size_t i = at_chi; i < infos_.size(); ++i) {
      const std::string& name = infos_[i].name;
      if (file_.parameters.at(name).array() == nullptr && !is_fitted(file_, name)) continue;
      Values changed = tissue_;
      changed[i] *= 1.25;
      if (std::abs(speed(changed) / speed(tissue_) - 1) > slight_change) return name;
    }
    return std::nullopt;
  }

 private:
  std::optional<SpeedCurve> curve_of(const PlaneFront& front) {
    for (const auto& [other, curve] : known_) {
      if (front.is_like(other)) return curve;
    }
    return known_.emplace_back(front, front.curve()).second;
  }

  const JobFile& file_;
  const model::Problem& problem_;
  const std::vector<model::ParameterInfo>& infos_;
  Values tissue_;
  std::optional<double> converged_;
  std::list<std::pair<PlaneFront, std::optional<SpeedCurve>>> known_;
  std::map<std::string, double> velocities_;  ///< The typical ones, by their conductivities' names.
};

void tune_bounds(FitSpec& fit, const std::string& name, const SpeedCurve& curve) {
  const auto unknown = std::ranges::find(fit.settings.unknowns, name, &fit::Unknown::name);
  auto& bounds = unknown == fit.settings.unknowns.end() ? fit.target_bounds[name] : unknown->bounds;
  check_velocity("fit.bounds." + velocity_names.at(name), bounds[1]);
  for (double& bound : bounds) bound = curve.conductivity(bound);
}

}  // namespace

bool has_velocities(const JobFile& file) {
  const auto is_velocity = [&](const auto& entry) {
    return first_guess(file, entry.second).is_velocity;
  };
  return !file.fit.velocity_bounds.empty() || std::ranges::any_of(file.parameters, is_velocity);
}

SpeedCurves tune_conductivities(JobFile& file, ArrayShelf& shelf, const model::Problem& problem,
                                Notes& notes) {
  Tuner tuner(file, shelf, problem);
  SpeedCurves curves = tuner.find_curves();
  if (curves.empty()) {
    bad_input("no conductivity gives a velocity: these cells carry no front at a step of {} ms",
              problem.dt);
  }
  if (const auto rival = tuner.rival(curves.at("sigma_l"))) {
    bad_input(
        "{} sets the front's speed too, and is a field or is fitted, so no one conductivity gives "
        "a velocity; give sigma_l and sigma_t in S/m",
        *rival);
  }
  for (const auto& [name, curve] : curves) {
    if (file.fit.velocity_bounds.contains(name)) tune_bounds(file.fit, name, curve);
    FieldSpec& spec = file.parameters.at(name);
    if (!spec.is_velocity) continue;
    if (const double* velocity = spec.number()) {
      notes.push_back(fmt::format("{} = {} m/s is {} = {:.4g} S/m on this grid and at this step",
                                  spec.key, *velocity, name, curve.conductivity(*velocity)));
      spec.value = curve.conductivity(*velocity);
    }
    spec.tuning = std::make_shared<SpeedCurve>(curve);
  }
  return curves;
}

SpeedCurves curves_for_result(const JobFile& file, ArrayShelf& shelf,
                              const model::Problem& problem) {
  if (!is_fitted(file, "sigma_l") && !is_fitted(file, "sigma_t")) return {};
  Tuner tuner(file, shelf, problem);
  SpeedCurves curves = tuner.find_curves();
  return curves.empty() || tuner.rival(curves.at("sigma_l")) ? SpeedCurves() : curves;
}

}  // namespace adhex::formats
