// A block's sleeping tiles, between the rule that decides them and the stepper that leaves them
// out. In a dense beat it has no mask, and does nothing.
#pragma once

#include <optional>

#include "halo/route.hpp"
#include "model/band/leak.hpp"
#include "model/band/rule.hpp"
#include "model/stepper.hpp"

namespace adhex::sweep {

class Band {
 public:
  Band(const model::Problem& problem, const Cells& cells, model::Stepper& stepper);

  void set_parameters(const Fields& padded);
  void start(int beat, bool dense, const model::BandWidth& width);

  bool changes_at(int step) const { return mask_ != nullptr && step % band::period_steps == 0; }
  halo::Selection awake_at(int step) const {
    return halo::Selection::awake(mask_, band::period_of(step));
  }
  /// The tiles whose state before `step` was computed, and is used.
  halo::Selection carried_to(int step) const {
    return {mask_, step == 0 ? -1 : band::period_of(step - 1), band::period_of(step)};
  }
  /// Those that are awake at any of the steps [first, end).
  halo::Selection awake_in(int first, int end) const {
    return {mask_, band::period_of(end - 1), band::period_of(first)};
  }
  /// The simulated, owned cells that `step` computes.
  std::uint64_t awake_cells(int step) const;
  /// What the band's edges lose of the adjoint, once `step` has been reversed: see leak.hpp.
  model::Leak leak_at(int step, const halo::Route& owned) const;

  /// Before each round's exchange in any forward pass, and in a first sweep also observe().
  void wake(int step);
  void observe(int step, std::span<const model::Sample> samples);
  Bytes signals(int step, const Box& tiles) const;
  /// Throws halo::Unsound if they go against what the neighbour said before.
  void take(int step, const Box& tiles, const Bytes& signals);
  /// After a first sweep's exchange.
  void decide(int step);
  /// After its last round.
  void finish(std::span<const model::Sample> samples);

  /// Whether the rule's premises have held.
  bool holds() const { return mask_ == nullptr || rule_.value().holds(); }
  double amplification() const { return mask_ == nullptr ? 1 : rule_.value().amplification(); }
  model::Risk risk() const { return mask_ == nullptr ? 0 : rule_.value().risk(); }

  /// Between two rounds. Throws halo::Corrupted if a bit has flipped in its memory.
  void check() const;
  /// Between two rounds, which have given these samples so far.
  Bytes save(std::span<const model::Sample> samples);
  void restore(const Bytes& saved, std::size_t samples);

 private:
  struct Tile {
    Index place;
    std::size_t in_mask;
    std::uint64_t cells;
  };

  /// For tests: NaN in every ghost and every sleeper, none of which a round may use as it is.
  void poison(int step);
  void note(std::span<const model::Sample> samples);
  model::Departure departure() const;

  const Cells& cells_;
  model::Stepper& stepper_;
  std::optional<model::BandRule> rule_;
  const band::Mask* mask_ = nullptr;
  std::vector<Tile> tiles_;  ///< The owned ones that have tissue.
  model::Guarded guarded_tiles_{"tiles"};
  std::size_t noted_ = 0;  ///< How many samples the rule has had.
};

}  // namespace adhex::sweep
