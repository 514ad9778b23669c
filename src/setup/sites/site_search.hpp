// The sites that explain a recording's signals.
//
// Signals have many explanations, whose maps lie far apart, and the best one on a CoarseHeart is
// often not the true one. So many searches are made. The mean of their maps is nearer the truth
// than the best one's, and the sites that are taken are those that also come near that mean.
#pragma once

#include "setup/sites/annealer.hpp"

namespace adhex::setup {

/// The first is the one to take. The others are about as good, and have no more sites. No bit
/// depends on the threads.
std::vector<Explanation> explain_signals(const SiteQuestion& question, int threads);

}  // namespace adhex::setup
