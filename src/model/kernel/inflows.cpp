// This file is compiled once for each instruction set.

#if !defined(__clang__) && !defined(ADHEX_VECTORS_AVX512)
#pragma GCC optimize("schedule-insns", "sched-pressure", "no-tree-reassoc")
#endif

#include "model/kernel/inflows.hpp"

#include "model/kernel/products.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {
namespace {

template <class N>
ADHEX_INLINE auto writing_to(double*& inflows) {
  return [&](const Line& /*line*/, const N* parts) ADHEX_INLINE_LAMBDA {
    N* const to = reinterpret_cast<N*>(inflows);
    unroll<line_parts>([&](int part) ADHEX_INLINE_LAMBDA { to[part] = parts[part]; });
    inflows = reinterpret_cast<double*>(to + line_parts);
  };
}

template <class N, Form form, bool reverse, bool scales = true>
[[gnu::flatten]] void store_inflows(const Arrays& arrays, const Slice& slice, Range batch,
                                    Progress& progress, double* inflows) {
  conduct<N, form, reverse, scales && !reverse, scales>(arrays, slice, batch, progress,
                                                        writing_to<N>(inflows));
}

template <Form form>
[[gnu::flatten]] void reverse_anew(const Arrays& arrays, const Slice& slice, Range batch,
                                   Progress& progress, double* inflows) {
  conduct<Lanes, form, true, false, true, Fluxes<Lanes, form, true, true>>(
      arrays, slice, batch, progress, writing_to<Lanes>(inflows));
}

/// The elements above the live lines have no adjoint at any corner, and so no fluxes.
struct NoFluxes {
  struct Room {};
  ADHEX_INLINE explicit NoFluxes(const auto&... /*unused*/) {}
  ADHEX_INLINE static Modes<OrZero<Lanes>> next(const auto&... /*unused*/) { return {}; }
  ADHEX_INLINE void end_batch(const Slice& /*slice*/) const {}
};

template <Form form, bool scales = true>
[[gnu::flatten]] void collect(const Arrays& arrays, const Slice& slice, Range batch,
                              Progress& progress, double* inflows) {
  conduct<Lanes, form, true, false, scales, NoFluxes>(arrays, slice, batch, progress,
                                                      writing_to<Lanes>(inflows));
}

/// The carries along x are still zero. A sheet has one plane, and so no seams.
template <Form form, bool reverse>
void store_from_above(const Arrays& arrays, const Slice& slice) {
  if constexpr (form != Form::sheet) {
    Progress progress = fetching_ahead(arrays, slice);
    const auto from = [&](std::ptrdiff_t line) { return slice.from_above + line * line_width; };
    const auto [first, end] = slice.visited;
    const int above = slice.live.end;
    store_inflows<Lanes, form, reverse, false>(arrays, slice, {first, above}, progress,
                                               from(first));
    if (reverse) collect<form, false>(arrays, slice, {above, end}, progress, from(above));
  }
}

/// The addition is that of lower_cell(), so the bits are those of a whole slice.
[[gnu::flatten]] void join_at_seam(const Arrays& arrays, const Slice& slice, Range batch,
                                   Progress& /*progress*/, double* inflows) {
  const double* above = slice.from_above + std::ptrdiff_t{batch.begin} * line_width;
  const auto* const below = static_cast<const double*>(slice.x_carries);
  for (const Line& line : slice.lines_in(batch)) {
    for (int lane = 0; lane < line_width; lane += lane_count) {
      const std::size_t place = line.place - slice.first_place + lane;
      const Lanes forcing = slice.forcing == nullptr ? Lanes{} : load(slice.forcing + place);
      const Lanes sum = load(below + place) + load(above + lane);
      store(inflows + lane, inflow(forcing, load(arrays.distinct_rates + line.rates + lane), sum));
    }
    above += line_width;
    inflows += line_width;
  }
}

template <Form form>
constexpr InflowKernels kernels_of{.forward = store_inflows<Lanes, form, false>,
                                   .tangent = store_inflows<Tangent<Lanes>, form, false>,
                                   .reverse = store_inflows<Lanes, form, true>,
                                   .reverse_anew = reverse_anew<form>,
 .above_live = collect<form>,
                                   .forward_elements = store_from_above<form, false>,
                                   .reverse_elements = store_from_above<form, true>,
                                   .at_seam = join_at_seam};

}  // namespace

extern const std::array<InflowKernels, 3> inflows_by_form;
const std::array<InflowKernels, 3> inflows_by_form{
    kernels_of<Form::solid>, kernels_of<Form::planar>, kernels_of<Form::sheet>};

}  // namespace ADHEX_VECTORS_NAME

#if !defined(ADHEX_VECTORS_AVX512) && !defined(ADHEX_VECTORS_AVX2)

namespace avx2 {
extern const std::array<InflowKernels, 3> inflows_by_form;
}
namespace avx512 {
extern const std::array<InflowKernels, 3> inflows_by_form;
}

const InflowKernels& inflow_kernels(Vectors vectors, Form form) {
  constexpr std::array builds{&portable::inflows_by_form, &avx2::inflows_by_form,
                              &avx512::inflows_by_form};
  return (*builds[static_cast<int>(vectors)])[static_cast<int>(form)];
}

#endif

}  // namespace adhex::model
