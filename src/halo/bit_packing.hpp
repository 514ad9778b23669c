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
struct Group {
  Words halves[2];
  Words& operator[](std::size_t half) { return halves[half]; }
  const Words& operator[](std::size_t half) const { return halves[half]; }
};

constexpr std::size_t groups_of(std::size_t count) { return (count + group_size - 1) / group_size; }

/// Loops should work on a copy, which can stay in registers.
class Packer {
 public:
  /// For at most this many groups and notes' bytes. A thread has one at a time.
  Packer(std::size_t groups, std::size_t notes);

  /// Each is a difference of either sign.
  [[gnu::always_inline]] void put(const Group& misses) {
    const Group small{misses[0] << 1 ^ -(misses[0] >> 63), misses[1] << 1 ^ -(misses[1] >> 63)};
    Words any = small[0] | small[1];
    any |= __builtin_shufflevector(any, any, 4, 5, 6, 7, 0, 1, 2, 3);
    any |= __builtin_shufflevector(any, any, 2, 3, 0, 1, 6, 7, 4, 5);
    const unsigned width = std::bit_width(any[0] | any[1]);
    *notes_++ = static_cast<char>(width);
    put(small[0], width);
    put(small[1], width);
  }
  void note(const void* bytes, std::size_t count) {
    std::memcpy(notes_, bytes, count);
    notes_ += count;
  }
  Bytes finish();

 private:
  [[gnu::always_inline]] void put(const Words& small, unsigned width) {
    pending_ |= small << fill_;
    std::memcpy(words_, &pending_, sizeof pending_);
    const std::uint64_t full = (fill_ + width) / 64;
    pending_ = (pending_ & (full - 1)) | small >> 1 >> (63 - fill_);
    words_ += full * sizeof(Words);
    fill_ = (fill_ + width) % 64;
  }

  Words pending_{};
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
  [[gnu::always_inline]] void get(Group& misses) {
    const unsigned width = static_cast<unsigned char>(*notes_++);
    get(misses[0], width);
    get(misses[1], width);
  }
  /// The next byte, a width or a note's first.
  unsigned char peek() const;
  void read_note(void* bytes, std::size_t count);
  /// Throws unless all has been read.
  void finish() const;

 private:
  [[gnu::always_inline]] void get(Words& misses, unsigned width) {
    const char* next = words_ + (fill_ + width) / 64 * sizeof(Words);
    Words low;
    Words high;
    std::memcpy(&low, words_, sizeof low);
    std::memcpy(&high, next, sizeof high);
    const std::uint64_t mask = width == 64 ? ~0ULL : (1ULL << width) - 1;
    const Words small = (low >> fill_ | high << 1 << (63 - fill_)) & mask;
    misses = small >> 1 ^ -(small & 1);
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
  work();
}

template <class Work>
[[gnu::flatten, gnu::target("avx2,bmi2")]] void with_avx2(Work& work) {
  work();
}

/// Runs `work`, compiled for the widest vectors that the processor has.
template <class Work>
void with_widest_vectors(Work work) {
  if (__builtin_cpu_supports("avx512vl")) return with_avx512(work);
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2")) return with_avx2(work);
  work();
}

}  // namespace adhex::halo
