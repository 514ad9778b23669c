// The order in which a round visits a block, so that all its steps share one pass over memory.
//
// The awake rows are cut along y into strips of equal work. A wavefront moves through each strip
// along x, with every step one plane and one row behind the step before it, and the planes between
// stay in the cache. No bit depends on the cuts, which differ between processors.
//
// A strip needs only that the one before it is a plane further on. So the strips are the stages of
// a pipeline, and several threads can work on one block without any ghosts between them.
#pragma once

#include <functional>
#include <vector>

#include "model/kernel/selection.hpp"

namespace adhex::model {

enum class Pass : std::uint8_t { forward, taped, tangent, reverse };

class Wavefront {
 public:
  Wavefront(const Rows& rows, const Selection& awake, Pass pass, int steps, Form form, int states);

  int strips() const { return static_cast<int>(cuts_.size()) - 1; }

  /// Visits each slice that has lines, after those that it depends on. Slices of different strips
  /// may be visited at the same time, by this thread's helpers. Throws halo::Corrupted if a carry
  /// has changed while it waited for the next plane or strip.
  void for_each(const std::function<void(Slice&)>& visit) const;

 private:
  /// The n-th step that the pass takes.
  struct Stage {
    int step;
    Box visited;
    Box live;
    Box live_next;
    std::vector<std::uint8_t> live_lanes;
  };

  /// One strip, and the scratch of the thread that runs it.
  struct Strip {
    int number;
    Range rows;  ///< At the first stage.
    std::size_t places;
    std::span<double> x_carries;  ///< Stage after stage.
    double* y_carries;
    /// Of the carries that it has left and those that it has taken up. In a round they cancel.
    SpreadParity carried;
  };

  int stages() const { return static_cast<int>(stages_.size()); }
  std::size_t y_carries_size() const { return 4 * numbers_ * rows_.width(); }
  std::size_t x_carries_size(std::size_t places) const {
    return rows_.thin(0) ? 0 : numbers_ * places;
  }
  void add_stages(Pass pass, int steps);
  void cut(int count);
  Strip begin_strip(int number) const;
  Slice slice(Strip& strip, int n, int x, Range rows) const;
  void visit_slice(Strip& strip, int front, int n, const std::function<void(Slice&)>& visit) const;
  Lookahead lookahead(const Strip& strip, const Slice& slice, int n) const;

  const Rows& rows_;
  const Selection& awake_;
  std::size_t numbers_;  ///< For each cell in a carry: two with a tangent.
  std::vector<Stage> stages_;
  std::vector<int> cuts_;
  /// The y carries of each front and stage. One strip after another works on them in place.
  double* handed_ = nullptr;
};

}  // namespace adhex::model
