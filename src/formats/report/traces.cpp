#include "formats/report/traces.hpp"

#include <algorithm>
#include <cmath>

#include "formats/report/html.hpp"
#include "formats/text.hpp"
#include "model/observables/recorder.hpp"
#include "model/readout.hpp"

namespace adhex::formats {
namespace {

constexpr int most_receivers_drawn = 8;
constexpr int most_leads_drawn = 12;
constexpr std::size_t most_points = 900;
constexpr int left_margin = 40;
constexpr double width = 450;
constexpr int row_height = 40;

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
  const int columns = of.table(problem, beat).value().columns;
  const auto piece =
      result.input(of.input_names(beat, number).front(), block - problem.blocks.begin())
          .to_vector<double>();
  if (piece.size() != rows.size() * columns) return {};
  const auto first = piece.begin() + (std::ranges::find(rows, row) - rows.begin()) * columns;
  return {first, first + columns};
}

std::string polyline(const Values& trace, double peak, int middle, std::string_view colour) {
  std::string points;
  std::size_t next = 0;
  for (std::size_t step = 0; step < trace.size(); ++step) {
    if (step < next || std::isnan(trace[step])) continue;
    next = step + trace.size() / most_points + 1;
    const double across = static_cast<double>(step) / static_cast<double>(trace.size());
    points += fmt::format("{:.1f},{:.1f} ", left_margin + width * across,
                          middle - 0.45 * row_height * (peak > 0 ? trace[step] / peak : 0));
  }
  return fmt::format(R"(<polyline points="{}" fill="none" stroke="{}"/>)", points, colour);
}

std::string row(const Values& recorded, const Values& simulated, const std::string& name,
                int middle) {
  double peak = 0;
  for (const Values* trace : {&recorded, &simulated}) {
    for (const double value : *trace) peak = std::fmax(peak, std::abs(value));
  }
  return fmt::format(R"(<text x="0" y="{}" dy="4">{}</text>)", middle, escaped(name)) +
         polyline(recorded, peak, middle, "#d6604d") + polyline(simulated, peak, middle, "#2166ac");
}

}  // namespace

std::string trace_figure(const Result& result, int beat, const model::Observable& of,
                         const Canvas& simulated) {
  const model::Problem& problem = result.job.problem;
  const bool of_leads = of.kind() == model::Output::signals;
  const model::Table table = of.table(problem, problem.beats[beat]).value();
  const int drawn = std::min(table.rows, of_leads ? most_leads_drawn : most_receivers_drawn);
  const std::vector<BeatOutcome>& beats = result.outcome.beats;
  const BeatOutcome found = beat < std::ssize(beats) ? beats[beat] : BeatOutcome();
  std::string svg;
  for (int i = 0; i < drawn; ++i) {
    const int number = i * table.rows / drawn;
    Values trace(table.columns);
    for (int column = 0; column < table.columns; ++column)
      trace[column] = (of_leads ? found.signal_gain : found.gain) * simulated[{number, column, 0}];
    const model::Recorder recorder{found.signal_offset, found.signal_filter};
    if (of_leads) recorder.record(trace, trace.size(), problem.dt * table.stride);
    const std::string name =
        of_leads ? excerpt(problem.signals.value().leads[number].name) : std::to_string(number + 1);
    svg +=
        row(recorded_row(result, beat, of, number), trace, name, i * row_height + row_height / 2);
  }
  return fmt::format(
      R"(<figure class="chart"><figcaption>{} of {} {} over {:.4g} ms, each to its own )"
      R"(scale: simulated in blue, recorded in red</figcaption>)"
      R"(<svg viewBox="0 0 492 {}" role="img" aria-label="{}">{}</svg></figure>)",
      drawn, table.rows, of_leads ? "leads" : "receivers", problem.dt * problem.steps,
      drawn * row_height, of_leads ? "Signals" : "Traces", svg);
}

}  // namespace adhex::formats
