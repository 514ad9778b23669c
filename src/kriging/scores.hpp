// What a result says of a predicted map.
#pragma once

#include <optional>

namespace adhex::kriging {

/// At recorded points that the prediction did not use.
struct Errors {
  int points = 0;
  double map = 0;            ///< RMS, in ms
  double interpolation = 0;  ///< The same for the best blend that knows no physics.
  double covered = 0;        ///< The share that lies in the map's intervals.
};

struct Scores {
  double physics = 0;  ///< The simulation's share in the map.
  int points = 0;      ///< That it rests on.
  int taken_back = 0;  ///< Those of them that the fit had set aside.
  Errors cross_validated;
  std::optional<Errors> held_out;
};

}  // namespace adhex::kriging
