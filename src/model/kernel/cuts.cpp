#include "model/kernel/cuts.hpp"

#include <algorithm>
#include <utility>

namespace adhex::model {
namespace {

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
    : planes(cut_planes(awake, stages, threads, inner)) {
  // All pieces' first strips come first, so that threads seldom have to follow each other. It
  // returns a strip for each piece, whose `below` is the piece's last.
  const auto add_strips = [&](std::vector<Strip> next) {
    std::vector<std::vector<int>> rows;
    std::size_t most_cuts = 0;
    for (Strip& strip : next) {
      const Piece& piece = strip.piece;
      const int x = piece.planes.begin;
      const Range spanned = piece.is_seam() ? Range{x - stages, x + stages} : piece.planes;
      const int wanted = (threads + std::ssize(next) - 1) / std::ssize(next);
      rows.push_back(cut_rows(awake, spanned, stages, most_lines, wanted));
      most_cuts = std::max(most_cuts, rows.back().size());
      strip.fronts_before = std::exchange(fronts, fronts + piece.fronts(stages).size());
    }
    for (std::size_t n = 1; n < most_cuts; ++n) {
      for (std::size_t i = 0; i < next.size(); ++i) {
        if (n >= rows[i].size()) continue;
        next[i].rows = {rows[i][n - 1], rows[i][n]};
        strips.push_back(next[i]);
        next[i].below = strips.size() - 1;
      }
    }
    return next;
  };
  std::vector<Strip> slabs{{.piece = {awake.planes()}}};
  for (int cut = 0; cut < std::ssize(planes); ++cut) {
    slabs.back().piece.upper_cut = cut;
    slabs.back().piece.planes.end = planes[cut];
    slabs.push_back({.piece = {{planes[cut], awake.planes().end}, cut}});
  }
  slabs = add_strips(std::move(slabs));
  std::vector<Strip> seams;
  for (int cut = 0; cut < std::ssize(planes); ++cut) {
    seams.push_back({.piece = {{planes[cut], planes[cut] + 1}, cut, cut},
                     .after = {slabs[cut].below, slabs[cut + 1].below}});
  }
  for (const Strip& seam : add_strips(std::move(seams)))
    ends.push_back({seam.below, seam.after[1]});
}

}  // namespace adhex::model
