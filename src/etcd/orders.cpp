#include "etcd/orders.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include "base/codec.hpp"
#include "os/files.hpp"
#include "os/process.hpp"

namespace adhex::etcd {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration taking_limit = 10s;
constexpr Duration answer_limit = 15min;

/// Why an order failed, or no message if it did not.
struct Answer {
  FailureKind kind = FailureKind::other;
  std::string message;
  ADHEX_FIELDS(kind, message)
};

Folder folder_of_node(const fs::path& data) {
  const Folder folder(data);
  if (!fs::exists(folder.file("address"))) {
    bad_input("{} is not the data folder of a lasting cluster's node", data.native());
  }
  return folder;
}

/// Gives `draft` the name `file`, and the owner of its folder, so that the node can read it even if
/// the operator is root and the node is not.
void hand_over(const fs::path& draft, const fs::path& file) {
  struct stat folder {};
  if (::stat(file.parent_path().c_str(), &folder) != 0 ||
      (folder.st_uid != ::geteuid() &&
       ::lchown(draft.c_str(), folder.st_uid, folder.st_gid) != 0)) {
    os::fail_with_errno("give the node", file.native());
  }
  fs::rename(draft, file);
}

void give_order(const Folder& folder, const Override& order) {
  const fs::path answer = folder.file("answer");
  const fs::path file = folder.file("order");
  fs::remove(answer);
  os::write_file(folder.file("draft"), encode(order).view());
  hand_over(folder.file("draft"), file);
  if (!os::wait_until([&] { return !fs::exists(file); }, taking_limit) && fs::remove(file)) {
    fail("the node did not take the order: it must be running, and have read its records");
  }
  if (!os::wait_until([&] { return fs::exists(answer); }, answer_limit)) {
    fail("the node took the order, but has not finished; see its log");
  }
  const auto [kind, message] = decode<Answer>(os::read_file(answer));
  if (!message.empty()) throw Failure(kind, message);
}

/// The node's copy stays as it was until its new member has ended.
Setback setback_in(const Folder& folder) {
  const Holding holding = folder.read();
  Setback setback;
  if (holding.copy) {
    setback.set_aside = folder.aside(*holding.copy);
    setback.before = read_copy(setback.set_aside).value_or(Copy{});
  }
  for (const Folder::Leftover& leftover : folder.members()) {
    if (leftover.is_set_back_by(holding.entered)) setback.unread.push_back(leftover.path);
  }
  return setback;
}

}  // namespace

std::size_t back_up(const os::ClusterConfig& cluster, const fs::path& data, const fs::path& file) {
  const Folder folder = folder_of_node(data);
  const auto address = os::Address::parse(os::read_file(folder.file("address")).view());
  const Holding holding = folder.read();
  Gateway gateway(address, make_tls(cluster.etcd_authority, address));
  auto copy = has_leader(gateway) ? Table(gateway, holding.entered.position.generation).dump()
                                  : std::nullopt;
  if (!copy) fail("this node serves no records now; `adhex status` names the keepers");
  copy->cluster = cluster.id;
  write_copy(file, *copy);
  return copy->records.size();
}

Setback restore(const fs::path& data, const fs::path& backup, bool assume_ours) {
  const Folder folder = folder_of_node(data);
  auto copy = read_copy(backup);
  if (!copy) bad_input("there is no backup at {}", backup.native());
  write_copy(folder.file("draft"), *copy);
  hand_over(folder.file("draft"), folder.file("backup"));
  give_order(folder, {Seed::backup, copy->roster, copy->cluster, assume_ours});
  Setback setback = setback_in(folder);
  setback.after = std::move(*copy);
  return setback;
}

Setback accept_loss(const fs::path& data) {
  const Folder folder = folder_of_node(data);
  give_order(folder, {});
  Setback setback = setback_in(folder);
  setback.after = setback.before;
  return setback;
}

std::optional<Override> take_order(const Folder& folder) {
  const fs::path file = folder.file("order");
  if (!fs::exists(file)) return std::nullopt;
  const fs::path taken = folder.file("order-taken");
  fs::rename(file, taken);
  return decode<Override>(os::read_file(taken));
}

Bytes encode_answer(const std::optional<Failure>& failure) {
  return encode(failure ? Answer{failure->kind(), failure->what()} : Answer{});
}

void answer_order(const Folder& folder, const Bytes& answer) {
  os::write_file(folder.file("answer"), answer.view());
}

}  // namespace adhex::etcd
