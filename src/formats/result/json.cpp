// result.json. Keys are only ever added; a change of meaning raises `format`.
#include <nlohmann/json.hpp>

#include "archive/entry.hpp"
#include "formats/job/record.hpp"
#include "formats/result/filter.hpp"
#include "formats/result/movies.hpp"
#include "formats/result/sources.hpp"
#include "formats/result/trace.hpp"
#include "formats/result_folder.hpp"
#include "timeline/packing.hpp"

namespace adhex::formats {
namespace {

using Json = nlohmann::ordered_json;

template <class T>
Json json_of(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

Json json_of(const SpeedError& error) {
  return {{"along", json_of(error.along)}, {"across", json_of(error.across)}};
}

Json json_of(const sweep::Receipt& receipt) {
  return {{"expected", receipt.expected},
          {"sent", receipt.sent},
          {"applied", receipt.applied},
          {"sent_hash", fmt::format("{:016x}", receipt.sent_hash)},
          {"applied_hash", fmt::format("{:016x}", receipt.applied_hash)},
          {"balanced", receipt.balanced()}};
}

Json json_of(const Recovery& recovery) {
  return {{"cause", recovery.cause},
          {"evaluation", recovery.position.evaluation},
          {"beat", recovery.position.beat},
          {"phase", name_of(recovery.position.phase)},
          {"step", recovery.is_unlocated ? Json() : Json(recovery.position.step)},
          {"saved_evaluation", recovery.saved.evaluation},
          {"saved_beat", recovery.saved.beat},
          {"saved_phase", name_of(recovery.saved.phase)},
          {"saved_step", recovery.saved.step},
          {"seconds", recovery.seconds},
          {"redone_cell_steps", recovery.redone_cell_steps},
          {"replayed_blocks", json_of(recovery.replayed_blocks)}};
}

/// Adds the residuals of a beat's or an iteration's recorded waveforms, if it has any.
Json with_waveforms(Json json, const auto& found) {
  if (found.signal_rms) {
    json["signal_rms"] = *found.signal_rms;
    json["held_out_signal_rms"] = json_of(found.held_out_signal_rms);
  }
  if (!found.trace_rms) return json;
  json["trace_rms"] = *found.trace_rms;
  json["held_out_trace_rms"] = json_of(found.held_out_trace_rms);
  return json;
}

void add_repolarisation(double rms, std::optional<double> held_out_rms, Json& json) {
  json["repolarisation_rms"] = rms;
  json["held_out_repolarisation_rms"] = json_of(held_out_rms);
}

Json json_of(const BeatOutcome& beat) {
  Json json = with_waveforms({{"misfit", beat.misfit},
                              {"offset", beat.offset},
                              {"rms", beat.rms},
                              {"held_out_rms", json_of(beat.held_out_rms)},
                              {"unactivated", beat.unactivated},
                              {"late", beat.late}},
                             beat);
  if (beat.trace_rms) json["gain"] = beat.gain;
  if (beat.signal_rms) json["signal_gain"] = beat.signal_gain;
  if (beat.chest_gain) json["chest_gain"] = *beat.chest_gain;
  if (beat.signal_rms) json["signal_offset"] = beat.signal_offset;
  if (beat.signal_rms) json["signal_filter"] = filter_json(beat.signal_filter);
  if (!beat.repolarisation) return json;
  json["unrepolarised"] = beat.repolarisation->unrepolarised;
  if (const std::optional<double>& rms = beat.repolarisation->rms)
    add_repolarisation(*rms, beat.repolarisation->held_out_rms, json);
  return json;
}

Json json_of(const fit::Iteration& iteration) {
  Json json = with_waveforms(
      {{"iteration", iteration.number},
       {"evaluations", iteration.evaluations},
       {"coarse_evaluations", iteration.coarse_evaluations},
       {"loss", iteration.loss},
       {"misfit", iteration.evaluated.misfit},
       {"rms", iteration.evaluated.rms},
       {"held_out_rms", json_of(iteration.evaluated.held_out_rms)},
       {"unreached", iteration.evaluated.unreached},
       {"gradient_norm", iteration.has_gradient ? Json(iteration.gradient_norm) : Json()},
       {"step", iteration.step},
       {"weight", iteration.weight},
       {"on_bound", iteration.on_bound}},
      iteration.evaluated);
  if (const auto& found = iteration.evaluated.repolarisation)
    add_repolarisation(found->rms, found->held_out_rms, json);
  if (iteration.smoothing > 0) json["signal_smoothing"] = iteration.smoothing;
  if (iteration.subject != fit::Subject::everything) {
    json["search"] = std::array{"", "sketch", "conduction", "recovery", "contrast", "result"}.at(
        static_cast<int>(iteration.subject));
  }
  return json;
}

Json json_of(const kriging::Errors& errors) {
  return {{"points", errors.points},
          {"map_rms", errors.map},
          {"interpolation_rms", errors.interpolation},
          {"covered", errors.covered}};
}

Json json_of(const kriging::Scores& scores) {
  return {{"physics", scores.physics},
          {"points", scores.points},
          {"taken_back", scores.taken_back},
          {"cross_validated", json_of(scores.cross_validated)},
          {"held_out", scores.held_out ? json_of(*scores.held_out) : Json()}};
}

Json json_of(const Check& check) {
  return {{"name", check.name},   {"left", check.left},           {"right", check.right},
          {"error", check.error}, {"tolerance", check.tolerance}, {"passed", check.passed}};
}

Json json_of(const model::Estimate& estimate) {
  Json json{{"array", estimate.array}};
  for (const auto& [name, share] : estimate.terms()) json[std::string(name)] = share;
  return json;
}

Json json_of(const ResultArray& array) { return array.name; }

Json json_of(const Effort& effort) {
  return {{"computing", effort.computing},
          {"recomputing", effort.recomputing},
          {"packing", effort.packing},
          {"saving", effort.saving},
          {"other", effort.other},
          {"waiting", effort.waiting},
          {"cell_steps", effort.cell_steps},
          {"ghost_bytes", effort.ghost_bytes},
          {"saved_bytes", effort.saved_bytes}};
}

Json json_of(const Job& job) {
  const model::Problem& problem = job.problem;
  std::uint64_t cells = 0;
  for (const model::BlockInfo& block : problem.blocks) cells += block.cells;
  Json json{{"shape", problem.grid.shape},    {"spacing", problem.grid.spacing},
            {"origin", problem.grid.origin},  {"periodic", problem.grid.periodic},
            {"blocks", problem.block_counts}, {"simulated_blocks", problem.blocks.size()},
            {"simulated_cells", cells},       {"dt", problem.dt},
            {"steps", problem.steps},         {"round_steps", problem.round_steps},
            {"model", problem.model},         {"model_version", problem.model_version},
            {"numerics", job.numerics}};
  if (problem.upgraded) {
    json["upgraded"] = true;  // An earlier release settled its inputs.
    json["settled_numerics"] = problem.settled_numerics;
  }
  return json;
}

template <class T>
Json json_of(const std::vector<T>& items) {
  Json list = Json::array();
  for (const T& item : items) list.push_back(json_of(item));
  return list;
}

/// An electrode by its row in the user's list, from 1, and a pixel by its cell.
Json points_json(const model::Problem& problem, model::Observation recording,
                 const std::vector<std::uint64_t>& points) {
  Json list = Json::array();
  for (const std::uint64_t point : points) {
    const bool electrode = recording == model::Observation::electrodes;
    list.push_back(electrode ? Json(point + 1) : Json(problem.grid.box().cell(point)));
  }
  return list;
}

/// setup/continuing/earlier_samples reads it.
Json samples_json(const Result& result) {
  Json json;
  for (const fit::Unknown& unknown : result.job.fit.unknowns) {
    json["unknowns"].push_back(
        {{"name", unknown.name}, {"targets", unknown.targets}, {"bounds", unknown.bounds}});
  }
  for (const fit::Sample& sample : result.outcome.samples)
    json["list"].push_back({{"skew", sample.skew}, {"sources", sample.sources}});
  return json;
}

/// A preview knows only what a job that continues it could not fit again.
Json previewed_beats(const fit::Iteration& last, std::size_t count) {
  Json list(count, Json::object());
  for (const fit::Recorder& recorder : last.evaluated.recorders) {
    Json& beat = list.at(recorder.beat);
    beat["signal_offset"] = recorder.signal_offset;
    beat["signal_filter"] = filter_json(recorder.signal_filter);
    if (recorder.chest_gain) beat["chest_gain"] = *recorder.chest_gain;
  }
  return list;
}

Json beats_json(const Result& result) {
  const model::Problem& problem = result.job.problem;
  Json list = json_of(result.outcome.beats);
  const Json sources = sources_json(result);
  if (list.empty() && !result.outcome.history.empty())
    list = previewed_beats(result.outcome.history.back(), sources.size());
  for (std::size_t i = 0; i < std::min(list.size(), sources.size()); ++i) {
    if (!sources[i].empty()) list[i]["sources"] = sources[i];
  }
  for (const auto& [beat, scores] : result.predicted) list[beat]["predicted"] = json_of(scores);
  for (std::size_t i = 0; i < result.outcome.beats.size(); ++i) {
    const BeatOutcome& beat = result.outcome.beats[i];
    if (i < problem.beats.size() && !problem.beats[i].frames.empty())
      list[i]["snapshot_times"] = frame_times(problem, problem.beats[i]);
    if (!beat.findings) continue;
    list[i]["unreached"] = beat.unreached;
    list[i]["correlation"] = json_of(beat.findings->correlation);
    list[i]["unevenness"] = json_of(beat.findings->unevenness);
    if (beat.trace_rms) list[i]["trace_correlation"] = json_of(beat.findings->trace_correlation);
    if (beat.signal_rms)
      list[i]["signal_correlation"] = json_of(beat.findings->signal_correlation());
    list[i]["set_aside"] =
        points_json(problem, problem.beats[i].observation, beat.findings->set_aside);
    if (!beat.repolarisation || !beat.repolarisation->findings) continue;
    list[i]["repolarisation_set_aside"] = points_json(problem, problem.beats[i].of_repolarisation(),
                                                      beat.repolarisation->findings->set_aside);
  }
  return list;
}

}  // namespace

std::string_view name_of(JobKind kind) {
  return std::array{"forward", "gradient", "fit", "verify"}.at(static_cast<int>(kind));
}

std::string_view name_of(Phase phase) {
  return std::array{"loading", "forward", "reverse", "finishing", "coarse"}.at(
      static_cast<int>(phase));
}

std::string result_json(const Result& result) {
  const Outcome& outcome = result.outcome;
  const Provenance& provenance = result.job.provenance;
  std::uint64_t unactivated = 0;
  for (const BeatOutcome& beat : outcome.beats) unactivated += beat.unactivated;
  Json json{
      {"format", result_format},
      {"id", result.id},
      {"sequence", result.sequence},
      {"name", result.job.label},
      {"kind", name_of(result.job.kind)},
      {"release", provenance.release.empty() ? Json() : Json(provenance.release)},
      {"date", json_of(date_text(provenance.date))},
      {"preview", result.preview},
      {"loss", outcome.loss},
      {"misfit", outcome.misfit},
      {"unactivated", unactivated},
      {"job_hash", archive::key_of(result.job)},
      {"digest", result.preview ? Json() : Json(outcome.digest.sum.hex())},
      {"saved", outcome.saved},
      {"seconds", outcome.seconds},
      {"load_seconds", outcome.load_seconds},
      {"nodes", outcome.nodes},
      {"threads", outcome.threads},
      {"computed_cells", outcome.computed_cells},
      {"computed_share", outcome.computed_share()},
      {"reruns", outcome.reruns()},
      {"dense_reruns", outcome.dense_reruns},
      {"error_estimates", json_of(outcome.estimates)},
      {"outputs", json_of(arrays_of(result))},
      {"notes", result.notes},
      {"speed_error", json_of(result.job.provenance.appraisal.speed_error)},
      {"job", json_of(result.job)},
      {"keys", recorded_keys(result.job)},
      {"beats", beats_json(result)},
      {"receipt", json_of(outcome.receipt)},
      {"effort", json_of(outcome.effort)},
      {"pace", outcome.timeline.empty() ? Json() : pace_json(timeline::unpack(outcome.timeline))},
      {"recoveries", json_of(outcome.recoveries)},
      {"checks", json_of(outcome.checks)},
      {"verdict", outcome.verdict},
      {"history", json_of(outcome.history)}};
  if (const std::optional<fit::Handover>& handover = outcome.handover) {
    json["handover"] = {{"iterations", handover->iterations},
                        {"held_back", handover->was_held_back},
                        {"probes", handover->probes},
                        {"coarse_probes", handover->has_coarse_probes}};
  }
  if (!outcome.samples.empty()) json["samples"] = samples_json(result);
  if (const std::optional<model::Signals>& signals = result.job.problem.signals) {
    for (const model::Lead& lead : signals->leads) json["leads"].push_back(lead.name);
  }
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace adhex::formats
