// The sums over a beat's observations, from which its loss follows. They are exact, so the blocks'
// can be added in any order.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/exact_sum.hpp"
#include "model/observables/filter.hpp"

namespace adhex::model {

/// The kinds of output that a beat may yield. Each has an Observable.
enum class Output : std::uint8_t { times, traces, signals, repolarisation, states };
/// Those that are summed over the blocks come last.
inline constexpr std::array all_outputs{Output::times, Output::traces, Output::repolarisation,
                                        Output::states, Output::signals};

template <class T>
struct ByOutput {
  T times{};
  T traces{};
  T signals{};
  T repolarisation{};
  T states{};
  ADHEX_FIELDS(times, traces, signals, repolarisation, states)

  T& operator[](Output kind) {
    return *std::array{&times, &traces, &signals, &repolarisation, &states}[static_cast<int>(kind)];
  }
  const T& operator[](Output kind) const { return const_cast<ByOutput&>(*this)[kind]; }
};

/// Of one kind of output. An observation has the weight w and the residual r, which is the aligned
/// value less the recorded one. A cotangent counts as the weight of a residual that is the value
/// itself. A kind leaves those at 0 that mean nothing to it.
struct LossSums {
  ExactSum weight;
  ExactSum residual;  ///< w r, without the `unreached_residual`
  ExactSum square;    ///< w r^2
  ExactSum held_out_weight;
  ExactSum held_out_square;
  ExactSum unreached_weight;
  ExactSum product;           ///< Of the simulated and the recorded values.
  ExactSum simulated_square;  ///< With `product`, it gives the best gain. Of times: w t^2.
  /// w^2, w^2 r and w^2 r^2 of the times that a front has reached, which have a derivative.
  ExactSum pull_weight;
  ExactSum pull_residual;
  ExactSum pull_square;
  ExactSum never;  ///< The cells that have no value.
  ExactSum late;   ///< Those that got one in the last 5% of the steps.
  /// w r and w r^2 of a fit's times that no front has reached.
  ExactSum unreached_residual;
  ExactSum unreached_square;
  /// These four are those with which signals were compared, from the block that holds them.
  ExactSum offset;        ///< ms
  ExactSum low_pass;      ///< Hz
  ExactSum filter_order;  ///< It is negative if the filter is not causal.
  ExactSum chest_gain;    ///< It is 0 unless the beat has one.
  ADHEX_FIELDS(weight, residual, square, held_out_weight, held_out_square, unreached_weight,
               product, simulated_square, pull_weight, pull_residual, pull_square, never, late,
               unreached_residual, unreached_square, offset, low_pass, filter_order, chest_gain)

  void note(const Filter& filter);
  /// The one that was noted, whose high-pass is that of `given`.
  Filter filter_like(Filter given) const;
};

struct BeatSums : ByOutput<LossSums> {
  /// How many they are as a list, which is the form in which they travel.
  static constexpr std::size_t count = all_outputs.size() * sizeof(LossSums) / sizeof(ExactSum);

  std::vector<ExactSum> list() const;
  /// From the beginning of `list`.
  static BeatSums from(std::span<const ExactSum> list);
};

/// How simulated values are brought onto a recording: times by an offset, which counts from
/// Beat::clock, and waveforms by a gain. Signals have an offset of their own, and a filter.
struct Alignment {
  double offset = 0;
  ByOutput<double> gains{1, 1, 1, 1, 1};
  double least_smoothing = 0;  ///< ms. A fit begins with more than its beats' own Term::smoothing.
  std::optional<double> signal_offset =
      0;  ///< As Term::offset. Without one, the loss finds the best.
  std::optional<Filter> signal_filter = Filter();  ///< Likewise.
  FilterForms filter_forms = FilterForms::all;     ///< Those among which it does.
  std::optional<double> chest_gain = 1;            ///< As `signal_offset`. See lead_groups.hpp.
  ADHEX_FIELDS(offset, gains, least_smoothing, signal_offset, signal_filter, filter_forms,
               chest_gain)
};

}  // namespace adhex::model
