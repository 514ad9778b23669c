// The order in which a round visits a block, so that all its steps share one pass over memory.
//
// A wavefront moves through each strip (see cuts.hpp) along x, with every step one plane and one
// row behind the step before it, and the planes between stay in the cache. Strips work in place, so
// several threads can work on one block without any ghosts between them. What the elements on one
// side of a cut give to the cells on the other is handed over, and is added in the usual order.
//
// In reverse, a lean tape has only the state before the earliest step. The others are replayed into
// the strip's Rings, just ahead of the steps that need them. A replay also covers a margin of the
// neighbouring strips and slabs, so it depends on none of them.
#pragma once

#include <functional>
#include <vector>

#include "base/pipeline.hpp"
#include "model/kernel/cuts.hpp"
#include "model/kernel/rings.hpp"
#include "model/kernel/seams.hpp"

namespace adhex::model {

enum class Pass : std::uint8_t { forward, taped, tangent, reverse };

class Wavefront {
 public:
  using Visit = std::function<void(Slice&)>;

  /// `steps` count within the round, and in reverse are at most taped_stride. Unless it
  /// `may_split`, each slice is a Portion::whole. A Pass::taped visits every line of the steps
  /// that the `tape` is to have.
  Wavefront(const Rows& rows, const Selection& awake, const Arrays& arrays, Pass pass, Range steps,
            bool may_split = true, const TapedSteps& tape = {});

  int strips() const { return static_cast<int>(cuts_.strips.size()); }

  /// Visits each slice that has lines, after those that it depends on. Slices of different strips
  /// may be visited at the same time, by this thread's crew. Returns the Parities of each strip.
  /// Throws halo::Corrupted if a value has changed while it waited for the next plane, strip or
  /// seam. `replay` takes a slice forwards, for the reverse pass.
  std::vector<Parities> for_each(const Visit& visit, const Visit& replay = {}) const;

 private:
  /// One step that the pass takes.
  struct Stage {
    int step;
    Box visited;
    Box live;
    std::vector<std::uint8_t> live_lanes;
  };

  /// One strip, and what it carries from front to front.
  struct Run : Strip {
    int number;
    const Strip* next;  ///< Null unless this thread is likely to go on with it.
    std::size_t places;
    LentScratch room;
    std::span<double> x_carries;  ///< Stage after stage, and then the replays.
    double* y_carries;
    Rings rings;
    Parities* parities;
    SpreadParity carried;  ///< Of all carries that it has left or taken.
  };

  bool reverses() const { return pass_ == Pass::reverse; }
  int stages() const { return static_cast<int>(stages_.size()); }
  int replays() const { return static_cast<int>(replays_.size()); }
  std::size_t numbers() const { return pass_ == Pass::tangent ? 2 : 1; }  ///< In a cell's carry.
  std::size_t y_carries_size() const { return 4 * numbers() * rows_.width(); }
  /// What a slice leaves for the strip above: its y carries, and in reverse a row of records.
  std::size_t handed_size() const {
    return y_carries_size() + (reverses() ? record_lines(arrays_.form) * rows_.width() : 0);
  }
  std::size_t x_carries_size(std::size_t places) const {
    return rows_.thin(0) ? 0 : numbers() * places;
  }
  Stage make_stage(int step, bool visits_all) const;
  std::vector<Stage> make_stages(Range steps) const;
  Cuts make_cuts(bool may_split) const;
  Run begin_strip(int number, Parities& parities) const;
  std::vector<Pipeline::Stage> pipeline() const;
  void replay_front(Run& run, int front, const Visit& visit) const;
  void visit_front(Run& run, int front, const Visit& visit) const;
  bool visit_stage(Run& run, int n, int x, const Lookahead& ahead, const Visit& visit) const;
  Slice slice(Run& run, const Stage& stage, int carries, int x, Range rows, int first_row) const;
  void visit_slice(Run& run, int n, Slice& slice, const Visit& visit) const;
  double* handed(const Run& run, int n, int x) const;
  void pass_x_carries(Run& run, int cut, const Slice& last) const;
  double* sums(const Run& run, int x) const;
  bool begins_sums(const Run& run, int n) const {
    return reverses() && n == 0 && !run.piece.is_seam();
  }
  void begin_sums(const Run& run, Slice& slice) const;
  void pass_sums(Run& run, int n, int x) const;
  Lookahead lookahead(const Run& run, int x, Range sharers, int n) const;

  const Rows& rows_;
  const Selection& awake_;
  const Arrays& arrays_;
  Pass pass_;
  TapedSteps tape_;
  std::vector<Stage> stages_;
  std::vector<Stage> replays_;
  Cuts cuts_;
  Seams seams_;
  LentScratch scratch_{Scratch::handed};
  /// What is handed on at each front and stage. One strip after another works on it in place.
  double* handed_ = nullptr;
};

}  // namespace adhex::model
