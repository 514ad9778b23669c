#include "sim/disk_faults.hpp"

#include <algorithm>

#include "store/copy.hpp"

namespace adhex::sim {

bool DiskFaults::is_expendable(const SimNode& node, const std::string& file) {
  const store::FileName name = store::FileName::parse(file).value();
  return name.worth == store::Worth::recomputable ||
         std::ranges::any_of(cluster_.nodes(), [&](const SimNode& other) {
           const SimDisk& disk = other.host.disk();
           return other.machine != node.machine && !other.retiring && disk.keeps(file) &&
                  store::from_file(name.id, disk.files.at(file));
         });
}

bool DiskFaults::substitute(SimNode& node, const std::string& file) {
  const PieceId id = store::FileName::parse(file).value().id;
  Bytes& stored = node.host.disk().files.at(file);
  const auto copy = store::from_file(id, stored);
  if (id.is_input() || !copy || copy->size() == 0) return false;
  std::string other(copy->joined().view());
  other[other.size() / 2] ^= 1;
  std::string whole;
  for (const Bytes& part :
       store::to_file(id, store::Copy::of(Bytes::copy(other), checksum(other), copy->worth))) {
    whole += part.view();
  }
  stored = Bytes::copy(whole);
  audit_.excuse(file, node.machine);
  return true;
}

void DiskFaults::damage_file(SimNode& node, const std::string& file) {
  if (cluster_.world().random.chance(0.5)) node.host.disk().cache(file);
  if (cluster_.world().random.chance(0.25) && substitute(node, file)) return;
  audit_.excuse(file, node.machine);
  node.host.disk().damage(file);
}

void DiskFaults::damage(SimNode& node, double share) {
  for (const auto& [file, bytes] : node.host.disk().files) {
    if (cluster_.world().random.chance(share) && is_expendable(node, file)) damage_file(node, file);
  }
}

bool DiskFaults::replace(SimNode& node, SimDisk::Files files) {
  bool whole = true;
  for (const auto& [file, bytes] : node.host.disk().files) {
    if (is_expendable(node, file)) {
      audit_.excuse(file, node.machine);
    } else {
      files[file] = bytes;
      whole = false;
    }
  }
  node.host.disk().replace(std::move(files));
  return whole;
}

void DiskFaults::lose_checkpoint(SimNode& node) {
  std::vector<std::string> checkpoints;
  for (const auto& [file, bytes] : node.host.disk().files) {
    if (store::FileName::parse(file).value().worth == store::Worth::recomputable) {
      checkpoints.push_back(file);
    }
  }
  if (checkpoints.empty()) return;
  const std::string& file = cluster_.world().random.one_of(checkpoints);
  for (SimNode& holder : cluster_.nodes()) {
    if (holder.host.disk().files.contains(file)) damage_file(holder, file);
  }
}

}  // namespace adhex::sim
