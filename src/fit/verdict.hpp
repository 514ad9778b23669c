// What a fit says of itself: why its search ended, and what its checks have found since. The text
// is made last, and no code reads it.
#pragma once

#include <string>
#include <vector>

#include "fit/reason.hpp"

namespace adhex::fit {

/// What a check looks at. They are in the order of a fit's phases.
enum class Concern : std::uint8_t {
  earlier_release,  ///< All that such a one had written.
  residuals,
  search,
  start,
  signal_clock,
  weak_site,
  moved_site,  ///< The first of those that are found with the trust, or after it.
  direction,
  dropped_site,
  few_points,
  rim,
  rival,
  flattened_patch,
  level_of_durations,
  overhang,
  error_bars,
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
