// What a command says of a result's timeline.
#pragma once

#include "app/terminal.hpp"
#include "protocol/outcome.hpp"

namespace adhex::app {

/// Names the nodes that set the pace, and why. It adds nothing for a job on one node.
void add_pace_rows(Table& rows, const Outcome& outcome);

/// Where the mean thread's time went.
Table time_table(const Outcome& outcome);

}  // namespace adhex::app
