// A round's seeds, filed so that the wavefront can add each between the step that finishes its
// cell's adjoint and the step that reads it.
#pragma once

#include <array>
#include <vector>

#include "model/equation.hpp"
#include "model/kernel/rates.hpp"
#include "model/kernel/slice.hpp"

namespace adhex::model {

class Seeds {
 public:
  Seeds(const Rows& rows, const Rates& rates, double* adjoint, Round round,
        std::span<const Sample> seeds);

  /// Adds those of the voltage before `step` of the round, in some rows of one plane. Returns the
  /// change of the adjoint's parity.
  Parity add(int step, int x, Range rows) const;
  /// After the last add(). Throws halo::Corrupted if a seed or its place in the lists has changed.
  void check() const;

 private:
  struct Seed {
    std::size_t offset;
    double value;
    int y;
    int list;

    Parity parity() const {
      return offset ^ std::bit_cast<Parity>(value) ^ std::bit_cast<Parity>(std::array{y, list});
    }
  };

  int planes_;
  double* adjoint_;
  std::vector<Seed> seeds_;            ///< Sorted by list: step * planes + x.
  std::vector<std::uint32_t> starts_;  ///< Each list's first seed, and the end.
  Parity parity_ = 0;                  ///< Of the seeds as they were computed.
};

}  // namespace adhex::model
