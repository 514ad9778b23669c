// The few cells where a beat meets a stencil stepper: its sources and its receivers.
#pragma once

#include <map>
#include <vector>

#include "base/pages.hpp"
#include "model/equation.hpp"
#include "model/stencil/layout.hpp"

namespace adhex::model::stencil {

class Sources {
 public:
  Sources(const Problem& problem, const Cells& cells, const Layout& layout);

  /// Finds the cells of every beat's stimuli. `padded` has their regions.
  void locate(const Fields& padded);
  void set_step(int beat, int step);

  /// The sum of the stimuli at that step, or null if it is 0 in all of the plane.
  const double* sums(std::ptrdiff_t plane) const { return is_on_[plane] ? sums_.data() : nullptr; }

 private:
  using Cover = std::vector<std::ptrdiff_t>;
  Cover cover(const Stimulus& stimulus, const Fields& padded) const;

  const Problem& problem_;
  const Cells& cells_;
  const Layout& layout_;
  std::map<const Stimulus*, Cover> covers_;
  std::vector<const Cover*> applied_;
  std::vector<bool> is_on_;
  Pages sums_;
};

/// A receiver reads the field before each step. Its element may reach into the ghosts, which are
/// still valid then, and which pass their part of a seed on with the rest of the adjoint.
class Receivers {
 public:
  Receivers() = default;
  Receivers(const Beat& beat, const Cells& cells, const Layout& layout);

  void read(const double* field, int step, std::vector<Sample>& samples) const;
  /// The transpose of read(), for the seeds of this step.
  void add(std::span<const Sample> seeds, int step, double* adjoint) const;

 private:
  struct Corner {
    std::ptrdiff_t offset;
    double share;
  };
  std::vector<std::array<Corner, 8>> receivers_;
};

}  // namespace adhex::model::stencil
