#include "os/process.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <asio/io_context.hpp>
#include <asio/local/stream_protocol.hpp>

#include <csignal>
#include <fstream>

#include "os/machine.hpp"
#include "os/machine_name.hpp"
#include "test_cluster.hpp"

namespace adhex::os {
namespace {

Command shell(const std::string& script) {
  return {.program = "/bin/sh", .arguments = {"-c", script}};
}

int exit_code_of(Process& process) {
  wait_until([&] { return process.exit_code().has_value(); }, hang);
  return process.exit_code().value_or(-1);
}

TEST(Process, GetsItsEnvironmentLogAndOnlyItsOwnDescriptors) {
  const TemporaryFolder folder;
  write_file(folder.path() / "given", "passed\n");
  const Descriptor given(::open((folder.path() / "given").c_str(), O_RDONLY | O_CLOEXEC));
  const Descriptor inheritable(::fcntl(given.get(), F_DUPFD, 50));
  Command command = shell(fmt::format(
      "read word <&3; echo $word $HOME; test -e /proc/$$/fd/{} || exit 7", inheritable.get()));
  command.environment = {"HOME=elsewhere"};
  command.log = folder.path() / "log";
  command.descriptors = {given.get()};
  Process process(command);
  EXPECT_EQ(exit_code_of(process), 7);
  EXPECT_EQ(read_file(command.log).view(), "passed elsewhere\n");
}

TEST(Process, AMissingProgramIsAFailure) {
  EXPECT_THAT(failure_of([] { Process({.program = "/no/such/program"}); }),
              testing::HasSubstr("/no/such/program"));
}

TEST(Process, OneThatIgnoresStopIsKilled) {
  Process process(shell("exec sleep 600"));
  process.signal(SIGSTOP);
  process.stop(std::chrono::milliseconds(20));
  EXPECT_THAT(process.exit_code(), testing::AnyOf(128 + SIGKILL, 128 + SIGTERM));
}

TEST(Process, DiesWithTheThreadThatStartedIt) {
  Command command = shell("exec sleep 600");
  command.dies_with_parent = true;
  Process process =
      std::async(std::launch::async, [&] {
        Process started(command);
        const auto file = fmt::format("/proc/{}/exe", started.pid());
        wait_until([&] { return !std::filesystem::equivalent(file, "/proc/self/exe"); }, hang);
        return started;
      }).get();
  EXPECT_EQ(exit_code_of(process), 128 + SIGKILL);
}

TEST(Machine, NodesOfOneHostShareItsIdentityUnlessReachedFromElsewhere) {
  const std::string here = machine_identity({"127.0.0.1", 1});
  EXPECT_EQ(machine_identity({"127.0.0.2", 4}), here);
  EXPECT_NE(machine_identity({"192.0.2.77", 1}), here);
}

TEST(Machine, CoresFollowTheAffinity) {
  std::thread([] {
    cpu_set_t one;
    CPU_ZERO(&one);
    CPU_SET(::sched_getcpu(), &one);
    ASSERT_EQ(::sched_setaffinity(0, sizeof one, &one), 0);
    EXPECT_EQ(usable_cores(), 1);
  }).join();
}

TEST(MachineName, StaysWhileAnyNodeOfTheClusterRunsOnTheHost) {
  const std::string cluster = TemporaryFolder().path();
  const std::string longest(77, 'a');
  auto first = std::make_optional<MachineName>(cluster, longest);
  auto second = std::make_optional<MachineName>(cluster, "with-a-new-address");
  EXPECT_EQ(second->text(), longest);
  EXPECT_EQ(MachineName(cluster + "2", "other").text(), "other");
  first.reset();
  EXPECT_EQ(MachineName(cluster, "third").text(), longest);
  second.reset();
  EXPECT_EQ(MachineName(cluster, "fourth").text(), "fourth");
}

TEST(MachineName, IsOneForNodesThatStartTogether) {
  const std::string secret = TemporaryFolder().path();
  std::array<std::optional<MachineName>, 8> nodes;
  {
    std::vector<std::jthread> starting;
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      starting.emplace_back([&, i] { nodes.at(i).emplace(secret, std::to_string(i)); });
    }
  }
  for (const auto& node : nodes) EXPECT_EQ(node->text(), nodes.front()->text());
}

TEST(MachineName, IgnoresSocketsThatAreNotSigned) {
  const std::string secret = TemporaryFolder().path();
  const std::string own = std::filesystem::path(secret).filename();
  std::string shown;
  {
    const MachineName first(secret, own);
    std::ifstream table("/proc/net/unix");
    while (table >> shown && !shown.ends_with('/' + own)) {
    }
  }
  ASSERT_TRUE(shown.starts_with('@'));
  shown.front() = '\0';
  asio::io_context io;
  std::vector<asio::local::stream_protocol::acceptor> strangers;
  for (const std::string& name : {shown + "-elsewhere", shown.substr(0, shown.find('/'))}) {
    strangers.emplace_back(io, asio::local::stream_protocol::endpoint(name));
  }
  EXPECT_EQ(MachineName(secret, "here").text(), "here");
}

}  // namespace
}  // namespace adhex::os
