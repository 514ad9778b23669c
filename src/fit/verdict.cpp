#include "fit/verdict.hpp"

#include <algorithm>

namespace adhex::fit {

bool Verdict::has(Concern concern) const {
  return std::ranges::count(notes, concern, &Note::concern) > 0;
}

std::string Verdict::text() const {
  std::string text = reason.sentence();
  const auto failed = std::ranges::find_if(notes, &Note::fails);
  if (reason.kind == Reason::Kind::minimum && failed != notes.end()) {
    text = "Stopped: the loss has stopped falling, but ";
    text += failed->concern == Concern::residuals ? "the residuals do not look like noise."
                                                  : "the fields are in doubt.";
  }
  for (const Note& note : notes) {
    // Two checks may come to the same advice.
    if (text.find(note.sentences) != std::string::npos) continue;
    text += (text.empty() ? "" : " ") + note.sentences;
  }
  return text;
}

}  // namespace adhex::fit
