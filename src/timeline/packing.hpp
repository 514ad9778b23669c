// A timeline as it is sent and stored: rounded, and compressed.
#pragma once

#include "base/bytes.hpp"
#include "timeline/timeline.hpp"

namespace adhex::timeline {

/// A bucket's parts are rounded to 1/250 of its width, and its waits to the node that it waited for
/// most. Totals are rounded to 1/20,000 of the longest phase. Parts still add up as they did.
Bytes pack(const Timeline& timeline);
/// Throws a Failure if the bytes are no packed timeline.
Timeline unpack(const Bytes& packed);

}  // namespace adhex::timeline
