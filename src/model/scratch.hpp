// Working memory that each thread keeps from round to round, so that it is touched only once.
#pragma once

#include <cstddef>
#include <cstdint>

namespace adhex::model {

/// This many doubles, aligned to a line, that belong to this thread until it asks for `use` again.
enum class Scratch : std::uint8_t {
  wavefront,
  tile,
  rings,
  seams,
  forcing,
  windows,
  carries,
  crossings,
  falls,
  count
};
double* scratch(Scratch use, std::size_t count);

}  // namespace adhex::model
