// Faults that destroy data. Each spares the last sound copy of a piece that can't be recomputed,
// since no promise covers its loss. A checkpoint may lose all its copies.
#pragma once

#include "sim/audit.hpp"

namespace adhex::sim {

class DiskFaults {
 public:
  DiskFaults(SimCluster& cluster, Audit& audit) : cluster_(cluster), audit_(audit) {}

  /// Damages about this share of the node's files.
  void damage(SimNode& node, double share);
  /// Changes a bit of a computed piece, and gives it a label with the checksum of the new bytes.
  /// Does nothing, and returns false, unless the file is a sound copy of such a piece.
  bool substitute(SimNode& node, const std::string& file);
  /// Gives a stopped node these files in place of its own. False if some had to be spared.
  bool replace(SimNode& node, SimDisk::Files files);
  /// Damages every copy of one of the node's checkpoints.
  void lose_checkpoint(SimNode& node);

 private:
  void damage_file(SimNode& node, const std::string& file);
  bool is_expendable(const SimNode& node, const std::string& file);

  SimCluster& cluster_;
  Audit& audit_;
};

}  // namespace adhex::sim
