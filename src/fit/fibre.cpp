#include "fit/fibre.hpp"

#include <algorithm>

namespace adhex::fit {

// Squaring a symmetric tensor over and over leaves only its main eigenvector in each row.
Point mean_fibre(Tensor tensor) {
  constexpr int squarings = 40;
  for (int n = 0; n < squarings; ++n) {
    const double trace = tensor[0][0] + tensor[1][1] + tensor[2][2];
    if (trace == 0) return {1, 0, 0};
    const Tensor last = tensor;
    for (int i = 0; i < 3; ++i) {
      for (int j = 0; j < 3; ++j) tensor[i][j] = dot(last[i], last[j]) / (trace * trace);
    }
  }
  return normalised(std::ranges::max(tensor, {}, [](const Point& row) { return dot(row, row); }));
}

}  // namespace adhex::fit
