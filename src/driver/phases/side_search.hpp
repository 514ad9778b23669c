// A side search puts a fit's result to a test, or measures its error. It may not cost that result,
// and one that has not decided its question leaves that question open.
#pragma once

#include "driver/phases/search.hpp"

namespace adhex::driver {

enum class SideEnd : std::uint8_t {
  not_yet,
  decided,  ///< The blocks have its final fields and their run.
  stopped,  ///< At the user's request.
  failed,   ///< A run has blown up.
};

/// Runs `work`, unless one of its runs blows up. That evaluation is then given up.
Routine attempt(Fit& fit, Routine work, bool& has_failed);

/// One step of a side search.
Routine step_aside(Fit& fit, Search& search, SideEnd& end);

/// What a trial is to find out.
struct Question {
  fit::Concern concern;
  std::string whether;
  std::string_view cure;  ///< How a job can answer it without a trial.
};

/// For a trial that has stopped or failed: the verdict fails, and nothing will have any trust.
void leave_open(const Question& question, SideEnd end, saves::Ending& ending);

}  // namespace adhex::driver
