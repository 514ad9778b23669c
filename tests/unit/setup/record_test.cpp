#include "formats/job/record.hpp"

#include <set>

#include "formats/job/section.hpp"
#include "unit/setup/jobs.hpp"

namespace adhex::setup::testing {
namespace {

Job recorded(const std::string& text, const Memory& arrays) {
  const JobFile file = parse_job(text, Syntax::json, {.memory = arrays});
  Prepared prepared = prepare(file, nullptr, 1);
  record(file, prepared);
  return prepared.job;
}

TEST(SettledJob, KeepsItsGridAndStepWhenTheArraysThatGaveThemAreReplaced) {
  const Affine placed{{{0.25, 0, 0, -1}, {0, 0.25, 0, 0.5}, {0, 0, 0.25, 0}}};
  const auto uniform = [](double value) {
    return array_of(small_shape, [=](Index) { return value; });
  };
  const Job first = recorded(job_text(R"({"grid": null, "tissue": {"sigma_l": "a"},
      "time": {"dt": null, "steps": null, "duration": 5}})"),
                             {{"a", with_affine(uniform(0.6), placed)}});
  const Job second = recorded(first.provenance.keys, {{"a", uniform(0.2)}});
  EXPECT_EQ(second.problem.grid.origin, (Point{-1, 0.5, 0}));
  EXPECT_EQ(second.problem.dt, first.problem.dt);
  EXPECT_EQ(second.problem.steps, first.problem.steps);
  EXPECT_EQ(recorded_keys(first)["model"]["tau_in"], 0.3);
  EXPECT_NE(recorded_keys(first)["inputs"]["hashes"], recorded_keys(second)["inputs"]["hashes"]);
}

TEST(SettledJob, HasOneStepLimitWhateverItsBlocksAndRounds) {
  const Memory arrays{
      {"sigma", array_of(small_shape, [](Index cell) { return cell[0] < 2 ? 0.6 : 0.2; })},
      {"tau", array_of(small_shape, [](Index cell) { return cell[0] > 9 ? 0.1 : 0.3; })}};
  const double limit = 2 / (4 * 0.6 / 1.4 / 0.0625 + 0.87 / 0.1);
  std::set<double> found;
  for (const int blocks : {1, 2, 4}) {
    for (const int steps : {1, 3}) {
      const std::string changes = fmt::format(
          R"({{"grid": {{"blocks": [{}, 1, 1]}}, "time": {{"round_steps": {}}},
               "tissue": {{"sigma_l": "sigma", "tau_in": "tau"}}}})",
          blocks, steps);
      found.insert(cut(job_text(changes), arrays).stable_step);
    }
  }
  EXPECT_THAT(found, ::testing::ElementsAre(::testing::DoubleNear(limit, 1e-12)));
}

TEST(JobText, ARepeatedJsonKeyIsRefusedOnlyWithinOneTable) {
  const auto parse = [](const char* text) {
    return failure_of([&] { parse_document(text, Syntax::json); });
  };
  EXPECT_THAT(parse(R"({"beat": [{"a": {"b": 1}, "a": 2}]})"), HasSubstr(R"("a" is given twice)"));
  EXPECT_EQ(parse(R"({"a": {"a": 1, "b": 1}, "b": [{"a": 1}, {"a": 1}]})"), "nothing failed");
}

TEST(JobText, DecimalPointsAreNoPartsOfAKey) {
  std::string numbers;
  std::string key;
  for (int i = 0; i < 20'000; ++i) {
    numbers += "[0.5, 1.5e-3 , 2.0], ";
    key += i % 2 == 0 ? "1 . " : R"("5,".)";
  }
  EXPECT_EQ(parse_document("a = [" + numbers + "]", Syntax::toml)["a"].size(), 20'000);
  EXPECT_THAT(failure_of([&] { parse_document(key + "a = 1", Syntax::toml); }), HasSubstr("limit"));
}

TEST(Date, IsInUtc) {
  EXPECT_EQ(date_text(1'000'000'000), "2001-09-09T01:46:40Z");
  EXPECT_FALSE(date_text(0));
}

}  // namespace
}  // namespace adhex::setup::testing
