#include "formats/report/report.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "formats/inputs/layout.hpp"
#include "formats/report/figure.hpp"
#include "formats/report/html.hpp"
#include "formats/report/traces.hpp"
#include "model/readout.hpp"

namespace adhex::formats {
namespace {

constexpr int most_beats_drawn = 8;

std::string number(double value) { return fmt::format("{:.6g}", value); }

bool is_traced(const Result& result) { return result.job.problem.beats.front().traced(); }

std::string summary(const Result& result) {
  const model::Problem& problem = result.job.problem;
  const Outcome& outcome = result.outcome;
  TextRows rows{{"job", result.id}, {"loss", fmt::to_string(outcome.loss)}};
  if (result.job.kind == JobKind::fit) rows.push_back({"misfit", fmt::to_string(outcome.misfit)});
  if (!outcome.verdict.empty()) rows.push_back({"stopped", outcome.verdict});
  rows.push_back(
      {"model", fmt::format("{}, {} steps of {} ms", problem.model, problem.steps, problem.dt)});
  rows.push_back(
      {"grid", fmt::format("{} cells of {} mm, in {} blocks", fmt::join(problem.grid.shape, " × "),
                           fmt::join(problem.grid.spacing, " × "),
                           fmt::join(problem.block_counts, " × "))});
  for (const std::string& note : result.notes) rows.push_back({"note", note});
  return table({}, rows);
}

std::string beats_table(const Result& result) {
  TextRows rows;
  for (const BeatOutcome& beat : result.outcome.beats) {
    rows.push_back({std::to_string(rows.size()), number(beat.rms),
                    beat.held_out_rms ? number(*beat.held_out_rms) : "", number(beat.offset),
                    std::to_string(beat.unactivated)});
  }
  if (is_traced(result)) {
    for (auto& row : rows) row.resize(3);
    return table({"beat", "relative RMS residual", "held out"}, rows);
  }
  return table({"beat", "RMS residual, ms", "held out, ms", "offset, ms", "cells never activated"},
               rows);
}

std::string history_charts(const std::vector<fit::Iteration>& history, bool traced) {
  if (history.empty()) return {};
  std::vector<Curve> losses{{"with the regulariser"}, {"misfit alone"}};
  std::vector<Curve> residuals{{"fitted"}, {"held out"}};
  for (const fit::Iteration& iteration : history) {
    losses[0].values.push_back(iteration.loss);
    losses[1].values.push_back(iteration.evaluated.misfit);
    residuals[0].values.push_back(iteration.evaluated.rms);
    if (const auto rms = iteration.evaluated.held_out_rms) residuals[1].values.push_back(*rms);
  }
  if (residuals[1].values.empty()) residuals.pop_back();
  return chart("Loss by iteration", losses) +
         chart(traced ? "Relative RMS residual by iteration" : "RMS residual by iteration, ms",
               residuals);
}

/// Recorded and simulated times on one scale and on the recording's clock, and their difference.
std::string comparison(const Slices& slices, const Picture& recorded, Picture simulated,
                       double offset, const std::string& where) {
  Picture residual = recorded;
  for (std::size_t plane = 0; plane < recorded.size(); ++plane) {
    for (std::size_t i = 0; i < recorded[plane].size(); ++i) {
      simulated[plane][i] += offset;
      residual[plane][i] = simulated[plane][i] - recorded[plane][i];
    }
  }
  const Scale times = Scale::spanning({&recorded, &simulated});
  const std::string shifted = offset == 0 ? "Simulated" : "Simulated + offset";
  return figure("Recorded" + where + ", ms", slices, recorded, times) +
         figure(shifted + where + ", ms", slices, simulated, times) +
         figure("Residual (simulated − recorded), ms", slices, residual,
                Scale::about_zero(residual));
}

std::string beat_figures(const Result& result, const Slices& slices, int beat,
                         const Canvas& times) {
  const Picture simulated = slices.of_output(times);
  const bool recorded = result.job.inputs.contains(model::observed_name(beat)) &&
                        beat < std::ssize(result.outcome.beats);
  const auto kind =
      recorded ? result.job.problem.beats[beat].observation : model::Observation::none;
  const double offset = recorded ? result.outcome.beats[beat].offset : 0;
  if (kind == model::Observation::map) {
    return comparison(slices, slices.of_input(model::observed_name(beat)), simulated, offset, "");
  }
  std::string html =
      figure("Activation time, ms", slices, simulated, Scale::spanning({&simulated}));
  if (kind != model::Observation::electrodes) return html;
  const std::vector<Reading> readings = slices.readings(beat, times);
  return html +
         fmt::format("<p>All {} electrodes, projected onto each plane:</p>", readings.size()) +
         comparison(slices, slices.of_readings(readings, &Reading::recorded),
                    slices.of_readings(readings, &Reading::simulated), offset, " at electrodes");
}

std::string parameter_figures(const Result& result, const Slices& slices,
                              const Canvases& canvases) {
  std::string html;
  for (const model::ParameterInfo& info : equation_of(result.job.problem).info().parameters) {
    if (const auto field = canvases.find(info.name); field != canvases.end()) {
      const Picture picture = slices.of_output(field->second);
      html += figure(info.name + ", " + info.unit, slices, picture, Scale::spanning({&picture}));
    }
    if (const auto field = canvases.find(model::gradient_name(info.name));
        field != canvases.end()) {
      const Picture picture = slices.of_output(field->second);
      html += figure("∂ loss / ∂ " + info.name, slices, picture, Scale::about_zero(picture));
    }
  }
  return html;
}

std::string pictures(const Result& result, const Canvases& canvases, int threads) {
  const Slices slices(result, threads);
  std::string html = section(result.job.kind == JobKind::fit ? "Fitted fields" : "Gradient",
                             parameter_figures(result, slices, canvases));
  const auto beats = std::min<std::size_t>(result.job.problem.beats.size(), most_beats_drawn);
  for (int beat = 0; std::cmp_less(beat, beats); ++beat) {
    const auto times = canvases.find(model::readout_name(result.job.problem, beat));
    if (times == canvases.end()) continue;
    html += section(fmt::format("Beat {}", beat),
                    is_traced(result) ? trace_figure(result, beat, times->second)
                                      : beat_figures(result, slices, beat, times->second));
  }
  if (is_traced(result)) return html;
  return html +
         "<p><small>Grey is tissue with no value: not recorded, or never activated.</small></p>";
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

std::string report_html(const Result& result, const Canvases& canvases, int threads) {
  const Outcome& outcome = result.outcome;
  std::string html = summary(result) + beats_table(result) +
                     section("Iterations", history_charts(outcome.history, is_traced(result))) +
                     pictures(result, canvases, threads);
  if (!result.preview) {
    html += section("Receipt", receipt_table(outcome)) +
            section("Recoveries", recoveries_table(outcome.recoveries)) +
            section("Where the time went", effort_table(outcome));
  }
  const std::string& label = result.job.label;
  return page((result.preview ? "Preview: " : "") + (label.empty() ? "adhex result" : label), html);
}

}  // namespace adhex::formats
