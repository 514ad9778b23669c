// Costly functions of one number, such as the gates' rates at a voltage, as piecewise polynomials
// that agree with them to near rounding error.
//
//   struct Rates {
//     static constexpr Pieces pieces{.lo = -128, .hi = 128, .width = 0.5};
//     static auto at(const auto& v) { return std::tuple{exp(v / 20), 1 / (1 + exp(v / 7))}; }
//   };
//   const auto [opening, closing] = tabulated<Rates>(v);
//
// The table is built at its first use. Beyond its range, and in a piece where a polynomial misses
// its function, as at a kink, at() is evaluated instead. So a result depends on its own lane alone.
// Derivatives are the polynomials' own.
#pragma once

#include <array>
#include <bit>
#include <limits>
#include <memory>
#include <tuple>

#include "model/numbers/built_tables.hpp"
#include "model/numbers/dual.hpp"
#include "model/numbers/polynomial.hpp"
#include "model/numbers/transpose.hpp"

namespace adhex::model {

/// Each piece includes its lower end.
struct Pieces {
  double lo;
  double hi;
  double width;

  consteval bool suits_a_table() const {
    const auto divides = [&](double end) { return static_cast<int>(end / width) * width == end; };
    const bool power_of_two = std::bit_cast<std::uint64_t>(width) << 12 == 0;
    return lo < hi && width > 0 && power_of_two && divides(lo) && divides(hi);
  }
};

inline namespace ADHEX_VECTORS_NAME {

/// Each lane has a piece of its own, and gathering coefficients is slow. So a vector holds a group
/// of functions for one lane, and the results are transposed.
template <class Functions>
class Table {
 public:
  static constexpr int count = std::tuple_size_v<decltype(Functions::at(0.0))>;

  /// N is Lanes or Tangent<Lanes>. As a call with no effects, it lets terms leave the caller's
  /// loop.
  template <class N>
  [[gnu::noinline, gnu::flatten, gnu::const]] static std::array<N, count> at(Lanes x) noexcept {
    static Table table;
    static BuiltTable entry{&table, sizeof table, table.parity(), [] {
                              // Others are reading it, so each word must change only to its true
                              // value.
                              table = *built_anew();
                            }};
    [[maybe_unused]] static const bool listed = list(entry);
    std::array<N, count> results;
    table.interpolate(x, results);
    if (!all_below(value_of(results[0]), infinity)) evaluate(x, results);
    return results;
  }

 private:
  static constexpr Pieces pieces = Functions::pieces;
  static constexpr int piece_count = static_cast<int>((pieces.hi - pieces.lo) / pieces.width);
  static constexpr int groups = (count + lane_count - 1) / lane_count;
  static constexpr double tolerance = 3e-14;
  static constexpr double infinity = std::numeric_limits<double>::infinity();
  static_assert(pieces.suits_a_table(), "the width must be a power of two that divides lo and hi");

  /// Polynomials in the distance from the piece's centre. A piece that has none starts with
  /// infinity.
  using Piece = std::array<Polynomial<Lanes>, groups>;
  using Groups = std::array<Lanes, groups>;

  [[gnu::noinline, gnu::flatten]] Table() {
    for (int i = 0; i < piece_count + 2; ++i) {
      const double centre = pieces.lo + (i - 0.5) * pieces.width;
      const bool inside = i > 0 && i <= piece_count;
      if (inside) fit(centre, pieces_[i]);
      if (!inside || !agrees(centre, pieces_[i])) pieces_[i][0][0] = widen<Lanes>(infinity);
    }
  }

  static std::unique_ptr<Table> built_anew() { return std::unique_ptr<Table>(new Table); }

  [[gnu::noinline, gnu::flatten]] Parity parity() const {
    Parity all = 0;
    for (const Piece& piece : pieces_) {
      using Words = std::array<Parity, sizeof piece / sizeof(Parity)>;
      for (const Parity word : std::bit_cast<Words>(piece)) all ^= word;
    }
    return all;
  }

  [[gnu::noinline, gnu::flatten]] static bool list(BuiltTable& entry) {
    while (!built_tables.compare_exchange_weak(entry.next, &entry)) {
    }
    return true;
  }

  [[gnu::noinline, gnu::flatten]] static Groups sample(double x) {
    const auto values = Functions::at(x);
    Groups result{};
    unroll<count>([&](auto i) { result[i / lane_count][i % lane_count] = std::get<i>(values); });
    return result;
  }

  static void fit(double centre, Piece& piece) {
    double nodes[polynomial_terms];
    for (int k = 0; k < polynomial_terms; ++k) {
      const double x = centre + chebyshev_nodes[k] * (pieces.width / 2);
      nodes[k] = x - centre;
      const Groups values = sample(x);
      for (int g = 0; g < groups; ++g) piece[g][k] = values[g];
    }
    for (auto& values : piece) values = interpolant(nodes, values);
  }

  /// An interpolant's error is largest at the ends, and a kink anywhere shows there.
  static bool agrees(double centre, const Piece& piece) {
    for (const double side : {-0.5, 0.5 - 0x1p-30}) {
      const double offset = side * pieces.width;
      const Groups exact = sample(centre + offset);
      for (int g = 0; g < groups; ++g) {
        const Lanes error = horner(piece[g], widen<Lanes>(offset)) - exact[g];
        const Lanes excess = larger(error, -error) - tolerance * larger(exact[g], -exact[g]);
        if (!all_below(excess, std::numeric_limits<double>::min())) return false;
      }
    }
    return true;
  }

  static Lanes round_down(Lanes a) {
    const Lanes nearest = (a + 0x1.8p52) - 0x1.8p52;
    return where(nearest > a, nearest - 1, nearest);
  }

  template <class N>
  static N variable(Lanes x) {
    if constexpr (is_dual<N>) {
      return input<0>(x);
    } else {
      return x;
    }
  }

  template <class N>
  void interpolate(Lanes x, std::array<N, count>& results) const {
    constexpr double first = pieces.lo / pieces.width - 1;
    const Lanes number = round_down(clamp(x * (1 / pieces.width), first, first + piece_count + 1));
    const Lanes offset = x - fma(number, pieces.width, pieces.width / 2);
    using Places = int __attribute__((vector_size(lane_count * sizeof(int))));
    const Places places = __builtin_convertvector(number - first, Places);
    // Cells at rest or on the plateau mostly share a piece, and then need no transposes.
    const Lanes apart = number - number[0];
    if (all_below(apart * apart, 1)) {
      const Piece& piece = pieces_[places[0]];
      unroll<count>([&](auto i) {
        Polynomial<Lanes> own;
        unroll<polynomial_terms>(
            [&](int k) { own[k] = widen<Lanes>(piece[i / lane_count][k][i % lane_count]); });
        results[i] = horner(own, variable<N>(offset));
      });
      return;
    }
    unroll<groups>([&](auto g) {
      std::array<N, lane_count> square;
      unroll<lane_count>([&](int lane) {
        square[lane] = horner(pieces_[places[lane]][g], variable<N>(widen<Lanes>(offset[lane])));
      });
      transpose(square);
      unroll<lane_count>([&](auto i) {
        if constexpr (g * lane_count + i < count) results[g * lane_count + i] = square[i];
      });
    });
  }

  /// Replaces the results in the lanes that had no polynomials.
  template <class N>
  [[gnu::noinline, gnu::flatten]] static void evaluate(Lanes x, std::array<N, count>& results) {
    const auto interpolated = value_of(results[0]) < infinity;
    const auto exact = Functions::at(variable<N>(x));
    unroll<count>(
        [&](auto i) { results[i] = where(interpolated, results[i], std::get<i>(exact)); });
  }

  /// The first and the last stand for all that is beyond the range.
  std::array<Piece, piece_count + 2> pieces_{};
};

/// Functions::at(x), from the table.
template <class Functions, class X>
ADHEX_INLINE auto tabulated(const X& x) {
  constexpr int count = Table<Functions>::count;
  using Value = decltype(value_of(x));
  using N = std::conditional_t<is_dual<X>, Tangent<Lanes>, Lanes>;
  const auto found = Table<Functions>::template at<N>(widen<Lanes>(value_of(x)));
  return tuple_of<count>([&](int i) {
    const Value value = narrow<Value>(value_of(found[i]));
    if constexpr (is_dual<X>) {
      return chain(value, narrow<Value>(derivative<0, Lanes>(found[i])), x);
    } else {
      return value;
    }
  });
}

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
