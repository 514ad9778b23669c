// What an operator can do to the records. Each command runs on a node's own machine, while that
// node runs, and whoever can write to its data folder may give an order.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "etcd/folder.hpp"
#include "etcd/guard.hpp"
#include "os/config.hpp"

namespace adhex::etcd {

/// Writes all the records to `file`, and returns their number. The node must be a keeper.
std::size_t back_up(const os::ClusterConfig& cluster, const std::filesystem::path& data,
                    const std::filesystem::path& file);

/// These return once the node has taken the order, and throw a Failure if it refuses.
void restore(const std::filesystem::path& data, const std::filesystem::path& backup);
void accept_loss(const std::filesystem::path& data);

/// The node's side. The order is gone afterwards, so that it is obeyed at most once.
std::optional<Override> take_order(const Folder& folder);
void answer_order(const Folder& folder, const std::optional<std::string>& refusal);

}  // namespace adhex::etcd
