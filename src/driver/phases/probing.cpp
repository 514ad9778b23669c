// Runs the probes of a fit's trust, each as one step. An exact probe is an evaluation like any
// other, and so has saves within it too.
#include <algorithm>
#include <cmath>

#include "driver/measures.hpp"
#include "driver/phases/probes.hpp"
#include "fit/coarse_grid.hpp"
#include "fit/registers.hpp"
#include "fit/signatures.hpp"
#include "fit/smoother.hpp"

namespace adhex::driver {
namespace {

/// No trace is taken to be more exact than this share of its size.
constexpr double least_trace_noise = 0.02;

class Probing : public TrustPhase {
 public:
  Probing(Fit& fit, saves::Probing& saved) : TrustPhase(fit), saved_(saved) {}

  Routine run() override {
    Routine probe = probes_.coarse ? probe_coarsely() : probe_exactly();
    co_await probe;
    ++fit_.saved.steps_of_trust;
    if (++saved_.probes == probes_.count) fit_.become(saves::Rating{});
  }
  sweep::Names kept_registers() const override { return kept_after(saved_.probes); }
  Part part() const override { return Part::probes; }
  double fraction(double run) const override {
    return (saved_.probes + fit_.if_evaluating(run)) / probes_.count;
  }
  bool reverses() const override { return !probes_.coarse; }
  Routine make_coarse_blocks() override;

 private:
  /// Makes the coarse grid from the fitted fields and sources, whatever this epoch has run before.
  Routine coarsen_fitted();
  sweep::Rerecord probing(int beat, double total_weight) const;
  Routine add_probe(Ops& ops);
  Routine probe_exactly();
  Routine probe_coarsely();

  saves::Probing& saved_;
  bool has_anchored_ = false;  ///< Whether this epoch has made the coarse recordings.
};

/// `total_weight` is that of the beat's times.
sweep::Rerecord Probing::probing(int beat, double total_weight) const {
  const BeatOutcome& outcome = fitted_.ending.beats[beat].outcome;
  const model::Beat& given = fit_.problem.beats[beat];
  sweep::Rerecord op = fitted_.rerecording(beat, fmt::format("probe.{}", saved_.probes));
  model::ByOutput<double>& sizes = op.sizes.emplace();
  for (const Recording& of : fitted_.recordings()) {
    if (of.beat != beat) continue;
    const model::Observable& output = model::observable(of.kind);
    double squares = of.points * (of.kind == model::Output::times ? total_weight : of.weight);
    double noise = of.noise;
    if (of.is_waveform()) {
      const auto rms = of.kind == model::Output::traces ? outcome.trace_rms : outcome.signal_rms;
      // Smoothing multiplies a slow signal by its width, so the squares are of larger values.
      const double width =
          output.term(given).smoothing.value_or(0) /
          (fit_.problem.dt * output.table(fit_.problem, given).value().thinned().stride);
      squares *= fit::values_in_trace;
      noise = std::max(rms.value_or(0), least_trace_noise) * std::max(width, 1.0);
    }
    sizes[of.kind] =
        fit::probe_size(fit_.problem) * std::sqrt(squares) / (noise * output.term(given).weight);
  }
  return op;
}

/// After a probe's gradient, on the grid that `ops` end on.
Routine Probing::add_probe(Ops& ops) {
  const fit::Settings& settings = fit_.settings;
  for (const fit::Unknown& unknown : settings.unknowns) {
    for (int part = 0; part < std::ssize(unknown.components()); ++part) {
      add_all({fit::Trust::slopes(unknown, part)}, ops);
      if (settings.regions > 0) co_await fitted_.sum_over_regions(fit::solution_name, ops);
      fit::AnyOps squaring;
      trust().add_slopes(unknown, part, saved_.probes, squaring);
      add_all(squaring, ops);
    }
  }
  fit::AnyOps multiplying;
  if (probes_products()) trust().add_products(saved_.probes, multiplying);
  add_all(multiplying, ops);
}

Routine Probing::probe_exactly() {
  fitted_.bring_back();
  StandIns made_up = stand_ins();
  for (int beat = 0; beat < std::ssize(fit_.problem.beats); ++beat) {
    made_up.recordings.push_back(probing(beat, fitted_.ending.beats[beat].weight));
    fit_.ops.emplace_back(made_up.recordings.back());
  }
  co_await fit_.substitute(std::move(made_up));
  co_await fit_.runner.evaluate(fit_.trial(true));
  co_await add_probe(fit_.ops);
  co_await fit_.settle(Ops());
}

Routine Probing::coarsen_fitted() {
  const int evaluations = fit_.runner.state.evaluations;
  Ops& ops = fit_.ops;
  fitted_.bring_back();
  ops.insert(ops.end(), {sweep::Prepare{evaluations - 1}, sweep::Settle{false}});
  co_await fit_.runner.run(std::exchange(ops, {}));
  co_await fit_.coarse.make();
  for (const std::string& name : differentiated(fit_.problem))
    ops.emplace_back(sweep::Restrict{name});
  ops.emplace_back(sweep::OnGrid{true});
  fitted_.add_sources(ops);
  fit_.coarse.add_prepare(ops);
  ops.emplace_back(sweep::OnGrid{false});
}

/// The receipt has the first probe's making of them.
Routine Probing::make_coarse_blocks() {
  fit_.coarse.announce();
  co_await coarsen_fitted();
  fit_.ops.emplace_back(sweep::Settle{false});
}

/// Each epoch anchors the recordings, but the receipt has only the first probe's anchoring.
Routine Probing::probe_coarsely() {
  CoarseBlocks& coarse = fit_.coarse;
  Ops& ops = fit_.ops;
  coarse.announce();
  if (saved_.probes == 0) co_await coarsen_fitted();
  const bool anchors = !std::exchange(has_anchored_, true);
  ops.emplace_back(sweep::OnGrid{true});
  for (int beat = 0; beat < std::ssize(fit_.problem.beats); ++beat) {
    std::optional<sweep::Anchor> anchor;
    if (anchors)
      anchor = coarse.anchor(beat, fitted_.ending.beats[beat], fitted_.ending.set_aside[beat]);
    coarse.add_forward(beat, -1, anchor, ops);
    sweep::Rerecord recording = probing(beat, 1);
    recording.alignment.offset = 0;
    recording.into.times = model::observed_name(beat);
    ops.insert(ops.end(), {recording, sweep::Measure{}});
    sweep::Totals measured;
    co_await fit_.runner.run(std::move(ops), measured);
    ops = coarse.reverse(beat, measured);
  }
  co_await add_probe(ops);
  ops.insert(ops.end(), {sweep::OnGrid{false}, sweep::Settle{saved_.probes == 0}});
  co_await fit_.settle(Ops());
}

}  // namespace

bool TrustPhase::probes_products() const {
  const auto has_signatures = [](const Recording& of) {
    return of.kind == model::Output::times || of.kind == model::Output::traces;
  };
  return !fitted_.is_heart() || !(std::ranges::all_of(fitted_.recordings(), has_signatures) ||
                                  std::ranges::all_of(fit_.settings.unknowns, fit::only_conducts));
}

sweep::Names TrustPhase::kept_after(int probes) const {
  sweep::Names names;
  if (probes > 0) names = fitted_.trust().all_squares_names(probes);
  if (probes > 0 && probes_products())
    std::ranges::move(fit::Trust::product_names(fit_.settings, probes), std::back_inserter(names));
  for (std::string& name : names) name.insert(0, probes_.coarse ? fit::coarse_prefix : "");
  if (fitted_.ending.has_rival) names.emplace_back(agreed_name);
  return names;
}

PhasePointer make_phase(Fit& fit, saves::Probing& saved) {
  return std::make_unique<Probing>(fit, saved);
}

}  // namespace adhex::driver
