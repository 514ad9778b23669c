// Turns the sums of a fit's probes into its trust. That also depends on where each recording sees,
// and on which fields it tells apart there. See fit/trust.hpp.
#include <algorithm>

#include "driver/phases/probes.hpp"
#include "driver/phases/signals.hpp"
#include "fit/coarse_grid.hpp"
#include "fit/moved_sites.hpp"
#include "fit/signatures.hpp"

namespace adhex::driver {
namespace {

/// A point between cells has a share in each, and so in the region beside its own.
constexpr double least_points_in_region = 0.5;

const std::string density_name = "trust.density";
const std::string kept_name = "trust.kept";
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

/// A speed shows between two deflections, and not if either falls between the recorded values. A
/// low-pass widens them to half its period.
double share_of_speeds_caught(double interval, const model::Filter& filter) {
  constexpr double unfiltered = 2;  // ms
  constexpr double second = 1000;   // ms
  const double width = std::max(unfiltered, filter.low_pass > 0 ? second / 2 / filter.low_pass : 0);
  const double caught = std::min(width / interval, 1.0);
  return caught * caught;
}

bool has_traces(const model::Beat& beat) { return beat.of_traces() != model::Observation::none; }

class Rating : public TrustPhase {
 public:
  using TrustPhase::TrustPhase;

  Routine run() override;
  sweep::Names kept_registers() const override { return kept_after(probes_.count); }
  Part part() const override { return Part::rating; }
  /// On the coarse grid it is brief, and reads what the last probe has left there.
  Saving saving() const override { return probes_.coarse ? Saving::never : Saving::if_idle; }

 private:
  Routine count_electrodes(int beat, std::string into, Ops& ops);
  Routine add_density(Recording of, double worth, bool coarse, Ops& ops);
  Routine add_placing_density(Recording of, fit::Phase phase, Ops& ops);
  Routine add_signatures(fit::AddSignatures op, Ops& ops);
  /// The fields that only conduct, if the probes would wrongly tell them apart by one front.
  std::vector<fit::Unknown> rivals() const;
  /// Writes the products of each two unknowns' slopes, as a fit::Marginalise needs them.
  Routine finish_products(Ops& ops);
  Routine add_nearness(fit::Phase phase, Ops& ops);
  Routine turn_density_to_nearness(Ops& ops);
  Routine require_crossing_fronts(Ops& ops);
  Routine limit_trust_of_regions(fit::Phase phase, Ops& ops);
  void add_trust_only_if_activated(Ops& ops) const;
  void doubt_fenced_sites(Ops& ops) const;
  /// Adds to the verdict, and returns whether anything may have trust.
  bool judge_sites_and_points() const;
};

Routine Rating::run() {
  Ops& ops = fit_.ops;
  fitted_.bring_back();
  if (probes_.coarse) ops.emplace_back(sweep::OnGrid{true});
  for (const fit::Phase phase : fit::all_phases) co_await add_nearness(phase, ops);
  co_await require_crossing_fronts(ops);
  co_await finish_products(ops);
  fit::AnyOps rating;
  trust().add_rating(probes_.count, rivals(), rating);
  add_all(rating, ops);
  if (probes_.coarse) {
    ops.emplace_back(sweep::OnGrid{false});
    for (const std::string& name : fit::trust_names(fit_.settings))
      ops.insert(ops.end(), {sweep::Prolong{name}, fit::Map{fit::Map::share, name}});
  }
  for (const fit::Phase phase : fit::all_phases) co_await limit_trust_of_regions(phase, ops);
  add_trust_only_if_activated(ops);
  if (fitted_.ending.has_rival) fitted_.add_trust_only_in(agreed_name, ops);
  if (const std::optional<std::string>& disputed = fitted_.ending.disputed) {
    ops.emplace_back(fit::Combine{kept_name, {{-1, *disputed}}, 1});
    fitted_.add_trust_only_in(kept_name, ops);
  }
  doubt_fenced_sites(ops);
  if (!judge_sites_and_points()) {
    ops.emplace_back(fit::Combine{kept_name});
    fitted_.add_trust_only_in(kept_name, ops);
  }
  co_await fit_.settle(Ops());
  begin_checks(fit_);
}

void Rating::doubt_fenced_sites(Ops& ops) const {
  const fit::Settings started = fit_.started_settings(fitted_.start());
  for (const fit::FencedSite& site :
       fit::fenced_sites(fit_.problem, started.sources, fitted_.sources())) {
    fitted_.ending.verdict.remark(Concern::moved_site, site.remark);
    // The nearness is 1 only within the radius.
    ops.insert(ops.end(), {sweep::MarkSite{site.beat, site.surroundings, kept_name},
                           fit::Combine{kept_name, {{-1, kept_name}}, 1},
                           fit::Map{fit::Map::positive, kept_name}});
    fitted_.add_trust_only_in(kept_name, ops);
  }
}

bool Rating::judge_sites_and_points() const {
  saves::Ending& ending = fitted_.ending;
  const Values sources = ending.history.empty() ? Values() : ending.history.back().sources;
  const std::string moved = fit::moved_sites(fit_.problem, sources);
  const std::string backwards = doubt_of_direction(fit_.problem, ending);
  ending.verdict.fail(Concern::moved_site, moved);
  ending.verdict.fail(Concern::direction, backwards);
  for (std::string& remark : fit::dropped_sites(fit_.problem, sources))
    ending.verdict.remark(Concern::dropped_site, std::move(remark));
  if (fitted_.has_too_few_points()) {
    ending.verdict.fail(
        Concern::few_points,
        fmt::format("There are too few points: {:.0f}, for {:.0f} values of regions, clocks and "
                    "sites. Record more, join regions, or give offsets and pin the sites.",
                    fitted_.freedom().placed, fitted_.freedom().unknowns));
  }
  const bool has_open_sites =
      std::ranges::any_of(fit_.problem.beats, &model::Beat::has_sites_from_signals);
  if (has_open_sites) {
    ending.verdict.remark(
        Concern::moved_site,
        "Its sites were found in the signals. Other sites in other tissue explain those about as "
        "well, so no field has any trust.");
  }
  return moved.empty() && backwards.empty() && !ending.has_weak_site && !has_open_sites;
}

/// An electrode hears each cell by the slope of its lead field there. It counts as one point if
/// most of that lies in one small patch or region, and for less the more it is spread, as in an
/// ECG, or the more of it is blanked. The electrodes of a lead share its one point. It hears
/// nothing of a cell that the front passes then.
Routine Rating::count_electrodes(int beat, std::string into, Ops& ops) {
  const model::Signals& signals = fit_.problem.signals.value();
  for (int electrode = 0; electrode < signals.electrodes(); ++electrode) {
    ops.insert(ops.end(), {slopes_of_electrode(signals, electrode), fit::SumRegions{shares_name},
                           fit::SumRegions{shares_name, 0, shares_name}});
  }
  Values sums;
  co_await fit_.add_up(std::exchange(ops, {}), sums);
  std::map<int, Values> recorded;
  std::map<int, double> shares_of_leads;
  co_await fitted_.find_recorded_spans(beat, recorded, &shares_of_leads);
  const int regions = fit_.settings.regions;
  const fit::Trust rating = trust();
  const double region = regions > 0 ? sums[1] / regions : 0;
  std::map<int, double> cells_heard;
  const double end = fit_.problem.steps * fit_.problem.dt;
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
                          std::min(shares_of_leads[electrode], 1.0) *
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

/// Adds a multiple of its fitted points in each cell to the density.
Routine Rating::add_density(Recording of, double worth, bool coarse, Ops& ops) {
  const std::string own = density_name + ".own";
  ops.emplace_back(fit::Combine{own});
  if (of.kind == model::Output::traces) {
    ops.emplace_back(sweep::CountReceivers{of.beat, own});
  } else if (of.kind == model::Output::signals) {
    co_await count_electrodes(of.beat, own, ops);
  } else {
    const sweep::Anchor on_coarse{of.beat, 0, 1 / (fit::coarse_response * fit::coarse_response)};
    ops.emplace_back(coarse ? sweep::Weigh{on_coarse, own} : fitted_.weighing(of, own));
    worth *= of.points;
  }
  ops.insert(ops.end(), {add_multiple(density_name, worth, own), fit::Drop{{own}}});
}

/// Adds only those of its points that tell where a change lies.
Routine Rating::add_placing_density(Recording of, fit::Phase phase, Ops& ops) {
  if (of.kind != model::Output::signals) {
    co_await add_density(of, 1, probes_.coarse, ops);
    co_return;
  }
  const std::string own = density_name + ".own";
  ops.emplace_back(fit::Combine{own});
  co_await count_electrodes(of.beat, own, ops);
  if (phase == fit::Phase::front && fit_.settings.regions == 0) {
    const double interval = fit_.problem.signals.value().recorded_stride() * fit_.problem.dt;
    const model::Filter& filter = fitted_.ending.beats[of.beat].outcome.signal_filter;
    ops.emplace_back(fit::Combine{own, {{share_of_speeds_caught(interval, filter), own}}});
  }
  fit::AnyOps lowering;
  trust().drop_faint_hearing(own, lowering);
  add_all(lowering, ops);
  ops.insert(ops.end(), {add_multiple(density_name, 1, own), fit::Drop{{own}}});
}

/// A beat counts in a cell by its points nearby, over the square of their noise.
Routine Rating::add_signatures(fit::AddSignatures op, Ops& ops) {
  const std::vector<Recording> recorded = fitted_.recordings();
  for (int beat = 0; beat < std::ssize(fit_.problem.beats); ++beat) {
    op.times = model::activation_name(beat);
    op.has_traces = fit_.problem.beats[beat].of_traces() == model::Observation::traces;
    double total = 0;
    ops.emplace_back(fit::Combine{density_name});
    for (const Recording& of : recorded) {
      if (of.beat != beat) continue;
      const double worth = 1 / (of.noise * of.noise);
      co_await add_density(of, worth, probes_.coarse, ops);
      total += worth * of.points;
    }
    fit::AnyOps adding;
    trust().add_beat(op, total / static_cast<double>(probed().grid.box().size()), adding);
    add_all(adding, ops);
  }
  if (fit_.settings.regions == 0) co_return;
  for (const std::string& name : op.products) co_await fitted_.sum_over_regions(name, ops);
}

std::vector<fit::Unknown> Rating::rivals() const {
  std::vector<fit::Unknown> conducting;
  std::ranges::copy_if(fit_.settings.unknowns, std::back_inserter(conducting), fit::only_conducts);
  if (!fitted_.is_heart() || !probes_products() || conducting.size() < 2) conducting.clear();
  return conducting;
}

Routine Rating::finish_products(Ops& ops) {
  const fit::Settings& settings = fit_.settings;
  sweep::Names products = fit::Trust::product_names(settings, probes_.count);
  std::vector<fit::Unknown> signed_ones = settings.unknowns;
  if (probes_products()) {
    fit::AnyOps smoothing;
    if (settings.regions == 0) trust().add_smooth_products(probes_.count, smoothing);
    add_all(smoothing, ops);
    for (const std::string& name : products) {
      if (settings.regions > 0) co_await fitted_.sum_over_regions(name, ops);
    }
    signed_ones = rivals();
    products = fit::Trust::own_product_names(signed_ones);
  }
  if (products.empty()) co_return;
  const fit::AddSignatures op = begin_signatures(probed(), signed_ones, products, ops);
  co_await add_signatures(op, ops);
}

/// Waves show all tissue that they cross, and a lone region leaves no doubt where a change lies.
Routine Rating::add_nearness(fit::Phase phase, Ops& ops) {
  const std::vector<fit::Unknown> shown = trust().unknowns_of(phase);
  if (shown.empty()) co_return;
  const int regions = fit_.settings.regions;
  const bool is_all_near = !fitted_.is_heart() || (regions == 1 && !fitted_.has_too_few_points());
  ops.emplace_back(fit::Combine{density_name, {}, is_all_near ? 1.0 : 0.0});
  if (!is_all_near && !fitted_.has_too_few_points()) {
    for (const Recording& of : fitted_.recordings()) {
      if (of.shows(phase)) co_await add_placing_density(of, phase, ops);
    }
    co_await turn_density_to_nearness(ops);
  }
  for (const fit::Unknown& unknown : shown)
    ops.emplace_back(fit::Combine{fit::Trust::near_name(unknown), {{1, density_name}}});
  ops.emplace_back(fit::Drop{{density_name}});
}

Routine Rating::turn_density_to_nearness(Ops& ops) {
  const int regions = fit_.settings.regions;
  if (regions == 0) {
    fit::AnyOps spreading;
    trust().add_nearness(density_name, spreading);
    add_all(spreading, ops);
    co_return;
  }
  ops.emplace_back(fit::SumRegions{density_name, regions});
  Values sums;
  co_await fit_.add_up(std::exchange(ops, {}), sums);
  fit::FillRegions fill{density_name};
  for (std::size_t i = 0; i < sums.size(); i += 2)
    fill.values.push_back(sums[i] >= least_points_in_region ? 1 : 0);
  ops.emplace_back(std::move(fill));
}

/// A fibre in a wall has two angles, and a front shows only that between itself and the fibre.
Routine Rating::require_crossing_fronts(Ops& ops) {
  if (!fitted_.is_heart() || std::ranges::min(fit_.problem.grid.shape) == 1) co_return;
  for (const fit::Unknown& unknown : fit_.settings.unknowns) {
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
Routine Rating::limit_trust_of_regions(fit::Phase phase, Ops& ops) {
  const int regions = fit_.settings.regions;
  const std::vector<fit::Unknown> shown = trust().unknowns_of(phase);
  if (!fitted_.is_heart() || regions < 2 || shown.empty()) co_return;
  const std::string effect = density_name + ".effect";
  fit::AddSignatures op =
      begin_signatures(fit_.problem, shown, fit::Trust::own_product_names(shown), ops);
  for (const Recording& of : fitted_.recordings()) {
    if (!of.shows(phase)) continue;
    std::ranges::move(summing_of_times(of.beat, regions), std::back_inserter(ops));
    Values sums;
    co_await fit_.add_up(std::exchange(ops, {}), sums);
    Values effects = variances_of(sums);
    for (double& value : effects) value = fit::squared_effect(phase, value);
    ops.insert(ops.end(), {fit::FillRegions{effect, effects}, fit::Combine{density_name}});
    co_await add_density(of, 1 / (of.noise * of.noise), false, ops);
    op.times = model::activation_name(of.beat);
    op.has_traces = of.is_waveform();
    ops.insert(ops.end(), {fit::Pair{density_name, fit::Pair::product, density_name, effect}, op,
                           fit::Drop{{density_name, effect}}});
  }
  for (const std::string& name : op.products) co_await fitted_.sum_over_regions(name, ops);
  fit::AnyOps limiting;
  trust().add_limit(shown, limiting);
  add_all(limiting, ops);
}

/// Blurs and the coarse grid carry trust on into other tissue. But a region has one value, and a
/// trace shows tissue that stays below the threshold.
void Rating::add_trust_only_if_activated(Ops& ops) const {
  if (!fitted_.is_heart() || fit_.settings.regions > 0 ||
      std::ranges::any_of(fit_.problem.beats, has_traces)) {
    return;
  }
  const std::string once = kept_name + ".beat";
  ops.emplace_back(fit::Combine{kept_name});
  for (int beat = 0; beat < std::ssize(fit_.problem.beats); ++beat) {
    ops.insert(ops.end(),
               {sweep::Copy{model::activation_name(beat), once}, fit::Map{fit::Map::known, once},
                fit::Combine{kept_name, {{1, kept_name}, {1, once}}}});
  }
  ops.insert(ops.end(), {fit::Drop{{once}}, fit::Map{fit::Map::positive, kept_name}});
  fitted_.add_trust_only_in(kept_name, ops);
}

}  // namespace

PhasePointer make_phase(Fit& fit, saves::Rating& /*saved*/) {
  return std::make_unique<Rating>(fit);
}

}  // namespace adhex::driver
