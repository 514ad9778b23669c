#include "fit/fibre.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "fit/registers.hpp"
#include "rig.hpp"

namespace adhex::fit {
namespace {

using Fibres = std::vector<Point>;

const Unknown fibre{fibres_name, {"x", "y", "z"}, fibre_bounds};
const Partition slab{{{12, 6, 2}, {0.5, 0.5, 0.5}}, {3, 2, 1}};
const std::size_t cells = slab.grid.box().size();

bool everywhere(Index /*cell*/) { return true; }

/// Unit fibres that stray from `centre` by up to `spread` along each axis.
Fibres scattered(std::size_t count, Point centre, double spread, std::uint64_t seed) {
  Fibres fibres(count, centre);
  for (std::size_t i = 0; i < count; ++i) {
    for (int c = 0; c < 3; ++c) fibres[i][c] += spread * seeded_uniform(seed, 3 * i + c);
    fibres[i] = normalised(fibres[i]);
  }
  return fibres;
}

Fibres with_mixed_signs(Fibres fibres) {
  for (std::size_t i = 0; i < fibres.size(); ++i) {
    for (double& part : fibres[i]) part *= seeded_uniform(9, i) < 0 ? -1 : 1;
  }
  return fibres;
}

Fields as_fields(const std::string& prefix, const Fibres& fibres) {
  Fields fields;
  for (const Point& f : fibres) {
    for (int c = 0; c < 3; ++c) fields[prefix + fibre.targets[c]].push_back(f[c]);
  }
  return fields;
}

Fibres gather(const Rig& rig, const std::string& prefix = "") {
  const std::array parts{rig.gather(prefix + "x"), rig.gather(prefix + "y"),
                         rig.gather(prefix + "z")};
  Fibres fibres;
  for (std::size_t i = 0; i < parts[0].size(); ++i) {
    fibres.push_back({parts[0][i], parts[1][i], parts[2][i]});
  }
  return fibres;
}

/// Half the squared sine of each cell's angle to the truth.
Rig::Loss misalignment(const Fibres& truth) {
  return [=](Fields& fields) {
    Evaluated found;
    Fibres gradient;
    for (std::size_t i = 0; i < truth.size(); ++i) {
      const Point f{fields.at("x")[i], fields.at("y")[i], fields.at("z")[i]};
      EXPECT_NEAR(dot(f, f), 1, 1e-15);
      const Point miss = across(f, truth[i]);
      const double cosine = dot(f, truth[i]);
      found.misfit += dot(miss, miss) / 2;
      gradient.push_back({-cosine * miss[0], -cosine * miss[1], -cosine * miss[2]});
    }
    fields.merge(as_fields("grad_", gradient));
    return found;
  };
}

double largest_sine(const Fibres& found, const Fibres& truth) {
  double largest = 0;
  for (std::size_t i = 0; i < truth.size(); ++i) {
    const Point miss = across(found[i], truth[i]);
    largest = std::max(largest, std::sqrt(dot(miss, miss)));
  }
  return largest;
}

/// The regulariser's value. It leaves the slopes in the rig.
double penalty(Rig& rig, Regulariser kind, const Fibres& fibres) {
  for (const auto& [name, values] : as_fields("", fibres)) {
    rig.scatter(name, values);
    rig.scatter("grad_" + name, Values(values.size()));
  }
  return rig.run({Differentiate{fibre, {kind, 0.5}}})[0];
}

TEST(Fibre, AFitFindsAnyDirectionWithinItsMemory) {
  const Fibres truth = scattered(cells, {}, 1, 1);
  const Settings settings{.unknowns = {fibre}, .iterations = 100, .fibre_weight = 0};
  Rig rig(slab, everywhere, as_fields("guess_", Fibres(cells, {1, 0, 0})));
  rig.fit(settings, misalignment(truth));
  EXPECT_LT(largest_sine(gather(rig), truth), 1e-4);
  EXPECT_LE(rig.peak(), most_registers(settings));
}

TEST(Fibre, NeitherTheGuesssSignsNorCrashesChangeABit) {
  const Fibres truth = scattered(cells, {1, 2, 0}, 1, 1);
  const Fibres guess = scattered(cells, {1, 0, 1}, 0.3, 2);
  const Settings settings{.unknowns = {fibre}, .iterations = 20, .fibre_weight = 30};
  Rig steady(slab, everywhere, as_fields("guess_", guess));
  Rig flipped(slab, everywhere, as_fields("guess_", with_mixed_signs(guess)));
  const auto expected = steady.fit(settings, misalignment(truth));
  EXPECT_EQ(flipped.fit(settings, misalignment(truth), true)->state(), expected->state());
  EXPECT_EQ(gather(flipped), with_mixed_signs(gather(steady)));
  EXPECT_GT(expected->history().back().loss, expected->history().back().evaluated.misfit);
}

TEST(Fibre, ARegionStartsFromItsMeanWhateverTheSignsAndKeepsOneDirection) {
  const Point centre = normalised({1, -2, 0.5});
  Fields inputs = as_fields("guess_", with_mixed_signs(scattered(cells, centre, 0.2, 3)));
  Fibres truth;
  for (std::size_t i = 0; i < cells; ++i) {
    inputs[regions_name].push_back(i < 60 ? 0 : 1);
    truth.push_back(normalised(i < 60 ? Point{0, 1, 1} : Point{3, -1, 0}));
  }
  Rig rig(slab, everywhere, inputs);
  rig.fit({.unknowns = {fibre}, .iterations = 0, .regions = 2}, misalignment(truth));
  EXPECT_LT(largest_sine(gather(rig), Fibres(cells, centre)), 0.05);
  rig.fit({.unknowns = {fibre}, .regions = 2}, misalignment(truth));
  const Fibres found = gather(rig);
  EXPECT_LT(largest_sine(found, truth), 1e-5);
  EXPECT_EQ(std::set(found.begin(), found.end()).size(), 2);
}

TEST(Fibre, TheRegularisersSlopesAreItsDerivativeAcrossBlocksSeamsAndHoles) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    const Partition partition = testing::random_partition(seed);
    Rig rig(partition, testing::random_tissue(partition.grid, seed), {});
    const auto kind = seed % 2 == 0 ? Regulariser::smoothness : Regulariser::total_variation;
    const Fibres fibres = scattered(partition.grid.box().size(), {}, 1, seed + 100);
    const Fibres direction = scattered(fibres.size(), {}, 1, seed + 200);
    const double value = penalty(rig, kind, fibres);
    const Fibres slopes = gather(rig, "slope.");
    double slope = 0;
    for (std::size_t i = 0; i < fibres.size(); ++i) slope += dot(slopes[i], direction[i]);
    const auto at = [&](double h) {
      Fibres moved = fibres;
      for (std::size_t i = 0; i < moved.size(); ++i) {
        for (int c = 0; c < 3; ++c) moved[i][c] += h * direction[i][c];
        moved[i] = normalised(moved[i]);
      }
      return penalty(rig, kind, moved);
    };
    ASSERT_NEAR((at(1e-6) - at(-1e-6)) / 2e-6, slope, 1e-8 * value + 1e-20) << seed;
  }
}

TEST(Fibre, ATwistCostsItsSquaredSineWhateverTheSigns) {
  Rig rig(slab, everywhere, {});
  Fibres fibres;
  slab.grid.box().for_each([&](Index cell) {
    fibres.push_back({0, std::cos(0.4 * cell[0]), std::sin(0.4 * cell[0])});
  });
  const double each = std::pow(std::sin(0.4) / 0.5, 2) / 2;
  EXPECT_NEAR(penalty(rig, Regulariser::smoothness, with_mixed_signs(fibres)),
              0.5 * 11 * 6 * 2 * each, 1e-12);
}

}  // namespace
}  // namespace adhex::fit
