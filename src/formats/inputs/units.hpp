// Numbers that would be ordinary in another unit. They are only pointed out, never converted: the
// user may mean them. Each function adds to `notes` if it has a doubt. They know the scales of
// heart tissue, and are for equations that have a conductivity.
#pragma once

#include "formats/inputs/cutting.hpp"

namespace adhex::formats {

void doubt_spacing(const Grid& grid, Notes& notes);
void doubt_step(double dt, Notes& notes);
void doubt_conductivity(const Spread& sigma_l, Notes& notes);
void doubt_times(const std::string& beat, const Spread& times, double duration, Notes& notes);
void doubt_voltage(const std::string& beat, const Spread& traces, double rest, double threshold,
                   Notes& notes);

}  // namespace adhex::formats
