#include "os/archives.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <atomic>
#include <fstream>
#include <thread>

#include "os/s3_client.hpp"
#include "test_cluster.hpp"

namespace adhex::os {
namespace {

TEST(RealArchive, IsUsedAgainThoughOperationsStayHung) {
  const ClusterConfig cluster = test_cluster();
  Inbox<std::optional<ArchiveError>> errors;
  TestNode node(cluster, "a");
  const std::filesystem::path pipe = node.folder() / "key" / "pipe";
  std::filesystem::create_directory(pipe.parent_path());
  ASSERT_EQ(::mkfifo(pipe.c_str(), 0600), 0);
  std::unique_ptr<Archive> archive = node.on_host([&](RealHost& host) {
    return real_archives(host, std::chrono::milliseconds(200))(node.folder(), "key");
  });
  const auto note = [&](const auto& /*found*/, const auto& error) { errors.put(error); };
  for (int reads = 0; reads < 6; ++reads) {
    node.on_host([&](Host& /*host*/) { archive->get("pipe", {}, note); });
    EXPECT_TRUE(errors.take());
  }
  int in_a_row = 0;
  const auto end = std::chrono::steady_clock::now() + hang;
  while (in_a_row < 3 && std::chrono::steady_clock::now() < end) {
    node.on_host([&](Host& /*host*/) { archive->list(note); });
    in_a_row = errors.take() ? 0 : in_a_row + 1;
  }
  EXPECT_EQ(in_a_row, 3);
  const Descriptor writer(::open(pipe.c_str(), O_RDWR | O_CLOEXEC));
  node.on_host([&](Host& /*host*/) { archive.reset(); });
}

TEST(RealArchive, IsOutOfReachWhileItsMountIsMissing) {
  ClusterConfig cluster = test_cluster();
  Inbox<std::optional<ArchiveError>> errors;
  TestNode node(cluster, "a");
  const std::filesystem::path root = std::filesystem::canonical(node.folder());
  const std::filesystem::path location = root / "shared" / "archive";
  std::filesystem::create_directories(location / "key");
  cluster.archive = location;
  // Each put is that of a new process, which has only the note.
  const auto put_with = [&](const std::string& mount_point, const std::string& server) {
    std::ofstream(root / "table") << "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"
                                  << fmt::format("2 1 0:9 / {}/{} rw - nfs {}:/lab rw\n",
                                                 root.native(), mount_point, server);
    std::unique_ptr<Archive> archive = node.on_host([&](RealHost& host) {
      const auto note = std::make_shared<MountNote>(cluster, root, root / "table");
      auto opened = real_archives(host, archive_patience, note)(location, "key");
      opened->put(server, {}, [&](const auto& error) { errors.put(error); });
      return opened;
    });
    const std::optional<ArchiveError> error = errors.take();
    node.on_host([&](Host& /*host*/) { archive.reset(); });
    EXPECT_EQ(std::filesystem::exists(location / "key" / server), !error);
    return error.value_or(ArchiveError()).reason;
  };
  EXPECT_EQ(put_with("other", "before-any-mount"), "");
  EXPECT_EQ(put_with("shared", "first"), "");
  EXPECT_TRUE(put_with("shared-2", "unmounted").ends_with((root / "archive-mount").native()));
  EXPECT_EQ(put_with("shared", "moved"), "");
  std::filesystem::remove(root / "archive-mount");
  EXPECT_EQ(put_with("other", "left-for-good"), "");

  // A node that has no note goes by the mark, which those with a note keep in place.
  give_archive(cluster, location);
  std::filesystem::remove(root / "archive-mount");
  std::filesystem::remove(cluster.archive_mark);
  EXPECT_TRUE(put_with("other", "below-a-late-mount").ends_with(cluster.archive_mark));
  give_archive(cluster, location);
  EXPECT_EQ(put_with("shared", "mounted"), "");
  std::filesystem::remove(cluster.archive_mark);
  EXPECT_EQ(put_with("shared", "emptied"), "");
  EXPECT_TRUE(std::filesystem::exists(cluster.archive_mark));
}

TEST(MountNote, WantsTheMarkHoweverThePathsAreSpelt) {
  ClusterConfig cluster = test_cluster();
  const TestNode node(cluster, "a");
  const std::filesystem::path& root = node.folder();
  std::filesystem::create_directory(root / "archive");
  std::filesystem::create_directory_symlink("archive", root / "link");
  for (const char* spelling : {"archive/", "archive//", "archive/.", "./archive", "link"}) {
    give_archive(cluster, root / "archive");
    cluster.archive = root / spelling;
    EXPECT_NO_THROW(MountNote(cluster, root).check(true)) << spelling;
    std::filesystem::remove(cluster.archive_mark);
    EXPECT_THROW(MountNote(cluster, root).check(true), Failure) << spelling;
  }
}

TEST(ArchiveReader, TakesTheFolderThatItsNodeSeesByAnotherMount) {
  ClusterConfig cluster = test_cluster();
  const TestNode node(cluster, "a");
  const std::filesystem::path root = std::filesystem::canonical(node.folder());
  std::filesystem::create_directories(root / "archive" / "key");
  give_archive(cluster, root / "archive");
  std::ofstream(root / "table") << fmt::format("1 0 8:1 / {} rw - ext4 /dev/sda1 rw\n",
                                               cluster.archive);
  MountNote contained(cluster, root, root / "table");
  contained.note(contained.check(true));
  EXPECT_NO_THROW(ArchiveReader(cluster, root).list("key"));

  std::filesystem::rename(root / "archive", root / "server");
  std::filesystem::copy(root / "server", root / "archive");  // It has the mark too.
  EXPECT_THROW(ArchiveReader(cluster, root).list("key"), Failure);
}

TEST(S3Client, APackThatIsSentAgainAdvances) {
  constexpr ssize_t size = 4 << 20;
  const Descriptor listener = listen_on({"127.0.0.1", 0});
  ::fcntl(listener.get(), F_SETFL, 0);
  std::atomic<int> answers = 0;
  std::atomic<bool> has_advanced_again = false;
  const std::jthread server([&] {
    const Descriptor peer(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
    for (const int status : {503, 200}) {
      std::array<char, 1 << 16> buffer{};
      for (ssize_t left = size; left > 0;) {
        const ssize_t got = ::recv(peer.get(), buffer.data(), buffer.size(), 0);
        ASSERT_GT(got, 0);
        left -= std::count(buffer.begin(), buffer.begin() + got, '#');
      }
      // The client looks at its progress only while it waits.
      for (int looks = 0; answers == 1 && !has_advanced_again && looks < 100; ++looks)
        std::this_thread::sleep_for(std::chrono::milliseconds(100));
      ++answers;
      const std::string reply = fmt::format("HTTP/1.1 {} So\r\nContent-Length: 0\r\n\r\n", status);
      ::send(peer.get(), reply.data(), reply.size(), MSG_NOSIGNAL);
    }
  });
  ::setenv("no_proxy", "*", 1);  // NOLINT(concurrency-mt-unsafe)
  S3Client client({.key_id = "tester",
                   .secret = "none",
                   .region = "here",
                   .endpoint = fmt::format("http://127.0.0.1:{}", port_of(listener))});
  client.send({.method = "PUT",
               .bucket = "lab",
               .object = "pack",
               .body = {Bytes::adopt(std::string(size, '#'))},
               .advanced = [&] {
                 if (answers == 1) has_advanced_again = true;
               }});
  EXPECT_TRUE(has_advanced_again);
}

}  // namespace
}  // namespace adhex::os
