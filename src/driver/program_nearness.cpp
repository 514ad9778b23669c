// Where each of a fit's recordings sees, and which fields it tells apart there. See fit/trust.hpp.
#include <algorithm>

#include "driver/program.hpp"
#include "fit/coarse_grid.hpp"
#include "fit/set_aside.hpp"
#include "fit/signatures.hpp"

namespace adhex::driver {
namespace {

/// A point between cells has a share in each, and so in the region beside its own.
constexpr double least_points_in_region = 0.5;

const std::string density_name = "trust.density";
const std::string shares_name = "trust.shares";

/// Sets the `products` to 0. The op that adds to them still lacks its beat's times.
fit::AddSignatures begin_signatures(const model::Problem& problem,
                                    const std::vector<fit::Unknown>& unknowns,
                                    const sweep::Names& products, sweep::Ops& ops) {
  fit::AddSignatures op{.weights = density_name, .unknowns = unknowns, .products = products};
  for (const model::Parameter& parameter : problem.parameters) {
    if (parameter.uniform) op.uniform[parameter.name] = *parameter.uniform;
  }
  for (const std::string& name : products) ops.emplace_back(fit::Combine{name});
  return op;
}

/// Sums over each region's activated cells: their number, their times, and those times' squares.
sweep::Ops summing_of_times(int beat, int regions) {
  constexpr double after_any_run = 1e300;
  const std::string times = density_name + ".times";
  return {sweep::Copy{model::activation_name(beat), times}, fit::Map{fit::Map::known, times},
          fit::SumRegions{times, regions}, fit::Combine{times, {{after_any_run, times}}},
          // The least of a number and NaN is the number, which is 0 here.
          fit::Pair{times, fit::Pair::least, times, model::activation_name(beat)},
          fit::SumRegions{times, regions}, fit::SumRegions{times, regions, times},
          fit::Drop{{times}}};
}

/// Of each region's times, from those sums.
Values variances_of(const Values& sums) {
  const std::size_t part = sums.size() / 3;
  Values variances;
  for (std::size_t i = 0; i < part; i += 2) {
    const double cells = std::max(sums[i], 1.0);
    const double mean = sums[part + i] / cells;
    variances.push_back(std::max(sums[2 * part + i] / cells - mean * mean, 0.0));
  }
  return variances;
}

fit::SquareLeadSlopes slopes_of_electrode(const model::Signals& signals, int electrode) {
  fit::SquareLeadSlopes op{.into = shares_name, .radius = signals.electrode_radius};
  const int given = electrode - static_cast<int>(signals.positions.size());
  if (given < 0) op.position = signals.positions[electrode];
  if (given >= 0) op.field = model::lead_field_name(given);
  return op;
}

sweep::Op add_multiple(const std::string& to, double factor, const std::string& name) {
  return fit::Combine{to, {{1, to}, {factor, name}}};
}

/// The time that the spans of a fit::KeepWithin cover. The last may be open until `end`.
double length_of(const Values& spans, double end) {
  double length = 0;
  for (std::size_t i = 0; i < spans.size(); i += 2)
    length += (i + 1 < spans.size() ? spans[i + 1] : end) - spans[i];
  return length;
}

}  // namespace

/// For each electrode, the times in which a fitted lead of it has values, as in a fit::KeepWithin.
/// Each time belongs to the sample that is nearest.
Routine Program::find_recorded_spans(int beat, std::map<int, Values>& spans) {
  const model::Signals& signals = problem_.signals.value();
  const fit::ListKnown listing{model::observed_signals_name(beat),
                               static_cast<int>(signals.leads.size()),
                               signals.samples_before(problem_.steps)};
  Ops ops{listing};
  Values words;
  co_await add_up(std::move(ops), words);
  const model::Beat& given = problem_.beats[beat];
  const double offset = ending().beats[beat].outcome.signal_offset;
  std::map<int, std::vector<int>> leads_of;
  for (int lead = 0; lead < listing.rows; ++lead) {
    if (is_row_held_out(given, lead, listing.rows, given.signals.value())) continue;
    for (const model::Lead::Part& part : signals.leads[lead].parts)
      leads_of[part.electrode].push_back(lead);
  }
  for (const auto& [electrode, leads] : leads_of) {
    bool was_known = false;
    for (int sample = 0; sample < listing.columns; ++sample) {
      const bool is_known = std::ranges::any_of(
          leads, [&](int lead) { return listing.is_known(words, lead, sample); });
      if (std::exchange(was_known, is_known) != is_known)
        spans[electrode].push_back((sample - 0.5) * signals.stride * problem_.dt - offset);
    }
  }
}

/// An electrode hears each cell by the slope of its lead field there. It counts as one point if
/// most of that lies in one small patch or region, and for less the more it is spread, as in an
/// ECG, or the more of it is blanked. It hears nothing of a cell that the front passes then.
Routine Program::count_electrodes(int beat, std::string into, Ops& ops) {
  const model::Signals& signals = problem_.signals.value();
  for (int electrode = 0; electrode < signals.electrodes(); ++electrode) {
    ops.insert(ops.end(), {slopes_of_electrode(signals, electrode), fit::SumRegions{shares_name},
                           fit::SumRegions{shares_name, 0, shares_name}});
  }
  Values sums;
  co_await add_up(std::exchange(ops, {}), sums);
  std::map<int, Values> recorded;
  co_await find_recorded_spans(beat, recorded);
  const int regions = assignment_.job.fit.regions;
  const fit::Trust rating = trust();
  const double region = regions > 0 ? sums[1] / regions : 0;
  std::map<int, double> cells_heard;
  const double end = problem_.steps * problem_.dt;
  double longest = 0;
  for (const auto& [electrode, spans] : recorded) {
    longest = std::max(longest, length_of(spans, end));
    const double sum = sums[4 * electrode];
    const double squares = sums[4 * electrode + 2];
    if (squares > 0) cells_heard[electrode] = sum * sum / squares;
  }
  for (const auto& [electrode, cells] : cells_heard) {
    // Lead fields of one width span only a few shapes at each place, however many there are.
    constexpr double most_shapes = 9;
    double overlap = 0;
    for (const auto& other : cells_heard) overlap += std::min(cells, other.second) / sums[1];
    // One that hears all cells alike places nothing, however small the tissue is.
    const double in_patch = std::min(rating.cells_heard() / cells, 1.0) * (1 - cells / sums[1]);
    const double points = length_of(recorded[electrode], end) / longest *
                          std::clamp(std::max(in_patch, region / cells), 0.0, 1.0) *
                          std::min(most_shapes / overlap, 1.0);
    const double sum = sums[4 * electrode];
    ops.insert(ops.end(),
               {slopes_of_electrode(signals, electrode),
                fit::KeepWithin{shares_name, model::activation_name(beat), recorded[electrode]},
                add_multiple(into, points / sum, shares_name)});
  }
  ops.emplace_back(fit::Drop{{shares_name}});
  fit::AnyOps spreading;
  if (regions == 0) rating.add_hearing(into, spreading);
  add_all(spreading, ops);
}

sweep::Weigh Program::weighing(const Recording& of, const std::string& into) const {
  const double offset = ending().beats[of.beat].outcome.offset - problem_.beats[of.beat].clock;
  return {{of.beat, offset, of.weight, fit::points_of_kind(state_.set_aside[of.beat], of.kind)},
          into,
          of.kind};
}

/// Adds a multiple of its fitted points in each cell to the density.
Routine Program::add_density(Recording of, double worth, bool coarse, Ops& ops) {
  const std::string own = density_name + ".own";
  ops.emplace_back(fit::Combine{own});
  if (of.kind == model::Output::traces) {
    ops.emplace_back(sweep::CountReceivers{of.beat, own});
  } else if (of.kind == model::Output::signals) {
    co_await count_electrodes(of.beat, own, ops);
  } else {
    const sweep::Anchor on_coarse{of.beat, 0, 1 / (fit::coarse_response * fit::coarse_response)};
    ops.emplace_back(coarse ? sweep::Weigh{on_coarse, own} : weighing(of, own));
    worth *= of.points;
  }
  ops.insert(ops.end(), {add_multiple(density_name, worth, own), fit::Drop{{own}}});
}

/// A beat counts in a cell by its points nearby, over the square of their noise.
Routine Program::add_signatures(fit::AddSignatures op, Ops& ops) {
  const std::vector<Recording> recorded = all_recordings();
  for (int beat = 0; beat < std::ssize(problem_.beats); ++beat) {
    op.times = model::activation_name(beat);
    op.has_traces = problem_.beats[beat].of_traces() == model::Observation::traces;
    double total = 0;
    ops.emplace_back(fit::Combine{density_name});
    for (const Recording& of : recorded) {
      if (of.beat != beat) continue;
      const double worth = 1 / (of.noise * of.noise);
      co_await add_density(of, worth, probes().coarse, ops);
      total += worth * of.points;
    }
    fit::AnyOps adding;
    trust().add_beat(op, total / static_cast<double>(probed().grid.box().size()), adding);
    add_all(adding, ops);
  }
  if (assignment_.job.fit.regions == 0) co_return;
  for (const std::string& name : op.products) co_await sum_over_regions(name, ops);
}

std::vector<fit::Unknown> Program::rivals() const {
  std::vector<fit::Unknown> conducting;
  std::ranges::copy_if(assignment_.job.fit.unknowns, std::back_inserter(conducting),
                       fit::only_conducts);
  if (!is_heart() || !probes_products() || conducting.size() < 2) conducting.clear();
  return conducting;
}

Routine Program::finish_products(Ops& ops) {
  const fit::Settings& settings = assignment_.job.fit;
  sweep::Names products = fit::Trust::product_names(settings, probes().count);
  std::vector<fit::Unknown> signed_ones = settings.unknowns;
  if (probes_products()) {
    fit::AnyOps smoothing;
    if (settings.regions == 0) trust().add_smooth_products(probes().count, smoothing);
    add_all(smoothing, ops);
    for (const std::string& name : products) {
      if (settings.regions > 0) co_await sum_over_regions(name, ops);
    }
    signed_ones = rivals();
    products = fit::Trust::own_product_names(signed_ones);
  }
  if (products.empty()) co_return;
  const fit::AddSignatures op = begin_signatures(probed(), signed_ones, products, ops);
  co_await add_signatures(op, ops);
}

/// Waves show all tissue that they cross, and a lone region leaves no doubt where a change lies.
Routine Program::add_nearness(fit::Phase phase, Ops& ops) {
  const std::vector<fit::Unknown> shown = trust().unknowns_of(phase);
  if (shown.empty()) co_return;
  const int regions = assignment_.job.fit.regions;
  const bool is_all_near = !is_heart() || (regions == 1 && !has_too_few_points());
  ops.emplace_back(fit::Combine{density_name, {}, is_all_near ? 1.0 : 0.0});
  if (!is_all_near && !has_too_few_points()) {
    for (const Recording& of : all_recordings()) {
      if (of.shows(phase)) co_await add_density(of, 1, probes().coarse, ops);
    }
    co_await turn_density_to_nearness(ops);
  }
  for (const fit::Unknown& unknown : shown)
    ops.emplace_back(fit::Combine{fit::Trust::near_name(unknown), {{1, density_name}}});
  ops.emplace_back(fit::Drop{{density_name}});
}

Routine Program::turn_density_to_nearness(Ops& ops) {
  const int regions = assignment_.job.fit.regions;
  if (regions == 0) {
    fit::AnyOps spreading;
    trust().add_nearness(density_name, spreading);
    add_all(spreading, ops);
    co_return;
  }
  ops.emplace_back(fit::SumRegions{density_name, regions});
  Values sums;
  co_await add_up(std::exchange(ops, {}), sums);
  fit::FillRegions fill{density_name};
  for (std::size_t i = 0; i < sums.size(); i += 2)
    fill.values.push_back(sums[i] >= least_points_in_region ? 1 : 0);
  ops.emplace_back(std::move(fill));
}

/// A fibre in a wall has two angles, and a front shows only that between itself and the fibre.
Routine Program::require_crossing_fronts(Ops& ops) {
  if (!is_heart() || std::ranges::min(problem_.grid.shape) == 1) co_return;
  for (const fit::Unknown& unknown : assignment_.job.fit.unknowns) {
    if (!unknown.is_fibre()) continue;
    fit::AddSignatures op =
        begin_signatures(probed(), {unknown}, fit::Trust::own_product_names({unknown}), ops);
    op.of_directions = true;
    co_await add_signatures(op, ops);
    fit::AnyOps lowering;
    fit::Trust::add_crossing(unknown, lowering);
    add_all(lowering, ops);
  }
}

/// A probe rates a region with all others held. But no regulariser holds them, and they could
/// explain all that is recorded beyond it. Only its own points show what happens within it.
Routine Program::limit_trust_of_regions(fit::Phase phase, Ops& ops) {
  const int regions = assignment_.job.fit.regions;
  const std::vector<fit::Unknown> shown = trust().unknowns_of(phase);
  if (!is_heart() || regions < 2 || shown.empty()) co_return;
  const std::string effect = density_name + ".effect";
  fit::AddSignatures op =
      begin_signatures(problem_, shown, fit::Trust::own_product_names(shown), ops);
  for (const Recording& of : all_recordings()) {
    if (!of.shows(phase)) continue;
    std::ranges::move(summing_of_times(of.beat, regions), std::back_inserter(ops));
    Values sums;
    co_await add_up(std::exchange(ops, {}), sums);
    Values effects = variances_of(sums);
    for (double& value : effects) value = fit::squared_effect(phase, value);
    ops.insert(ops.end(), {fit::FillRegions{effect, effects}, fit::Combine{density_name}});
    co_await add_density(of, 1 / (of.noise * of.noise), false, ops);
    op.times = model::activation_name(of.beat);
    op.has_traces = of.is_waveform();
    ops.insert(ops.end(), {fit::Pair{density_name, fit::Pair::product, density_name, effect}, op,
                           fit::Drop{{density_name, effect}}});
  }
  for (const std::string& name : op.products) co_await sum_over_regions(name, ops);
  fit::AnyOps limiting;
  trust().add_limit(shown, limiting);
  add_all(limiting, ops);
}

}  // namespace adhex::driver
