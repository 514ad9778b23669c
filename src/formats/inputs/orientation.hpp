// A plain array has no affine. Beside an image whose voxels do not run along +x, +y and +z, it may
// be indexed as the grid is, or as those voxels are, from which it was perhaps made.
#pragma once

#include <string>
#include <vector>

#include "formats/array.hpp"
#include "formats/inputs/reporter.hpp"
#include "grid/grid.hpp"

namespace adhex::formats {

struct NamedImage {
  std::string name;
  ArrayPtr array;
  int components = 1;
};

Affine affine_of(const Grid& grid);

/// The array, with an image's affine if its shape or the cells that it fills show that it was made
/// from that image. If the two readings differ and nothing decides, it raises "orientation".
ArrayPtr oriented(const ArrayPtr& array, int components, const Grid& grid,
                  const std::vector<NamedImage>& images, const Reporter& reporter);

}  // namespace adhex::formats
