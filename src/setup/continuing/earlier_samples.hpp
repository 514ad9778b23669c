// The samples of an earlier fit, from which a forward job gets its intervals.
#pragma once

#include "formats/job/earlier_result.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

/// Once the job has that fit's fields. `wanted` is its fit.samples, `kept` its fit.keep_own, and
/// `sources` are all of that fit's.
void take_samples(const EarlierResult& earlier, const Entry& wanted, const Names& kept,
                  const std::map<SourcePlace, EarlierSource>& sources, JobFile& job);

}  // namespace adhex::setup
