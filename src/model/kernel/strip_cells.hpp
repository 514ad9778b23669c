// A strip's cells, as the forward and the reverse step both meet them: row after row, after the
// loop over its elements has left K times the field in the slice's products.
#pragma once

#include <limits>

#include "model/kernel/strip.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {

/// Bars that no cell's rate is above.
alignas(Lanes) inline constexpr auto barred_line = [] {
  std::array<double, pencil_width> line{};
  line.fill(std::numeric_limits<double>::infinity());
  return line;
}();

/// The cells of one vector.
template <class N>
struct CellLanes {
  std::ptrdiff_t y;
  int part;
  std::ptrdiff_t at;  ///< Their offset in a field.
  Lanes rate;
  LaneMask live;  ///< Those that the forward step changes.
  N product;
};

/// It holds copies, which no store can alias, so that they stay in registers.
template <class Model, class N, class Parameters>
struct StripCells {
  static constexpr int states = Model::states.size();

  Arrays arrays;
  Parameters parameters;
  Strip strip;
  Tape tape;
  Range live_rows;
  const double* bars;
  const N* products;

  ADHEX_INLINE static StripCells of(const Arrays& arrays, const Parameters& parameters,
                                    const Slice& slice, const Strip& strip) {
    return {arrays,
            parameters,
            strip,
            slice.tape,
            slice.live_rows,
            slice.bars + strip.pencil * pencil_width,
            static_cast<const N*>(slice.products)};
  }

  ADHEX_INLINE bool is_live(std::ptrdiff_t y) const {
    return live_rows.contains(static_cast<int>(y));
  }

  /// The taped values of a state other than the voltage.
  ADHEX_INLINE double* gate(int field) const { return tape.gates + (field - 1) * arrays.stride; }

  /// Calls visit(CellLanes) for each part of the next row, which is y. Parts that share their code
  /// are slower, so only a large model's do.
  ADHEX_INLINE void for_each_part(std::ptrdiff_t y, const auto& visit) {
    const double* rates = arrays.distinct_rates + arrays.rate_places[strip.here / pencil_width + y];
    const double* row_bars = is_live(y) ? bars : barred_line.data();
    const auto visit_part = [&](int part) ADHEX_INLINE_LAMBDA {
      const Lanes rate = load(rates + part * lane_count);
      const LaneMask live = below(load(row_bars + part * lane_count), rate);
      visit(CellLanes<N>{y, part, strip.offset(y, part), rate, live, *products++});
    };
    if constexpr (states <= 4) {
      unroll<line_parts>(visit_part);
    } else {
      for (int part = 0; part < line_parts; ++part) visit_part(part);
    }
  }
};

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model
