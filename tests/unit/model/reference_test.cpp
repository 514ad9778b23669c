#include "model/reference.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "model/equation.hpp"
#include "support/random_grid.hpp"

namespace adhex::model {
namespace {

/// A small job with random fields, whose front crosses most of the grid.
struct Case {
  Problem problem;
  Cells cells;
  ReferenceInputs inputs;

  Case(const Grid& grid, std::uint64_t seed, Observation observation)
      : problem{.grid = grid, .dt = 0.04, .steps = 131, .model = "mitchell-schaeffer"},
        cells(grid, grid.box(), 1, mask(grid, seed)),
        inputs{{mask_name, mask(grid, seed)}} {
    for (const ParameterInfo& info : find_equation(problem.model)->info().parameters) {
      problem.parameters.push_back({info.name, info.fallback});
    }
    vary("sigma_l", 0.25, 0.05);
    vary("sigma_t", 0.1, 0.03);
    vary("fibre_x", 1, 0.5);
    vary("fibre_y", 0, 1);
    vary("fibre_z", 0, 1);
    vary("tau_in", 0.3, 0.03);
    const Stimulus site{.radius = 1.2, .end_step = 50, .amplitude = 0.5};
    problem.beats.push_back({.stimuli = {site}, .observation = observation});
    inputs[observed_name(0)] =
        observation == Observation::electrodes ? electrodes() : Bytes::adopt(noise(1, 3, 2));
  }

  static Bytes mask(const Grid& grid, std::uint64_t seed) {
    return Cells::pack_mask(grid, grid.box(), 1, adhex::testing::random_tissue(grid, seed));
  }

  Values noise(std::uint64_t seed, double mean, double spread) const {
    Values values(cells.owned_count());
    for (std::size_t i = 0; i < values.size(); ++i) {
      values[i] = mean + spread * seeded_uniform(seed, i);
    }
    return values;
  }

  void vary(const std::string& name, double mean, double spread) {
    *std::ranges::find(problem.parameters, name, &Parameter::name) = {name, std::nullopt, true};
    inputs[name] = Bytes::adopt(noise(checksum(name).low, mean, spread));
  }

  Bytes electrodes() const {
    std::vector<Electrode> list;
    cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
      if (!cells.element_active(cell)) return;
      const double u = seeded_uniform(2, i);
      list.push_back({cell, static_cast<int>(i), {0.25, u * u, 1}, 3 + u, 2 - u});
    });
    return Bytes::adopt(std::move(list));
  }

  ReferenceResult run(ReferencePass pass = ReferencePass::forward) const {
    return run_reference(problem, inputs, pass);
  }

  double loss_along(const std::string& name, const Values& direction, double step) const {
    Case moved = *this;
    Values field = inputs.at(name).to_vector<double>();
    for (std::size_t i = 0; i < field.size(); ++i) field[i] += step * direction[i];
    moved.inputs[name] = Bytes::adopt(std::move(field));
    return moved.run().loss;
  }
};

const Grid slab{{7, 6, 5}, {0.25, 0.3, 0.28}};

void expect_central_differences_agree(const Case& job) {
  const ReferenceResult result = job.run(ReferencePass::gradient);
  ASSERT_LT(result.beats[0].unactivated, job.cells.owned_count());
  for (const std::string name : {"sigma_l", "sigma_t", "fibre_y", "tau_in"}) {
    const Values& gradient = result.outputs.at(gradient_name(name));
    // With the gradient's own signs, no terms cancel, so a wrong one shows.
    Values direction = job.noise(9, 1, 0.9);
    double slope = 0;
    for (std::size_t i = 0; i < direction.size(); ++i) {
      direction[i] = std::copysign(direction[i], gradient[i]);
      slope += direction[i] * gradient[i];
    }
    const double h = 1e-7;
    const double rise = job.loss_along(name, direction, h) - job.loss_along(name, direction, -h);
    ASSERT_GT(slope, 0) << name;
    EXPECT_NEAR(rise / (2 * h), slope, 2e-6 * slope) << name;
  }
}

TEST(Reference, GradientOfAMapOnSlabsSeamsSheetsAndMasks) {
  const std::vector<Grid> grids{slab,
                                {{8, 2, 6}, {0.3, 0.25, 0.3}, {}, {true, true, false}},
                                {{12, 9, 1}, {0.25, 0.3, 0.2}},
                                {{9, 1, 11}, {0.25, 0.3, 0.3}, {}, {false, false, true}}};
  for (const Grid& grid : grids) {
    for (const std::uint64_t seed : {0, 1}) {
      expect_central_differences_agree({grid, seed, Observation::map});
    }
  }
}

TEST(Reference, GradientWithWeightsAFittedOffsetAHeldOutShareAndTwoBeats) {
  Case job(slab, 2, Observation::map);
  job.problem.beats.push_back(job.problem.beats[0]);
  job.problem.beats[0].weighted = job.problem.beats[0].fit_offset = true;
  job.problem.beats[0].held_out = 0.3;
  job.problem.beats[1].offset = -1;
  job.problem.beats[1].stimuli[0].center = {1.5, 1.5, 1};
  job.inputs[weights_name(0)] = Bytes::adopt(job.noise(4, 1, 1));
  job.inputs[observed_name(1)] = Bytes::adopt(job.noise(5, 3, 1));
  expect_central_differences_agree(job);
}

TEST(Reference, GradientOfElectrodesAndOfACotangent) {
  const Grid ring{slab.shape, slab.spacing, {}, {false, true, false}};
  expect_central_differences_agree({ring, 1, Observation::electrodes});
  expect_central_differences_agree({ring, 1, Observation::cotangent});
}

TEST(Reference, FindsTheOffsetOfItsOwnMapAndIgnoresHeldOutCells) {
  Case job(slab, 0, Observation::map);
  Beat& beat = job.problem.beats[0];
  beat.fit_offset = true;
  beat.held_out = 0.2;
  Values observed = job.run().outputs.at(activation_name(0));
  for (std::size_t i = 0; i < observed.size(); ++i) observed[i] += is_held_out(beat, i) ? 10 : 7;
  job.inputs[observed_name(0)] = Bytes::adopt(std::move(observed));
  const ReferenceBeat found = job.run().beats[0];
  EXPECT_NEAR(found.offset, 7, 1e-12);
  EXPECT_NEAR(found.rms, 0, 1e-12);
  EXPECT_NEAR(found.held_out_rms.value_or(0), 3, 1e-12);
}

TEST(Reference, FrontsTravelAtThePublishedSpeeds) {
  for (const auto& [fibre_x, speed] : {std::pair{1.0, 0.47}, {0.0, 0.234}}) {
    Case job({{80, 1, 1}, {0.125, 0.125, 0.125}}, 0, Observation::none);
    job.problem.dt = 0.025;
    job.problem.steps = 1600;
    const std::map<std::string, double> uniform{{"sigma_l", 0.35},    {"sigma_t", 0.0875},
                                                {"fibre_x", fibre_x}, {"fibre_y", 1 - fibre_x},
                                                {"fibre_z", 0},       {"tau_in", 0.3}};
    for (const auto& [name, value] : uniform) job.vary(name, value, 0);
    job.problem.beats[0].stimuli[0].end_step = 80;
    const Values times = job.run().outputs.at(activation_name(0));
    EXPECT_NEAR(2 / (times[60] - times[44]), speed, 0.02 * speed);
  }
}

}  // namespace
}  // namespace adhex::model
