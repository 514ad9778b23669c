// A recorder's filter, through which a simulation passes before it is compared with the recording.
//
// It is a digital Butterworth filter at the rate of the samples. A row is taken to have had its
// first value for ever, so the filter starts at rest.
#pragma once

#include <cstdint>
#include <span>

#include "base/fields.hpp"

namespace adhex::model {

struct Filter {
  static constexpr int highest_order = 8;

  double low_pass = 0;   ///< Hz, or 0 for none. At half the rate or more, it passes every sample.
  double high_pass = 0;  ///< Hz, or 0 for none. It is under half the rate.
  int order = 2;
  bool is_causal = true;  ///< If not, it runs forwards and then backwards, and so delays nothing.
  ADHEX_FIELDS(low_pass, high_pass, order, is_causal)

  bool operator==(const Filter&) const = default;
};

/// Which filters are tried where the causality is open.
enum class FilterForms : std::uint8_t { all, zero_phase, causal };

/// The parts of a filter that are not given. They are those that leave the least misfit.
struct OpenFilter {
  bool low_pass = false;  ///< It may turn out that there is none.
  bool order = false;
  bool causality = false;
  bool in_doubt = false;  ///< If so, they are open only in a search that tries a filter.
  ADHEX_FIELDS(low_pass, order, causality, in_doubt)

  bool any() const { return low_pass || order || causality; }
};

/// Hz: half the rate of samples that are so many ms apart.
inline double highest_frequency(double interval) { return 500 / interval; }

/// Filters each row of so many `columns`, which are `interval` ms apart.
void filter_rows(std::span<double> rows, std::size_t columns, double interval,
                 const Filter& filter);
/// The transpose of that.
void gather_filtered_rows(std::span<double> rows, std::size_t columns, double interval,
                          const Filter& filter);

/// The columns by which its low-pass delays a slow wave.
double lag_of(const Filter& filter, double interval);

}  // namespace adhex::model
