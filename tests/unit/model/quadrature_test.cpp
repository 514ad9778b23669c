// The kernel against the model's definition, written again with none of the kernel's arithmetic:
// element matrices by quadrature, and the cell model as it is published.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "unit/model/stepped_blocks.hpp"

namespace adhex::model {
namespace {

using Matrix = std::array<Point, 3>;

Matrix element_diffusivity(const TissueCase& given, Index element) {
  Matrix mean{};
  element_corners.for_each([&](Index corner) {
    const auto value = [&](int parameter) { return given.value(parameter, element + corner); };
    const double length = std::hypot(value(2), value(3), value(4));
    for (int a = 0; a < 3; ++a) {
      for (int b = 0; b < 3; ++b) {
        const double along = (value(0) - value(1)) * value(2 + a) / length * value(2 + b) / length;
        mean[a][b] += ((a == b ? value(1) : 0) + along) / (value(5) * value(6)) / 8;
      }
    }
  });
  return mean;
}

Point shape_gradient(const Problem& problem, Index corner, Index point) {
  const Grid& grid = problem.grid;
  const double spread = problem.quadrature == Quadrature::gauss ? 1 / std::sqrt(3.0) : 1;
  Point gradient{1, 1, 1};
  for (int a = 0; a < 3; ++a) {
    for (int b = 0; b < 3; ++b) {
      const double x = 0.5 + (point[b] - 0.5) * spread;
      gradient[a] *= a == b ? (2 * corner[b] - 1) / grid.spacing[b] : corner[b] == 1 ? x : 1 - x;
    }
  }
  return gradient;
}

/// K and the mass, both over a cell's volume.
struct Assembled {
  std::vector<std::map<std::size_t, double>> rows;
  Values mass;
};

void add_element(const TissueCase& given, Index element, Assembled& to) {
  const Grid& grid = given.problem.grid;
  const Matrix d = element_diffusivity(given, element);
  element_corners.for_each([&](Index i) {
    to.mass[grid.global_index(element + i)] += 1.0 / 8;
    element_corners.for_each([&](Index j) {
      double& entry = to.rows[grid.global_index(element + i)][grid.global_index(element + j)];
      element_corners.for_each([&](Index point) {
        const Point left = shape_gradient(given.problem, i, point);
        const Point right = shape_gradient(given.problem, j, point);
        for (int m = 0; m < 9; ++m) entry += left[m / 3] * d[m / 3][m % 3] * right[m % 3] / 8;
      });
    });
  });
}

Assembled assemble(const TissueCase& given) {
  const Grid& grid = given.problem.grid;
  Assembled result{decltype(Assembled::rows)(grid.box().size()), Values(grid.box().size())};
  grid.box().for_each([&](Index element) {
    bool active = true;
    element_corners.for_each([&](Index corner) {
      const Index cell = grid.wrap(element + corner);
      active = active && grid.box().contains(cell) && given.tissue(cell);
    });
    if (active) add_element(given, element, result);
  });
  return result;
}

double stimulus_at(const TissueCase& given, std::size_t cell, int step) {
  const Grid& grid = given.problem.grid;
  double sum = 0;
  for (const Stimulus& stimulus : given.problem.beats[0].stimuli) {
    const bool covered = stimulus.shape == Stimulus::Shape::region
                             ? given.fields.at(stimulus.region)[cell] != 0
                             : stimulus.covers(grid.position(grid.box().cell(cell)));
    if (covered && stimulus.first_step <= step && step < stimulus.end_step) {
      sum += stimulus.amplitude;
    }
  }
  return sum;
}

struct Solution {
  Values v;
  Values h;
  std::map<std::uint64_t, int> crossings;
};

Solution solve(const TissueCase& given) {
  const auto [rows, mass] = assemble(given);
  const double dt = given.problem.dt;
  Solution now{Values(mass.size())};
  for (const double m : mass) now.h.push_back(m > 0 ? 1 : 0);
  for (int step = 0; step < given.problem.steps; ++step) {
    const Values old = now.v;
    for (std::size_t i = 0; i < mass.size(); ++i) {
      if (mass[i] == 0) continue;
      double kv = 0;
      for (const auto& [j, entry] : rows[i]) kv += entry * old[j];
      const double v = old[i];
      const double h = now.h[i];
      const double x = std::clamp((v - 0.13) / 0.05 + 0.5, 0.0, 1.0);
      const double s = x * x * (3 - 2 * x);
      const double reaction = h * v * (v - 0.13) * (1 - v) / 0.3 - (1 - h) * v / 6;
      now.v[i] += dt * (-kv / mass[i] + reaction + stimulus_at(given, i, step));
      now.h[i] += dt * ((1 - s) * (1 - h) / 120 - s * h / 150);
      if (v < 0.5 && 0.5 <= now.v[i]) now.crossings.emplace(i, step);
    }
  }
  return now;
}

void expect_agreement(const TissueCase& given, std::size_t& crossings) {
  const Solution expected = solve(given);
  SteppedBlocks blocks(given);
  std::map<std::uint64_t, int> found;
  for (const auto& [cell, sample] : blocks.forward()) found[cell] = sample.step;
  EXPECT_EQ(found, expected.crossings);
  crossings += found.size();
  const Values v = blocks.gather(Vector::state, 0);
  const Values h = blocks.gather(Vector::state, 1);
  for (std::size_t i = 0; i < v.size(); ++i) {
    ASSERT_NEAR(v[i], expected.v[i], 1e-14) << "cell " << i;
    ASSERT_NEAR(h[i], expected.h[i], 1e-14) << "cell " << i;
  }
}

TEST(Kernel, AgreesWithAssemblyByQuadrature) {
  std::size_t crossings = 0;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    expect_agreement(TissueCase(seed), crossings);
  }
  EXPECT_GT(crossings, 1000);
}

TEST(Kernel, AgreesWithAssemblyAtTheCorners) {
  std::size_t crossings = 0;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    TissueCase given(seed);
    given.problem.quadrature = Quadrature::nodal;
    expect_agreement(given, crossings);
  }
  EXPECT_GT(crossings, 300);
}

TEST(Kernel, AgreesWithAssemblyAcrossTiles) {
  std::size_t crossings = 0;
  expect_agreement(TissueCase::tiled(1), crossings);
  EXPECT_GT(crossings, 100);
}

TEST(Kernel, AgreesWithAssemblyOnEverySetOfThinAxes) {
  std::size_t crossings = 0;
  element_corners.for_each([&](Index thin) {
    TissueCase given(3);
    given.problem.block_counts = {1, 1, 1};
    for (int axis = 0; axis < 3; ++axis) {
      if (thin[axis] == 1) given.problem.grid.shape[axis] = 1;
    }
    expect_agreement(given, crossings);
  });
  EXPECT_GT(crossings, 100);
}

}  // namespace
}  // namespace adhex::model
