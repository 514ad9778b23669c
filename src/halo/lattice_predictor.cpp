#include "halo/lattice_predictor.hpp"

#include <algorithm>
#include <cmath>

#include "halo/unsound.hpp"

namespace adhex::halo {

struct [[gnu::packed]] LatticePredictor::Head {
  std::uint8_t mark;  ///< `first_mark` plus the order.
  std::int16_t exponent;
  /// The signed root of the growth less 1, in 2^-15. Slow decays are thus told more finely.
  std::int16_t root;

  int order() const { return mark - first_mark; }
  double growth() const { return 1 + root * std::abs(root) * 0x1p-30; }
};

/// The guess that makes (1 - growth * delay)^order of the values 0.
class LatticePredictor::Filter {
 public:
  Filter(const Head& head, const LatticePredictor& own, const LatticePredictor& next)
      : order_(head.order()), next_rounds_(next.seen_), next_groups_(next.groups()) {
    double weight = -power_of_two(-head.exponent);
    for (int back = 0; back < order_; ++back) {
      weights_[back] = weight *= head.growth() * (back - order_) / (back + 1);
      past_[back] = own.past_.data() + own.start(back);
    }
    for (int back = 0; back < next_rounds_; ++back)
      next_[back] = next.past_.data() + next.start(back);
  }

  /// In steps of the lattice. Meanwhile it fetches as much of the next part's past into the
  /// second-level cache.
  template <class V>
  [[gnu::always_inline]] void guess(std::size_t group, typename V::Group& guesses) const {
    for (int back = 0; back < next_rounds_ && group < next_groups_; ++back) {
      __builtin_prefetch(next_[back][group].values.data(), 0, 2);
      __builtin_prefetch(&next_[back][group].values[lane_count], 0, 2);
    }
    typename V::Doubles sums[V::in_group]{};
    for (int back = order_ - 1; back >= 0; --back) {
#pragma GCC unroll 8
      for (std::size_t i = 0; i < V::in_group; ++i) {
        typename V::Doubles earlier;
        load(earlier, past_[back][group].values, i * V::lanes);
        sums[i] += weights_[back] * earlier;
      }
    }
#pragma GCC unroll 8
    for (std::size_t i = 0; i < V::in_group; ++i) to_integers(guesses[i], sums[i]);
  }

 private:
  int order_;
  int next_rounds_;
  std::size_t next_groups_;
  std::array<double, most_order> weights_{};
  std::array<const Past*, most_order> past_{};
  std::array<const Past*, most_order> next_{};
};

void LatticePredictor::begin(std::size_t count, std::optional<double> resting) {
  if (groups() == groups_of(count)) return;
  const bool has_past = resting && std::abs(*resting) < power_of_two(Lattice::widest_exponent);
  Past start{};
  start.values.fill(has_past ? *resting : 0);
  past_.assign(groups_of(count) * most_order, start);
  seen_ = has_past ? 1 : 0;
}

LatticePredictor::Past* LatticePredictor::turn(int order) {
  seen_ = std::min(order + 1, most_order);
  std::rotate(slots_.begin(), slots_.begin() + seen_ - 1, slots_.begin() + seen_);
  return &past_[start(0)];
}

/// By the misses that each order would have in two runs of eight values.
template <class V>
LatticePredictor::Head LatticePredictor::choose(std::span<const double> values,
                                                int exponent) const {
  using Doubles = typename V::Doubles;
  using Words = typename V::Words;
  constexpr std::uint64_t magnitude = ~0ULL >> 1;
  const std::size_t runs = values.size() / lane_count;
  const std::array samples{runs * 5 / 16 * lane_count, runs * 13 / 16 * lane_count};
  Doubles terms[V::in_group][most_order + 1];
  for (std::size_t i = 0; i < V::in_group; ++i) {
    const std::size_t at = samples[i / V::in_half] + i % V::in_half * V::lanes;
    load(terms[i][0], values, at);
    for (int back = 0; back < seen_; ++back)
      load(terms[i][back + 1], past_[start(back) + at / group_size].values, at % group_size);
  }
  // The order of its additions is the same for any vectors, and so is the code.
  const auto size_of = [&](int term) {
    double sum = 0;
    for (const auto& some : terms) {
      for (std::size_t lane = 0; lane < V::lanes; ++lane) sum += std::abs(some[term][lane]);
    }
    return sum;
  };
  Head head{first_mark, static_cast<std::int16_t>(exponent), 0};
  if (seen_ == 0) return head;
  if (const double rise = size_of(0) / size_of(1) - 1; std::abs(rise) < 0.99)
    head.root = static_cast<std::int16_t>(std::copysign(std::sqrt(std::abs(rise)), rise) * 0x1p15);
  const double growth = head.growth();
  std::uint64_t least = ~0ULL;
  for (int order = 0; order <= seen_; ++order) {
    Words costs{};  // A double's bits are nearly its logarithm.
    for (auto& term : terms) {
      costs += Words(Doubles(Words(term[0]) & magnitude) + power_of_two(exponent)) >> 32;
      for (int back = 0; back + order < seen_; ++back) term[back] -= growth * term[back + 1];
    }
    std::uint64_t cost = 0;
    for (std::size_t lane = 0; lane < V::lanes; ++lane) cost += costs[lane];
    if (cost >= least) continue;
    least = cost;
    head.mark = first_mark + order;
  }
  return head;
}

void LatticePredictor::encode(std::span<const double> values, int exponent,
                              const LatticePredictor& next, Packer& out) {
  with_widest_vectors([&, values]<class V>(V /*vectors*/) {
    const Head head = choose<V>(values, exponent);
    const Filter filter(head, *this, next);
    const double scale = power_of_two(-exponent);
    Past* const newest = turn(head.order());
    Packer packer = out;
    packer.note(&head, sizeof head);
    for (std::size_t group = 0; group < groups_of(values.size()); ++group) {
      typename V::Group misses;
      filter.guess<V>(group, misses);
#pragma GCC unroll 8
      for (std::size_t i = 0; i < V::in_group; ++i) {
        typename V::Doubles truth;
        load(truth, values, group * group_size + i * V::lanes);
        std::memcpy(&newest[group].values[i * V::lanes], &truth, sizeof truth);
        typename V::Words steps;
        to_integers(steps, truth * scale);
        misses[i] = steps - misses[i];
      }
      packer.put<V>(misses);
    }
    out = packer;
  });
}

void LatticePredictor::decode(Unpacker& in, const LatticePredictor& next,
                              std::span<double> values) {
  Head head{};
  in.read_note(&head, sizeof head);
  if (head.order() > seen_ || std::abs(head.exponent) > Lattice::widest_exponent)
    throw Unsound("coded values could not be decoded");
  in.expect(groups_of(values.size()));
  with_widest_vectors([&, values]<class V>(V /*vectors*/) {
    const Filter filter(head, *this, next);
    const double step = power_of_two(head.exponent);
    Past* const newest = turn(head.order());
    Unpacker unpacker = in;
    for (std::size_t group = 0; group < groups_of(values.size()); ++group) {
      typename V::Group guesses;
      filter.guess<V>(group, guesses);
      typename V::Group misses;
      unpacker.get<V>(misses);
#pragma GCC unroll 8
      for (std::size_t i = 0; i < V::in_group; ++i) {
        typename V::Doubles truth;
        to_doubles(truth, guesses[i] + misses[i]);
        truth *= step;
        std::memcpy(&newest[group].values[i * V::lanes], &truth, sizeof truth);
        std::memcpy(values.data() + group * group_size + i * V::lanes, &truth, sizeof truth);
      }
    }
    in = unpacker;
  });
}

}  // namespace adhex::halo
