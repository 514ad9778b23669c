#pragma once

namespace adhex {

/// Such as "0.3.0".
const char* release_number();

}  // namespace adhex
