#include "halo/predictor.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <span>
#include <cstring>

#include "halo/exchange.hpp"

namespace adhex::halo {
namespace {

constexpr std::size_t group = Predictor::group;
static const int order = getenv("ORDER") ? atoi(getenv("ORDER")) : 5;
#ifdef LINEAR
#define NEUTRAL 0.0
#define OP +
#define INVERSE -
#else
#define NEUTRAL 1.0
#define OP *
#define INVERSE /
#endif
/// A wider miss would not fit one unaligned word, and is sent whole.
constexpr unsigned widest_packed = 56;

using Past = Predictor::Past;
using Words = std::array<std::uint64_t, group>;

/// One value's past, a step on.
struct Guess {
  double fourth;
  double third;
  double second;
  double ratio;
  double value;

  [[gnu::always_inline]] Guess(const Past& past, std::size_t i)
      : fourth(NEUTRAL + double{past.fourth[i]}),
        third(fourth OP (NEUTRAL + double{past.third[i]})),
        second(third OP past.second[i]),
        ratio(second OP past.ratio[i]),
        value(ratio OP past.value[i]) {}

  /// Corrects each term that `seen` earlier values determine. A wild miss starts the value anew.
  [[gnu::always_inline]] void learn(double truth, double seen, Past& past, std::size_t i) const {
    const double miss = truth INVERSE value;
    const double depth = NEUTRAL == 0 || ((miss > 0x1p-40) & (miss < 0x1p40)) ? seen : 0;
    past.value[i] = truth;
    past.ratio[i] = depth < 1 ? NEUTRAL : ratio OP miss;
    past.second[i] = depth < 2 ? NEUTRAL : second OP miss;
    past.third[i] = static_cast<float>(depth < 3 ? 0 : (third OP miss) - NEUTRAL);
    past.fourth[i] = static_cast<float>(depth < 4 ? 0 : (fourth OP miss) - NEUTRAL);
  }
};

/// A group is one byte with a width, then eight misses of that many bits.
[[gnu::always_inline]] inline char* pack(const Words& misses, char* out) {
  std::uint64_t any = 0;
  for (std::size_t i = 0; i < group; ++i) any |= misses[i];
  const unsigned needed = std::bit_width(any);
  const unsigned width = needed > widest_packed ? 64 : needed;
  *out++ = static_cast<char>(width);
  if (width == 0) return out;
  std::uint64_t pending = 0;
  for (unsigned i = 0, bit = 0; i < group; ++i, bit += width) {
    pending |= misses[i] << bit % 8;
    std::memcpy(out + bit / 8, &pending, sizeof pending);
    pending = width == 64 ? 0 : pending >> ((bit % 8 + width) & ~7U);
  }
  return out + width;
}

[[gnu::always_inline]] inline const char* unpack(const char* in, Words& misses) {
  const unsigned width = static_cast<unsigned char>(*in++);
  const std::uint64_t mask = width == 64 ? ~0ULL : (1ULL << width) - 1;
  for (unsigned i = 0, bit = 0; i < group; ++i, bit += width) {
    std::uint64_t word = 0;
    std::memcpy(&word, in + bit / 8, sizeof word);
    misses[i] = word >> bit % 8 & mask;
  }
  return in + width;
}

constexpr std::size_t most_bytes = 1 + sizeof(Words);

[[gnu::target_clones("avx512f", "avx2", "default")]] char* encode_groups(
    const char* values, std::size_t count, std::span<Predictor::Past> pasts, int seen, char* out) {
  for (Predictor::Past& past : pasts) {
    __builtin_prefetch(&past + 4);
    std::array<double, group> truth{};
    if (count >= group) {
      std::memcpy(&truth, values, sizeof truth);
    } else {
      std::memcpy(&truth, values, count * sizeof(double));
    }
    Words misses;
#pragma omp simd
    for (std::size_t i = 0; i < group; ++i) {
      const Guess guess(past, i);
      const auto distance = __builtin_bit_cast(std::uint64_t, truth[i]) - __builtin_bit_cast(std::uint64_t, guess.value);
      misses[i] = distance << 1 ^ -(distance >> 63);
      guess.learn(truth[i], seen, past, i);
    }
    out = pack(misses, out);
    values += sizeof truth;
    count -= group;
  }
  return out;
}

[[gnu::target_clones("avx512f", "avx2", "default")]] bool decode_groups(
    std::string_view coded, std::span<Predictor::Past> pasts, int seen, double* values) {
  const char* in = coded.data();
  const char* end = in + coded.size() - sizeof(std::uint64_t);
  for (Predictor::Past& past : pasts) {
    __builtin_prefetch(&past + 4);
    if (in >= end || static_cast<unsigned char>(*in) > std::min<std::ptrdiff_t>(64, end - in - 1)) return false;
    Words misses;
    in = unpack(in, misses);
#pragma omp simd
    for (std::size_t i = 0; i < group; ++i) {
      const Guess guess(past, i);
      const std::uint64_t distance = misses[i] >> 1 ^ -(misses[i] & 1);
      values[i] = __builtin_bit_cast(double, __builtin_bit_cast(std::uint64_t, guess.value) + distance);
      guess.learn(values[i], seen, past, i);
    }
    values += group;
  }
  return in == end;
}

}  // namespace

int Predictor::begin(std::size_t count) {
  const std::size_t groups = (count + group - 1) / group;
  if (seen_ == 0 || past_.size() != groups) {
    past_.assign(groups, {});
    seen_ = 0;
  }
  return std::exchange(seen_, std::min(seen_ + 1, order - 1));
}

Bytes Predictor::encode(const Bytes& values) {
  const std::size_t count = values.size() / sizeof(double);
  const int seen = begin(count);
  auto [bytes, first] = Bytes::allocate<char>(past_.size() * most_bytes + sizeof(std::uint64_t));
  char* end = encode_groups(values.data(), count, past_, seen, first);
  // Eight more bytes let the decoder read whole words.
  std::fill_n(end, sizeof(std::uint64_t), 0);
  return bytes.slice(0, end - first + sizeof(std::uint64_t));
}

Bytes Predictor::decode(const Bytes& coded, std::size_t count) {
  const int seen = begin(count);
  auto [bytes, first] = Bytes::allocate<double>(past_.size() * group);
  if (coded.size() < sizeof(std::uint64_t) || !decode_groups(coded.view(), past_, seen, first)) {
    throw Unsound("a contribution could not be decoded");
  }
  return bytes.slice(0, count * sizeof(double));
}

}  // namespace adhex::halo
