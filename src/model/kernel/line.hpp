// The unit of storage and of work: eight cells along z. See rows.hpp for the layout.
#pragma once

#include <cstddef>
#include <cstdint>

namespace adhex::model {

/// One cache line, whatever the vector width.
inline constexpr int line_width = 8;
inline constexpr std::ptrdiff_t line_bytes = line_width * sizeof(double);

inline constexpr int tensor_members = 6;

/// Which members of a block's Tensors matter. The others are not stored, which changes no bit.
enum class Form : std::uint8_t {
  solid,
  planar,  ///< No fibre has a part along z, and that part is not differentiated.
  sheet,   ///< x is thin.
};

/// `member` counts in the order xx, yy, zz, xy, xz, yz.
constexpr bool has_member(Form form, int member) {
  if (form == Form::sheet) return member == 1 || member == 2 || member == 5;
  return form == Form::solid || member < 4;
}

/// Which line of a record holds a member.
constexpr int line_of(Form form, int member) {
  return form != Form::sheet ? member : member == 5 ? 2 : member - 1;
}

/// An array of Tensors has a record of these lines for each line of a list.
constexpr int record_lines(Form form) {
  return form == Form::solid ? tensor_members : form == Form::planar ? 4 : 3;
}

/// The numbers that a block keeps of each fibre: see Conduction in tissue.hpp.
constexpr int fibre_fields(Form form) { return form == Form::planar ? 1 : 2; }

/// Where a line and its upper neighbours are, from the start of its plane. A neighbour that is not
/// in the list is the line itself, which is also what a thin axis needs. The neighbour along z is
/// the list's next line, or no element reaches it.
struct Corners {
  std::uint32_t here;
  std::uint32_t next_x;
  std::uint32_t next_y;
  std::uint32_t next_xy;

  bool operator==(const Corners&) const = default;
};

/// An entry of a plane's list.
struct Line {
  Corners at;             ///< In a field.
  std::uint32_t place;    ///< In the plane's full rectangle: y * Rows::width() + z.
  std::uint32_t z;        ///< Of its first lane.
  std::uint32_t rates;    ///< See Rates::distinct().
  std::uint8_t cells;     ///< A bit for each lane that is simulated and awake.
  std::uint8_t elements;  ///< A bit for each lane that is the lowest corner of one that conducts.

  bool operator==(const Line&) const = default;
};

/// The tape has the whole state before every so many steps of a round.
inline constexpr int taped_stride = 4;

/// A list can be read this far past its end.
inline constexpr int lines_ahead = 12;

}  // namespace adhex::model
