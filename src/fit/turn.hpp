// The ops that rotate fibres.
//
// Where the fibres and both conductivities are fitted, a cell can match the times with sigma_t
// above sigma_l, and its fibre across the fast direction. Such a cell is "crossed". Turning its
// fibre by a right angle and exchanging the two changes nothing in a sheet, and in a wall it leads
// to the minimum that descent can't reach.
#pragma once

#include <optional>

#include "fit/field_op.hpp"

namespace adhex::fit {

class Registers;

/// None unless all three are fitted.
std::optional<Anisotropy> fitted_anisotropy(const Settings& settings);

std::vector<ExactSum> sum_torque(const SumTorque& op, const Registers& registers);
void rotate(const Rotate& op, Registers& registers);

double count_crossed(const CountCrossed& op, const Registers& registers);

void turn_levels(const TurnLevels& op, const Grid& grid, Registers& registers);
void turn_targets(const Anisotropy& of, const Grid& grid, Registers& registers);
void turn_targets(const Anisotropy& of, const Grid& grid, Fields& fields);

}  // namespace adhex::fit
