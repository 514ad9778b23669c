// The time that an evaluation takes on a placement. In each phase a node computes its blocks' awake
// cells, and trades ghosts with the blocks of other nodes. A phase lasts as long as its slowest
// node.
#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "control/demand.hpp"

namespace adhex::placement {

/// The node of a block that has none.
inline constexpr std::uint32_t nowhere = std::numeric_limits<std::uint32_t>::max();

/// What a node could give to the job.
struct Candidate {
  NodeName name;
  double threads = 1;  ///< Fewer than it has, if it shares them with other jobs.
  double speed = 1;    ///< Of one thread, as offered, unless it straggles.
  std::uint64_t memory = 0;
  double pace = 1;  ///< The factor on `speed` that jobs have measured.
};

double threads_of(std::span<const Candidate> nodes);

class Loads {
 public:
  /// To a block that touches this one.
  struct Link {
    std::uint32_t block;
    double seconds;  ///< For its ghosts in one phase, at each end, if both are wholly awake.
  };

  /// `demand` and `nodes` must outlive it.
  Loads(const control::Demand& demand, std::span<const Candidate> nodes,
        std::vector<std::uint32_t> node_of);

  void move(std::uint32_t block, std::uint32_t node);

  std::size_t phases() const { return phases_; }
  const std::vector<std::uint32_t>& node_of() const { return node_of_; }
  std::span<const Link> links(std::uint32_t block) const { return links_[block]; }
  /// Writes the node's seconds in each phase.
  void time(std::uint32_t node, std::span<double> seconds) const;
  double seconds() const;

 private:
  void find_links();
  void add_link(std::uint32_t block, const Link& link, double factor, double* row) const;
  void count(std::uint32_t block, double sign);

  const control::Demand& demand_;
  std::span<const Candidate> nodes_;
  std::vector<std::uint32_t> node_of_;
  std::size_t phases_;
  std::vector<std::vector<Link>> links_;
  // For each block and phase.
  std::vector<double> awake_;
  std::vector<double> alone_;  ///< Its seconds, if all its neighbours are on other nodes.
  std::vector<double> load_;   ///< For each node and phase.
  std::vector<double> held_;   ///< How many blocks each node has.
};

}  // namespace adhex::placement
