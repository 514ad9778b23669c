#include "model/residual.hpp"

#include <algorithm>
#include <tuple>

namespace adhex::model {

void join_pixels(std::vector<Residual>& residuals) {
  std::ranges::sort(residuals, {}, [](const Residual& part) {
    return std::tie(part.point, part.weight, part.recorded, part.simulated);
  });
  std::size_t count = 0;
  for (const Residual& part : residuals) {
    if (count == 0 || residuals[count - 1].point != part.point) {
      residuals[count++] = part;
      continue;
    }
    Residual& pixel = residuals[count - 1];
    pixel.weight += part.weight;
    pixel.recorded += (part.recorded - pixel.recorded) * part.weight / pixel.weight;
    pixel.simulated += (part.simulated - pixel.simulated) * part.weight / pixel.weight;
    pixel.reached = pixel.reached && part.reached;
    pixel.conductivity = std::max(pixel.conductivity, part.conductivity);
  }
  residuals.resize(count);
}

}  // namespace adhex::model
