#include "formats/report/report.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "formats/report/html.hpp"
#include "formats/report/pictures.hpp"

namespace adhex::formats {
namespace {

std::string number(double value) { return fmt::format("{:.6g}", value); }

std::string number(const std::optional<double>& value) { return value ? number(*value) : ""; }

bool is_timed(const Result& result) { return result.job.problem.beats.front().timed(); }

std::string summary(const Result& result) {
  const model::Problem& problem = result.job.problem;
  const Outcome& outcome = result.outcome;
  TextRows rows{{"job", result.id}, {"loss", fmt::to_string(outcome.loss)}};
  if (result.job.kind == JobKind::fit) rows.push_back({"misfit", fmt::to_string(outcome.misfit)});
  rows.push_back(
      {"model", fmt::format("{}, {} steps of {} ms", problem.model, problem.steps, problem.dt)});
  rows.push_back(
      {"grid", fmt::format("{} cells of {} mm, in {} blocks", fmt::join(problem.grid.shape, " × "),
                           fmt::join(problem.grid.spacing, " × "),
                           fmt::join(problem.block_counts, " × "))});
  return table({}, rows);
}

std::string verdict(const Result& result) {
  const std::string& text = result.outcome.verdict;
  return text.empty() ? "" : table({}, {{"verdict", text}});
}

/// It needs no script. The style has it act on all that follows it.
std::string trust_switch(const Canvases& canvases) {
  if (!canvases.contains("trust")) return {};
  return R"(<input type="checkbox" id="untrusted"> <label for="untrusted">Also colour the fields )"
         "where they are not trusted. There they may be no more than the first guess.</label>";
}

/// What a reader must know before trusting the pictures.
std::string cautions(const Result& result) {
  TextRows rows;
  const std::string error = describe(result.job.provenance.appraisal.speed_error);
  const char* where = result.job.kind == JobKind::fit ? ", at the first guess" : "";
  if (!error.empty()) rows.push_back({"a front", error + where});
  for (const std::string& note : result.notes) rows.push_back({"note", note});
  return table({}, rows);
}

bool has_recorded_times(const model::Beat& beat) {
  return beat.of_times() != model::Observation::none &&
         beat.of_times() != model::Observation::cotangent;
}

std::string beats_tables(const Result& result) {
  TextRows times;
  TextRows traces;
  TextRows signals;
  TextRows repolarisation;
  for (const BeatOutcome& beat : result.outcome.beats) {
    const std::string name = std::to_string(times.size());
    const bool has_times = has_recorded_times(result.job.problem.beats[times.size()]);
    times.push_back({name, number(has_times ? std::optional(beat.rms) : std::nullopt),
                     number(beat.held_out_rms), number(beat.offset),
                     std::to_string(beat.unactivated)});
    if (const auto& late = beat.repolarisation; late && late->rms)
      repolarisation.push_back({name, number(late->rms), number(late->held_out_rms)});
    if (beat.signal_rms) {
      signals.push_back({name, number(beat.signal_rms), number(beat.held_out_signal_rms),
                         number(beat.signal_gain), number(beat.signal_offset)});
    }
    if (!is_timed(result)) {
      traces.push_back({name, number(beat.rms), number(beat.held_out_rms)});
    } else if (beat.trace_rms) {
      traces.push_back({name, number(beat.trace_rms), number(beat.held_out_trace_rms)});
    }
  }
  std::string html;
  if (is_timed(result)) {
    html = table(
        {"beat", "RMS residual, ms", "held out, ms", "offset, ms", "cells never activated"}, times);
  }
  if (!repolarisation.empty())
    html += table({"beat", "repolarisation's RMS residual, ms", "held out, ms"}, repolarisation);
  if (!signals.empty())
    html += table({"beat", "signals' relative RMS residual", "held out", "gain", "offset (ms)"},
                  signals);
  if (traces.empty()) return html;
  return html + table({"beat", "traces' relative RMS residual", "held out"}, traces);
}

std::string predicted_table(const Result& result) {
  TextRows rows;
  const auto percent = [](double share) { return fmt::format("{:.0f}%", 100 * share); };
  for (const auto& [beat, scores] : result.predicted) {
    const auto add = [&, beat = beat, physics = scores.physics](const char* which,
                                                                const kriging::Errors& errors) {
      rows.push_back({std::to_string(beat), fmt::format("{} {}", errors.points, which),
                      fmt::format("{:.3g}", errors.map),
                      fmt::format("{:.3g}", errors.interpolation), percent(errors.covered),
                      percent(physics)});
    };
    add("left out in turn", scores.cross_validated);
    if (scores.held_out) add("held out", *scores.held_out);
  }
  return table({"beat", "tested at points", "predicted map's RMS error, ms", "interpolation's, ms",
                "within its 90% intervals", "simulation's share in it"},
               rows);
}

/// Leaves out a curve that has no values.
std::string history_chart(const std::string& title, std::vector<Curve> curves) {
  std::erase_if(curves, [](const Curve& curve) { return curve.values.empty(); });
  return curves.empty() ? "" : chart(title, curves);
}

std::string history_charts(const Result& result) {
  const bool of_times = std::ranges::any_of(result.job.problem.beats, has_recorded_times);
  std::vector<Curve> losses{{"with the regulariser"}, {"misfit alone"}};
  std::vector<Curve> times{{"fitted"}, {"held out"}};
  std::vector<Curve> traces = times;
  std::vector<Curve> signals = times;
  std::vector<Curve> repolarisation = times;
  const auto add = [](std::vector<Curve>& curves, double first, std::optional<double> second) {
    curves[0].values.push_back(first);
    if (second) curves[1].values.push_back(*second);
  };
  for (const fit::Iteration& iteration : result.outcome.history) {
    const fit::Evaluated& found = iteration.evaluated;
    add(losses, iteration.loss, found.misfit);
    if (found.signal_rms) add(signals, *found.signal_rms, found.held_out_signal_rms);
    if (const auto& late = found.repolarisation) add(repolarisation, late->rms, late->held_out_rms);
    if ((found.signal_rms || found.repolarisation) && !of_times && !found.trace_rms) continue;
    add(of_times ? times : traces, found.rms, found.held_out_rms);
    if (of_times && found.trace_rms) add(traces, *found.trace_rms, found.held_out_trace_rms);
  }
  return history_chart("Loss by iteration", losses) +
         history_chart("RMS residual by iteration, ms", times) +
         history_chart("Repolarisation's RMS residual by iteration, ms", repolarisation) +
         history_chart("Traces' relative RMS residual by iteration", traces) +
         history_chart("Signals' relative RMS residual by iteration", signals);
}

std::string receipt_table(const Outcome& outcome) {
  const sweep::Receipt& receipt = outcome.receipt;
  return table({}, {{"contributions", fmt::format("{} expected, {} sent, {} applied",
                                                  receipt.expected, receipt.sent, receipt.applied)},
                    {"ledger", receipt.balanced() ? "balanced" : "NOT balanced"},
                    {"digest", outcome.digest.sum.hex()},
                    {"saved", outcome.saved ? "on two machines" : "no: there was one machine"}});
}

std::string describe(const Position& position) {
  return fmt::format("evaluation {}, {} step {}", position.evaluation, name_of(position.phase),
                     position.step);
}

std::string recoveries_table(const std::vector<Recovery>& recoveries) {
  TextRows rows;
  for (const Recovery& recovery : recoveries) {
    rows.push_back({recovery.cause, describe(recovery.position), describe(recovery.saved),
                    number(recovery.seconds), std::to_string(recovery.redone_cell_steps)});
  }
  if (rows.empty()) return "<p>None.</p>";
  return table({"cause", "at", "went on from", "seconds", "cell-steps redone"}, rows);
}

std::string effort_table(const Outcome& outcome) {
  const Effort& effort = outcome.effort;
  const std::array<std::pair<const char*, double>, 6> parts{
      {{"computing", effort.computing},
       {"recomputing", effort.recomputing},
       {"packing ghosts", effort.packing},
       {"saving", effort.saving},
       {"parameters, loss, optimiser", effort.other},
       {"waiting", effort.waiting}}};
  double total = 0;
  for (const auto& part : parts) total += part.second;
  TextRows rows;
  for (const auto& [name, seconds] : parts) {
    if (total == 0) break;
    rows.push_back(
        {name, fmt::format("{:.3f}", seconds), fmt::format("{:.1f}%", 100 * seconds / total)});
  }
  return fmt::format("<p>Seconds: {:.3f}. Nodes: {}. Threads: {}.</p>", outcome.seconds,
                     outcome.nodes, outcome.threads) +
         table({"", "thread-seconds", "share"}, rows);
}

}  // namespace

std::string report_html(const Result& result, const Samples& samples, const Canvases& canvases,
                        int threads) {
  const Outcome& outcome = result.outcome;
  const Pictures pictures = pictures_of(result, samples, canvases, threads);
  std::string html = verdict(result) + pictures.signals + pictures.sources + cautions(result) +
                     pictures.findings + beats_tables(result) + predicted_table(result) +
                     trust_switch(canvases) + section("In three dimensions", pictures.view) +
                     pictures.planes + section("Iterations", history_charts(result)) +
                     section("The job", summary(result));
  if (!result.preview) {
    html += section("Receipt", receipt_table(outcome)) +
            section("Recoveries", recoveries_table(outcome.recoveries)) +
            section("Where the time went", effort_table(outcome));
  }
  const std::string& label = result.job.label;
  return page((result.preview ? "Preview: " : "") + (label.empty() ? "adhex result" : label), html,
              pictures.script);
}

}  // namespace adhex::formats
