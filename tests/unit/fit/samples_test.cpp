#include "fit/samples.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "fit/cell_op.hpp"
#include "fit/fibre.hpp"
#include "fit/register_file.hpp"
#include "fit/sample_op.hpp"

namespace adhex::fit {
namespace {

const std::vector<Change> of_scale{{{scale_name, {"sigma_l", "sigma_t"}, {0.1, 3}}}};

Fields skewed_cell(double along, double across, const Factors& skew, const Index& shape) {
  const Fields own{{"sigma_l", {along}},
                   {"sigma_t", {across}},
                   {"fibre_x", {1}},
                   {"fibre_y", {0}},
                   {"fibre_z", {0}}};
  return varied(of_scale, skew, std::nullopt, {shape, {1, 1, 1}},
                [&](const std::string& name) -> const Values& { return own.at(name); });
}

TEST(Samples, ASkewGivesAnIsotropicSheetFibresAndKeepsItsMeanConductivity) {
  const Fields cell = skewed_cell(0.3, 0.3, {0, 0, 0, 0.6}, {9, 9, 1});
  EXPECT_NEAR(cell.at("sigma_l")[0], 0.3 * std::exp(0.3), 1e-12);
  EXPECT_NEAR(cell.at("sigma_t")[0], 0.3 * std::exp(-0.3), 1e-12);
  EXPECT_NEAR(cell.at("fibre_x")[0], std::sqrt(0.5), 1e-9);
  EXPECT_NEAR(cell.at("fibre_y")[0], std::sqrt(0.5), 1e-9);
}

TEST(Samples, NoSkewRaisesAConductivityBeyondWhatTheStepAllowsFor) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Factors skew;
    for (int i = 0; i < bearing_terms; ++i) skew[i] = 2 * seeded_uniform(seed, i);
    const double across = 0.3 + 0.2 * seeded_uniform(seed, 9);
    const Fields cell = skewed_cell(0.3, across, skew, {9, 9, 9});
    EXPECT_LE(cell.at("sigma_l")[0], skew_headroom * 0.3 * (1 + 1e-12));
    EXPECT_LE(cell.at("sigma_t")[0], skew_headroom * across * (1 + 1e-12));
  }
}

TEST(Samples, ATurnTakesAFibreToAnotherOrToItsOpposite) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    const auto draw = [&](int first) {
      return normalised({seeded_uniform(seed, first), seeded_uniform(seed, first + 1),
                         seeded_uniform(seed, first + 2)});
    };
    const Point turn = turn_between(draw(0), draw(3));
    EXPECT_NEAR(std::abs(dot(turned(draw(0), turn), draw(3))), 1, 1e-12);
    EXPECT_LE(dot(turn, turn), 1);
  }
}

TEST(Samples, AnIntervalHoldsNineInTenNewValuesAndHasNoEndBeyondTheRun) {
  constexpr int count = 4000;
  const Grid grid{{count, 1, 1}, {1, 1, 1}};
  const Cells cells(grid, grid.box(), 1, Bytes());
  const auto draw = [](int sample) {
    Values times(count);
    for (int i = 0; i < count; ++i) times[i] = 20 + seeded_normal(sample, i);
    times[0] = NAN;
    if (sample == 3) times[1] = NAN;
    return times;
  };
  Registers registers;
  for (int sample = 0; sample < default_samples; ++sample) {
    registers["t"] = draw(sample);
    apply(AddMoments{"t", sample, 30}, cells, registers);
  }
  registers["t"] = Values(count, 20);
  registers["t"][0] = NAN;
  apply(TakeInterval{{"t", default_samples, 30}, true}, cells, registers);
  const Values& low = registers.read("t_low");
  const Values& high = registers.read("t_high");
  EXPECT_TRUE(std::isnan(low[0]) && std::isnan(high[0]) && std::isnan(high[1]));
  EXPECT_LT(low[1], 20);
  const Values fresh = draw(99);
  double held = 0;
  for (int i = 0; i < count; ++i) held += low[i] <= fresh[i] && fresh[i] <= high[i] ? 1 : 0;
  EXPECT_NEAR(held / count, 0.9, 0.02);
}

}  // namespace
}  // namespace adhex::fit
