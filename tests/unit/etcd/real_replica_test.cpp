// What a look at a real etcd member shows the guard.
#include "etcd/real_replica.hpp"

#include <gtest/gtest.h>

#include "real_cluster.hpp"

namespace adhex::etcd::test {
namespace {

/// The one member of a generation that has been closed, so it leads and gets nothing confirmed.
class VainLeader : public testing::Test {
 protected:
  ~VainLeader() override {
    host.stop();
    thread.join();
  }

  void SetUp() override {
    const Launch launch{.roster = {.seats = {seat}}, .founder = seat.life, .founding = true};
    ASSERT_TRUE(ask<bool>([&](auto done) {
      replica.start(seat, launch);
      replica.seed(Seed::own_copy, done);
    }));
    ASSERT_TRUE(eventually([&] { return is_closed(); }));
  }

  template <class Result>
  Result ask(std::function<void(std::function<void(Result)>)> action) {
    const auto promise = std::make_shared<std::promise<Result>>();
    host.post([=] { action([promise](Result result) { promise->set_value(std::move(result)); }); });
    return promise->get_future().get();
  }
  bool leads_in_vain() {
    return ask<Standing>([this](auto done) { replica.inspect(done); }).leads_in_vain;
  }
  bool is_closed() {
    ask<bool>([this](auto done) { replica.close_generation(done); });
    return leads_in_vain();
  }

  const os::TemporaryFolder data;
  const os::ClusterConfig cluster = loopback_cluster(1);
  const Seat seat{cluster.nodes[0].name, cluster.nodes[0].address, 1};
  const os::Address address = os::Address::parse(seat.address);
  const Folder folder{data.path()};
  const Tls tls = make_tls(cluster.etcd_authority, address);
  os::RealHost host{cluster, {.name = seat.node, .address = seat.address, .data = data.path()}};
  Gateway gateway{address, tls};
  RealReplica replica{host, Server(folder, address), folder, tls, gateway, std::chrono::hours(1)};
  std::thread thread{[this] { host.run(); }};
};

TEST_F(VainLeader, IsNotBlamedUntilItsDiskHasTakenAWrite) {
  const auto obstacle =
      folder.member(0, seat.life) / fmt::format(".probe{}", os::unfinished_suffix);
  std::filesystem::create_directories(obstacle / "file");
  EXPECT_FALSE(leads_in_vain());
  std::filesystem::remove_all(obstacle);
  EXPECT_TRUE(eventually([&] { return leads_in_vain(); }));
}

}  // namespace
}  // namespace adhex::etcd::test
