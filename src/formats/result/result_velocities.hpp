// A fit's velocities, which the client works out from its conductivities.
#pragma once

#include "formats/result_folder.hpp"
#include "grid/cells.hpp"

namespace adhex::formats {

/// A conductivity, or an end of its error bar, in m/s.
struct Velocity {
  std::string name;
  std::string own;     ///< The conductivity.
  std::string other;   ///< The one that an oblique front feels too.
  std::string output;  ///< `own` or an end of it; `other`, if only that is fitted.
  const SpeedTable* table = nullptr;
  const SpeedCurve* curve = nullptr;  ///< In its place, for a fit that 0.2.0 stored.
};

std::vector<Velocity> velocities_of(const Result& result);

/// Whether one of them comes from this output.
bool is_for_velocities(const std::vector<Velocity>& velocities, const std::string& output);

/// In the block at `place`, whose pieces of the outputs that is_for_velocities() are `fitted`. They
/// are NaN if they need an input that is lost.
Values speeds_of(const Velocity& velocity, const Result& result, std::uint32_t place,
                 const Cells& cells, const Fields& fitted);

}  // namespace adhex::formats
