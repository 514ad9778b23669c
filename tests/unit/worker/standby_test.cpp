#include "worker/standby.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "sim/sim_host.hpp"

namespace adhex::worker {
namespace {

TEST(WarmMemory, ReleasesWhatIsFreedAfterItHasBegun) {
  constexpr std::size_t bytes = std::size_t{32} << 20;
  Pages earlier = Pages::for_overwrite(bytes / sizeof(double));
  void* const address = earlier.data();
  sim::World world(1);
  const WarmMemory warm(world.add("n0", 4), {.job = 1, .page_bytes = 4 * bytes});
  world.run_for(std::chrono::milliseconds(50));
  Pages::give_to_reserve(std::move(earlier));
  ASSERT_EQ(::msync(address, bytes, MS_ASYNC), 0);
  world.run_for(std::chrono::minutes(1));
  EXPECT_NE(::msync(address, bytes, MS_ASYNC), 0);
}

}  // namespace
}  // namespace adhex::worker
