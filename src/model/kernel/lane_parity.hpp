// A running parity in a vector register. With AVX-512 one instruction takes in two values.
#pragma once

#include "model/kernel/parities.hpp"
#include "model/numbers/lanes.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

class LaneParity {
 public:
  ADHEX_INLINE void add(Lanes a) { bits_ ^= __builtin_bit_cast(Bits, a); }
  ADHEX_INLINE void add(const LaneParity& other) { bits_ ^= other.bits_; }

  ADHEX_INLINE void add(Lanes a, Lanes b) {
#if defined(ADHEX_VECTORS_AVX512)
    bits_ = __builtin_bit_cast(
        Bits, _mm512_ternarylogic_epi64(__builtin_bit_cast(__m512i, bits_), _mm512_castpd_si512(a),
                                        _mm512_castpd_si512(b), xor_of_three));
#else
    bits_ ^= __builtin_bit_cast(Bits, a) ^ __builtin_bit_cast(Bits, b);
#endif
  }

  /// Stores `value` where `old` was loaded from.
  ADHEX_INLINE void replace(double* place, Lanes old, Lanes value) {
    add(old, value);
    store(place, value);
  }
  ADHEX_INLINE void replace(double* place, Lanes value) { replace(place, load(place), value); }
  /// The same, but the other lanes get `old`.
  ADHEX_INLINE void replace_where(LaneMask lanes, double* place, Lanes old, Lanes value) {
    replace(place, old, blend(lanes, value, old));
  }

  ADHEX_INLINE void add_to(SpreadParity& sum) const {
    *reinterpret_cast<Bits*>(sum.lanes) ^= bits_;
  }

 private:
  using Bits = Parity __attribute__((vector_size(sizeof(Lanes))));
  [[maybe_unused]] static constexpr int xor_of_three = 0x96;

  Bits bits_{};
};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
