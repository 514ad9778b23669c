#include "setup/cutters/recorded_signals.hpp"

#include "formats/blame.hpp"
#include "setup/cutters/recorded_leads.hpp"

namespace adhex::setup {

SignalCutter::SignalCutter(const FieldSpec& spec, ArrayShelf& shelf, const model::Beat& beat,
                           const LeadCutter& leads)
    : beat_(beat),
      rows_(use_of(spec, shelf.file()).is_recorded()
                ? read_recorded_leads(spec, shelf, leads.listed())
                : Waveforms::read(spec, shelf, leads.listed(), Waveforms::of_leads)) {
  if (!is_recording()) return;
  const Reporter reporter = shelf.reporter_for(spec);
  rows_.blank(blaming("signals.positions", [&] { return leads.flagged(reporter); }));
}

std::vector<int> SignalCutter::recorded_leads() const {
  std::vector<int> leads;
  for (std::size_t first = 0; is_recording() && first < rows_.values.size();
       first += rows_.columns) {
    const auto row = std::span(rows_.values).subspan(first, rows_.columns);
    if (!std::ranges::all_of(row, [](double value) { return std::isnan(value); }))
      leads.push_back(static_cast<int>(first / rows_.columns));
  }
  return leads;
}

model::Waves SignalCutter::fitted(double samples, double interval) const {
  const model::Term& term = beat_.signals.value();
  const auto columns =
      static_cast<std::size_t>(std::min(samples, static_cast<double>(rows_.columns)));
  model::Waves waves{.columns = columns, .interval = interval};
  const std::size_t leads = rows_.values.size() / std::max<std::size_t>(rows_.columns, 1);
  for (std::size_t lead = 0; lead < leads; ++lead) {
    const double factor = is_row_held_out(beat_, lead, leads, term) ? NAN : term.gain < 0 ? -1 : 1;
    for (const double value : std::span(rows_.values).subspan(lead * rows_.columns, columns))
      waves.recorded.push_back(factor * value);
    waves.is_chest.push_back(term.has_chest_gain(lead));
  }
  return waves;
}

void SignalCutter::lay_on_samples(const model::Problem& problem, Notes& notes) {
  const model::Signals& signals = problem.signals.value();
  const std::size_t values = signals.recorded_before(problem.steps);
  holder_ = problem.blocks.front().id;
  if (is_recording()) {
    rows_.note_length(problem, signals.recorded_stride(), notes);
    rows_.spread_out(1, values);
  } else if (rows_.columns != values) {
    bad_input("{}: a lead has {} values, but needs one for each of the run's {} samples",
              rows_.name, rows_.columns, values);
  }
  rows_.check_values(beat_, is_recording(), beat_.signals.value());
  rows_.spread_out(signals.thinning, signals.samples_before(problem.steps));
}

Bytes SignalCutter::cut(BlockId block) const {
  return block == holder_ ? Bytes::adopt(rows_.values) : Bytes();
}

}  // namespace adhex::setup
