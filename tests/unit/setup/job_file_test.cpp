#include "formats/job_file.hpp"

#include "unit/setup/jobs.hpp"

namespace adhex::setup::testing {
namespace {

TEST(JobFile, ReadsEveryKindOfKey) {
  const JobFile job = parse_job(R"(
    kind = "fit"
    name = "scar"
    grid = { spacing = [0.1, 0.2, 0.3], origin = [1, 2, 3], periodic = [true, false, false] }
    time = { duration = 40, round_steps = 2 }
    model = { name = "mitchell-schaeffer", tau_in = "tau.npy", chi = 100 }
    tissue = { sigma_l = "a.npz:l", sigma_t = 0.08, fibres = [0, 3, 4] }
    resources = { memory_per_node = "2GiB", save_every = 250 }
    [[beat]]
    observed = "lat.csv"
    offset = "fit"
    stimulus = [{ lo = [0, 0, 0], hi = [1, 1, 1], duration = 2, amplitude = 0.5 }]
    [fit]
    parameters = ["scale"]
    bounds = { scale = [0.1, 2] }
    regulariser = "total_variation"
    held_out = 0.2
  )",
                                Syntax::toml, {});
  EXPECT_EQ(job.kind, JobKind::fit);
  EXPECT_EQ(job.label, "scar");
  EXPECT_EQ(job.grid.spacing, (Point{0.1, 0.2, 0.3}));
  EXPECT_EQ(job.time.round_steps, 2);
  EXPECT_EQ(*job.parameters.at("tau_in").array(), "tau.npy");
  EXPECT_EQ(*job.parameters.at("chi").number(), 100);
  EXPECT_EQ(*job.parameters.at("tau_out").number(), 6);
  EXPECT_EQ(*job.parameters.at("fibre_z").number(), 0.8);
  EXPECT_EQ(job.resources.memory_per_node, std::uint64_t{2} << 30);
  EXPECT_TRUE(job.beats.at(0).fit_offset);
  EXPECT_EQ(job.beats[0].stimuli.at(0).stimulus.shape, model::Stimulus::Shape::box);
  EXPECT_THAT(job.fit.settings.unknowns.at(0).targets,
              ::testing::ElementsAre("sigma_l", "sigma_t"));
  EXPECT_EQ(job.fit.settings.regulariser, fit::Regulariser::total_variation);
}

TEST(JobFile, RefusalsNameTheKeyAndTheCause) {
  const std::vector<std::array<const char*, 3>> cases{
      {R"({"gird": {}})", "{}", R"(unknown key gird; did you mean "grid"?)"},
      {R"({"tissue": {"sigma_L": 1}})", "{}", R"(tissue.sigma_L; did you mean "sigma_l"?)"},
      {"{}", R"({"stimulus": [{"centre": [0, 0, 0]}]})",
       "beat[0].stimulus[0].centre; did you mean"},
      {R"({"kind": "gradeint"})", "{}", R"(did you mean "gradient"?)"},
      {R"({"kind": null})", "{}", "kind is missing"},
      {R"({"model": {"name": "mitchell-shaeffer"}})", "{}", "mitchell-schaeffer"},
      {R"({"model": {"sigma_l": 1}})", "{}", "both [model] and [tissue]"},
      {R"({"model": {"threshold": "a.npy"}})", "{}", "cannot vary"},
      {R"({"tissue": {"sigma_t": null}})", "{}", "tissue.sigma_t is missing"},
      {R"({"tissue": {"sigma_t": -1}})", "{}", "tissue.sigma_t must be above 0, not -1"},
      {R"({"tissue": {"fibres": [0, 0, 0]}})", "{}", "tissue.fibres must be a direction"},
      {R"({"grid": {"shape": [4, 4]}})", "{}", "grid.shape must be a list of three"},
      {R"({"grid": {"shape": [4, 4.5, 4]}})", "{}", "grid.shape[1] must be a whole number"},
      {R"({"grid": {"shape": [60000, 60000, 60000]}})", "{}", "past the limit"},
      {R"({"grid": {"shape": null}})", "{}", "no array gives it"},
      {R"({"grid": {"blocks": [13, 1, 1]}})", "{}", "12 cells along x into 13 blocks"},
      {R"({"time": {"duration": 3}})", "{}", "[time] needs"},
      {R"({"time": {"steps": null, "duration": 1e9}})", "{}", "past the limit"},
      {R"({"resources": {"memory_per_node": "lots"}})", "{}", "a size such as"},
      {R"({"differentiate": ["threshold"]})", "{}", "differentiate[0] cannot be"},
      {"{}", R"({"observed": null})", "beat[0].observed is missing"},
      {"{}", R"({"offset": "auto"})", "beat[0].offset must be"},
      {"{}", R"({"stimulus": []})", "has no [[beat.stimulus]]"},
      {R"({"kind": "fit"})", "{}", "fit.parameters is missing"},
      {R"({"kind": "fit", "fit": {"parameters": ["sigma_l"]}})", "{}",
       "fit.bounds.sigma_l is missing"},
      {R"({"kind": "fit", "fit": {"parameters": ["sigma_l", "scale"], "bounds": {"sigma_l": [0.1, 0.4]}}})",
       "{}", "moves sigma_l a second time"}};
  for (const auto& [changes, beat, message] : cases) {
    EXPECT_THAT(refusal(job_text(changes, beat)), HasSubstr(message));
  }
}

TEST(JobFile, SyntaxErrorsNameTheLine) {
  EXPECT_THAT(failure_of([] { parse_job("kind = \"fit\"\ndt = 0,025\n", Syntax::toml, {}); }),
              HasSubstr("line 2"));
}

TEST(JobFile, DeepNestingIsRefused) {
  std::string dotted;
  for (int i = 0; i < 200'000; ++i) dotted += "a.";
  EXPECT_THAT(failure_of([&] { parse_job(dotted + "a = 1", Syntax::toml, {}); }),
              HasSubstr("limit"));
  EXPECT_THAT(failure_of([] { parse_job(std::string(200'000, '['), Syntax::json, {}); }),
              HasSubstr("limit"));
}

TEST(JobFile, ReadsSizes) {
  EXPECT_EQ(parse_bytes("1.5 GiB"), 3U << 29);
  EXPECT_EQ(parse_bytes("500MB"), 500'000'000U);
  EXPECT_EQ(parse_bytes("4096"), 4096U);
  for (const char* bad : {"", "GiB", "-1GiB", "2 parsecs", "1e30"}) EXPECT_FALSE(parse_bytes(bad));
}

}  // namespace
}  // namespace adhex::setup::testing
