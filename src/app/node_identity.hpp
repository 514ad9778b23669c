// A lasting node's name and address, and the data folder that goes with them.
#pragma once

#include "os/real_host.hpp"

namespace adhex::app {

/// Fills in the name and the address, where they are empty.
///
/// The name is the data folder's, or that of the node which is listed for this machine, or else a
/// new one. The address is the listed one, or else that from which this machine reaches the others.
void identify_node(const os::ClusterConfig& cluster, os::HostSettings& settings);

/// Throws a bad-input Failure if the folder is another node's. Returns whether the name is more
/// than a guess: it `is_given` now, or was once, or it has had a seat among the keepers.
bool claim_data_folder(const os::ClusterConfig& cluster, const NodeName& name,
                       const std::filesystem::path& data, bool is_given);

/// For a node that has guessed its name wrongly. Its next start has `name`.
void rename_data_folder(const os::ClusterConfig& cluster, const NodeName& name,
                        const std::filesystem::path& data);

}  // namespace adhex::app
