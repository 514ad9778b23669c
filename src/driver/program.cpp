#include "driver/program.hpp"

#include <cmath>

#include "base/fingerprint.hpp"
#include "halo/exchange.hpp"
#include "model/readout.hpp"
#include "model/sources.hpp"

namespace adhex::driver {

Program::Program(const Assignment& assignment, const CheckpointPlan& plan, SaveTracker& saves)
    : assignment_(assignment),
      problem_(assignment.job.problem),
      plan_(plan),
      saves_(saves),
      state_(saves::decode_state(assignment.progress ? assignment.progress->state : Bytes())),
      position_{state_.evaluations, static_cast<int>(state_.evaluation.beats.size())} {
  const JobKind kind = assignment.job.kind;
  plan_ahead(kind == JobKind::fit ? starts_with_gradient() : kind != JobKind::forward);
  port_.start(run());
}

Routine Program::run() {
  co_await load();
  const JobKind kind = assignment_.job.kind;
  if (kind == JobKind::fit) {
    co_await fit();
  } else if (kind == JobKind::verify) {
    co_await verify();
  } else {
    Routine run = kind == JobKind::gradient ? evaluate_within_bound() : evaluate(Ops(), false);
    co_await run;
    outcome_.loss = misfit();
    if (kind == JobKind::gradient) co_await sum_source_gradient(outcome_.source_gradient);
    sweep::Names outputs = readout_names(problem_.beats.size());
    for (const std::string& name : differentiated()) {
      if (kind == JobKind::gradient) outputs.push_back(model::gradient_name(name));
    }
    co_await finish(std::move(outputs));
  }
  outcome_.misfit = misfit();
  for (const BeatState& beat : beats_) outcome_.beats.push_back(beat.outcome);
  outcome_.receipt = state_.receipt;
  outcome_.dense_reruns = state_.dense_reruns;
}

/// The others hand over empty saves, since one is complete only when every team has.
Program::TeamOps Program::for_first_team(Ops ops) const {
  Ops others;
  for (const sweep::Op& op : ops) {
    if (const auto* keep = std::get_if<sweep::Keep>(&op))
      others.emplace_back(sweep::Keep{keep->save});
  }
  TeamOps all(plan_.teams(), others);
  all.front() = std::move(ops);
  return all;
}

Routine Program::stage(Ops ops, sweep::Totals& totals, int first_tick) {
  return stage(for_first_team(std::move(ops)), totals, first_tick);
}

Routine Program::stage(TeamOps ops, sweep::Totals& totals, int first_tick) {
  sweep::PackedTotals packed;
  co_await dispatch(std::move(ops), packed, first_tick);
  totals = {packed.sums.unpacked(),       packed.receipt,          packed.digest,
            std::move(packed.screenings), std::move(packed.bands), std::move(packed.maxima),
            packed.coarse_sums.unpacked()};
}

/// The sums begin with the coarse grid's.
Routine Program::dispatch(TeamOps ops, sweep::PackedTotals& totals, int first_tick) {
  Dispatch dispatch;
  dispatch.stage = {++stages_, std::move(ops), first_tick, position_};
  co_await port_.ask(&dispatch);
  if ((optimiser_ && !optimiser_->has_its_settings()) || (coarse_ && !coarse_->has_its_problem()))
    throw halo::Corrupted(changed_job_message);
  totals = std::move(dispatch.totals);
  PackedSums sums = totals.coarse_sums;
  sums.append(totals.sums);
  totals.sums = std::move(sums);
  if (std::ranges::any_of(totals.bands, &sweep::BandTotals::blown_up)) {
    refuse(
        "the simulation blew up: some values are no longer finite. Try a smaller time.dt, or "
        "weaker stimuli");
  }
  if (!totals.receipt.balanced()) {
    throw halo::Unsound(fmt::format("the ledgers disagree: {} expected, {} sent and {} applied",
                                    totals.receipt.expected, totals.receipt.sent,
                                    totals.receipt.applied));
  }
}

Routine Program::await_kept() {
  if (!saves_.kept()) co_await port_.ask(AwaitKept());
}

Routine Program::load() {
  sweep::Load load = load_op(assignment_.job);
  load.evaluation = std::max(state_.evaluations - 1, 0);
  TeamOps ops(plan_.teams(), Ops{std::move(load)});
  // A block that is kept from an epoch before the pause has the first cotangents.
  if (assignment_.pause == Pause::over)
    ops.front().emplace_back(sweep::Replace{cotangents_of(assignment_.job)});
  sweep::Totals totals;
  co_await stage(std::move(ops), totals);
  outcome_.computed_cells = static_cast<std::uint64_t>(totals.sums[0].value());
  position_.phase = Phase::forward;
}

Batch Program::batch() const {
  const auto first = static_cast<int>(state_.evaluation.beats.size());
  return Batch::from(first, problem_, plan_.teams(), saves_.rest());
}

Position Program::last_running_beat() const {
  const auto finished = static_cast<int>(state_.evaluation.beats.size());
  return {state_.evaluations, finished + beats_at_once_ - 1};
}

sweep::Names Program::readout_names(std::size_t beats) const {
  sweep::Names names;
  for (int beat = 0; std::cmp_less(beat, beats); ++beat)
    std::ranges::copy(model::readout_names(problem_, beat), std::back_inserter(names));
  return names;
}

sweep::Names Program::differentiated() const {
  sweep::Names names;
  for (const model::Parameter& parameter : problem_.parameters) {
    if (parameter.differentiate) names.push_back(parameter.name);
  }
  return names;
}

sweep::Names Program::variables() const {
  sweep::Names names = differentiated();
  if (has_sources(problem_)) names.emplace_back(model::sources_name);
  return names;
}

Routine Program::sum_source_gradient(Values& gradient) {
  if (!has_sources(problem_)) co_return;
  Ops ops{fit::SumEntries{model::gradient_name(model::sources_name)}};
  sweep::Totals totals;
  co_await stage(std::move(ops), totals);
  for (const ExactSum& sum : totals.sums) gradient.push_back(sum.value());
}

/// What the finished beats of this evaluation have left for later.
sweep::Names Program::carried(bool reverse) const {
  const std::size_t finished = state_.evaluation.beats.size();
  sweep::Names names = readout_names(wants_maps(reverse) ? finished : 0);
  for (const std::string& name : variables()) {
    if (reverse && finished > 0) names.push_back(model::gradient_name(name));
  }
  return names;
}

Progress Program::point() const {
  Progress point{.position = {state_.evaluations, static_cast<int>(state_.evaluation.beats.size())},
                 .state = saves::encode_state(state_)};
  if (!optimiser_ && !state_.ending) return point;
  // A search under way has other points than the best finished one, so their losses say nothing.
  const bool lagging = !state_.ending && state_.contest;
  point.history = state_.ending ? ending().history
                  : lagging     ? state_.contest.value().best.history
                                : search_history();
  const auto register_of = [&](const std::string& name) {
    if (!lagging) return state_.ending ? sweep::fitted_name(name) : optimiser_->accepted(name);
    return fit::tried_name(name, fit::best_of(assignment_.job.fit, state_.contest.value().tried));
  };
  for (const std::string& name : differentiated()) {
    if (!point.history.empty()) point.preview.push_back({name, register_of(name)});
  }
  return point;
}

double Program::misfit() const {
  double sum = 0;
  for (const BeatState& beat : beats_) sum += beat.outcome.misfit;
  return sum;
}

void Program::plan_ahead(bool reverse) {
  if (planned_before_) return;
  planned_before_ = planned_;
  plan_evaluation(reverse);
}

void Program::plan_evaluation(bool reverse) {
  const std::uint64_t whole_batch = plan_.cell_steps(plan_.whole(), reverse);
  whole_evaluation_ = whole_batch * ((problem_.beats.size() + plan_.teams() - 1) / plan_.teams());
  planned_ += plan_.cell_steps(saves_.schedule(), reverse);
  for (int beat = batch().end(); beat < std::ssize(problem_.beats);) {
    const CheckpointPlan::Rest* rest = saves_.rest_of(beat);
    planned_ += rest != nullptr ? plan_.cell_steps(rest->schedule, reverse) : whole_batch;
    beat = Batch::from(beat, problem_, plan_.teams(), rest).end();
  }
}

Digest Program::digest_of(const sweep::Totals& sealed, const Outcome& outcome) {
  const auto is_broken = [](double value) { return !std::isfinite(value); };
  const double broken = sealed.sums[0].value() + static_cast<double>(std::ranges::count_if(
                                                     outcome.source_gradient, is_broken));
  if (broken > 0 || is_broken(outcome.loss)) {
    refuse("the computation overflowed: the loss is {}, and {} values of the result are not finite",
           outcome.loss, broken);
  }
  Digest digest = sealed.digest;
  digest.add(outcome.digest_of_numbers());
  return digest;
}

Routine Program::finish(sweep::Names outputs) {
  co_await await_kept();
  position_.phase = Phase::finishing;
  // What a fit has put by is on the disks already, and they may have no room for it twice.
  const Manifest kept = saves_.manifest();
  sweep::Names items;
  for (const std::string& name : outputs) {
    const std::string fitted = sweep::fitted_name(name);
    items.push_back(kept.find(fitted) != nullptr ? fitted : name);
    outcome_.outputs.push_back({name, items.back()});
  }
  Ops ops{saves_.keep(items, std::nullopt), sweep::Seal{outputs}};
  sweep::Totals totals;
  co_await stage(std::move(ops), totals);
  outcome_.digest = digest_of(totals, outcome_);
  co_await await_kept();
  outcome_.manifest = saves_.manifest();
  outcome_.saved = !assignment_.single_machine;
}

}  // namespace adhex::driver
