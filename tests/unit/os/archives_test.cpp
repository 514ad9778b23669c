#include "os/archives.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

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

}  // namespace
}  // namespace adhex::os
