// Compares each recorded point's residual with those of its nearest neighbours.
//
// A wrong annotation differs from all its neighbours, by more than tissue could cause, and is set
// aside. A scar delays several points and those behind them, and is not. What is left should be
// noise, in which a residual says nothing of its neighbours'.
//
// A beat's few points are gathered and screened together. Where it has many, they lie so close
// that each tile of a block screens its own, but for its strays: see strays.hpp. Points that are
// held out, or have no weight, take no part.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/exact_sum.hpp"
#include "fit/patches.hpp"
#include "fit/set_aside.hpp"
#include "fit/strays.hpp"
#include "model/observables/sums.hpp"
#include "model/problem.hpp"
#include "model/residual.hpp"

namespace adhex::fit {

/// Among fewer, a point's neighbours are most of the others.
inline constexpr std::size_t fewest_screened = 20;

/// Whether a beat's points are screened together.
bool gathers(const model::Problem& problem, const model::Beat& beat);

inline bool sets_aside(const model::Beat& beat) {
  return beat.recording && beat.recording->screened;
}

/// The most points in a beat's list of those that it sets aside, which is part of each save.
std::size_t most_set_aside(const model::Problem& problem);

inline bool takes_no_part(const model::Residual& point) {
  return point.weight == 0 || point.held_out;
}

inline bool is_incomparable(const model::Residual& point) {
  return takes_no_part(point) || !point.reached;
}

/// What the residuals of a beat's traces or signals are like.
struct WaveformFindings {
  double values = 0;   ///< How many are fitted.
  double stretch = 0;  ///< The sum of the squares of their model::TraceValue::stretch.
  std::optional<double> correlation;  ///< From one value to the next.
  ADHEX_FIELDS(values, stretch, correlation)
  bool operator==(const WaveformFindings&) const = default;
};

/// The same residuals before any smoothing, and in the recording's own units.
struct RawWaveforms {
  std::optional<double> correlation;
  std::optional<double>
      held_out_ratio;  ///< Their RMS in the held-out rows, over that in the others.
  ADHEX_FIELDS(correlation, held_out_ratio)
  bool operator==(const RawWaveforms&) const = default;
};

/// What a beat's residuals look like.
struct Findings {
  std::vector<std::uint64_t> set_aside;  ///< Sorted values of Residual::point.
  std::uint64_t suspects = 0;            ///< Those, and any past most_set_aside().
  /// How many points of equal weight the fitted ones are worth.
  double points = 0;
  double rms = 0;     ///< Over the fitted points, a pixel counting with its mean. In ms.
  double spread = 0;  ///< The deviation of their recorded times, in ms.
  /// The mean product of a residual and its neighbours' mean, over the mean square. Near 0 for
  /// noise, and near 1 for a smooth pattern. Too few points give none.
  std::optional<double> correlation;
  /// The same for the traces' residuals, from one step to the next.
  std::optional<double> trace_correlation;
  /// Their deviation over the one that their mean size implies. It is 1 for normal noise, and more
  /// where a few points hold most of the residual. A weight need not be an inverse variance, so it
  /// is the less of two: with the weights and without.
  std::optional<double> unevenness;
  double count = 0;         ///< Of the fitted points, whatever their weights. 0 in a save of 0.2.0.
  double trace_values = 0;  ///< How many values of traces are fitted.
  double trace_stretch = 0;  ///< The sum of the squares of their model::TraceValue::stretch.
  WaveformFindings signals;
  RawWaveforms raw_traces;  ///< These two are empty in a save of 0.4.0.
  RawWaveforms raw_signals;
  Patches unexplained;
  bool has_unlisted = false;  ///< Whether more points are set aside than `set_aside` has room for.
  /// ms: the RMS time between the run's end and the recordings that no front has reached.
  std::optional<double> unreached_by;
  ADHEX_FIELDS(set_aside, suspects, points, rms, spread, correlation, trace_correlation, unevenness,
               count, trace_values, trace_stretch, signals, raw_traces, raw_signals, unexplained,
               has_unlisted, unreached_by)
  /// Smoothing would make white noise correlate.
  std::optional<double> signal_correlation() const {
    return raw_signals.correlation ? raw_signals.correlation : signals.correlation;
  }
  WaveformFindings traces() const { return {trace_values, trace_stretch, trace_correlation}; }
  /// For a loss to leave out.
  PointList left_out() const;
  /// For a reader of the result, who knows one that is not listed only by its residual.
  bool leaves_out(const model::Residual& point) const;
  double fitted() const { return count > 0 ? count : points; }
  bool operator==(const Findings&) const = default;
};

/// The screening of some of a beat's points. It adds up over the blocks, in any order.
class Screening {
 public:
  Screening() = default;
  explicit Screening(std::size_t most_set_aside, bool of_repolarisation = false)
      : most_(most_set_aside), of_repolarisation_(of_repolarisation) {}

  /// Screens these points against each other. Unless it `rejects`, it only measures them.
  void screen(std::vector<model::Residual> points, bool rejects);
  /// The same for one tile's of many, whose strays it gathers instead. `spacing` is as for
  /// nearest_neighbours().
  void screen_tile(std::vector<model::Residual> points, bool rejects,
                   const std::optional<Point>& spacing);
  /// Keeps them for screen_gathered(), with each pixel's parts as one.
  void gather(std::vector<model::Residual> points);
  /// Where more of the gathered points' neighbours may lie, if those within `searched` mm have
  /// come. It has no places once all have theirs.
  Vicinity lacking(double searched, const Grid& grid) const;
  /// Points that are screened elsewhere, with which the gathered ones are compared.
  void add_company(std::span<const model::Residual> points);
  void screen_gathered(bool rejects) { screen(std::exchange(gathered_, {}), rejects); }
  void add_waveform_value(const model::TraceValue& value, model::Output kind);

  void add(const Screening& other);

  /// For residuals that are all greater by `shift` than those that were screened. `end` is the
  /// run's, on the recording's clock.
  Findings findings(double shift, double end = 0) const;

 private:
  struct Suspect {
    double oddness = 0;
    std::uint64_t point = 0;
    ADHEX_FIELDS(oddness, point)
  };
  /// Squares and products are those of pairs of successive residuals.
  enum WaveformSum : std::uint8_t {
    values,
    stretch,
    squares,
    products,
    raw_squares,
    raw_products,
    held_out_values,
    held_out_squares,
    waveform_sums
  };
  /// With r a residual, m its neighbours' mean, and t a recorded time.
  enum Sum : std::uint8_t {
    w,
    ww,
    wr,
    wrr,
    wt,
    wtt,
    near_w,  ///< These five are over the points that have neighbours.
    near_wr,
    near_wm,
    near_wrr,
    near_wrm,
    sized,  ///< These three are over z = sqrt(w) (r - the mean r of the points screened together).
    size,
    size_square,
    plain_size,  ///< These two lack the sqrt(w).
    plain_size_square,
    count,
    tiled,  ///< The points that were screened in their tiles, and the sum of their tiles' usual
            ///< reach.
    tiled_reach,
    unreached_w,
    unreached_wt,
    unreached_wtt,
    of_traces,  ///< Each has the sums of a WaveformSum.
    of_signals = of_traces + waveform_sums,
    sums = of_signals + waveform_sums
  };

  struct Comparison;
  /// Measures and drops those that can't be compared.
  void keep_comparable(std::vector<model::Residual>& points);
  /// Takes its findings on the points that `is_own` names.
  template <class IsOwn>
  void take(const Comparison& compared, IsOwn is_own);
  void suspect(const model::Residual& point, double oddness);
  void measure(const model::Residual& point, std::optional<double> around);
  void measure_sizes(std::span<const model::Residual> points);
  void keep_oddest();
  PointList set_aside() const;
  std::size_t most_patches() const { return most_ / 32; }

  std::size_t most_ = 0;
  bool of_repolarisation_ = false;
  std::vector<model::Residual> gathered_;
  std::vector<model::Residual> company_;
  std::vector<Suspect> oddest_;
  std::uint64_t suspects_ = 0;
  Patches unexplained_;
  std::array<ExactSum, sums> sums_;

 public:
  ADHEX_FIELDS(most_, gathered_, oddest_, suspects_, sums_, of_repolarisation_, company_,
               unexplained_)
};

}  // namespace adhex::fit
