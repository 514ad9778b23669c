// Judges residuals patch by patch, so that a fault of one size shows alike in a map of any size.
//
// A patch is a cube that holds some dozens of points or more. It is unexplained if its residuals
// have a shape that its own noise can't have made, and that is steep beside the simulated times.
// The front's speed there is then not the recorded one.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/fields.hpp"
#include "model/residual.hpp"

namespace adhex::fit {

/// The unexplained ones. No bit depends on the order in which they are added.
class Patches {
 public:
  struct Worst {
    double shape = 0;  ///< ms: the deviation of its residuals, less the noise.
    Point middle{};
    ADHEX_FIELDS(shape, middle)
    bool operator==(const Worst&) const = default;
  };

  /// `around` has the mean residual of each point's neighbours, which usually lie within `reach`
  /// mm.
  static Patches among(std::span<const model::Residual> points, std::span<const double> around,
                       double reach);
  /// They are part of each save, so beyond `most` they are joined into wider ones.
  void add(const Patches& other, std::size_t most);

  bool empty() const { return places_.empty(); }
  std::size_t count() const { return places_.size(); }
  double side() const { return side_; }
  const Worst& worst() const { return worst_; }
  /// Whether one lies within half its side.
  bool are_near(const Point& position) const;

  bool operator==(const Patches&) const = default;

 private:
  void widen_to(double side);

  double side_ = 0;            ///< In mm, and a power of 2.
  std::vector<Index> places_;  ///< Sorted: the lowest corners, in sides.
  Worst worst_;

 public:
  ADHEX_FIELDS(side_, places_, worst_)
};

}  // namespace adhex::fit
