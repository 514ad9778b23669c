#include "client/retry.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "base/error.hpp"

namespace adhex::client {
namespace {

TEST(Retry, CountsAnOutageFromItsFirstFailure) {
  const Patience patience{.timeout = std::chrono::milliseconds(10)};
  Retry retry(patience);
  std::this_thread::sleep_for(2 * *patience.timeout);
  EXPECT_NO_THROW(retry.after("the first"));
  std::this_thread::sleep_for(*patience.timeout);
  EXPECT_THROW(retry.after("the second"), Failure);
}

}  // namespace
}  // namespace adhex::client
