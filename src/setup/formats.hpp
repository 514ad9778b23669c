// This layer settles what formats/ has read, and so uses that layer's names as its own.
#pragma once

namespace adhex::formats {}

namespace adhex::setup {
using namespace formats;
}  // namespace adhex::setup
