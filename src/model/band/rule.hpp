// Decides when a block's tiles wake and freeze. It gives the same mask for any blocks, one
// included.
//
// A block steps its ghosts, so it needs their tiles' state, and can't work that out in time. So a
// tile's owner decides a period ahead. Before the first step of each period of a first sweep:
//
//   the tiles that wake now are set to rest()
//   observe()
//   signals() for each neighbour travel with the ghosts, and take() those that have come
//   decide()
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "band/mask.hpp"
#include "model/band/equal_bits.hpp"
#include "model/band/grazes.hpp"
#include "model/band/leak.hpp"
#include "model/band/width.hpp"
#include "model/equation.hpp"

namespace adhex::model {

/// What a tile's owner tells of it: its state in this period, and what its neighbours' rule reads.
using Signal = std::uint64_t;

/// The largest |v - rest| over the simulated cells of a box within one owned, awake tile, or 0 if
/// there are none. A NaN counts as infinite. Several threads may call it at once.
using Departure = std::function<double(const Box& cells, double rest)>;

class BandRule {
 public:
  /// For a problem that sleeps. Both must outlive it.
  BandRule(const Problem& problem, const Cells& cells);
  BandRule(const BandRule&) = delete;
  BandRule& operator=(const BandRule&) = delete;
  ~BandRule();

  /// As Stepper::set_parameters(). Only owned cells are read.
  void set_parameters(const Fields& padded);
  /// Puts every tile to sleep until the beat's stimuli wake it.
  void start(int beat, const BandWidth& width = {});
  const BandWidth& width() const;

  /// It stays in place while the rule lives.
  const band::Mask& mask() const;
  /// Whether an owned tile's adjoint tells what the band loses in this period: see leak.hpp.
  bool leaks(Index tile, int period) const;
  /// Of such a tile, from its voltages' adjoint before the period's first step. Each is times its
  /// cell's diffusion_rate(), and the grid's thin_factor().
  Leak leak(Index tile, int period, std::span<const double> adjoint) const;
  /// The state of a cell that nothing has reached, before the first step of `period`.
  std::span<const double> rest(int period) const;

  /// The owned cells' first crossings since the last call. It skips the samples of signals.
  void note(std::span<const Sample> samples);
  /// See grazes.hpp. That no owned cell grazes the threshold is a premise.
  NearThreshold near_threshold() const;
  void note_graze();
  void observe(int period, const Departure& departure);
  /// For a box of owned tiles, in C order.
  std::vector<Signal> signals(int period, const Box& tiles) const;
  /// The same from a neighbour. Returns false if they go against what it said before.
  bool take(int period, const Box& tiles, std::span<const Signal> signals);
  /// Settles the owned tiles' state in the next period, and checks the rule's premises.
  void decide(int period, const Departure& departure);
  /// Once the last step's crossings are noted: checks that no voltage is so near the threshold that
  /// the dense run's may be on its other side. See kinks.hpp.
  void finish(const Departure& departure);
  /// Whether the premises have held so far. If they fail in any block, the beat is run again
  /// densely.
  bool holds() const;
  /// By how much cells that lingered may have multiplied the usual difference from a dense run. It
  /// is infinite if even the map could pass its bound. See lingering.hpp.
  double amplification() const;
  /// That an owned cell has crossed with other bits than the dense run's: see equal_bits.hpp.
  Risk risk() const;

  /// Between two rounds. Throws halo::Corrupted if a bit has flipped in its memory.
  void check() const;
  /// All that start() and the calls since have left, between two rounds.
  Bytes save();
  /// Call it after start().
  void restore(const Bytes& saved);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace adhex::model
