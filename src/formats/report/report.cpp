#include "formats/report/report.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "formats/inputs/layout.hpp"
#include "formats/job_file.hpp"
#include "formats/report/figure.hpp"
#include "formats/report/html.hpp"
#include "formats/report/traces.hpp"
#include "model/equation.hpp"

namespace adhex::formats {
namespace {

constexpr int most_beats_drawn = 8;

std::string number(double value) { return fmt::format("{:.6g}", value); }

std::string number(const std::optional<double>& value) { return value ? number(*value) : ""; }

bool is_timed(const Result& result) { return result.job.problem.beats.front().timed(); }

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
  const std::string error = describe(result.job.provenance.appraisal.speed_error);
  if (!error.empty()) rows.push_back({"a front", error});
  for (const std::string& note : result.notes) rows.push_back({"note", note});
  return table({}, rows);
}

std::string beats_tables(const Result& result) {
  TextRows times;
  TextRows traces;
  for (const BeatOutcome& beat : result.outcome.beats) {
    const std::string name = std::to_string(times.size());
    times.push_back({name, number(beat.rms), number(beat.held_out_rms), number(beat.offset),
                     std::to_string(beat.unactivated)});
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
  if (traces.empty()) return html;
  return html + table({"beat", "traces' relative RMS residual", "held out"}, traces);
}

/// Leaves out a curve that has no values.
std::string history_chart(const std::string& title, std::vector<Curve> curves) {
  std::erase_if(curves, [](const Curve& curve) { return curve.values.empty(); });
  return curves.empty() ? "" : chart(title, curves);
}

std::string history_charts(const Result& result) {
  const bool of_times = std::ranges::any_of(result.job.problem.beats, [](const model::Beat& beat) {
    return beat.of_times() != model::Observation::none;
  });
  std::vector<Curve> losses{{"with the regulariser"}, {"misfit alone"}};
  std::vector<Curve> times{{"fitted"}, {"held out"}};
  std::vector<Curve> traces = times;
  const auto add = [](std::vector<Curve>& curves, double first, std::optional<double> second) {
    curves[0].values.push_back(first);
    if (second) curves[1].values.push_back(*second);
  };
  for (const fit::Iteration& iteration : result.outcome.history) {
    const fit::Evaluated& found = iteration.evaluated;
    add(losses, iteration.loss, found.misfit);
    add(of_times ? times : traces, found.rms, found.held_out_rms);
    if (of_times && found.trace_rms) add(traces, *found.trace_rms, found.held_out_trace_rms);
  }
  return history_chart("Loss by iteration", losses) +
         history_chart("RMS residual by iteration, ms", times) +
         history_chart("Traces' relative RMS residual by iteration", traces);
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

/// Their angle from each plane's horizontal axis, which is the same for f and -f.
std::string fibre_figure(const Slices& slices, const Canvases& canvases) {
  std::array<Picture, 3> parts;
  for (int axis = 0; axis < 3; ++axis)
    parts[axis] = slices.of_output(canvases.at(fibre_names[axis]));
  Picture angles = parts[0];
  for (std::size_t plane = 0; plane < angles.size(); ++plane) {
    const auto [across, up] = slices.planes()[plane].axes;
    for (std::size_t i = 0; i < angles[plane].size(); ++i) {
      angles[plane][i] =
          std::atan(parts[up][plane][i] / parts[across][plane][i]) * 180 / std::numbers::pi;
    }
  }
  return figure("The fibres' angle in each plane, degrees", slices, angles,
                Scale::about_zero(angles));
}

std::string parameter_figures(const Result& result, const Slices& slices,
                              const Canvases& canvases) {
  std::string html;
  for (const model::ParameterInfo& info : equation_of(result.job.problem).info().parameters) {
    if (std::ranges::count(fibre_names, info.name) > 0) {
      if (info.name == fibre_names[0] && canvases.contains(info.name))
        html += fibre_figure(slices, canvases);
    } else if (const auto field = canvases.find(info.name); field != canvases.end()) {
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

/// A lost input must not keep a whole result from its user.
std::string unless_lost(const std::function<std::string()>& figures) {
  try {
    return figures();
  } catch (const PieceLost&) {
    return "<p>These figures are left out, since the cluster has lost an input that they show.</p>";
  }
}

std::string pictures(const Result& result, const Canvases& canvases, int threads) {
  const Slices slices(result, threads);
  std::string html =
      section(result.job.kind == JobKind::fit ? "Fitted fields" : "Gradient",
              unless_lost([&] { return parameter_figures(result, slices, canvases); }));
  const auto beats = std::min<std::size_t>(result.job.problem.beats.size(), most_beats_drawn);
  for (int beat = 0; std::cmp_less(beat, beats); ++beat) {
    const auto times = canvases.find(model::activation_name(beat));
    const auto traces = canvases.find(model::traces_name(beat));
    std::string figures;
    if (times != canvases.end()) {
      figures += unless_lost([&] { return beat_figures(result, slices, beat, times->second); });
    }
    if (traces != canvases.end()) {
      figures += unless_lost([&] { return trace_figure(result, beat, traces->second); });
    }
    html += section(fmt::format("Beat {}", beat), figures);
  }
  if (!is_timed(result)) return html;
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
  std::string html = summary(result) + beats_tables(result) +
                     section("Iterations", history_charts(result)) +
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
