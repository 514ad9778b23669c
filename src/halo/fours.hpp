// The exchange moves and codes values four at a time, since its runs are short. Memory sets its
// pace, so wider vectors would gain nothing. Each loop is compiled for AVX2 and for any processor,
// and both give the same bits.
#pragma once

#include <immintrin.h>

#include <cmath>
#include <cstdint>
#include <cstring>
#include <type_traits>

namespace adhex::halo {

using Four = double __attribute__((vector_size(32)));
using FourWords = std::uint64_t __attribute__((vector_size(32)));
using EightHalves = std::uint32_t __attribute__((vector_size(32)));

/// A count that is known when the code is compiled.
template <int count>
inline constexpr std::integral_constant<int, count> fixed;

[[gnu::always_inline]] inline void load_four(Four& to, const double* from) {
  std::memcpy(&to, from, sizeof to);
}

/// Only the first `count`.
template <int count = 4>
[[gnu::always_inline]] inline void store_four(double* to, const Four& from) {
  // Unlike a copy of bytes, these can't alias the loops' pointers, which so stay in registers.
  typedef double Whole __attribute__((vector_size(32), aligned(8)));  // NOLINT(*-use-using)
  typedef double Half __attribute__((vector_size(16), aligned(8)));   // NOLINT(*-use-using)
  if constexpr (count == 4) *reinterpret_cast<Whole*>(to) = from;
  if constexpr (count / 2 == 1) *reinterpret_cast<Half*>(to) = Half{from[0], from[1]};
  if constexpr (count % 2 == 1) to[count - 1] = from[count - 1];
}

/// Into the second-level cache, which can wait for more lines at once than the first. With the
/// builtin, GCC would drop the calls of a function that only fetches.
[[gnu::always_inline]] inline void fetch_line(const void* line) {
  asm volatile("prefetcht1 %a0" : : "p"(line));
}

/// The operations for which GCC does not find the instruction.
struct PlainFours {
  static void spread(FourWords& to, std::uint64_t word) { to = FourWords{} + word; }
  /// It touches only `count` values. The other lanes are 0.
  template <int count>
  static void load(Four& to, const double* from) {
    to = Four{from[0], count > 1 ? from[1] : 0, count > 2 ? from[2] : 0, count > 3 ? from[3] : 0};
  }
  /// The low or the high half of each word: two of `a`, two of `b`, and so again.
  template <int high>
  static void pick_halves(EightHalves& to, const EightHalves& a, const EightHalves& b) {
    to = __builtin_shufflevector(a, b, high, 2 + high, 8 + high, 10 + high, 4 + high, 6 + high,
                                 12 + high, 14 + high);
  }
  /// Each word becomes its low half times `factor`.
  static void multiply_low_halves(FourWords& words, std::uint32_t factor) {
    words = (words & 0xffffffff) * factor;
  }
  static void swap_halves(FourWords& words) { words = words << 32 | words >> 32; }
  static void round_to_integers(Four& values) {
    for (int lane = 0; lane < 4; ++lane) values[lane] = std::rint(values[lane]);
  }
};

struct Avx2Fours {
  [[gnu::target("avx2")]] static void spread(FourWords& to, std::uint64_t word) {
    to = FourWords(_mm256_set1_epi64x(static_cast<std::int64_t>(word)));
  }
  template <int count>
  [[gnu::target("avx2")]] static void load(Four& to, const double* from) {
    const __m256i used{-1, count > 1 ? -1 : 0, count > 2 ? -1 : 0, 0};
    to = count == 4 ? _mm256_loadu_pd(from) : _mm256_maskload_pd(from, used);
  }
  template <int high>
  [[gnu::target("avx2")]] static void pick_halves(EightHalves& to, const EightHalves& a,
                                                  const EightHalves& b) {
    constexpr int picked = high == 1 ? 0xdd : 0x88;
    to = EightHalves(_mm256_shuffle_ps(__m256(a), __m256(b), picked));
  }
  [[gnu::target("avx2")]] static void multiply_low_halves(FourWords& words, std::uint32_t factor) {
    words = FourWords(_mm256_mul_epu32(__m256i(words), _mm256_set1_epi64x(factor)));
  }
  [[gnu::target("avx2")]] static void swap_halves(FourWords& words) {
    words = FourWords(_mm256_shuffle_epi32(__m256i(words), 0xb1));
  }
  [[gnu::target("avx2")]] static void round_to_integers(Four& values) {
    values = _mm256_round_pd(values, _MM_FROUND_TO_NEAREST_INT | _MM_FROUND_NO_EXC);
  }
};

/// Tests clear it to run the plain loops.
inline bool uses_avx2_fours =
    (__builtin_cpu_init(), __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2"));

template <class Work>
[[gnu::flatten, gnu::target("avx2,bmi,bmi2,lzcnt")]] auto with_avx2_fours(const Work& work) {
  return work(Avx2Fours());
}

template <class Work>
[[gnu::flatten, gnu::noinline]] auto with_plain_fours(const Work& work) {
  return work(PlainFours());
}

/// Returns work(PlainFours or Avx2Fours).
template <class Work>
auto with_fours(const Work& work) {
  return uses_avx2_fours ? with_avx2_fours(work) : with_plain_fours(work);
}

}  // namespace adhex::halo
