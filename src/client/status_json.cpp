#include "client/status_json.hpp"

#include <algorithm>
#include <array>

#include "client/estimate.hpp"
#include "formats/job/record.hpp"
#include "model/equation.hpp"

namespace adhex::client {
namespace {

template <class T>
Json or_null(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

/// Loading counts as the start of the forward pass, and finishing as the end of the last one.
std::string_view pass_of(const Position& position, JobKind kind) {
  if (position.phase == Phase::coarse) return name_of(Phase::coarse);
  const bool reverse = position.phase >= Phase::reverse && kind != JobKind::forward;
  return name_of(reverse ? Phase::reverse : Phase::forward);
}

Json iteration_json(const fit::Iteration& iteration) {
  return {{"iteration", iteration.number},
          {"evaluations", iteration.evaluations},
          {"loss", iteration.loss},
          {"misfit", iteration.evaluated.misfit},
          {"rms", iteration.evaluated.rms},
          {"held_out_rms", or_null(iteration.evaluated.held_out_rms)}};
}

Json recovery_json(const Recovery& recovery) {
  return {{"cause", recovery.cause},
          {"phase", name_of(recovery.position.phase)},
          {"step", recovery.is_unlocated ? Json() : Json(recovery.position.step)},
          {"saved_evaluation", recovery.saved.evaluation},
          {"saved_beat", recovery.saved.beat},
          {"saved_phase", name_of(recovery.saved.phase)},
          {"saved_step", recovery.saved.step},
          {"seconds", recovery.seconds},
          {"redone_cell_steps", recovery.redone_cell_steps},
          {"replayed_blocks", or_null(recovery.replayed_blocks)}};
}

Json id_json(const JobId& id) { return std::to_string(id); }

Json node_json(const NodeStatus& node) {
  return {{"name", node.member.name},
          {"state", name_of(node.member.state)},
          {"address", node.member.address},
          {"machine", node.member.machine},
          {"zone", node.member.zone},
          {"threads", node.capacity.threads},
          {"speed", node.capacity.speed},
          {"memory", node.capacity.memory},
          {"reserved_memory", node.reserved_memory},
          {"free_disk", node.capacity.free_disk},
          {"jobs", node.jobs},
          {"note", node.note}};
}

Json queue_json(const QueueStatus& queue) {
  return {{"name", queue.name},
          {"queued", queue.queued},
          {"running", queue.running},
          {"held", queue.held},
          {"released", queue.released}};
}

Json check_json(const Check& check) {
  return {{"name", check.name},   {"left", check.left},           {"right", check.right},
          {"error", check.error}, {"tolerance", check.tolerance}, {"passed", check.passed}};
}

template <class T>
Json list_of(const std::vector<T>& values, Json (*convert)(const T&)) {
  Json list = Json::array();
  for (const T& value : values) list.push_back(convert(value));
  return list;
}

Json standing_json(const Standing& standing, JobKind kind) {
  const std::optional<Position>& saved = standing.saved;
  // Blocks that load will go on from the saved step.
  const bool loads = standing.position.phase == Phase::loading;
  const Position at = loads ? saved.value_or(standing.position) : standing.position;
  return {{"phase", pass_of(at, kind)},
          {"stage", name_of(standing.position.phase)},
          {"fit_phase", standing.fit_phase.empty() ? Json() : Json(standing.fit_phase)},
          {"step", at.step},
          {"beat", standing.position.beat},
          {"beats_at_once", standing.beats_at_once},
          {"evaluation", standing.position.evaluation},
          {"saved_evaluation", saved ? Json(saved->evaluation) : Json()},
          {"saved_beat", saved ? Json(saved->beat) : Json()},
          {"saved_step", saved ? Json(saved->step) : Json()},
          {"saved_phase", saved ? Json(pass_of(*saved, kind)) : Json()},
          {"fraction_done", standing.fraction_done},
          {"slowest_node", standing.waiting_for},
          {"note", standing.note}};
}

}  // namespace

std::string_view name_of(Member::State state) {
  return std::array{"up", "draining", "down", "left"}.at(static_cast<std::size_t>(state));
}

Json to_json(const Accepted& accepted) {
  return {{"id", std::to_string(accepted.id)},
          {"sequence", accepted.id},
          {"queue", accepted.queue},
          {"saved", accepted.saved},
          {"uploaded_bytes", accepted.uploaded_bytes}};
}

Json to_json(const JobSummary& job) {
  return {{"id", std::to_string(job.id)},
          {"sequence", job.id},
          {"queue", job.queue},
          {"state", adhex::name_of(job.state)},
          {"user", job.user},
          {"label", job.label},
          {"kind", name_of(job.kind)},
          {"reason", job.reason},
          {"loss", or_null(job.loss)},
          {"date", or_null(formats::date_text(job.date))}};
}

Json to_json(const JobStatus& status) {
  Json json = to_json(status.summary);
  json.update(standing_json(status.standing, status.summary.kind));
  json.update({{"steps", status.steps},
               {"beats", status.beats},
               {"nodes", status.nodes},
               {"leader", status.leader},
               {"epoch", status.epoch},
               {"seconds", status.seconds},
               {"released", status.released},
               {"release_waits_for", or_null(status.release_waits_for)},
               {"place_in_line", or_null(status.place_in_line)},
               {"expected_start", or_null(status.expected_start)},
               {"waits_for", status.waits_for},
               {"history", list_of(status.history, iteration_json)},
               {"recoveries", list_of(status.recoveries, recovery_json)},
               {"warnings", status.warnings}});
  if (const auto& news = status.archive)
    json["archive"] = {
        {"taken_up", news->taken_up}, {"has", news->has}, {"warnings", news->warnings}};
  return json;
}

Json to_json(const ClusterStatus& cluster) {
  Json json = {{"leader", cluster.leader},
               {"term", cluster.term},
               {"single_machine", cluster.single_machine},
               {"keepers", cluster.keepers},
               {"nodes", list_of(cluster.nodes, node_json)},
               {"queues", list_of(cluster.queues, queue_json)},
               {"jobs", list_of(cluster.jobs, to_json)},
               {"forgotten", list_of(cluster.forgotten, id_json)},
               {"warnings", cluster.warnings}};
  if (const auto& archive = cluster.archive) {
    json["archive"] = {{"location", archive->location},
                       {"jobs_behind", archive->jobs_behind},
                       {"seconds_behind", archive->seconds_behind}};
  }
  return json;
}

Json to_json(const std::vector<Check>& checks) {
  const bool passed = !checks.empty() && std::ranges::all_of(checks, &Check::passed);
  return {{"passed", passed}, {"checks", list_of(checks, check_json)}};
}

Json to_json(const formats::Prepared& prepared) {
  const model::Problem& problem = prepared.job.problem;
  const Estimate needs = estimate(prepared.job);
  std::vector<std::size_t> receivers;
  for (const model::Beat& beat : problem.beats) receivers.push_back(beat.receivers.size());
  std::vector<std::string> leads;
  if (problem.signals)
    std::ranges::transform(problem.signals->leads, std::back_inserter(leads), &model::Lead::name);
  const SpeedError& error = prepared.job.provenance.appraisal.speed_error;
  const auto share = [](const std::optional<double>& one) { return one ? Json(*one) : Json(); };
  const bool timed = equation_of(problem).info().readout == model::ReadoutKind::activation;
  std::vector<std::string> states;
  for (const model::StateInfo& state : equation_of(problem).info().states)
    states.push_back(state.name);
  return {{"kind", name_of(prepared.job.kind)},
          {"model", problem.model},
          {"shape", problem.grid.shape},
          {"spacing", problem.grid.spacing},
          {"origin", problem.grid.origin},
          {"cells", needs.cells},
          {"blocks", problem.block_counts},
          {"nonempty_blocks", problem.blocks.size()},
          {"round_steps", problem.round_steps},
          {"beats", problem.beats.size()},
          {"receivers", receivers},
          {"leads", leads},
          {"samples", problem.signals ? problem.signals->recorded_before(problem.steps) : 0},
          {"activation_times", timed},
          {"states", states},
          {"frames", problem.frame_count()},
          {"steps", problem.steps},
          {"dt", problem.dt},
          {"stability_limit", prepared.stable_step},
          {"least_memory", needs.least_memory},
          {"ample_memory", needs.ample_memory},
          {"disk", needs.disk},
          {"core_seconds", needs.core_seconds},
          {"hashes", prepared.hashes},
          {"turned", prepared.turned},
          {"speed_error", {{"along", share(error.along)}, {"across", share(error.across)}}},
          {"notes", prepared.notes}};
}

std::string to_text(const Json& value) {
  return value.dump(-1, ' ', true, Json::error_handler_t::replace);
}

}  // namespace adhex::client
