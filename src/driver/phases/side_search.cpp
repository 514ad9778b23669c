#include "driver/phases/side_search.hpp"

namespace adhex::driver {

Routine attempt(Fit& fit, Routine work, bool& has_failed) {
  has_failed = false;
  try {
    co_await work;
  } catch (const Failure& failure) {
    if (failure.kind() != FailureKind::refused) throw;
    has_failed = true;
  }
  if (!has_failed) co_return;
  fit.ops.clear();
  co_await fit.runner.evaluator.give_up();
}

Routine step_aside(Fit& fit, Search& search, SideEnd& end) {
  bool has_failed = false;
  co_await attempt(fit, search.step(), has_failed);
  const bool was_stopped = search.optimiser().reason().kind == fit::Reason::Kind::request;
  end = SideEnd::not_yet;
  if (search.has_ended()) end = was_stopped ? SideEnd::stopped : SideEnd::decided;
  if (has_failed) end = SideEnd::failed;
}

void leave_open(const Question& question, SideEnd end, saves::Ending& ending) {
  ending.has_open_trial = true;
  ending.verdict.fail(
      question.concern,
      end == SideEnd::failed
          ? fmt::format("A further search blew up before it knew whether {}, so nothing has any "
                        "trust: give a smaller time.dt, or {}.",
                        question.whether, question.cure)
          : fmt::format("It ended before it knew whether {}, so nothing has any trust: continue "
                        "it, or {}.",
                        question.whether, question.cure));
}

}  // namespace adhex::driver
