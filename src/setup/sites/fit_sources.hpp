// How far a fit may move its sources, and where a continued one takes them up.
#pragma once

#include <list>

#include "setup/cutters/beats.hpp"

namespace adhex::setup {

/// Says that the beat does not take that source.
std::string note_on_site_left(const BeatSpec& beat, const EarlierSource& earlier);

/// Once a fit has its beats and its clocks. Returns the sources that go on from an earlier fit.
std::set<SourcePlace> settle_sources(const JobFile& file, const std::list<BeatCutter>& beats,
                                     Job& job, Notes& notes);

/// If not, this fit has found its site elsewhere than the earlier one did.
bool is_same_site(const EarlierSource& earlier, const model::Stimulus& source, const Grid& grid);

}  // namespace adhex::setup
