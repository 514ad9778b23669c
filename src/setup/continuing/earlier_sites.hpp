// The pacing sites, clocks and gains of an earlier fit. A beat takes only those of the earlier beat
// that it is: see earlier_beats.hpp.
#pragma once

#include "formats/job/earlier_result.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

/// The sources that result.json lists, by their places in the earlier job.
std::map<SourcePlace, EarlierSource> sources_in(const EarlierResult& earlier);

/// A fit gets `sources` as FitSpec::continued_sources, to start from. Any other job gets them in
/// place of its stimuli, with the clocks and the gains. `pinned` says that no site will move.
void take_beats(const EarlierResult& earlier, const std::map<SourcePlace, EarlierSource>& sources,
                bool pinned, JobFile& job);

}  // namespace adhex::setup
