#include "fit/optimiser.hpp"

#include "base/codec.hpp"
#include "fit/means.hpp"
#include "fit/registers.hpp"
#include "fit/search.hpp"
#include "model/problem.hpp"

namespace adhex::fit {
namespace {

/// An iteration is evaluate, (average,) judge, aim. Each is one request.
enum class Stage : std::uint8_t { survey, evaluate, average, judge, aim, finish };

struct State {
  Stage stage = Stage::survey;
  Search search;
  double cells = 0;
  /// For each component and region: the first guess's mean level, and later the mean slope.
  std::vector<Values> means;
  Evaluated evaluated;
  double penalty = 0;
  std::vector<std::string> stale;  ///< Registers that the last judgement made needless.
  ADHEX_FIELDS(stage, search, cells, means, evaluated, penalty, stale)
};

std::vector<std::string> components_of(const Settings& settings) {
  std::vector<std::string> names;
  for (const Unknown& unknown : settings.unknowns) {
    std::ranges::copy(unknown.components(), std::back_inserter(names));
  }
  return names;
}

/// Turns the Search's decisions into ops, and the ops' sums into its inputs.
class Lbfgs final : public Optimiser {
 public:
  Lbfgs(Settings settings, State state)
      : settings_(std::move(settings)),
        components_(components_of(settings_)),
        state_(std::move(state)) {}

  Request ask() const override {
    Request request{{Drop{state_.stale}}};
    for (const Unknown& unknown : settings_.unknowns) add_ops(unknown, request.ops);
    if (state_.stage == Stage::evaluate) request.then = Request::Then::evaluate;
    request.screens = state_.stage == Stage::evaluate && past().empty();
    if (state_.stage == Stage::finish) request.then = Request::Then::finish;
    return request;
  }

  void tell(const std::vector<double>& sums) override {
    switch (state_.stage) {
      case Stage::survey:
        take_means(sums);
        state_.stage = Stage::evaluate;
        return;
      case Stage::average:
        take_means(sums);
        state_.stage = Stage::judge;
        return;
      case Stage::judge:
        return judge(over_unknowns(sums));
      default:
        ADHEX_CHECK(state_.stage == Stage::aim);
        state_.search.aim(over_unknowns(sums));
        state_.stage = Stage::evaluate;
    }
  }

  void tell(const Evaluated& evaluated) override {
    ADHEX_CHECK(state_.stage == Stage::evaluate);
    state_.evaluated = evaluated;
    state_.stale.clear();
    state_.stage = by_region() ? Stage::average : Stage::judge;
  }

  Bytes state() const override { return encode(state_); }

  std::vector<std::string> kept() const override {
    std::vector<std::string> names;
    if (past().empty()) return names;
    for (const Unknown& unknown : settings_.unknowns) {
      for (const std::string& name : unknown.components()) {
        for (const int evaluation : past()) names.push_back(iterate_name(name, evaluation));
      }
      for (const std::string& target : unknown.targets) names.push_back(accepted(target));
    }
    return names;
  }

  std::string accepted(const std::string& target) const override {
    return past().empty() ? guess_name(target) : value_name(target, past().back());
  }

  void stop() override {
    state_.search.stop();
    state_.stage = Stage::finish;
  }
  const std::vector<Iteration>& history() const override { return state_.search.history(); }
  std::string verdict() const override { return state_.search.verdict(); }

 private:
  using Ops = std::vector<FieldOp>;

  bool by_region() const { return settings_.regions > 0; }
  const std::vector<int>& past() const { return state_.search.curvature().evaluations(); }
  Memory memory() const {
    return state_.search.curvature().memory(state_.cells * static_cast<double>(components_.size()));
  }
  Differentiate differentiate(const Unknown& unknown) const {
    return {unknown, settings_.regulariser, regulariser_weight(settings_, unknown) / state_.cells};
  }

  const Values& means(const std::string& component) const {
    return state_.means[std::ranges::find(components_, component) - components_.begin()];
  }

  void add_ops(const Unknown& unknown, Ops& ops) const {
    switch (state_.stage) {
      case Stage::survey:
        ops.emplace_back(Start{unknown});
        return sum_levels(unknown, settings_.regions, ops);
      case Stage::evaluate:
        return add_trial(unknown, ops);
      case Stage::average:
        ops.emplace_back(differentiate(unknown));
        return sum_slopes(unknown, settings_.regions, ops);
      case Stage::judge:
        return add_record(unknown, ops);
      case Stage::aim:
        ops.emplace_back(Products{unknown, memory()});
        return;
      case Stage::finish:
        for (const std::string& target : unknown.targets) {
          ops.emplace_back(Copy{accepted(target), target});
        }
    }
  }

  void add_trial(const Unknown& unknown, Ops& ops) const {
    const Search& search = state_.search;
    if (!past().empty()) {
      ops.insert(ops.end(),
                 {Move{unknown, memory(), search.direction(), search.length()}, Expand{unknown}});
    } else if (by_region()) {
      for (const std::string& name : unknown.components()) {
        Values levels = means(name);
        for (double& level : levels) level = Range(unknown).nearest_level(level);
        ops.emplace_back(FillRegions{level_name(name), levels});
      }
      ops.emplace_back(Expand{unknown});
    } else {
      ops.emplace_back(Start{unknown});
    }
  }

  /// With equal slopes throughout a region, every step keeps its levels equal too.
  void add_record(const Unknown& unknown, Ops& ops) const {
    const int evaluation = state_.search.evaluations();
    Drop slopes;
    for (const std::string& name : unknown.components()) {
      if (by_region()) ops.emplace_back(FillRegions{slope_name(name), means(name)});
      slopes.names.push_back(slope_name(name));
    }
    if (!by_region()) ops.emplace_back(differentiate(unknown));
    ops.emplace_back(Record{unknown, evaluation, past().empty() ? evaluation : past().back()});
    ops.emplace_back(std::move(slopes));
    for (const std::string& target : unknown.targets) {
      ops.emplace_back(Drop{{model::gradient_name(target)}});
      ops.emplace_back(Copy{target, value_name(target, evaluation)});
    }
  }

  /// Every unknown asks for the same sums. This adds them up.
  Values over_unknowns(const Values& sums) const {
    Values total(sums.size() / settings_.unknowns.size());
    for (std::size_t i = 0; i < sums.size(); ++i) total[i % total.size()] += sums[i];
    return total;
  }

  /// Of the levels in the survey. Later they are of the slopes, and each follows a penalty.
  void take_means(std::span<const double> sums) {
    const bool survey = state_.stage == Stage::survey;
    state_.means.clear();
    state_.penalty = 0;
    for (const Unknown& unknown : settings_.unknowns) {
      if (!survey) state_.penalty += std::exchange(sums, sums.subspan(1)).front();
      const Means means =
          (survey ? take_mean_levels : take_mean_slopes)(unknown, settings_.regions, sums);
      std::ranges::copy(means.by_component, std::back_inserter(state_.means));
      state_.cells = means.cells;
    }
  }

  void judge(const Values& sums) {
    state_.stale = kept();
    for (const Unknown& unknown : settings_.unknowns) {
      for (const std::string& name : unknown.components()) {
        state_.stale.push_back(iterate_name(name, state_.search.evaluations()));
      }
      for (const std::string& target : unknown.targets) {
        state_.stale.push_back(value_name(target, state_.search.evaluations()));
      }
    }
    const double penalty = by_region() ? state_.penalty : sums[0];
    const Search::Next next =
        state_.search.judge(state_.evaluated, penalty, std::span(sums).last(Record::sums));
    for (const std::string& name : kept()) std::erase(state_.stale, name);
    state_.stage = next == Search::Next::evaluate ? Stage::evaluate
                   : next == Search::Next::aim    ? Stage::aim
                                                  : Stage::finish;
  }

  Settings settings_;
  std::vector<std::string> components_;
  State state_;
};

}  // namespace

std::unique_ptr<Optimiser> make_optimiser(const Settings& settings, const Bytes& state) {
  if (!state.empty()) return std::make_unique<Lbfgs>(settings, decode<State>(state));
  const bool liftable = std::ranges::any_of(settings.unknowns, &Unknown::lift);
  return std::make_unique<Lbfgs>(settings, State{.search = Search(settings.iterations, liftable)});
}

int most_registers(const Settings& settings) {
  constexpr int for_component = Curvature::most_pairs + 4;  // Two more iterates, levels and slopes.
  constexpr int for_target = 4;                             // Its guess, itself and two values.
  int count = 2;                                            // Optional inputs.
  int widest = 0;
  for (const Unknown& unknown : settings.unknowns) {
    const auto components = static_cast<int>(unknown.components().size());
    count += for_component * components + for_target * static_cast<int>(unknown.targets.size());
    widest = std::max(widest, components);
  }
  return count + 2 * widest;  // The regulariser's padded vectors.
}

}  // namespace adhex::fit
