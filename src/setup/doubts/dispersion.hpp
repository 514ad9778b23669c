// How far a wave's trace is from the exact one, as a share of its norm, because each frequency
// travels at a slightly wrong speed. The stencil slows it, and the leapfrog hastens it. They are
// judged apart, since they cancel only in some directions.
#pragma once

#include <functional>
#include <map>

#include "model/stencil_equation.hpp"
#include "setup/cutters/spectrum.hpp"

namespace adhex::setup {

/// The cells' speeds, in bins of about 2% that no order of adding changes.
class Speeds {
 public:
  struct Bin {
    double speed = INFINITY;  ///< The least in it.
    std::uint64_t cells = 0;
  };

  void add(double speed, std::uint64_t cells = 1);
  void add(const Speeds& other);
  bool empty() const { return bins_.empty(); }

  /// The mean of of(speed) / speed over the cells: what a path of 1 mm gathers of a rate.
  double along_path(const std::function<double(double)>& of) const;
  double slowness() const {
    return along_path([](double /*speed*/) { return 1.0; });
  }

 private:
  std::map<std::uint64_t, Bin> bins_;
};

/// One source's wave, which crosses its speeds in proportion to their cells.
struct Wave {
  Spectrum spectrum;  ///< At a receiver.
  Point direction;    ///< A unit vector.
  double time;        ///< ms, for which it travels.
  Speeds speeds = {};
};

/// What a receiver far away gets of a source of this half-width.
Spectrum radiated(Spectrum spectrum, const Grid& grid, double half_width, double slowness);

double step_error(const Wave& wave, double dt);

/// On the grid of these `taps`, with its spacing multiplied by `scale`.
double grid_error(const Wave& wave, const Grid& grid, const std::vector<model::Tap>& taps,
                  double scale = 1);

/// The share that has fewer than four steps in a period.
double undersampled(const Spectrum& spectrum, double dt);

/// The largest of `from`, 0.95 times that, and so on, at which error() is within `allowed`.
double shrink_until(double from, double allowed, const std::function<double(double)>& error);

}  // namespace adhex::setup
