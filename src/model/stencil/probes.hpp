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
  void set_round(int beat, Round round);

  /// The sum of the stimuli at a step of that round, or null if it is 0 in all of the plane.
  const double* sums(int stage, std::ptrdiff_t plane) const {
    return stages_[stage].is_on[plane] ? stages_[stage].sums.data() : nullptr;
  }

 private:
  using Cover = std::vector<std::ptrdiff_t>;
  struct Stage {
    Pages sums;
    std::vector<const Cover*> applied;
    std::vector<bool> is_on;
  };

  void set_step(int beat, int step, Stage& stage) const;
  Cover cover(const Stimulus& stimulus, const Fields& padded) const;

  const Problem& problem_;
  const Cells& cells_;
  const Layout& layout_;
  std::map<const Stimulus*, Cover> covers_;
  std::vector<Stage> stages_;
};

/// A receiver reads the field before each step. Its element may reach into the ghosts, which are
/// still valid then, and which pass their part of a seed on with the rest of the adjoint.
class Receivers {
 public:
  Receivers() = default;
  Receivers(const Beat& beat, const Cells& cells, const Layout& layout);

  /// Notes the field's values at these offsets, as they are before a step of the round.
  void note(int stage, const double* field, Interval offsets, Values& noted) const;
  /// Appends a round's samples, once all offsets are noted for each of its steps.
  void read(Round round, const Values& noted, std::vector<Sample>& samples) const;
  /// The transpose of the two, for the seeds of a round.
  void add(int stage, std::span<const Sample> seeds, Interval offsets, double* adjoint) const;

 private:
  struct Corner {
    std::ptrdiff_t offset;
    std::uint32_t receiver;
    double share;
    std::size_t number;  ///< Eight for each receiver, in the order of their sum.
  };
  std::span<const Corner> corners_in(Interval offsets) const;

  std::vector<Corner> corners_;  ///< Sorted by offset.
};

}  // namespace adhex::model::stencil
