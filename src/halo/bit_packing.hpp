// Small integers, sixteen at a time, each in as many bits as the largest needs. Both codecs send
// their misses this way.
//
// Each of eight lanes fills 64-bit words of its own, so a vector packs them all at once. A code is
// those words, then a byte for each width and whatever else its codec notes, then that count.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

#include "base/bytes.hpp"

namespace adhex::halo {

using Words = std::uint64_t __attribute__((vector_size(64)));
inline constexpr std::size_t lane_count = 8;
inline constexpr std::size_t group_size = 2 * lane_count;

/// The vectors of one instruction set. Wider ones would be kept in memory, at several times the
/// cost.
template <std::size_t bytes>
struct Vectors {
  typedef std::uint64_t Words __attribute__((vector_size(bytes)));  // NOLINT(*-use-using)
  typedef double Doubles __attribute__((vector_size(bytes)));       // NOLINT(*-use-using)
  static constexpr std::size_t lanes = bytes / sizeof(double);
  static constexpr std::size_t in_half = lane_count / lanes;
  static constexpr std::size_t in_group = 2 * in_half;

  struct Group {
    Words parts[in_group];
    Words& operator[](std::size_t part) { return parts[part]; }
    const Words& operator[](std::size_t part) const { return parts[part]; }
  };
};
using Widest = Vectors<sizeof(Words)>;
using Group = Widest::Group;

/// The bits that the largest lane needs.
template <class V>
[[gnu::always_inline]] inline unsigned width_of(const typename V::Words& lanes) {
  typename V::Words any = lanes;
  if constexpr (V::lanes == 8) {
    any |= __builtin_shufflevector(any, any, 4, 5, 6, 7, 0, 1, 2, 3);
    any |= __builtin_shufflevector(any, any, 2, 3, 0, 1, 6, 7, 4, 5);
  } else if constexpr (V::lanes == 4) {
    any |= __builtin_shufflevector(any, any, 2, 3, 0, 1);
  }
  return std::bit_width(any[0] | any[1]);
}

constexpr std::size_t groups_of(std::size_t count) { return (count + group_size - 1) / group_size; }

/// Throws Unsound, for a code that no codec wrote.
[[noreturn]] void throw_malformed();

/// Loops should work on a copy, which can stay in registers.
class Packer {
 public:
  /// For at most this many groups and notes' bytes. A thread has one at a time.
  Packer(std::size_t groups, std::size_t notes);

  /// Each is a difference of either sign.
  template <class V = Widest>
  [[gnu::always_inline]] void put(const typename V::Group& misses) {
    typename V::Group small;
    typename V::Words any{};
#pragma GCC unroll 8
    for (std::size_t i = 0; i < V::in_group; ++i)
      any |= small[i] = misses[i] << 1 ^ -(misses[i] >> 63);
    const unsigned width = width_of<V>(any);
    *notes_++ = static_cast<char>(width);
    put_half<V>(&small[0], width);
    put_half<V>(&small[V::in_half], width);
  }
  void note(const void* bytes, std::size_t count) {
    std::memcpy(notes_, bytes, count);
    notes_ += count;
  }
  Bytes finish();

 private:
  template <class V>
  [[gnu::always_inline]] void put_half(const typename V::Words* small, unsigned width) {
    const std::uint64_t full = (fill_ + width) / 64;
#pragma GCC unroll 4
    for (std::size_t i = 0; i < V::in_half; ++i) {
      typename V::Words pending;
      std::memcpy(&pending, &pending_[i * V::lanes], sizeof pending);
      pending |= small[i] << fill_;
      std::memcpy(words_ + i * sizeof pending, &pending, sizeof pending);
      pending = (pending & (full - 1)) | small[i] >> 1 >> (63 - fill_);
      std::memcpy(&pending_[i * V::lanes], &pending, sizeof pending);
    }
    words_ += full * sizeof(Words);
    fill_ = (fill_ + width) % 64;
  }

  std::array<std::uint64_t, lane_count> pending_{};
  unsigned fill_ = 0;
  char* first_word_;
  char* words_;
  char* first_note_;
  char* notes_;
};

/// Throws Unsound if it is asked for more than the code holds.
class Unpacker {
 public:
  /// `code` must outlive it.
  explicit Unpacker(const Bytes& code);

  /// Call it before get(), for as many groups as follow without a note between.
  void expect(std::size_t groups) const;
  template <class V = Widest>
  [[gnu::always_inline]] void get(typename V::Group& misses) {
    const unsigned width = static_cast<unsigned char>(*notes_++);
    get_half<V>(&misses[0], width);
    get_half<V>(&misses[V::in_half], width);
  }
  /// The next byte, a width or a note's first.
  unsigned char peek() const;
  void read_note(void* bytes, std::size_t count);
  /// Throws unless all has been read.
  void finish() const;

 private:
  template <class V>
  [[gnu::always_inline]] void get_half(typename V::Words* misses, unsigned width) {
    const char* next = words_ + (fill_ + width) / 64 * sizeof(Words);
    const std::uint64_t mask = width == 64 ? ~0ULL : (1ULL << width) - 1;
#pragma GCC unroll 4
    for (std::size_t i = 0; i < V::in_half; ++i) {
      typename V::Words low;
      typename V::Words high;
      std::memcpy(&low, words_ + i * sizeof low, sizeof low);
      std::memcpy(&high, next + i * sizeof high, sizeof high);
      const typename V::Words small = (low >> fill_ | high << 1 << (63 - fill_)) & mask;
      misses[i] = small >> 1 ^ -(small & 1);
    }
    words_ = next;
    fill_ = (fill_ + width) % 64;
  }

  const char* words_ = nullptr;
  const char* last_word_ = nullptr;
  const char* notes_ = nullptr;
  const char* end_ = nullptr;
  unsigned fill_ = 0;
};

template <class Work>
[[gnu::flatten, gnu::target("avx512f,avx512dq,avx512vl,bmi2,lzcnt")]] void with_avx512(Work& work) {
  work(Vectors<64>());
}

template <class Work>
[[gnu::flatten, gnu::target("avx2,bmi2")]] void with_avx2(Work& work) {
  work(Vectors<32>());
}

/// Runs work(Vectors), compiled for the widest vectors that the processor has.
template <class Work>
void with_widest_vectors(Work work) {
  if (__builtin_cpu_supports("avx512vl")) return with_avx512(work);
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2")) return with_avx2(work);
  work(Vectors<16>());
}

}  // namespace adhex::halo
