#include "halo/predictor.hpp"

#include <algorithm>
#include <utility>

namespace adhex::halo {
namespace {

constexpr int higher_terms = 4;
constexpr int order = 2 + higher_terms;
constexpr std::size_t groups_ahead = 8;

using Past = Predictor::Past;
using Terms = Predictor::Terms;
using Doubles = Predictor::Doubles;
using Floats = Predictor::Floats;

constexpr std::uint64_t bits(double value) { return std::bit_cast<std::uint64_t>(value); }

/// Into the second-level cache.
void fetch(const Past* past) {
  const auto* first = static_cast<const char*>(static_cast<const void*>(past));
#pragma GCC unroll 8
  for (std::size_t line = 0; line < sizeof(Past); line += 64)
    __builtin_prefetch(first + line, 1, 2);
}

/// A vector's past, a step on. It chooses by masks, since comparisons of such wide vectors are
/// slow on a processor that has narrower ones.
struct Guess {
  Doubles higher[higher_terms];
  Doubles ratio;
  Doubles value;

  explicit Guess(const Terms& past) {
    Doubles product = Doubles{} + 1;
#pragma GCC unroll 4
    for (int i = higher_terms - 1; i >= 0; --i)
      higher[i] = product *= 1 + __builtin_convertvector(past.higher[i], Doubles);
    ratio = product * past.ratio;
    value = ratio * past.value;
  }

  /// Corrects each term that `seen` earlier values determine. A wild miss starts the value anew.
  void learn(const Doubles& truth, int seen, Terms& past) const {
    const Doubles miss = truth / value;
    const Words above_least = Words(miss) - bits(0x1p-20);
    const Words tame = -(((above_least - (bits(0x1p20) - bits(0x1p-20))) & ~above_least) >> 63);
    const auto if_seen = [seen](int count) { return seen >= count ? ~std::uint64_t{0} : 0; };
    past.value = truth;
    past.ratio = Doubles(((Words(ratio * miss) ^ bits(1)) & tame & if_seen(1)) ^ bits(1));
#pragma GCC unroll 4
    for (int i = 0; i < higher_terms; ++i) {
      const Words term = Words(higher[i] * miss - 1) & tame & if_seen(2 + i);
      past.higher[i] = __builtin_convertvector(Doubles(term), Floats);
    }
  }
};

}  // namespace

void Predictor::begin(std::size_t count, std::optional<double> resting) {
  if (past_.size() == groups_of(count)) return;
  Terms start{.value = Doubles(Words{} + bits(resting.value_or(0))), .ratio = Doubles{} + 1};
  past_.assign(groups_of(count), {start, start});
  seen_ = resting ? 1 : 0;
}

int Predictor::turn() { return std::exchange(seen_, std::min(seen_ + 1, order - 1)); }

const Past* Predictor::ahead_of(std::size_t group, const Predictor& next) const {
  const std::size_t ahead = group + std::min(groups_ahead, past_.size());
  if (ahead < past_.size()) return &past_[ahead];
  return ahead - past_.size() < next.past_.size() ? &next.past_[ahead - past_.size()]
                                                  : &past_[group];
}

void Predictor::encode(std::span<const double> values, const Predictor& next, Packer& out) {
  const int seen = turn();
  std::array<double, group_size> last{};
  std::ranges::copy(values.subspan((past_.size() - 1) * group_size), last.begin());
  with_widest_vectors([&](auto /*vectors*/) {
    Packer packer = out;
    for (std::size_t g = 0; g < past_.size(); ++g) {
      fetch(ahead_of(g, next));
      const double* next_values = g + 1 < past_.size() ? &values[g * group_size] : last.data();
      Group misses;
#pragma GCC unroll 2
      for (std::size_t half = 0; half < 2; ++half) {
        Doubles truth;
        std::memcpy(&truth, next_values + half * lane_count, sizeof truth);
        const Guess guess(past_[g][half]);
        misses[half] = Words(truth) - Words(guess.value);
        guess.learn(truth, seen, past_[g][half]);
      }
      packer.put(misses);
    }
    out = packer;
  });
}

void Predictor::decode(Unpacker& in, const Predictor& next, std::span<double> values) {
  const int seen = turn();
  in.expect(past_.size());
  with_widest_vectors([&](auto /*vectors*/) {
    Unpacker unpacker = in;
    for (std::size_t g = 0; g < past_.size(); ++g) {
      fetch(ahead_of(g, next));
      Group misses;
      unpacker.get(misses);
#pragma GCC unroll 2
      for (std::size_t half = 0; half < 2; ++half) {
        const Guess guess(past_[g][half]);
        const auto truth = Doubles(Words(guess.value) + misses[half]);
        std::memcpy(values.data() + g * group_size + half * lane_count, &truth, sizeof truth);
        guess.learn(truth, seen, past_[g][half]);
      }
    }
    in = unpacker;
  });
}

}  // namespace adhex::halo
