// While it lives, new steppers use no wider vectors than those of this name.
#pragma once

#include <cstdlib>
#include <string_view>

namespace adhex::model {

class CapVectors {
 public:
  explicit CapVectors(std::string_view name) { setenv("ADHEX_VECTORS", name.data(), 1); }
  ~CapVectors() { unsetenv("ADHEX_VECTORS"); }
};

}  // namespace adhex::model
