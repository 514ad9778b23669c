// Seeding a generation, on real etcd.
#include <gtest/gtest.h>

#include "etcd/server.hpp"
#include "real_cluster.hpp"

namespace adhex::etcd::test {
namespace {

TEST(Seeding, OutlastsATimeoutAndWritesNoBatchTwice) {
  const os::TemporaryFolder folder;
  const os::ClusterConfig cluster = loopback_cluster(2);
  Launch launch{.founder = 1, .founding = true};
  std::vector<Seat>& seats = launch.roster.seats;
  for (const auto& [name, address] : cluster.nodes) seats.push_back({name, address, 1});
  const auto tls_of = [&](const Seat& seat) {
    return make_tls(cluster.etcd_authority, os::Address::parse(seat.address));
  };
  const auto command_of = [&](const Seat& seat) {
    return Server(Folder(folder.path() / seat.node), os::Address::parse(seat.address))
        .member(seat, launch, tls_of(seat));
  };
  const os::Process first(command_of(seats[0]));
  std::optional<os::Process> second(command_of(seats[1]));
  Gateway gateway(os::Address::parse(seats[0].address), tls_of(seats[0]));
  ASSERT_TRUE(eventually([&] { return has_leader(gateway); }));
  second.reset();

  Copy copy;
  for (const char* key : {"a", "b", "c"})
    copy.records.emplace_back(key, Bytes::adopt(std::string(200'000, *key)));
  Table table(gateway, 0);
  table.seed(copy, launch.roster, [&] {
    if (!second) second.emplace(command_of(seats[1]));
    return false;
  });
  ASSERT_TRUE(second);
  table.seed({.records = {{"a", Bytes::adopt(std::string("late"))}}}, launch.roster,
             [] { return false; });
  EXPECT_TRUE(table.dump().value().records == copy.records);
}

}  // namespace
}  // namespace adhex::etcd::test
