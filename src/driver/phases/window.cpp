// With few points at a sheet's edge, a slow rim makes up for all that a front gains before a false
// wall. No residual then shows the wall, and a scar can hide the rim. So the rival is fitted: that
// the recorded tissue goes on, as around a camera's window. The kernel has no open edges, so that
// search has the walls' lead taken off the recorded times.
//
// A fit is at a minimum. So its residuals' product with the lead is the slope of the best loss from
// walls towards a window, and bounds what the search could gain. It is left out only if that bound
// already rules the window out. A first look is at no minimum, and so has no such bound.
//
// Unless the recordings rule the window out, the fit is trusted only where the two agree.
#include <cmath>

#include "driver/phases/checks.hpp"
#include "driver/phases/rival_search.hpp"
#include "fit/judgement.hpp"
#include "model/observables/observable.hpp"
#include "model/parameter_names.hpp"

namespace adhex::driver {
namespace {

using fit::Combine;
using fit::Map;

// The figures behind these are in journal/window-trial.md.

/// ms: what a front gains at a wall. It gains that over the way that it covers in as long.
constexpr double lead_at_wall = 1.25;
/// These two are as a preference_for().
constexpr double ruled_out = -9;
constexpr double preferred = 9;
/// Where a front grazes a wall, the trial finds only half of the true difference.
constexpr double most_apart = 1.05;
/// The lead is known only roughly. So a cell counts as differing if this share around it does.
constexpr double near_share = 0.25;

const std::string gained_name = "window.lead";
const std::string slowness_name = "window.slowness";
const std::string scratch_name = "window.scratch";

/// For each input with recorded times, the register that has them without the lead.
std::map<std::string, std::string> shifted_times(const Fitted& fitted) {
  std::map<std::string, std::string> names;
  for (const Recording& of : fitted.recordings()) {
    if (of.kind != model::Output::times) continue;
    const model::Beat& beat = fitted.problem.beats[of.beat];
    names[observable(of.kind).input_names(beat, of.beat).front()] =
        fmt::format("window.{}", of.beat);
  }
  return names;
}

/// Writes what the beat's fronts gain before the walls, in ms.
Routine find_lead(const Fitted& fitted, int beat, Ops& ops) {
  const Grid& grid = fitted.problem.grid;
  const std::string times = model::activation_name(beat);
  ops = {Combine{slowness_name}};
  for (int axis = 0; axis < 3; ++axis) {
    ops.insert(ops.end(),
               {fit::TakeSlopes{times, axis, scratch_name}, Map{Map::square, scratch_name},
                Combine{slowness_name, {{1, slowness_name}, {1, scratch_name}}}});
  }
  ops.insert(ops.end(), {Map{Map::root, slowness_name}, fit::SumRegions{slowness_name},
                         sweep::Copy{times, scratch_name}, Map{Map::known, scratch_name},
                         fit::SumRegions{scratch_name}});
  Values sums;
  co_await fitted.fit.add_up(std::exchange(ops, {}), sums);
  ops.emplace_back(Combine{gained_name});
  if (!(sums[0] > 0)) co_return;
  const double usual = sums[0] / sums[2];
  const double width = lead_at_wall / usual;
  add_lead_of_walls(grid, beat, width, gained_name, ops);
  add_blur(slowness_name, approach_width, ops);
  constexpr double least_share = 0.1;  // Some tissue has no front.
  ops.insert(ops.end(),
             {Combine{slowness_name, {{1 - least_share, slowness_name}}, least_share * usual},
              fit::Pair{gained_name, fit::Pair::quotient, gained_name, slowness_name},
              Combine{gained_name, {{2 * width, gained_name}}}});
}

/// Writes the shifted_times(). `promise` is the most that a window could be preferred by.
Routine take_leads_off(const Fitted& fitted, double& promise) {
  const auto names = shifted_times(fitted);
  double slope = 0;
  for (const Recording& of : fitted.recordings()) {
    if (of.kind != model::Output::times) continue;
    Ops ops;
    co_await find_lead(fitted, of.beat, ops);
    sweep::Weigh weigh = fitted.weighing(of, scratch_name);
    weigh.by_residual = true;
    const model::Beat& beat = fitted.problem.beats[of.beat];
    const std::string& into = names.at(observable(of.kind).input_names(beat, of.beat).front());
    ops.insert(ops.end(), {weigh, fit::SumRegions{scratch_name, 0, gained_name},
                           sweep::ShiftTimes{of.beat, gained_name, into}});
    Values sums;
    co_await fitted.fit.add_up(std::move(ops), sums);
    slope -= sums.front();
  }
  fitted.fit.ops.emplace_back(fit::Drop{{gained_name, slowness_name, scratch_name}});
  const double loss = fitted.ending.history.back().loss;
  promise = loss > 0 ? slope / loss * fitted.freedom().points : 0;
}

void drop_shifted_times(const Fitted& fitted) {
  for (const auto& [input, name] : shifted_times(fitted))
    fitted.fit.ops.emplace_back(fit::Drop{{name}});
}

/// A first look's rival gets as far as it did, so that a stopped one has the bits of a shorter one.
std::optional<int> limit_of(const Fitted& fitted) {
  if (!fitted.is_first_look()) return std::nullopt;
  return static_cast<int>(fitted.ending.history.size()) - 1;
}

class TryingWindow : public FitPhase {
 public:
  TryingWindow(Fit& fit, saves::TryingWindow& saved)
      : FitPhase(fit), search_(fit, fitted_.start(), saved.optimiser, limit_of(fitted_)) {}

  Routine run() override {
    co_await search_.step();
    if (!search_.has_ended()) co_return;
    search_.drop_registers();
    drop_shifted_times(fitted_);
    take_checked_trust(fit_, all_checks());
    co_await judge();
    fitted_.bring_back();
    co_await begin_error_bars(fit_);
  }
  sweep::Names kept_registers() const override {
    sweep::Names names = checked_trust(fit_, all_checks());
    for (const auto& [input, name] : shifted_times(fitted_)) names.push_back(name);
    return names;
  }
  Part part() const override { return Part::window; }
  double fraction(double run) const override { return search_.fraction(run); }
  const Search* search() const override { return &search_; }
  StandIns stand_ins() const override {
    return {.inside = fitted_.start().inside, .others = shifted_times(fitted_)};
  }

 private:
  Routine judge();

  Fitted fitted_{fit_};
  Search search_;
};

Routine TryingWindow::judge() {
  fit::Verdict& verdict = fitted_.ending.verdict;
  Ops ops{Combine{scratch_name, {}, 0.5}};
  if (search_.optimiser().reason().kind == fit::Reason::Kind::request) {
    verdict.remark(Concern::rim,
                   "It was stopped before it knew whether the tissue goes on beyond its edge, so "
                   "it has half the trust.");
    fitted_.add_trust_only_in(scratch_name, ops);
    co_return co_await fit_.settle(std::move(ops));
  }
  const double preference = preference_for(search_, fitted_);
  if (preference < ruled_out) co_return co_await fit_.settle(Ops());
  ops = {Combine{scratch_name}};
  for (const fit::Unknown& unknown : fit_.settings.unknowns) {
    if (!model::is_conductivity(unknown.name) && unknown.lift() == 0) continue;
    const std::string& field = unknown.targets.front();
    add_differing(field, {1, field}, most_apart, scratch_name, ops);
  }
  add_blur(scratch_name, approach_width, ops);
  ops.insert(ops.end(), {Combine{scratch_name, {{1, scratch_name}}, -near_share},
                         Map{Map::positive, scratch_name}});
  if (fit_.settings.regions > 0) {
    co_await fitted_.sum_over_regions(scratch_name, ops);
    ops.emplace_back(Map{Map::positive, scratch_name});
  }
  ops.insert(ops.end(),
             {fit::SumRegions{scratch_name}, Combine{scratch_name, {{-1, scratch_name}}, 1}});
  fitted_.add_trust_only_in(scratch_name, ops);
  Values sums;
  co_await fit_.add_up(std::move(ops), sums);
  if (sums[0] == 0) co_return;
  const double percent = std::ceil(100 * sums[0] / sums[1]);
  if (verdict.has(Concern::rim)) {
    co_return verdict.remark(
        Concern::rim,
        fmt::format(
            "The {}% of the cells that would differ if the tissue went on beyond its edge have "
            "no trust.",
            percent));
  }
  const saves::Ending& ending = fitted_.ending;
  const std::string cure = cure_of_rim(stiffness_of(fit_.settings, ending.history, ending.radius));
  if (preference > preferred) {
    verdict.fail(Concern::rim,
                 fmt::format("Tissue that goes on beyond the edge explains the times better. It "
                             "differs in {}% of the cells, and that rim has no trust. {}",
                             percent, cure));
  } else {
    verdict.remark(
        Concern::rim,
        fmt::format("Too few points lie at the tissue's edge to tell whether it goes on "
                    "beyond. The {}% of the cells that would then differ have no trust. {}",
                    percent, cure));
  }
}

}  // namespace

Routine end_checks(Fit& fit) {
  const Fitted fitted(fit);
  if (fitted.ending.may_be_window) {
    Ops ops{fit::SumRegions{fit::trust_name}};
    Values trusted;
    co_await fit.add_up(std::move(ops), trusted);
    double promise = 0;
    if (trusted.front() > 0) co_await take_leads_off(fitted, promise);
    if (trusted.front() > 0 && (promise > ruled_out || fitted.is_first_look())) {
      put_checked_trust_by(fit, all_checks());
      co_return fit.become(saves::TryingWindow{});
    }
    drop_shifted_times(fitted);
  }
  co_await begin_error_bars(fit);
}

PhasePointer make_phase(Fit& fit, saves::TryingWindow& saved) {
  return std::make_unique<TryingWindow>(fit, saved);
}

}  // namespace adhex::driver
