#include "formats/result_folder.hpp"

#include <cmath>
#include <fstream>

#include "formats/inputs/volume.hpp"
#include "formats/job/record.hpp"
#include "formats/mapping.hpp"
#include "formats/report/viewer.hpp"
#include "formats/result/assemble.hpp"
#include "formats/text.hpp"
#include "unit/setup/jobs.hpp"

namespace adhex::setup::testing {
namespace {

namespace fs = std::filesystem;

bool tissue(Index cell) { return cell[0] < 6; }
double value_at(Index cell) { return 100.0 * cell[0] + 10 * cell[1] + cell[2]; }

/// Both outputs are value_at(). Of the blocks along x, one is full, one partly so, and one empty.
class ResultFolder : public ::testing::Test {
 protected:
  ResultFolder() {
    result.input = [&](const std::string& name, auto block) {
      return inputs.pieces.at(name).at(block);
    };
    result.output = [&](const std::string&, auto block) { return Bytes::adopt(outputs.at(block)); };
    Outcome& outcome = result.outcome = {.loss = 2.5, .beats = {{}}};
    outcome.outputs = {{"activation_0"}, {"grad_sigma_l"}};
    outcome.digest.add(Digest::key("loss"), 0, outcome.loss);
    for (std::uint32_t place = 0; place < result.job.problem.blocks.size(); ++place) {
      const Cells cells = result_cells(result, place);
      Values& values = outputs.emplace_back();
      cells.for_each(cells.owned(), [&](Index cell, std::size_t) {
        values.push_back(value_at(cell));
        for (const Output& output : outcome.outputs) {
          outcome.digest.add(Digest::key(output.name), cells.grid().global_index(cell),
                             values.back());
        }
      });
    }
  }

  std::string failure(FailureKind kind) const {
    return failure_of([&] { write_result_folder(out, result); }, kind);
  }

  Cut inputs = cut(job_text(R"({"name": "<script>&", "grid": {"mask": "m"}})"),
                   {{"m", array_of(small_shape, tissue)}});
  Result result{.id = "7", .job = inputs.job};
  std::vector<Values> outputs;
  ScratchFolder scratch;
  fs::path out = scratch.path() / "out";
};

TEST_F(ResultFolder, EachFormatReadsBack) {
  for (const ArrayFormat format : {ArrayFormat::npy, ArrayFormat::nifti, ArrayFormat::hdf5}) {
    const fs::path folder = out / ("as" + extension(format));
    write_result_folder(folder, result, format);
    const auto read = [&](const std::string& name) {
      Values values(Box{{}, small_shape}.size());
      const auto volume =
          Volume::of(open_array(folder / (name + extension(format))), small_shape, 1);
      if (volume) volume->read(volume->box(), volume->box(), values.data());
      return values;
    };
    const Values times = read("activation_0");
    const Values gradient = read("grad_sigma_l");
    std::size_t i = 0;
    Box{{}, small_shape}.for_each([&](Index cell) {
      EXPECT_TRUE(tissue(cell) ? times[i] == value_at(cell) : std::isnan(times[i]));
      EXPECT_EQ(gradient[i++], tissue(cell) ? value_at(cell) : 0);
    });
  }
}

TEST(Preview, HasItsCrossedFibresTurnedAsAFitThatEndsThereWould) {
  const Cut inputs = cut(job_text(R"({"kind": "fit", "accept": "all",
      "grid": {"shape": [12, 10, 1]},
      "fit": {"parameters": ["sigma_l", "sigma_t", "fibres"],
              "bounds": {"sigma_l": [0.05, 0.4], "sigma_t": [0.05, 0.4]}}})",
                                  R"({"stimulus": [{"center": [0, 0, 0], "radius": 1,
                                      "duration": 1, "amplitude": 0.5}]})"));
  const std::map<std::string, double> crossed{
      {"sigma_l", 0.1}, {"sigma_t", 0.3}, {"fibre_x", 1}, {"fibre_y", 0}, {"fibre_z", 0}};
  Result preview{.job = inputs.job, .preview = true};
  preview.job.provenance = {};  // It then has no velocities.
  for (const auto& [name, value] : crossed) preview.outcome.outputs.push_back({name});
  preview.output = [&](const std::string& name, auto block) {
    return Bytes::adopt(Values(inputs.job.problem.blocks[block].cells, crossed.at(name)));
  };
  Values along(120);
  Values across(120);
  Values fibres(360);
  assemble_outputs(preview, {{"sigma_l", along}, {"sigma_t", across}, {"fibres", fibres}});
  EXPECT_EQ(along, Values(120, 0.3));
  EXPECT_EQ(across, Values(120, 0.1));
  EXPECT_THAT(Values(fibres.end() - 3, fibres.end()), ::testing::ElementsAre(0, 1, 0));
}

TEST_F(ResultFolder, AssemblesInMemory) {
  Values times(Box{{}, small_shape}.size(), 1);
  Values gradient = times;
  assemble_outputs(result, {{"activation_0", times}, {"grad_sigma_l", gradient}});
  EXPECT_EQ(times[67], value_at({1, 1, 1}));
  EXPECT_TRUE(std::isnan(times.back()));
  EXPECT_EQ(gradient.back(), 0);
}

TEST_F(ResultFolder, OneWrongBitLeavesNothing) {
  outputs[1][5] = std::nextafter(outputs[1][5], 0);
  EXPECT_THAT(failure(FailureKind::refused), HasSubstr("digest"));
  EXPECT_TRUE(fs::is_empty(scratch.path()));
}

TEST_F(ResultFolder, SwappedOrShortPiecesAreRefused) {
  std::swap(outputs[0], outputs[1]);
  EXPECT_THAT(failure(FailureKind::refused), HasSubstr("digest"));
  outputs[0].pop_back();
  EXPECT_THAT(failure(FailureKind::refused), HasSubstr("a piece of"));
}

TEST_F(ResultFolder, AFieldThatIsHandedOnIsLeftOutIfAPartOfItIsLost) {
  using Json = nlohmann::json;
  Json keys = recorded_keys(result.job);
  keys["inputs"]["continued_fields"] = {"sigma_t"};
  result.job.provenance.keys = keys.dump();
  result.job.inputs["sigma_t"].resize(outputs.size());
  result.outcome.saved = true;
  result.input = [&, others = result.input](const std::string& name, std::uint32_t block) {
    if (name != "sigma_t") return others(name, block);
    if (block == 0) throw PieceLost("no machine has it");
    return Bytes::adopt(outputs.at(block));
  };
  write_result_folder(out, result);
  EXPECT_TRUE(fs::exists(out / "grad_sigma_l.npy"));
  EXPECT_FALSE(fs::exists(out / "sigma_t.npy"));
  const Json json = Json::parse(std::ifstream(out / "result.json"));
  EXPECT_EQ(json["outputs"], Json({"activation_0", "grad_sigma_l"}));
  EXPECT_EQ(json["saved"], false);
  EXPECT_TRUE(json["notes"].back().get<std::string>().find("left out: sigma_t") !=
              std::string::npos);
}

TEST_F(ResultFolder, AFailedFetchLeavesNothing) {
  result.output = [](const std::string&, std::uint32_t) -> Bytes { fail("no node answers"); };
  EXPECT_EQ(failure(FailureKind::other), "no node answers");
  EXPECT_TRUE(fs::is_empty(scratch.path()));
}

TEST_F(ResultFolder, AUsersFolderIsKeptEvenIfItAppearsMeanwhile) {
  result.output = [&, fetch = result.output](const std::string& name, std::uint32_t block) {
    fs::create_directories(out / "mine");
    return fetch(name, block);
  };
  EXPECT_THAT(failure(FailureKind::other), HasSubstr("not empty"));
  EXPECT_THAT(failure(FailureKind::bad_input), HasSubstr("never overwritten"));
  EXPECT_TRUE(fs::exists(out / "mine"));
  EXPECT_FALSE(fs::exists(out / "result.json"));
}

TEST_F(ResultFolder, AnEmptyFolderIsTaken) {
  fs::create_directory(out);
  write_result_folder(out.string() + "/", result);
  EXPECT_EQ(nlohmann::json::parse(map_file(out / "result.json").view())["name"], "<script>&");
}

TEST_F(ResultFolder, TextStaysTextInTheReport) {
  result.outcome.recoveries.push_back({.cause = "<script>lost"});
  result.notes.emplace_back("<script>note");
  write_result_folder(out, result);
  const std::string own_script = fmt::format("<script>{}</script>", Viewer::script());
  EXPECT_THAT(replaced(std::string(map_file(out / "report.html").view()), own_script, ""),
              AllOf(HasSubstr("<h1>&lt;script&gt;&amp;</h1>"), HasSubstr("&lt;script&gt;lost"),
                    HasSubstr("&lt;script&gt;note"), ::testing::Not(HasSubstr("<script"))));
}

}  // namespace
}  // namespace adhex::setup::testing
