// What a recorder does to signals: it filters them, and keeps a clock of its own. A job may leave
// either open. It is then found anew for each simulation, as the gain is.
#pragma once

#include "model/observables/delay.hpp"
#include "model/observables/filter.hpp"

namespace adhex::model {

struct Recorder {
  double offset = 0;  ///< As Term::offset.
  Filter filter;
  double chest_gain = 1;  ///< See lead_groups.hpp. Term::raise_chest_leads() applies it.

  /// Filters each row of so many `columns`, which are `interval` ms apart, and then delays it.
  void record(std::span<double> rows, std::size_t columns, double interval) const;
  /// The transpose of that.
  void gather(std::span<double> rows, std::size_t columns, double interval) const;
};

/// That which leaves the least misfit, with no first guess. Without a `filter`, it has the beat's
/// own but for the Term::open_filter. The chest gain is always found.
Recorder best_recorder(const Waves& waves, const Beat& beat, std::optional<double> offset,
                       std::optional<Filter> filter, FilterForms forms = FilterForms::all);

}  // namespace adhex::model
