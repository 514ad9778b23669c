#include "formats/result/assemble.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <mutex>
#include <numeric>

#include "fit/error_bars.hpp"
#include "fit/turn.hpp"
#include "formats/inputs/block_cells.hpp"
#include "formats/job/record.hpp"
#include "formats/job_file.hpp"
#include "formats/mapping.hpp"
#include "formats/parallel.hpp"
#include "formats/result/names.hpp"
#include "formats/result/predicted.hpp"
#include "formats/result/residuals.hpp"
#include "formats/result/result_velocities.hpp"
#include "model/readout.hpp"
#include "sweep/item.hpp"

namespace adhex::formats {
namespace {

double value_outside_tissue(const Result& result, const std::string& output) {
  if (std::ranges::count(velocities_of(result), output, &Velocity::name) > 0) return NAN;
  if (fit::is_sample_name(output)) return NAN;
  const sweep::Item item = sweep::Item::named(model::sampled_output(output));
  using Kind = sweep::Item::Kind;
  for (const Kind map : {Kind::times, Kind::repolarisation, Kind::final_state, Kind::frame}) {
    if (item.kind == map) return NAN;
  }
  // A fitted field of 0 would pass for scar when it is interpolated. A fibre of 0 is no direction.
  const auto& parameters = result.job.problem.parameters;
  const bool fitted = std::ranges::any_of(parameters, [&](const model::Parameter& parameter) {
    const std::string& name = parameter.name;
    return output == name || output == fit::low_name(name) || output == fit::high_name(name);
  });
  return fitted && std::ranges::count(fibre_names, output) == 0 ? NAN : 0;
}

Values values_of(const Bytes& piece, std::size_t count, const std::string& name) {
  if (piece.size() != count * sizeof(double)) {
    refuse("a piece of {} has {} bytes for {} values, so the result is refused", name, piece.size(),
           count);
  }
  return piece.to_vector<double>();
}

Frame frame_of_output(const model::Problem& problem, const std::string& output) {
  const std::optional<model::Table> table = model::table_of(problem, output);
  if (!table) return {problem.grid};
  const model::Table shown = table->thinned();
  return {{.shape = {shown.rows, shown.columns, 1}, .spacing = {1, problem.dt * shown.stride, 1}},
          2};
}

void fill(const Canvas& canvas, const Box& box, double value) {
  box.for_each([&](Index cell) { canvas[cell] = value; });
}

void paint(const Canvas& canvas, const model::Problem& problem, const std::string& name,
           const Cells& cells, const Values& values) {
  const Frame frame = frame_of_output(problem, name);
  const std::optional<model::Table> table = model::table_of(problem, name);
  const Box whole = table ? Box{{}, {table->rows, table->columns, 1}} : problem.grid.box();
  const int thinning = table ? table->thinning : 1;
  const double* next = values.data();
  model::for_each_run(problem, name, cells, [&](std::uint64_t first, int count) {
    double* out = &canvas[whole.cell(first)];
    for (int i = 0; i < count; i += thinning, out += canvas.strides[frame.axes - 1]) *out = next[i];
    next += count;
  });
}

/// The fields whose crossed fibres a fit turns as it ends, turned likewise. None but in a preview.
Fields turned_fields(const Result& result, const Canvases& canvases, std::uint32_t place,
                     const Cells& cells) {
  const std::optional<fit::Anisotropy> of = fit::fitted_anisotropy(result.job.fit);
  if (!result.preview || !result.job.fit.staged || !of || !canvases.contains(of->along.name))
    return {};
  Fields fields;
  for (const fit::Unknown& unknown : {of->fibre, of->along, of->across}) {
    for (const std::string& name : unknown.targets)
      fields[name] = owned_values(result.output(name, place), cells, name);
  }
  fit::turn_targets(*of, cells.grid(), fields);
  return fields;
}

/// Whether an array is one of the job's inputs, which the result hands on, and not an output.
bool is_handed_on(const Result& result, const std::string& name) {
  return result.job.inputs.contains(name) &&
         std::ranges::count(result.outcome.outputs, name, &Output::name) == 0;
}

/// `lost` gets the canvases that could not be painted, since an input is lost.
Digest assemble_block(const Result& result, const Canvases& canvases, BlockId id,
                      std::set<std::string>& lost) {
  const model::Problem& problem = result.job.problem;
  const Box box = problem.partition().box(id);
  trim_mappings();
  const auto info = std::ranges::lower_bound(problem.blocks, id, {}, &model::BlockInfo::id);
  const bool empty = info == problem.blocks.end() || info->id != id;
  for (const auto& [name, canvas] : canvases) {
    if (model::table_of(problem, name)) continue;
    if (empty || info->cells != box.size()) fill(canvas, box, value_outside_tissue(result, name));
  }
  if (empty || canvases.empty()) return {};
  const auto place = static_cast<std::uint32_t>(info - problem.blocks.begin());
  const Cells cells = result_cells(result, place);
  Digest digest;
  const std::vector<Velocity> velocities = velocities_of(result);
  std::map<std::string, Values> conductivities;
  Fields turned = turned_fields(result, canvases, place, cells);
  for (const auto& [name, canvas] : canvases) {
    if (std::ranges::count(velocities, name, &Velocity::name) > 0) continue;
    if (is_handed_on(result, name)) {
      try {
        paint(canvas, problem, name, cells, owned_values(result.input(name, place), cells, name));
      } catch (const PieceLost&) {
        lost.insert(name);
      }
      continue;
    }
    Values values =
        turned.contains(name)
            ? std::move(turned[name])
            : values_of(result.output(name, place), model::piece_size(problem, name, cells), name);
    paint(canvas, problem, name, cells, values);
    digest.add(model::digest_of(problem, name, cells, values));
    if (is_for_velocities(velocities, name)) conductivities[name] = std::move(values);
  }
  for (const Velocity& velocity : velocities) {
    if (!canvases.contains(velocity.name)) continue;
    try {
      paint(canvases.at(velocity.name), problem, velocity.output, cells,
            speeds_of(velocity, result, place, cells, conductivities));
    } catch (const PieceLost&) {
      lost.insert(velocity.name);
    }
  }
  return digest;
}

/// A lost input does not keep the outputs from their user, but no array is given in part.
void leave_out(const std::set<std::string>& lost, Result& result, Canvases& canvases) {
  for (const ResultArray& array : assembled_arrays(result)) {
    if (std::ranges::find_first_of(array.outputs, lost) == array.outputs.end()) continue;
    for (const std::string& output : array.outputs) canvases.erase(output);
    result.lacking.insert(array.name);
  }
  result.outcome.saved = false;
  result.notes.push_back(lack_note(result));
}

/// The record has its part of the digest, so the rest can be checked without it. A fit's has none,
/// since its arrays are made from each other.
bool is_left_out(const Result& result, const std::string& output) {
  return result.wanted && !result.wanted->contains(output) &&
         result.outcome.digests.contains(output);
}

/// That of the largest array's file. In any other, its pages would be written to again and again.
std::vector<BlockId> painting_order(const Partition& partition, const Canvases& canvases) {
  std::array<std::size_t, 3> strides{};
  for (const auto& [name, canvas] : canvases) {
    if (std::ranges::max(canvas.strides) > std::ranges::max(strides)) strides = canvas.strides;
  }
  std::vector<BlockId> ids(partition.blocks().size());
  std::iota(ids.begin(), ids.end(), 0);
  std::ranges::stable_sort(ids, {}, [&](BlockId id) {
    const Index corner = partition.box(id).lo;
    return std::inner_product(corner.begin(), corner.end(), strides.begin(), std::size_t{0});
  });
  return ids;
}

}  // namespace

std::vector<ResultArray> assembled_arrays(const Result& result) {
  const std::vector<Output>& outputs = result.outcome.outputs;
  const bool has_fibres = std::ranges::all_of(fibre_names, [&](const std::string& name) {
    return std::ranges::count(outputs, name, &Output::name) > 0;
  });
  std::vector<ResultArray> arrays;
  for (const Output& output : outputs) {
    if (is_left_out(result, output.name)) continue;
    std::vector<int> shape = model::array_shape(result.job.problem, output.name);
    if (!has_fibres || std::ranges::count(fibre_names, output.name) == 0) {
      arrays.push_back({output.name, {output.name}, shape});
    } else if (output.name == fibre_names[0]) {
      shape.push_back(3);
      arrays.push_back({fit::fibres_name, fibre_names, shape});
    }
  }
  for (const std::string& name : continued_fields(result.job)) {
    const bool is_fibre = name == fit::fibres_name;
    ResultArray array{name, is_fibre ? fibre_names : std::vector{name},
                      model::array_shape(result.job.problem, name)};
    if (is_fibre) array.shape.push_back(3);
    if (is_handed_on(result, array.outputs.front())) arrays.push_back(std::move(array));
  }
  for (const Velocity& velocity : velocities_of(result)) {
    arrays.push_back(
        {velocity.name, {velocity.name}, model::array_shape(result.job.problem, velocity.output)});
  }
  std::erase_if(arrays, [&](const ResultArray& one) { return result.lacking.contains(one.name); });
  return arrays;
}

std::vector<ResultArray> arrays_of(const Result& result) {
  std::vector<ResultArray> arrays = assembled_arrays(result);
  const Index& shape = result.job.problem.grid.shape;
  for (int beat = 0; beat < std::ssize(result.outcome.beats); ++beat) {
    if (holds_out_of_map(result, beat))
      arrays.push_back({held_out_name(beat), {}, {shape.begin(), shape.end()}});
    for (const std::string& name : predicted_names(result, beat))
      arrays.push_back({name, {}, {shape.begin(), shape.end()}});
  }
  return arrays;
}

const std::string& file_stem(const ResultArray& array) {
  const auto plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '_' || c == '-'; };
  if (array.name.empty() || !std::ranges::all_of(array.name, plain)) {
    refuse("the result has an output whose name cannot be a file's");
  }
  return array.name;
}

Frame frame_of(const model::Problem& problem, const ResultArray& array) {
  Frame frame = frame_of_output(problem, array.outputs.front());
  frame.components = static_cast<int>(array.outputs.size());
  return frame;
}

void add_canvases(const ResultArray& array, const Canvas& canvas, Canvases& canvases) {
  for (std::size_t c = 0; c < array.outputs.size(); ++c) {
    (canvases[array.outputs[c]] = canvas).data += c * canvas.component_stride;
  }
}

Cells result_cells(const Result& result, std::uint32_t place) {
  const bool masked = result.job.inputs.contains(model::mask_name);
  return block_cells(result.job.problem, result.job.problem.blocks[place].id,
                     masked ? result.input(model::mask_name, place) : Bytes());
}

Values owned_values(const Bytes& piece, const Cells& cells, const std::string& name) {
  return values_of(piece, cells.owned_count(), name);
}

std::string lack_note(const Result& result) {
  return fmt::format("no machine has an input of this job any more, so this is left out: {}{}",
                     fmt::join(result.lacking, ", "),
                     lacks_tissue(result) ? ", and any predicted map" : "");
}

void assemble(Result& result, Canvases& canvases, int threads) {
  std::mutex mutex;
  std::set<std::string> lost;
  Digest digest = result.outcome.digest_of_numbers();
  for (const auto& [output, part] : result.outcome.digests) {
    if (is_left_out(result, output)) digest.add(part);
  }
  const std::vector<BlockId> ids = painting_order(result.job.problem.partition(), canvases);
  parallel_for(ids.size(), threads, [&](std::size_t turn) {
    std::set<std::string> lost_here;
    const Digest part = assemble_block(result, canvases, ids[turn], lost_here);
    const std::lock_guard lock(mutex);
    digest.add(part);
    lost.merge(lost_here);
  });
  if (!lost.empty()) leave_out(lost, result, canvases);
  if (result.preview || digest == result.outcome.digest) return;
  refuse("the fetched arrays have the digest {}, but the job computed {}, so the result is refused",
         digest.sum.hex(), result.outcome.digest.sum.hex());
}

void write_value_masks(const std::filesystem::path& folder, const Result& result,
                       const Canvases& canvases) {
  for (const ResultArray& array : assembled_arrays(result)) {
    const std::string& output = array.outputs.front();
    if (!std::isnan(value_outside_tissue(result, output))) continue;
    write_value_mask(folder, array.name, frame_of(result.job.problem, array), canvases.at(output));
  }
  for (const auto& [beat, scores] : result.predicted) {
    for (const std::string& name : predicted_names(result, beat))
      write_value_mask(folder, name, {result.job.problem.grid}, canvases.at(name));
  }
}

void assemble_outputs(Result& result, const std::map<std::string, std::span<double>>& arrays,
                      int threads) {
  Canvases canvases;
  for (const ResultArray& array : assembled_arrays(result)) {
    const std::span<double> memory = arrays.at(array.name);
    const Frame frame = frame_of(result.job.problem, array);
    ADHEX_CHECK(memory.size() == frame.size());
    add_canvases(array, Canvas::in_c_order(memory.data(), frame), canvases);
  }
  assemble(result, canvases, threads);
  const auto zeroed = [&](const std::string& name) {
    std::ranges::fill(arrays.at(name), 0);
    return Canvas::in_c_order(arrays.at(name).data(), {result.job.problem.grid});
  };
  for (int beat = 0; beat < std::ssize(result.outcome.beats); ++beat) {
    try {
      if (holds_out_of_map(result, beat))
        paint_held_out(result, beat, zeroed(held_out_name(beat)), threads);
      add_predicted_map(result, beat, zeroed, canvases, threads);
    } catch (const PieceLost& lost) {
      note_lost_points(result, beat, lost);
    }
  }
}

}  // namespace adhex::formats
