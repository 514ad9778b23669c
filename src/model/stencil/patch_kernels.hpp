// The receivers' reading of the first state, and its transpose, on the vectors that this file is
// compiled for.
#pragma once

#include "base/two_sum.hpp"
#include "model/kernel/lane_parity.hpp"
#include "model/stencil/stretch.hpp"

namespace adhex::model::stencil {
inline namespace ADHEX_VECTORS_NAME {

/// The rows are summed first, so that the columns are the lanes of a vector.
template <int columns>
ADHEX_INLINE double read_patch(const PatchList& list, const Patch& patch, const double* field) {
  const double* shares = list.shares + patch.shares;
  double sums[columns]{};  // NOLINT(*-avoid-c-arrays)
  for (int row = 0; row < patch.rows; ++row) {
    const double* values = field + patch.first + row * list.row;
#pragma GCC unroll 16
    for (int column = 0; column < columns; ++column) sums[column] += shares[row] * values[column];
  }
  shares += patch.rows + patch.first % cache_line;
  double sum = 0;
#pragma GCC unroll 16
  for (int column = 0; column < columns; ++column) sum += shares[column] * sums[column];
  return patch.share * sum;
}

template <int radius>
[[gnu::flatten]] void note_patches(const PatchList& list, const double* field, double* noted) {
  for (const Patch* patch = list.begin; patch != list.end; ++patch) {
    noted[patch->number] = patch->columns == 1 ? read_patch<1>(list, *patch, field)
                                               : read_patch<2 * radius>(list, *patch, field);
  }
}

/// Adds to one vector of each of a patch's rows, from `first` on. Their columns have `shares`.
ADHEX_INLINE void seed_vectors(const Seeding& seeding, const Patch& patch, std::ptrdiff_t first,
                               Lanes shares, LaneParity& changes) {
  const double* row_shares = seeding.list.shares + patch.shares;
  const double seed = seeding.seeds[patch.receiver].before;
  for (int row = 0; row < patch.rows; ++row) {
    const std::ptrdiff_t i = first + row * seeding.list.row;
    if (i < seeding.cells.begin || i >= seeding.cells.end) continue;
    const Lanes term = only(lanes_of(seeding.live[i >> 3] >> (i & 7)),
                            patch.share * row_shares[row] * shares * seed);
    Lanes sum = load(seeding.adjoint + i);
    if (seeding.errors == nullptr) {
      sum += term;
    } else {
      Lanes error = load(seeding.errors + i);
      add_keeping_error(sum, error, term);
      changes.replace(seeding.errors + i, error);
    }
    changes.replace(seeding.adjoint + i, sum);
  }
}

/// It adds to whole cache lines, whatever the width of a vector, since a 0 may lose its sign.
[[gnu::flatten]] inline void seed_patches(const Seeding& given) {
  const Seeding seeding = given;
  LaneParity changes;
  for (const Patch* next = seeding.list.begin; next != seeding.list.end; ++next) {
    const Patch patch = *next;
    const std::ptrdiff_t shift = patch.first % cache_line;
    const double* shares = seeding.list.shares + patch.shares + patch.rows;
    for (int lane = 0; lane / cache_line * cache_line < shift + patch.columns; lane += lane_count) {
      seed_vectors(seeding, patch, patch.first - shift + lane, load_unaligned(shares + lane),
                   changes);
    }
  }
  changes.add_to(seeding.parities->vector);
}

}  // namespace ADHEX_VECTORS_NAME
}  // namespace adhex::model::stencil
