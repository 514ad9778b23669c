// Room for the adjoints of the stencil sums, from a step's pointwise part until its gather.
//
// In a tile's room, each stage has a ring with a window for each plane that taps read.
// Before a window lie the last two reaches of the tile before, its seam, which that tile has left.
// The values' rounding errors have rings and seams of their own.
#pragma once

#include <vector>

#include "model/stencil/wavefront.hpp"
#include "model/stencil_equation.hpp"

namespace adhex::model::stencil {

class Windows {
 public:
  /// `seams` has room for seams() values.
  Windows(const Layout& layout, const Wavefront& wavefront, std::span<const Tap> taps,
          double* seams, bool wide);

  static std::size_t seams(const Layout& layout, int stages);
  /// For the seams and one thread's rings, with any tiles.
  static std::uint64_t bytes(const Layout& layout, int stages);

  std::size_t room() const { return 2 * to_errors(); }
  double* at(const Visit& visit) const;
  std::ptrdiff_t to_errors() const { return wavefront_.stages() * ring_ * pitch_; }
  /// From a place in at(), to the mirrored taps of the cell that is gathered meanwhile.
  const std::ptrdiff_t* distances(const Visit& visit) const {
    return distances_[visit.plane % ring_].data();
  }

  /// Before and after at() is written.
  void take_seam(const Visit& visit) const;
  void leave_seam(const Visit& visit) const;

 private:
  double* seam(const Visit& visit) const;

  const Wavefront& wavefront_;
  double* seams_;
  int parts_;  ///< The values, and their errors if they are wide.
  std::ptrdiff_t ring_;
  std::ptrdiff_t seam_;
  std::ptrdiff_t pitch_;  ///< From one window to the next.
  std::vector<std::vector<std::ptrdiff_t>> distances_;
};

}  // namespace adhex::model::stencil
