// The cluster's members, as the leader last told them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/fields.hpp"
#include "protocol/host.hpp"

namespace adhex {

/// What keeps a node that answers from doing its work.
struct Defect {
  enum class Kind : std::uint8_t {
    records,  ///< Its etcd does not serve. It gives up its seat.
    disk,     ///< It stores nothing, and gets blocks only if no other node has room for them.
    memory,   ///< It gets no blocks.
    threads,  ///< Nor does one whose computation has hung. This is the leader's finding.
  };
  Kind kind = Kind::disk;
  std::string cause;        ///< In words that can follow the node's name.
  bool disk_fails = false;  ///< Its disk fails or hangs, whatever the `kind`. A full one does not.
  ADHEX_FIELDS(kind, cause, disk_fails)
};

struct Member {
  enum class State : std::uint8_t {
    up,
    draining,  ///< It still answers, but takes no new blocks or pieces.
    down,      ///< Silent. It may come back, with its disk as it was, older or empty.
    left,      ///< Gone for good.
  };
  NodeName name;
  std::string address;
  std::string machine;  ///< Nodes of one machine count as one copy.
  State state = State::down;
  std::uint64_t incarnation = 0;  ///< New whenever its process starts, or forgets its jobs.
  bool slow_disk = false;
  bool slow_link = false;
  std::optional<Defect::Kind> defect;
  bool disk_fails = false;    ///< It still serves what it can read, but that counts for no copy.
  std::uint64_t changes = 0;  ///< How often the operator has drained, resumed or forgotten it.
  std::string zone;           ///< See protocol/zones.hpp.
  bool has_notice = false;    ///< It drains because its process will end, and by no one's order.
  bool stalls = false;
  ADHEX_FIELDS(name, address, machine, state, incarnation, slow_disk, slow_link, defect, disk_fails,
               changes, zone, has_notice, stalls)

  /// Whether copies belong on it.
  bool holds_copies() const { return state == State::up && !disk_fails; }

  /// Whether `node` does better to ask another member for pieces.
  bool is_slow_for(const NodeName& node) const {
    return slow_disk || disk_fails || defect == Defect::Kind::disk ||
           ((slow_link || stalls) && name != node);
  }
};

/// Tells a cluster from one that was made afresh, even with the same cluster.toml. It is drawn when
/// the records are founded, and stays through restarts and restores. Job ids recur in another life.
struct ClusterLife {
  std::uint64_t id = 0;  ///< 0: not known yet.
  /// The records are older than this identity, so data that names no life may be theirs.
  bool inherited = false;
  ADHEX_FIELDS(id, inherited)
  bool operator==(const ClusterLife&) const = default;
};

struct View {
  std::uint64_t term = 0;  ///< The leader's. (term, version) only grows.
  std::uint64_t version = 0;
  NodeName leader;
  std::vector<Member> members;  ///< Sorted by name.
  /// The cluster has only ever had one machine, so nothing can count as saved.
  bool single_machine = false;
  ClusterLife life;            ///< Recorded before any view shows it.
  std::uint64_t last_job = 0;  ///< Only in the reply to GetView.
  ADHEX_FIELDS(term, version, leader, members, single_machine, life, last_job)
};

}  // namespace adhex
