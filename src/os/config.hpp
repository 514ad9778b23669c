// cluster.toml: all that a node or a client needs to reach a cluster, in one file that is the same
// on every machine. A researcher's file has the same form, without the authorities' keys.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "os/address.hpp"
#include "os/credentials.hpp"
#include "protocol/host.hpp"

namespace adhex::os {

inline constexpr int cluster_format = 1;

/// The user that a client with the authority's key calls as.
inline constexpr std::string_view operator_name = "operator";

struct ListedNode {
  NodeName name;
  std::string address;  ///< "host:port"
  bool operator==(const ListedNode&) const = default;
};

struct ClusterConfig {
  std::string id;  ///< Random. It tells one cluster's data from another's.
  /// The nodes that the cluster was made with. Others may have joined since.
  std::vector<ListedNode> nodes;
  /// The first keepers: one, three or five of `nodes`, on different machines.
  std::vector<NodeName> keepers;
  bool rehearsal = false;       ///< Every node counts as a machine of its own.
  bool single_machine = false;  ///< Made with one machine. Nothing is saved until another joins.
  bool temporary = false;  ///< Its one keeper never comes back, so its clients do not wait for it.
  Duration silence = std::chrono::seconds(2);  ///< The failure detector's limit.
  std::optional<Duration> forget_after;  ///< See control::NodeSettings, which has the default.
  std::vector<std::string> revoked_users;
  std::string archive;       ///< Its location, if the cluster has one.
  std::string archive_mark;  ///< The path of a file in the archive: see mount_note.hpp.
  std::string dns;  ///< "name:port" of a DNS name that leads to some of the nodes, or empty.

  Credential authority;       ///< Its key is empty in a researcher's file.
  Credential etcd_authority;  ///< Signs etcd's certificates alone. Researchers have none of it.
  std::optional<Credential> user;  ///< Only in a file without the authorities' keys.

  /// Null if no node of this name is listed.
  const ListedNode* find(std::string_view name) const;
  bool revokes(std::string_view name) const;
  bool operator==(const ClusterConfig&) const = default;
};

/// Five keepers outlast two losses, but take a large share of a small cluster.
std::size_t keepers_for(std::size_t machines);

/// A new cluster, with new authorities.
ClusterConfig make_cluster(std::vector<ListedNode> nodes, bool rehearsal);

/// The file for the operator's everyday commands. It can't make a node or a user, or reach etcd.
ClusterConfig for_operator(const ClusterConfig& cluster);

/// The file to hand to the researcher `name`, who may also be given an operator's role.
ClusterConfig for_researcher(const ClusterConfig& cluster, const std::string& name,
                             Role role = Role::researcher);

/// The operator's file with `name` among its revoked users. `operator_name` stands for client.toml.
ClusterConfig without_researcher(ClusterConfig cluster, const std::string& name);

/// Names of nodes and users become names of files and queues, so anything but 1 to 63 letters,
/// digits, '.', '_' and '-', starting with a letter or a digit, is bad input.
void check_name(std::string_view what, std::string_view name);

/// Bad input unless each node has a sound name and address of its own.
void check_nodes(const std::vector<ListedNode>& nodes);

ClusterConfig parse_config(std::string_view text);
std::string format_config(const ClusterConfig& config);

ClusterConfig read_config(const std::filesystem::path& file);
/// Only the file's owner can read it.
void write_config(const std::filesystem::path& file, const ClusterConfig& config);

}  // namespace adhex::os
