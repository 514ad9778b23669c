// Conduction velocities in place of conductivities. A velocity is that of a plane front on the
// job's own grid and at its step, along or across a typical fibre. It is timed under all the job's
// conditions, and tuned to the middle of their speeds. Where those lie far apart there is none.
#pragma once

#include "protocol/job.hpp"
#include "setup/cutters/cutting.hpp"

namespace adhex::setup {

/// Whether it gives a field or a bound in m/s.
bool has_velocities(const JobFile& file);

/// The field that the file gives, where an earlier fit's has taken its place as `spec`.
FieldSpec first_guess(const JobFile& file, const FieldSpec& spec);

/// Whether the job takes the field from an earlier fit, and holds it fixed.
bool holds_fitted(const JobFile& file, const std::string& name);

struct Tuning {
  SpeedTables tables;  ///< For each velocity that a fit's result gives.
  Notes notes;
  std::string refusal;  ///< Why its velocities can't hold, or empty.
  std::vector<Doubt> doubts;

  /// Throws the refusal, and raises the doubt. Neither counts at a step that is only tried.
  void judge(const Accepted& accepted);
};

/// Turns the file's velocities into conductivities. `problem` has its grid, partition, model and
/// dt.
Tuning tune_conductivities(JobFile& file, ArrayShelf& shelf, const model::Problem& problem,
                           int threads);

/// For a fit that has no velocities: the tables by which its result gives them, if it can.
SpeedTables tables_for_result(const JobFile& file, ArrayShelf& shelf, const model::Problem& problem,
                              int threads);

}  // namespace adhex::setup
