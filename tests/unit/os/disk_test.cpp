#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <thread>

#include "test_cluster.hpp"

namespace adhex::os {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::Optional;

class DataFolder : public testing::Test {
 protected:
  ClusterConfig cluster = test_cluster();
  Inbox<std::optional<std::string>> errors;
  Inbox<std::optional<Bytes>> contents;
  Inbox<std::vector<Disk::Entry>> listings;
  TestNode node{cluster, "a"};

  std::optional<std::string> write(const std::string& name, std::vector<Bytes> parts) {
    node.on_host([&](Host& host) {
      host.disk().write(name, parts, [&](auto error) { errors.put(error); });
    });
    return errors.take();
  }

  std::optional<Bytes> read(const std::string& name) {
    node.on_host(
        [&](Host& host) { host.disk().read(name, [&](auto file) { contents.put(file.bytes); }); });
    return contents.take();
  }

  std::map<std::string, std::uint64_t> list(const std::string& folder) {
    node.on_host([&](Host& host) {
      host.disk().list(
          folder, [&](auto found) { listings.put(found.value_or(std::vector<Disk::Entry>())); });
    });
    std::map<std::string, std::uint64_t> sizes;
    for (const Disk::Entry& entry : listings.take()) sizes[entry.name] = entry.size;
    return sizes;
  }
};

TEST_F(DataFolder, WritesReadsAndListsPrivateFiles) {
  EXPECT_EQ(write("a/b/c", {Bytes::copy("one "), {}, Bytes::copy("two")}), std::nullopt);
  EXPECT_EQ(write("d", {}), std::nullopt);
  EXPECT_EQ(read("a/b/c").value().view(), "one two");
  EXPECT_FALSE(read("a/missing"));
  using Sizes = std::map<std::string, std::uint64_t>;
  EXPECT_EQ(list("a"), (Sizes{{"a/b/c", 7}}));
  EXPECT_EQ(list(""), (Sizes{{"a/b/c", 7}, {"d", 0}}));
  EXPECT_EQ(list("missing"), Sizes{});
  EXPECT_EQ(fs::status(node.folder() / "d").permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(DataFolder, OperationsOnOneNameKeepTheirOrder) {
  node.on_host([&](Host& host) {
    for (int i = 0; i < 20; ++i) {
      host.disk().write("f", {Bytes::copy(std::to_string(i))}, [](auto) {});
      if (i % 2 == 0) host.disk().remove("f");
      host.disk().read("f", [&](auto file) { contents.put(file.bytes); });
    }
  });
  for (int i = 0; i < 20; ++i) {
    EXPECT_EQ(contents.take().value_or(Bytes()).view(), i % 2 == 0 ? "" : std::to_string(i));
  }
}

TEST_F(DataFolder, AWriteDoesNotWaitForAnAbandonedRead) {
  write("f", {Bytes::copy("old")});
  // Whoever opens the file waits for this lease. Its holder gets a signal that is ignored.
  Descriptor lease(::open((node.folder() / "f").c_str(), O_RDONLY | O_CLOEXEC));
  ::fcntl(lease.get(), F_SETSIG, SIGURG);
  if (::fcntl(lease.get(), F_SETLEASE, F_WRLCK) != 0) GTEST_SKIP() << "there are no leases";
  node.on_host([&](Host& host) {
    for (int i = 0; i < 2; ++i) host.disk().read("f", [&](auto file) { contents.put(file.bytes); });
    host.disk().abandon_reads("f");
  });
  EXPECT_FALSE(contents.take());
  EXPECT_EQ(write("f", {Bytes::copy("new")}), std::nullopt);
  EXPECT_EQ(read("f").value().view(), "new");
  lease = {};
  EXPECT_TRUE(contents.take());
}

TEST_F(DataFolder, NamesCannotLeadOutOfIt) {
  const TemporaryFolder outside;
  const fs::path file = outside.path() / "file";
  write_file(file, "theirs");
  const std::string climbing = file.lexically_relative(node.folder());
  for (const std::string& name :
       {file.string(), climbing, "a/../" + climbing, std::string(".lock")}) {
    node.on_host([&](Host& host) { host.disk().remove(name); });
    EXPECT_THAT(write(name, {Bytes::copy("ours")}), Optional(HasSubstr("no name of a file")));
    EXPECT_FALSE(read(name));
  }
  EXPECT_TRUE(list("..").empty());
  EXPECT_EQ(read_file(file).view(), "theirs");
}

TEST_F(DataFolder, AFailedWriteKeepsTheOldFileAndLeavesNothing) {
  write("f", {Bytes::copy("old")});
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit usual{};
  ::getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{1000, usual.rlim_max};
  ::setrlimit(RLIMIT_FSIZE, &tight);
  const auto error = write("f", {Bytes::copy(std::string(5000, 'x'))});
  ::setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_THAT(error, Optional(HasSubstr("cannot write")));
  EXPECT_EQ(read("f").value().view(), "old");
  EXPECT_FALSE(fs::exists(node.folder() / ("f" + std::string(unfinished_suffix))));
}

TEST_F(DataFolder, AnEvictedFileIsReadFromTheDisk) {
  if (is_in_memory(node.folder())) GTEST_SKIP() << "the temporary folder is on no disk";
  const auto blocks_read = [] {
    rusage usage{};
    ::getrusage(RUSAGE_SELF, &usage);
    return usage.ru_inblock;
  };
  write("f", {Bytes::copy("small")});
  read("f");
  const auto before = blocks_read();
  node.on_host([&](Host& host) { host.disk().evict("f"); });
  EXPECT_EQ(read("f").value().view(), "small");
  EXPECT_GT(blocks_read(), before);
}

TEST_F(DataFolder, ARemovalThatFailsIsTriedAgainUnlessTheFileIsWrittenAnew) {
  for (const std::string name : {"f", "g"}) {
    write(name + "/obstacle", {});
    node.on_host([&](Host& host) { host.disk().remove(name); });
    read(name);
    fs::remove_all(node.folder() / name);
  }
  write_file(node.folder() / "g", "left");
  write("f", {Bytes::copy("new")});
  for (int look = 0; look < 6000 && fs::exists(node.folder() / "g"); ++look)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  EXPECT_FALSE(read("g"));
  EXPECT_TRUE(read("f"));
}

TEST_F(DataFolder, WhatIsLeftToOthersIsNotFree) {
  node.on_host([](RealHost& host) {
    EXPECT_GT(host.disk().free_bytes(), 0U);
    const std::uint64_t size = host.disk().size();
    host.leave_free([] { return UINT64_MAX; }, [] { return 1000; });
    EXPECT_EQ(host.disk().size(), size - 1000);
    EXPECT_EQ(host.disk().free_bytes(), 0U);
  });
}

TEST_F(DataFolder, TwoNodesCannotShareIt) {
  EXPECT_THAT(
      failure_of([&] { const RealHost second(cluster, {.name = "b", .data = node.folder()}); }),
      HasSubstr("another adhex process"));
}

TEST_F(DataFolder, WhatACrashLeftHalfWrittenIsRemoved) {
  const TemporaryFolder folder;
  const fs::path left = folder.path() / "a" / ("f" + std::string(unfinished_suffix));
  write_file(left, "half");
  const RealHost host(
      cluster, {.name = "b", .data = folder.path(), .listener = listen_on({"127.0.0.1", 0})});
  EXPECT_FALSE(fs::exists(left));
}

}  // namespace
}  // namespace adhex::os
