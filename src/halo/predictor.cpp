#include "halo/predictor.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <span>
#include <utility>

namespace adhex::halo {
namespace {

constexpr int order = 5;

using Past = Predictor::Past;

[[gnu::always_inline]] inline std::uint64_t bits(double value) {
  return std::bit_cast<std::uint64_t>(value);
}

[[gnu::always_inline]] inline void fetch_ahead(const Past& past) {
  const auto* ahead = static_cast<const char*>(static_cast<const void*>(&past + 8));
  for (std::size_t line = 0; line < sizeof past; line += 64) __builtin_prefetch(ahead + line, 1, 2);
}

/// One value's past, a step on.
struct Guess {
  double fourth;
  double third;
  double second;
  double ratio;
  double value;

  [[gnu::always_inline]] Guess(const Past& past, std::size_t i)
      : fourth(1 + double{past.fourth[i]}),
        third(fourth * (1 + double{past.third[i]})),
        second(third * past.second[i]),
        ratio(second * past.ratio[i]),
        value(ratio * past.value[i]) {}

  /// Corrects each term that `seen` earlier values determine. A wild miss starts the value anew.
  [[gnu::always_inline]] void learn(double truth, double seen, Past& past, std::size_t i) const {
    const double miss = truth / value;
    const double depth = miss > 0x1p-40 && miss < 0x1p40 ? seen : 0;
    past.value[i] = truth;
    past.ratio[i] = depth < 1 ? 1 : ratio * miss;
    past.second[i] = depth < 2 ? 1 : second * miss;
    past.third[i] = static_cast<float>(depth < 3 ? 0 : third * miss - 1);
    past.fourth[i] = static_cast<float>(depth < 4 ? 0 : fourth * miss - 1);
  }
};

// The arithmetic and the bits are done in turn for a batch of groups, since a vector that is loaded
// just after its lanes were stored one by one stalls the processor.
constexpr std::size_t batch = 32;

struct Encoding {
  const char* values;
  std::size_t count;
  char* out;

  [[gnu::always_inline]] void run(std::span<Past> pasts, double seen) {
    std::array<double, batch * group> truth;
    std::array<Words, batch> misses;
    const std::size_t taken = std::min(count, pasts.size() * group);
    std::fill_n(&truth[(pasts.size() - 1) * group], group, 0);
    std::memcpy(truth.data(), values, taken * sizeof(double));
    values += taken * sizeof(double);
    count -= taken;
    for (std::size_t g = 0; g < pasts.size(); ++g) {
      fetch_ahead(pasts[g]);
#pragma omp simd
      for (std::size_t i = 0; i < group; ++i) {
        const Guess guess(pasts[g], i);
        misses[g][i] = zigzag(bits(truth[g * group + i]) - bits(guess.value));
        guess.learn(truth[g * group + i], seen, pasts[g], i);
      }
    }
    for (std::size_t g = 0; g < pasts.size(); ++g) out = pack(misses[g], out);
  }
};

struct Decoding {
  const char* in;
  const char* end;
  double* values;

  [[gnu::always_inline]] void run(std::span<Past> pasts, double seen) {
    std::array<Words, batch> misses;
    for (std::size_t g = 0; g < pasts.size() && in != nullptr; ++g) in = unpack(in, end, misses[g]);
    for (std::size_t g = 0; g < pasts.size() && in != nullptr; ++g, values += group) {
      fetch_ahead(pasts[g]);
#pragma omp simd
      for (std::size_t i = 0; i < group; ++i) {
        const Guess guess(pasts[g], i);
        values[i] = std::bit_cast<double>(bits(guess.value) + unzigzag(misses[g][i]));
        guess.learn(values[i], seen, pasts[g], i);
      }
    }
  }
};

template <class Coding>
[[gnu::always_inline]] inline Coding run(Coding coding, std::span<Past> pasts, double seen) {
  for (std::size_t first = 0; first < pasts.size(); first += batch) {
    coding.run(pasts.subspan(first, std::min(batch, pasts.size() - first)), seen);
  }
  return coding;
}

template <class Coding>
[[gnu::target("avx512f,avx512dq,avx512vl,bmi2")]] Coding run_avx512(Coding coding,
                                                                    std::span<Past> pasts,
                                                                    double seen) {
  return run(coding, pasts, seen);
}

template <class Coding>
[[gnu::target("avx2,bmi2")]] Coding run_avx2(Coding coding, std::span<Past> pasts, double seen) {
  return run(coding, pasts, seen);
}

template <class Coding>
Coding run_widest(Coding coding, std::span<Past> pasts, double seen) {
  if (__builtin_cpu_supports("avx512vl")) return run_avx512(coding, pasts, seen);
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2"))
    return run_avx2(coding, pasts, seen);
  return run(coding, pasts, seen);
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

char* Predictor::encode(const char* values, std::size_t count, char* out) {
  const int seen = begin(count);
  return run_widest(Encoding{values, count, out}, past_, seen).out;
}

const char* Predictor::decode(const char* in, const char* end, std::size_t count, double* values) {
  const int seen = begin(count);
  return run_widest(Decoding{in, end, values}, past_, seen).in;
}

}  // namespace adhex::halo
