#include "saves/piece_sums.hpp"

#include <algorithm>

#include "model/beat_memory.hpp"
#include "protocol/footprint.hpp"
#include "protocol/limits.hpp"
#include "sweep/saves.hpp"

namespace adhex::saves {
namespace {

constexpr std::size_t most_blocks_with_long_sums = 1024;
constexpr std::size_t most_sum_bytes = 3 * limits::mebibyte;
/// Beside their chunks: the samples, the adjoint, and a margin.
constexpr std::size_t other_items_of_passes = 8;
/// Its times and its traces. A fit's ensemble also keeps both as fitted, and as made-up recordings.
constexpr std::size_t items_of_beat = 2;
constexpr std::size_t most_items_of_fitted_beat = 6;
/// The optimiser's vectors.
constexpr std::size_t most_items_of_fitted_field = 32;

}  // namespace

std::uint8_t sum_length(const Assignment& assignment, int depth) {
  const model::Problem& problem = assignment.job.problem;
  const std::size_t fields = gradient_fields(assignment.job);
  const bool fits = assignment.job.kind == JobKind::fit;
  const std::size_t items =
      depth + sweep::chunk_ends(problem, 2 * problem.rounds()).size() + other_items_of_passes +
      problem.beats.size() * (fits ? most_items_of_fitted_beat : items_of_beat) +
      model::further_fields(problem) * (fits ? 3 : 1) + problem.frame_count() +
      fields * (fits ? most_items_of_fitted_field : 1);
  const std::size_t blocks = assignment.placement.node_of_block.size();
  const std::size_t wanted = longest_short_sum / (blocks <= most_blocks_with_long_sums ? 1 : 2);
  return static_cast<std::uint8_t>(std::min(wanted, most_sum_bytes / (blocks * items)));
}

/// A report may be older than the last one, and then has fewer pieces.
void PieceSums::hear(const WrittenItems& written) {
  for (const auto& [item, pieces] : written) {
    Written& known = written_[item];
    if (pieces.blocks.size() > known.blocks.size()) known = pieces;
  }
}

void PieceSums::forget_up_to(std::uint32_t save) {
  written_.erase(written_.begin(), written_.lower_bound({save + 1, ""}));
}

ItemSums PieceSums::of(const ItemId& item) const {
  const auto found = written_.find({item.save, item.name});
  if (found == written_.end()) return {};
  const Written& pieces = found->second;
  const std::size_t length = pieces.sums.front().size();
  std::vector<char> joined((std::ranges::max(pieces.blocks) + 1) * length);
  for (std::size_t i = 0; i < pieces.blocks.size(); ++i) {
    ADHEX_CHECK(pieces.sums[i].size() == length);
    std::ranges::copy(pieces.sums[i], joined.data() + pieces.blocks[i] * length);
  }
  return {static_cast<std::uint8_t>(length), Bytes::adopt(std::move(joined))};
}

}  // namespace adhex::saves
