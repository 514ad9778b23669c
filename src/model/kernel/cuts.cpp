#include "model/kernel/cuts.hpp"

#include <algorithm>

#include "base/pipeline.hpp"

namespace adhex::model {
namespace {

/// On a large node, two threads that follow each other in a slab lose less than a seam's second
/// reading costs. On a small one they would share each stall. See journal/slabs.md.
int slabs_for(int threads) {
  constexpr int small_node = 8;
  return Pipeline::threads() > small_node ? (threads + 1) / 2 : threads;
}

std::vector<int> cut_planes(const Selection& awake, int stages, int slabs, Range inner) {
  const Range all{std::max(awake.planes().begin, inner.begin),
                  std::min(awake.planes().end, inner.end)};
  slabs = std::min(slabs, all.size() / thinnest_slab(stages));
  std::vector<int> cuts;
  std::ptrdiff_t done = 0;
  for (int x = all.begin + stages; slabs > 1 && x + stages <= all.end; ++x) {
    const std::ptrdiff_t middle = (awake.packed_start(x) + awake.packed_start(x + 1)) / 2;
    if ((middle - done) * slabs < awake.packed_size() - done) continue;
    cuts.push_back(x);
    done = awake.packed_start(x);
    --slabs;
    x += 2 * stages - 1;  // Two seams must not meet.
  }
  return cuts;
}

/// Where the strips of some planes begin at the first stage, and where the last one ends. There are
/// as many as the cache needs, or `wanted` if that is more. They have equal work at the middle
/// stage.
std::vector<int> cut_rows(const Selection& awake, Range planes, int stages, int most_lines,
                          int wanted) {
  constexpr int sparsest = 4;  // Replayed lines lie as far apart as in the block.
  const auto [rows, listed, widest] = awake.extent(planes);
  if (listed == 0) return {};
  const int longest = std::max(listed, static_cast<int>(widest / sparsest));
  const int most = std::max(rows.size() / std::clamp(3 * stages, 4, 12), 1);
  const int count = std::min(std::max((longest + most_lines - 1) / most_lines, wanted), most);
  std::vector<int> cuts{rows.begin};
  if (count > 1) {
    constexpr int stride = band::tile_side / 2;  // Neighbouring planes are much alike.
    std::vector<std::int64_t> below(rows.end + 1);
    for (int x = planes.begin; x < planes.end; x += stride)
      std::ranges::transform(below, awake.list(x).rows, below.begin(), std::plus{});
    for (int y = rows.begin + 1; y < rows.end && std::ssize(cuts) < count; ++y) {
      if (below[y] * count >= below.back() * std::ssize(cuts)) cuts.push_back(y + stages / 2);
    }
  }
  cuts.push_back(rows.end + stages);
  return cuts;
}

}  // namespace

Cuts::Cuts(const Selection& awake, int stages, int most_lines, int threads, Range inner)
    : planes(cut_planes(awake, stages, slabs_for(threads), inner)) {
  // All pieces' first strips come first, so that threads seldom have to follow each other.
  const auto strips_of = [&](const std::vector<Piece>& pieces) {
    std::vector<Strip> next;
    std::vector<std::vector<int>> rows;
    int all_fronts = 0;
    std::size_t most_cuts = 0;
    for (const Piece& piece : pieces) {
      const int x = piece.planes.begin;
      const Range spanned = piece.is_seam() ? Range{x - stages, x + stages} : piece.planes;
      // With two strips for each thread, a quick one can make up for a slow or late one.
      const int wanted = (threads > 1 ? 2 * threads : 1) / static_cast<int>(pieces.size());
      rows.push_back(cut_rows(awake, spanned, stages, most_lines, wanted));
      most_cuts = std::max(most_cuts, rows.back().size());
      next.push_back({.piece = piece, .fronts_before = all_fronts});
      all_fronts += piece.fronts(stages).size();
    }
    fronts = std::max(fronts, all_fronts);
    std::vector<Strip> strips;
    for (std::size_t n = 1; n < most_cuts; ++n) {
      for (std::size_t i = 0; i < pieces.size(); ++i) {
        if (n >= rows[i].size()) continue;
        next[i].rows = {rows[i][n - 1], rows[i][n]};
        strips.push_back(next[i]);
        next[i].below = strips.size() - 1;
      }
    }
    return strips;
  };
  std::vector<Piece> slabs{{awake.planes()}};
  std::vector<Piece> seams;
  for (int cut = 0; cut < std::ssize(planes); ++cut) {
    const int x = planes[cut];
    slabs.back().upper_cut = cut;
    slabs.back().planes.end = x;
    slabs.push_back({{x, awake.planes().end}, cut});
    seams.push_back({{x, x + 1}, cut, cut});
  }
  of_slabs = strips_of(slabs);
  of_seams = strips_of(seams);
}

}  // namespace adhex::model
