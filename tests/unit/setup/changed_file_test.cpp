#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "formats/job/record.hpp"
#include "formats/memo.hpp"
#include "unit/setup/jobs.hpp"

namespace adhex::setup::testing {
namespace {

namespace fs = std::filesystem;

class ChangedFile : public ::testing::Test {
 protected:
  ChangedFile() { write(path_, 0.2); }
  ~ChangedFile() override { fs::remove(path_); }

  static void write(const fs::path& path, double value) {
    std::string header = fmt::format("{{'descr': '<f8', 'fortran_order': False, 'shape': ({})}}",
                                     fmt::join(small_shape, ", "));
    header.resize(117, ' ');
    const Values values(Box{{}, small_shape}.size(), value);
    std::ofstream(path, std::ios::binary) << std::string("\x93NUMPY\1\0v\0", 10) << header << '\n'
                                          << Bytes::adopt(Values(values)).view();
  }

  void replace_file() const {
    write(path_.string() + ".new", 0.3);
    fs::rename(path_.string() + ".new", path_);
  }

  JobFile job(std::shared_ptr<Memo> memo = nullptr) const {
    const std::string changes = R"({"tissue": {"sigma_l": ")" + path_.string() + R"("}})";
    return parse_job(job_text(changes), Syntax::json, {.memo = std::move(memo)});
  }

  static void expect_refused(const std::function<void()>& work) {
    EXPECT_THAT(work, ::testing::ThrowsMessage<Failure>(::testing::HasSubstr("has changed")));
  }

  fs::path path_ = fs::temp_directory_path() / fmt::format("adhex-changed-{}.npy", ::getpid());
};

TEST_F(ChangedFile, IsRefusedIfItIsCutWhileItIsRead) {
  expect_refused(
      [&] { prepare(job(), nullptr, 1, [&](const Job&) { fs::resize_file(path_, 0); }); });
}

TEST_F(ChangedFile, IsRefusedIfItIsReplacedBeforeItIsHashed) {
  const JobFile file = job();
  Prepared prepared = prepare(file, nullptr, 1);
  replace_file();
  expect_refused([&] { record(file, prepared); });
}

TEST_F(ChangedFile, LeavesNothingOfItselfToLaterEvaluations) {
  LatestMemo latest;
  const JobFile first = job(latest.get());
  Prepared old = prepare(first, nullptr, 1);
  record(first, old);
  EXPECT_EQ(latest.get(), first.arrays.memo);
  replace_file();
  const JobFile second = job(latest.get());
  Prepared stale = old;
  expect_refused([&] { record(first, stale); });
  Prepared fresh = prepare(second, nullptr, 1);
  record(second, fresh);
  EXPECT_NE(fresh.hashes, old.hashes);
}

}  // namespace
}  // namespace adhex::setup::testing
