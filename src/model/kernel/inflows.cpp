// This file is compiled once for each instruction set.

#ifndef __clang__
#pragma GCC optimize("schedule-insns", "sched-pressure")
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

template <class N, Form form, bool reverse>
[[gnu::flatten]] void store_inflows(const Arrays& arrays, const Slice& slice, Range batch,
                                    Progress& progress, double* inflows) {
  conduct<N, form, reverse>(arrays, slice, batch, progress, writing_to<N>(inflows));
}

/// The elements above the live lines have no adjoint at any corner, and so no fluxes.
template <Form form>
[[gnu::flatten]] void collect(const Arrays& arrays, const Slice& slice, Range batch,
                              Progress& progress, double* inflows) {
  Sums<Lanes, form, true> sums(arrays, slice, progress);
  for (const Line& line : slice.lines_in(batch)) {
    Side<Lanes> sides[line_parts];
    unroll<line_parts>([&](int part) ADHEX_INLINE_LAMBDA {
      sides[part] = sums.along_y(line, part, Modes<OrZero<Lanes>>{});
    });
    sums.finish(line, sides, writing_to<Lanes>(inflows));
  }
  sums.end_batch();
}

template <Form form>
constexpr InflowKernels kernels_of{.forward = store_inflows<Lanes, form, false>,
                                   .tangent = store_inflows<Tangent<Lanes>, form, false>,
                                   .reverse = store_inflows<Lanes, form, true>,
                                   .above_live = collect<form>};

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
