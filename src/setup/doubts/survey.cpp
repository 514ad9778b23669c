#include "setup/doubts/survey.hpp"

#include "formats/memo.hpp"
#include "model/parameter_names.hpp"
#include "setup/cutters/stimuli.hpp"
#include "setup/doubts/units.hpp"

namespace adhex::setup {
namespace {

using Pieces = std::map<std::string, Bytes>;

/// Empty if the block has no such input.
Values values_in(const Pieces& pieces, const std::string& name) {
  const auto piece = pieces.find(name);
  return piece == pieces.end() ? Values() : piece->second.to_vector<double>();
}

/// A block's map of times, with NaN where none counts.
Values map_in(const Pieces& pieces, int beat) {
  Values times = values_in(pieces, model::observed_name(beat));
  const Values weights = values_in(pieces, model::weights_name(beat));
  for (std::size_t i = 0; i < weights.size(); ++i) {
    if (weights[i] == 0) times[i] = NAN;
  }
  return times;
}

void for_each_covered(const model::Stimulus& given, const Cells& cells, const Pieces& pieces,
                      const std::function<void(Index)>& visit) {
  if (given.shape == model::Stimulus::Shape::region) {
    const Values region = values_in(pieces, given.region);
    return cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
      if (region[i] != 0) visit(cell);
    });
  }
  const model::Stimulus stimulus = with_slack(given, cells.grid());
  cells.for_each(stimulus.bounds(cells.grid(), cells.owned()), [&](Index cell, std::size_t) {
    if (stimulus.covers(cells.grid().position(cell))) visit(cell);
  });
}

void merge(BeatSurvey& total, const BeatSurvey& part) {
  total.times.add(part.times);
  total.sites.resize(part.sites.size());
  for (std::size_t i = 0; i < part.sites.size(); ++i) {
    total.sites[i].cells.add(part.sites[i].cells);
    total.sites[i].times.add(part.sites[i].times);
    total.sites[i].islands.insert(part.sites[i].islands.begin(), part.sites[i].islands.end());
  }
}

}  // namespace

Survey::Survey(const JobFile& file, const model::Problem& problem,
               const std::list<BeatCutter>& beats, const std::optional<Field>& mask, int threads)
    : file_(file), problem_(problem) {
  if (mask) {
    anatomy_ = Memo::recall(file.arrays.memo.get(), "anatomy",
                            [&] { return find_anatomy(problem, *mask, threads); });
  }
  for (const BeatCutter& cutter : beats) {
    mapped_.push_back(file.beats[beats_.size()].observed && cutter.electrodes().electrodes.empty());
    BeatSurvey& beat = beats_.emplace_back();
    const PlacedElectrodes& placed = cutter.electrodes();
    for (std::size_t i = 0; i < placed.electrodes.size(); ++i) {
      const model::Electrode& electrode = placed.electrodes[i];
      const RecordedTime time{electrode.element, placed.moves.given[i], electrode.observed};
      if (electrode.weight > 0) beat.times.add(i, [&] { return time; });
    }
  }
}

std::vector<Values> Survey::tissue() const {
  std::vector<Values> cells;
  for (auto& [at, values] : placed_tissue()) cells.push_back(std::move(values));
  return cells;
}

Values Survey::parameters_at(Index cell, const Cells& cells, const Fields& padded) const {
  return values_of(problem_.parameters, [&](const model::Parameter& parameter) {
    return parameter.uniform ? *parameter.uniform
                             : padded.at(parameter.name)[cells.padded_index(cell)];
  });
}

Survey::TissueSketch Survey::sample_tissue(const Cells& cells, const Fields& padded) const {
  std::unique_lock lock(mutex_);
  TissueSketch sample = tissue_.part();
  lock.unlock();
  cells.for_each(cells.owned(), [&](Index cell, std::size_t) {
    sample.add(problem_.grid.box().index(cell), [&] {
      return std::pair(problem_.grid.position(cell), parameters_at(cell, cells, padded));
    });
  });
  return sample;
}

BeatSurvey Survey::sample_beat(int beat, const Cells& cells, const Pieces& pieces) const {
  const Grid& grid = problem_.grid;
  const Values map = mapped_[beat] ? map_in(pieces, beat) : Values();
  const auto sample_time = [&](auto& times, Index cell, double time) {
    if (std::isnan(time)) return;
    times.add(grid.box().index(cell), [&] {
      return RecordedTime{cell, grid.position(cell), time};
    });
  };
  std::unique_lock lock(mutex_);
  BeatSurvey found{.times = beats_[beat].times.part()};
  lock.unlock();
  if (!map.empty()) {
    cells.for_each(cells.owned(),
                   [&](Index cell, std::size_t i) { sample_time(found.times, cell, map[i]); });
  }
  for (const StimulusSpec& spec : file_.beats[beat].stimuli) {
    model::Stimulus stimulus = spec.stimulus;
    stimulus.region = region_name(beat, found.sites.size());
    SiteSurvey& site = found.sites.emplace_back();
    for_each_covered(stimulus, cells, pieces, [&](Index cell) {
      site.cells.add(grid.box().index(cell), [&] { return grid.position(cell); });
      if (!map.empty()) sample_time(site.times, cell, map[cells.owned_index(cell)]);
      if (is_divided()) site.islands.insert(*island_of_corner(anatomy_->elements, cell));
    });
  }
  return found;
}

void Survey::add(const Cells& cells, const Fields& padded, const Pieces& pieces) {
  const TissueSketch tissue = sample_tissue(cells, padded);
  for (int beat = 0; beat < std::ssize(file_.beats); ++beat) {
    const BeatSurvey part = sample_beat(beat, cells, pieces);
    const std::lock_guard lock(mutex_);
    merge(beats_[beat], part);
  }
  for (const auto& [name, values] : padded) {
    // A fitted field is what its recordings ask for, with the elements' means as they are.
    if (!model::is_conductivity(name) || is_from_fit(file_, name)) continue;
    std::vector<LostScar> lost = find_lost_scar(cells, values);
    std::erase_if(lost, [&](const LostScar& scar) {
      return conducts_as_muscle(parameters_at(scar.cell, cells, padded), name);
    });
    const std::lock_guard lock(mutex_);
    std::ranges::copy(lost, std::back_inserter(lost_scar_[name]));
  }
  const std::lock_guard lock(mutex_);
  tissue_.add(tissue);
}

}  // namespace adhex::setup
