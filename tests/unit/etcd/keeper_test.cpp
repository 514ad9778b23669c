// The Records contract, and the guard, on real etcd.
#include <gmock/gmock.h>

#include "base/planted.hpp"
#include "control/stored.hpp"
#include "etcd/allowance.hpp"
#include "etcd/orders.hpp"
#include "etcd/pairs.hpp"
#include "etcd/server.hpp"
#include "real_cluster.hpp"

namespace adhex::etcd::test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Status = Committed::Status;
using Texts = std::map<std::string, std::string>;
using testing::HasSubstr;
using testing::ThrowsMessage;

bool comes_to_warn(RealCluster& cluster, int index, const std::string& text) {
  return eventually([&] { return cluster.health(index).warning.find(text) != std::string::npos; });
}

/// The disk as a power cut would leave it. The node has joined again when this returns.
fs::path image_of(RealCluster& cluster, int index) {
  const fs::path image = cluster.folder.path() / "image";
  cluster.contents(index);
  cluster.kill(index);
  fs::copy(cluster.data(index), image, fs::copy_options::recursive);
  cluster.start(index);
  cluster.send_view();
  cluster.contents(index);
  return image;
}

void roll_back(RealCluster& cluster, int index, const fs::path& image) {
  fs::remove_all(cluster.data(index));
  fs::rename(image, cluster.data(index));
}

Json call_etcd(const RealCluster& cluster, int index, std::string_view method,
               const Json& request = Json::object()) {
  const auto address = os::Address::parse(cluster.config.nodes[index].address);
  return Gateway(address, make_tls(cluster.config.etcd_authority, address))
      .call(method, request, 30s);
}

int raft_leader(const RealCluster& cluster) {
  for (int index = 0; index < 3; ++index) {
    const Json status = call_etcd(cluster, index, "maintenance/status");
    if (status.value("leader", "") == status.at("header").at("member_id").get<std::string>())
      return index;
  }
  return 0;
}

/// Cuts the power just after a write, and empties the one disk that knew it to be committed.
/// `others_lose_it`: the other two then are as before the write.
bool last_write_outlasts_a_power_cut(bool others_lose_it = false) {
  RealCluster cluster(3);
  const auto image = [&](int index) { return cluster.folder.path() / fmt::format("old{}", index); };
  if (others_lose_it) {
    cluster.put(0, "first", "1");
    for (int index = 0; index < 3; ++index) cluster.contents(index);
    for (int index = 0; index < 3; ++index) cluster.kill(index);
    for (int index = 0; index < 3; ++index)
      fs::copy(cluster.data(index), image(index), fs::copy_options::recursive);
    for (int index = 0; index < 3; ++index) cluster.start(index);
  }
  for (int index = 0; index < 3; ++index) cluster.contents(index);
  const int leader = raft_leader(cluster);
  cluster.put(leader, "last", "1");
  for (int step = 1; step <= 3; ++step) cluster.kill((leader + step) % 3);
  for (int index = 0; others_lose_it && index < 3; ++index) roll_back(cluster, index, image(index));
  fs::remove_all(cluster.data(leader));
  for (int index = 0; index < 3; ++index) cluster.start(index);
  return cluster.contents(leader).contains("last");
}

/// The same with no race. Of two keepers, n1 must sync a write before that is committed. It is left
/// with its log as of the answer, and no database, which etcd writes later. A write is tried again
/// if an election, or more than `most_entries` of the log, came with it. With `is_known`, the cut
/// comes only once n1 has noted the write in its `known` file.
bool last_write_is_in_a_log_as_committed(std::int64_t most_entries, bool is_known = false) {
  RealCluster cluster(2);
  for (const int index : {0, 1}) cluster.put(index, "first", "1");
  const fs::path image = cluster.folder.path() / "image";
  std::string key;
  int tries = 0;
  const auto write_and_copy = [&] {
    try {
      key = fmt::format("last-{}", ++tries);
      const fs::path member = Folder(cluster.data(1)).members().at(0).path;
      const Json before = call_etcd(cluster, 1, "maintenance/status");
      fs::remove_all(image);
      // The node runs on while its files are copied. No power cut leaves a `known` that is later
      // than the log, so that file is taken first.
      const fs::path known = Folder(cluster.data(1)).file("known");
      const fs::path known_before = cluster.folder.path() / "known";
      fs::copy_file(known, known_before, fs::copy_options::overwrite_existing);
      const Committed written = cluster.commit(0, {.puts = {{key}}});
      if (written.status != Status::done) return false;
      const auto has_noted_it = [&] {
        fs::copy_file(known, known_before, fs::copy_options::overwrite_existing);
        return read_copy(known_before).value().roster.position.as_number() >= written.revision;
      };
      if (is_known && !eventually(has_noted_it)) return false;
      fs::copy(cluster.data(1), image, fs::copy_options::recursive);
      fs::rename(known_before, image / known.lexically_relative(cluster.data(1)));
      // All that the image may have is committed before this write.
      if (cluster.commit(1, {.puts = {{"later"}}}).status != Status::done) return false;
      const Json after = call_etcd(cluster, 1, "maintenance/status");
      return fs::remove(image / member.lexically_relative(cluster.data(1)) / "member/snap/db") &&
             after.at("header").at("member_id") == before.at("header").at("member_id") &&
             after.at("raftTerm") == before.at("raftTerm") &&
             number_at(after, "raftIndex") - number_at(before, "raftIndex") <= most_entries + 1;
    } catch (const std::exception&) {
      return false;
    }
  };
  if (!eventually(write_and_copy)) fail("no write was undisturbed");
  for (const int index : {0, 1}) cluster.kill(index);
  roll_back(cluster, 1, image);
  fs::remove_all(cluster.data(0));
  for (const int index : {0, 1}) cluster.start(index);
  const Texts found = cluster.contents(0);
  EXPECT_TRUE(found.contains("first"));
  return found.contains(key);
}

TEST(Keeper, TransactionsAreConditionalAndWhole) {
  RealCluster cluster(1);
  const std::string binary("\0\xff=", 3);
  const std::int64_t first = cluster.put(0, "a/1", binary);
  const Transaction swap{{{"a/1", first}, {"b", 0}}, {{"a/2"}, {"b", Bytes::copy("x")}}, {"a/1"}};
  EXPECT_EQ(cluster.commit(0, {{{"a/1", 0}}, {{"c"}}}).status, Status::conflict);
  EXPECT_EQ(cluster.contents(0), (Texts{{"a/1", binary}}));

  const Committed second = cluster.commit(0, swap);
  EXPECT_GT(second.revision, first);
  EXPECT_EQ(cluster.commit(0, swap).status, Status::conflict);
  EXPECT_EQ(cluster.contents(0), (Texts{{"a/2", ""}, {"b", "x"}}));
  EXPECT_THAT(cluster.load(0, "a/").value(),
              testing::ElementsAre(testing::Field(&Record::revision, second.revision)));
  EXPECT_TRUE(comes_to_warn(cluster, 0, "only n0 keeps the records"));
}

TEST(Keeper, TheLargestTransactionOutlastsARestart) {
  RealCluster cluster(1);
  const std::int64_t before = cluster.put(0, "first", "1");
  Transaction large;
  for (int index = 0; index < 1000; ++index) {
    large.puts.push_back(
        {std::to_string(index), Bytes::adopt(std::string(8000, 'a' + index % 26))});
  }
  ASSERT_TRUE(eventually([&] { return cluster.commit(0, large).status == Status::done; }));
  const Texts all = cluster.contents(0);
  EXPECT_EQ(all.size(), 1001);

  cluster.kill(0);
  cluster.start(0);
  EXPECT_TRUE(cluster.contents(0) == all);
  EXPECT_EQ(cluster.commit(0, {{{"first", before}}, {{"x"}}}).status, Status::conflict);
  EXPECT_GT(cluster.load(0, "first").value().at(0).revision, before);
}

TEST(Keeper, LargeRecordsOutlastARestartAndLeaveNoPartsBehind) {
  RealCluster cluster(1);
  Texts expected;
  const auto put = [&](const std::string& key, std::size_t mebibytes, char letter) {
    cluster.put(0, key, expected[key] = std::string(mebibytes << 20, letter));
  };
  for (const char* key : {"a", "b", "c"}) put(key, 2, 'x');
  for (const char* key : {"kept", "shrunk", "erased"}) put(key, 7, 'y');
  put("shrunk", 4, 'z');
  EXPECT_EQ(cluster.commit(0, {.erases = {"erased"}}).status, Status::done);
  expected.erase("erased");
  cluster.kill(0);
  cluster.start(0);
  EXPECT_TRUE(cluster.contents(0) == expected);
}

TEST(Keeper, PagesMissNoRecordOfAnyFolder) {
  RealCluster cluster(1);
  Transaction all;
  Texts expected;
  for (const auto& [folder, count] : std::map<std::string, int>{
           {"a/", 16}, {"a/1/", 17}, {"a0", 1}, {"b/c/", 144}, {"b/d/", 145}, {"b0/", 40}}) {
    for (int i = 0; i < count; ++i) all.puts.push_back({folder + std::to_string(i)});
  }
  for (const Record& record : all.puts) expected[record.key];
  ASSERT_TRUE(eventually([&] { return cluster.commit(0, all).status == Status::done; }));
  EXPECT_EQ(cluster.contents(0), expected);
  EXPECT_EQ(cluster.load(0, "").value().size(), expected.size());
  EXPECT_EQ(cluster.load(0, "b/").value().size(), 144 + 145);
  EXPECT_EQ(cluster.load(0, "", "b/c/").value().size(), expected.size() - 144);
  EXPECT_EQ(cluster.load(0, "b/", "d/").value().size(), 144);
}

TEST(Keeper, EtcdRefusesTheCertificatesOfResearchers) {
  RealCluster cluster(1);
  cluster.put(0, "a", "1");
  const auto address = os::Address::parse(cluster.config.nodes[0].address);
  Tls tls = make_tls(cluster.config.etcd_authority, address);
  Gateway as_node(address, tls);
  tls.own = os::for_researcher(cluster.config, "ada").user.value();
  Gateway as_researcher(address, tls);
  EXPECT_TRUE(eventually([&] { return has_leader(as_node); }));
  EXPECT_FALSE(has_leader(as_researcher));
}

// The story of unguarded_test.cpp.
TEST(Keeper, AnOldDiskCannotOutvoteAWrite) {
  RealCluster cluster(3);
  const fs::path old = image_of(cluster, 1);
  cluster.kill(2);
  const std::int64_t revision = cluster.put(0, "precious", "1");
  cluster.kill(0);
  cluster.kill(1);
  roll_back(cluster, 1, old);
  cluster.start(1);
  cluster.start(2);
  EXPECT_TRUE(comes_to_warn(cluster, 1, "wait for n0"));
  EXPECT_FALSE(cluster.load(1, ""));
  EXPECT_FALSE(cluster.load(2, ""));

  cluster.start(0);
  EXPECT_EQ(cluster.contents(1), (Texts{{"precious", "1"}}));
  EXPECT_GT(cluster.put(1, "next", "2"), revision);
}

TEST(Keeper, APowerCutWithOneEmptiedDiskLosesNothing) {
  EXPECT_TRUE(last_write_outlasts_a_power_cut());
}

TEST(Keeper, NorIfTheOtherDiskHasOnlyWhatItHadSynced) {
  EXPECT_TRUE(last_write_is_in_a_log_as_committed(1000));
}

TEST(Keeper, NorIfThatDiskHadAlsoNotedTheWrite) {
  EXPECT_TRUE(last_write_is_in_a_log_as_committed(1000, true));
}

TEST(Keeper, WithoutTheSecondWriteItWould) {
  const PlantBug plant("answer-unconfirmed");
  EXPECT_FALSE(last_write_is_in_a_log_as_committed(1));
}

TEST(Keeper, ASaveHasItsReceiptWhenItIsConfirmed) {
  RealCluster cluster(2);
  for (const int index : {0, 1}) cluster.put(index, "first", "1");
  const std::int64_t saved = cluster.put(0, "last", "1");
  const auto address = os::Address::parse(cluster.config.nodes[1].address);
  Gateway gateway(address, make_tls(cluster.config.etcd_authority, address));
  const std::int64_t generation = saved >> Position::revision_bits;
  std::optional<Copy> copy;
  ASSERT_TRUE(eventually([&] {
    try {
      return (copy = Table(gateway, generation).dump()).has_value();
    } catch (const Failure&) {
      return false;
    }
  }));
  const Past& past = copy->roster.past;
  EXPECT_EQ((Position{generation, past.receipts.at(past.founder)}.as_number()), saved);
}

TEST(Keeper, AsWouldTwoOldDisksBesideTheEmptiedOne) {
  EXPECT_FALSE(last_write_outlasts_a_power_cut(true));
}

TEST(Keeper, ADiskThatIsEmptiedWhileItsNodeWaitsSeedsNothing) {
  RealCluster cluster(3);
  cluster.put(0, "a", "1");
  for (const int index : {0, 1, 2}) cluster.contents(index);
  for (const int index : {2, 1, 0}) cluster.kill(index);
  for (const int index : {0, 1}) cluster.start(index);
  for (const int index : {0, 1}) EXPECT_TRUE(comes_to_warn(cluster, index, "wait for n2."));
  const int source = cluster.health(0).warning.ends_with("n0") ? 0 : 1;
  fs::remove_all(cluster.data(source));
  cluster.start(2);
  EXPECT_EQ(cluster.contents(2), (Texts{{"a", "1"}}));
}

// With a keeper down, the others can't escape the alarm by founding a new generation.
TEST(Keeper, AnAlarmOverTheQuotaIsCleared) {
  RealCluster cluster(3);
  for (const int index : {0, 1, 2}) cluster.contents(index);
  const Json dead = call_etcd(cluster, 2, "maintenance/status").at("header").at("member_id");
  cluster.kill(2);
  cluster.put(0, "a", "1");
  call_etcd(cluster, 0, "maintenance/alarm",
            {{"action", "ACTIVATE"}, {"alarm", "NOSPACE"}, {"memberID", dead}});
  cluster.put(0, "b", "2");
  EXPECT_EQ(cluster.contents(1), (Texts{{"a", "1"}, {"b", "2"}}));
}

TEST(Keeper, TheMachinesOwnSettingsForEtcdDoNotApply) {
  const os::TemporaryFolder elsewhere;
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread runs at either call.
  ::setenv("ETCD_WAL_DIR", (elsewhere.path() / "wal").c_str(), 1);
  {
    RealCluster cluster(1);
    cluster.put(0, "a", "1");
    cluster.kill(0);
    cluster.start(0);
    EXPECT_EQ(cluster.contents(0), (Texts{{"a", "1"}}));
  }
  ::unsetenv("ETCD_WAL_DIR");
  // NOLINTEND(concurrency-mt-unsafe)
}

TEST(Keeper, EtcdsLeadGoesToALeaderThatIsFarAway) {
  RealCluster cluster(3);
  for (const int index : {0, 1, 2}) cluster.put(index, "a", "1");
  const int leader = raft_leader(cluster) == 1 ? 2 : 1;
  View view{.leader = cluster.config.nodes[leader].name};
  // Its answers come late, also while the test is busy asking etcd who leads.
  const std::jthread distance([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      cluster.ask<bool>(leader, [](Keeper&, auto done) {
        done(true);  // First, so that the next sleep is posted during this one.
        std::this_thread::sleep_for(150ms);
      });
    }
  });
  EXPECT_TRUE(eventually([&] {
    ++view.term;  // A hand-over may fail on busy cores.
    for (const int index : {0, 1, 2}) {
      cluster.ask<bool>(index, [&](Keeper& keeper, auto done) {
        keeper.set_view(view);
        done(true);
      });
    }
    return raft_leader(cluster) == leader;
  }));
  EXPECT_EQ(cluster.contents(leader), (Texts{{"a", "1"}}));
}

TEST(Keeper, ItClaimsTheRoomForANewMemberWhileItHasNone) {
  RealCluster cluster(2);
  const auto claimed = [&] {
    return cluster.ask<std::uint64_t>(
        0, [](Keeper& keeper, auto done) { done(keeper.bytes_to_leave_free()); });
  };
  for (const int index : {0, 1}) cluster.put(index, "a", "1");
  EXPECT_TRUE(eventually([&] { return claimed() > 0; }));
  const std::uint64_t beside_a_member = allowance_of(Folder(cluster.data(0))).unused;
  for (const int index : {0, 1}) cluster.kill(index);
  cluster.start(0);
  EXPECT_TRUE(comes_to_warn(cluster, 0, "wait for n1"));
  EXPECT_GT(claimed(), beside_a_member + 100'000'000);
}

TEST(Keeper, OneDiskThatTakesNoFileDoesNotStopARestart) {
  RealCluster cluster(3);
  for (const int index : {0, 1, 2}) cluster.put(index, "a", "1");
  for (const int index : {0, 1, 2}) cluster.kill(index);
  for (const char* name : {"address", "etcd-version", "copy", "entered", "known"}) {
    fs::create_directory(
        Folder(cluster.data(2)).file(fmt::format(".{}{}", name, os::unfinished_suffix)));
  }
  for (const int index : {0, 1, 2}) cluster.start(index);
  EXPECT_EQ(cluster.contents(0), (Texts{{"a", "1"}}));
}

TEST(Keeper, ALostKeeperIsReplacedAndNotWaitedFor) {
  RealCluster cluster(4);
  cluster.put(0, "a", "1");
  EXPECT_FALSE(cluster.load(3, ""));
  cluster.kill(0);
  cluster.send_view();
  EXPECT_EQ(cluster.contents(3), (Texts{{"a", "1"}}));
  EXPECT_THAT(cluster.health(3).keepers, testing::ElementsAre("n1", "n2", "n3"));

  for (const int index : {1, 2, 3}) cluster.kill(index);
  for (const int index : {1, 2, 3}) cluster.start(index);
  EXPECT_EQ(cluster.contents(1), (Texts{{"a", "1"}}));
}

TEST(Keeper, WithTwoBadDisksItServesNothingUntilTheLossIsAccepted) {
  RealCluster cluster(3);
  cluster.put(2, "a", "1");
  const std::int64_t revision = cluster.put(2, "b", "2");
  for (const int index : {0, 1}) cluster.kill(index);
  fs::remove_all(cluster.data(0));
  for (const auto& leftover : Folder(cluster.data(1)).members()) {
    os::write_file(leftover.path / "member/snap/db", std::string(1 << 16, 'x'));
  }
  for (const int index : {0, 1}) cluster.start(index);
  EXPECT_TRUE(comes_to_warn(cluster, 0, "the records of n0, n1 are gone or damaged"));
  EXPECT_FALSE(cluster.load(2, ""));

  EXPECT_THAT([&] { accept_loss(cluster.data(0)); }, ThrowsMessage<Failure>(HasSubstr("n2 has")));
  accept_loss(cluster.data(2));
  cluster.send_view();
  for (const int index : {0, 1}) EXPECT_EQ(cluster.contents(index).at("a"), "1");
  EXPECT_GT(cluster.put(0, "c", "3"), revision);
}

TEST(Keeper, ABackupIsRestoredWholeOrRefused) {
  RealCluster cluster(3);
  cluster.put(0, "a", "1");
  const fs::path file = cluster.folder.path() / "backup";
  EXPECT_EQ(back_up(cluster.config, cluster.data(0), file), 1);
  const std::int64_t revision = cluster.put(1, "b", "2");

  const fs::path damaged = cluster.folder.path() / "damaged";
  os::write_file(damaged, std::string(os::read_file(file).view()).replace(30, 2, "??"));
  EXPECT_THAT([&] { restore(cluster.data(1), damaged); },
              ThrowsMessage<Failure>(HasSubstr("checksum")));

  restore(cluster.data(1), file);
  cluster.send_view();
  const auto restored = testing::ElementsAre(
      testing::Pair("a", "1"), testing::Pair(testing::StartsWith(setback_prefix),
                                             std::string(control::setback_over({}).view())));
  for (const int index : {1, 0, 2}) {
    EXPECT_TRUE(eventually([&] { return testing::Value(cluster.contents(index), restored); }));
  }
  EXPECT_GT(cluster.put(2, "c", "3"), revision);
}

TEST(Keeper, APageAfterSmallRecordsEndsShortOfManyLargeOnes) {
  Pager pager("r/");
  pager.expect({{"r/5", 1 << 20}, {"r/6", 1 << 20}, {"r/7", 7 << 20}, {"r/8", 7 << 20}});
  pager.go_past("r/1", 100);
  EXPECT_EQ(pager.request().to, "r/7");
  pager.go_on();
  EXPECT_EQ(pager.request().from, "r/7");
  EXPECT_EQ(pager.request().to, "r/8");
  pager.go_on();
  pager.go_on();
  EXPECT_TRUE(pager.done());
}

TEST(Keeper, PagesMissNoLargeRecordAmongSmallOnes) {
  RealCluster cluster(1);
  Texts expected;
  for (int index = 100; index < 140; ++index) {
    const std::string key = fmt::format("r/{}", index);
    const std::size_t bytes = index > 120 && index % 4 == 0 ? 4 << 20 : 1;
    cluster.put(0, key, expected[key] = std::string(bytes, 'x'));
  }
  cluster.kill(0);
  cluster.start(0);
  EXPECT_TRUE(cluster.contents(0) == expected);
}

}  // namespace
}  // namespace adhex::etcd::test
