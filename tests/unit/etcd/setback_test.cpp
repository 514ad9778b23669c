// What restoring, accepting a loss, moving keepers and making a cluster afresh keep, on real etcd.
#include <gmock/gmock.h>

#include "base/codec.hpp"
#include "control/stored.hpp"
#include "etcd/orders.hpp"
#include "etcd/server.hpp"
#include "real_cluster.hpp"
#include "store/copy.hpp"

namespace adhex::etcd::test {
namespace {

namespace fs = std::filesystem;
using testing::Contains;
using testing::HasSubstr;
using testing::Pair;
using testing::ThrowsMessage;

fs::path backup_of(RealCluster& cluster, const std::string& name) {
  const fs::path file = cluster.folder.path() / name;
  cluster.contents(0);
  back_up(cluster.config, cluster.data(0), file);
  return file;
}

ClusterLife life_of(RealCluster& cluster, int index) {
  cluster.contents(index);
  return cluster.ask<ClusterLife>(index,
                                  [](Keeper& keeper, auto done) { done(keeper.line().life); });
}

TEST(Setback, ABackupOfAnotherClusterOrLifeIsRefused) {
  RealCluster other(1);
  RealCluster cluster(1);
  const fs::path earlier = backup_of(cluster, "earlier");
  cluster.kill(0);
  fs::remove_all(cluster.data(0));
  cluster.start(0);
  cluster.put(0, "a", "1");
  EXPECT_THAT([&] { restore(cluster.data(0), backup_of(other, "other")); },
              ThrowsMessage<Failure>(HasSubstr("is of cluster " + other.config.id)));
  EXPECT_THAT([&] { restore(cluster.data(0), earlier, true); },
              ThrowsMessage<Failure>(HasSubstr("made afresh")));
  EXPECT_THAT(cluster.contents(0), testing::ElementsAre(Pair("a", "1")));
}

TEST(Setback, ANodeThatHasFilesOfAnEarlierLifeCanGoBackToIt) {
  RealCluster cluster(1);
  cluster.put(0, "a", "1");
  const ClusterLife life = life_of(cluster, 0);
  const fs::path earlier = backup_of(cluster, "earlier");
  cluster.kill(0);
  fs::remove_all(cluster.data(0));
  os::write_file(cluster.data(0) / store::FileName{{.content = {1, 2}}, {}, life.id}.text(), "");
  cluster.start(0);
  cluster.put(0, "b", "2");
  EXPECT_THAT([&] { restore(cluster.data(0), earlier); },
              ThrowsMessage<Failure>(HasSubstr("give --assume-ours")));
  const Setback setback = restore(cluster.data(0), earlier, true);
  EXPECT_THAT(cluster.contents(0), Contains(Pair("a", "1")));
  EXPECT_EQ(life_of(cluster, 0), life);
  EXPECT_TRUE(eventually([&] { return !cluster.health(0).with_set_aside.empty(); }));
  restore(cluster.data(0), setback.set_aside, true);
  EXPECT_THAT(cluster.contents(0), Contains(Pair("b", "2")));
}

TEST(Setback, ARestoreKeepsTheNodesThatWereAddedSince) {
  RealCluster cluster(1);
  const auto put_node = [&](const std::string& name, bool left) {
    const Record record =
        control::to_record(control::keys::node + name, control::NodeRecord{.left = left});
    cluster.put(0, record.key, std::string(record.value.view()));
    return Pair(record.key, std::string(record.value.view()));
  };
  put_node("forgotten", false);
  const fs::path backup = backup_of(cluster, "backup");
  const auto forgotten = put_node("forgotten", true);
  const auto added = put_node("added", false);
  restore(cluster.data(0), backup);
  EXPECT_THAT(cluster.contents(0), testing::AllOf(Contains(forgotten), Contains(added)));
}

TEST(Setback, ACopyOfANewerFormatStaysAndCountsAsDamageOnlyOnce) {
  RealCluster cluster(3);
  cluster.put(0, "a", "1");
  const Bytes newer = encode(std::pair(2, std::string("anything")));
  for (const int index : {0, 1}) {
    for (const int any : {0, 1, 2}) cluster.contents(any);
    for (const int any : {0, 1, 2}) cluster.kill(any);
    os::write_file(Folder(cluster.data(index)).file("copy"), newer.view());
    for (const int any : {0, 1, 2}) cluster.start(any);
    EXPECT_THAT(cluster.contents(index), Contains(Pair("a", "1")));
  }
  EXPECT_EQ(os::read_file(Folder(cluster.data(0)).file("copy")).view(), newer.view());
}

TEST(Setback, TheFolderOfANewerEtcdIsRefusedAndKept) {
  RealCluster cluster(1);
  cluster.put(0, "a", "1");
  cluster.kill(0);
  const Folder folder(cluster.data(0));
  const fs::path own = folder.members().at(0).path / "etcd-version";
  ASSERT_TRUE(fs::exists(own));
  for (const fs::path& note : {own, folder.file("etcd-version")}) {
    os::write_file(note, "etcd Version: 3.99.1\nGit SHA: none\n");
    EXPECT_THAT([&] { Server(folder, {}); }, ThrowsMessage<Failure>(HasSubstr("is of etcd 3.99")));
    fs::remove(note);
  }
  cluster.start(0);
  EXPECT_THAT(cluster.contents(0), Contains(Pair("a", "1")));
}

TEST(Setback, AFlippedBitInTheNoteOfAnEarlierReleaseIsNoNewerEtcd) {
  RealCluster cluster(1);
  cluster.put(0, "a", "1");
  cluster.kill(0);
  const Folder folder(cluster.data(0));
  fs::remove(folder.members().at(0).path / "etcd-version");
  const fs::path note = folder.file("etcd-version");
  os::Process etcd(
      {.program = os::find_program("etcd").value(), .arguments = {"--version"}, .log = note});
  os::wait_until([&] { return etcd.exit_code().has_value(); }, std::chrono::minutes(1));
  std::string text(os::read_file(note).view());
  text.at(text.find("3.")) ^= 4;
  os::write_file(note, text);
  cluster.start(0);
  EXPECT_THAT(cluster.contents(0), Contains(Pair("a", "1")));
}

TEST(Setback, EveryAcknowledgedWriteIsEitherSetAsideOrServed) {
  RealCluster cluster(3);
  const ClusterLife life = life_of(cluster, 1);
  const fs::path backup = backup_of(cluster, "backup");
  std::vector<std::string> before{"first"};
  cluster.put(2, before.front(), "");
  auto restoring = std::async(std::launch::async, [&] { return restore(cluster.data(1), backup); });
  for (int index = 0; restoring.wait_for(Duration{}) != std::future_status::ready; ++index) {
    const Committed committed = cluster.commit(2, {.puts = {{std::to_string(index)}}});
    if (committed.status == Committed::Status::done) before.push_back(std::to_string(index));
  }
  const Setback setback = restoring.get();
  cluster.send_view();
  cluster.put(2, "after", "");
  EXPECT_THAT(cluster.contents(1), Contains(Pair("after", "")));
  EXPECT_FALSE(cluster.contents(1).contains("first"));

  restore(cluster.data(1), setback.set_aside);
  const auto undone = cluster.contents(1);
  for (const std::string& key : before) EXPECT_TRUE(undone.contains(key)) << key;
  EXPECT_EQ(life_of(cluster, 1), life);
}

TEST(Setback, AcceptingALossKeepsWhatCouldNotBeRead) {
  RealCluster cluster(1);
  cluster.put(0, "a", "1");
  const ClusterLife life = life_of(cluster, 0);
  cluster.kill(0);
  const Folder folder(cluster.data(0));
  const fs::path database = folder.members().at(0).path / "member/snap/db";
  const Bytes sound = os::read_file(database);
  os::write_file(database, std::string(1 << 16, 'x'));
  cluster.start(0);
  ASSERT_TRUE(
      eventually([&] { return cluster.health(0).warning.starts_with("too much is lost"); }));
  EXPECT_EQ(accept_loss(cluster.data(0)).unread.size(), 1);
  EXPECT_FALSE(cluster.contents(0).contains("a"));

  cluster.kill(0);
  os::write_file(database, sound.view());
  cluster.start(0);
  EXPECT_EQ(life_of(cluster, 0), life);
  restore(cluster.data(0), fs::directory_iterator(folder.file("set-aside"))->path());
  EXPECT_THAT(cluster.contents(0), Contains(Pair("a", "1")));
}

TEST(Setback, ADiskOfAnEarlierLifeStaysApartAndHoldsUpNoRestart) {
  RealCluster cluster(3);
  cluster.put(0, "old", "1");
  restore(cluster.data(0), backup_of(cluster, "backup"));
  const fs::path image = cluster.folder.path() / "image";
  for (const int index : {0, 1, 2}) cluster.kill(index);
  fs::rename(cluster.data(0), image);
  for (const int index : {1, 2}) fs::remove_all(cluster.data(index));
  for (const int index : {0, 1, 2}) cluster.start(index);
  cluster.put(0, "new", "2");
  const ClusterLife life = life_of(cluster, 0);
  for (const int index : {1, 2}) cluster.contents(index);

  cluster.kill(0);
  fs::remove_all(cluster.data(0));
  fs::rename(image, cluster.data(0));
  cluster.start(0);
  cluster.send_view(life);
  for (const int index : {0, 1})
    EXPECT_TRUE(eventually(
        [&] { return cluster.health(index).warning.starts_with("the records have forked"); }));
  for (const int index : {0, 1, 2}) cluster.kill(index);
  for (const int index : {0, 1, 2}) cluster.start(index);
  EXPECT_THAT(cluster.contents(1), testing::ElementsAre(Pair("new", "2")));
  EXPECT_THAT(cluster.contents(0), Contains(Pair("old", "1")));

  cluster.kill(0);
  fs::remove_all(cluster.data(0));
  cluster.start(0);
  cluster.send_view(life);
  EXPECT_THAT(cluster.contents(0), testing::ElementsAre(Pair("new", "2")));
}

TEST(Setback, AFirstMachineThatStartsAloneFromAnOldOrEmptyDiskGivesWay) {
  for (const bool is_empty : {false, true}) {
    RealCluster cluster(3, true, 1);
    const fs::path image = cluster.folder.path() / "image";
    cluster.put(0, "first", "");
    cluster.kill(0);
    fs::copy(cluster.data(0), image, fs::copy_options::recursive);
    for (const int index : {0, 1, 2}) cluster.start(index);
    cluster.send_view();
    for (const int index : {0, 1, 2}) cluster.contents(index);
    cluster.put(0, "saved", "");
    for (const int index : {0, 1, 2}) cluster.kill(index);
    fs::remove_all(cluster.data(0));
    if (!is_empty) fs::rename(image, cluster.data(0));
    for (int restart = 0; restart < 3; ++restart) {
      cluster.kill(0);
      cluster.start(0);
      cluster.put(0, "alone", "");
    }
    for (const int index : {1, 2}) cluster.start(index);
    EXPECT_THAT(cluster.contents(1), testing::ElementsAre(Pair("first", ""), Pair("saved", "")));
    EXPECT_TRUE(eventually([&] { return cluster.contents(0).contains("saved"); }));
    const fs::directory_iterator aside(Folder(cluster.data(0)).file("set-aside"));
    EXPECT_THAT(read_copy(aside->path()).value().records, Contains(testing::Key("alone")));
  }
}

TEST(Setback, AKeeperThatKnowsOfAnEarlierRestoreJoinsTheLaterOne) {
  RealCluster cluster(3);
  const fs::path backup = backup_of(cluster, "backup");
  restore(cluster.data(2), backup);
  cluster.put(2, "earlier", "");
  for (const int index : {0, 1, 2}) cluster.kill(index);
  for (const int index : {0, 1}) fs::remove_all(cluster.data(index));
  cluster.start(0);
  EXPECT_THAT([&] { restore(cluster.data(0), backup); },
              ThrowsMessage<Failure>(HasSubstr("no answer from n1, n2")));
  cluster.start(1);
  restore(cluster.data(0), backup);
  cluster.send_view();
  cluster.put(1, "later", "");
  cluster.start(2);
  cluster.send_view();
  EXPECT_TRUE(eventually([&] { return cluster.contents(2).contains("later"); }));
  EXPECT_FALSE(cluster.contents(2).contains("earlier"));
}

TEST(Setback, KeepersThatMovedRestartThoughTheClustersFileIsOutOfDate) {
  RealCluster cluster(3);
  cluster.put(0, "a", "1");
  for (const int index : {0, 1, 2}) {
    for (const int other : {0, 1, 2}) cluster.contents(other);
    cluster.kill(index);
    cluster.move(index);
    cluster.start(index);
    cluster.send_view();
  }
  for (const int index : {0, 1, 2}) cluster.contents(index);
  for (const int index : {0, 1, 2}) cluster.kill(index);
  for (const int index : {0, 1, 2}) cluster.start(index);
  EXPECT_THAT(cluster.contents(0), Contains(Pair("a", "1")));
}

}  // namespace
}  // namespace adhex::etcd::test
