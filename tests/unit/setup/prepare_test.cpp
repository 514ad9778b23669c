#include "setup/prepare.hpp"

#include <cmath>
#include <random>

#include "base/hash.hpp"
#include "model/larchmont.hpp"
#include "setup/cutters/layout.hpp"
#include "unit/setup/jobs.hpp"

namespace adhex::setup::testing {
namespace {

double conductivity(Index cell) { return 0.1 + 0.01 * cell[0] + 1e-3 * cell[1] + 1e-5 * cell[2]; }

/// The value that `input` holds at each simulated cell.
std::map<Index, double> values_of(const Cut& cut, const std::string& input) {
  const model::Problem& problem = cut.job.problem;
  std::map<Index, double> found;
  for (const auto& [place, piece] : cut.pieces.at(input)) {
    const Bytes mask = cut.pieces.contains("mask") ? cut.pieces.at("mask").at(place) : Bytes();
    const Cells cells = block_cells(problem, problem.blocks[place].id, mask);
    const Values values = piece.to_vector<double>();
    EXPECT_EQ(values.size(), problem.blocks[place].cells);
    cells.for_each(cells.owned(), [&](Index cell, std::size_t i) { found[cell] = values.at(i); });
  }
  return found;
}

ArrayPtr uniform_but(Index odd, double value) {
  return array_of(small_shape, [=](Index cell) { return cell == odd ? value : 0.2; });
}

TEST(Prepare, PiecesHoldEachSimulatedCellOfAnyPartition) {
  std::mt19937 random(1);
  const auto tissue = [](Index cell) { return cell[0] < 8 && cell != Index{5, 5, 5} ? 3 : 0; };
  const Memory arrays{{"m", array_of(small_shape, tissue)},
                      {"s", array_of(small_shape, [&](Index cell) {
                         return tissue(cell) != 0 ? conductivity(cell) : NAN;
                       })}};
  for (int trial = 0; trial < 20; ++trial) {
    const std::string text = job_text(fmt::format(
        R"({{"grid": {{"mask": "m", "blocks": [{}, {}, {}], "periodic": [{}, {}, {}]}},
             "time": {{"round_steps": {}}}, "tissue": {{"sigma_l": "s"}}}})",
        1 + random() % 12, 1 + random() % 4, 1 + random() % 3, random() % 2 == 0, random() % 2 == 0,
        random() % 2 == 0, 1 + random() % 8));
    const Cut found = cut(text, arrays, 3);
    const auto values = values_of(found, "sigma_l");
    EXPECT_EQ(values.size(), 8 * 10 * 6 - 1) << text;
    for (const auto& [cell, value] : values) ASSERT_EQ(value, conductivity(cell)) << text;
    EXPECT_EQ(cut(text, arrays, 1).job.inputs, found.job.inputs);
  }
}

TEST(Prepare, StridesDoNotMatter) {
  const Values backwards = [] {
    Values values;
    Box{{}, {6, 10, 12}}.for_each([&](Index c) {
      values.push_back(conductivity({c[2], 9 - c[1], c[0]}));
    });
    return values;
  }();
  const ArrayPtr strided =
      make_array({.data = &backwards[9 * 12], .shape = {12, 10, 6}, .strides = {8, -96, 960}});
  const std::string text = job_text(R"({"tissue": {"sigma_l": "s"}})");
  EXPECT_EQ(cut(text, {{"s", strided}}).job.inputs,
            cut(text, {{"s", array_of(small_shape, conductivity)}}).job.inputs);
}

TEST(Prepare, BadValuesAreRefusedWithTheirCell) {
  const std::string text = job_text(R"({"tissue": {"sigma_l": "s"}})");
  for (const double bad : {-0.1, 0.0, 1.0 * NAN, 1.0 * INFINITY}) {
    EXPECT_THAT(refusal(text, {{"s", uniform_but({9, 7, 2}, bad)}}),
                AllOf(HasSubstr("tissue.sigma_l (s)"), HasSubstr("cell [9, 7, 2]")));
  }
  EXPECT_THAT(refusal(text, {{"s", array_of({6, 10, 12}, conductivity)}}),
              HasSubstr("(6, 10, 12), but the grid needs (12, 10, 6); its axes seem"));
  EXPECT_THAT(refusal(job_text("{}", R"({"weights": "w"})"), {{"w", uniform_but({1, 2, 3}, -1)}}),
              AllOf(HasSubstr("beat[0].weights"), HasSubstr("cell [1, 2, 3]")));
  Values fibres(12 * 10 * 6 * 3, 1.0);
  std::fill_n(&fibres[3 * 7], 3, 0.0);
  EXPECT_THAT(refusal(job_text(R"({"tissue": {"fibres": "f"}})"),
                      {{"f", array_from(fibres, {12, 10, 6, 3})}}),
              AllOf(HasSubstr("tissue.fibres"), HasSubstr("cell [0, 1, 1]")));
}

TEST(Prepare, AJobWithNothingToDoIsRefused) {
  const Memory arrays{
      {"none", array_of(small_shape, [](Index) { return 0; })},
      {"far", array_of(small_shape, [](Index cell) { return cell[0] > 8; })},
      {"missing", array_of(small_shape, [](Index c) { return c[0] > 5 ? NAN : -10000; })}};
  EXPECT_THAT(refusal(job_text(R"({"grid": {"mask": "none"}})"), arrays),
              HasSubstr("nothing to simulate"));
  EXPECT_THAT(refusal(job_text(R"({"grid": {"mask": "far"}})"), arrays),
              HasSubstr("beat[0].stimulus[0] touches no tissue"));
  EXPECT_THAT(refusal(job_text("{}", R"({"weights": "none"})"), arrays), HasSubstr("any weight"));
  EXPECT_THAT(refusal(job_text("{}", R"({"observed": "missing"})"), arrays),
              HasSubstr("any weight"));
}

TEST(Prepare, TheStepIsHeldToTheStabilityLimit) {
  const std::string fine = R"("grid": {"spacing": 0.125}, "tissue": {"sigma_l": 0.35})";
  EXPECT_NEAR(cut(job_text("{" + fine + R"(, "time": {"dt": 0.0298}})")).stable_step, 0.0299, 1e-5);
  EXPECT_THAT(refusal(job_text("{" + fine + R"(, "time": {"dt": 0.03}})")),
              AllOf(HasSubstr("time.dt"), HasSubstr("0.02989")));
  const model::Problem chosen =
      cut(job_text("{" + fine + R"(, "time": {"dt": null, "steps": null, "duration": 13}})"))
          .job.problem;
  EXPECT_EQ(chosen.dt, 0.026);
  EXPECT_EQ(chosen.steps, 500);
  EXPECT_EQ(chosen.beats[0].stimuli[0].first_step, 19);
  EXPECT_EQ(chosen.beats[0].stimuli[0].end_step, 58);
}

TEST(Prepare, AChosenStepFollowsTheModelsUpstroke) {
  const auto step = [](const std::string& model) {
    return cut(job_text(R"({"grid": {"spacing": 0.5}, "model": {"name": ")" + model +
                        R"("}, "time": {"dt": null, "steps": null, "duration": 13}})"))
        .job.problem.dt;
  };
  EXPECT_EQ(step("mitchell-schaeffer"), 0.1);
  EXPECT_EQ(step("ten-tusscher"), 0.02);
}

TEST(Prepare, OtherUnitsAreNamed) {
  EXPECT_THAT(refusal(job_text(R"({"tissue": {"sigma_l": 3}})")), HasSubstr("mS/cm"));
  EXPECT_THAT(refusal(job_text(R"({"time": {"dt": 25}})")), HasSubstr("microseconds"));
  EXPECT_THAT(refusal(job_text(R"({"grid": {"spacing": 250}})")), HasSubstr("micrometres"));
  EXPECT_THAT(cut(job_text()).notes, ::testing::IsEmpty());
}

TEST(Prepare, ARoundThatIsShortenedGetsANote) {
  const auto with_rounds = [](int steps) {
    return cut(job_text(fmt::format(
        R"({{"time": {{"round_steps": {}}}, "grid": {{"blocks": [1, 1, 1]}}}})", steps)));
  };
  EXPECT_EQ(with_rounds(6).job.problem.round_steps, 4);
  EXPECT_THAT(with_rounds(6).notes, ::testing::ElementsAre(HasSubstr("lowered from 6 to 4")));
  EXPECT_THAT(with_rounds(4).notes, ::testing::IsEmpty());
}

std::string fit_text(const std::string& table) {
  return job_text(R"({"kind": "fit", "fit": )" + table + "}");
}

TEST(Prepare, AFitIsHeldToItsBounds) {
  const auto bounded = [](const std::string& name, const std::string& bounds) {
    return fit_text(
        fmt::format(R"({{"parameters": ["{0}"], "bounds": {{"{0}": {1}}}}})", name, bounds));
  };
  EXPECT_EQ(values_of(cut(bounded("sigma_l", "[0.1, 0.4]")), "guess_sigma_l").at({1, 2, 3}), 0.3);
  EXPECT_THAT(refusal(bounded("sigma_l", "[0.1, 2]")), HasSubstr("the fit's bounds allow at most"));
  EXPECT_THAT(refusal(bounded("scale", "[0.1, 7]")), HasSubstr("the fit's bounds allow at most"));
  EXPECT_THAT(refusal(bounded("tau_in", "[0.001, 1]")),
              HasSubstr("the fit's bounds allow at most"));
  EXPECT_THAT(refusal(bounded("sigma_l", "[0.1, 0.2]")), HasSubstr("outside fit.bounds.sigma_l"));
  EXPECT_THAT(refusal(bounded("scale", "[0.1, 0.5]")), HasSubstr("a scale of 1"));
  const Cut scaled = cut(fit_text(
      R"({"parameters": ["scale"], "bounds": {"sigma_l": [0.03, 0.6], "sigma_t": [0.05, 0.4]}})"));
  EXPECT_EQ(scaled.job.fit.unknowns[0].bounds, (std::array{0.5, 2.0}));
}

/// The settings of a fit to a map that has one cell in `sparsity`.
fit::Settings settings_for(int sparsity, const std::string& keys = "") {
  const auto time = [=](Index cell) {
    return Box{{}, small_shape}.index(cell) % sparsity == 0 ? 1.5 : NAN;
  };
  const std::string changes =
      R"({"kind": "fit", "fit": {)" + keys +
      R"("parameters": ["scale", "fibres"], "bounds": {"scale": [0.5, 1.1]}}})";
  const Memory arrays{{"map", array_of(small_shape, time)},
                      {"one", array_of(small_shape, [](Index) { return 1; })}};
  return cut(job_text(changes, R"({"observed": "map"})"), arrays).job.fit;
}

const std::string quadratic = R"("regulariser": "smoothness",)";

TEST(Prepare, TheQuadraticWeightsGrowWithTheCellsForEachTime) {
  EXPECT_THAT(settings_for(8, quadratic).weight, ::testing::Optional(0.005 * 16));
  EXPECT_THAT(settings_for(8, quadratic).fibre_weight, ::testing::Optional(0.2 * 4));
  EXPECT_THAT(settings_for(90, quadratic).weight, ::testing::Optional(0.005 * 256));
  EXPECT_EQ(settings_for(8, quadratic + R"("held_out": 0.5,)").weight,
            settings_for(8, quadratic).weight);
}

TEST(Prepare, AGivenWeightKeepsTheDefaultObjective) {
  EXPECT_TRUE(settings_for(8).automatic);
  EXPECT_TRUE(settings_for(8, R"("regulariser": "total_variation",)").automatic);
  const fit::Settings weighted = settings_for(8, R"("smoothness": 0.1,)");
  EXPECT_TRUE(weighted.automatic);
  EXPECT_EQ(weighted.blur, settings_for(8).blur);
  const std::string weighted_quadratic = quadratic + R"("smoothness": 0.1,)";
  for (const std::string keys : {R"("smoothness": 0,)", weighted_quadratic.c_str(),
                                 R"("regions": "one",)", quadratic.c_str()}) {
    EXPECT_FALSE(settings_for(8, keys).automatic) << keys;
    EXPECT_EQ(settings_for(8, keys).blur, 0) << keys;
  }
}

TEST(Prepare, AFitSmoothsOverAThirdOfTheDistanceBetweenSparsePoints) {
  const auto every = [](int step) {
    const auto time = [=](Index cell) {
      return cell[0] % step + cell[1] % step + cell[2] % step == 0 ? 1.5 : NAN;
    };
    const std::string changes = R"({"kind": "fit", "fit": {
        "parameters": ["scale"], "bounds": {"scale": [0.5, 1.1]}, "screen": false}})";
    return cut(job_text(changes, R"({"observed": "map"})"), {{"map", array_of(small_shape, time)}})
        .job;
  };
  EXPECT_EQ(every(1).fit.blur, 0);
  EXPECT_NEAR(every(3).fit.blur, std::ranges::min(every(3).problem.grid.spacing), 0.01);
}

TEST(Prepare, AFitFitsEachClockThatIsNotGiven) {
  const auto fits_clock = [](const std::string& kind, const std::string& offset) {
    const std::string changes = R"({"kind": ")" + kind + R"(", "fit": {
        "parameters": ["scale"], "bounds": {"scale": [0.5, 1.1]}}})";
    const Memory arrays{{"map", array_of(small_shape, [](Index) { return 1.5; })}};
    const Cut found = cut(job_text(changes, "{" + offset + R"("observed": "map"})"), arrays);
    return found.job.problem.beats[0].fit_offset;
  };
  EXPECT_TRUE(fits_clock("fit", ""));
  EXPECT_FALSE(fits_clock("fit", R"("offset": 0,)"));
  EXPECT_FALSE(fits_clock("gradient", ""));
}

TEST(Prepare, DenseMapsAndGivenWeightsAreLeftAlone) {
  for (const fit::Settings& dense :
       {settings_for(2, quadratic), settings_for(1, quadratic + R"("held_out": 0.8,)")}) {
    EXPECT_FALSE(dense.weight || dense.fibre_weight);
  }
  EXPECT_EQ(settings_for(8, R"("smoothness": 0.001,)").weight, 0.001);
  EXPECT_FALSE(settings_for(8, R"("smoothness": 0.001,)").fibre_weight);
  EXPECT_EQ(settings_for(8, quadratic + R"("fibre_smoothness": 0.1,)").fibre_weight, 0.1);
  EXPECT_FALSE(settings_for(8, R"("regions": "one",)").weight);
}

TEST(Prepare, EachUnknownIsLiftedTowardsFasterFronts) {
  const auto lifts = [](const std::string& changes) {
    const Cut found = cut(job_text(changes));
    std::vector<int> signs;
    for (const fit::Unknown& unknown : found.job.fit.unknowns) signs.push_back(unknown.lift());
    return signs;
  };
  EXPECT_EQ(lifts(R"({"kind": "fit", "fit": {
      "parameters": ["scale", "tau_in", "chi", "cm", "tau_close", "fibres"],
      "bounds": {"scale": [0.5, 1.1], "tau_in": [0.2, 1], "chi": [130, 200], "cm": [0.01, 0.02],
                 "tau_close": [50, 300]}}})"),
            (std::vector{1, -1, -1, -1, 0, 0}));
  EXPECT_EQ(lifts(R"({"kind": "fit", "model": {"name": "aliev-panfilov"}, "fit": {
      "parameters": ["k", "a", "time_scale", "mu_1"],
      "bounds": {"k": [4, 16], "a": [0.05, 0.3], "time_scale": [5, 20], "mu_1": [0.1, 1]}}})"),
            (std::vector{1, -1, -1, 0}));
}

TEST(Prepare, RegionsAreRanked) {
  const std::string text =
      fit_text(R"({"parameters": ["scale"], "bounds": {"scale": [0.5, 2]}, "regions": "r"})");
  const Cut found =
      cut(text, {{"r", array_of(small_shape, [](Index c) { return 70 - c[0] / 4 * 50; })}});
  EXPECT_EQ(found.job.fit.regions, 3);
  for (const auto& [cell, rank] : values_of(found, "regions")) ASSERT_EQ(rank, 2 - cell[0] / 4);
  EXPECT_THAT(refusal(text, {{"r", uniform_but({}, 1)}}), HasSubstr("whole number"));
}

TEST(Prepare, AnImageIsSampledInTheWorld) {
  // Voxels of 0.5 mm, with x and y swapped and the world's x running backwards.
  const Affine affine{{{0, -0.5, 0, 3}, {0.5, 0, 0, 0}, {0, 0, 0.5, 0}}};
  const Memory arrays{{"s", with_affine(array_of({5, 6, 3}, conductivity), affine)}};
  const Cut found =
      cut(job_text(R"({"grid": {"shape": null}, "tissue": {"sigma_l": "s"}})"), arrays);
  EXPECT_EQ(found.job.problem.grid.shape, small_shape);
  EXPECT_EQ(found.job.problem.grid.origin, (Point{0.375, -0.125, -0.125}));
  for (const auto& [c, value] : values_of(found, "sigma_l")) {
    ASSERT_EQ(value, conductivity({c[1] / 2, 5 - c[0] / 2, c[2] / 2}));
  }
}

TEST(Prepare, AWallCellTakesTheNearestFibreWithinReach) {
  Values fibres;
  Box{{}, {6, 5, 3}}.for_each([&](Index c) {
    fibres.insert(fibres.end(), {0, c[0] == 3 ? 2.0 : 0, c[0] < 3 ? 2.0 : 0});
  });
  const Affine affine{{{0.5, 0, 0, 0}, {0, 0.5, 0, 0}, {0, 0, 0.5, 0}}};
  const Memory arrays{{"f", with_affine(array_from(fibres, {6, 5, 3, 1, 3}), affine)}};
  const Cut found = cut(job_text(R"({"tissue": {"fibres": "f"}})"), arrays);
  for (const auto& [cell, y] : values_of(found, "fibre_y")) ASSERT_EQ(y, cell[0] >= 6 ? 1 : 0);
  EXPECT_THAT(found.notes, ::testing::Contains(HasSubstr("240 cells")));
  EXPECT_THAT(refusal(job_text(R"({"tissue": {"fibres": "f", "wall_reach": 1}})"), arrays),
              AllOf(HasSubstr("cell [11, "), HasSubstr("wall_reach = 1 mm")));
}

TEST(Prepare, AnImageWithTheGridsShapeMustHaveItsPlace) {
  const Affine identity{{{1, 0, 0, 0}, {0, 1, 0, 0}, {0, 0, 1, 0}}};
  EXPECT_THAT(refusal(job_text(R"({"tissue": {"sigma_l": "s"}})"),
                      {{"s", with_affine(array_of(small_shape, conductivity), identity)}}),
              HasSubstr("not its place"));
}

/// The distance to the nearest active element, by trying them all.
double distance_to_tissue(const Cells& cells, const Point& point) {
  double least = INFINITY;
  cells.owned().for_each([&](Index element) {
    Point nearest = cells.grid().position(element);
    for (int a = 0; a < 3; ++a) nearest[a] = std::clamp(point[a], nearest[a], nearest[a] + 0.25);
    if (cells.element_active(element)) least = std::min(least, squared_distance(point, nearest));
  });
  return std::sqrt(least);
}

TEST(Prepare, ElectrodesGoToTheNearestPointOfTissue) {
  const auto tissue = [](Index c) { return mix(Box{{}, small_shape}.index(c)) % 5 != 0; };
  Values rows;
  for (std::uint64_t i = 0; i < 4 * 300; ++i) rows.push_back(1.2 + 2 * seeded_uniform(1, i));
  const Cut found = cut(job_text(R"({"grid": {"mask": "m", "periodic": [false, true, false]}})",
                                 R"({"observed": "e"})"),
                        {{"m", array_of(small_shape, tissue)}, {"e", array_from(rows, {300, 4})}});
  const model::Problem& problem = found.job.problem;
  const Grid& grid = problem.grid;
  const Cells whole(grid, grid.box(), 1, Cells::pack_mask(grid, grid.box(), 1, tissue));
  int count = 0;
  for (const auto& [place, piece] : found.pieces.at("observed_0")) {
    for (const model::Electrode& electrode : piece.to_vector<model::Electrode>()) {
      const double* row = &rows[4 * electrode.number];
      const Point given{row[0], row[1], row[2]};
      Point placed = grid.position(electrode.element);
      for (int axis = 0; axis < 3; ++axis) placed[axis] += 0.25 * electrode.fraction[axis];
      EXPECT_TRUE(problem.partition().box(problem.blocks[place].id).contains(electrode.element));
      EXPECT_TRUE(whole.element_active(electrode.element));
      EXPECT_NEAR(std::sqrt(squared_distance(given, placed)), distance_to_tissue(whole, given),
                  1e-12);
      EXPECT_EQ(electrode.observed, row[3]);
      ++count;
    }
  }
  EXPECT_EQ(count, 300);
  EXPECT_THAT(found.notes, ::testing::Contains(HasSubstr("of 300 electrodes were moved")));
}

TEST(Prepare, AFarElectrodeIsRefused) {
  EXPECT_THAT(refusal(job_text("{}", R"({"observed": "e"})"),
                      {{"e", array_from({1, 1, 1, 5, 1500, 900, 400, 6}, {2, 4})}}),
              AllOf(HasSubstr("electrode 2"), HasSubstr("micrometres")));
}

TEST(Prepare, SolidBlocksAreThoseOfAFullMask) {
  const std::string grid =
      R"({"time": {"round_steps": 3}, "grid": {"blocks": [7, 3, 2], "periodic": [false, true, false])";
  const auto solid = cut(job_text(grid + "}}")).job.problem.blocks;
  const auto masked =
      cut(job_text(grid + R"(, "mask": "m"}})"), {{"m", uniform_but({}, 1)}}).job.problem.blocks;
  ASSERT_EQ(solid.size(), masked.size());
  for (std::size_t i = 0; i < solid.size(); ++i) EXPECT_EQ(solid[i].fields(), masked[i].fields());
}

TEST(Prepare, SolidBlocksOfOneShapeMayStoreDifferentLines) {
  const model::Problem problem =
      cut(job_text(R"({"grid": {"shape": [12, 10, 33], "blocks": [1, 1, 8]}})")).job.problem;
  for (const model::BlockInfo& block : problem.blocks) {
    EXPECT_EQ(block.stored, equation_of(problem).stored_cells(block_cells(problem, block.id, {})));
  }
}

TEST(Prepare, AWideStencilGetsLargeColumns) {
  EXPECT_EQ(default_blocks({256, 256, 256}, 1), (Index{4, 4, 2}));
  EXPECT_EQ(default_blocks({256, 256, 256}, 4), (Index{4, 2, 1}));
  EXPECT_EQ(default_blocks({160, 160, 160}, 4), (Index{2, 1, 1}));
  EXPECT_EQ(default_blocks({40, 40, 4000}, 4), (Index{1, 1, 4}));
  EXPECT_EQ(default_blocks({1000, 600, 1}, 4), (Index{4, 2, 1}));
  for (const Index shape : {Index{4096, 4096, 4096}, {65536, 65536, 16}, {65536, 65536, 1}}) {
    EXPECT_NO_THROW(check_partition({{shape}, default_blocks(shape, 4)}));
  }
}

TEST(Prepare, RoundsAreLongWhereGhostsAreFew) {
  model::Problem problem = model::larchmont_problem(model::larchmont_shape, 4000, 1);
  EXPECT_EQ(default_round_steps(problem), 4);
  problem.block_counts = {4, 4, 2};
  EXPECT_EQ(default_round_steps(problem), 8);
  problem.model = "ten-tusscher";
  EXPECT_EQ(default_round_steps(problem), 1);
}

TEST(Prepare, ASlabThatIsThinInZHasAboutAsFewBlocksAsOneThatIsThinInX) {
  EXPECT_EQ(default_blocks({10, 350, 310}), (Index{1, 5, 2}));
  EXPECT_EQ(default_blocks({350, 310, 10}), (Index{3, 2, 1}));
}

TEST(Prepare, DearCellsGetMoreBlocks) {
  EXPECT_EQ(default_blocks({110, 96, 90}, Filling::masked), (Index{3, 3, 1}));
  EXPECT_EQ(default_blocks({110, 96, 90}, Filling::masked, fewest_dear_blocks), (Index{3, 3, 3}));
}

TEST(Prepare, DefaultBlocksGrowWithTheGrid) {
  EXPECT_EQ(default_blocks({20, 20, 20}), (Index{1, 1, 1}));
  EXPECT_EQ(default_blocks({128, 128, 64}), (Index{2, 2, 1}));
  EXPECT_EQ(default_blocks({256, 256, 128}), (Index{4, 4, 1}));
  EXPECT_EQ(default_blocks({1024, 1024, 512}), (Index{8, 8, 8}));
  EXPECT_EQ(default_blocks({448, 410, 410}), (Index{5, 4, 3}));
  EXPECT_EQ(default_blocks({448, 410, 410}, Filling::masked), (Index{7, 6, 3}));
  EXPECT_EQ(default_blocks({512, 1, 256}), (Index{4, 1, 2}));
  for (const Index shape :
       {Index{4096, 4096, 4096}, {65536, 65536, 1}, {65536, 65536, 16}, {65536, 2, 2}}) {
    EXPECT_NO_THROW(check_partition({{shape}, default_blocks(shape)}));
  }
}

}  // namespace
}  // namespace adhex::setup::testing
