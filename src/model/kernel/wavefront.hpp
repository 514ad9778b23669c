// The order in which a round visits a block, so that all its steps share one pass over memory.
//
// A wavefront moves through each strip (see cuts.hpp) along x, with every step one plane and one
// row behind the step before it, and the planes between stay in the cache. Strips work in place, so
// several threads can work on one block without any ghosts between them. What the elements on one
// side of a cut give to the cells on the other is handed over, and is added in the usual order.
#pragma once

#include <functional>
#include <vector>

#include "model/kernel/cuts.hpp"

namespace adhex::model {

enum class Pass : std::uint8_t { forward, taped, tangent, reverse };

class Wavefront {
 public:
  using Visit = std::function<void(Slice&)>;

  /// Unless it `may_split`, each slice is a Portion::whole.
  Wavefront(const Rows& rows, const Selection& awake, Pass pass, int steps, Form form, int states,
            bool may_split = true);

  int strips() const { return static_cast<int>(cuts_.of_slabs.size() + cuts_.of_seams.size()); }
  int seams() const { return static_cast<int>(cuts_.planes.size()); }

  /// Visits each slice that has lines, after those that it depends on. Slices of different strips
  /// may be visited at the same time, by this thread's helpers. Throws halo::Corrupted if a carry
  /// has changed while it waited for the next plane, strip or seam.
  void for_each(const Visit& visit) const;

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
  struct Run : Strip {
    int number;
    const Strip* next;  ///< Null unless this thread is likely to go on with it.
    std::size_t places;
    std::span<double> x_carries;  ///< Stage after stage.
    double* y_carries;
    SpreadParity carried;  ///< Of all carries that it has left or taken.

    void note(std::span<const double> carries) {
      carried.lanes[0] ^= parity_of(std::as_bytes(carries));
    }
  };

  int stages() const { return static_cast<int>(stages_.size()); }
  std::size_t numbers() const { return pass_ == Pass::tangent ? 2 : 1; }  ///< In a cell's carry.
  std::size_t y_carries_size() const { return 4 * numbers() * rows_.width(); }
  std::size_t x_carries_size(std::size_t places) const {
    return rows_.thin(0) ? 0 : numbers() * places;
  }
  std::vector<Stage> make_stages(int steps) const;
  Cuts make_cuts(Form form, int states, bool may_split) const;
  Run begin_strip(const Strip& strip, int number, const Strip* next) const;
  void visit_front(Run& run, int front, const Visit& visit) const;
  Slice slice(Run& run, int n, int x, Range rows) const;
  void visit_slice(Run& run, int n, Slice& slice, const Visit& visit) const;
  void pass_x_carries(Run& run, int cut, const Slice& last) const;
  /// Where the lines of plane x wait for the seam at a cut.
  double* at_seam(int cut, int x) const;
  Lookahead lookahead(const Run& run, int x) const;

  const Rows& rows_;
  const Selection& awake_;
  Pass pass_;
  std::vector<Stage> stages_;
  Cuts cuts_;
  /// The y carries of each front and stage. One strip after another works on them in place.
  double* handed_ = nullptr;
  std::vector<std::size_t> seam_starts_;  ///< From handed_.
};

}  // namespace adhex::model
