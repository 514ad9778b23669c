// What a strip builds from less, and holds for only the few planes that its wavefront spans. It
// stays in the cache, so a block neither stores nor moves it:
//
// - in a lean block, the elements' coefficients, from each cell's Conduction;
// - in reverse, the elements' sums over the steps, until they are added to their corners';
// - in reverse, the state before each step, from what is on the tape.
//
// A plane takes the place of one that the wavefront has left behind. What that held is read once
// more, so a bit that flipped meanwhile is found.
#pragma once

#include <algorithm>
#include <array>

#include "model/kernel/ring_kernels.hpp"
#include "model/kernel/selection.hpp"
#include "model/scratch.hpp"

namespace adhex::model {

/// What the tape has of up to taped_stride steps, on all lines of a Selection in their order: the
/// state before the first, and perhaps the voltage before each other one.
struct TapedSteps {
  double* values = nullptr;
  std::ptrdiff_t stride = 0;   ///< From field to field.
  GateKernel gates = nullptr;  ///< Null unless it has those voltages.

  TapedLines at(const Selection& awake, int x, int line) const {
    return {values + awake.packed_start(x) + std::ptrdiff_t{line} * line_width, stride};
  }
};

/// `sums` are a Slice's.
inline void clear_sums(Form form, double* sums, Range lines) {
  const std::ptrdiff_t size = record_lines(form) * line_width;
  std::fill_n(sums + lines.begin * size, lines.size() * size, 0);
}

class Rings {
 public:
  /// All that the strip reads.
  struct Reach {
    Range planes;
    Range rows;
    int stages;
    bool has_tangent;
    TapedSteps tape;  ///< Only in reverse.
    Box taped;        ///< The cells that it has.
  };

  Rings(const Rows& rows, const Selection& awake, const Arrays& arrays, const Reach& reach);

  /// The lines that a wavefront keeps here for each line of a slice.
  static int spanned_lines(const Arrays& arrays, int stages, const TapedSteps& tape, int planes);

  /// Gives the slice its plane's coefficients, and their changes.
  void give_coefficients(Slice& slice);
  /// Where the record of plane x's first line would be. It holds anything at first.
  double* sums(int x) const { return sums_.plane(x) - lines_of(x).begin * record_size_; }

  /// The state before the n-th step. Unless the tape has its voltage, a replay must write it.
  PlaneState state(int n, int x);
  /// These two go round a replay that writes some lines of state(n, x).
  void make_room(int n, int x);
  void seal(int n, int x, Range lines);

  /// Gives the slice that state, for its reverse step.
  void give_state(int n, Slice& slice);
  /// After the slice's reverse step, which is the last use of its plane's n-th state. What the tape
  /// has of its own lines goes to the parity of what was read: each line comes here once.
  void retire(int n, const Slice& slice);

  /// Is zero unless a bit has flipped.
  Parity finish();

 private:
  struct Ring {
    double* first = nullptr;
    std::ptrdiff_t size = 0;  ///< Of a plane.
    int planes = 0;

    double* plane(int x) const { return first + x % planes * size; }
  };
  /// What has been written to one place of a ring.
  struct Held {
    int x = -1;
    Range lines;
  };

  Range lines_of(int x) const { return awake_.list(x).lines_of(reach_.rows); }
  /// Where plane x would begin in a ring whose lines lie as far apart as in the block.
  double* origin(const Ring& ring, int x, int fields = 1) const;
  double* records(const Ring& ring, int x) const {
    return origin(ring, x, record_lines(arrays_.form));
  }
  PlaneState own_plane(int n, int x) const {
    return {origin(states_[n], x), nullptr, state_stride_};
  }
  void expand(RingKernels::Expand kernel, const Ring& ring, int x);
  void release_coefficients(Held& held);
  void play_back(int n, int x);
  void note_state(int n, const Held& held);

  const Rows& rows_;
  const Selection& awake_;
  const Arrays& arrays_;
  const RingKernels& kernels_;
  Reach reach_;
  std::ptrdiff_t record_size_;
  std::ptrdiff_t state_stride_ = 0;
  LentScratch lent_{Scratch::rings};
  Ring coefficients_;
  Ring changes_;
  Ring sums_;
  std::array<Ring, taped_stride> states_;
  double* carries_ = nullptr;
  std::vector<Held> held_coefficients_;
  std::array<std::array<Held, 2 * taped_stride>, taped_stride> held_states_;
  SpreadParity parity_;
};

}  // namespace adhex::model
