// A tile freezes once its cells have all crossed, and enough excited tissue lies between it and any
// cell that has not. That depth is relaxed from tile to tile, once a period. That a crossed
// tile is excited is a premise, which its voltages are held to.
#pragma once

#include <optional>

#include "model/band/lone_cell.hpp"
#include "model/band/rule.hpp"
#include "model/band/screening.hpp"
#include "model/cell_model.hpp"

namespace adhex::model {

class Freezing {
 public:
  /// `problem`, `cells` and `width` must outlive it.
  Freezing(const Problem& problem, const Cells& cells, const CellBand& band,
           const BandWidth& width);

  void set_parameters(const Fields& padded);
  void start(const Beat& beat, TileTable& tiles);
  /// In the beat that was started.
  bool may_freeze_any() const { return !thicknesses_.empty(); }

  /// Freezes from the next period on the owned tiles that may. Returns false if a front has fallen
  /// behind what spreads from a frozen one, or if a tile that counts as excited is not.
  bool decide(int period, const Departure& departure, TileTable& tiles);

  /// Of all that it has taken from the problem: see base/fingerprint.hpp.
  std::uint64_t constants_fingerprint() const;
  /// Throws halo::Corrupted if a bit has flipped in what it has taken from the tissue.
  void check_tissue() const;

 private:
  double damping(const TileRecord& tile) const;
  /// In periods: the oldest that the tile gets while it matters.
  int greatest_age(const TileRecord& tile) const;
  double time_between(int first, int last) const;
  /// The depth of an uncrossed tile that is on time. It counts once the edges' wait is over.
  int head_start() const;
  void give_head_starts(int period, TileTable& tiles) const;
  void decide_roughly(int period, TileTable& tiles) const;
  bool is_screened(int gap, int short_gap, double waited) const;
  bool may_freeze(Index at, const TileRecord& tile, int period, const Departure& departure) const;
  bool keeps_flips_alive(Index tile) const;
  double spread_of(Index tile, const Departure& departure) const;
  double highest() const;
  bool is_above(double least, Index tile, const Departure& departure) const;
  double least_excited() const { return (rest_ + threshold_) / 2; }
  double least_on_plateau(const TileRecord& tile, int period) const;
  bool is_outrun(int gap, double lengths_per_ms, int frozen, int period) const;

  const Problem& problem_;
  const Cells& cells_;
  CellBand band_;
  const BandWidth& width_;
  double rest_;
  double threshold_;
  int wait_periods_;
  Plateau plateau_;
  std::optional<Screening> screening_;  ///< Unless nothing ever freezes.
  /// For each owned tile, once it is needed. Empty in a beat in which nothing freezes.
  std::vector<std::optional<Thickness>> thicknesses_;
  Parity thicknesses_parity_ = 0;  ///< The XOR of their fingerprints.
};

}  // namespace adhex::model
