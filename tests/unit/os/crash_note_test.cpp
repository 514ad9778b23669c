#include "os/crash_note.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>

#include "os/compute_pool.hpp"

namespace adhex::os {
namespace {

class CrashNoteDeathTest : public testing::Test {
 protected:
  void SetUp() override {
    const rlimit no_core{};
    ::setrlimit(RLIMIT_CORE, &no_core);
  }

  void run_in_pool(Task task) const {
    keep_crash_note(file_);
    ComputePool pool(1, [](const Task&, Duration) {});
    pool.add(std::move(task));
    std::this_thread::sleep_for(std::chrono::minutes(1));
  }

  std::optional<std::uint64_t> note() const { return keep_crash_note(file_); }

 private:
  std::filesystem::path file_ =
      std::filesystem::temp_directory_path() / ("adhex-crash-" + std::to_string(::getpid()));
};

TEST_F(CrashNoteDeathTest, NamesTheJobWhoseTaskCrashedOnce) {
  EXPECT_DEATH(run_in_pool({.work = [] { __builtin_trap(); }, .group = 7}), "");
  EXPECT_EQ(note(), 7);
  EXPECT_EQ(note(), std::nullopt);
}

TEST_F(CrashNoteDeathTest, ABrokenInvariantCountsToo) {
  EXPECT_DEATH(run_in_pool({.work = [] { std::abort(); }, .group = 7}), "");
  EXPECT_EQ(note(), 7);
}

TEST_F(CrashNoteDeathTest, ThereIsNoneForATaskOfNoJob) {
  EXPECT_DEATH(run_in_pool({.work = [] { std::abort(); }}), "");
  EXPECT_EQ(note(), std::nullopt);
}

TEST_F(CrashNoteDeathTest, ThereIsNoneForASignalFromAnotherProcess) {
  const auto be_killed = [this] {
    note();
    const InJob in_job(7);
    if (::fork() == 0) std::_Exit(::kill(::getppid(), SIGABRT));
    std::this_thread::sleep_for(std::chrono::minutes(1));
  };
  EXPECT_DEATH(be_killed(), "");
  EXPECT_EQ(note(), std::nullopt);
}

}  // namespace
}  // namespace adhex::os
