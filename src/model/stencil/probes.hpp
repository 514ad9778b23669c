// The few cells where a beat meets a stencil stepper: its sources.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/pages.hpp"
#include "model/equation.hpp"
#include "model/guarded.hpp"
#include "model/stencil/layout.hpp"

namespace adhex::model::stencil {

class Sources {
 public:
  Sources(const Problem& problem, const Cells& cells, const Layout& layout, int radius);

  /// The bytes for each run of cells in which a stimulus has one strength.
  static constexpr std::size_t run_bytes() { return sizeof(Run); }

  /// Finds the cells of every beat's stimuli. `padded` has their regions.
  void locate(const Fields& padded);
  void set_round(int beat, Round round);

  /// The sum of the stimuli at a step of that round, or null if it is 0 in all of the plane.
  const double* sums(int stage, std::ptrdiff_t plane) const {
    return stages_[stage].is_on[plane] ? stages_[stage].sums.data() : nullptr;
  }

  /// The stimuli's cells, and the sums in the planes that have any.
  Guarded guarded() const;

 private:
  /// Consecutive offsets in one plane, with the share of the amplitude that each has.
  struct Run {
    std::uint32_t offset;
    std::uint32_t count;
    double share;
  };
  using Cover = std::vector<Run>;
  struct Stage {
    Pages sums;
    std::vector<const Cover*> applied;
    std::vector<bool> is_on;
  };

  void set_step(int beat, int step, Stage& stage);
  Cover cover(const Stimulus& stimulus, const Fields& padded) const;

  const Problem& problem_;
  const Cells& cells_;
  const Layout& layout_;
  int radius_;
  bool located_ = false;
  /// Of the stimuli that have cells here. Those of one region share theirs.
  std::map<const Stimulus*, std::shared_ptr<const Cover>> covers_;
  std::vector<Stage> stages_;
  std::set<const Cover*> distinct_covers_;
  std::set<std::ptrdiff_t> covered_planes_;
  Parity parity_ = 0;
};

}  // namespace adhex::model::stencil
