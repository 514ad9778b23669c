#include "app/node_identity.hpp"

#include <spdlog/spdlog.h>
#include <asio/ip/host_name.hpp>

#include <algorithm>
#include <fstream>
#include <random>
#include <set>
#include <thread>

#include "client/discovery.hpp"
#include "client/lasting_cluster.hpp"
#include "client/link.hpp"
#include "etcd/folder.hpp"
#include "os/caller.hpp"
#include "os/files.hpp"
#include "os/socket.hpp"

namespace adhex::app {
namespace {

constexpr int data_format = 1;

/// It decides between the other two, for a node that is given no name.
constexpr const char* third_identity = "identity-third";

std::string identity_of(const os::ClusterConfig& cluster, const NodeName& name) {
  return fmt::format("node {} of cluster {}, in data format {}\n", name, cluster.id, data_format);
}

NodeName name_in_file(const std::filesystem::path& file) {
  std::string word;
  NodeName name;
  return std::ifstream(file) >> word >> name && word == "node" ? name : "";
}

/// Empty for a new folder.
NodeName name_in_folder(const std::filesystem::path& data) {
  std::set<NodeName> names{name_in_file(data / "identity"), name_in_file(data / "identity-again")};
  names.erase("");
  if (names.size() > 1) {
    if (NodeName third = name_in_file(data / third_identity); names.contains(third)) return third;
    bad_input("{} is damaged, and names both {:.63} and {:.63}; give --name", data.string(),
              *names.begin(), *names.rbegin());
  }
  return names.empty() ? "" : *names.begin();
}

/// A loopback address is every machine's, so it says nothing. But a machine may find one under its
/// own name.
bool is_this_machine(const os::Address& listed) {
  try {
    const std::string number = listed.is_loopback() ? "" : os::resolve(listed.host);
    return !number.empty() &&
           (os::Address{number}.is_loopback() || os::source_towards(number) == number);
  } catch (const os::Unreachable&) {
    return false;
  }
}

/// Empty unless exactly one is listed for this address, or without one for this machine.
NodeName listed_name(const os::ClusterConfig& cluster, const std::string& address) {
  std::vector<os::ListedNode> nodes = cluster.nodes;
  std::erase_if(nodes, [&](const os::ListedNode& node) {
    return address.empty() ? !is_this_machine(os::Address::parse(node.address))
                           : node.address != address;
  });
  return nodes.size() == 1 ? nodes.front().name : "";
}

/// Clones of one image may share their host name, and later machines may get it again.
NodeName new_name() {
  const std::string host = asio::ip::host_name();
  const auto end = std::ranges::find_if(
      host, [](unsigned char letter) { return std::isalnum(letter) == 0 && letter != '-'; });
  const std::string start(host.begin(), end);
  return fmt::format("{:.50}-{:08x}", start.empty() || start.front() == '-' ? "node" : start,
                     std::random_device()());
}

std::string own_number(const os::ClusterConfig& cluster) {
  std::vector<std::string> others = client::Discovery(cluster).look(std::chrono::seconds(5));
  for (const os::ListedNode& node : cluster.nodes) others.push_back(node.address);
  std::string failure;
  for (const std::string& text : others) {
    try {
      const os::Address other = os::Address::parse(text);
      const os::Address own{os::source_towards(os::resolve(other.host))};
      if (other.is_loopback() || !own.is_loopback()) return own.host;
    } catch (const os::Unreachable& error) {
      failure = error.what();
    }
  }
  bad_input("this machine has no route to another node, so give its --address. {}", failure);
}

/// A later machine may get a listed node's address. But a new cluster would wait for that node.
void check_stranger(const os::ClusterConfig& cluster, const os::HostSettings& settings) {
  const NodeName listed = listed_name(cluster, settings.address);
  if (cluster.find(settings.name) != nullptr || listed.empty() ||
      std::filesystem::exists(settings.data / "identity"))
    return;
  try {
    client::Link(cluster, {.timeout = client::brief_timeout}).call(jobs::GetView{});
  } catch (const Failure& failure) {
    bad_input(
        "{} is the address of the node {}, so give --name {} or none. Another node may "
        "take that address only in a running cluster: {}",
        settings.address, listed, listed, failure.what());
  }
}

/// Where a node of this name answers, among `addresses`.
std::optional<std::string> find_namesake(const os::ClusterConfig& cluster, const NodeName& name,
                                         std::vector<std::string> addresses) {
  while (!addresses.empty()) {
    const os::Caller::Reached reached =
        os::Caller(cluster).reach(addresses, std::chrono::seconds(2), true);
    if (!reached.address || reached.name == name) return reached.address;
    std::erase(addresses, *reached.address);
  }
  return std::nullopt;
}

bool are_one_address(const os::Address& one, const os::Address& other) {
  try {
    return one.port == other.port &&
           (one.host == other.host ||
            std::ranges::count(os::resolve_all(other.host), os::resolve(one.host)) > 0);
  } catch (const os::Unreachable&) {
    return false;
  }
}

/// Only a leader can say so. A silent namesake may have stopped with its whole cluster.
bool is_known_to_be_free(const os::ClusterConfig& cluster, const NodeName& name) {
  try {
    const View view =
        client::Link(cluster, {.timeout = client::brief_timeout}).call(jobs::GetView{});
    return std::ranges::none_of(view.members, [&](const Member& member) {
      return member.name == name &&
             (member.state == Member::State::up || member.state == Member::State::draining);
    });
  } catch (const Failure&) {
    return false;
  }
}

/// The listed keepers would start a second cluster, if all came back to their addresses with empty
/// folders. So none of them takes a name that has moved to another machine.
void avoid_namesake(const os::ClusterConfig& cluster, os::HostSettings& settings, bool is_given) {
  const os::ListedNode* listed = cluster.find(settings.name);
  std::error_code damage;
  if (listed == nullptr || std::ranges::count(cluster.keepers, settings.name) == 0 ||
      std::filesystem::exists(settings.data / "records", damage))
    return;
  if (!settings.address.empty() &&
      !are_one_address(os::Address::parse(settings.address), os::Address::parse(listed->address)))
    return;
  const std::filesystem::path note = settings.data / "namesake";  // It outlasts a power cut.
  if (!std::filesystem::exists(note, damage)) {
    std::vector<std::string> others = client::Discovery(cluster).look(std::chrono::seconds(5));
    for (const os::ListedNode& node : cluster.nodes) std::erase(others, node.address);
    const std::optional<std::string> address = find_namesake(cluster, settings.name, others);
    if (!address) return;
    os::make_folders(settings.data);
    os::write_file(note, *address);
  }
  if (!is_given) {
    settings.name = new_name();
    return;
  }
  fmt::print(stderr,
             "{} has moved to {:.200}, so this node waits until the cluster serves without that "
             "one. If it is gone for good, remove {} and start this node again\n",
             settings.name, os::read_file(note).view(), note.string());
  while (!is_known_to_be_free(cluster, settings.name))
    std::this_thread::sleep_for(std::chrono::seconds(1));
}

void choose_address(const os::ClusterConfig& cluster, os::HostSettings& settings) {
  if (const os::ListedNode* listed = cluster.find(settings.name)) {
    settings.address = listed->address;
    return;
  }
  const std::string& usual = cluster.dns.empty() ? cluster.nodes.front().address : cluster.dns;
  os::Address own{own_number(cluster), os::Address::parse(usual).port};
  if (own.is_loopback()) {
    settings.listener = client::listen_on_free_ports(cluster.nodes);
    own = {client::loopback, os::port_of(settings.listener)};
  }
  settings.address = own.text();
}

}  // namespace

void identify_node(const os::ClusterConfig& cluster, os::HostSettings& settings) {
  if (!settings.address.empty()) settings.address = os::Address::parse(settings.address).text();
  if (settings.name.empty()) settings.name = name_in_folder(settings.data);
  const bool is_given = !settings.name.empty();
  if (!is_given) settings.name = listed_name(cluster, settings.address);
  avoid_namesake(cluster, settings, is_given);
  if (settings.name.empty()) settings.name = new_name();
  os::check_name("node", settings.name);
  if (settings.address.empty()) choose_address(cluster, settings);
  // A node that names itself at a listed address has found that the listed node lives elsewhere.
  if (is_given) check_stranger(cluster, settings);
}

/// Another node's pieces and records would be taken for this one's, and then removed as garbage.
/// But a keeper that stays away can stop a cluster, and one flipped bit can spell another node's
/// name. So the folder says twice whose it is, and one sound copy mends the other.
bool claim_data_folder(const os::ClusterConfig& cluster, const NodeName& name,
                       const std::filesystem::path& data, bool is_given) {
  const std::string ours = identity_of(cluster, name);
  const etcd::Folder folder(data);
  std::optional<std::string> failure;
  const auto read = [&](const char* file) -> std::string {
    try {
      if (std::filesystem::exists(data / file))
        return std::string(os::read_file(data / file).view());
    } catch (const std::exception& error) {
      failure = error.what();
    }
    return "";
  };
  const auto is_blank = [&](const std::string& text) {
    return ours.starts_with(text.substr(0, text.find_last_not_of('\0') + 1));
  };
  const std::string first = read("identity");
  const std::string second = read("identity-again");
  if (first != ours && second != ours && !(is_blank(first) && is_blank(second))) {
    const auto line = [](const std::string& text) { return text.substr(0, text.find('\n')); };
    bad_input("{} belongs to {:.200}; this is {}", data.string(),
              line(is_blank(first) ? second : first), line(ours));
  }
  if (first != ours && second != ours) {
    if (failure) fail("cannot tell whose folder {} is: {}", data.string(), *failure);
    if (!is_given) folder.note_guessed_name();
    os::write_file(data / "identity", ours);
    os::write_file(data / "identity-again", ours);
  }
  for (const char* copy : {"identity", "identity-again", third_identity}) {
    if (read(copy) == ours) continue;
    const std::filesystem::path file = data / copy;
    try {
      os::write_file(file, ours);
      if (file.filename() == "identity")
        spdlog::warn("{} was damaged, and is written again", file.string());
    } catch (const std::exception& error) {
      spdlog::warn("{} is damaged, and can't be written again: {}", file.string(), error.what());
    }
  }
  if (is_given) folder.confirm_name();
  return is_given || !folder.has_guessed_name();
}

/// A crash leaves one name or the other, since the copies go first.
void rename_data_folder(const os::ClusterConfig& cluster, const NodeName& name,
                        const std::filesystem::path& data) {
  for (const char* copy : {third_identity, "identity-again"}) std::filesystem::remove(data / copy);
  os::write_file(data / "identity", identity_of(cluster, name));
}

}  // namespace adhex::app
