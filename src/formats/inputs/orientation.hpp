// A plain array has no affine. Beside an image whose voxels are not stored along +x, +y and +z, it
// may be indexed as the grid is, or as those voxels are, from which it was perhaps made.
#pragma once

#include <string>
#include <vector>

#include "formats/array.hpp"
#include "formats/inputs/reporter.hpp"
#include "grid/grid.hpp"

namespace adhex::formats {

/// Where a field has values. That tells what its empty cells can show. One that `may_be_zero` fills
/// the tissue too, as a state or a current's conductance does.
enum class Support : std::uint8_t { tissue, all_tissue, recorded, may_be_zero, anywhere };

struct NamedField {
  std::string name;  ///< For messages.
  ArrayPtr array;
  int components = 1;
  Support support = Support::anywhere;
};

Affine affine_of(const Grid& grid);

/// Whether it is an image, or has named axes, and is stored otherwise than the grid is indexed.
bool is_turned(const NamedField& field);

/// The field, placed as one of the `turned` if its shape or the cells that it fills show that it
/// was made from that one. If two readings differ and nothing decides, it raises "orientation".
/// `mask` has been placed already. It is null if there is none, or if it is the field.
ArrayPtr oriented(const NamedField& field, const Grid& grid, const std::vector<NamedField>& turned,
                  const ArrayPtr& mask, const Reporter& reporter);

}  // namespace adhex::formats
