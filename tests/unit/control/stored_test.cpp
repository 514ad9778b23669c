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

}  // namespace
}  // namespace adhex::control
