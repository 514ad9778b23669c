// A block's part of a beat's frames. Each goes to the disks as soon as its round is over, as a
// piece of the result, so a block holds the frames of two rounds at most. See saves.hpp for their
// numbers.
//
// A frame may come from a state in which a bit has flipped. But only a save or the pass's end makes
// it count, and the block checks its state before either.
#pragma once

#include "base/fingerprint.hpp"
#include "model/stepper.hpp"
#include "sweep/ops.hpp"
#include "sweep/requests.hpp"

namespace adhex::sweep {

class Movie {
 public:
  using Digests = std::map<std::string, Digest>;

  /// All must outlive it.
  Movie(const model::Problem& problem, const Cells& cells, model::Stepper& stepper,
        Context& context)
      : problem_(problem), cells_(cells), stepper_(stepper), context_(context) {}

  void begin_beat(const Forward& op);
  /// Before a round of the first sweep. Returns whether that has frames.
  bool aim(int round);
  /// After such a round.
  Routine write(int round);
  /// Waits until all frames so far are on two machines.
  Routine flush();

  /// Of the frames that have been written since begin_beat(), by their names.
  const Digests& digests() const;

 private:
  const std::vector<int>& steps() const { return problem_.beats[beat_].frames; }

  const model::Problem& problem_;
  const Cells& cells_;
  model::Stepper& stepper_;
  Context& context_;
  int beat_ = 0;
  std::uint32_t first_save_ = 0;
  std::size_t next_ = 0;  ///< The first frame that has not been written.
  std::vector<model::Exposure> exposures_;
  bool is_writing_ = false;
  Digests digests_;
  Fingerprint sum_of_digests_ = 0;  ///< Of each entry's fingerprint.
};

}  // namespace adhex::sweep
