#pragma once

#include "formats/job/section.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

/// Takes all of the earlier fit that this [fit] table names. A fit's unknowns must have been read.
void continue_from(const Section& table, JobFile& job);

}  // namespace adhex::setup
