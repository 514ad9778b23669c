// What a fit says of itself: why its search ended, and what its checks have found since. The text
// is made last, and no code reads it.
#pragma once

#include <string>
#include <vector>

#include "fit/reason.hpp"

namespace adhex::fit {

/// What a check looks at. Saves and results hold these numbers, so a new concern takes an unused
/// one.
enum class Concern : std::uint8_t {
  earlier_release = 0,  ///< All that such a one had written.
  residuals = 1,
  search = 2,
  start = 3,
  signal_clock = 4,
  weak_site = 5,
  moved_site = 6,
  direction = 7,
  dropped_site = 8,
  few_points = 9,
  rim = 10,
  rival = 11,
  flattened_patch = 12,
  level_of_durations = 13,
  overhang = 14,
  error_bars = 15,
  fast_patch = 16,
  one_sided_wall = 17,
};

struct Verdict {
  struct Note {
    Concern concern = Concern::earlier_release;
    bool fails = false;  ///< If so, the fit has not converged.
    std::string sentences;
    ADHEX_FIELDS(concern, fails, sentences)
  };
  Reason reason;
  std::vector<Note> notes;
  ADHEX_FIELDS(reason, notes)

  /// Neither adds anything if there are no sentences.
  void fail(Concern concern, std::string sentences) { add({concern, true, std::move(sentences)}); }
  void remark(Concern concern, std::string sentences) {
    add({concern, false, std::move(sentences)});
  }

  bool has(Concern concern) const;
  std::string text() const;

 private:
  void add(Note note) {
    if (!note.sentences.empty()) notes.push_back(std::move(note));
  }
};

}  // namespace adhex::fit
