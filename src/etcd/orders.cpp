#include "etcd/orders.hpp"

#include "os/files.hpp"
#include "os/process.hpp"

namespace adhex::etcd {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration answer_limit = 10s;

Folder folder_of_node(const fs::path& data) {
  const Folder folder(data);
  if (!fs::exists(folder.file("address"))) {
    bad_input("{} is not the data folder of a lasting cluster's node", data.native());
  }
  return folder;
}

/// An order holds the generation of the backup to restore, or 0 to accept the loss.
void give_order(const Folder& folder, std::int64_t generation) {
  const fs::path answer = folder.file("answer");
  fs::remove(answer);
  os::write_file(folder.file("order"), std::to_string(generation));
  if (!os::wait_until([&] { return fs::exists(answer); }, answer_limit)) {
    fs::remove(folder.file("order"));
    fail("the node did not take the order: it must be running");
  }
  const Bytes refusal = os::read_file(answer);
  if (!refusal.empty()) fail("{}", refusal.view());
}

}  // namespace

std::size_t back_up(const os::ClusterConfig& cluster, const fs::path& data, const fs::path& file) {
  const Folder folder = folder_of_node(data);
  const auto address = os::Address::parse(os::read_file(folder.file("address")).view());
  const Holding holding = folder.read();
  Gateway gateway(address, make_tls(cluster.etcd_authority, address));
  const auto copy = has_leader(gateway) ? Table(gateway, holding.entered.position.generation).dump()
                                        : std::nullopt;
  if (!copy) fail("this node serves no records now; `adhex status` names the keepers");
  write_copy(file, *copy);
  return copy->records.size();
}

void restore(const fs::path& data, const fs::path& backup) {
  const Folder folder = folder_of_node(data);
  const auto copy = read_copy(backup);
  if (!copy) bad_input("there is no backup at {}", backup.native());
  write_copy(folder.file("backup"), *copy);
  give_order(folder, copy->roster.position.generation);
}

void accept_loss(const fs::path& data) { give_order(folder_of_node(data), 0); }

std::optional<Override> take_order(const Folder& folder) {
  const fs::path file = folder.file("order");
  if (!fs::exists(file)) return std::nullopt;
  const std::string text(os::read_file(file).view());
  fs::remove(file);
  const std::int64_t generation = std::stoll(text);
  return Override{generation > 0 ? Seed::backup : Seed::doubtful_copy, generation};
}

void answer_order(const Folder& folder, const std::optional<std::string>& refusal) {
  os::write_file(folder.file("answer"), refusal.value_or(""));
}

}  // namespace adhex::etcd
