// Between a fit's forward and reverse passes: which recorded points count. See fit/screen.hpp.
//
// The points that an evaluation sets aside depend on its own residuals alone, so a block that
// repeats it finds the same. A trial is also measured without those of the last accepted iteration,
// since only then can their misfits be compared.
#pragma once

#include "driver/batch.hpp"
#include "driver/measures.hpp"
#include "driver/stages.hpp"
#include "saves/job_state.hpp"

namespace adhex::driver {

struct Screened {
  std::optional<fit::Findings> findings;
  std::optional<fit::Findings> of_repolarisation;
  std::optional<double> misfit_as_before;
  std::vector<fit::Front> sites;
  ADHEX_FIELDS(findings, of_repolarisation, misfit_as_before, sites)
};

/// Of one batch.
struct Screener {
  const model::Problem& problem;
  Stages& stages;
  Batch batch;
  int tick;
  Leeway leeway;
  const saves::LeftOut& left_out;

  /// Sets the wrong annotations aside, and measures the beats again without them.
  Routine run(sweep::Totals& measured, std::vector<Screened>& screened) const;

 private:
  /// Asks the blocks for the points near the strays of `found`, ever further from them.
  Routine seek_company(std::vector<model::Alignment> alignments, sweep::Totals& found) const;
  Routine run_once(sweep::Totals& measured, std::vector<Screened>& screened,
                   const std::vector<model::Alignment>& alignments) const;
};

}  // namespace adhex::driver
