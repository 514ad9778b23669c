#include "control/stored.hpp"

#include <gmock/gmock.h>

namespace adhex::control {
namespace {

Job with_keys(const std::string& hash, const std::string& folder) {
  Job job{.inputs = {{"observed_0", {Hash{1, 2}}}}};
  job.provenance.keys =
      fmt::format(R"({{"inputs": {{"folder": "{}", "hashes": {{"a.nii": "{}"}}}}}})", folder, hash);
  return job;
}

TEST(Stored, JobsOfOneFileAndArraysHaveOneSourceHoweverTheyWerePrepared) {
  const Job stored = with_keys("01", "/here");
  Job sent = with_keys("01", "/there");
  sent.inputs["centres_0"] = {Hash{3, 4}};
  EXPECT_TRUE(have_one_source(stored, sent));
  EXPECT_FALSE(have_one_source(stored, with_keys("02", "/here")));
  EXPECT_FALSE(have_one_source(Job(), Job()));
  sent.inputs["observed_0"] = {Hash{5, 6}};
  EXPECT_FALSE(have_one_source(stored, sent));
}

TEST(Stored, VelocitiesMayHaveBeenTunedOtherwise) {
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

TEST(Stored, ALeadFieldOfTheSameFileMayHaveLostItsConstant) {
  const auto alike = [](const std::string& input) {
    Job stored{.inputs = {{input, {Hash{1, 2}}}}};
    stored.provenance.keys = R"({"signals": {"lead_fields": ["<in memory>", "a.npy"]}})";
    Job sent = stored;
    sent.inputs[input] = {Hash{3, 4}};
    return have_one_source(stored, sent);
  };
  EXPECT_TRUE(alike("lead_field_1"));
  EXPECT_FALSE(alike("lead_field_0"));
  EXPECT_FALSE(alike("sigma_l"));
}

TEST(Stored, SoMayOneInMemoryWhosePiecesWereTheStoredOnes) {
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

TEST(Stored, AFitOfTheSameFilesMayLeaveOutOtherPointsAndStateThatItIsPinned) {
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

}  // namespace
}  // namespace adhex::control
