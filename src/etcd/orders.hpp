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

/// What `restore` or `accept_loss` has done.
struct Setback {
  Copy before;                      ///< What the node had, which may be nothing.
  std::filesystem::path set_aside;  ///< Where that is kept, as a backup.
  Copy after;
  /// Folders of etcd that the node could not read. They stay, and it tries again at each start.
  std::vector<std::filesystem::path> unread;
};

/// These return once the node serves the records again, and throw a Failure if it refuses.
Setback restore(const std::filesystem::path& data, const std::filesystem::path& backup,
                bool assume_ours = false);
Setback accept_loss(const std::filesystem::path& data);

/// The node's side. The order is gone afterwards, so that it is obeyed at most once.
std::optional<Override> take_order(const Folder& folder);
Bytes encode_answer(const std::optional<Failure>& failure);
void answer_order(const Folder& folder, const Bytes& answer);

}  // namespace adhex::etcd
