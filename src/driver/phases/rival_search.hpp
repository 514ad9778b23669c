// A search that is made again under another assumption, beside the fit's result. These compare the
// two, once it has ended and the blocks have its fields.
#pragma once

#include "driver/phases/fitted.hpp"
#include "driver/phases/search.hpp"

namespace adhex::driver {

/// Two fields agree within this factor.
inline constexpr double agreeing_ratio = 1.15;

/// Twice the logarithm of the odds by which the recordings prefer the rival's fit.
double preference_for(const Search& rival, const Fitted& fitted);

sweep::Names fitted_conductivities(const fit::Settings& settings);

/// Sets `marks` to 1 in the cells in which a fitted field is off `other` by over that ratio, either
/// way. The others keep their 0 or 1.
void add_differing(const std::string& field, const fit::Multiple& other, double ratio,
                   const std::string& marks, Ops& ops);

}  // namespace adhex::driver
