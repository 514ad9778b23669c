// The inputs and outputs of a beat's repolarisation, its end states and its frames.
#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

namespace adhex::model {

inline std::string repolarisation_name(int beat) { return fmt::format("repolarisation_{}", beat); }
/// As observed_name() and weights_name() are for activation times.
inline std::string observed_repolarisation_name(int beat) {
  return "observed_" + repolarisation_name(beat);
}
inline std::string repolarisation_weights_name(int beat) {
  return "weights_" + repolarisation_name(beat);
}
/// 1 in the cells of the held-out pixels of such a map, if a fit takes those as electrodes.
inline std::string held_out_pixels_name(int beat) {
  return observed_repolarisation_name(beat) + "_held_out";
}

inline std::string initial_name(const std::string& state, int beat) {
  return fmt::format("initial_{}_{}", state, beat);
}
inline std::string final_name(const std::string& state, int beat) {
  return fmt::format("final_{}_{}", state, beat);
}
inline std::string final_cotangent_name(const std::string& state, int beat) {
  return "observed_" + final_name(state, beat);
}
/// `name_of` is one of those three.
inline std::vector<std::string> names_of_states(std::string (*name_of)(const std::string&, int),
                                                std::vector<std::string> states, int beat) {
  for (std::string& state : states) state = name_of(state, beat);
  return states;
}

inline std::string movie_name(int beat) { return fmt::format("voltage_{}", beat); }
inline std::string frame_name(int beat, std::size_t frame) {
  return fmt::format("{}_{:04}", movie_name(beat), frame);
}

}  // namespace adhex::model
