#include "formats/result/strips.hpp"

#include "formats/result/array_file.hpp"
#include "unit/setup/jobs.hpp"

namespace adhex::setup::testing {
namespace {

constexpr double outside = -1;

struct Layout {
  Index shape;
  Index blocks;
};

/// Its first blocks are empty, and others have holes.
bool has_tissue(const Layout& layout, Index cell) {
  return cell[0] >= layout.shape[0] * 2 / 5 && (cell[0] / 6 + cell[1] / 6) % 3 != 0;
}

/// The large ones have several strips along more than one axis, and several slices in each.
class Strips : public ::testing::TestWithParam<Layout> {
 protected:
  Strips() {
    result.input = [&](const std::string& name, auto block) { return inputs.pieces[name][block]; };
  }

  double value_of(Index cell, int component) const {
    return 3.0 * static_cast<double>(grid.box().index(cell)) + component;
  }

  void paint(const std::vector<Canvas>& canvases, int threads) {
    for_each_strip(result, canvases[0], threads, [&](const Strip& strip) {
      std::vector<Strip::Pieces> pieces(canvases.size());
      std::vector<Strip::Component> components;
      for (int c = 0; c < std::ssize(canvases); ++c) {
        pieces[c] = strip.pieces([&](const Strip::Block& block) {
          Values values;
          block.cells.for_each(block.cells.owned(),
                               [&](Index cell, auto) { values.push_back(value_of(cell, c)); });
          return values;
        });
        components.push_back({&canvases[c], &pieces[c]});
      }
      strip.paint(components, outside);
    });
  }

  Values expected(int components) {
    Values values(grid.box().size() * components, outside);
    for (std::uint32_t place = 0; place < result.job.problem.blocks.size(); ++place) {
      const Cells cells = result_cells(result, place);
      cells.for_each(cells.owned(), [&](Index cell, auto) {
        for (int c = 0; c < components; ++c)
          values[grid.box().index(cell) * components + c] = value_of(cell, c);
      });
    }
    return values;
  }

  Cut inputs = cut(
      job_text(
          nlohmann::json{
              {"kind", "forward"},
              {"accept", "all"},
              {"grid", {{"mask", "m"}, {"shape", GetParam().shape}, {"blocks", GetParam().blocks}}}}
              .dump(),
          R"({"observed": null, "stimulus": [{"lo": [0, 0, 0], "hi": [999, 2, 2],
                   "duration": 1, "amplitude": 0.5}]})"),
      {{"m", array_of(GetParam().shape, [](Index cell) { return has_tissue(GetParam(), cell); })}});
  Result result{.job = inputs.job};
  const Grid& grid = result.job.problem.grid;
  ScratchFolder scratch;
};

TEST_P(Strips, PutEachValueInItsPlaceAndInItsExcerpt) {
  std::vector<Index> some;
  for (std::uint64_t i = 0; i < 500; ++i)
    some.push_back(grid.box().cell(mix(i) % grid.box().size()));
  const auto listed = std::make_shared<const CellList>(grid, some);
  int threads = 0;
  for (const int components : {1, 3}) {
    const Values truth = expected(components);
    for (const ArrayFormat format : {ArrayFormat::npy, ArrayFormat::nifti, ArrayFormat::vti}) {
      const std::string name = fmt::format("of_{}", components);
      std::vector canvases(components,
                           create_array_file(scratch.path(), name, {grid, 3, components}, format));
      for (int c = 0; c < components; ++c) {
        canvases[c].data += c * canvases[c].component_stride;
        canvases[c].excerpt = std::make_shared<Excerpt>(listed);
      }
      paint(canvases, threads += 2);
      std::size_t wrong = 0;
      for (int c = 0; c < components; ++c) {
        const auto check = [&](Index cell, double value) {
          wrong += value == truth[grid.box().index(cell) * components + c] ? 0 : 1;
        };
        grid.box().for_each([&](Index cell) { check(cell, canvases[c][cell]); });
        for (std::size_t i = 0; i < some.size(); ++i)
          check(some[i], canvases[c].excerpt->values[i]);
      }
      EXPECT_EQ(wrong, 0) << name << extension(format);
    }
  }
}

TEST_P(Strips, BlameThePlaceIfAFileCannotBeWritten) {
  const Canvas canvas = create_array_file(scratch.path(), "gone", {grid}, ArrayFormat::npy);
  std::filesystem::remove(canvas.streamed_to->path);
  EXPECT_THROW(paint({canvas}, 2), Unwritable);
}

INSTANTIATE_TEST_SUITE_P(Layouts, Strips,
                         ::testing::Values(Layout{{21, 10, 7}, {3, 2, 1}},
                                           Layout{{11, 301, 257}, {3, 3, 2}},
                                           Layout{{257, 301, 11}, {3, 3, 2}},
                                           Layout{{523, 301, 1}, {5, 3, 1}}));

}  // namespace
}  // namespace adhex::setup::testing
