// The unit of storage and of work. See pencils.hpp for the layout.
#pragma once

#include <cstddef>

namespace adhex::model {

/// The cells along z that a pencil holds side by side: one cache line, whatever the vector width.
inline constexpr int pencil_width = 8;
inline constexpr std::ptrdiff_t line_bytes = pencil_width * sizeof(double);

/// An array of Tensors has these lines, one after the other, for each line of a field.
inline constexpr int tensor_lines = 6;

/// A stretch of one pencil along y, over which it and its three upper neighbours are contiguous.
/// Row y of each is at its offset plus y * pencil_width. Where a neighbour is not stored, that is
/// the place of some other finite values, which only inactive elements read.
struct Run {
  int pencil;
  int y_begin;
  int y_end;
  bool continues;  ///< Whether another run of the pencil ends at y_begin.
  std::ptrdiff_t here;
  std::ptrdiff_t next_x;
  std::ptrdiff_t next_z;
  std::ptrdiff_t next_xz;
};

}  // namespace adhex::model
