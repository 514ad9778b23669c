// One block's side of L-BFGS: the ops that read past iterates. Each takes one pass over them.
#pragma once

#include "fit/field_op.hpp"
#include "fit/registers.hpp"

namespace adhex::fit {

class Registers;

/// The sums of a Record.
std::vector<ExactSum> compare(const Range& range, const Values& earlier, const Values& later);

std::vector<ExactSum> products(const Products& op, const std::string& component,
                               const Registers& registers);

void pose(const Pose& op, Registers& registers);

std::vector<ExactSum> step_products(const StepProducts& op, const std::string& component,
                                    const Registers& registers);

void move_levels(const Move& op, const std::string& component, const Registers& registers,
                 Values& levels);

}  // namespace adhex::fit
