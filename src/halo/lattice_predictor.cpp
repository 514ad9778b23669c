#include "halo/lattice_predictor.hpp"

#include <algorithm>
#include <utility>

namespace adhex::halo {
namespace {

/// In place of an order: the misses were too large, and the values follow as they are.
constexpr int plain_values = 7;

std::uint8_t mark_of(int order, int rounds_to_keep) { return 8 * rounds_to_keep + order; }

/// It follows the mark, and the weights follow it.
struct GuessHead {
  std::int16_t exponent : 12;
  std::uint16_t weight_bytes : 4;
};

/// In the vectors in which it will be loaded. Smaller stores would hold those loads up.
void copy_four(const double* from, double* to) {
  Four four;
  load_four(four, from);
  store_four(to, four);
}

void copy_sample(const double* from, double* to) {
#pragma GCC unroll 4
  for (std::size_t i = 0; i < group_size; i += 4) copy_four(from + i, to + i);
}

}  // namespace

/// It holds copies, which stay in registers.
template <int order>
class LatticePredictor::Guesser {
 public:
  Guesser(const WeightsFit& fit, int exponent, const LatticePredictor& own,
          const LatticePredictor& next)
      : past_(own.past_), next_(next.past_), next_rounds_(next.kept_), next_count_(next.count_) {
#pragma GCC unroll 8
    for (int back = 0; back < order; ++back)
      weights_[back] = fit.weights[back] * power_of_two(-exponent);
  }

  /// For the group that begins at `at`, in whole steps of the lattice. Meanwhile it fetches as much
  /// of the next part's past.
  template <class Fours>
  void guess(std::size_t at, Misses& guesses, Fours /*fours*/) const {
#pragma GCC unroll 8
    for (int back = 0; back < most_order; ++back) {
      if (back == next_rounds_ || at >= next_count_) break;
      fetch_line(next_[back] + at);
      fetch_line(next_[back] + at + lane_count);
    }
#pragma GCC unroll 4
    for (std::size_t i = 0; i < 4; ++i) {
      Four sum{};
#pragma GCC unroll 8
      for (int back = order - 1; back >= 0; --back) {
        Four earlier;
        load_four(earlier, past_[back] + at + 4 * i);
        earlier *= weights_[back];
        sum = back == order - 1 ? earlier : sum + earlier;
      }
      if (order > 0) Fours::round_to_integers(sum);
      guesses[i] = sum;
    }
  }

 private:
  std::array<double, most_order> weights_{};
  std::array<double*, most_order> past_;
  std::array<double*, most_order> next_;
  int next_rounds_;
  std::size_t next_count_;
};

template <class Work>
auto LatticePredictor::guessing(const WeightsFit& fit, int exponent, const LatticePredictor& next,
                                Work work) const {
  const auto run = [&](auto order) {
    return with_fours(
        [&](auto fours) { return work(Guesser<order>(fit, exponent, *this, next), fours); });
  };
  static_assert(most_order == 5);
  if (fit.order == 0) return run(fixed<0>);
  if (fit.order == 1) return run(fixed<1>);
  if (fit.order == 2) return run(fixed<2>);
  if (fit.order == 3) return run(fixed<3>);
  return fit.order == 4 ? run(fixed<4>) : run(fixed<5>);
}

void LatticePredictor::start_from(double resting, PastPool& pool) {
  if (resting == 0 || !(std::abs(resting) < power_of_two(Lattice::widest_exponent))) return;
  double* const values = pool.take(groups());
  std::fill(std::fill_n(values, count_, resting), values + groups() * group_size, 0);
  turn(values, 1, pool);
}

void LatticePredictor::forget(PastPool& pool) {
  while (kept_ > 0) pool.give_back(past_[--kept_], groups());
  if (older_sample_ != nullptr) pool.give_back(std::exchange(older_sample_, nullptr), 1);
}

void LatticePredictor::copy_past_to(PastPool& pool) {
  older_sample_ = nullptr;
  for (double*& round : std::span(past_).first(kept_)) {
    const double* const shared = std::exchange(round, pool.take(groups()));
    std::copy_n(shared, groups() * group_size, round);
  }
}

void LatticePredictor::turn(double* values, int rounds, PastPool& pool) {
  while (kept_ >= rounds) pool.give_back(past_[--kept_], groups());
  past_ = {values, past_[0], past_[1], past_[2], past_[3]};
  ++kept_;
}

/// Four runs of four, which the golden ratio spreads over all axes of a tile.
void LatticePredictor::take_sample(const double* values, double* sample) const {
  const std::size_t runs = (count_ + 3) / 4;
#pragma GCC unroll 4
  for (const std::size_t of_256 : {41, 79, 139, 237}) {
    copy_four(values + runs * of_256 / 256 * 4, sample);
    sample += 4;
  }
}

WeightsFit LatticePredictor::choose(const Sample& newest, int exponent) const {
  alignas(64) std::array<Sample, most_order + 1> samples;  // NOLINT(*-member-init)
  std::size_t count = 1;
  with_fours([&](auto /*fours*/) {
    copy_sample(newest.data(), samples[0].data());
    for (int back = 0; back < kept_; ++back) take_sample(past_[back], samples[count++].data());
    if (older_sample_ != nullptr) copy_sample(older_sample_, samples[count++].data());
  });
  return fit_weights({samples.data(), count}, kept_, power_of_two(exponent), count_);
}

bool LatticePredictor::put_misses(const double* values, const WeightsFit& fit, int exponent,
                                  const LatticePredictor& next, MissWriter& out) const {
  return guessing(fit, exponent, next, [&](const auto& guesser, auto fours) {
    MissWriter writer = out;
    const std::uint8_t mark = mark_of(fit.order, fit.rounds_to_keep);
    const GuessHead head{static_cast<std::int16_t>(exponent),
                         static_cast<std::uint16_t>(fit.weight_bytes)};
    writer.note(&mark, sizeof mark);
    writer.note(&head, sizeof head);
    for (int back = 0; back < fit.order; ++back) {
      const auto high =
          std::bit_cast<std::uint64_t>(fit.weights[back]) >> (64 - 8 * fit.weight_bytes);
      writer.note(&high, fit.weight_bytes);
    }
    const double step = power_of_two(exponent);
    const double scale = power_of_two(-exponent);
    const double* const first = values;
    FourWords wrong{};
    for (std::size_t at = 0, end = count_; at < end; at += group_size) {
      Misses guesses;
      guesser.guess(at, guesses, fours);
      Misses truths;
      Misses misses;
#pragma GCC unroll 4
      for (std::size_t i = 0; i < 4; ++i) {
        load_four(truths[i], first + at + 4 * i);
        misses[i] = truths[i] * scale - guesses[i];
      }
      if (!writer.put(misses, fours)) return false;
#pragma GCC unroll 4
      for (std::size_t i = 0; i < 4; ++i)
        wrong |= FourWords((guesses[i] + misses[i]) * step) ^ FourWords(truths[i]);
    }
    if ((wrong[0] | wrong[1] | wrong[2] | wrong[3]) != 0) return false;
    out = writer;
    return true;
  });
}

// The sample nearly always shows the lattice, and all values are searched only if that fails.
bool LatticePredictor::encode(double* values, const LatticePredictor& next, PastPool& pool,
                              MissWriter& out) {
  if (next.older_sample_ != nullptr) {
    fetch_line(next.older_sample_);
    fetch_line(next.older_sample_ + lane_count);
  }
  alignas(64) Sample sample;
  with_fours([&](auto /*fours*/) { take_sample(values, sample.data()); });
  WeightsFit fit;
  const auto is_put = [&](int exponent) {
    return put_misses(values, fit = choose(sample, exponent), exponent, next, out);
  };
  const Lattice likely = lattice_of(sample);
  if (!likely.exponent) return false;
  if (likely.uniform || kept_ == 0 || !is_put(*likely.exponent)) {
    const std::optional<int> exponent = lattice_of({values, count_}).exponent;
    if (!exponent) return false;
    if (!is_put(*exponent)) {
      const std::uint8_t mark = mark_of(plain_values, fit.rounds_to_keep);
      out.note(&mark, sizeof mark);
      out.note(values, count_ * sizeof(double));
    }
  }
  const bool drops_a_round = fit.rounds_to_keep <= kept_;
  const bool may_grow = fit.rounds_to_keep < most_order;
  if (older_sample_ != nullptr && (drops_a_round || !may_grow))
    pool.give_back(std::exchange(older_sample_, nullptr), 1);
  if (drops_a_round && may_grow)
    take_sample(past_[fit.rounds_to_keep - 1], older_sample_ = pool.take(1));
  turn(values, fit.rounds_to_keep, pool);
  return true;
}

const double* LatticePredictor::decode(std::uint8_t mark, const LatticePredictor& next,
                                       PastPool& pool, MissReader& in) {
  WeightsFit fit{.order = mark % 8, .rounds_to_keep = mark / 8};
  if (fit.rounds_to_keep < 1 || fit.rounds_to_keep > std::min(kept_ + 1, most_order))
    throw_malformed();
  double* const values = pool.take(groups());
  if (fit.order == plain_values) {
    in.read_note(values, count_ * sizeof(double));
    std::fill(values + count_, values + groups() * group_size, 0);
  } else {
    get_misses(values, fit, next, in);
  }
  turn(values, fit.rounds_to_keep, pool);
  return values;
}

void LatticePredictor::get_misses(double* values, WeightsFit& fit, const LatticePredictor& next,
                                  MissReader& in) const {
  const auto head = in.read<GuessHead>();
  if (fit.order > kept_ || std::abs(head.exponent) > Lattice::widest_exponent ||
      head.weight_bytes < 1 || head.weight_bytes > sizeof(double)) {
    throw_malformed();
  }
  for (int back = 0; back < fit.order; ++back) {
    std::uint64_t high = 0;
    in.read_note(&high, head.weight_bytes);
    fit.weights[back] = std::bit_cast<double>(high << (64 - 8 * head.weight_bytes));
  }
  guessing(fit, head.exponent, next, [&](const auto& guesser, auto fours) {
    MissReader reader = in;
    const double step = power_of_two(head.exponent);
    for (std::size_t at = 0, end = count_; at < end; at += group_size) {
      Misses guesses;
      guesser.guess(at, guesses, fours);
      Misses misses;
      reader.get(misses);
#pragma GCC unroll 4
      for (std::size_t i = 0; i < 4; ++i)
        store_four(values + at + 4 * i, (guesses[i] + misses[i]) * step);
    }
    in = reader;
  });
}

}  // namespace adhex::halo
