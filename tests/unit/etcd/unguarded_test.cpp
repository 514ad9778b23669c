// Why the guard exists: etcd members that restart from their own disks, as etcd's manual has it,
// lose an acknowledged write without any error.
#include <gtest/gtest.h>

#include <deque>

#include "etcd/server.hpp"
#include "real_cluster.hpp"

namespace adhex::etcd::test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

class PlainMember {
 public:
  PlainMember(const os::ClusterConfig& cluster, const fs::path& data, const Seat& seat,
              const Launch& launch)
      : address_(os::Address::parse(seat.address)),
        tls_(make_tls(cluster.etcd_authority, address_)),
        command_(Server(Folder(data), address_).member(seat, launch, tls_)),
        gateway_(address_, tls_) {
    start();
  }

  void start() { process_.emplace(command_); }
  void kill() { process_.reset(); }

  void put(const std::string& key) { call<Txn::Reply>(Txn().put(key, "")); }
  bool holds(const std::string& key) { return !call<Page>(RangeRequest{key}).pairs.empty(); }

 private:
  /// Tries until etcd answers.
  template <class Reply>
  Reply call(const auto& request) {
    Reply reply;
    EXPECT_TRUE(eventually([&] {
      try {
        reply = gateway_.call(request, 1s);
      } catch (const Failure&) {
        return false;
      }
      return true;
    }));
    return reply;
  }

  os::Address address_;
  Tls tls_;
  os::Command command_;
  Gateway gateway_;
  std::optional<os::Process> process_;
};

TEST(UnguardedEtcd, AnOldDiskOutvotesAnAcknowledgedWrite) {
  const os::TemporaryFolder folder;
  const os::ClusterConfig cluster = loopback_cluster(3);
  Launch launch{.founder = 1, .founding = true};
  std::vector<Seat>& seats = launch.roster.seats;
  for (const auto& [name, address] : cluster.nodes) seats.push_back({name, address, 1});
  std::deque<PlainMember> members;
  for (const Seat& seat : seats)
    members.emplace_back(cluster, folder.path() / seat.node, seat, launch);
  for (PlainMember& member : members) member.put("early");

  members[1].kill();
  members[2].kill();
  fs::copy(folder.path() / "n1", folder.path() / "old", fs::copy_options::recursive);
  members[1].start();
  members[0].put("precious");
  ASSERT_TRUE(members[1].holds("precious"));

  members[0].kill();
  members[1].kill();
  fs::remove_all(folder.path() / "n1");
  fs::rename(folder.path() / "old", folder.path() / "n1");
  members[1].start();
  members[2].start();
  EXPECT_TRUE(members[1].holds("early"));
  EXPECT_FALSE(members[1].holds("precious"));
}

}  // namespace
}  // namespace adhex::etcd::test
