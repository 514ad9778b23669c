// What is left of a job that does not end well. The tests speak for its driver.
#include <gmock/gmock.h>

#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class Endings : public ::testing::Test, public FakeCluster {
 protected:
  Endings() {
    stage.save_every = 1h;
    id = submit(alice, as_fit(job_taking(60, {4, 1, 1}), 100));
    start_of(id);
  }

  const Assignment& assignment() { return stage.starts[id].back().assignment; }
  driver::Leadership& driver() { return *services(assignment().placement.nodes[0]).leadership; }
  const control::JobNotice& notice() { return services("n3").notices[id]; }
  Outcome preview() { return ask(alice, jobs::GetResult{id, true}).outcome; }

  /// One with a field and a checkpoint.
  Progress save_of(int iterations) {
    Progress save{assignment().epoch, 5};
    save.manifest = {{{id, save.epoch, 4, "point.sigma_l.7"}, {id, save.epoch, 5, "state.32"}},
                     {{save.epoch, assignment().placement}}};
    for (int number = 0; number <= iterations; ++number) save.history.push_back({number});
    save.preview = {{"sigma_l", "point.sigma_l.7"}};
    return save;
  }

  void record(const Progress& save) {
    driver().record(id, save, [] {});
    world.run_for(1s);
  }

  JobId id = 0;
};

TEST_F(Endings, ARefusedFitKeepsItsLastFieldsAndNoCheckpoint) {
  const Progress save = save_of(7);
  record(save);
  driver().give_up(id, save.epoch, "no luck");
  EXPECT_THAT(wait(id).summary.reason, HasSubstr("no luck. To go on from iteration 7"));
  EXPECT_EQ(preview().history.size(), 8U);
  world.run_for(1s);
  EXPECT_THAT(notice().keep, ElementsAre(save.manifest.items[0]));
}

TEST_F(Endings, SoDoesOneWhoseChecksKeepFailing) {
  record(save_of(7));
  stage.unsound = {id};
  EXPECT_EQ(wait(id).summary.state, JobState::refused);
  EXPECT_EQ(preview().history.size(), 8U);
}

TEST_F(Endings, SoDoesOneWhoseNextSaveIsTooLarge) {
  Progress save = save_of(7);
  record(save);
  ++save.save;
  save.state = Bytes::copy(std::string(8 << 20, 'x'));
  record(save);
  EXPECT_EQ(wait(id).summary.state, JobState::refused);
  EXPECT_EQ(preview().history.size(), 8U);
}

TEST_F(Endings, ACancelledFitKeepsNothing) {
  record(save_of(7));
  ask(alice, jobs::ChangeJob{id, jobs::ChangeJob::Action::cancel});
  world.run_for(1s);
  EXPECT_THROW(preview(), Failure);
  EXPECT_THAT(notice().keep, ElementsAre());
}

TEST_F(Endings, AResultThatIsTooLargeLosesMiddleRowsAndNoArray) {
  const Progress save = save_of(70'000);
  driver().finish(id, save.epoch, {.manifest = save.manifest, .history = save.history});
  ASSERT_EQ(wait(id).summary.state, JobState::done);
  const Outcome result = preview();
  EXPECT_LT(result.history.size(), save.history.size());
  EXPECT_EQ(result.history.front().number, 0);
  EXPECT_EQ(result.history.back().number, 70'000);
  EXPECT_EQ(result.manifest.items, save.manifest.items);
}

}  // namespace
}  // namespace adhex::node
