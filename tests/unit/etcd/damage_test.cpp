// Damage to a running keeper's disk is found and mended, on real etcd.
#include <gmock/gmock.h>

#include <fstream>

#include "etcd/folder.hpp"
#include "etcd/log_check.hpp"
#include "real_cluster.hpp"

namespace adhex::etcd::test {
namespace {

namespace fs = std::filesystem;
using Texts = std::map<std::string, std::string>;

fs::path member_of(const RealCluster& cluster, int index) {
  return Folder(cluster.data(index)).members().at(0).path;
}

fs::path last_log_in(const fs::path& member) {
  fs::path last;
  for (const fs::directory_entry& file : fs::directory_iterator(member / "member/wal")) {
    if (file.path().extension() == ".wal") last = std::max(last, file.path());
  }
  return last;
}

void flip_a_bit(const fs::path& path, std::streamoff at) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(at).get();
  file.seekp(at).put(static_cast<char>(byte ^ 1));
}

/// Returns once those members have been replaced.
void damage_logs(RealCluster& cluster, const std::vector<int>& indices) {
  std::vector<fs::path> members;
  for (const int index : indices) {
    cluster.contents(index);
    flip_a_bit(last_log_in(members.emplace_back(member_of(cluster, index))), 200);
  }
  cluster.send_view();
  for (const fs::path& member : members)
    ASSERT_TRUE(eventually([&] { return !fs::exists(member); }));
}

// A file after the first carries on the checksum of the one before.
TEST(Damage, ASoundLogOfSeveralFilesPassesAndOneFlippedBitDoesNot) {
  RealCluster cluster(1);
  cluster.contents(0);
  const fs::path member = member_of(cluster, 0);
  for (const fs::path first = last_log_in(member); last_log_in(member) == first;) {
    cluster.put(0, "a", std::string(7 << 20, 'x'));
  }
  cluster.put(0, "a", std::string(1000, 'y'));
  cluster.kill(0);
  EXPECT_EQ(find_damage_in_log(member), std::nullopt);
  flip_a_bit(last_log_in(member), 500);
  EXPECT_THAT(find_damage_in_log(member), testing::Optional(testing::HasSubstr("is damaged")));
}

TEST(Damage, TwoDamagedLogsAreReplacedInTurnAndThenMakeUpForTheThirdDisk) {
  RealCluster cluster(3);
  cluster.put(0, "a", "1");
  damage_logs(cluster, {1, 2});
  for (const int index : {0, 1, 2}) cluster.contents(index);
  for (const int index : {0, 1, 2}) cluster.kill(index);
  fs::remove_all(cluster.data(0));
  for (const int index : {0, 1, 2}) cluster.start(index);
  EXPECT_EQ(cluster.contents(0), (Texts{{"a", "1"}}));
}

TEST(Damage, ALoneKeeperMendsItsLogAndItsCopy) {
  RealCluster cluster(1);
  cluster.put(0, "a", "1");
  damage_logs(cluster, {0});
  cluster.put(0, "b", "2");
  const Folder folder(cluster.data(0));
  for (const char* name : {"copy", "entered", "known"}) flip_a_bit(folder.file(name), 25);
  EXPECT_TRUE(eventually([&] { return !folder.read().damaged; }));
  cluster.kill(0);
  cluster.start(0);
  EXPECT_EQ(cluster.contents(0), (Texts{{"a", "1"}, {"b", "2"}}));
}

/// As with a damaged inode, even asking whether it is there fails.
void make_unreachable(const fs::path& path) {
  fs::remove_all(path);
  fs::create_symlink(path, path);
}

TEST(Damage, OneFileThatCannotBeReachedHoldsUpNoRestart) {
  RealCluster cluster(3);
  cluster.put(0, "a", "1");
  const Folder folder(cluster.data(1));
  for (const std::string name : {"known", "copy", "member", "identity"}) {
    for (const int index : {0, 1, 2}) cluster.contents(index);
    for (const int index : {0, 1, 2}) cluster.kill(index);
    make_unreachable(name == "member" ? member_of(cluster, 1) : folder.file(name));
    for (const int index : {0, 1, 2}) cluster.start(index);
    EXPECT_EQ(cluster.contents(0), (Texts{{"a", "1"}})) << name;
  }
  for (const int index : {0, 1, 2}) cluster.kill(index);
  make_unreachable(folder.file("etcd.log"));
  for (const int index : {0, 1, 2}) cluster.start(index);
  EXPECT_EQ(cluster.contents(0), (Texts{{"a", "1"}}));
}

TEST(Damage, NorDoesTheWholeFolderOfTheRecords) {
  RealCluster cluster(3);
  cluster.put(0, "a", "1");
  for (const int index : {0, 1, 2}) cluster.contents(index);
  for (const int index : {0, 1, 2}) cluster.kill(index);
  make_unreachable(cluster.data(1) / "records");
  for (const int index : {0, 1, 2}) cluster.start(index);
  EXPECT_EQ(cluster.contents(0), (Texts{{"a", "1"}}));
}

/// Stops a lone keeper with all its writes in its database, and flips a bit wherever that has
/// `text`.
bool is_noticed(const std::string& text, std::size_t offset) {
  RealCluster cluster(1);
  for (const char* key : {"kept", "erased"}) cluster.put(0, key, "1");
  EXPECT_TRUE(eventually(
      [&] { return cluster.commit(0, {.erases = {"erased"}}).status == Committed::Status::done; }));
  cluster.put(0, "last", "1");
  const fs::path database = member_of(cluster, 0) / "member/snap/db";
  EXPECT_TRUE(eventually(
      [&] { return os::read_file(database).view().find("record/last") != std::string::npos; }));
  cluster.put(0, "later", "1");
  EXPECT_TRUE(eventually(
      [&] { return os::read_file(database).view().find("record/later") != std::string::npos; }));
  cluster.kill(0);
  const std::string bytes(os::read_file(database).view());
  EXPECT_NE(bytes.find(text), std::string::npos);
  for (auto at = bytes.find(text); at != std::string::npos; at = bytes.find(text, at + 1)) {
    flip_a_bit(database, static_cast<std::streamoff>(at + offset));
  }
  cluster.start(0);
  const auto is_refused = [&] { return cluster.health(0).warning.starts_with("too much is lost"); };
  eventually([&] { return is_refused() || cluster.load(0, ""); });
  return is_refused();
}

// In the database, a key follows a newline and its length, and "t" marks an erasure.
TEST(Damage, AHiddenRecordIsNoticed) { EXPECT_TRUE(is_noticed("\n\x0brecord/kept", 2)); }
TEST(Damage, ALostErasureIsNoticed) { EXPECT_TRUE(is_noticed("t\n\x0drecord/erased", 3)); }
TEST(Damage, HiddenMarksAreNoticed) { EXPECT_TRUE(is_noticed("\n\x0croster-marks", 2)); }

}  // namespace
}  // namespace adhex::etcd::test
