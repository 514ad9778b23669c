// What an operator can do to the records. Each command runs on a node's own machine, while that
// node runs, and whoever can write to its data folder may give an order.
//
// An order lives only as long as its command, and the command waits only as long as the node has
// the order in hand. Each shows that by a lock on the order's file.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "base/descriptor.hpp"
#include "etcd/folder.hpp"
#include "etcd/override.hpp"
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
/// For records that were put together from the cluster's archive. They may be of another life, if
/// the present one has never had a job.
Setback restore(const os::ClusterConfig& cluster, const std::filesystem::path& data, Copy archived);
Setback accept_loss(const std::filesystem::path& data);

/// The node's side. Its calls block, but for the order's is_wanted().
class TakenOrder {
 public:
  /// Null if there is none. The order is gone afterwards, so that it is obeyed at most once.
  static std::shared_ptr<TakenOrder> take(const Folder& folder);
  TakenOrder(Folder folder, const std::filesystem::path& file);

  const Override& order() const { return order_; }
  /// Null unless the order is to restore one. Throws a Failure if it is not the order's own.
  std::shared_ptr<const Copy> read_backup() const;
  /// `message` is empty if the order has been carried out.
  void answer(FailureKind kind, const std::string& message) const;

 private:
  Folder folder_;
  std::shared_ptr<const Descriptor> file_;
  Override order_;
};

}  // namespace adhex::etcd
