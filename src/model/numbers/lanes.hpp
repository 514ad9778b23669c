// The widest vector of doubles that this file is compiled for. This is the only place that knows
// an instruction set: kernels are compiled once for each, and one is chosen at run time.
#pragma once

#include <immintrin.h>
#include <sleef.h>

#include <cstdint>

/// A function that is compiled for several instruction sets must leave no copy of itself, or the
/// linker might hand the widest copy to a CPU that lacks it.
#define ADHEX_INLINE [[gnu::always_inline]] inline
#define ADHEX_INLINE_LAMBDA __attribute__((always_inline))

namespace adhex::model {

#if defined(ADHEX_VECTORS_AVX512)

#define ADHEX_VECTORS_NAME avx512
inline constexpr int lane_count = 8;
using Lanes = double __attribute__((vector_size(64)));
using LaneMask = __mmask8;
#define ADHEX_SLEEF(name) Sleef_cinz_##name##d8_u10avx512fnofma

ADHEX_INLINE Lanes fused(Lanes a, Lanes b, Lanes c) { return _mm512_fmadd_pd(a, b, c); }
ADHEX_INLINE Lanes fnma(Lanes a, Lanes b, Lanes c) { return _mm512_fnmadd_pd(a, b, c); }
ADHEX_INLINE Lanes root(Lanes a) { return _mm512_maskz_sqrt_pd(0xff, a); }
ADHEX_INLINE Lanes smaller(Lanes a, Lanes b) { return _mm512_maskz_min_pd(0xff, a, b); }
ADHEX_INLINE Lanes larger(Lanes a, Lanes b) { return _mm512_maskz_max_pd(0xff, a, b); }
ADHEX_INLINE void bypass_cache(double* to, Lanes a) { _mm512_stream_pd(to, a); }
ADHEX_INLINE LaneMask below(Lanes a, Lanes b) { return _mm512_cmp_pd_mask(a, b, _CMP_LT_OQ); }
ADHEX_INLINE bool all_lanes(LaneMask mask) { return mask == 0xff; }
ADHEX_INLINE bool all_below(LaneMask lanes, Lanes a, Lanes b) {
  const LaneMask others = _mm512_mask_cmp_pd_mask(lanes, a, b, _CMP_NLT_UQ);
  return _kortestz_mask8_u8(others, others) != 0;
}
ADHEX_INLINE unsigned reaching(LaneMask lanes, Lanes a, Lanes level) {
  return _mm512_mask_cmp_pd_mask(lanes, level, a, _CMP_LE_OQ);
}
ADHEX_INLINE LaneMask lanes_of(std::uint8_t bits, int /*part*/ = 0) { return bits; }
ADHEX_INLINE LaneMask has_last_bit(Lanes a) {
  return _mm512_test_epi64_mask(_mm512_castpd_si512(a), _mm512_set1_epi64(1));
}
ADHEX_INLINE Lanes blend(LaneMask mask, Lanes a, Lanes b) { return _mm512_mask_mov_pd(b, mask, a); }
ADHEX_INLINE Lanes only(LaneMask mask, Lanes a) { return _mm512_maskz_mov_pd(mask, a); }
ADHEX_INLINE void store_where(LaneMask mask, double* to, Lanes a) {
  _mm512_mask_store_pd(to, mask, a);
}
#define ADHEX_LANES_FROM(n) (n), (n) + 1, (n) + 2, (n) + 3, (n) + 4, (n) + 5, (n) + 6, (n) + 7

#else
#if defined(ADHEX_VECTORS_AVX2)

#define ADHEX_VECTORS_NAME avx2
inline constexpr int lane_count = 4;
using Lanes = double __attribute__((vector_size(32)));
#define ADHEX_SLEEF(name) Sleef_cinz_##name##d4_u10avx

ADHEX_INLINE Lanes fused(Lanes a, Lanes b, Lanes c) { return _mm256_fmadd_pd(a, b, c); }
ADHEX_INLINE Lanes fnma(Lanes a, Lanes b, Lanes c) { return _mm256_fnmadd_pd(a, b, c); }
ADHEX_INLINE Lanes root(Lanes a) { return _mm256_sqrt_pd(a); }
ADHEX_INLINE Lanes smaller(Lanes a, Lanes b) { return _mm256_min_pd(a, b); }
ADHEX_INLINE Lanes larger(Lanes a, Lanes b) { return _mm256_max_pd(a, b); }
ADHEX_INLINE void bypass_cache(double* to, Lanes a) { _mm256_stream_pd(to, a); }
ADHEX_INLINE unsigned sign_bits(Lanes a) { return _mm256_movemask_pd(a); }
#define ADHEX_LANES_FROM(n) (n), (n) + 1, (n) + 2, (n) + 3

#else

#define ADHEX_VECTORS_NAME portable
inline constexpr int lane_count = 2;
using Lanes = double __attribute__((vector_size(16)));
#define ADHEX_SLEEF(name) Sleef_cinz_##name##d2_u10sse2

ADHEX_INLINE Lanes fused(Lanes a, Lanes b, Lanes c) {
  return Lanes{__builtin_fma(a[0], b[0], c[0]), __builtin_fma(a[1], b[1], c[1])};
}
ADHEX_INLINE Lanes fnma(Lanes a, Lanes b, Lanes c) { return fused(-a, b, c); }
ADHEX_INLINE Lanes root(Lanes a) { return _mm_sqrt_pd(a); }
ADHEX_INLINE Lanes smaller(Lanes a, Lanes b) { return _mm_min_pd(a, b); }
ADHEX_INLINE Lanes larger(Lanes a, Lanes b) { return _mm_max_pd(a, b); }
ADHEX_INLINE void bypass_cache(double* to, Lanes a) { _mm_stream_pd(to, a); }
ADHEX_INLINE unsigned sign_bits(Lanes a) { return _mm_movemask_pd(a); }
#define ADHEX_LANES_FROM(n) (n), (n) + 1

#endif

using LaneMask = decltype(Lanes{} < Lanes{});

ADHEX_INLINE LaneMask below(Lanes a, Lanes b) { return a < b; }
ADHEX_INLINE bool all_lanes(LaneMask mask) {
  return sign_bits(__builtin_bit_cast(Lanes, mask)) == (1U << lane_count) - 1;
}
/// A bit for each of the lanes where a >= level.
ADHEX_INLINE unsigned reaching(LaneMask lanes, Lanes a, Lanes level) {
  return sign_bits(__builtin_bit_cast(Lanes, lanes & (level <= a)));
}
/// Whether a < b in all these lanes.
ADHEX_INLINE bool all_below(LaneMask lanes, Lanes a, Lanes b) {
#if defined(ADHEX_VECTORS_AVX2)
  return _mm256_testc_pd(__builtin_bit_cast(Lanes, a < b), __builtin_bit_cast(Lanes, lanes)) != 0;
#else
  return all_lanes((a < b) | ~lanes);
#endif
}
inline namespace ADHEX_VECTORS_NAME {
/// For each byte, a lane for each of its bits. A mask then costs only a load.
inline constexpr struct ByteMasks {
  alignas(64) std::int64_t of[256][8]{};

  consteval ByteMasks() {
    for (int n = 0; n < 256 * 8; ++n) of[n / 8][n % 8] = -(n / 8 >> n % 8 & 1);
  }
} byte_masks;
}  // namespace ADHEX_VECTORS_NAME

/// The lanes whose bit is set, lowest first. `part` counts vectors within the byte.
ADHEX_INLINE LaneMask lanes_of(std::uint8_t bits, int part = 0) {
  return reinterpret_cast<const LaneMask*>(byte_masks.of[bits])[part];
}
/// Only for blend(), which looks at the mask's signs alone.
ADHEX_INLINE LaneMask has_last_bit(Lanes a) { return __builtin_bit_cast(LaneMask, a) << 63; }
ADHEX_INLINE Lanes blend(LaneMask mask, Lanes a, Lanes b) {
#if defined(ADHEX_VECTORS_AVX2)
  // GCC 12 would compare the mask with zero first.
  Lanes blended;
  asm("vblendvpd %3, %2, %1, %0" : "=x"(blended) : "x"(b), "xm"(a), "x"(mask));
  return blended;
#else
  return mask < 0 ? a : b;
#endif
}
/// +0 in the other lanes, whatever they held.
ADHEX_INLINE Lanes only(LaneMask mask, Lanes a) {
  return __builtin_bit_cast(Lanes, mask & __builtin_bit_cast(LaneMask, a));
}
ADHEX_INLINE void store_where(LaneMask mask, double* to, Lanes a) {
  Lanes& target = *reinterpret_cast<Lanes*>(to);
  target = blend(mask, a, target);
}

#endif

/// The larger of `most`, which is not negative, and a's magnitude.
ADHEX_INLINE Lanes larger_magnitude(Lanes most, Lanes a) {
#if defined(ADHEX_VECTORS_AVX512)
  constexpr int larger_without_sign = 0b1011;
  return _mm512_maskz_range_pd(0xff, most, a, larger_without_sign);
#else
  return larger(most, __builtin_bit_cast(Lanes, __builtin_bit_cast(LaneMask, a) & INT64_MAX));
#endif
}

/// Addresses are aligned to the vector's size.
ADHEX_INLINE Lanes load(const double* from) { return *reinterpret_cast<const Lanes*>(from); }
ADHEX_INLINE void store(double* to, Lanes a) { *reinterpret_cast<Lanes*>(to) = a; }

/// The same value, which the compiler must keep in a register instead of loading it for each use.
ADHEX_INLINE Lanes held(Lanes a) {
  asm("" : "+v"(a));
  return a;
}

/// The same address, which the compiler must not take apart into the terms that it came from.
template <class T>
ADHEX_INLINE T* held(T* address) {
  asm("" : "+r"(address));
  return address;
}

ADHEX_INLINE Lanes load_unaligned(const double* from) {
  using Unaligned = Lanes __attribute__((aligned(sizeof(double))));
  return *reinterpret_cast<const Unaligned*>(from);
}

/// For a vector whose line's other parts do not follow at once. Only a whole line should bypass the
/// cache.
ADHEX_INLINE void stream(double* to, Lanes a) {
  lane_count == 8 ? bypass_cache(to, a) : store(to, a);
}

/// The lanes from the n-th of `a` on, where `next` follows `a`.
template <int n>
ADHEX_INLINE Lanes shifted(Lanes a, Lanes next) {
#if defined(ADHEX_VECTORS_AVX512)
  // The compiler would pick a permutation, which takes a register and overwrites an operand.
  return _mm512_castsi512_pd(
      _mm512_maskz_alignr_epi64(0xff, _mm512_castpd_si512(next), _mm512_castpd_si512(a), n));
#else
  return __builtin_shufflevector(a, next, ADHEX_LANES_FROM(n));
#endif
}

/// Each lane's successor, where `next` follows `a`.
ADHEX_INLINE Lanes successors(Lanes a, Lanes next) { return shifted<1>(a, next); }
/// Each lane's predecessor, where `a` follows `previous`.
ADHEX_INLINE Lanes predecessors(Lanes previous, Lanes a) {
  return shifted<lane_count - 1>(previous, a);
}

}  // namespace adhex::model
