// With few points at a sheet's edge, a slow rim makes up for all that a front gains before a false
// wall. No residual then shows the wall, and a scar can hide the rim. So the rival is fitted: that
// the recorded tissue goes on, as around a camera's window. The kernel has no open edges, so that
// search has the walls' lead taken off the recorded times.
//
// A fit is at a minimum. So its residuals' product with an edge's lead is the slope of the best
// loss from a wall towards an open edge, and bounds what opening it could gain. The search opens
// each edge but those that this bound speaks against. A first look is at no minimum, and so has no
// such bound.
//
// Unless the recordings rule the window out, the fit is trusted only where the two agree.
#include <cmath>
#include <functional>

#include "driver/phases/checks.hpp"
#include "driver/phases/edges.hpp"
#include "driver/phases/rival_search.hpp"
#include "driver/phases/side_search.hpp"
#include "fit/judgement.hpp"
#include "model/observables/observable.hpp"
#include "model/parameter_names.hpp"

namespace adhex::driver {
namespace {

using fit::Combine;
using fit::Map;
using fit::Pair;

// The figures behind these are in journal/window-trial.md.

/// A front gains as much at a wall whatever its angle. It does so over the way that it covers in so
/// many ms: if it meets the wall head on, and if it grazes the wall.
constexpr double head_on_reach = 0.75;
constexpr double grazing_reach = 2.25;
/// ms. A wall's area in each volume, blurred over a width and times that width, gains so much.
constexpr double lead_of_area = 1.7;
/// These three are as a preference_for().
constexpr double wall_stands = -3;
constexpr double ruled_out = -9;
constexpr double preferred = 9;
/// The lead is known only roughly, so this is a third of the error that makes a cell false.
constexpr double most_apart = 1.07;
/// A cell counts as differing if this share around it does.
constexpr double near_share = 0.5;

const std::string gained_name = "window.lead";
const std::string slowness_name = "window.slowness";
const std::string head_on_name = "window.head_on";
const std::string grazing_name = "window.grazing";
const std::string head_on_lead_name = "window.head_on_lead";
const std::string grazing_lead_name = "window.grazing_lead";
const std::string cosine_name = "window.cosine";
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

/// Writes the size of the beat's slowness, and gives its mean, or 0 if the beat has no front.
Routine find_slowness(const Fitted& fitted, int beat, double& usual) {
  const std::string times = model::activation_name(beat);
  Ops ops{Combine{slowness_name}};
  for (int axis = 0; axis < 3; ++axis) {
    ops.insert(ops.end(),
               {fit::TakeSlopes{times, axis, scratch_name}, Map{Map::square, scratch_name},
                Combine{slowness_name, {{1, slowness_name}, {1, scratch_name}}}});
  }
  ops.insert(ops.end(), {Map{Map::root, slowness_name}, fit::SumRegions{slowness_name},
                         sweep::Copy{times, scratch_name}, Map{Map::known, scratch_name},
                         fit::SumRegions{scratch_name}});
  Values sums;
  co_await fitted.fit.add_up(std::move(ops), sums);
  usual = sums[0] > 0 ? sums[0] / sums[2] : 0;
  add_blur(slowness_name, approach_width, fitted.fit.ops);
  constexpr double least_share = 0.1;  // Some tissue has no front.
  fitted.fit.ops.emplace_back(
      Combine{slowness_name, {{1 - least_share, slowness_name}}, least_share * usual});
}

/// For each edge in turn, writes its wall's area in each volume, and calls `use`. The cosine
/// between the front's way and the wall's normal shares that area between `head_on_name` and
/// `grazing_name`. It follows find_slowness().
void add_walls(const std::vector<Edge>& edges, int beat, Ops& ops,
               const std::function<void()>& use) {
  int axis = -1;
  for (const Edge& edge : edges) {
    if (std::exchange(axis, edge.axis) != edge.axis) {
      ops.emplace_back(fit::TakeSlopes{model::activation_name(beat), axis, cosine_name});
      add_blur(cosine_name, approach_width, ops);
      ops.emplace_back(Pair{cosine_name, Pair::quotient, cosine_name, slowness_name});
    }
    edge.add_within(1, grazing_name, ops);
    ops.insert(ops.end(), {Combine{grazing_name, {{1 / edge.spacing, grazing_name}}},
                           Combine{head_on_name, {{1.0 * edge.side, cosine_name}}},
                           Map{Map::share, head_on_name},
                           Pair{head_on_name, Pair::product, head_on_name, grazing_name},
                           Combine{grazing_name, {{1, grazing_name}, {-1, head_on_name}}}});
    use();
  }
}

/// Turns walls' areas, in the two leads' registers, into the ms that fronts gain before them.
void add_spreading(double usual_slowness, Ops& ops) {
  for (const auto& [name, reach] :
       {std::pair(head_on_lead_name, head_on_reach), std::pair(grazing_lead_name, grazing_reach)}) {
    const double width = reach / usual_slowness;
    add_blur(name, width, ops);
    ops.emplace_back(Combine{name, {{lead_of_area * width, name}}});
  }
}

/// For each edge, the most by which the recordings could prefer it to be open.
Routine find_promises(const Fitted& fitted, const std::vector<Edge>& edges, Values& promises) {
  promises.assign(edges.size(), 0);
  const double loss = fitted.ending.history.back().loss;
  for (const Recording& of : fitted.recordings()) {
    if (of.kind != model::Output::times || !(loss > 0)) continue;
    double usual = 0;
    co_await find_slowness(fitted, of.beat, usual);
    if (usual == 0) continue;
    // A blur is its own transpose. So we spread the residuals once, in place of each edge's wall.
    sweep::Weigh weigh = fitted.weighing(of, head_on_lead_name);
    weigh.by_residual = true;
    Ops ops{weigh, fit::Copy{head_on_lead_name, grazing_lead_name}};
    add_spreading(usual, ops);
    add_walls(edges, of.beat, ops, [&ops] {
      ops.insert(ops.end(), {fit::SumRegions{head_on_name, 0, head_on_lead_name},
                             fit::SumRegions{grazing_name, 0, grazing_lead_name}});
    });
    Values sums;
    co_await fitted.fit.add_up(std::move(ops), sums);
    for (std::size_t i = 0; i < edges.size(); ++i)
      promises[i] -= (sums[4 * i] + sums[4 * i + 2]) / loss * fitted.freedom().points;
  }
}

/// Writes what the beat's fronts gain before the open edges, in ms. It follows find_slowness().
void add_lead(const std::vector<Edge>& open, int beat, double usual_slowness, Ops& ops) {
  ops.insert(ops.end(), {Combine{head_on_lead_name}, Combine{grazing_lead_name}});
  if (usual_slowness > 0) {
    add_walls(open, beat, ops, [&ops] {
      ops.insert(ops.end(),
                 {Combine{head_on_lead_name, {{1, head_on_lead_name}, {1, head_on_name}}},
                  Combine{grazing_lead_name, {{1, grazing_lead_name}, {1, grazing_name}}}});
    });
    add_spreading(usual_slowness, ops);
  }
  ops.emplace_back(Combine{gained_name, {{1, head_on_lead_name}, {1, grazing_lead_name}}});
}

/// Those that the trial opens. A true wall among them would rule the open ones out with it.
Routine find_doubted_edges(const Fitted& fitted, std::vector<Edge>& doubted) {
  std::vector<Edge> edges;
  co_await find_edges(fitted, edges);
  Values promises(edges.size());
  if (!fitted.is_first_look()) co_await find_promises(fitted, edges, promises);
  for (std::size_t i = 0; i < edges.size(); ++i) {
    if (promises[i] > wall_stands) doubted.push_back(edges[i]);
  }
}

/// Writes the shifted_times().
Routine take_leads_off(const Fitted& fitted, const std::vector<Edge>& open) {
  const auto names = shifted_times(fitted);
  for (const Recording& of : fitted.recordings()) {
    if (of.kind != model::Output::times) continue;
    double usual = 0;
    co_await find_slowness(fitted, of.beat, usual);
    Ops ops;
    add_lead(open, of.beat, usual, ops);
    const model::Beat& beat = fitted.problem.beats[of.beat];
    const std::string& into = names.at(observable(of.kind).input_names(beat, of.beat).front());
    ops.emplace_back(sweep::ShiftTimes{of.beat, gained_name, into});
    Values none;
    co_await fitted.fit.add_up(std::move(ops), none);
  }
}

void drop_shifted_times(const Fitted& fitted) {
  for (const auto& [input, name] : shifted_times(fitted))
    fitted.fit.ops.emplace_back(fit::Drop{{name}});
}

/// A first look's rival gets as far as it did, so that a stopped one has the bits of a shorter one.
std::optional<int> limit_of(const Fitted& fitted) {
  if (!fitted.is_first_look()) return std::nullopt;
  return fitted.iterations();
}

class TryingWindow : public FitPhase {
 public:
  TryingWindow(Fit& fit, saves::TryingWindow& saved)
      : FitPhase(fit), search_(fit, fitted_.start(), saved.optimiser, limit_of(fitted_)) {}

  Routine run() override {
    SideEnd end = SideEnd::not_yet;
    co_await step_aside(fit_, search_, end);
    if (end == SideEnd::not_yet) co_return;
    search_.drop_registers();
    drop_shifted_times(fitted_);
    take_checked_trust(fit_, FitCheck::none_left);
    if (end == SideEnd::decided) {
      co_await judge();
    } else {
      leave_open({Concern::rim, "the tissue goes on beyond its edge", "give the map a margin"}, end,
                 fitted_.ending);
    }
    fitted_.bring_back();
    co_await begin_error_bars(fit_);
  }
  sweep::Names kept_registers() const override {
    sweep::Names names = checked_trust(fit_, FitCheck::none_left);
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
  const double preference = preference_for(search_, fitted_);
  if (preference < ruled_out) co_return co_await fit_.settle(Ops());
  Ops ops{Combine{scratch_name}};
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
  if (fitted.ending.may_be_window && !fitted.ending.has_open_trial) {
    Ops ops{fit::SumRegions{fit::trust_name}};
    Values trusted;
    co_await fit.add_up(std::move(ops), trusted);
    std::vector<Edge> open;
    if (trusted.front() > 0) co_await find_doubted_edges(fitted, open);
    if (!open.empty()) co_await take_leads_off(fitted, open);
    fit.ops.emplace_back(
        fit::Drop{{gained_name, slowness_name, scratch_name, head_on_name, grazing_name,
                   head_on_lead_name, grazing_lead_name, cosine_name}});
    if (!open.empty()) {
      put_checked_trust_by(fit, FitCheck::none_left);
      co_return fit.become(saves::TryingWindow{});
    }
  }
  co_await begin_error_bars(fit);
}

PhasePointer make_phase(Fit& fit, saves::TryingWindow& saved) {
  return std::make_unique<TryingWindow>(fit, saved);
}

}  // namespace adhex::driver
