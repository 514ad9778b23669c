#include "os/config.hpp"

#include <gmock/gmock.h>

#include "mutation.hpp"
#include "os/tls.hpp"
#include "test_cluster.hpp"

namespace adhex::os {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

ClusterConfig cluster_of(int hosts) {
  std::vector<ListedNode> nodes;
  nodes.reserve(hosts);
  for (int i = 0; i < hosts; ++i) {
    nodes.push_back({fmt::format("host{}", i), fmt::format("host{}.example:7460", i)});
  }
  return make_cluster(nodes, false);
}

std::string complaint_with(std::string_view from, std::string_view to) {
  std::string text = format_config(cluster_of(3));
  text.replace(text.find(from), from.size(), to);
  return failure_of([&] { parse_config(text); });
}

TEST(Address, ReadsEachFormAndRefusesTheRest) {
  EXPECT_EQ(Address::parse("a.example"), (Address{"a.example", default_port}));
  EXPECT_EQ(Address::parse("192.0.2.1:81"), (Address{"192.0.2.1", 81}));
  EXPECT_EQ(Address::parse("[::1]:81").text(), "[::1]:81");
  for (const char* bad : {"", ":81", "a:", "a:0", "a:65534", "a:123456", "::1", "a b", "a,IP:b"}) {
    EXPECT_THROW(Address::parse(bad), Failure) << bad;
  }
}

TEST(Address, OnlyALoopbackHostListensOnLoopback) {
  EXPECT_EQ(Address::parse("localhost").listen_host(), "127.0.0.1");
  EXPECT_EQ(Address::parse("127.0.0.9").listen_host(), "127.0.0.9");
  EXPECT_EQ(Address::parse("a.example").listen_host(), "0.0.0.0");
  EXPECT_EQ(Address::parse("[2001:db8::1]").listen_host(), "::");
}

TEST(Config, SurvivesItsFileAndStaysSmall) {
  const ClusterConfig cluster = without_researcher(cluster_of(1000), "mallory");
  EXPECT_EQ(parse_config(format_config(cluster)), cluster);
  EXPECT_LT(format_config(cluster).size(), 70'000);
}

TEST(Config, KeepersAreOnDifferentMachines) {
  const std::vector<ListedNode> nodes = {{"a", "x:1"}, {"b", "x:4"}, {"c", "y:1"}, {"d", "z:1"}};
  EXPECT_THAT(make_cluster(nodes, false).keepers, ElementsAre("a", "c", "d"));
  EXPECT_EQ(cluster_of(2).keepers.size(), 2);
  EXPECT_EQ(cluster_of(16).keepers.size(), 5);
}

TEST(Config, NodesOfOneHostAreOneMachineUnlessRehearsing) {
  const std::vector<ListedNode> nodes = {{"a", "localhost:1"}, {"b", "127.0.0.2:4"}};
  EXPECT_TRUE(make_cluster(nodes, false).single_machine);
  EXPECT_FALSE(make_cluster(nodes, true).single_machine);
}

TEST(Config, AResearchersFileHoldsNoAuthoritysKey) {
  const ClusterConfig cluster = cluster_of(3);
  const ClusterConfig theirs = parse_config(format_config(for_researcher(cluster, "ada")));
  EXPECT_EQ(theirs.authority.key, "");
  EXPECT_EQ(theirs.etcd_authority, Credential{});
  EXPECT_EQ(holder_of(*parse_certificate(theirs.user.value().certificate)),
            (Holder{Role::researcher, "ada"}));
  EXPECT_THROW(for_researcher(theirs, "bob"), Failure);
  for (const char* bad : {"operator", "shared", "a/b", "a+b", "..", ""}) {
    EXPECT_THROW(for_researcher(cluster, bad), Failure) << bad;
  }
}

TEST(Config, BadFilesAreRefusedByCause) {
  EXPECT_THAT(complaint_with("format = 1", "format = 2"), HasSubstr("has format 2"));
  EXPECT_THAT(complaint_with("rehearsal", "rehersal"), HasSubstr("unknown key 'rehersal'"));
  EXPECT_THAT(complaint_with("silence_seconds = 2", "silence_seconds = nan"),
              HasSubstr("must be from"));
  EXPECT_THAT(complaint_with("name = \"host1\"", "name = \"host0\""), HasSubstr("two nodes"));
  EXPECT_THAT(complaint_with("name = \"host1\"", "name = \"../x\""), HasSubstr("node's name"));
  EXPECT_THAT(complaint_with("\"host1\"", "\"other\""), HasSubstr("the keeper 'other'"));
}

TEST(Config, MutatedFilesAreReadOrRefused) {
  const std::string text = format_config(for_researcher(cluster_of(8), "ada"));
  std::mt19937_64 random(4);
  constexpr int rounds = 2000;
  int refused = 0;
  for (int round = 0; round < rounds; ++round) {
    try {
      const ClusterConfig read = parse_config(mutated(random, text));
      EXPECT_EQ(parse_config(format_config(read)).nodes, read.nodes);
      const TlsContext usable(read.authority.certificate, read.user.value_or(read.authority));
    } catch (const Failure&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 0);
  EXPECT_LT(refused, rounds);
}

}  // namespace
}  // namespace adhex::os
