#include "setup/cutters/layout.hpp"

#include <algorithm>
#include <bit>
#include <span>

#include "formats/limits.hpp"
#include "formats/parallel.hpp"
#include "model/band/premises.hpp"
#include "model/tissue.hpp"
#include "setup/prepare.hpp"

namespace adhex::setup {
namespace {

model::BlockInfo block_info(const model::Problem& problem, BlockId id, const Cells& cells) {
  return {id, cells.owned_count(), cells.padded_count(), equation_of(problem).stored_cells(cells)};
}

struct MaskedBlock {
  model::BlockInfo info;
  Bytes bits;
};

/// Those with simulated cells, of the `count` blocks from `first` on.
std::vector<MaskedBlock> masked_blocks(const model::Problem& problem, const Field& mask,
                                       BlockId first, std::size_t count, int threads) {
  std::vector<MaskedBlock> blocks(count);
  parallel_for(count, threads, [&](std::size_t place) {
    const BlockId id = first + place;
    const Bytes bits = cut_mask(problem, id, mask);
    if (bits.empty()) return;
    blocks[place] = {block_info(problem, id, block_cells(problem, id, bits)), bits};
  });
  std::erase_if(blocks, [](const MaskedBlock& block) { return block.info.cells == 0; });
  return blocks;
}

/// The cells of all blocks with ghosts this deep, over those of the grid.
double padded_share(const model::Problem& problem, int depth) {
  double share = 1;
  for (int axis = 0; axis < 3; ++axis) {
    if (problem.grid.thin(axis)) continue;
    const int cuts = problem.block_counts[axis] - (problem.grid.periodic[axis] ? 0 : 1);
    share *= 1 + 2.0 * depth * cuts / problem.grid.shape[axis];
  }
  return share;
}

/// How many parts of about `side` cells an axis has.
int parts(int cells, int side) { return std::max((cells + side / 2) / side, 1); }

}  // namespace

void check_partition(const Partition& partition) {
  Box largest;
  for (int axis = 0; axis < 3; ++axis) {
    const int cells = partition.grid.shape[axis];
    const int count = partition.counts[axis];
    if (count > cells) {
      bad_input("grid.blocks cuts {} cells along {} into {} blocks", cells, "xyz"[axis], count);
    }
    largest.hi[axis] = (cells + count - 1) / count;
  }
  if (partition.blocks().size() > limits::blocks) {
    bad_input("grid.blocks makes {} blocks, past the limit of {}", partition.blocks().size(),
              limits::blocks);
  }
  if (largest.size() > limits::cells_per_block) {
    bad_input("grid.blocks makes blocks of {} cells, past the limit of {}", largest.size(),
              limits::cells_per_block);
  }
}

Bytes cut_mask(const model::Problem& problem, BlockId id, const Field& mask) {
  const Box owned = problem.partition().box(id);
  const Values values = mask.read(Cells::mask_box(problem.grid, owned, ghost_depth(problem)));
  if (std::ranges::none_of(values, is_set)) return {};
  const double* next = values.data();
  return Cells::pack_mask(problem.grid, owned, ghost_depth(problem),
                          [&](Index /*in C order*/) { return is_set(*next++); });
}

std::vector<Bytes> find_blocks(model::Problem& problem, const std::optional<Field>& mask,
                               int threads, const std::function<void()>& grown) {
  if (!mask) {
    problem.blocks = solid_blocks(problem);
    grown();
    return std::vector<Bytes>(problem.blocks.size());
  }
  std::vector<Bytes> masks;
  const std::size_t count = problem.partition().blocks().size();
  for (std::size_t first = 0; first < count; first = 2 * first + 1) {
    const std::size_t batch = std::min(first + 1, count - first);
    for (auto& [info, bits] : masked_blocks(problem, *mask, first, batch, threads)) {
      problem.blocks.push_back(info);
      masks.push_back(std::move(bits));
    }
    if (!masks.empty()) grown();
  }
  if (masks.empty()) {
    bad_input("{} leaves nothing to simulate in {}: no 2 x 2 x 2 cells are all tissue",
              mask->name(), describe_extent(problem.grid));
  }
  return masks;
}

std::vector<model::BlockInfo> solid_blocks(const model::Problem& problem) {
  const Partition partition = problem.partition();
  const int z = model::kernel_axes(problem.grid)[2];
  std::map<std::tuple<Index, Index, Index, int>, model::BlockInfo> known;
  std::vector<model::BlockInfo> blocks;
  for (BlockId id = 0; id < partition.blocks().size(); ++id) {
    const Box owned = partition.box(id);
    const Box around = Cells::mask_box(problem.grid, owned, ghost_depth(problem));
    // How many lines a row takes depends on where it starts in a tile.
    const auto [entry, is_new] = known.try_emplace(
        {owned.shape(), owned.lo - around.lo, around.shape(), owned.lo[z] % band::tile_side});
    if (is_new) entry->second = block_info(problem, id, block_cells(problem, id, {}));
    blocks.emplace_back(entry->second).id = id;
  }
  return blocks;
}

Index default_blocks(const Index& shape, Filling filling, std::size_t fewest) {
  // Large blocks spend less on ghosts, and many blocks spread over more cores. So the sides are
  // the largest that still leave enough blocks, and larger grids ask for more of those. Under a
  // mask, few of them have most of the tissue, so it asks for twice as many.
  struct Choice {
    Index sides;
    std::size_t fewest_blocks;
  };
  constexpr std::array<Choice, 11> solids{{{{512, 512, 128}, 8192},
                                           {{256, 256, 128}, 2048},
                                           {{128, 128, 128}, 1024},
                                           {{128, 128, 64}, 256},
                                           {{128, 128, 128}, 96},
                                           {{96, 96, 128}, 48},
                                           {{64, 64, 128}, 8},
                                           {{64, 64, 64}, 4},
                                           {{64, 32, 64}, 4},
                                           {{32, 32, 64}, 4},
                                           {{32, 32, 32}, 0}}};
  constexpr std::array<Choice, 3> sheets{
      {{{1024, 1024, 1024}, 512}, {{256, 256, 256}, 128}, {{128, 128, 128}, 0}}};
  // The solids' blocks are long only along z, so a slab that is thin there would get tiny ones.
  constexpr int thickest_slab = 24;
  constexpr std::array<Choice, 6> slabs{{{{512, 512, 32}, 8192},
                                         {{256, 256, 32}, 2048},
                                         {{128, 128, 32}, 6},
                                         {{64, 64, 32}, 4},
                                         {{64, 32, 32}, 4},
                                         {{32, 32, 32}, 0}}};
  std::span<const Choice> choices = solids;
  if (shape[2] <= thickest_slab) choices = slabs;
  if (std::ranges::min(shape) == 1) choices = sheets;
  Index counts{};
  for (const Choice& choice : choices) {
    for (int axis = 0; axis < 3; ++axis) counts[axis] = parts(shape[axis], choice.sides[axis]);
    const std::size_t wanted = std::max(choice.fewest_blocks, fewest);
    if (Box{{}, counts}.size() >= (filling == Filling::masked ? 2 : 1) * wanted) break;
  }
  return counts;
}

Index default_blocks(const Index& shape, int radius, Filling filling) {
  if (radius == 1) return default_blocks(shape, filling);
  // A wide stencil's ghosts cost so much that its blocks are large, and threads share each one.
  // Ghosts along z cost the most, since they lie in short runs.
  const std::size_t most_cells = std::ranges::min(shape) == 1 ? 1 << 17 : 1 << 21;
  Index counts{1, 1, 1};
  Index sides = shape;
  while (Box{{}, sides}.size() > most_cells && Box{{}, counts}.size() < limits::blocks) {
    const Index lengths{2 * sides[0], 2 * sides[1], sides[2]};
    const auto axis = std::ranges::max_element(lengths) - lengths.begin();
    counts[axis] *= 2;
    sides[axis] = parts(shape[axis], counts[axis]);
  }
  return counts;
}

int default_round_steps(const model::Problem& problem) {
  const model::EquationInfo& info = equation_of(problem).info();
  const Grid& grid = problem.grid;
  int steps = info.round_steps;
  // Memory sets the pace of a cheap step, and a round of twice the steps halves that traffic.
  const bool cheap =
      equation_of(problem).scalar_cell() != nullptr && 2 * steps == band::period_steps;
  if (cheap && padded_share(problem, 2 * steps) <= 1.3) steps *= 2;
  for (int axis = 0; axis < 3; ++axis) {
    if (grid.thin(axis) || (problem.block_counts[axis] == 1 && !grid.periodic[axis])) continue;
    // The ghosts of both sides together are no deeper than half the block.
    steps = std::min(steps, grid.shape[axis] / problem.block_counts[axis] / (4 * info.radius));
  }
  return std::max(steps, 1);
}

void sleep_if_sound(model::Problem& problem, const Index& counts, bool dense) {
  if (!model::may_sleep(problem)) return;
  for (int axis = 0; axis < 3; ++axis) {
    if (counts[axis] > 1 && problem.grid.shape[axis] / counts[axis] < 2 * band::tile_side) return;
  }
  problem.sleeps = !dense;
  problem.kept_awake = dense;
  const unsigned steps = std::min(problem.round_steps, band::period_steps);
  problem.round_steps = static_cast<int>(std::bit_floor(steps));
}

}  // namespace adhex::setup
