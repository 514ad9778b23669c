#include "setup/cutters/samples.hpp"

#include <algorithm>

#include "model/sources.hpp"
#include "setup/cutters/walls.hpp"

namespace adhex::setup {
namespace {

/// The place of the fit's source at that centre, if it has one. That of the same beat comes first.
std::optional<std::size_t> place_of(const TakenSamples& taken, std::size_t beat,
                                    const Point& center) {
  std::optional<std::size_t> found;
  for (std::size_t i = 0; const auto& [place, source] : taken.sources) {
    if (source.center() == center && (!found || place.first == beat)) found = i;
    if (found == i++ && place.first == beat) break;
  }
  return found;
}

/// A number that the job has changed keeps that change.
void move_source(std::span<const double> fitted, std::span<const double> sampled,
                 std::span<double> numbers) {
  for (std::size_t i = 0; i < fitted.size(); ++i) {
    const double own = numbers[i];
    numbers[i] = own == fitted[i] ? sampled[i] : own + (sampled[i] - fitted[i]);
    if (i >= model::source_start && !(numbers[i] > 0))
      numbers[i] = i > model::source_start ? own : std::min(own, 0.0);
  }
}

}  // namespace

SampleCutter::SampleCutter(const JobFile& file, ArrayShelf& shelf, const Grid& grid)
    : file_(file), grid_(grid) {
  for (const auto& [name, spec] : file.fit.samples.arrays)
    arrays_.try_emplace(name, spec, shelf, grid);
}

Values SampleCutter::read(const std::string& name, bool is_factor, const Cells& cells) const {
  const Field& field = arrays_.at(name);
  Values values = field.read(cells, cells.padded());
  borrow_at_walls(field, cells, cells.padded(), file_.wall_reach, values);
  for (std::size_t i = 0; i < values.size(); ++i) {
    if (std::isfinite(values[i]) && (!is_factor || values[i] > 0)) continue;
    reject_value(field, cells, cells.padded(), i,
                 fmt::format("has {}, but a sample's must be finite{}", values[i],
                             is_factor ? " and positive" : ""));
  }
  return values;
}

void SampleCutter::cut(const Block& block, const Fields& own,
                       const std::function<void(const Fields&)>& visit) const {
  const fit::Samples& samples = file_.fit.samples.of_fit;
  for (int number = 0; number < std::ssize(samples.list); ++number) {
    Fields arrays;
    for (const fit::Change& change : samples.changes) {
      for (const std::string& name : change.names(number)) {
        arrays[name] = read(name, change.rule() == fit::Change::Rule::factor, block.cells);
        block.emit(name, Bytes::adopt(block.cells.unpad(arrays[name])));
      }
    }
    if (!visit) continue;
    Fields fields = varied(samples.changes, samples.list[number].skew, number, grid_,
                           [&](const std::string& name) -> const Values& {
                             return (own.contains(name) ? own : arrays).at(name);
                           });
    fields.insert(own.begin(), own.end());
    visit(fields);
  }
}

void settle_samples(const JobFile& file, Job& job, Notes& notes) {
  const TakenSamples& taken = file.fit.samples;
  if (taken.of_fit.list.empty()) return;
  job.samples = taken.of_fit;
  notes.push_back(fmt::format(
      "fit.continue_from: it also runs that fit's {} samples, and gives each output a 90% "
      "interval. They take the shape, the cell model and all that was not fitted to be right",
      job.samples.list.size()));
  for (fit::Sample& sample : job.samples.list) {
    const Values of_fit = std::exchange(sample.sources, numbers_of(job.problem));
    std::span<double> numbers = sample.sources;
    for (std::size_t beat = 0; beat < job.problem.beats.size(); ++beat) {
      for (const model::Stimulus& source : job.problem.beats[beat].stimuli) {
        if (!source.smooth) continue;
        if (const auto place = place_of(taken, beat, source.center)) {
          move_source(std::next(taken.sources.begin(), *place)->second.numbers,
                      std::span(of_fit).subspan(*place * model::source_numbers), numbers);
        }
        numbers = numbers.subspan(model::source_numbers);
      }
    }
  }
}

}  // namespace adhex::setup
