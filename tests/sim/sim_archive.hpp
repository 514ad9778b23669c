// An archive that several simulated clusters can share, and that can fail.
#pragma once

#include <map>

#include "protocol/archive.hpp"
#include "sim/sim_host.hpp"

namespace adhex::sim {

/// It outlives the clusters. Its faults may be changed at any time.
struct SimArchive : ArchiveContents {
  using Objects = std::map<std::string, Bytes>;
  std::map<std::string, Objects> folders;  ///< By their keys.
  /// Every entry that a node has read, for the audit.
  std::map<std::string, Objects> entries_read;

  Duration delay{20'000};  ///< An operation takes up to twice this long.
  double failing = 0;      ///< The share of operations that fail. A put may leave half an object.
  double late = 0;  ///< The share that time out, and take effect later, even after their host died.
  bool hangs = false;
  bool is_read_only = false;
  std::uint64_t capacity = UINT64_MAX;
  /// While it is set, removals are answered, and take effect only when the test runs them.
  std::optional<std::vector<Callback>> held_removals;
  /// What these nodes find at the archive's place instead: another folder, or with null none.
  std::map<NodeName, SimArchive*> unmounted;
  /// A missing object is answered as a forbidden one is.
  bool hides_absence = false;
  /// Whether another writer removes the draft of this object before it is renamed.
  std::function<bool(const std::string&)> loses_draft = [](const std::string&) { return false; };
  /// Runs after each change of its objects.
  Callback changed = [] {};

  std::uint64_t size() const;
  // These two never fail.
  std::vector<std::string> list(const std::string& key) const override;
  Bytes get(const std::string& key, const std::string& name) const override;
  /// For NodeSettings. The archive must outlive `world`.
  OpenArchive opener(World& world, Host& host);
};

/// The first and the last seed of the stories: ADHEX_ARCHIVE_SEEDS, or else a dozen.
std::pair<std::uint64_t, std::uint64_t> archive_seeds();

/// For archive::read_backup().
inline void in_turn(std::size_t count, const std::function<void(std::size_t)>& work) {
  for (std::size_t number = 0; number < count; ++number) work(number);
}

}  // namespace adhex::sim
