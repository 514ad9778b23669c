// Whether the points that a fit has set aside are wrong, or only beyond its model.
//
// Wrong annotations lie here and there. The points of a dense infarct lie together, and a fit whose
// bounds don't let it be so slow sets them all aside. A map without them would miss the infarct.
#pragma once

#include "kriging/predicted_map.hpp"

namespace adhex::kriging {

/// All points if the fitted ones show that the model is wrong. So too if most of the others lie
/// together, in groups that are each off in one direction. Otherwise only the fitted ones and such
/// groups.
std::vector<RecordedPoint> believed_points(const Evidence& evidence);

}  // namespace adhex::kriging
