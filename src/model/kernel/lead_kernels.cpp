// This file is compiled once for each instruction set.

#ifndef __clang__
#pragma GCC optimize("schedule-insns", "sched-pressure")
#endif

#include "model/kernel/lead_kernels.hpp"

#include "model/numbers/unroll.hpp"

namespace adhex::model {
inline namespace ADHEX_VECTORS_NAME {
namespace {

using LaneBits = std::uint64_t __attribute__((vector_size(sizeof(Lanes))));

/// Each root is a long chain of dependent steps, so several go side by side.
[[gnu::flatten]] void compute_field(LeadBatch& batch, const PointElectrode& given, int field) {
  constexpr int together = 4;
  const PointElectrode electrode = given;
  alignas(line_bytes) double across[LeadBatch::most_lines];
  for (int line = 0; line < batch.lines; line += lane_count)
    store(across + line, square_across(electrode, batch.x, load(batch.y + line)));
  const std::size_t cells = std::size_t{line_width} * batch.lines;
  for (std::size_t first = 0; first < cells; first += std::size_t{together} * lane_count) {
    Lanes found[together];
    unroll<together>([&](std::size_t i) ADHEX_INLINE_LAMBDA {
      const std::size_t at = first + i * lane_count;
      found[i] = lead_field<LaneBits>(electrode, across[at / line_width], load(batch.z + at));
    });
    unroll<together>([&](std::size_t i) ADHEX_INLINE_LAMBDA {
      store(batch.fields[field] + first + i * lane_count, found[i]);
    });
  }
}

template <int samples>
[[gnu::flatten]] void project(const LeadBatch& batch, int fields, LeadSum* all_sums) {
  const int cells = batch.lines * line_width;
  for (int field = 0; field < fields; ++field) {
    LeadSum* const sums = all_sums + std::ptrdiff_t{field} * samples;
    for (int lane = 0; lane < line_width; lane += lane_count) {
      Lanes sum[samples];
      Lanes rest[samples];
      unroll<samples>([&](int i) ADHEX_INLINE_LAMBDA {
        sum[i] = load(sums[i].lanes + lane);
        rest[i] = load(sums[i].rests + lane);
      });
      for (int at = lane; at < cells; at += line_width) {
        unroll<samples>([&](int i) ADHEX_INLINE_LAMBDA {
          add_product(sum[i], rest[i], load(batch.fields[field] + at), load(batch.values[i] + at));
        });
      }
      unroll<samples>([&](int i) ADHEX_INLINE_LAMBDA {
        store(sums[i].lanes + lane, sum[i]);
        store(sums[i].rests + lane, rest[i]);
      });
    }
  }
}

template <int samples>
[[gnu::flatten]] void expand(LeadBatch& batch, int fields, const double* seeds) {
  for (int at = 0; at < batch.lines * line_width; at += lane_count) {
    Lanes sum[samples];
    Lanes rest[samples];
    unroll<samples>([&](int i) ADHEX_INLINE_LAMBDA {
      sum[i] = load(batch.values[i] + at);
      rest[i] = load(batch.rests[i] + at);
    });
    for (int field = 0; field < fields; ++field) {
      unroll<samples>([&](int i) ADHEX_INLINE_LAMBDA {
        add_product(sum[i], rest[i], load(batch.fields[field] + at),
                    widen<Lanes>(seeds[field * samples + i]));
      });
    }
    unroll<samples>([&](int i) ADHEX_INLINE_LAMBDA {
      store(batch.values[i] + at, sum[i]);
      store(batch.rests[i] + at, rest[i]);
    });
  }
}

}  // namespace

extern const LeadKernels own_lead_kernels;
const LeadKernels own_lead_kernels{
    compute_field,
    {project<1>, project<2>, project<3>, project<4>, project<5>, project<6>},
    {expand<1>, expand<2>, expand<3>, expand<4>, expand<5>, expand<6>}};

}  // namespace ADHEX_VECTORS_NAME

#if !defined(ADHEX_VECTORS_AVX512) && !defined(ADHEX_VECTORS_AVX2)

namespace avx2 {
extern const LeadKernels own_lead_kernels;
}
namespace avx512 {
extern const LeadKernels own_lead_kernels;
}

const LeadKernels& lead_kernels(Vectors vectors) {
  constexpr std::array builds{&portable::own_lead_kernels, &avx2::own_lead_kernels,
                              &avx512::own_lead_kernels};
  return *builds[static_cast<int>(vectors)];
}

#endif

}  // namespace adhex::model
