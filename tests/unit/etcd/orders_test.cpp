// A command and its order, with the test in the node's place.
#include "etcd/orders.hpp"

#include <gmock/gmock.h>

#include "real_cluster.hpp"

namespace adhex::etcd::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class Orders : public testing::Test {
 protected:
  Orders() {
    os::write_file(folder.file("address"), "");
    write_copy(backup, {.records = {{"a", {}}}});
    command = std::async(std::launch::async, [this] { restore(data.path(), backup); });
    eventually([&] { return (taken = TakenOrder::take(folder)) != nullptr; });
  }

  const os::TemporaryFolder data;
  const Folder folder{data.path()};
  const std::filesystem::path backup = data.path() / "backup";
  std::future<void> command;
  std::shared_ptr<TakenOrder> taken;
};

TEST_F(Orders, ACommandDoesNotOutwaitItsNode) {
  taken.reset();
  EXPECT_THAT([&] { command.get(); }, ThrowsMessage<Failure>(HasSubstr("and then ended")));
}

TEST_F(Orders, OnlyTheOrdersOwnBackupIsRead) {
  EXPECT_EQ(taken->read_backup()->records.size(), 1U);
  write_copy(folder.file("backup"), {});
  EXPECT_THAT([&] { taken->read_backup(); }, ThrowsMessage<Failure>(HasSubstr("replaced")));
  EXPECT_TRUE(taken->order().is_wanted());
  taken->answer(FailureKind::other, "");
  command.get();
  EXPECT_FALSE(taken->order().is_wanted());
}

}  // namespace
}  // namespace adhex::etcd::test
