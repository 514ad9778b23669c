#include "membership/metered_disk.hpp"

#include <gtest/gtest.h>

#include "sim/sim_host.hpp"

namespace adhex::membership {
namespace {

using namespace std::chrono_literals;

/// Other files are read and written all the time.
class BusyDisk : public testing::Test {
 protected:
  BusyDisk() {
    host.disk().files = {{"bad", bytes}, {"good", bytes}};
    host.disk().stuck = {"bad"};
    lifetime.repeat(host, 500ms, [this] {
      disk.tick(500ms);
      disk.read("good", [this](const Disk::Contents& read) { failures += read.bytes ? 0 : 1; });
      disk.write("new", {bytes}, [this](const auto& error) { failures += error ? 1 : 0; });
    });
  }
  void TearDown() override {
    world.run_for(1min);
    EXPECT_EQ(failures, 0);
    EXPECT_FALSE(disk.hangs());
  }

  sim::World world{1};
  sim::SimHost& host = world.add("n0");
  MeteredDisk disk{host};
  const Bytes bytes = Bytes::copy("bytes");
  int failures = 0;
  Lifetime lifetime;
};

TEST_F(BusyDisk, GivesUpOneReadThatNeverEnds) {
  for (const Duration within : {Duration(13s), Duration(1ms)}) {
    const auto failed = std::make_shared<bool>();
    disk.read("bad",
              [failed](const Disk::Contents& read) { *failed = !read.bytes && !read.missing; });
    EXPECT_TRUE(world.run_until([&] { return *failed; }, within));
  }
}

TEST_F(BusyDisk, ReplacesAFileWhoseReadNeverEnds) {
  disk.read("bad", [](const Disk::Contents&) {});
  host.disk().stuck = {};
  world.run_for(13s);
  disk.write("bad", {bytes}, [](const auto& error) { EXPECT_FALSE(error); });
  world.run_for(1s);
  bool is_read = false;
  disk.read("bad", [&](const Disk::Contents& read) { is_read = read.bytes.has_value(); });
  world.run_for(1s);
  EXPECT_TRUE(is_read);
  EXPECT_EQ(disk.stuck_file(), "bad");
}

TEST_F(BusyDisk, GivesUpOneWriteThatNeverEnds) {
  for (const Duration within : {Duration(13s), Duration(1ms)}) {
    const auto failed = std::make_shared<bool>();
    disk.write("bad", {bytes}, [failed](const auto& error) { *failed = error.has_value(); });
    EXPECT_TRUE(world.run_until([&] { return *failed; }, within));
  }
}

TEST(Stragglers, OneThatGoesThroughALongQueueTwiceIsNotGivenUp) {
  Stragglers<bool> stragglers;
  std::optional<bool> result;
  const auto requeued = stragglers.watch("a", [&](bool worked) { result = worked; });
  std::vector<Stragglers<bool>::Done> later(100);
  for (auto& end : later) end = stragglers.watch("b", [](bool worked) { EXPECT_TRUE(worked); });
  for (const auto& end : later) {
    end(true);
    stragglers.pass(1s, 10s, false);
  }
  requeued(true);
  EXPECT_EQ(result, true);
}

}  // namespace
}  // namespace adhex::membership
