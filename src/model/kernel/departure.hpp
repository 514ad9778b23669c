// How far a few cells' voltages are from a given one: what the band's rule asks of a block.
#pragma once

#include "model/kernel/links.hpp"

namespace adhex::model {

/// See Departure in band/rule.hpp. `stored` lists all lines of `rows`.
double largest_departure(const Rows& rows, const Lists& stored, const double* voltage,
                         const Box& cells, double rest);

}  // namespace adhex::model
