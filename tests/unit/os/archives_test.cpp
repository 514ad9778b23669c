#include "os/archives.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <atomic>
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

TEST(RealArchive, ASilentBucketGetsNoMoreTimeForALargePack) {
  static const Descriptor silent = listen_on({"127.0.0.1", 0});  // The put outlives the test.
  const std::string endpoint = fmt::format("http://127.0.0.1:{}", port_of(silent));
  const std::map<std::string, std::string> settings{{"AWS_ENDPOINT_URL", endpoint},
                                                    {"AWS_ENDPOINT_URL_S3", endpoint},
                                                    {"AWS_ACCESS_KEY_ID", "tester"},
                                                    {"AWS_SECRET_ACCESS_KEY", "none"},
                                                    {"no_proxy", "*"}};
  for (const auto& [name, value] : settings)
    ::setenv(name.c_str(), value.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
  const ClusterConfig cluster = test_cluster();
  Inbox<std::optional<ArchiveError>> errors;
  TestNode node(cluster, "a");
  std::unique_ptr<Archive> archive = node.on_host([&](RealHost& host) {
    return real_archives(host, std::chrono::milliseconds(200))("s3://lab", "key");
  });
  for (const auto& [name, value] : settings)
    ::unsetenv(name.c_str());  // NOLINT(concurrency-mt-unsafe)
  const std::vector<Bytes> pack(32, Bytes::adopt(std::string(1 << 20, 'x')));
  node.on_host([&](Host& /*host*/) {
    archive->put("pack", pack, [&](const auto& error) { errors.put(error); });
  });
  EXPECT_EQ(errors.take().value().reason, "s3://lab/key does not answer");
  node.on_host([&](Host& /*host*/) { archive.reset(); });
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
