#include "os/config.hpp"

#include <algorithm>
#include <random>
#include <set>

#include "protocol/limits.hpp"

namespace adhex::os {
namespace {

constexpr std::size_t longest_name = 63;

/// The first node of each machine, as far as the addresses tell.
std::vector<NodeName> one_for_each_machine(const std::vector<ListedNode>& nodes, bool rehearsal) {
  std::set<std::string> hosts;
  std::vector<NodeName> chosen;
  for (const ListedNode& node : nodes) {
    const Address address = Address::parse(node.address);
    const bool new_host = hosts.insert(address.is_loopback() ? "localhost" : address.host).second;
    if (rehearsal || new_host) chosen.push_back(node.name);
  }
  return chosen;
}

void check_user_name(const std::string& name) {
  check_name("user", name);
  if (name == operator_name || name == "shared") bad_input("the name '{}' is reserved", name);
}

ClusterConfig for_client(ClusterConfig cluster, const Holder& holder) {
  cluster.user = issue(cluster.authority, holder);
  cluster.authority.key.clear();
  cluster.etcd_authority = {};
  cluster.revoked_users.clear();
  cluster.archive_mark.clear();
  return cluster;
}

}  // namespace

std::size_t keepers_for(std::size_t machines) {
  constexpr std::size_t large_cluster = 16;
  if (machines < 3) return std::max<std::size_t>(machines, 1);
  return machines < large_cluster ? 3 : 5;
}

const ListedNode* ClusterConfig::find(std::string_view name) const {
  const auto found =
      std::find_if(nodes.begin(), nodes.end(), [&](const auto& node) { return node.name == name; });
  return found == nodes.end() ? nullptr : &*found;
}

void check_name(std::string_view what, std::string_view name) {
  const auto is_plain = [](char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9');
  };
  const auto is_allowed = [&](char c) { return is_plain(c) || c == '.' || c == '_' || c == '-'; };
  if (name.empty() || name.size() > longest_name || !is_plain(name.front()) ||
      !std::all_of(name.begin(), name.end(), is_allowed)) {
    bad_input(
        "'{:.80}' can't be a {}'s name: use up to {} letters, digits, '.', '_' and '-', starting "
        "with a letter or a digit",
        name, what, longest_name);
  }
}

void check_nodes(const std::vector<ListedNode>& nodes) {
  if (nodes.empty() || nodes.size() > limits::nodes) {
    bad_input("a cluster lists from 1 to {} nodes, not {}", limits::nodes, nodes.size());
  }
  std::set<NodeName> names;
  std::set<std::string> addresses;
  for (const ListedNode& node : nodes) {
    check_name("node", node.name);
    const std::string address = Address::parse(node.address).text();
    if (!addresses.insert(address).second) bad_input("two nodes have the address {}", address);
    if (!names.insert(node.name).second) bad_input("two nodes are named '{}'", node.name);
  }
}

ClusterConfig make_cluster(std::vector<ListedNode> nodes, bool rehearsal) {
  check_nodes(nodes);
  std::random_device random;
  ClusterConfig cluster;
  cluster.id = fmt::format("{:08x}{:08x}", random(), random());
  cluster.rehearsal = rehearsal;
  cluster.keepers = one_for_each_machine(nodes, rehearsal);
  cluster.single_machine = cluster.keepers.size() == 1;
  cluster.keepers.resize(keepers_for(cluster.keepers.size()));
  cluster.nodes = std::move(nodes);
  cluster.authority = make_authority("adhex " + cluster.id);
  cluster.etcd_authority = make_authority("adhex etcd " + cluster.id);
  return cluster;
}

ClusterConfig for_operator(const ClusterConfig& cluster) {
  return for_client(cluster, {Role::cluster_operator, std::string(operator_name)});
}

ClusterConfig for_researcher(const ClusterConfig& cluster, const std::string& name, Role role) {
  check_user_name(name);
  if (cluster.revokes(name)) bad_input("the user '{}' is revoked; choose another name", name);
  return for_client(cluster, {role, name});
}

ClusterConfig without_researcher(ClusterConfig cluster, const std::string& name) {
  if (name != operator_name) check_user_name(name);
  if (cluster.user)
    bad_input("this is a client's file; only the operator's cluster.toml can revoke a user");
  if (!cluster.revokes(name)) cluster.revoked_users.push_back(name);
  return cluster;
}

bool ClusterConfig::revokes(std::string_view name) const {
  return std::find(revoked_users.begin(), revoked_users.end(), name) != revoked_users.end();
}

}  // namespace adhex::os
