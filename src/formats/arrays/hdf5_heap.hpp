// HDF5 keeps strings and lists of variable length in global heaps, which have no checksum. The
// library trusts the sizes there, so a damaged one makes it crash or loop. We check them first.
#pragma once

#include <functional>

#include "formats/arrays/hdf5.hpp"

namespace adhex::formats {

/// H5Aread or H5Dread, with a type and a buffer.
using Hdf5Read = std::function<herr_t(hid_t type, void* to)>;

/// Refuses the file unless the heaps have, whole, the `count` values of variable length that `read`
/// would take from `object`. An element of such a value has `element_bytes`.
void require_sound_heaps(const Hdf5Id& object, std::size_t count, std::size_t element_bytes,
                         const Hdf5Read& read);

}  // namespace adhex::formats
