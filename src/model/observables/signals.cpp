#include "model/observables/signals.hpp"

#include <numbers>
#include <numeric>

#include "model/observables/by_sample.hpp"
#include "model/observables/waveform_loss.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

/// Calls visit(a lead's place in the output, an electrode's among the sums, the factor between).
void for_each_link(const Problem& problem, const auto& visit) {
  const Signals& signals = problem.signals.value();
  const std::size_t samples = signals.samples_before(problem.steps);
  for (std::size_t lead = 0; lead < signals.leads.size(); ++lead) {
    for (const auto [electrode, weight] : signals.leads[lead].parts) {
      const double factor = weight * millivolts_per_unit(problem, electrode);
      for (std::size_t j = 0; j < samples; ++j)
        visit(lead * samples + j, electrode * samples + j, factor);
    }
  }
}

Table table_of_sums(const Problem& problem) {
  const Signals& signals = problem.signals.value();
  return {signals.electrodes(), signals.samples_before(problem.steps), signals.stride};
}

class LeadSignals final : public Observable {
 public:
  LeadSignals() : Observable({.kind = Output::signals, .is_summed = true}) {}

  bool is_in(const Beat& beat) const override { return beat.signals.has_value(); }
  Term term(const Beat& beat) const override { return beat.signals.value_or(Term()); }
  std::string output_name(int beat) const override { return signals_name(beat); }
  std::vector<std::string> input_names(const Beat& /*beat*/, int number) const override {
    return {observed_signals_name(number)};
  }

  std::optional<Table> table(const Problem& problem, const Beat& /*beat*/) const override {
    const Signals& signals = problem.signals.value();
    return Table{static_cast<int>(signals.leads.size()), signals.samples_before(problem.steps),
                 signals.stride, signals.thinning};
  }
  /// The first block holds them all.
  std::vector<int> rows_in(const Problem& problem, const Beat& /*beat*/,
                           const Box& owned) const override {
    if (!owned.contains(problem.partition().box(problem.blocks.front().id).lo)) return {};
    std::vector<int> rows(problem.signals.value().leads.size());
    std::iota(rows.begin(), rows.end(), 0);
    return rows;
  }

  std::unique_ptr<Sampler> sampler(const Problem& problem, int beat,
                                   const Cells& cells) const override {
    return std::make_unique<TableSampler>(first_electrode_sample(problem.beats[beat], cells),
                                          table_of_sums(problem));
  }

  Values from_totals(const Problem& problem, const Values& totals) const override {
    Values values(table(problem, {}).value().size());
    for_each_link(problem, [&](std::size_t lead, std::size_t electrode, double factor) {
      values[lead] += factor * totals[electrode];
    });
    return values;
  }
  Values to_totals(const Problem& problem, const Values& pull) const override {
    Values totals(table_of_sums(problem).size());
    for_each_link(problem, [&](std::size_t lead, std::size_t electrode, double factor) {
      totals[electrode] += factor * pull[lead];
    });
    return totals;
  }

  std::unique_ptr<Loss> loss(const Problem& problem, int beat, const Cells& cells,
                             const Fields& inputs) const override {
    return std::make_unique<WaveformLoss>(*this, problem, beat, cells, inputs);
  }
};

}  // namespace

const Observable& signals_observable() {
  static const LeadSignals kind;
  return kind;
}

Values rests_of_shares(const Problem& problem, const Beat& beat, const Cells& cells,
                       std::span<const Sample> samples) {
  const TableSampler sampler(first_electrode_sample(beat, cells), table_of_sums(problem));
  Values rests(sampler.size());
  for (const Sample& sample : samples) {
    if (sampler.owns(sample)) rests[sampler.place_of(sample)] = sample.after;
  }
  return rests;
}

std::vector<PointElectrode> point_electrodes(const Problem& problem) {
  const Signals& signals = problem.signals.value();
  const Grid& grid = problem.grid;
  const Index axes = kernel_axes(grid);
  const Point far_end = grid.position(grid.shape - Index{1, 1, 1});
  const double radius_squared = signals.electrode_radius * signals.electrode_radius;
  std::vector<PointElectrode> electrodes;
  for (const Point& at : signals.positions) {
    double square = radius_squared;
    for (int axis = 0; axis < 3; ++axis) {
      const double way = std::max(at[axis] - grid.origin[axis], far_end[axis] - at[axis]);
      square += way * way;
    }
    electrodes.push_back(
        {at[axes[0]], at[axes[1]], at[axes[2]], radius_squared, 1 / std::sqrt(square)});
  }
  return electrodes;
}

// The kernel's K lacks an eighth of a cell's volume.
double millivolts_per_unit(const Problem& problem, int electrode) {
  const Signals& signals = problem.signals.value();
  const auto number = [&](const char* name) {
    return std::ranges::find(problem.parameters, name, &Parameter::name)->uniform.value();
  };
  const Point& h = problem.grid.spacing;
  const double scale =
      signals.voltage_scale * number("chi") * number("cm") * h[0] * h[1] * h[2] / 8;
  const bool is_point = electrode < std::ssize(signals.positions);
  return is_point ? scale / (4 * std::numbers::pi * signals.sigma_bath) : scale;
}

}  // namespace adhex::model
