// A fit's predicted maps: see kriging/predicted_map.hpp. They follow from the job and its outputs
// alone, so whoever fetches the result makes them, and the job has nothing to save.
#pragma once

#include "formats/result/assemble.hpp"

namespace adhex::formats {

/// The beat's map and its intervals' ends. None unless it is a fit's, with enough recorded times.
std::vector<std::string> predicted_names(const Result& result, int beat);

/// Whether any of those of any beat is made from this array.
bool is_for_predicted_map(const Result& result, const std::string& array);

/// Adds those arrays to `canvases`, and their scores to `result`. `residuals` are residuals_of()
/// the beat's times. If an input is lost, it throws before it creates any.
void add_predicted_map(Result& result, int beat, std::vector<model::Residual> residuals,
                       const std::function<Canvas(const std::string& name)>& create,
                       Canvases& canvases, int threads);

/// Whether a field that decides the speed is lacking, so that no map can be predicted.
bool lacks_tissue(const Result& result);

}  // namespace adhex::formats
