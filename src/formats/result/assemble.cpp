#include "formats/result/assemble.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <mutex>

#include "fit/error_bars.hpp"
#include "fit/turn.hpp"
#include "formats/job/record.hpp"
#include "formats/job_file.hpp"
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

void paint_table(const Canvas& canvas, const model::Problem& problem, const std::string& name,
                 const Cells& cells, const Values& values) {
  const model::Table table = model::table_of(problem, name).value();
  const Box whole{{}, {table.rows, table.columns, 1}};
  const double* next = values.data();
  model::for_each_run(problem, name, cells, [&](std::uint64_t first, int count) {
    double* out = &canvas[whole.cell(first)];
    for (int i = 0; i < count; i += table.thinning, out += canvas.strides[1]) *out = next[i];
    next += count;
  });
}

/// The fields whose crossed fibres a fit turns as it ends, turned likewise. None but in a preview.
Fields turned_fields(const Result& result, const Canvases& canvases, const Strip::Block& block) {
  const std::optional<fit::Anisotropy> of = fit::fitted_anisotropy(result.job.fit);
  if (!result.preview || !result.job.fit.staged || !of || !canvases.contains(of->along.name))
    return {};
  Fields fields;
  for (const fit::Unknown& unknown : {of->fibre, of->along, of->across}) {
    for (const std::string& name : unknown.targets)
      fields[name] = owned_values(result.output(name, block.place), block.cells, name);
  }
  fit::turn_targets(*of, block.cells.grid(), fields);
  return fields;
}

/// Whether an array is one of the job's inputs, which the result hands on, and not an output.
bool is_handed_on(const Result& result, const std::string& name) {
  return result.job.inputs.contains(name) &&
         std::ranges::count(result.outcome.outputs, name, &Output::name) == 0;
}

/// Every array that the outputs can give, wanted or not.
std::vector<ResultArray> all_arrays(const Result& result) {
  const std::vector<Output>& outputs = result.outcome.outputs;
  const bool has_fibres = std::ranges::all_of(fibre_names, [&](const std::string& name) {
    return std::ranges::count(outputs, name, &Output::name) > 0;
  });
  std::vector<ResultArray> arrays;
  for (const Output& output : outputs) {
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
  return arrays;
}

/// Takes the arrays through one strip after another, and adds up their digest.
class Assembly {
 public:
  Assembly(const Result& result, const Canvases& canvases)
      : result_(result), canvases_(canvases), digest_(result.outcome.digest_of_numbers()) {
    const std::vector<Velocity> velocities = velocities_of(result);
    std::ranges::copy_if(velocities, std::back_inserter(velocities_),
                         [&](const Velocity& one) { return canvases.contains(one.name); });
    for (ResultArray& array : all_arrays(result)) {
      if (std::ranges::count(velocities, array.name, &Velocity::name) == 0) add(std::move(array));
    }
  }

  bool has_work() const { return !conductivities_.empty() || !others_.empty(); }

  /// Any thread may call it.
  void take(const Strip& strip) {
    std::vector<Fields> turned(strip.block_count());
    strip.for_each_block([&](const Strip::Block& block) {
      turned[block.number] = turned_fields(result_, canvases_, block);
    });
    take_conductivities(strip, turned);
    for (const ResultArray& array : others_) take_array(strip, array, turned);
  }

  const Digest& digest() const { return digest_; }
  /// The arrays that could not be painted, since an input is lost.
  const std::set<std::string>& lost() const { return lost_; }

 private:
  /// One that is not wanted is fetched only if the record lacks its part of the digest.
  void add(ResultArray array) {
    const bool is_input = is_handed_on(result_, array.outputs.front());
    const auto& parts = result_.outcome.digests;
    const auto is_known = [&](const std::string& name) { return is_input || parts.contains(name); };
    if (!is_input && is_for_velocities(velocities_, array.name)) {
      conductivities_.push_back(std::move(array));
    } else if (is_shown(array) || !std::ranges::all_of(array.outputs, is_known)) {
      others_.push_back(std::move(array));
    } else if (!is_input) {
      for (const std::string& output : array.outputs) digest_.add(parts.at(output));
    }
  }

  bool is_shown(const ResultArray& array) const { return canvases_.contains(array.outputs[0]); }

  void note_lost(const std::string& array) {
    const std::lock_guard lock(mutex_);
    lost_.insert(array);
  }

  Values values(const std::string& name, const Strip::Block& block, Fields& turned) {
    const model::Problem& problem = result_.job.problem;
    if (is_handed_on(result_, name))
      return owned_values(result_.input(name, block.place), block.cells, name);
    Values found = turned.contains(name)
                       ? std::move(turned[name])
                       : values_of(result_.output(name, block.place),
                                   model::piece_size(problem, name, block.cells), name);
    const Digest part = model::digest_of(problem, name, block.cells, found);
    const std::lock_guard lock(mutex_);
    digest_.add(part);
    return found;
  }

  /// Returns the pieces of each component, or nothing if they are a lost input's.
  std::vector<Strip::Pieces> take_array(const Strip& strip, const ResultArray& array,
                                        std::vector<Fields>& turned) {
    std::vector<Strip::Pieces> pieces;
    try {
      for (const std::string& name : array.outputs) {
        pieces.push_back(strip.pieces(
            [&](const Strip::Block& block) { return values(name, block, turned[block.number]); }));
      }
    } catch (const PieceLost&) {
      if (!is_handed_on(result_, array.outputs.front())) throw;
      note_lost(array.name);
      return {};
    }
    if (is_shown(array)) paint(strip, array.outputs, pieces);
    return pieces;
  }

  void take_conductivities(const Strip& strip, std::vector<Fields>& turned) {
    std::vector<Fields> fitted(strip.block_count());
    for (const ResultArray& array : conductivities_) {
      Strip::Pieces pieces = std::move(take_array(strip, array, turned).front());
      for (std::size_t i = 0; i < pieces.size(); ++i) fitted[i][array.name] = std::move(pieces[i]);
    }
    for (const Velocity& velocity : velocities_) {
      try {
        const Strip::Pieces speeds = strip.pieces([&](const Strip::Block& block) {
          return speeds_of(velocity, result_, block.place, block.cells, fitted[block.number]);
        });
        paint(strip, {velocity.name}, {&speeds, 1});
      } catch (const PieceLost&) {
        note_lost(velocity.name);
      }
    }
  }

  void paint(const Strip& strip, const std::vector<std::string>& outputs,
             std::span<const Strip::Pieces> pieces) const {
    const model::Problem& problem = result_.job.problem;
    const std::string& first = outputs.front();
    if (model::table_of(problem, first)) {
      return strip.for_each_block([&](const Strip::Block& block) {
        paint_table(canvases_.at(first), problem, first, block.cells, pieces[0][block.number]);
      });
    }
    std::vector<Strip::Component> components;
    for (const std::string& output : outputs)
      components.push_back({&canvases_.at(output), &pieces[components.size()]});
    strip.paint(components, value_outside_tissue(result_, first));
  }

  const Result& result_;
  const Canvases& canvases_;
  std::vector<Velocity> velocities_;         ///< Those that have a canvas.
  std::vector<ResultArray> conductivities_;  ///< From which they come.
  std::vector<ResultArray> others_;
  std::mutex mutex_;  ///< Guards the next two.
  Digest digest_;
  std::set<std::string> lost_;
};

/// A lost input does not keep the outputs from their user, but no array is given in part.
void leave_out(const std::set<std::string>& lost, Result& result, Canvases& canvases) {
  for (const ResultArray& array : assembled_arrays(result)) {
    if (!lost.contains(array.name)) continue;
    for (const std::string& output : array.outputs) canvases.erase(output);
    result.lacking.insert(array.name);
  }
  result.outcome.saved = false;
  result.notes.push_back(lack_note(result));
}

/// One whose axes have the order of those on the job's grid, if there is any such.
Canvas usual_canvas(const model::Problem& problem, const Canvases& canvases) {
  for (const auto& [name, canvas] : canvases) {
    if (!model::table_of(problem, name)) return canvas;
  }
  return Canvas::in_c_order(nullptr, {problem.grid});
}

}  // namespace

std::vector<ResultArray> assembled_arrays(const Result& result) {
  std::vector<ResultArray> arrays = all_arrays(result);
  std::erase_if(arrays, [&](const ResultArray& one) {
    return result.lacking.contains(one.name) ||
           (!result.wants(one.name) && !is_for_predicted_map(result, one.name));
  });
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

Values owned_values(const Bytes& piece, const Cells& cells, const std::string& name) {
  return values_of(piece, cells.owned_count(), name);
}

std::string lack_note(const Result& result) {
  return fmt::format("no machine has an input of this job any more, so this is left out: {}{}",
                     fmt::join(result.lacking, ", "),
                     lacks_tissue(result) ? ", and any predicted map" : "");
}

void assemble(Result& result, Canvases& canvases, int threads) {
  Assembly assembly(result, canvases);
  if (assembly.has_work()) {
    for_each_strip(result, usual_canvas(result.job.problem, canvases), threads,
                   [&](const Strip& strip) { assembly.take(strip); });
  }
  if (!assembly.lost().empty()) leave_out(assembly.lost(), result, canvases);
  const Digest& digest = assembly.digest();
  if (result.preview || digest == result.outcome.digest) return;
  refuse("the fetched arrays have the digest {}, but the job computed {}, so the result is refused",
         digest.sum.hex(), result.outcome.digest.sum.hex());
}

void write_value_masks(const std::filesystem::path& folder, const Result& result,
                       const Canvases& canvases, int threads) {
  std::vector<ResultArray> arrays = assembled_arrays(result);
  std::erase_if(arrays, [&](const ResultArray& array) {
    return !std::isnan(value_outside_tissue(result, array.outputs.front()));
  });
  for (const auto& [beat, scores] : result.predicted) {
    for (const std::string& name : predicted_names(result, beat)) arrays.push_back({name, {name}});
  }
  parallel_for(arrays.size(), threads, [&](std::size_t i) {
    write_value_mask(folder, arrays[i].name, frame_of(result.job.problem, arrays[i]),
                     canvases.at(arrays[i].outputs.front()));
  });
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
  const auto canvas = [&](const std::string& name) {
    return Canvas::in_c_order(arrays.at(name).data(), {result.job.problem.grid});
  };
  for (int beat = 0; beat < std::ssize(result.outcome.beats); ++beat) {
    try {
      if (holds_out_of_map(result, beat))
        paint_held_out(result, beat, canvas(held_out_name(beat)), threads);
      if (predicted_names(result, beat).empty()) continue;
      add_predicted_map(result, beat,
                        residuals_of(result, beat, model::Output::times, canvases, threads), canvas,
                        canvases, threads);
    } catch (const PieceLost& lost) {
      note_lost_points(result, beat, lost);
    }
  }
}

}  // namespace adhex::formats
