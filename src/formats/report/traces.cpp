#include "formats/report/traces.hpp"

#include <algorithm>
#include <cmath>

#include "fit/error_bars.hpp"
#include "formats/report/ecg_paper.hpp"
#include "formats/text.hpp"
#include "model/observables/recorder.hpp"
#include "model/readout.hpp"

namespace adhex::formats {
namespace {

constexpr int most_receivers_drawn = 8;
constexpr int most_leads_drawn = 12;
constexpr int left_margin = 40;
constexpr double width = 450;
constexpr int row_height = 40;

Values thinned(const Values& row, const model::Table& table) {
  Values kept;
  for (std::size_t i = 0; i < row.size(); i += table.thinning) kept.push_back(row[i]);
  return kept;
}

/// Empty if there is no recording.
Values recorded_row(const Result& result, int number, const model::Observable& of, int row) {
  const model::Problem& problem = result.job.problem;
  const model::Beat& beat = problem.beats[number];
  if (of.term(beat).observation != model::Observation::traces) return {};
  const Partition partition = problem.partition();
  const BlockId id = of.traits().is_summed
                         ? problem.blocks.front().id
                         : partition.block_at(partition.place_of(beat.receivers[row].element));
  const auto block = std::ranges::lower_bound(problem.blocks, id, {}, &model::BlockInfo::id);
  const std::vector<int> rows = of.rows_in(problem, beat, partition.box(id));
  const model::Table table = of.table(problem, beat).value();
  const int columns = table.columns;
  const auto piece =
      result.input(of.input_names(beat, number).front(), block - problem.blocks.begin())
          .to_vector<double>();
  if (piece.size() != rows.size() * columns) return {};
  const auto first = piece.begin() + (std::ranges::find(rows, row) - rows.begin()) * columns;
  return thinned({first, first + columns}, table);
}

/// A row of a simulated table, as its recorder would have written it.
Values as_recorded(const Result& result, int beat, const model::Observable& of,
                   const Canvas& simulated, int row, const std::string& array = {}) {
  const model::Problem& problem = result.job.problem;
  const bool of_leads = of.kind() == model::Output::signals;
  const model::Table table = of.table(problem, problem.beats[beat]).value();
  const std::vector<BeatOutcome>& beats = result.outcome.beats;
  const BeatOutcome found = beat < std::ssize(beats) ? beats[beat] : BeatOutcome();
  Values trace(table.columns);
  // A canvas lacks the samples that the filter needs.
  const Values all = table.thinning > 1 ? result.output(array, 0).to_vector<double>() : Values();
  for (int column = 0; column < table.columns; ++column) {
    trace[column] =
        (of_leads ? found.signal_gain : found.gain) *
        (all.empty() ? simulated[{row, column, 0}] : all.at(row * trace.size() + column));
  }
  const model::Recorder recorder{found.signal_offset, found.signal_filter};
  if (of_leads) recorder.record(trace, trace.size(), problem.dt * table.stride);
  of.term(problem.beats[beat])
      .raise_chest_leads(trace, trace.size(), found.chest_gain.value_or(1), row);
  return thinned(trace, table);
}

std::string receiver_row(const Values& recorded, const Values& simulated, int number, int middle) {
  double peak = 0;
  for (const Values* trace : {&recorded, &simulated}) {
    for (const double value : *trace) peak = std::fmax(peak, std::abs(value));
  }
  const Plot plot{{left_margin, width / static_cast<double>(simulated.size())},
                  {1.0 * middle, peak > 0 ? -0.45 * row_height / peak : 0}};
  return fmt::format(R"(<text x="0" y="{}" dy="4">{}</text>)", middle, number) +
         plot.line(recorded, "#d6604d") + plot.line(simulated, "#2166ac");
}

}  // namespace

std::string trace_figure(const Result& result, int beat, const Canvas& simulated) {
  const model::Problem& problem = result.job.problem;
  const model::Observable& of = model::traces_observable();
  const int rows = of.table(problem, problem.beats[beat]).value().rows;
  const int drawn = std::min(rows, most_receivers_drawn);
  std::string svg;
  for (int i = 0; i < drawn; ++i) {
    const int row = i * rows / drawn;
    svg += receiver_row(recorded_row(result, beat, of, row),
                        as_recorded(result, beat, of, simulated, row), row + 1,
                        i * row_height + row_height / 2);
  }
  return fmt::format(
      R"(<figure class="chart"><figcaption>{} of {} receivers over {:.4g} ms, each to its own )"
      R"(scale: simulated in blue, recorded in red</figcaption>)"
      R"(<svg viewBox="0 0 492 {}" role="img" aria-label="Traces">{}</svg></figure>)",
      drawn, rows, problem.dt * problem.steps, drawn * row_height, svg);
}

std::string signal_figure(const Result& result, int beat, const Canvases& canvases) {
  const model::Problem& problem = result.job.problem;
  const model::Observable& of = model::signals_observable();
  const model::Table table = of.table(problem, problem.beats[beat]).value();
  const std::string name = of.output_name(beat);
  const int drawn = std::min(table.rows, most_leads_drawn);
  std::vector<DrawnLead> leads;
  for (int i = 0; i < drawn; ++i) {
    const int row = i * table.rows / drawn;
    const auto values_of = [&](const std::string& array) {
      return canvases.contains(array)
                 ? as_recorded(result, beat, of, canvases.at(array), row, array)
                 : Values();
    };
    leads.push_back({excerpt(problem.signals.value().leads[row].name),
                     recorded_row(result, beat, of, row), values_of(name),
                     values_of(fit::low_name(name)), values_of(fit::high_name(name))});
  }
  const std::string title = fmt::format("Beat {}: {} of {} leads", beat, drawn, table.rows);
  return ecg_paper(title, leads, problem.dt * table.thinned().stride);
}

}  // namespace adhex::formats
