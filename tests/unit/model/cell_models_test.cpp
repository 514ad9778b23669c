#include <gtest/gtest.h>

#include <cmath>

#include "model/cell_model.hpp"
#include "model/claims.hpp"
#include "model/equation.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

/// One cell with the default parameters, whose voltage starts at `v`.
struct LoneCell {
  LoneCell(std::string_view model, double v) : equation(*find_equation(model)) {
    for (const StateInfo& info : equation.info().states) state.push_back(info.initial);
    for (const ParameterInfo& p :
         std::span(equation.info().parameters).subspan(first_cell_parameter)) {
      parameters.push_back(p.fallback.value());
    }
    state[0] = v;
  }

  void run(double ms, double dt) {
    for (long step = std::lround(ms / dt); step > 0; --step) {
      equation.scalar_cell()->step(state.data(), parameters.data(), dt);
    }
  }

  const Equation& equation;
  Values state;
  Values parameters;
};

// The values are LSODA's, at a tolerance of 1e-10, on the epicardial cell of fenics-beat 0.1.1.
TEST(TenTusscher, FollowsAnIndependentSolutionThroughAnActionPotential) {
  constexpr int calcium = 14;
  constexpr std::array<std::array<double, 3>, 5> expected{{{10, 13.9077, 4.36959e-4},
                                                           {100, 21.2912, 6.61722e-4},
                                                           {250, -13.4470, 3.47320e-4},
                                                           {300, -81.7097, 2.64381e-4},
                                                           {400, -84.6981, 1.64926e-4}}};
  LoneCell cell("ten-tusscher", -45);
  double now = 0;
  for (const auto& [time, v, ca] : expected) {
    cell.run(time - std::exchange(now, time), 0.002);
    EXPECT_NEAR(cell.state[0], v, 0.1) << "at " << time;
    EXPECT_NEAR(cell.state[calcium], ca, 0.005 * ca) << "at " << time;
  }
}

TEST(TenTusscher, IsSmoothWhereItsCalciumCurrentIsZeroOverZero) {
  constexpr int gate_d = 9;
  const auto slope = [](double v) {
    LoneCell cell("ten-tusscher", v);
    cell.state[gate_d] = 1;
    Values adjoint(cell.state.size());
    Values gradient(cell.parameters.size());
    adjoint[0] = 1;
    cell.equation.scalar_cell()->reverse(cell.state.data(), cell.parameters.data(), 0.02,
                                         adjoint.data(), gradient.data());
    return adjoint[0];
  };
  constexpr double series_end = 0.05 * 8.314 * 310 / 96.485;
  for (const double v : {15.0, 15 - series_end, 15 + series_end}) {
    EXPECT_NEAR(slope(v - 1e-9), slope(v), 1e-11);
    EXPECT_NEAR(slope(v + 1e-9), slope(v), 1e-11);
  }
}

TEST(AlievPanfilov, FiresOnlyAboveItsThresholdAndRecovers) {
  LoneCell quiet("aliev-panfilov", 0.14);
  quiet.run(100, 0.05);
  EXPECT_LT(quiet.state[0], 0.01);
  LoneCell fired("aliev-panfilov", 0.2);
  fired.run(100, 0.05);
  EXPECT_GT(fired.state[0], 0.95);
  fired.run(150, 0.05);
  EXPECT_GT(fired.state[0], 0.5);
  fired.run(200, 0.05);
  EXPECT_LT(fired.state[0], 0.01);
}

TEST(Claims, HoldForEveryBuiltInModel) {
  for (const Equation* equation : equations()) {
    EXPECT_NO_THROW(check_claims(*equation)) << equation->info().name;
  }
}

}  // namespace
}  // namespace adhex::model
