#include "fit/optimiser.hpp"

#include "base/codec.hpp"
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
  /// For each unknown and region: the first guess's mean level, and later the mean slope.
  std::vector<Values> means;
  Evaluated evaluated;
  double penalty = 0;
  std::vector<std::string> stale;  ///< Registers that the last judgement made needless.
  ADHEX_FIELDS(stage, search, cells, means, evaluated, penalty, stale)
};

/// Turns the Search's decisions into ops, and the ops' sums into its inputs.
class Lbfgs final : public Optimiser {
 public:
  Lbfgs(Settings settings, State state)
      : settings_(std::move(settings)), state_(std::move(state)) {}

  Request ask() const override {
    Request request{{Drop{state_.stale}}};
    for (std::size_t u = 0; u < settings_.unknowns.size(); ++u) add_ops(u, request.ops);
    if (state_.stage == Stage::evaluate) request.then = Request::Then::evaluate;
    if (state_.stage == Stage::finish) request.then = Request::Then::finish;
    return request;
  }

  void tell(const std::vector<double>& sums) override {
    switch (state_.stage) {
      case Stage::survey:
        take_means(sums, 0);
        state_.stage = Stage::evaluate;
        return;
      case Stage::average:
        state_.penalty = over_unknowns(sums)[0];
        take_means(sums, 1);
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
      for (const int evaluation : past()) names.push_back(iterate_name(unknown, evaluation));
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
    return state_.search.curvature().memory(state_.cells *
                                            static_cast<double>(settings_.unknowns.size()));
  }
  Differentiate differentiate(const Unknown& unknown) const {
    return {unknown, settings_.regulariser, regulariser_weight(settings_) / state_.cells};
  }

  void add_ops(std::size_t u, Ops& ops) const {
    const Unknown& unknown = settings_.unknowns[u];
    switch (state_.stage) {
      case Stage::survey:
        ops.insert(ops.end(), {Start{unknown}, SumRegions{level_name(unknown), settings_.regions}});
        return;
      case Stage::evaluate:
        return add_trial(unknown, state_.means[u], ops);
      case Stage::average:
        ops.insert(ops.end(),
                   {differentiate(unknown), SumRegions{slope_name(unknown), settings_.regions}});
        return;
      case Stage::judge:
        return add_record(unknown, state_.means[u], ops);
      case Stage::aim:
        ops.emplace_back(Products{unknown, memory()});
        return;
      case Stage::finish:
        for (const std::string& target : unknown.targets) {
          ops.emplace_back(Copy{accepted(target), target});
        }
    }
  }

  void add_trial(const Unknown& unknown, Values mean_levels, Ops& ops) const {
    const Search& search = state_.search;
    if (!past().empty()) {
      ops.insert(ops.end(),
                 {Move{unknown, memory(), search.direction(), search.length()}, Expand{unknown}});
    } else if (by_region()) {
      for (double& level : mean_levels) level = Range(unknown).nearest_level(level);
      ops.insert(ops.end(), {FillRegions{level_name(unknown), mean_levels}, Expand{unknown}});
    } else {
      ops.emplace_back(Start{unknown});
    }
  }

  /// With equal slopes throughout a region, every step keeps its levels equal too.
  void add_record(const Unknown& unknown, const Values& mean_slopes, Ops& ops) const {
    const int evaluation = state_.search.evaluations();
    ops.push_back(by_region() ? FieldOp{FillRegions{slope_name(unknown), mean_slopes}}
                              : FieldOp{differentiate(unknown)});
    ops.emplace_back(Record{unknown, evaluation, past().empty() ? evaluation : past().back()});
    ops.emplace_back(Drop{{slope_name(unknown)}});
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

  /// Reads each unknown's SumRegions, which follows `skipped` other sums.
  void take_means(const Values& sums, std::size_t skipped) {
    const std::size_t each = sums.size() / settings_.unknowns.size();
    state_.means.clear();
    for (std::size_t first = 0; first < sums.size(); first += each) {
      Values& means = state_.means.emplace_back();
      state_.cells = 0;
      for (std::size_t i = first + skipped; i < first + each; i += 2) {
        means.push_back(sums[i] / std::max(sums[i + 1], 1.0));
        state_.cells += sums[i + 1];
      }
    }
  }

  void judge(const Values& sums) {
    state_.stale = kept();
    for (const Unknown& unknown : settings_.unknowns) {
      state_.stale.push_back(iterate_name(unknown, state_.search.evaluations()));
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
  State state_;
};

}  // namespace

std::unique_ptr<Optimiser> make_optimiser(const Settings& settings, const Bytes& state) {
  return std::make_unique<Lbfgs>(settings, state.empty()
                                               ? State{.search = Search(settings.iterations)}
                                               : decode<State>(state));
}

int most_registers(const Settings& settings) {
  constexpr int for_unknown = Curvature::most_pairs + 4;  // Two more iterates, levels and slopes.
  constexpr int for_target = 4;                           // Its guess, itself and two values.
  int count = 4;  // Two optional inputs, and the regulariser's two padded vectors.
  for (const Unknown& unknown : settings.unknowns) {
    count += for_unknown + for_target * static_cast<int>(unknown.targets.size());
  }
  return count;
}

}  // namespace adhex::fit
