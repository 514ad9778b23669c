// A sample is another tissue that explains a fit's recordings. It is kept as its changes to the
// fitted tissue, so it takes one field for each unknown, and serves on any grid.
//
// sampler.hpp says how a fit draws samples, and driver/predictor.hpp what a prediction makes of
// them.
#pragma once

#include <functional>

#include "fit/bearings.hpp"

namespace adhex::fit {

inline constexpr int default_samples = 16;
inline constexpr int least_samples = 8;
inline constexpr int most_samples = 64;

/// The most by which another anisotropy raises a conductivity. A fit's step allows for that.
inline constexpr double skew_headroom = 1.5;

/// How samples differ from the fit in one unknown.
struct Change {
  enum class Rule : std::uint8_t {
    factor,  ///< It multiplies each target.
    term,    ///< It is added to the target, within the unknown's bounds.
    turn,    ///< Of the fibres: its axis, times the tangent of half its angle.
  };
  Unknown unknown;
  ADHEX_FIELDS(unknown)

  Rule rule() const;
  /// The arrays that hold it.
  std::vector<std::string> names(int sample) const;
};

/// What a sample has beside its arrays.
struct Sample {
  /// Is added to the logarithm of each cell's conductivity tensor: see bearings.hpp.
  Factors skew{};
  Values sources;  ///< Their numbers, as in model/sources.hpp.
  ADHEX_FIELDS(skew, sources)
};

/// Those that a prediction runs.
struct Samples {
  std::vector<Change> changes;
  std::vector<Sample> list;
  ADHEX_FIELDS(changes, list)
};

std::vector<Change> changes_of(const std::vector<Unknown>& unknowns);
/// The arrays of the first `count` samples.
std::vector<std::string> sample_names(const std::vector<Change>& changes, int count);
bool is_sample_name(std::string_view name);

/// Whether samples have anisotropies of their own, which needs both conductivities to be free.
bool are_skewed(const std::vector<Change>& changes);
/// The parameters in which samples differ. A job must have them as fields.
std::vector<std::string> varied_parameters(const std::vector<Change>& changes);

/// The varied_parameters() of a sample, from the job's own and the sample's arrays, which `read`
/// gives by name. With no `number`, they have only the skew.
Fields varied(const std::vector<Change>& changes, const Factors& skew, std::optional<int> number,
              const Grid& grid, const std::function<const Values&(const std::string&)>& read);

/// `fibre`, after a Change::Rule::turn.
Point turned(const Point& fibre, const Point& turn);
/// The least such turn that takes one fibre to the other, or to its opposite.
Point turn_between(const Point& from, const Point& to);

}  // namespace adhex::fit
