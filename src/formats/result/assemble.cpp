#include "formats/result/assemble.hpp"

#include <algorithm>
#include <cmath>
#include <mutex>

#include "formats/inputs/layout.hpp"
#include "formats/mapping.hpp"
#include "formats/parallel.hpp"

namespace adhex::formats {
namespace {

double value_outside_tissue(const Result& result, const std::string& output) {
  for (int beat = 0; beat < std::ssize(result.job.problem.beats); ++beat) {
    if (output == model::activation_name(beat)) return NAN;
  }
  return 0;
}

void fill(const Canvas& canvas, const Box& box, double value) {
  box.for_each([&](Index cell) { canvas[cell] = value; });
}

Digest paint(const Canvas& canvas, const std::string& name, const Cells& cells,
             const Values& values) {
  const std::uint64_t key = Digest::key(name);
  const double* next = values.data();
  Digest digest;
  cells.for_each_run(cells.owned(), [&](const CellRun& run) {
    double* out = &canvas[run.first];
    const std::uint64_t first = cells.grid().global_index(run.first);
    for (int z = 0; z < run.count; ++z, ++next) {
      out[z * canvas.strides[2]] = *next;
      digest.add(key, first + z, *next);
    }
  });
  return digest;
}

Digest assemble_block(const Result& result, const Canvases& canvases, BlockId id) {
  const model::Problem& problem = result.job.problem;
  const Box box = problem.partition().box(id);
  note_traffic(canvases.size() * box.size() * sizeof(double));
  const auto info = std::ranges::lower_bound(problem.blocks, id, {}, &model::BlockInfo::id);
  const bool empty = info == problem.blocks.end() || info->id != id;
  for (const auto& [name, canvas] : canvases) {
    if (empty || info->cells != box.size()) fill(canvas, box, value_outside_tissue(result, name));
  }
  if (empty || canvases.empty()) return {};
  const auto place = static_cast<std::uint32_t>(info - problem.blocks.begin());
  const Cells cells = result_cells(result, place);
  Digest digest;
  for (const auto& [name, canvas] : canvases) {
    digest.add(paint(canvas, name, cells, owned_values(result.output(name, place), cells, name)));
  }
  return digest;
}

}  // namespace

Cells result_cells(const Result& result, std::uint32_t place) {
  const bool masked = result.job.inputs.contains(model::mask_name);
  return block_cells(result.job.problem, result.job.problem.blocks[place].id,
                     masked ? result.input(model::mask_name, place) : Bytes());
}

Values owned_values(const Bytes& piece, const Cells& cells, const std::string& name) {
  if (piece.size() != cells.owned_count() * sizeof(double)) {
    refuse("a piece of {} has {} bytes for {} cells, so the result is refused", name, piece.size(),
           cells.owned_count());
  }
  return piece.to_vector<double>();
}

void assemble(const Result& result, const Canvases& canvases, int threads) {
  std::mutex mutex;
  Digest digest;
  digest.add(Digest::key("loss"), 0, result.outcome.loss);
  parallel_for(result.job.problem.partition().blocks().size(), threads, [&](std::size_t id) {
    const Digest part = assemble_block(result, canvases, id);
    const std::lock_guard lock(mutex);
    digest.add(part);
  });
  if (result.preview || digest == result.outcome.digest) return;
  refuse("the fetched arrays have the digest {}, but the job computed {}, so the result is refused",
         digest.sum.hex(), result.outcome.digest.sum.hex());
}

void assemble_outputs(const Result& result, const std::map<std::string, std::span<double>>& arrays,
                      int threads) {
  const Grid& grid = result.job.problem.grid;
  Canvases canvases;
  for (const Output& output : result.outcome.outputs) {
    const std::span<double> array = arrays.at(output.name);
    ADHEX_CHECK(array.size() == grid.box().size());
    canvases[output.name] = Canvas::in_c_order(array.data(), grid.shape);
  }
  assemble(result, canvases, threads);
}

}  // namespace adhex::formats
