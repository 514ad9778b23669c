#pragma once

namespace adhex {

/// Such as "0.2.0".
const char* release_number();

}  // namespace adhex
