#include "base/numerics.hpp"

#include <xmmintrin.h>

namespace adhex {
namespace {
constexpr unsigned flush_to_zero = 0x8000;
constexpr unsigned denormals_are_zero = 0x0040;
}  // namespace

FlushSubnormals::FlushSubnormals() : previous_(_mm_getcsr()) {
  _mm_setcsr(previous_ | flush_to_zero | denormals_are_zero);
}

FlushSubnormals::~FlushSubnormals() { _mm_setcsr(previous_); }

}  // namespace adhex
