#include "halo/exchange.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <numeric>

#include "base/exact_sum.hpp"
#include "base/planted.hpp"
#include "support/random_grid.hpp"

namespace adhex::halo {
namespace {

std::vector<std::size_t> all_links(const Exchange& exchange) {
  std::vector<std::size_t> links(exchange.links());
  std::iota(links.begin(), links.end(), 0);
  return links;
}

/// All blocks of a partition, with one padded vector each.
struct Blocks {
  Blocks(const Partition& partition, int depth, const testing::Tissue& tissue) {
    for (BlockId id = 0; id < partition.blocks().size(); ++id) {
      const Box box = partition.box(id);
      cells.emplace_back(partition.grid, box, depth,
                         Cells::pack_mask(partition.grid, box, depth, tissue));
      values.emplace_back(cells.back().padded_count());
    }
    for (BlockId id = 0; id < cells.size(); ++id) {
      exchanges.emplace_back(
          partition, id, cells[id], depth - 1, [&](Index c) { return cells[id].padded_index(c); },
          [](BlockId block) { return block; });
    }
  }

  void set(const std::function<double(BlockId, Index)>& value) {
    for (BlockId id = 0; id < cells.size(); ++id) {
      cells[id].for_each(cells[id].padded(),
                         [&](Index cell, std::size_t i) { values[id][i] = value(id, cell); });
    }
  }

  void run(Pass pass, bool deep = true, const std::function<void(Message&)>& tamper = {}) {
    const Occasion occasion{.pass = pass, .step = 8};
    std::map<std::pair<BlockId, Index>, Message> wire;
    for (BlockId id = 0; id < cells.size(); ++id) {
      const Array array{Field(values[id].data()), deep};
      std::vector<Message> out;
      exchanges[id].send(occasion, all_links(exchanges[id]), {{array}}, ledger, out);
      for (Message& message : out) {
        const std::pair key(message.name.target, message.name.direction);
        if (tamper) tamper(message);
        ASSERT_TRUE(wire.emplace(key, message).second);
      }
    }
    for (BlockId id = 0; id < cells.size(); ++id) {
      const Array array{Field(values[id].data()), deep};
      for (const std::size_t link : all_links(exchanges[id])) {
        const Index direction = exchanges[id].name_from(link, occasion).direction;
        exchanges[id].receive(occasion, link, wire.extract({id, direction}).mapped(), {{array}},
                              ledger);
      }
    }
    EXPECT_TRUE(wire.empty());
  }

  double dot(const std::vector<Values>& other) const {
    ExactSum sum;
    for (std::size_t b = 0; b < values.size(); ++b) {
      for (std::size_t i = 0; i < values[b].size(); ++i) sum.add_product(values[b][i], other[b][i]);
    }
    return sum.value();
  }

  std::deque<Cells> cells;
  std::vector<Exchange> exchanges;
  std::vector<Values> values;
  Ledger ledger;
};

Blocks random_blocks(std::uint64_t seed) {
  const Partition partition = testing::random_partition(seed);
  return {partition, 1 + static_cast<int>(seed % 5), testing::random_tissue(partition.grid, seed)};
}

Blocks cube(int blocks, int depth) {
  const int cells = 3 * blocks;
  return {{{{cells, cells, cells}}, {blocks, blocks, blocks}}, depth, [](Index) { return true; }};
}

double small_integer(std::uint64_t seed, Index cell) {
  return std::floor(50 * seeded_uniform(seed, Box{{-99, -99, -99}, {99, 99, 99}}.index(cell)));
}

void expect_exact_transpose(Blocks& blocks, bool deep) {
  blocks.set([&](BlockId id, Index cell) {
    return blocks.cells[id].owned().contains(cell) ? small_integer(1, cell) : 0;
  });
  const auto x = blocks.values;
  blocks.run(Pass::forward, deep);
  const auto filled = blocks.values;
  blocks.set([](BlockId id, Index cell) { return small_integer(2 + id, cell); });
  const double left = blocks.dot(filled);
  blocks.run(Pass::reverse, deep);
  EXPECT_EQ(left, blocks.dot(x));
  EXPECT_TRUE(blocks.ledger.balanced());
  EXPECT_EQ(blocks.ledger.sent, blocks.ledger.applied);
}

TEST(Exchange, FillsEveryPoisonedGhostFromItsOwner) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Blocks blocks = random_blocks(seed);
    const Grid& grid = blocks.cells[0].grid();
    blocks.set([&](BlockId id, Index cell) {
      const bool owned = blocks.cells[id].owned().contains(cell);
      return owned ? static_cast<double>(grid.global_index(cell)) : std::nan("");
    });
    blocks.run(Pass::forward);
    const auto filled = blocks.values;
    blocks.set([&](BlockId, Index cell) { return static_cast<double>(grid.global_index(cell)); });
    ASSERT_EQ(filled, blocks.values) << "seed " << seed;
  }
}

TEST(Exchange, ScatterAddIsTheExactTransposeOnRandomPartitions) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    Blocks blocks = random_blocks(seed);
    expect_exact_transpose(blocks, true);
    expect_exact_transpose(blocks, false);
  }
}

TEST(Exchange, ScatterAddIsTheExactTransposeOn512Blocks) {
  Blocks blocks = cube(8, 4);
  expect_exact_transpose(blocks, true);
}

TEST(Exchange, ACellAtAnEightBlockCornerOrAWallGetsEachCopyOnce) {
  Blocks blocks = cube(2, 1);
  blocks.set([](BlockId, Index) { return 1.0; });
  blocks.run(Pass::reverse);
  const auto at = [&](Index cell) { return blocks.values[0][blocks.cells[0].padded_index(cell)]; };
  EXPECT_EQ(at({2, 2, 2}), 8);
  EXPECT_EQ(at({2, 2, 0}), 4);
  EXPECT_EQ(at({0, 2, 0}), 2);
  EXPECT_EQ(at({0, 0, 0}), 1);
  EXPECT_EQ(at({3, 3, 3}), 0);
}

TEST(Exchange, RefusesAnotherStepsOrDirectionsValuesUnderTheRightName) {
  for (const bool other_step : {true, false}) {
    Blocks blocks = cube(3, 1);
    blocks.set([](BlockId, Index) { return 0.0; });
    Ledger unused;
    const Array array{Field(blocks.values[13].data())};
    std::vector<Message> stale;
    blocks.exchanges[13].send({.step = other_step ? 4 : 8}, all_links(blocks.exchanges[13]),
                              {{array}}, unused, stale);
    const auto swap = [&](Message& message) {
      if (message.name.source != 13 || message.name.direction != stale[0].name.direction) return;
      message.values = stale[other_step ? 0 : 25].values;
      message.tally = stale[other_step ? 0 : 25].tally;
    };
    EXPECT_THROW(blocks.run(Pass::forward, true, swap), Unsound);
  }
}

TEST(Exchange, RefusesAMessageInWhichAnyOneBitHasFlipped) {
  for (const Pass pass : {Pass::forward, Pass::reverse}) {
    for (std::size_t bit = 0; bit < 9 * 64UL; ++bit) {
      Blocks blocks({{{6, 3, 3}}, {2, 1, 1}}, 1, [](Index) { return true; });
      blocks.set([](BlockId id, Index cell) { return small_integer(id, cell); });
      const auto flip = [&](Message& message) {
        auto words = message.values.to_vector<std::uint64_t>();
        words.at(bit / 64) ^= 1ULL << bit % 64;
        message.values = Bytes::adopt(words);
      };
      EXPECT_THROW(blocks.run(pass, true, flip), Unsound) << bit;
    }
  }
}

TEST(Exchange, CatchesABugInTheAddingLoopInEachDirection) {
  for (const char* bug : {"add-drops", "add-repeats", "add-alters"}) {
    for (int direction = 0; direction < 27; ++direction) {
      if (direction == 13) continue;
      Blocks blocks = cube(3, 1);
      const PlantBug plant(bug, direction);
      EXPECT_THROW(blocks.run(Pass::reverse), Unsound) << bug << " " << direction;
    }
  }
}

}  // namespace
}  // namespace adhex::halo
