// A bit that flips in any of a stepper's arrays is found, and the error names that array. That
// sound passes raise no alarm is part of every test that uses SteppedBlocks.
#include <gmock/gmock.h>

#include <random>

#include "base/planted.hpp"
#include "halo/unsound.hpp"
#include "model/monodomain.hpp"
#include "model/numbers/built_tables.hpp"
#include "model/vectors.hpp"
#include "unit/model/cap_vectors.hpp"
#include "unit/model/stepped_blocks.hpp"

namespace adhex::model {

CompiledCell compiled_TenTusscher();

namespace {

using ::testing::HasSubstr;
using Arrays = std::vector<Guarded>;

/// Flips a seeded bit in a word of the named arrays that is not zero. Returns its byte, or null if
/// there is no such word.
std::byte* flip(const Arrays& arrays, std::string_view name, std::mt19937_64& random,
                std::byte bit) {
  std::vector<const std::byte*> words;
  for (const Guarded& array : arrays) {
    if (array.name != name) continue;
    for (const auto& part : array.parts) {
      for (std::size_t i = 0; i + 8 <= part.size(); i += 8) {
        if (parity_of(part.subspan(i, 8)) != 0) words.push_back(&part[i]);
      }
    }
  }
  if (words.empty()) return nullptr;
  std::byte* byte = const_cast<std::byte*>(words[random() % words.size()]) + random() % 8;
  *byte ^= bit;
  return byte;
}

std::byte any_bit(std::mt19937_64& random) { return std::byte{1} << random() % 8; }

std::string failure_of(const std::function<void()>& run) {
  try {
    run();
  } catch (const halo::Corrupted& error) {
    return error.what();
  }
  return "none";
}

/// Two blocks with a mask, in which the first always has awake tiles.
TissueCase masked_case(std::string_view model, bool varies) {
  TissueCase given(3, model, {{{16, 9, 10}, {0.2, 0.25, 0.3}}, {2, 1, 1}});
  given.tissue = [](Index cell) { return cell != Index{3, 3, 3}; };
  given.problem.round_steps = std::min(given.equation->info().round_steps, 4);
  given.problem.steps = 24;
  given.scatter_lives();
  (*given.mask)[{0, 0, 0}] = {0, band::never};
  (*given.mask)[{0, 1, 0}] = {1, 2};
  if (varies) given.vary_all();
  return given;
}

/// Runs a gradient, with a flip after one round of one of its two passes.
std::string failure_after_flip(const TissueCase& given, std::string_view name, bool in_reverse,
                               std::mt19937_64& random) {
  SteppedBlocks blocks(given);
  const int chosen = 1 + static_cast<int>(random() % (given.problem.rounds() / 2));
  blocks.after_round = [&](bool reverse, int round, const Arrays& arrays) {
    if (reverse != in_reverse || round != chosen) return;
    EXPECT_NE(flip(arrays, name, random, any_bit(random)), nullptr);
  };
  return failure_of([&] { blocks.gradient(blocks.forward(true)); });
}

TEST(FlippedBits, AreFoundInTheValuesOfEveryCellModelAndInstructionSet) {
  std::mt19937_64 random(1);
  for (const Equation* equation : equations()) {
    for (const std::string_view vectors : vectors_names) {
      if (equation->scalar_cell() == nullptr) continue;
      const CapVectors cap(vectors);
      TissueCase given = masked_case(equation->info().name, random() % 2 == 0);
      given.lean = vectors == "avx2";
      SCOPED_TRACE(equation->info().name + " on " + std::string(vectors));
      for (const std::string name : {"state", "coefficients", "parameters"})
        EXPECT_THAT(failure_after_flip(given, name, false, random), HasSubstr(name));
      for (const std::string name : {"adjoint", "accumulators", "coefficients", "tissue"}) {
        if (given.lean && name == "tissue") continue;  // It serves as the coefficients.
        EXPECT_THAT(failure_after_flip(given, name, true, random), HasSubstr(name));
      }
    }
  }
}

TEST(FlippedBits, AreFoundInATangentAndItsDirection) {
  std::mt19937_64 random(6);
  for (const std::string_view vectors : vectors_names) {
    for (const std::string name : {"tangent", "direction"}) {
      const CapVectors cap(vectors);
      const TissueCase given = masked_case("mitchell-schaeffer", true);
      SteppedBlocks blocks(given);
      blocks.after_round = [&](bool /*reverse*/, int round, const Arrays& arrays) {
        if (round == 2) flip(arrays, name, random, any_bit(random));
      };
      EXPECT_THAT(failure_of([&] { blocks.tangents(given.direction()); }), HasSubstr(name));
    }
  }
}

// A slot has gaps, where a flip does no harm and is not found.
TEST(FlippedBits, OnTheTapeAreFoundIfTheyChangeTheGradient) {
  std::mt19937_64 random(2);
  for (const std::string_view vectors : vectors_names) {
    for (const auto& [model, varies] : {std::pair{"mitchell-schaeffer", false},
                                        {"mitchell-schaeffer", true},
                                        {"ten-tusscher", false}}) {
      const CapVectors cap(vectors);
      TissueCase given = masked_case(model, varies);
      given.lean = varies == (vectors == "avx2");
      SteppedBlocks blocks(given);
      const Fields sound = blocks.gradient(blocks.forward(true));
      blocks.after_round = [&](bool reverse, int round, const Arrays& arrays) {
        if (!reverse && round == 4) flip(arrays, "tape", random, any_bit(random));
      };
      int found = 0;
      for (int trial = 0; trial < 6; ++trial) {
        const std::string failure =
            failure_of([&] { EXPECT_EQ(blocks.gradient(blocks.forward(true)), sound); });
        found += failure.find("tape") != std::string::npos ? 1 : 0;
      }
      EXPECT_GE(found, 3) << model << " on " << vectors;
    }
  }
}

void check(const Arrays& arrays) {
  for (const Guarded& array : arrays) array.check();
}

/// A flipped index could send the kernel anywhere, so the check comes before the next round.
void expect_found_at_once(const Arrays& arrays, const std::string& name, std::mt19937_64& random) {
  const std::byte bit = any_bit(random);
  std::byte* byte = flip(arrays, name, random, bit);
  ASSERT_NE(byte, nullptr) << name;
  EXPECT_THAT(failure_of([&] { check(arrays); }), HasSubstr(name));
  *byte ^= bit;
}

TEST(FlippedBits, AreFoundInTheTables) {
  std::mt19937_64 random(3);
  TissueCase given = masked_case("mitchell-schaeffer", false);
  given.problem.beats[0].stimuli.push_back(
      {.center = {0.5, 0.5, 0.5},
       .radius = 0.6,
       .end_step = 24,
       .amplitude = 1,
       .smooth = Smooth{.duration = 0.4, .speed = 0.5, .edge = 0.3}});
  SteppedBlocks blocks(given);
  Arrays last;
  blocks.after_round = [&](bool reverse, int round, const Arrays& arrays) {
    if (!reverse || round > 2) return;
    last = arrays;
    for (const char* name : {"masses", "lists", "stimuli", "crossings", "sources"})
      expect_found_at_once(arrays, name, random);
  };
  blocks.gradient(blocks.forward(true));
  flip(last, "sources", random, any_bit(random));
  EXPECT_THAT(failure_of([&] { blocks.source_gradient(); }), HasSubstr("sources"));
}

TEST(FlippedBits, AreFoundInWhatOneStripLeavesForTheNext) {
  TissueCase given(3, "mitchell-schaeffer", {{{4, 160, 128}, {0.2, 0.25, 0.3}}, {1, 1, 1}});
  given.tissue = [](Index /*cell*/) { return true; };
  given.problem.round_steps = 4;
  given.problem.steps = 8;
  given.problem.beats[0].stimuli = {{.radius = 100, .end_step = 8, .amplitude = 5}};
  given.vary_all();
  SteppedBlocks blocks(given);
  const PlantBug plant("flip-between-strips");
  EXPECT_THAT(failure_of([&] { blocks.forward(); }), HasSubstr("carries"));
  const PlantBug again("flip-between-strips");
  EXPECT_THAT(failure_of([&] { blocks.tangents(given.direction()); }), HasSubstr("carries"));
  const Samples samples = blocks.forward(true);
  const PlantBug in_reverse("flip-in-handed-sums");
  EXPECT_THAT(failure_of([&] { blocks.gradient(samples); }), HasSubstr("accumulators"));
}

TEST(FlippedBits, AreFoundInWhatAStripBuildsInTheCache) {
  for (const auto& [bug, lean] : {std::pair{"flip-in-an-elements-coefficient", true},
                                  {"flip-in-a-replayed-state", true},
                                  {"flip-in-a-replayed-state", false}}) {
    TissueCase given = masked_case("mitchell-schaeffer", false);
    given.lean = lean;
    SteppedBlocks blocks(given);
    const Samples samples = blocks.forward(true);
    const PlantBug plant(bug);
    EXPECT_THAT(failure_of([&] { blocks.gradient(samples); }), HasSubstr("carries")) << bug;
  }
}

TEST(FlippedBits, AreFoundInARoundsCopyOfTheReceiversSeeds) {
  const FlushSubnormals flush;
  TissueCase given(3, "mitchell-schaeffer", {{{6, 6, 6}, {0.2, 0.25, 0.3}}, {1, 1, 1}});
  Problem& problem = given.problem;
  problem.steps = problem.round_steps = 4;
  problem.beats[0].receivers = {{{2, 2, 2}, {0.5, 0.25, 0}}};
  problem.beats[0].trace_observation = Observation::none;
  const Cells cells(problem.grid, problem.grid.box(), problem.round_steps, {});
  const auto stepper = given.equation->stepper(problem, cells);
  stepper->set_parameters(given.fields);
  const auto there_and_back = [&] {
    stepper->start(0, {});
    stepper->tape().reserve(1);
    std::vector<Sample> samples;
    stepper->advance({0, 4}, Taped{true}, &samples);
    for (Sample& sample : samples) sample.before = 1;
    stepper->start_adjoint();
    stepper->reverse({0, 4}, samples);
    for (const Guarded& array : stepper->guarded()) array.check();
    for (const Guarded& array : stepper->guarded_in_reverse()) array.check();
  };
  EXPECT_NO_THROW(there_and_back());
  const PlantBug plant("flip-in-a-receivers-seed");
  EXPECT_THAT(failure_of(there_and_back), HasSubstr("seeds"));
}

TEST(FlippedBits, InAListAreStillFoundAfterTheMaskHasReplacedIt) {
  SteppedBlocks blocks(masked_case("mitchell-schaeffer", false));
  blocks.after_round = [&](bool /*reverse*/, int round, const Arrays& arrays) {
    const auto last = std::find_if(arrays.rbegin(), arrays.rend(),
                                   [](const Guarded& array) { return array.name == "lists"; });
    // The last byte of a list's lines, which nothing reads, in the last round of the first period.
    if (round == 1) const_cast<std::byte&>(last->parts.at(0).back()) ^= std::byte{1};
  };
  EXPECT_THAT(failure_of([&] { blocks.forward(); }), HasSubstr("lists"));
}

/// Where the engine is a shared library, this program's own list is another one.
const BuiltTables& engines_tables() { return *compiled_TenTusscher().tables; }

TEST(FlippedBits, InATableOfRatesAreFoundAndRepaired) {
  for (const bool repaired_by_another : {false, true}) {
    SteppedBlocks blocks(masked_case("ten-tusscher", false));
    blocks.after_round = [&](bool /*reverse*/, int round, const Arrays& /*arrays*/) {
      if (round != 0) return;
      const BuiltTable& table = *engines_tables();
      static_cast<std::byte*>(const_cast<void*>(table.bytes))[table.size / 2] ^= std::byte{1};
      if (repaired_by_another) repair(engines_tables());
    };
    EXPECT_THAT(failure_of([&] { blocks.forward(); }), HasSubstr("tables of rates"));
    EXPECT_NO_THROW(SteppedBlocks(masked_case("ten-tusscher", false)).forward());
  }
}

TEST(FlippedBits, InATablesParityFailOnlyTheWorkThatIsUnderWay) {
  SteppedBlocks(masked_case("ten-tusscher", false)).forward();
  engines_tables().load()->parity ^= 1;
  const std::uint64_t repairs = repair(engines_tables());
  EXPECT_EQ(repair(engines_tables()), repairs);
}

/// One block of the acoustic model, with a source and a receiver.
class Acoustic {
 public:
  Acoustic(int round_steps, bool dense)
      : problem_(problem_of(round_steps, dense)),
        cells_(problem_.grid, problem_.grid.box(), round_steps * equation_.info().radius, {}) {}

  bool is_dense() const { return problem_.dense; }

  /// Calls visit(reverse, arrays) in the middle of each pass.
  void gradient(const std::function<void(bool, const Arrays&)>& visit) {
    const auto stepper = equation_.stepper(problem_, cells_);
    const auto arrays = [&](bool reverse) {
      Arrays all = stepper->guarded();
      if (reverse) std::ranges::copy(stepper->guarded_in_reverse(), std::back_inserter(all));
      return all;
    };
    const int k = problem_.round_steps;
    stepper->set_parameters({{"speed", Values(cells_.padded_count(), 1500)}});
    stepper->start(0, {});
    stepper->tape().reserve(problem_.rounds());
    std::vector<std::vector<Sample>> samples(problem_.rounds());
    for (int r = 0; r < problem_.rounds(); ++r) {
      stepper->advance({r * k, k}, Taped::yes, &samples[r]);
      if (r == problem_.rounds() / 2) visit(false, arrays(false));
    }
    stepper->start_adjoint();
    for (int r = problem_.rounds() - 1; r >= 0; --r) {
      stepper->reverse({r * k, k}, samples[r]);
      if (r == problem_.rounds() / 2) visit(true, arrays(true));
    }
    Fields gradient{{"speed", Values(cells_.padded_count())}};
    Guarded folded{"gradient", stepper->fold(gradient)};
    folded.add(gradient.at("speed"));
    folded.check();
    check(arrays(true));
  }

  /// Two passes, of which the second has a flip in the named arrays, if there are any.
  void tangents(std::string_view name, std::mt19937_64& random) {
    const auto stepper = equation_.stepper(problem_, cells_);
    const int k = problem_.round_steps;
    stepper->set_parameters({{"speed", Values(cells_.padded_count(), 1500)}});
    for (const bool flips : {false, true}) {
      stepper->start(0, {});
      stepper->start_tangent({{"speed", Values(cells_.padded_count(), 1)}});
      std::vector<Sample> samples;
      std::vector<Sample> changes;
      for (int r = 0; r < problem_.rounds(); ++r) {
        stepper->advance_tangent({r * k, k}, samples, changes);
        if (flips && r == problem_.rounds() / 2)
          flip(stepper->guarded_in_tangent(), name, random, any_bit(random));
      }
      check(stepper->guarded());
      check(stepper->guarded_in_tangent());
    }
  }

 private:
  static Problem problem_of(int round_steps, bool dense) {
    Problem problem{.grid = {{20, 18, 16}, {0.5, 0.5, 0.5}},
                    .round_steps = round_steps,
                    .dt = 1e-4,
                    .steps = 24,
                    .model = "acoustic"};
    problem.dense = dense;
    problem.parameters = {{"speed", std::nullopt, true}, {"damping", 10.0}};
    problem.beats.push_back(
        {.stimuli = {{.center = {4, 4, 4}, .radius = 1, .end_step = 20, .amplitude = 1}}});
    problem.beats[0].receivers = {{{10, 9, 8}, {0.5, 0.25, 0}}};
    return problem;
  }

  FlushSubnormals flush_;
  const Equation& equation_ = *find_equation("acoustic");
  Problem problem_;
  Cells cells_;
};

TEST(FlippedBits, AreFoundInAStencilsTapsAndLayout) {
  Acoustic(2, true).gradient([](bool /*reverse*/, const Arrays& arrays) {
    const auto lists = std::ranges::find(arrays, "lists", &Guarded::name);
    ASSERT_NE(lists, arrays.end());
    for (const auto& part : lists->parts) {
      const_cast<std::byte&>(part.front()) ^= std::byte{1};
      EXPECT_THROW(lists->check(), halo::Corrupted);
      const_cast<std::byte&>(part.front()) ^= std::byte{1};
    }
  });
}

TEST(FlippedBits, AreFoundInAStencilModel) {
  std::mt19937_64 of_cones(5);
  std::mt19937_64 random(4);
  for (const std::string_view vectors : vectors_names) {
    for (const int round_steps : {1, 2, 3}) {
      const CapVectors cap(vectors);
      Acoustic block(round_steps, random() % 2 == 0);
      block.gradient([&](bool /*reverse*/, const Arrays& arrays) {
        for (const char* name : {"parameters", "stimuli", "receivers"})
          expect_found_at_once(arrays, name, random);
        if (!block.is_dense()) expect_found_at_once(arrays, "cones", of_cones);
      });
      for (const std::string name : {"state", "tape", "adjoint", "accumulators"}) {
        const auto plant = [&](bool reverse, const Arrays& arrays) {
          if (reverse == name.starts_with('a')) flip(arrays, name, random, any_bit(random));
        };
        if (name == "tape" && !block.is_dense()) continue;  // Its slots then have gaps.
        EXPECT_THAT(failure_of([&] { block.gradient(plant); }), HasSubstr(name));
      }
    }
  }
}

TEST(FlippedBits, AreFoundInAStencilModelsTangent) {
  std::mt19937_64 random(7);
  for (const std::string_view vectors : vectors_names) {
    for (const int round_steps : {1, 2, 3}) {
      const CapVectors cap(vectors);
      Acoustic block(round_steps, round_steps == 3);
      for (const std::string name : {"none", "tangent", "direction"})
        EXPECT_THAT(failure_of([&] { block.tangents(name, random); }), HasSubstr(name));
    }
  }
}

}  // namespace
}  // namespace adhex::model
