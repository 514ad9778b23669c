#include "etcd/orders.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <random>

#include "base/codec.hpp"
#include "control/stored.hpp"
#include "os/files.hpp"
#include "os/own_folder.hpp"
#include "os/process.hpp"
#include "store/copy.hpp"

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
  std::uint64_t order = 0;
  ADHEX_FIELDS(kind, message, order)
};

/// Each locks a byte of its own in the order's file.
enum class Party : std::uint8_t { command, node };

struct flock byte_of(Party party, short type) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(party), .l_len = 1};
}

/// The lock ends with the descriptor, and so with its process.
Descriptor open_as(Party party, const fs::path& path) {
  Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock = byte_of(party, F_RDLCK);
  if (!file || ::fcntl(file.get(), F_OFD_SETLK, &lock) != 0)
    os::fail_with_errno("lock", path.native());
  return file;
}

bool is_present(Party other, const Descriptor& file) {
  struct flock lock = byte_of(other, F_WRLCK);
  return ::fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

/// The files of all orders have the same names.
Descriptor exclude_other_commands(const Folder& folder) {
  const fs::path path = folder.file("");
  Descriptor lock(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock && ::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno == EWOULDBLOCK) fail("another `adhex records` command is under way on this node");
  os::fail_with_errno("lock", path.native());
}

Hash checksum_of_copy(const Copy& copy) { return checksum(encode(copy).view()); }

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

std::optional<Answer> answer_to(const Override& order, const Folder& folder) {
  if (!fs::exists(folder.file("answer"))) return std::nullopt;
  const auto answer = decode<Answer>(os::read_file(folder.file("answer")));
  return answer.order == order.id ? std::optional(answer) : std::nullopt;
}

void give_order(const Folder& folder, Override order) {
  std::random_device random;
  order.id = std::uniform_int_distribution<std::uint64_t>(1)(random);
  order.given_at =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  fs::remove(folder.file("answer"));
  os::write_file(folder.file("draft"), encode(order).view());
  const Descriptor file = open_as(Party::command, folder.file("draft"));
  hand_over(folder.file("draft"), folder.file("order"));

  const auto is_in_hand = [&] { return is_present(Party::node, file); };
  const auto is_answered = [&] { return answer_to(order, folder).has_value(); };
  if (!os::wait_until([&] { return is_in_hand() || is_answered(); }, taking_limit) &&
      fs::remove(folder.file("order"))) {
    fail("the node did not take the order: it must be running, and have read its records");
  }
  if (!os::wait_until([&] { return !is_in_hand() || is_answered(); }, answer_limit)) {
    fail("the node took the order, but has not finished; see its log");
  }
  const std::optional<Answer> answer = answer_to(order, folder);
  if (!answer) {
    fail(
        "the node took the order, and then ended or could not answer. See its log and `adhex "
        "status`, and give the order again if it was not carried out");
  }
  if (!answer->message.empty()) throw Failure(answer->kind, answer->message);
}

/// Such files show that the backup is this cluster's own, and that restoring it can bring them
/// back.
bool holds_data_of(const ClusterLife& life, const fs::path& data) {
  const auto is_of_life = [&](const fs::directory_entry& file) {
    const auto name = store::FileName::parse(file.path().lexically_relative(data).native());
    return name && (name->life == life.id || (name->life == 0 && life.inherited));
  };
  std::error_code none_there;
  const fs::directory_iterator pieces(data / store::pieces_folder, none_there);
  return life.id != 0 && (Folder(data).has_set_aside(life) || std::any_of(pieces, {}, is_of_life));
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

/// Nothing unless the node serves them.
std::optional<Copy> served_records(const os::ClusterConfig& cluster, const Folder& folder) {
  const auto address = os::Address::parse(os::read_file(folder.file("address")).view());
  const Holding holding = folder.read();
  Gateway gateway(address, make_tls(cluster.etcd_authority, address));
  return has_leader(gateway) ? Table(gateway, holding.entered.position.generation).dump()
                             : std::nullopt;
}

/// Those that the node serves, or else its copy, unless something that it has not read may be
/// later.
std::optional<Copy> present_records(const os::ClusterConfig& cluster, const Folder& folder) {
  if (std::optional<Copy> served = served_records(cluster, folder)) return served;
  if (!folder.members().empty() || folder.read().damaged) return std::nullopt;
  return read_copy(folder.own_file("copy"));
}

bool has_had_a_job(const Copy& copy) {
  JobId last_id = 0;
  control::ForgottenRecord forgotten;
  for (const auto& [key, value] : copy.records) {
    if (key.starts_with(control::keys::job)) return true;
    if (key == control::keys::count) last_id = control::from_record<JobId>({key, value});
    if (key == control::keys::forgotten)
      forgotten = control::from_record<control::ForgottenRecord>({key, value});
  }
  return !forgotten.is_all_skipped(last_id);
}

Setback order_restore(const Folder& folder, Copy copy, bool assume_ours, bool holds_life) {
  const Descriptor lock = exclude_other_commands(folder);
  write_copy(folder.file("draft"), copy);
  hand_over(folder.file("draft"), folder.file("backup"));
  give_order(folder, {.seed = Seed::backup,
                      .backup = copy.roster,
                      .cluster = copy.cluster,
                      .assume_ours = assume_ours,
                      .sum = checksum_of_copy(copy),
                      .holds_life = holds_life});
  Setback setback = setback_in(folder);
  setback.after = std::move(copy);
  return setback;
}

}  // namespace

std::size_t back_up(const os::ClusterConfig& cluster, const fs::path& data, const fs::path& file) {
  std::optional<Copy> copy = served_records(cluster, folder_of_node(data));
  if (!copy) fail("this node serves no records now; `adhex status` names the keepers");
  copy->cluster = cluster.id;
  write_copy(file, *copy);
  return copy->records.size();
}

Setback restore(const fs::path& data, const fs::path& backup, bool assume_ours) {
  const Folder folder = folder_of_node(data);
  auto copy = read_copy(backup);
  if (!copy) bad_input("there is no backup at {}", backup.native());
  const bool holds_life = holds_data_of(copy->roster.cluster_life, data);
  return order_restore(folder, std::move(*copy), assume_ours, holds_life);
}

Setback restore(const os::ClusterConfig& cluster, const fs::path& data, Copy archived) {
  const Folder folder = folder_of_node(data);
  const bool is_ours = archived.roster.belongs_to(folder.read_line().known.cluster_life);
  const std::optional<Copy> present = is_ours ? std::nullopt : present_records(cluster, folder);
  const bool is_unused = present && !has_had_a_job(*present);
  archived.cluster = cluster.id;
  archived.roster.past.has_unsaved = true;  // So they never give way to records without a job.
  return order_restore(folder, std::move(archived), is_unused, is_unused);
}

Setback accept_loss(const fs::path& data) {
  const Folder folder = folder_of_node(data);
  const Descriptor lock = exclude_other_commands(folder);
  give_order(folder, {});
  Setback setback = setback_in(folder);
  setback.after = setback.before;
  return setback;
}

std::shared_ptr<TakenOrder> TakenOrder::take(const Folder& folder) {
  if (std::error_code error; !fs::exists(folder.file("order"), error)) return nullptr;
  os::exit_if_folder_is_lost();
  fs::rename(folder.file("order"), folder.file("order-taken"));
  return std::make_shared<TakenOrder>(folder, folder.file("order-taken"));
}

TakenOrder::TakenOrder(Folder folder, const fs::path& file)
    : folder_(std::move(folder)),
      file_(std::make_shared<Descriptor>(open_as(Party::node, file))),
      order_(decode<Override>(os::read_file(file))) {
  order_.is_wanted = [held = std::weak_ptr(file_)] {
    const auto file = held.lock();
    return file && is_present(Party::command, *file);
  };
}

std::shared_ptr<const Copy> TakenOrder::read_backup() const {
  if (order_.seed != Seed::backup) return nullptr;
  std::optional<Copy> copy = read_copy(folder_.file("backup"));
  if (!copy || checksum_of_copy(*copy) != order_.sum)
    fail("the backup was replaced before the node read it");
  return std::make_shared<Copy>(std::move(*copy));
}

/// An answer that nobody waits for could replace the next command's.
void TakenOrder::answer(FailureKind kind, const std::string& message) const {
  if (!order_.is_wanted()) return;
  os::write_file(folder_.file("answer"), encode(Answer{kind, message, order_.id}).view());
}

}  // namespace adhex::etcd
