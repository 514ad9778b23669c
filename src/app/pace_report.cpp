#include "app/pace_report.hpp"

#include "timeline/pace.hpp"
#include "timeline/packing.hpp"

namespace adhex::app {
namespace {

constexpr std::size_t most_setters_printed = 3;
/// Of the job's time. A smaller delay is within the noise of the measurement.
constexpr double least_printed_delay = 0.02;

}  // namespace

void add_pace_rows(Table& rows, const Outcome& outcome) {
  if (outcome.timeline.empty()) return;
  const timeline::Timeline whole = timeline::unpack(outcome.timeline);
  if (whole.tracks.size() < 2) return;
  std::size_t printed = 0;
  for (const timeline::PaceSetter& setter : timeline::find_pace(whole).setters) {
    const double delay = setter.delay.seconds();
    if (printed == most_setters_printed || delay < least_printed_delay * whole.seconds) break;
    rows.push_back(
        {printed++ == 0 ? "pace set by" : "",
         fmt::format("{} for {:.0f}% of the time, which cost {:.3g} s: {}", setter.node,
                     100 * setter.seconds / whole.seconds, delay, setter.delay.chief_cause())});
  }
  if (printed == 0) rows.push_back({"pace set by", "no one node"});
}

Table time_table(const Outcome& outcome) {
  if (outcome.timeline.empty()) return {};
  const timeline::Timeline whole = timeline::unpack(outcome.timeline);
  const timeline::Figures total = whole.mean.total();
  Table rows{{"mean thread", "   seconds", " share"}};
  const auto add = [&](std::string_view name, double spent) {
    const double percent = 100 * spent / whole.seconds;
    if (percent >= 0.05) {
      rows.push_back(
          {std::string(name), fmt::format("{:10.3f}", spent), fmt::format("{:5.1f}%", percent)});
    }
  };
  for (std::size_t i = 0; i < part_count; ++i) add(timeline::figure_names[i], total.values[i]);
  add("unreported", whole.seconds - total.seconds());
  return rows;
}

}  // namespace adhex::app
