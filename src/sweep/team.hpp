// A job may run as several teams, each a copy of all its blocks that computes another beat. Teams
// share no ghosts. The first holds the optimiser, the finished beats and the result.
//
// A block's index is its place among the blocks of the first team, then of the second, and so on.
// Its id, by which messages name it, is its id in the partition plus its team's first_id().
#pragma once

#include <algorithm>
#include <limits>
#include <map>

#include "model/problem.hpp"

namespace adhex::sweep {

struct Team {
  int number = 0;
  int count = 1;
};

/// For each block of a fit's coarse grid, the first team's block that runs it, and whose id names
/// it in messages.
using Hosts = std::map<BlockId, BlockId>;

inline int team_of(const model::Problem& problem, std::size_t index) {
  return static_cast<int>(index / problem.blocks.size());
}

/// The place in Problem::blocks of the block that this one is a copy of.
inline std::size_t original_of(const model::Problem& problem, std::size_t index) {
  return index % problem.blocks.size();
}

inline BlockId first_id(const model::Problem& problem, int team) {
  return static_cast<BlockId>(team * Box{{}, problem.block_counts}.size());
}

inline BlockId id_of(const model::Problem& problem, std::size_t index) {
  return first_id(problem, team_of(problem, index)) +
         problem.blocks[original_of(problem, index)].id;
}

/// The inverse of id_of(). An empty block has an index that no placement reaches.
inline std::size_t index_of(const model::Problem& problem, BlockId id) {
  const auto& blocks = problem.blocks;
  const BlockId ids = first_id(problem, 1);
  const auto found = std::ranges::lower_bound(blocks, id % ids, {}, &model::BlockInfo::id);
  if (found == blocks.end() || found->id != id % ids)
    return std::numeric_limits<std::size_t>::max();
  return id / ids * blocks.size() + (found - blocks.begin());
}

}  // namespace adhex::sweep
