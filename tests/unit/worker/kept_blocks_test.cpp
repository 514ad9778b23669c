// A node keeps an ended epoch's blocks only until another job needs the memory.
#include <gtest/gtest.h>

#include "base/codec.hpp"
#include "protocol/orders.hpp"
#include "sim/sim_host.hpp"
#include "unit/placement/jobs.hpp"
#include "worker/worker.hpp"

namespace adhex::worker {
namespace {

using namespace std::chrono_literals;

/// A block that is kept does not fetch its input again.
class KeptBlocks : public ::testing::Test, public store::Pieces {
 protected:
  KeptBlocks() {
    job_.problem.upgraded = true;
    job_.inputs["extra"] = {{1, 1}};
  }

  void put(const PieceId& /*id*/, Bytes /*bytes*/, const Hash& /*sum*/, store::Worth /*worth*/,
           store::PutDone /*done*/) override {}
  void get(const PieceId& /*id*/, std::function<void(store::Fetched)> done) override {
    ++fetches_;
    host_.after(100us, [done] {
      done({store::Fetched::Status::found, Bytes::adopt(Values(512))});
    });
  }

  adhex::Setup setup() const { return {job_, {{"node"}, {0}}, {}, 2s}; }
  bool loads(const WorkMessage& message) {
    const int before = fetches_;
    host_.send("node", Channel::work, encode_work(message));
    world_.run_for(100ms);
    return fetches_ > before;
  }
  bool loads(JobId job, Epoch epoch) {
    Order order{.job = job, .epoch = epoch, .setup = encode(setup())};
    order.stage = encode(Stage{order.stage_number = 1, {{load_op(job_)}}});
    return loads(order);
  }

  Job job_ = placement::job_of({1, 1, 1}, {8, 8, 8});
  sim::World world_{1};
  Host& host_ = world_.add("node", 1);
  Worker worker_{host_, *this};
  int fetches_ = 0;
};

TEST_F(KeptBlocks, ServeTheNextEpochBesideAJobThatRunsOn) {
  ASSERT_TRUE(loads(1, 1));
  ASSERT_TRUE(loads(2, 1));
  world_.run_for(1500ms);
  worker_.fence(1, 2);
  EXPECT_FALSE(loads(1, 2));
}

TEST_F(KeptBlocks, GoWhenAnotherJobBegins) {
  ASSERT_TRUE(loads(1, 1));
  worker_.fence(1, 2);
  ASSERT_TRUE(loads(2, 1));
  EXPECT_TRUE(loads(1, 2));
}

TEST_F(KeptBlocks, GoIfAnotherJobHasBegunJustBeforeTheirEnd) {
  ASSERT_TRUE(loads(1, 1));
  ASSERT_TRUE(loads(2, 1));
  worker_.fence(1, 2);
  EXPECT_TRUE(loads(1, 2));
}

TEST_F(KeptBlocks, ThatWerePreloadedGoToo) {
  ASSERT_TRUE(loads(Preload{1, 2, setup(), load_op(job_)}));
  EXPECT_FALSE(loads(1, 2));
  ASSERT_TRUE(loads(Preload{2, 2, setup(), load_op(job_)}));
  ASSERT_TRUE(loads(3, 1));
  EXPECT_TRUE(loads(2, 2));
}

}  // namespace
}  // namespace adhex::worker
