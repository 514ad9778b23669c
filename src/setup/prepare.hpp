// From a job file to a Job: checks every input where it is simulated, and cuts it into one piece
// for each block. It holds only a few blocks' values at a time, however large the arrays are.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "formats/job/prepared.hpp"
#include "formats/job_file.hpp"
#include "protocol/job.hpp"
#include "setup/formats.hpp"
#include "setup/read_job.hpp"

namespace adhex::setup {

struct InputPiece {
  std::string name;         ///< Its key in Job::inputs.
  std::uint32_t block = 0;  ///< Its place in Problem::blocks.
  Hash content;             ///< content_hash(bytes)
  Bytes bytes;              ///< Empty for a block with no electrodes.
};

/// Called from several threads at once, and may block. A later block may still be refused, so
/// pieces mean nothing until prepare() returns. What it throws, prepare() throws.
using PieceSink = std::function<void(InputPiece)>;

/// Sees the job a few times as its blocks are found, and before its fields are read, when its
/// footprint is a lower bound. It may throw, to spare the user the reading of a grid that is far
/// too large.
using Vet = std::function<void(const Job&)>;

/// Throws a bad-input Failure that names the key or file, the cause and a cell. `sink` may be
/// null. With 0 `threads`, it uses the machine's cores. Equal inputs give equal pieces.
Prepared prepare(const JobFile& file, const PieceSink& sink, int threads = 0, const Vet& vet = {});

/// The pieces of a job that prepare() made of `file`, for less work.
void cut_again(const JobFile& file, const Job& prepared, const PieceSink& sink);

struct PreparedWhole : Prepared {
  std::map<std::string, Bytes> pieces;
};

/// The whole grid as one block, whatever `blocks` says.
PreparedWhole prepare_whole(const JobFile& file);

enum class Filling : std::uint8_t { solid, masked };

/// The partition of a job that names none. It depends on the grid alone, never on the cluster.
/// It has `fewest` blocks or more, and under a mask twice that, unless they would be very small.
Index default_blocks(const Index& shape, Filling filling = Filling::solid, std::size_t fewest = 0);

/// For cells so dear that ghosts cost nothing beside them. See journal/awkward-jobs.md.
inline constexpr std::size_t fewest_dear_blocks = 16;

/// The partition for an equation whose stencil reaches `radius` cells.
Index default_blocks(const Index& shape, int radius, Filling filling = Filling::solid);

/// The k of a job that names none: the equation's own, lowered for very small blocks.
int default_round_steps(const model::Problem& problem);

/// Sets Problem::sleeps if the problem may, and if `counts` blocks, which are the job's own, are
/// thick enough. It then lowers k to a divisor of a period. Call it before blocks are found.
/// A `dense` job gets Problem::kept_awake instead, and the same k.
void sleep_if_sound(model::Problem& problem, const Index& counts, bool dense);

/// Problem::blocks for a grid that is all tissue. It needs the grid, block_counts, round_steps and
/// model, and works out each distinct shape of block once.
std::vector<model::BlockInfo> solid_blocks(const model::Problem& problem);

}  // namespace adhex::setup
