#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <cstdlib>

int main(int argc, char** argv) {
  // Make the logger before any thread, as the program does. The thread sanitizer can't see the
  // guard by which an uninstrumented library makes it on first use.
  spdlog::default_logger();
  // Toy jobs are too coarse and too small to be sound. The tests of doubts unset this.
  ::setenv("ADHEX_ACCEPT", "all", 1);
  testing::InitGoogleMock(&argc, argv);
  return RUN_ALL_TESTS();
}
