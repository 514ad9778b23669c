#include "control/source.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "control/stored.hpp"

namespace adhex::control {
namespace {

/// Of two jobs that the releases have prepared differently, so that their checksums differ.
Likeness likeness(const Job& earlier, Job later) {
  later.fit.grain = 1;
  return compare_sources(earlier, later);
}

bool have_one_source(const Job& earlier, const Job& later) {
  return likeness(earlier, later) == Likeness::same;
}

Job with_keys(const std::string& hash, const std::string& folder) {
  Job job{.inputs = {{"observed_0", {Hash{1, 2}}}}};
  job.provenance.keys =
      fmt::format(R"({{"inputs": {{"folder": "{}", "hashes": {{"a.nii": "{}"}}}}}})", folder, hash);
  return job;
}

TEST(Source, JobsOfOneFileAndArraysHaveOneSourceHoweverTheyWerePrepared) {
  const Job stored = with_keys("01", "/here");
  Job sent = with_keys("01", "/there");
  sent.inputs["centres_0"] = {Hash{3, 4}};
  EXPECT_TRUE(have_one_source(stored, sent));
  EXPECT_FALSE(have_one_source(stored, with_keys("02", "/here")));
  EXPECT_FALSE(have_one_source(Job(), Job()));
  sent.inputs["observed_0"] = {Hash{5, 6}};
  EXPECT_FALSE(have_one_source(stored, sent));
}

TEST(Source, VelocitiesMayHaveBeenTunedOtherwise) {
  const auto alike = [](const std::string& velocity, const std::string& input) {
    Job stored{.inputs = {{input, {Hash{1, 2}}}}};
    stored.provenance.keys = fmt::format(R"({{"tissue": {{"velocity_l": {}}}}})", velocity);
    Job sent = stored;
    sent.inputs[input] = {Hash{3, 4}};
    return have_one_source(stored, sent);
  };
  EXPECT_TRUE(alike("0.6", "guess_sigma_l"));
  EXPECT_TRUE(alike(R"("a.npy")", "sigma_l"));
  EXPECT_FALSE(alike("0.6", "sigma_t"));
  EXPECT_FALSE(alike(R"("<tissue.velocity_l>")", "sigma_l"));
}

TEST(Source, ALeadFieldOfTheSameFileMayHaveLostItsConstant) {
  const auto alike = [](const std::string& input) {
    Job stored{.inputs = {{"lead_field_0", {Hash{1, 2}}}, {input, {Hash{1, 2}}}}};
    stored.provenance.keys = R"({"signals": {"lead_fields": ["<in memory>", "a.npy"]}})";
    Job sent = stored;
    sent.inputs[input] = {Hash{3, 4}};
    return have_one_source(stored, sent);
  };
  EXPECT_TRUE(alike("lead_field_1"));
  EXPECT_FALSE(alike("lead_field_0"));
  EXPECT_FALSE(alike("sigma_l"));
}

TEST(Source, SoMayOneInMemoryWhosePiecesWereTheStoredOnes) {
  Job stored{.inputs = {{"lead_field_0", {Hash{1, 2}, Hash{3, 4}}}}};
  stored.provenance.keys = R"({"signals": {"lead_fields": ["<in memory>"]}})";
  const auto alike = [&](const Job& as_given) {
    Job sent{.inputs = {{"lead_field_0", {Hash{5, 6}, Hash{7, 8}}}}};
    sent.provenance.keys = fmt::format(
        R"({{"signals": {{"lead_fields": ["<in memory>"]}}, "inputs": {{"lead_fields": "{}"}}}})",
        hash_of_lead_fields(as_given).hex());
    return have_one_source(stored, sent);
  };
  EXPECT_TRUE(alike(stored));
  EXPECT_FALSE(alike({.inputs = {{"lead_field_0", {Hash{3, 4}, Hash{1, 2}}}}}));
}

TEST(Source, AFitOfTheSameFilesMayLeaveOutOtherPointsAndStateThatItIsPinned) {
  const auto fit = [](const std::string& keys, const std::string& array, std::uint64_t observed) {
    Job job{.kind = JobKind::fit, .inputs = {{"observed_0", {Hash{observed, 2}}}}};
    job.provenance.keys =
        fmt::format(R"({{"fit": {{{}}}, "inputs": {{"hashes": {{"{}": "1"}}}}}})", keys, array);
    return job;
  };
  EXPECT_TRUE(have_one_source(fit("", "a.npy", 1), fit("", "a.npy", 2)));
  EXPECT_FALSE(have_one_source(fit("", "<a>", 1), fit("", "<a>", 2)));
  Job stored = fit("", "a.npy", 1);
  EXPECT_TRUE(have_one_source(stored, fit(R"("pinned": true)", "a.npy", 1)));
  stored.fit.sources.resize(6);
  EXPECT_FALSE(have_one_source(stored, fit(R"("pinned": true)", "a.npy", 1)));
}

Job fit_of(const std::string& file, const std::string& hash, std::uint64_t values,
           const std::string& more = "") {
  Job job{.kind = JobKind::fit, .inputs = {{"observed_0", {Hash{values, 2}}}}};
  job.problem.model = "mitchell-schaeffer";
  job.problem.beats.resize(1);
  job.provenance.keys = fmt::format(
      R"({{{2}"beat": [{{"observed": "{0}"}}], "inputs": {{"hashes": {{"{0}": "{1}"}}}}}})", file,
      hash, more);
  return job;
}

TEST(Source, AJobIsKnownByItsValuesAndNotByItsWords) {
  const Job stored = fit_of("a.csv", "01", 1);
  EXPECT_TRUE(have_one_source(stored, fit_of("a.csv:frame=grid", "01", 1)));
  EXPECT_TRUE(have_one_source(stored, fit_of("b.npy", "02", 1)));
  EXPECT_TRUE(have_one_source(
      stored, fit_of("a.csv", "01", 1, R"("name": "x", "resources": {"save_every": 8}, )")));
  EXPECT_EQ(likeness(stored, fit_of("a.csv", "02", 2)), Likeness::different);
  EXPECT_EQ(likeness(stored, fit_of("a.csv", "01", 1, R"("fit": {"iterations": 8}, )")),
            Likeness::different);
  Job moved = fit_of("b.npy", "02", 1);
  moved.problem.beats[0].receivers = std::vector<model::Receiver>(1);
  EXPECT_EQ(likeness(stored, moved), Likeness::different);
}

TEST(Source, AChangedVelocityIsNoOtherTuning) {
  const auto tuned = [](const std::string& hash, std::uint64_t values) {
    Job job{.inputs = {{"sigma_l", {Hash{values, 2}}}}};
    job.provenance.keys = fmt::format(
        R"({{"tissue": {{"velocity_l": "v.npy"}}, "inputs": {{"hashes": {{"v.npy": "{}"}}}}}})",
        hash);
    return job;
  };
  EXPECT_EQ(likeness(tuned("01", 1), tuned("02", 2)), Likeness::different);
}

TEST(Source, TheSameArraysWithOtherValuesOrNoKeysLeaveItUnsure) {
  Job stored = fit_of("a.csv", "01", 1);
  EXPECT_EQ(likeness(stored, fit_of("a.csv:gain=2", "01", 2)), Likeness::unsure);
  stored.provenance.keys.clear();
  Job sent = fit_of("a.csv", "01", 1);
  EXPECT_EQ(likeness(stored, sent), Likeness::unsure);
  EXPECT_EQ(likeness(stored, fit_of("a.csv", "02", 2)), Likeness::different);
  ++sent.fit.iterations;
  EXPECT_EQ(likeness(stored, sent), Likeness::different);
}

TEST(Source, ElectrodesInMemoryCountByTheirPlaces) {
  const auto with_electrode = [](double x) {
    Job job = fit_of("<signals.positions>", "01", 1);
    job.problem.signals = {.positions = {{x, 0, 0}}};
    return job;
  };
  EXPECT_TRUE(have_one_source(with_electrode(1), with_electrode(1)));
  EXPECT_FALSE(have_one_source(with_electrode(1), with_electrode(10)));
}

TEST(Source, APlugInIsBuiltAgainForEachRelease) {
  Job stored = fit_of("a.csv", "01", 1);
  stored.problem.model = "fitzhugh";
  Job sent = stored;
  sent.problem.model_version = "8f3a";
  EXPECT_TRUE(have_one_source(stored, sent));
}

TEST(Source, APulseCountsUnlessTheEarlierReleaseHadOnlyOne) {
  const auto with = [](model::Pulse pulse, std::uint32_t numerics) {
    Job job{.numerics = numerics};
    job.problem.beats = {{.stimuli = {{.smooth = model::Smooth{.pulse = pulse}}}}};
    return job;
  };
  const Job sent = with(model::Pulse::contained, numerics_version);
  EXPECT_NE(checksum_of(with(model::Pulse::leaking, numerics_version)), checksum_of(sent));
  EXPECT_NE(compare_sources(with(model::Pulse::leaking, 6), sent), Likeness::same);
  EXPECT_EQ(compare_sources(with(model::Pulse::leaking, 5), sent), Likeness::same);
}

TEST(Source, AnAbridgedListStillTellsJobsApart) {
  const auto listing = [](double last, bool abridged) {
    nlohmann::json keys{{"beat", {{{"receivers", Values(5000, 0.25)}}}}};
    keys["beat"][0]["receivers"].push_back(last);
    if (abridged) abridge(keys);
    Job job;
    job.provenance.keys = keys.dump();
    return job;
  };
  EXPECT_LT(listing(1, true).provenance.keys.size(), 200U);
  EXPECT_TRUE(have_one_source(listing(1, false), listing(1, true)));
  EXPECT_FALSE(have_one_source(listing(1, true), listing(2, true)));
}

}  // namespace
}  // namespace adhex::control
