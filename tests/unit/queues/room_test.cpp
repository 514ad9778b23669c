#include "queues/room.hpp"

#include <gmock/gmock.h>

#include "protocol/limits.hpp"

namespace adhex::queues {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

control::JobRecord result_of(const std::string& user, std::uint64_t bytes) {
  return {.summary = {.user = user, .state = JobState::done}, .bytes = bytes};
}

/// Returns how many were taken.
std::size_t fill(Room& room, const std::string& user, std::uint64_t bytes) {
  for (std::size_t taken = 0;; ++taken) {
    try {
      room.check(user, bytes);
    } catch (const Failure&) {
      return taken;
    }
    room.add(result_of(user, bytes));
  }
}

TEST(Room, OneUserLeavesEachOfFortyOthersRoomForTheLargestJob) {
  Room room;
  EXPECT_EQ(fill(room, "ana", limits::job_bytes), 192);
  fill(room, "ana", 1);
  EXPECT_THAT([&] { room.check("ana", 1); }, ThrowsMessage<Failure>(HasSubstr("remove some")));
  for (int user = 0; user < 40; ++user)
    EXPECT_EQ(fill(room, std::to_string(user), limits::job_bytes), 1);
}

TEST(Room, SoDoesOneWithManySmallJobs) {
  Room room;
  EXPECT_EQ(fill(room, "ana", 100), 150'000);
  std::size_t others = 0;
  for (int user = 0; user < 60; ++user) others += fill(room, std::to_string(user), 100);
  EXPECT_EQ(others, 50'000);
  room.subtract(result_of("0", 100));
  EXPECT_NO_THROW(room.check("ben", 100));
}

TEST(Room, SoDoesOneWhoseResultsHaveOutgrownTheLimit) {
  Room room;
  for (int job = 0; job < 200; ++job) room.add(result_of("ana", 7 * limits::mebibyte));
  EXPECT_EQ(fill(room, "ana", 100), 0);
  EXPECT_EQ(fill(room, "ben", limits::job_bytes), 1);
}

}  // namespace
}  // namespace adhex::queues
