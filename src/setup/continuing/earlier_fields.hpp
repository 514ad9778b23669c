// The fields of an earlier result. Each takes the place of the job's own, unless `fit.keep_own`
// names it.
#pragma once

#include "formats/job/earlier_result.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

/// A fit's unknowns must have been read. `kept` has the names of the fields that stay the job's.
void take_fields(const EarlierResult& earlier, const Names& kept, JobFile& job);

}  // namespace adhex::setup
