// What a fit's checks need to know of the tissue that it takes as given.
#pragma once

namespace adhex::fit {

/// A job gives no anisotropy if its two conductivities differ by no more than this share. Equal
/// velocities give unequal ones, since each is converted for its own direction on the grid.
inline constexpr double isotropic_within = 0.2;

/// An optional input of a fit that holds an earlier fit's fields fixed: that fit's trust in them.
inline const char* const held_trust_name = "held.trust";

}  // namespace adhex::fit
