// The misses of rounded ghosts, sixteen at a time, each in as many bits as the largest needs.
//
// It works like bit_packing.hpp, whose format is stored. But these misses nearly always fit 32
// bits, so each has a lane of that size, and a group takes half the instructions.
#pragma once

#include <algorithm>

#include "halo/bit_packing.hpp"
#include "halo/fours.hpp"

namespace adhex::halo {

/// Whole numbers. Those of up to this many bits, the sign included, convert by one addition.
using Misses = Four[4];
inline constexpr unsigned widest_miss = 51;

/// Loops should work on a copy, which can stay in registers. Dropping it undoes what it wrote.
class MissWriter {
 public:
  /// For at most this many groups and notes' bytes. A thread has one at a time.
  MissWriter(std::size_t groups, std::size_t notes);

  /// Returns false, and writes nothing, if one is too large or no number. Otherwise `misses` become
  /// what a reader will get, which differs only if they were not whole.
  template <class Fours>
  bool put(Misses& misses, Fours /*fours*/) {
    constexpr double shift = 0x1.8p52;
    FourWords whole[4];
    FourWords changes{};  // From each bit to the next. Above the last, all bits are the sign.
#pragma GCC unroll 4
    for (int i = 0; i < 4; ++i) {
      const Four shifted = misses[i] + shift;
      misses[i] = shifted - shift;
      whole[i] = FourWords(shifted) - std::bit_cast<std::uint64_t>(shift);
      changes |= whole[i] ^ (whole[i] + whole[i]);
    }
    const unsigned width = width_of<Vectors<32>>(changes);
    if (width > widest_miss) return false;
    const std::uint64_t bias = 1ULL << width >> 1;
    const EightHalves biased[]{EightHalves(whole[0] + bias), EightHalves(whole[1] + bias),
                               EightHalves(whole[2] + bias), EightHalves(whole[3] + bias)};
    put_halves<Fours, 0>(biased, std::min(width, 32U));
    if (width > 32) put_halves<Fours, 1>(biased, width - 32);
    *notes_++ = static_cast<char>(width);
    return true;
  }
  void note(const void* bytes, std::size_t count) {
    std::memcpy(notes_, bytes, count);
    notes_ += count;
  }
  /// The code is the lanes' words, the notes, `appended`, and the sizes of the first two.
  Bytes finish(const Bytes& appended);

 private:
  template <class Fours, int high>
  void put_halves(const EightHalves* biased, unsigned width) {
    const unsigned full = (fill_ + width) / 32;
#pragma GCC unroll 2
    for (std::size_t i = 0; i < 2; ++i) {
      EightHalves bits;
      Fours::template pick_halves<high>(bits, biased[2 * i], biased[2 * i + 1]);
      const EightHalves filled = pending_[i] | bits << fill_;
      std::memcpy(words_ + i * sizeof filled, &filled, sizeof filled);
      pending_[i] = (filled & (full - 1)) | bits >> 1 >> (31 - fill_);
    }
    words_ += full * sizeof pending_;
    fill_ = (fill_ + width) % 32;
  }

  alignas(32) EightHalves pending_[2]{};
  unsigned fill_ = 0;
  char* first_word_;
  char* words_;
  char* first_note_;
  char* notes_;
};

/// Throws Unsound if it is asked for more than the code holds.
class MissReader {
 public:
  /// `code` must outlive it. `appended` gets what the writer was given.
  MissReader(const Bytes& code, Bytes& appended);

  [[gnu::always_inline]] void get(Misses& misses) {
    const unsigned width = read<std::uint8_t>();
    if (width > widest_miss || bit_ + width > bits_) throw_malformed();
    constexpr std::uint32_t of_2_to_52 = 0x43300000;
    EightHalves low[2]{};
    EightHalves high[2]{};
    if (width > 0) get_halves(low, std::min(width, 32U));
    if (width > 32) get_halves(high, width - 32);
    const auto shift =
        std::bit_cast<double>(std::bit_cast<std::uint64_t>(0x1p52) + (1ULL << width >> 1));
#pragma GCC unroll 2
    for (std::size_t i = 0; i < 2; ++i) {
      const EightHalves top = high[i] | of_2_to_52;
      misses[2 * i] = Four(__builtin_shufflevector(low[i], top, 0, 8, 1, 9, 4, 12, 5, 13)) - shift;
      misses[2 * i + 1] =
          Four(__builtin_shufflevector(low[i], top, 2, 10, 3, 11, 6, 14, 7, 15)) - shift;
    }
  }
  void read_note(void* bytes, std::size_t count) {
    if (count > static_cast<std::size_t>(end_ - notes_)) throw_malformed();
    std::memcpy(bytes, notes_, count);
    notes_ += count;
  }
  template <class Note>
  Note read() {
    Note note;
    read_note(&note, sizeof note);
    return note;
  }
  /// Throws unless all has been read.
  void finish() const;

 private:
  static constexpr std::size_t word_bytes = 2 * sizeof(EightHalves);  ///< One for each lane.

  [[gnu::always_inline]] void get_halves(EightHalves* bits, unsigned width) {
    const unsigned fill = bit_ % 32;
#pragma GCC unroll 2
    for (std::size_t i = 0; i < 2; ++i) {
      EightHalves first;
      EightHalves last;
      std::memcpy(&first, words_ + bit_ / 32 * word_bytes + i * sizeof first, sizeof first);
      std::memcpy(&last, words_ + (bit_ + width - 1) / 32 * word_bytes + i * sizeof last,
                  sizeof last);
      bits[i] = (first >> fill | (last + last) << (31 - fill)) & ~0U >> (32 - width);
    }
    bit_ += width;
  }

  const char* words_ = nullptr;
  std::size_t bit_ = 0;  ///< These two are of each lane.
  std::size_t bits_ = 0;
  const char* notes_ = nullptr;
  const char* end_ = nullptr;
};

}  // namespace adhex::halo
