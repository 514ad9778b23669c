// Whether recorded times are those of a front that enters from outside a window.
//
// A fit can't find that out by small steps: a source that has just left the window explains such a
// front worse than one on its edge. So cones are fitted to the times first, with their tips
// anywhere. That is only a guess: see fit/starts.hpp.
#pragma once

#include <optional>

#include "model/problem.hpp"
#include "setup/sites/find_sites.hpp"

namespace adhex::setup {

/// What the job says of the shape of a front. The less that is, the more an ellipse from the
/// window's edge can pass for a front from outside.
struct FrontShape {
  /// In the order in which they add a term to a cone's times.
  enum class Open : std::uint8_t { nothing, ratio, direction };
  Point fibre{1, 0, 0};
  double ratio = 1;  ///< Of the conductivity across the fibre to that along it.
  Open open = Open::nothing;
};

struct EnteringFront {
  Point center{};
  double slowness = 0;  ///< ms/mm
  double time = 0;      ///< At which it reaches the window, on the recording's clock.
};

/// `points` are those that `source` reaches first. Its centre moves by up to `farthest` mm beyond
/// its window, and only along the axes on which that ends.
std::optional<EnteringFront> entering_front(const model::Stimulus& source,
                                            std::vector<TimedPoint> points, const FrontShape& shape,
                                            double farthest);

}  // namespace adhex::setup
