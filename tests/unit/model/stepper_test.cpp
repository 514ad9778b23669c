// What every cardiac model's Stepper promises: exact derivatives, and bits that belong to the job.
#include <gmock/gmock.h>

#include <bit>
#include <cmath>
#include <thread>

#include "base/error.hpp"
#include "base/numerics.hpp"
#include "base/pipeline.hpp"
#include "base/planted.hpp"
#include "halo/unsound.hpp"
#include "model/kernel/wavefront.hpp"
#include "model/reference.hpp"
#include "model/tissue.hpp"
#include "model/vectors.hpp"
#include "unit/model/cap_vectors.hpp"
#include "unit/model/plain_loops.hpp"
#include "unit/model/stepped_blocks.hpp"

namespace adhex::model {
namespace {

using Bits = std::vector<std::uint64_t>;

void append(Bits& bits, const Values& values) {
  for (const double value : values) bits.push_back(std::bit_cast<std::uint64_t>(value));
}

void append(Bits& bits, const Samples& samples) {
  for (const auto& [cell, s] : samples)
    append(bits, {1.0 * s.cell, 1.0 * s.step, s.before, s.after});
}

Bits forward_bits(const TissueCase& given, bool taped) {
  SteppedBlocks blocks(given);
  Bits bits;
  append(bits, blocks.forward(taped));
  for (const int field : {0, 1}) append(bits, blocks.gather(Vector::state, field));
  return bits;
}

Bits gradient_bits(SteppedBlocks& blocks, bool restart = false) {
  Bits bits;
  for (const auto& field : blocks.gradient(blocks.forward(true), restart))
    append(bits, field.second);
  return bits;
}

/// The inner-product test, with y = L x. Returns the product.
long double expect_transposes(const TissueCase& given) {
  SteppedBlocks blocks(given);
  const Fields direction = given.direction();
  const Samples tangents = blocks.tangents(direction);
  blocks.forward(true);
  long double forward = 0;
  for (const auto& [cell, s] : tangents) forward += s.before * s.before + s.after * s.after;
  long double reverse = 0;
  for (const auto& [name, gradient] : blocks.gradient(tangents)) {
    for (std::size_t i = 0; i < gradient.size(); ++i)
      reverse += gradient[i] * direction.at(name)[i];
  }
  EXPECT_LE(std::abs(forward - reverse), 1e-12 * forward);
  return forward;
}

class EachModel : public ::testing::TestWithParam<const Equation*> {
 protected:
  /// Every other case varies all parameters. A model with many states gets fewer cases.
  static void for_each_case(int count, const std::function<void(TissueCase&)>& check) {
    const EquationInfo& info = GetParam()->info();
    for (std::uint64_t seed = 0; seed < std::max<std::size_t>(count * 2 / info.states.size(), 4);
         ++seed) {
      SCOPED_TRACE(seed);
      TissueCase given(seed, info.name);
      given.problem.round_steps = std::min(given.problem.round_steps, info.round_steps + 1);
      if (seed / 2 % 2 == 1) given.vary_all();
      check(given);
    }
  }

  static void for_each_masked_case(int count, const std::function<void(TissueCase&)>& check) {
    for_each_case(count, [&](const TissueCase& dense) {
      TissueCase given = TissueCase::masked(dense.seed, dense.problem.model);
      if (given.seed / 2 % 2 == 1) given.vary_all();
      check(given);
    });
  }
};

TEST_P(EachModel, ForwardBitsDependOnNeitherBlocksNorDepthNorTape) {
  for_each_case(24, [](TissueCase& given) {
    const Bits in_blocks = forward_bits(given, given.seed % 2 == 0);
    given.problem.block_counts = {1, 1, 1};
    given.problem.round_steps = given.problem.round_steps == 1 ? 9 : 1;
    EXPECT_EQ(forward_bits(given, false), in_blocks);
  });
}

TEST_P(EachModel, AdjointIsTheTransposeOfTheTangent) {
  int checked = 0;
  for_each_case(24, [&](TissueCase& given) { checked += expect_transposes(given) > 0 ? 1 : 0; });
  EXPECT_GE(checked, 3);
}

TEST_P(EachModel, TangentAgreesWithCentralDifferences) {
  for_each_case(8, [](TissueCase& given) {
    constexpr double distance = 1e-7;
    const Fields direction = given.direction();
    const auto final_voltage = [&](double moved) {
      SteppedBlocks blocks(given.moved(direction, moved));
      blocks.forward();
      return blocks.gather(Vector::state, 0);
    };
    const Values above = final_voltage(distance);
    const Values below = final_voltage(-distance);
    SteppedBlocks blocks(given);
    blocks.tangents(direction);
    EXPECT_EQ(blocks.gather(Vector::state, 0), final_voltage(0));
    const Values tangent = blocks.gather(Vector::tangent, 0);
    const double scale = std::max(-std::ranges::min(above), std::ranges::max(above));
    for (std::size_t i = 0; i < tangent.size(); ++i) {
      ASSERT_NEAR(tangent[i], (above[i] - below[i]) / (2 * distance), 1e-6 * scale);
    }
  });
}

// The reference runs the cell model on doubles.
TEST_P(EachModel, ActivationHasTheBitsOfTheReference) {
  for_each_case(16, [](TissueCase& given) {
    const Samples samples = SteppedBlocks(given).forward();
    const Grid& grid = given.problem.grid;
    given.problem.block_counts = {1, 1, 1};
    const int k = given.problem.round_steps;
    ReferenceInputs inputs{{mask_name, Cells::pack_mask(grid, grid.box(), k, given.tissue)}};
    const Cells cells(grid, grid.box(), k, inputs.at(mask_name));
    for (const auto& field : given.fields) {
      Values owned;
      cells.for_each(grid.box(), [&](Index cell, std::size_t) {
        owned.push_back(field.second[grid.global_index(cell)]);
      });
      inputs[field.first] = Bytes::adopt(std::move(owned));
    }
    const Values times =
        run_reference(given.problem, inputs, ReferencePass::forward).outputs.at(activation_name(0));
    EXPECT_EQ(std::ranges::count_if(times, [](double t) { return !std::isnan(t); }),
              samples.size());
    const double threshold = given.value(threshold_parameter, {});
    for (const auto& [cell, s] : samples) {
      ASSERT_EQ(times[cells.owned_index(grid.box().cell(cell))],
                given.problem.dt * (s.step + (threshold - s.before) / (s.after - s.before)));
    }
  });
}

TEST_P(EachModel, EveryVectorWidthGivesTheSameBits) {
  for_each_case(12, [](TissueCase& given) {
    std::vector<Bits> all;
    for (const std::string_view name : vectors_names) {
      const CapVectors cap(name);
      SteppedBlocks blocks(given);
      Bits& bits = all.emplace_back(gradient_bits(blocks));
      append(bits, blocks.trace());
      append(bits, blocks.tangents(given.direction()));
    }
    EXPECT_TRUE(all[0] == all[1] && all[0] == all[2]);
  });
}

TEST_P(EachModel, ASecondRunAndRestoredAccumulatorsGiveTheSameBits) {
  for_each_case(8, [](TissueCase& given) {
    SteppedBlocks blocks(given);
    const Bits first = gradient_bits(blocks);
    EXPECT_EQ(gradient_bits(blocks, true), first);
  });
}

TEST_P(EachModel, UniformFieldsGiveTheBitsOfNumbers) {
  TissueCase given(3, GetParam()->info().name);
  given.problem.round_steps = 1;
  const Bits expected = forward_bits(given, false);
  for (Parameter& p : std::span(given.problem.parameters).subspan(first_cell_parameter)) {
    given.fields[p.name].assign(given.problem.grid.box().size(), *std::exchange(p.uniform, {}));
  }
  EXPECT_EQ(forward_bits(given, false), expected);
}

TEST_P(EachModel, UnderAMaskForwardBitsAreThoseOfPlainLoops) {
  std::size_t crossings = 0;
  for_each_masked_case(24, [&](TissueCase& given) {
    const Samples samples = SteppedBlocks(given).forward(given.seed % 2 == 0);
    Bits bits;
    Bits plain;
    append(bits, samples);
    append(plain, plain_crossings(given));
    EXPECT_EQ(bits, plain);
    crossings += samples.size();
  });
  EXPECT_GT(crossings, 100);
}

TEST_P(EachModel, UnderAMaskTheAdjointIsTheTransposeOfTheTangent) {
  int checked = 0;
  for_each_masked_case(24,
                       [&](TissueCase& given) { checked += expect_transposes(given) > 0 ? 1 : 0; });
  EXPECT_GE(checked, 3);
}

TEST_P(EachModel, WithNodalQuadratureTheAdjointIsTheTransposeOfTheTangent) {
  int checked = 0;
  for_each_masked_case(12, [&](TissueCase& given) {
    given.problem.quadrature = Quadrature::nodal;
    checked += expect_transposes(given) > 0 ? 1 : 0;
  });
  EXPECT_GE(checked, 2);
}

TEST_P(EachModel, UnderAMaskNeitherWidthNorRestoredAccumulatorsChangeABit) {
  for_each_masked_case(8, [](TissueCase& given) {
    SteppedBlocks blocks(given);
    const Bits first = gradient_bits(blocks);
    EXPECT_EQ(gradient_bits(blocks, true), first);
    const CapVectors cap("avx2");
    SteppedBlocks narrow(given);
    EXPECT_EQ(gradient_bits(narrow), first);
    EXPECT_TRUE(
        std::ranges::equal(narrow.trace(), std::span(blocks.trace()).first(narrow.trace().size())));
  });
}

// The kernel drops two members of each tensor, unless the fibres' part along z is differentiated.
TEST_P(EachModel, FibresInAPlaneGiveTheBitsOfTheFullTensors) {
  for_each_masked_case(8, [](TissueCase& given) {
    std::ranges::fill(given.fields.at("fibre_z"), 0);
    const auto bits = [&] {
      SteppedBlocks blocks(given);
      const Samples samples = blocks.forward(true);
      Fields gradient = blocks.gradient(samples);
      gradient.erase("fibre_z");
      Bits all;
      append(all, samples);
      for (const auto& field : gradient) append(all, field.second);
      return all;
    };
    const Bits full = bits();
    std::ranges::find(given.problem.parameters, "fibre_z", &Parameter::name)->differentiate = false;
    EXPECT_EQ(bits(), full);
  });
}

std::vector<const Equation*> cardiac_equations() {
  std::vector<const Equation*> all = equations();
  std::erase_if(all, [](const Equation* equation) { return equation->scalar_cell() == nullptr; });
  return all;
}

TEST_P(EachModel, ALeanBlockHasTheSameBits) {
  for_each_case(12, [](TissueCase& given) {
    if (given.seed % 4 == 0) given.fix_fibres(given.seed % 8 == 0);
    if (given.seed % 3 == 0) given.problem.round_steps = given.seed % 2 == 0 ? 8 : 4;
    const auto all_bits = [&](bool lean) {
      given.lean = lean;
      SteppedBlocks blocks(given);
      Bits bits = gradient_bits(blocks);
      append(bits, blocks.trace());
      append(bits, blocks.tangents(given.direction()));
      return bits;
    };
    EXPECT_TRUE(all_bits(true) == all_bits(false));
  });
}

TEST(TwoSums, GiveTheConductivitiesGradientsAsTensorsDo) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    TissueCase given = seed % 4 < 2 ? TissueCase(seed) : TissueCase::masked(seed);
    given.fix_fibres(seed % 2 == 0);
    expect_transposes(given);
    SteppedBlocks blocks(given);
    const Fields found = blocks.gradient(blocks.forward(true));
    given.problem.parameters[2].differentiate = true;
    SteppedBlocks general(given);
    const Fields truth = general.gradient(general.forward(true));
    for (const auto& [name, values] : found) {
      double largest = 0;
      for (const double value : truth.at(name)) largest = std::max(largest, std::abs(value));
      EXPECT_THAT(values,
                  ::testing::Pointwise(::testing::DoubleNear(1e-14 * largest), truth.at(name)));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Stepper, EachModel, ::testing::ValuesIn(cardiac_equations()),
                         [](const auto& test) {
                           std::string name = test.param->info().name;
                           std::ranges::replace(name, '-', '_');
                           return name;
                         });

int strips_of(const Cells& cells, Pass pass) {
  const Rows rows(cells);
  const Lists stored = link_lines(rows, Rates(rows, 1));
  return Wavefront(rows, Selection(rows, stored), {.states = 2}, pass, {0, 4}).strips();
}

TEST(Strips, ChangeNeitherTheForwardBitsNorTheTranspose) {
  for (const std::uint64_t seed : {0, 1}) {
    TissueCase given = TissueCase::tiled(seed);
    const Cells cells(given.problem.grid, given.problem.partition().box(0), 4, {});
    ASSERT_GT(strips_of(cells, Pass::taped), 1);
    EXPECT_GT(expect_transposes(given), 0);
    const Bits in_strips = forward_bits(given, false);
    given.problem.round_steps = 1;
    EXPECT_TRUE(forward_bits(given, false) == in_strips);
  }
}

/// Gives each stage a thread of its own.
class EagerHelpers : public Pipeline::Helpers {
 public:
  EagerHelpers() { Pipeline::set_helpers(this); }
  ~EagerHelpers() override { Pipeline::set_helpers(nullptr); }

  int available() override { return 7; }
  void offer(Pipeline& pipeline) override {
    while (const auto stage = pipeline.take()) {
      threads_.emplace_back([&pipeline, stage] {
        const FlushSubnormals flush;
        pipeline.run_stage(*stage);
      });
    }
  }
  void withdraw(Pipeline& /*pipeline*/) override { threads_.clear(); }

 private:
  std::vector<std::jthread> threads_;
};

TEST(Strips, GiveTheSameBitsOnThreadsOfTheirOwn) {
  const FlushSubnormals flush;
  for (const std::uint64_t seed : {0, 1, 2, 3}) {
    const Grid grid{{22, 52, 72}, {0.2, 0.25, 0.3}, {}, {false, seed == 1, false}};
    TissueCase given(seed, "mitchell-schaeffer", {grid, {1, 1, 1}});
    given.problem.round_steps = 4;
    given.problem.steps = 23;
    if (seed >= 2) given.scatter_lives();
    if (seed % 2 == 0) given.fix_fibres(false);
    given.lean = seed == 1 || seed == 2;
    const auto all_bits = [&] {
      SteppedBlocks blocks(given);
      Bits bits = gradient_bits(blocks);
      append(bits, blocks.trace());
      append(bits, blocks.tangents(given.direction()));
      return bits;
    };
    const Cells cells(grid, grid.box(), 4, {});
    const int strips_alone = strips_of(cells, Pass::forward);
    const Bits alone = all_bits();
    const EagerHelpers helpers;
    ASSERT_GT(strips_of(cells, Pass::forward), strips_alone);
    EXPECT_TRUE(all_bits() == alone);
  }
}

/// Has a block cut for many threads, of which none comes.
class AbsentHelpers : public Pipeline::Helpers {
 public:
  explicit AbsentHelpers(int count) : count_(count) { Pipeline::set_helpers(this); }
  ~AbsentHelpers() override { Pipeline::set_helpers(nullptr); }

  int available() override { return count_; }
  void offer(Pipeline& /*pipeline*/) override {}
  void withdraw(Pipeline& /*pipeline*/) override {}

 private:
  int count_;
};

TissueCase case_for_slabs(std::uint64_t seed) {
  const Grid grid{
      {seed % 3 == 0 ? 112 : 72, 32, 32}, {0.2, 0.25, 0.3}, {}, {seed == 1, false, false}};
  TissueCase given(seed, "mitchell-schaeffer", {grid, {seed % 3 == 0 ? 2 : 1, 1, 1}});
  given.problem.round_steps = seed % 2 == 0 ? 4 : 8;
  given.problem.steps = 19;
  return given;
}

TEST(Slabs, ChangeNoBit) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    TissueCase given = case_for_slabs(seed);
    if (seed == 2) given.vary_all();
    if (seed >= 4) given.scatter_lives();
    if (seed % 3 != 2) given.fix_fibres(seed == 0);
    const CapVectors cap(seed % 4 < 2 ? "avx2" : "avx512");
    const auto all_bits = [&] {
      SteppedBlocks blocks(given);
      Bits bits = gradient_bits(blocks);
      append(bits, blocks.trace());
      return bits;
    };
    const Bits alone = all_bits();
    const AbsentHelpers helpers(static_cast<int>(1 + seed));
    for (const bool lean : {false, true}) {
      given.lean = lean;
      EXPECT_TRUE(all_bits() == alone) << lean;
    }
  }
}

TEST(Slabs, FindAFlipInWhatWaitsForASeam) {
  const TissueCase given = case_for_slabs(1);
  SteppedBlocks blocks(given);
  const AbsentHelpers helpers(3);
  const PlantBug plant("flip-at-a-seam");
  EXPECT_THROW(blocks.forward(), halo::Corrupted);
}

TEST(Lines, MayLieInTwoTilesOfWhichOneSleeps) {
  const Grid grid{{17, 10, 48}, {0.2, 0.25, 0.3}};
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    TissueCase given(seed, "mitchell-schaeffer", {grid, {2, 1, 3}});
    given.tissue = [](Index /*any*/) { return true; };
    given.problem.round_steps = 1 << seed % 3;
    given.scatter_lives();
    const Cells middle(grid, given.problem.partition().box(1), given.problem.round_steps, {});
    ASSERT_EQ(Rows(middle).per_row(), 3);
    const CapVectors cap(seed < 3 ? "avx2" : "avx512");
    Bits bits;
    Bits plain;
    append(bits, SteppedBlocks(given).forward(false));
    append(plain, plain_crossings(given));
    EXPECT_EQ(bits, plain);
    EXPECT_GT(expect_transposes(given), 0);
    SteppedBlocks blocks(given);
    const Bits first = gradient_bits(blocks);
    EXPECT_EQ(gradient_bits(blocks, true), first);
  }
}

TEST(Accumulators, LeaveOutTilesThatHaveNotBeenAwake) {
  TissueCase given(0, "mitchell-schaeffer", {{{32, 32, 32}}, {1, 1, 1}});
  given.problem.round_steps = 8;
  given.mask = band::Mask::around(given.problem.grid, given.problem.grid.box());
  (*given.mask)[{1, 1, 1}].wakes = 0;
  SteppedBlocks blocks(given);
  EXPECT_GT(expect_transposes(given), 0);
  gradient_bits(blocks);
  EXPECT_EQ(blocks.trace().size(), 4 * 4 * 4 + 6 * 8 * 8 * 8);
}

TEST(Replays, NeedOneStateForFourStepsHoweverFastAGateIs) {
  TissueCase given(3);
  // This step forgets the gate's old value altogether.
  std::ranges::find(given.problem.parameters, "tau_open", &Parameter::name)->uniform =
      given.problem.dt;
  for (const auto& [steps, states] : {std::pair{1, 1}, {4, 1}, {5, 2}, {8, 2}}) {
    given.problem.round_steps = steps;
    given.lean = true;
    EXPECT_EQ(given.equation->memory(given.problem, {.stored = 1}).lean_taped_round,
              states * 2 * sizeof(double));
    EXPECT_GT(expect_transposes(given), 0);
  }
}

TEST(Vectors, EveryWidthGivesTheKnownGradient) {
  for (const std::string_view name : vectors_names) {
    const CapVectors cap(name);
    EXPECT_TRUE(arithmetic_is_sound()) << name;
  }
}

TEST(Vectors, TheCapIsObeyedAndAnUnknownOneIsRefused) {
  const CapVectors portable("portable");
  EXPECT_EQ(usable_vectors(), Vectors::portable);
  const CapVectors unknown("sse9");
  EXPECT_THAT(usable_vectors, ::testing::ThrowsMessage<Failure>(::testing::HasSubstr("sse9")));
}

}  // namespace
}  // namespace adhex::model
