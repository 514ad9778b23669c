// A node takes jobs from any client. One that is malformed must be refused, and stop no node.
#include <gmock/gmock.h>

#include "promises/jobs.hpp"
#include "protocol/footprint.hpp"

namespace adhex::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

Job sound_fit() {
  return cut({.blocks = {2, 1, 1},
              .kind = JobKind::fit,
              .electrodes = {{{1, 1, 1}, 0, {0.5, 0.5, 0.5}, 3, 1}},
              .beats = 2})
      .job;
}

void expect_refused(const Job& job, const std::string& reason) {
  EXPECT_THAT([&] { validate(job); }, ThrowsMessage<Failure>(HasSubstr(reason)));
}

TEST(MalformedJobs, TheSoundOneIsTaken) { EXPECT_NO_THROW(validate(sound_fit())); }

TEST(MalformedJobs, NoNumberOfTheProblemMayBeInfiniteOrNaN) {
  for (const double bad : {NAN, INFINITY, -INFINITY}) {
    Job job = sound_fit();
    model::Beat& beat = job.problem.beats[1];
    model::Stimulus& stimulus = beat.stimuli.emplace_back();
    for (double* number :
         {&job.problem.grid.origin[0], &stimulus.center[1], &stimulus.radius, &stimulus.lo[2],
          &stimulus.hi[0], &stimulus.amplitude, &beat.offset, &beat.held_out, &beat.clock,
          &job.problem.parameters.back().uniform.emplace(1), &job.fit.weight.emplace(1)}) {
      EXPECT_NO_THROW(validate(job));
      const double sound = std::exchange(*number, bad);
      expect_refused(job, "not finite");
      *number = sound;
    }
  }
}

TEST(MalformedJobs, AnUnknownsNameCannotReachAFilesName) {
  for (const char* name : {"a/b", "a-b", "", "sigma_l"}) {
    Job job = sound_fit();
    job.fit.unknowns[1].name = name;
    expect_refused(job, "unknown");
  }
}

TEST(MalformedJobs, TwoUnknownsCannotShareTheirRegisters) {
  Job job = sound_fit();
  job.fit.unknowns[0].name = job.fit.unknowns[1].name = "scale";
  expect_refused(job, "unknown");
}

TEST(MalformedJobs, AListOfElectrodesIsNoRegion) {
  Job job = sound_fit();
  job.problem.beats[0].stimuli.push_back(
      {.shape = model::Stimulus::Shape::region, .region = model::observed_name(1)});
  expect_refused(job, "region");
}

TEST(MalformedJobs, OnlyTheLarchmontRunsModelHasInputsMadeForIt) {
  Job job = sound_fit();
  job.larchmont_seed = 1;
  job.problem.model = "acoustic";
  expect_refused(job, "Larchmont");
}

TEST(MalformedJobs, ABlocksStateFitsOneCheckpoint) {
  Job job = sound_fit();
  job.problem.model = "ten-tusscher";
  job.problem.grid.shape = {320, 320, 320};
  job.problem.block_counts = {1, 1, 1};
  const std::uint64_t cells = job.problem.grid.box().size();
  job.problem.blocks = {{0, cells, cells, cells}};
  expect_refused(job, "use more blocks");
}

}  // namespace
}  // namespace adhex::testing
