#include "formats/report/traces.hpp"

#include <algorithm>
#include <cmath>

#include "model/readout.hpp"

namespace adhex::formats {
namespace {

constexpr int most_drawn = 8;
constexpr std::size_t most_points = 900;
constexpr int left_margin = 40;
constexpr double width = 450;
constexpr int row_height = 40;

/// Empty if there is no recording.
Values recorded_trace(const Result& result, int number, int receiver) {
  const model::Problem& problem = result.job.problem;
  const model::Beat& beat = problem.beats[number];
  if (beat.of_traces() != model::Observation::traces) return {};
  const Partition partition = problem.partition();
  const BlockId id = partition.block_at(partition.place_of(beat.receivers[receiver].element));
  const auto block = std::ranges::lower_bound(problem.blocks, id, {}, &model::BlockInfo::id);
  const std::vector<int> rows = model::receivers_in(beat, partition.box(id));
  const auto piece =
      result.input(model::observed_traces_name(beat, number), block - problem.blocks.begin())
          .to_vector<double>();
  if (piece.size() != rows.size() * problem.steps) return {};
  const auto first =
      piece.begin() + (std::ranges::find(rows, receiver) - rows.begin()) * problem.steps;
  return {first, first + problem.steps};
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

std::string row(const Values& recorded, const Values& simulated, int receiver, int middle) {
  double peak = 0;
  for (const Values* trace : {&recorded, &simulated}) {
    for (const double value : *trace) peak = std::fmax(peak, std::abs(value));
  }
  return fmt::format(R"(<text x="0" y="{}" dy="4">{}</text>)", middle, receiver + 1) +
         polyline(recorded, peak, middle, "#d6604d") + polyline(simulated, peak, middle, "#2166ac");
}

}  // namespace

std::string trace_figure(const Result& result, int beat, const Canvas& simulated) {
  const model::Problem& problem = result.job.problem;
  const auto receivers = static_cast<int>(problem.beats[beat].receivers.size());
  const int drawn = std::min(receivers, most_drawn);
  const std::vector<BeatOutcome>& found = result.outcome.beats;
  const double gain = beat < std::ssize(found) ? found[beat].gain : 1;
  std::string svg;
  for (int i = 0; i < drawn; ++i) {
    const int receiver = i * receivers / drawn;
    Values trace(problem.steps);
    for (int step = 0; step < problem.steps; ++step) {
      trace[step] = gain * simulated[{receiver, step, 0}];
    }
    svg += row(recorded_trace(result, beat, receiver), trace, receiver,
               i * row_height + row_height / 2);
  }
  return fmt::format(
      R"(<figure class="chart"><figcaption>{} of {} receivers over {:.4g} ms, each to its own )"
      R"(scale: simulated in blue, recorded in red</figcaption>)"
      R"(<svg viewBox="0 0 492 {}" role="img" aria-label="Traces">{}</svg></figure>)",
      drawn, receivers, problem.dt * problem.steps, drawn * row_height, svg);
}

}  // namespace adhex::formats
