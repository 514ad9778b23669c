// A doubt is a sign that a job would most likely give a wrong answer. It refuses the job as bad
// input, before or after the run, unless the user has weighed it and accepts it by name.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/fields.hpp"

namespace adhex {

/// Names of doubts, or "all".
using Accepted = std::vector<std::string>;

struct Doubt {
  std::string_view name;  ///< One of doubt_names().
  std::string finding;    ///< What is wrong, with its figure. No full stop.
  std::string cure;       ///< What to change, starting with a capital. No full stop.
};

/// Every name that `accept` takes. docs/troubleshooting.md describes each.
const std::vector<std::string>& doubt_names();

bool accepts(const Accepted& accepted, std::string_view name);

/// Throws a bad-input Failure with the finding, the cure and the name, unless the name is accepted.
/// Then it returns a note of the finding for the result.
std::string raise_doubt(const Accepted& accepted, const Doubt& doubt);

/// A front's speed on the job's grid and step over its converged speed, less 1, in typical tissue.
/// It is -1 where the front stops, and unset for a direction that the grid does not have.
struct SpeedError {
  std::optional<double> along;
  std::optional<double> across;
  ADHEX_FIELDS(along, across)
};

/// "is 3% slow along the fibres and is 12% slow across them". Empty if neither is known.
std::string describe(const SpeedError& error);

/// How fast a plane front travels at one place.
struct SpeedSample {
  std::array<double, 3> at{};     ///< In mm.
  std::array<double, 3> fibre{};  ///< Of any length.
  double along = 0;               ///< In mm/ms, as is the next.
  double across = 0;
  ADHEX_FIELDS(at, fibre, along, across)

  static constexpr std::size_t in_a_job = 256;
};

/// What the client found of a cardiac job, for its result.
struct Appraisal {
  SpeedError speed_error;                  ///< For a fit, at its first guess.
  std::vector<std::uint64_t> paced_cells;  ///< For each beat.
  /// mm/ms along each axis, in typical tissue; 0 if that is not known.
  std::array<double, 3> front_speed{};
  double front_foot = 0;  ///< ms in which the voltage ahead of a front grows e times: D / c^2.
  std::vector<SpeedSample> speeds;  ///< At random cells of a large job, for its placement.
  ADHEX_FIELDS(speed_error, paced_cells, front_speed, front_foot, speeds)
};

}  // namespace adhex
