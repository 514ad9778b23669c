#include "formats/result/predicted.hpp"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>
#include <mutex>

#include "base/numerics.hpp"
#include "fit/error_bars.hpp"
#include "formats/job/record.hpp"
#include "formats/job_file.hpp"
#include "formats/mapping.hpp"
#include "formats/parallel.hpp"
#include "formats/result/names.hpp"
#include "formats/result/residuals.hpp"
#include "kriging/predicted_map.hpp"
#include "model/band/bound.hpp"

namespace adhex::formats {
namespace {

using kriging::Lattice;
using kriging::Node;
using Blocks = std::vector<std::optional<Cells>>;

/// Of more, a random part is taken.
constexpr std::uint64_t most_kriged_points = 1 << 18;
/// The correlation of neighbouring residuals above which the model may be what is wrong.
constexpr double least_pattern = 0.12;

/// A fit that has left only noise in more points than are kriged can't be bettered from a part of
/// them.
bool outdoes_kriging(const Result& result, int beat) {
  constexpr double pattern_of_noise = 0.015;
  const fit::Findings& found = *findings_of(result, beat, model::Output::times);
  return found.fitted() > most_kriged_points && found.unexplained.empty() &&
         found.correlation.value_or(1) < pattern_of_noise;
}

/// From the cells around `place` that have a time. NaN if none has.
double time_at(const Grid& grid, const Canvas& times, const Point& place) {
  Index low;
  Point part;
  for (int axis = 0; axis < 3; ++axis) {
    const double at = (place[axis] - grid.origin[axis]) / grid.spacing[axis];
    low[axis] = static_cast<int>(std::floor(at));
    part[axis] = at - low[axis];
  }
  double sum = 0;
  double total = 0;
  element_corners.for_each([&](Index corner) {
    const Index cell = grid.wrap(low + corner);
    if (!grid.box().contains(cell) || std::isnan(times[cell])) return;
    double weight = 1;
    for (int axis = 0; axis < 3; ++axis) weight *= corner[axis] == 1 ? part[axis] : 1 - part[axis];
    sum += weight * times[cell];
    total += weight;
  });
  return total > 1e-6 ? sum / total : NAN;
}

kriging::Evidence evidence_of(const Result& result, int beat, const Canvases& canvases,
                              int threads) {
  const model::Beat& given = result.job.problem.beats[beat];
  const fit::Findings& found = *findings_of(result, beat, model::Output::times);
  const std::uint64_t count = std::max(given.recording->points, most_kriged_points);
  const std::uint64_t last = UINT64_MAX / count * most_kriged_points;
  const auto turn = [](const model::Residual& point) { return mix(point.point + 1); };
  std::vector<model::Residual> residuals = residuals_of(
      result, beat, model::Output::times, canvases, threads,
      [&](const model::Residual& point) { return point.weight > 0 && turn(point) <= last; });
  std::ranges::sort(residuals, {}, turn);

  kriging::Evidence evidence{.has_pattern = found.correlation > least_pattern};
  for (const model::Residual& point : residuals) {
    (point.held_out ? evidence.held_out : evidence.points)
        .push_back({point.position, given.clock + point.recorded, point.weight,
                    point.reached ? given.clock + point.simulated : NAN, found.leaves_out(point)});
  }
  const Canvas& times = canvases.at(model::activation_name(beat));
  for (const PacedTime& paced : result.job.provenance.paced_times) {
    // A start with another site may have fitted it.
    if (paced.beat != beat ||
        std::ranges::count(evidence.points, paced.place, &kriging::RecordedPoint::place) > 0)
      continue;
    const double simulated = time_at(result.job.problem.grid, times, paced.place);
    evidence.points.push_back({paced.place, paced.time, paced.weight,
                               simulated + result.outcome.beats[beat].offset, false, false});
    const std::size_t size = evidence.points.size();
    std::swap(evidence.points.back(), evidence.points[mix(size) % size]);
  }
  return evidence;
}

/// One block's tissue, as the fit left it and as it was guessed.
class TissueReader {
 public:
  TissueReader(const Result& result, const Canvases& canvases, std::uint32_t place,
               const Cells& cells, bool continues) {
    const auto& unknowns = result.job.fit.unknowns;
    const bool has_direction = std::ranges::any_of(unknowns, [](const fit::Unknown& unknown) {
      return unknown.is_fibre() || unknown.name.starts_with("sigma_");
    });
    for (const model::Parameter& parameter : result.job.problem.parameters) {
      const auto role = std::ranges::find(roles, parameter.name) - roles.begin();
      if (role == std::ssize(roles)) continue;
      Source& source = sources_[role];
      const auto fitted = canvases.find(parameter.name);
      if (fitted != canvases.end()) source.fitted = &fitted->second;
      const bool is_fibre = role >= first_fibre && role < first_brake;
      if (source.fitted == nullptr && (role >= first_brake || !has_direction)) continue;
      // An earlier fit's detail has seen the recording too, so it is no guess.
      if (continues && source.fitted != nullptr && !is_fibre) continue;
      source.uniform = parameter.uniform.value_or(1);
      for (const std::string& input : {parameter.name, fit::guess_name(parameter.name)}) {
        if (result.job.inputs.contains(input))
          source.guess = owned_values(result.input(input, place), cells, input);
      }
    }
  }

  /// `i` is the cell's place among the block's own.
  void read(std::size_t i, Node& node) const {
    std::array<double, roles.size()> guess{};
    std::array<double, roles.size()> fitted{};
    for (std::size_t role = 0; role < roles.size(); ++role) {
      const Source& source = sources_[role];
      guess[role] = source.guess.empty() ? source.uniform : source.guess[i];
      fitted[role] = source.fitted != nullptr ? (*source.fitted)[node.cell] : guess[role];
    }
    node.guess = tissue_of(guess);
    node.fitted = tissue_of(fitted);
  }

  /// The speed's square goes about as 1 over each of the last three.
  static constexpr std::array<std::string_view, 8> roles{"sigma_l", "sigma_t", "fibre_x", "fibre_y",
                                                         "fibre_z", "chi",     "cm",      "tau_in"};

 private:
  static constexpr int first_fibre = 2;
  static constexpr int first_brake = 5;

  struct Source {
    double uniform = 1;
    Values guess;
    const Canvas* fitted = nullptr;
  };

  static Node::Tissue tissue_of(const std::array<double, roles.size()>& values) {
    const auto [along, across, x, y, z, chi, cm, tau_in] = values;
    const double length = std::sqrt(x * x + y * y + z * z) + 1e-300;
    const double brake = chi * cm * tau_in;
    return {along / brake, across / brake, {x / length, y / length, z / length}};
  }

  std::array<Source, roles.size()> sources_;
};

std::vector<Node> nodes_of(const Result& result, int beat, const Canvases& canvases,
                           const Blocks& blocks, const Index& stride, int threads) {
  const Canvas& times = canvases.at(model::activation_name(beat));
  const bool continues = recorded_keys(result.job).contains("/fit/continue_from"_json_pointer) &&
                         !result.job.inputs.contains(fit::continued_name);
  std::mutex mutex;
  std::vector<Node> nodes;
  parallel_for(blocks.size(), threads, [&](std::size_t place) {
    const FlushSubnormals flush;
    const Cells& cells = *blocks[place];
    const Index one{1, 1, 1};
    const Box boxes{Lattice::box_of(cells.owned().lo, stride),
                    Lattice::box_of(cells.owned().hi - one, stride) + one};
    std::vector<std::optional<std::pair<Index, std::size_t>>> best(boxes.size());
    cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
      auto& rival = best[boxes.index(Lattice::box_of(cell, stride))];
      if (!rival || Lattice::is_better_node(cell, rival->first, stride)) rival = {cell, i};
    });
    const TissueReader tissue(result, canvases, place, cells, continues);
    const std::lock_guard lock(mutex);
    for (const auto& found : best) {
      if (!found) continue;
      nodes.push_back({found->first, times[found->first] + result.outcome.beats[beat].offset});
      tissue.read(found->second, nodes.back());
    }
    trim_mappings();
  });
  const auto box_of = [&](const Node& node) { return Lattice::box_of(node.cell, stride); };
  std::ranges::sort(nodes, [&](const Node& a, const Node& b) {
    return box_of(a) == box_of(b) ? Lattice::is_better_node(a.cell, b.cell, stride)
                                  : box_of(a) < box_of(b);
  });
  nodes.erase(std::ranges::unique(nodes, {}, box_of).begin(), nodes.end());
  return nodes;
}

}  // namespace

bool lacks_tissue(const Result& result) {
  return std::ranges::any_of(result.lacking, [](const std::string& name) {
    return name == fit::fibres_name || std::ranges::count(TissueReader::roles, name) > 0;
  });
}

std::vector<std::string> predicted_names(const Result& result, int beat) {
  const fit::Findings* found = findings_of(result, beat, model::Output::times);
  if (found == nullptr || result.preview || lacks_tissue(result) ||
      !result.job.problem.beats[beat].recording || found->fitted() < kriging::fewest_points ||
      std::ranges::count(result.outcome.outputs, model::activation_name(beat), &Output::name) == 0)
    return {};
  const std::string name = predicted_name(beat);
  const std::vector names{name, fit::low_name(name), fit::high_name(name)};
  const auto is_wanted = [&](const auto& one) {
    return !result.wanted || result.wanted->contains(one);
  };
  return std::ranges::any_of(names, is_wanted) ? names : std::vector<std::string>();
}

void add_predicted_map(Result& result, int beat,
                       const std::function<Canvas(const std::string& name)>& create,
                       Canvases& canvases, int threads) {
  const std::vector<std::string> names = predicted_names(result, beat);
  if (names.empty()) return;
  const FlushSubnormals flush;
  const model::Problem& problem = result.job.problem;
  const kriging::Evidence evidence = evidence_of(result, beat, canvases, threads);
  Blocks blocks(problem.blocks.size());
  parallel_for(blocks.size(), threads,
               [&](std::size_t place) { blocks[place].emplace(result_cells(result, place)); });
  const Index stride = kriging::stride_for(problem.grid, model::tissue_cells(problem), evidence);
  const Lattice lattice(problem.grid, stride,
                        nodes_of(result, beat, canvases, blocks, stride, threads));
  const kriging::PredictedMap map = kriging::predict_map(
      lattice, evidence, [&](auto count, const auto& work) { parallel_for(count, threads, work); });

  const std::array made{create(names[0]), create(names[1]), create(names[2])};
  const Canvas& times = canvases.at(model::activation_name(beat));
  // Tissue that no front reached is dead, unless the recording says otherwise.
  const bool fills_all = std::ranges::any_of(
      evidence.points, [](const auto& point) { return std::isnan(point.simulated); });
  const bool keeps_the_fit = outdoes_kriging(result, beat);
  const Partition partition = problem.partition();
  parallel_for(partition.blocks().size(), threads, [&](std::size_t id) {
    const FlushSubnormals flush_here;
    trim_mappings();
    for (const Canvas& canvas : made)
      partition.box(id).for_each([&](Index cell) { canvas[cell] = NAN; });
    const auto info = std::ranges::lower_bound(problem.blocks, id, {}, &model::BlockInfo::id);
    if (info == problem.blocks.end() || info->id != id) return;
    const Cells& cells = *blocks[info - problem.blocks.begin()];
    cells.for_each(cells.owned(), [&](Index cell, std::size_t) {
      double time = times[cell] + result.outcome.beats[beat].offset;
      if (std::isnan(time) && !fills_all) return;
      const Lattice::Reading reading = lattice.reading_at(problem.grid.position(cell));
      if (std::isnan(time) || !keeps_the_fit)
        time = (std::isnan(time) ? lattice.time_at(reading) : time) + reading.of(map.corrections);
      const double half = reading.of(map.half_widths);
      made[0][cell] = time;
      made[1][cell] = time - half;
      made[2][cell] = time + half;
    });
  });
  for (std::size_t i = 0; i < names.size(); ++i) canvases[names[i]] = made[i];
  result.predicted[beat] = map.scores;
  if (keeps_the_fit) result.predicted[beat].physics = 1;
}

}  // namespace adhex::formats
