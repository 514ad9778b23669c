#include "os/small_writes.hpp"

#include <gtest/gtest.h>
#include <asio/post.hpp>

namespace adhex::os {
namespace {

TEST(SmallWrites, ABurstSharesOneSyncOfItsFolderAndIsConfirmedOnlyAfterIt) {
  const TemporaryFolder folder;
  std::filesystem::create_directories(folder.path() / "13/in the way");
  asio::thread_pool thread(1);
  SmallWrites writes(thread);
  int ended = 0;
  asio::post(thread, [&] {
    for (int number = 0; number < 100; ++number) {
      const std::string name = std::to_string(number);
      const std::vector parts{Bytes::copy(name)};
      writes.write(folder.path() / name, parts, [&, name](const auto& error) {
        ++ended;
        ASSERT_EQ(error.has_value(), name == "13");
        if (error) return;
        EXPECT_EQ(writes.folder_syncs(), 1U);
        EXPECT_EQ(read_file(folder.path() / name).view(), name);
      });
    }
  });
  thread.join();
  EXPECT_EQ(ended, 100);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(folder.path()), {}), 100);
}

TEST(SmallWrites, PartsThatAreNotIntactOnceWrittenReplaceNothing) {
  for (const std::size_t size : {10UL, 1UL << 20}) {
    const TemporaryFolder folder;
    write_file(folder.path() / "file", "old");
    asio::thread_pool thread(1);
    SmallWrites writes(thread);
    const auto files = [&] {
      return std::distance(std::filesystem::directory_iterator(folder.path()), {});
    };
    std::optional<std::string> error;
    writes.write(
        folder.path() / "file", std::vector{Bytes::copy(std::string(size, 'x'))},
        [&](const auto& given) { error = given; },
        [&](std::span<const Bytes> /*parts*/) { return files() < 2; });
    thread.join();
    EXPECT_EQ(error, Disk::parts_changed);
    EXPECT_EQ(read_file(folder.path() / "file").view(), "old");
    EXPECT_EQ(files(), 1);
  }
}

}  // namespace
}  // namespace adhex::os
