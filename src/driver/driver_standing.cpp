// What a driver tells of its job: where it stands, and what each recovery has cost.
#include <algorithm>

#include "driver/driver.hpp"
#include "sweep/team.hpp"

namespace adhex::driver {

Position Driver::position() const {
  const Position& beat = work_->program.position();
  if (beat.phase != Phase::forward || need_ == nullptr) return beat;
  auto* const* dispatch = std::get_if<Dispatch*>(need_);
  const int first_tick = dispatch == nullptr ? 0 : (*dispatch)->stage.first_tick;
  const bool current = report_.stage == order_.stage_number;
  return work_->plan.at_tick(beat, current ? report_.slowest_tick : first_tick);
}

Standing Driver::standing() const {
  if (!work_) return {.replaying = 1};
  const Program& program = work_->program;
  Standing standing{.position = position(), .note = report_.note, .effort = report_.effort};
  if (const auto& handover = program.handover(); !handover) {
    standing.replaying = 1;
  } else if (replaying()) {
    standing.replaying = static_cast<std::uint32_t>(assignment_.placement.node_of_block.size() -
                                                    handover->kept.size());
  }
  standing.beats_at_once = program.beats_at_once();
  if (report_.fault) standing.note = report_.fault->message;
  const auto& saved = work_->saves.last();
  if (saved && !assignment_.single_machine) standing.saved = saved->position;

  const std::uint64_t planned = program.planned_cell_steps();
  const std::uint64_t done = report_.effort.cell_steps + spared_;
  // Until the blocks have loaded, it is not known which of them must replay.
  const auto& ended = assignment_.interruptions;
  standing.cell_steps_left = program.handover() || ended.empty()
                                 ? planned - std::min(planned, done)
                                 : ended.back().standing.cell_steps_left;
  standing.fraction_done = std::clamp(program.fraction_done(done), 0.0, 1.0);

  standing.rates.resize(assignment_.placement.nodes.size());
  // Until the job is back where it was, a node that has just come in is touching fresh memory.
  if (unrecovered_.empty()) {
    for (const Pace& pace : report_.paces) standing.rates.at(pace.node) = pace.rate;
  }
  if (report_.paces.size() == standing.rates.size() && loaded_ && unrecovered_.empty()) {
    standing.busy.resize(report_.paces.size());
    for (const Pace& pace : report_.paces) standing.busy.at(pace.node) = pace.busy;
  }
  const auto busiest = std::ranges::max_element(report_.paces, {}, &Pace::busy);
  if (busiest != report_.paces.end())
    standing.waiting_for = assignment_.placement.nodes[busiest->node];
  return standing;
}

/// What is redone is what this epoch's plan has left to compute, less what the last one's had.
void Driver::list_recoveries() {
  const Program& program = work_->program;
  const Position saved = assignment_.progress ? assignment_.progress->position : Position();
  recoveries_ = assignment_.progress ? assignment_.progress->recoveries : std::vector<Recovery>();
  for (const Interruption& ended : assignment_.interruptions) {
    const Standing& was = ended.standing;
    const std::uint64_t evaluations = std::max(was.position.evaluation - saved.evaluation, 0);
    const std::uint64_t left =
        program.planned_cell_steps() + evaluations * program.evaluation_cell_steps();
    unrecovered_[recoveries_.size()] =
        started_ -
        std::chrono::duration_cast<Duration>(std::chrono::duration<double>(ended.seconds_ago));
    recoveries_.push_back({ended.cause, was.position, saved, ended.seconds_ago,
                           left - std::min(left, was.cell_steps_left.value_or(left)),
                           static_cast<std::uint32_t>(assignment_.placement.node_of_block.size())});
  }
}

/// Only the cells of the blocks that replay redo anything.
void Driver::credit_survivors(const Handover& handover) {
  if (handover.kept.empty() || assignment_.interruptions.empty()) return;
  const model::Problem& problem = assignment_.job.problem;
  const std::size_t blocks = assignment_.placement.node_of_block.size();
  double all = 0;
  double kept = 0;
  for (std::size_t block = 0; block < blocks; ++block) {
    const auto cells =
        static_cast<double>(problem.blocks[sweep::original_of(problem, block)].cells);
    all += cells;
    kept += handover.keeps(block) ? cells : 0;
  }
  list_recoveries();  // The plan has changed, since this beat is logged.
  const std::size_t first = recoveries_.size() - assignment_.interruptions.size();
  for (Recovery& recovery : std::span(recoveries_).subspan(first)) {
    spared_ =
        static_cast<std::uint64_t>(static_cast<double>(recovery.redone_cell_steps) * kept / all);
    recovery.redone_cell_steps -= spared_;
    recovery.replayed_blocks = static_cast<std::uint32_t>(blocks - handover.kept.size());
  }
}

void Driver::time_recoveries() {
  std::erase_if(unrecovered_, [&](const auto& entry) {
    Recovery& recovery = recoveries_[entry.first];
    recovery.seconds = seconds(host_.now() - entry.second);
    return loaded_ && comes_before(recovery.position, position());
  });
}

}  // namespace adhex::driver
