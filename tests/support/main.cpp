#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

int main(int argc, char** argv) {
  // Make the logger before any thread, as the program does. The thread sanitizer can't see the
  // guard by which an uninstrumented library makes it on first use.
  spdlog::default_logger();
  testing::InitGoogleMock(&argc, argv);
  return RUN_ALL_TESTS();
}
