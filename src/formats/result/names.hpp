// The arrays that a result's folder has beside the job's outputs.
#pragma once

#include <string>

namespace adhex::formats {

inline std::string held_out_name(int beat) { return "held_out_" + std::to_string(beat); }
inline std::string predicted_name(int beat) { return "predicted_" + std::to_string(beat); }
/// Of the image that says where `array` has a value.
inline std::string value_mask_name(const std::string& array) { return "has_" + array; }

}  // namespace adhex::formats
