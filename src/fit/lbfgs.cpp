#include "fit/lbfgs.hpp"

#include "base/codec.hpp"
#include "base/fingerprint.hpp"
#include "fit/means.hpp"
#include "fit/preconditioner.hpp"
#include "fit/registers.hpp"
#include "fit/search.hpp"
#include "fit/site_slant.hpp"
#include "fit/turn.hpp"
#include "model/sources.hpp"

namespace adhex::fit {
namespace {

/// An iteration is evaluate, (average,) judge, aim(, precondition). Each is one request.
enum class Stage : std::uint8_t { survey, evaluate, average, judge, aim, finish, precondition };

struct State {
  Stage stage = Stage::survey;
  Search search;
  double cells = 0;
  /// For each component and region: the first guess's mean level, and later the mean slope.
  std::vector<Values> means;
  Evaluated evaluated;
  double penalty = 0;
  std::vector<std::string> stale;  ///< Registers that the last judgement made needless.
  Extent extent;
  Values products;  ///< The sums of the last aim, until its direction is whole.
  SourceMemory sources;
  ADHEX_FIELDS(stage, search, cells, means, evaluated, penalty, stale, extent, products, sources)
};

std::vector<std::string> components_of(const Settings& settings) {
  std::vector<std::string> names;
  for (const Unknown& unknown : settings.unknowns) {
    std::ranges::copy(unknown.components(), std::back_inserter(names));
  }
  return names;
}

class Lbfgs final : public Descent {
 public:
  Lbfgs(Settings settings, State state, Beginning beginning)
      : settings_(std::move(settings)),
        beginning_(beginning),
        components_(components_of(settings_)),
        anisotropy_(settings_.staged ? fitted_anisotropy(settings_) : std::nullopt),
        state_(std::move(state)) {
    limit_sources();
  }

  Request ask() const override {
    Request request{{Drop{state_.stale}}};
    if (state_.stage == Stage::survey) request.ops.emplace_back(SumPlaces{});
    if (state_.stage == Stage::evaluate && !past().empty())
      state_.search.add_move(settings_, memory(), request.ops);
    if (state_.stage == Stage::judge && !settings_.sources.empty())
      request.ops.emplace_back(SumEntries{model::gradient_name(model::sources_name)});
    if (state_.stage == Stage::evaluate || state_.stage == Stage::finish)
      add_sources(sources_at(settings_, sources_in_hand()), request.ops);
    for (const Unknown& unknown : settings_.unknowns) add_ops(unknown, request.ops);
    if (anisotropy_ && state_.stage == Stage::judge)
      request.ops.emplace_back(CountCrossed{*anisotropy_, state_.search.crossed_above()});
    if (anisotropy_ && state_.stage == Stage::finish && !past().empty())
      request.ops.emplace_back(TurnTargets{*anisotropy_});
    if (state_.stage == Stage::evaluate) {
      request.then = Request::Then::evaluate;
      request.least_smoothing = state_.search.smoothing();
    }
    if (state_.stage == Stage::finish) request.then = Request::Then::finish;
    return request;
  }

  void tell(const std::vector<double>& answer) override {
    std::span<const double> sums = answer;
    switch (state_.stage) {
      case Stage::survey:
        state_.extent = Extent::take(sums);
        take_means(sums);
        state_.stage = Stage::evaluate;
        return;
      case Stage::average:
        take_means(sums);
        state_.stage = Stage::judge;
        return;
      case Stage::judge:
        return judge(take_trial(sums));
      case Stage::aim:
        return aim(over_unknowns(sums));
      default:
        ADHEX_CHECK(state_.stage == Stage::precondition);
        aim_preconditioned(over_unknowns(sums));
    }
  }

  void tell(const Evaluated& evaluated) override {
    ADHEX_CHECK(state_.stage == Stage::evaluate);
    state_.evaluated = evaluated;
    state_.evaluated.count /= state_.search.redundancy();
    state_.stale.clear();
    state_.stage = by_region() ? Stage::average : Stage::judge;
  }

  Bytes state() const override { return encode(state_); }

  std::vector<std::string> kept() const override {
    std::vector<std::string> names;
    if (past().empty() && beginning_ != Beginning::guess)
      std::ranges::transform(components_, std::back_inserter(names), start_name);
    if (past().empty()) return names;
    for (const Unknown& unknown : settings_.unknowns) {
      for (const std::string& name : unknown.components()) {
        for (const int evaluation : past()) names.push_back(iterate_name(name, evaluation));
        if (const auto step = state_.search.step()) names.push_back(step_name(name, *step));
      }
      for (const std::string& target : unknown.targets) names.push_back(accepted(target));
    }
    return names;
  }

  std::string accepted(const std::string& target) const override {
    return past().empty() ? guess_name(target) : value_name(target, past().back());
  }

  void renew(int iterations) override {
    state_.search.renew(iterations);
    state_.stage = Stage::evaluate;
  }
  FieldOp recall(const Unknown& unknown) const override {
    return Move{.unknown = unknown, .memory = memory(), .length = 0};
  }

  void stop() override {
    state_.search.stop();
    state_.stage = Stage::finish;
  }
  const std::vector<Iteration>& history() const override { return state_.search.history(); }
  Reason reason() const override { return state_.search.reason(); }
  bool converged() const override { return state_.search.converged(); }
  bool was_held_back() const override { return state_.search.was_held_back(); }
  bool has_its_settings() const override { return fingerprint(settings_) == settings_fingerprint_; }

 private:
  using Ops = std::vector<FieldOp>;

  bool by_region() const { return settings_.regions > 0; }
  bool preconditioned() const {
    return settings_.staged && !by_region() &&
           (settings_.automatic || settings_.regulariser == Regulariser::total_variation);
  }
  double fitted_width() const {
    const bool sharpens = beginning_ == Beginning::fitted_levels && settings_.shows_finer_detail();
    return sharpens ? 2 * settings_.coarse.value().spacing : 0;
  }
  const Curvature& curvature() const { return state_.search.curvature(); }
  const std::vector<int>& past() const { return curvature().evaluations(); }
  Objective objective() const { return {settings_, state_.cells, state_.extent}; }

  Memory memory() const {
    const double values = state_.cells * static_cast<double>(components_.size());
    const bool scaled = preconditioned() || !settings_.sources.empty();
    return curvature().memory(values, scaled ? first_curvature() : 1);
  }

  /// A search that has finished has no move in hand.
  Values sources_in_hand() const {
    if (past().empty()) return first_sources(settings_);
    return state_.search.move_sources(settings_, memory(), state_.sources);
  }

  /// Of one cell. Without times, it is that with which a step would take a linear loss to 0.
  double first_curvature() const {
    const Iteration& last = history().back();
    if (settings_.timed_beats > 0)
      return objective().whole_curvature(last.evaluated) / state_.cells;
    if (last.gradient_norm == 0) return 1;  // A stage that ends so is followed by a move of 0.
    return last.gradient_norm * last.gradient_norm / std::abs(last.movable_loss());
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
        objective().add_differentiate(unknown, state_.evaluated, ops);
        return sum_slopes(unknown, settings_.regions, ops);
      case Stage::judge:
        return add_record(unknown, ops);
      case Stage::aim:
        ops.emplace_back(Products{unknown, memory()});
        return;
      case Stage::precondition:
        return add_preconditioned(unknown, objective().term(unknown, history().back().evaluated),
                                  state_.extent, memory(), curvature().unwind(state_.products).by_y,
                                  state_.search.evaluations(), fitted_width(), ops);
      case Stage::finish:
        for (const std::string& target : unknown.targets) {
          ops.emplace_back(Copy{accepted(target), target});
        }
    }
  }

  void add_trial(const Unknown& unknown, Ops& ops) const {
    if (!past().empty()) {
      objective().add_expand(unknown, ops);
    } else if (beginning_ != Beginning::guess) {
      for (const std::string& name : unknown.components())
        ops.emplace_back(Copy{start_name(name), level_name(name)});
      objective().add_expand(unknown, ops);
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
    if (!by_region()) objective().add_differentiate(unknown, state_.evaluated, ops);
    ops.emplace_back(Record{unknown, evaluation, past().empty() ? evaluation : past().back()});
    if (unknown.is_fibre()) ops.emplace_back(SumTorque{unknown, evaluation});
    ops.emplace_back(std::move(slopes));
    for (const std::string& target : unknown.targets) {
      ops.emplace_back(Drop{{model::gradient_name(target)}});
      ops.emplace_back(Copy{target, value_name(target, evaluation)});
    }
  }

  /// Every unknown asks for the same sums. This adds them up.
  Values over_unknowns(std::span<const double> sums) const {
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

  /// With regions, the penalty was summed before the slopes were averaged.
  Trial take_trial(std::span<const double> sums) const {
    const Evaluated& before = history().empty() ? state_.evaluated : history().back().evaluated;
    Trial trial{state_.evaluated, state_.penalty, state_.penalty};
    trial.whole.sources = sources_in_hand();
    trial.whole.source_slopes =
        free_slopes_at(settings_, trial.whole.sources,
                       {sums.begin(), sums.begin() + std::ssize(settings_.sources)});
    sums = sums.subspan(settings_.sources.size());
    for (const Unknown& unknown : settings_.unknowns) {
      if (!by_region()) trial.take_penalty(unknown, objective(), before, sums);
      trial.take_record(unknown, state_.cells, sums);
    }
    if (anisotropy_) trial.crossed = sums.front() / state_.cells;
    trial.weight = objective().weight(weighed(settings_), trial.evaluated);
    trial.whole.curvature = objective().whole_curvature(trial.evaluated);
    trial.whole.loss = trial.evaluated.movable(trial.evaluated.misfit + trial.penalty);
    if (settings_.timed_beats == 0) trial.scale_shifts_by_loss(state_.cells);
    return trial;
  }

  void aim(Values products) {
    state_.sources.add_products(settings_.sources, memory(), products);
    if (preconditioned()) {
      state_.products = std::move(products);
      state_.stage = Stage::precondition;
      return;
    }
    state_.search.aim(curvature().direction(products, history().back().movable_loss()), false);
    state_.stage = Stage::evaluate;
  }

  /// `outcome` has each y's product with the fields' steps.
  void aim_preconditioned(Values outcome) {
    const Values products = std::exchange(state_.products, {});
    const Values by_y = curvature().unwind(products).by_y;
    state_.sources.add_step_products(settings_.sources, memory(), by_y, outcome);
    state_.search.aim({curvature().rewind(products, outcome), by_y}, true);
    state_.stage = Stage::evaluate;
  }

  void record_sources(Trial& trial) {
    if (settings_.sources.empty()) return;
    const int evaluation = state_.search.evaluations();
    state_.sources.keep_only(past());
    state_.sources.record(evaluation, past().empty() ? evaluation : past().back(),
                          trial.whole.sources, trial.whole.source_slopes, trial.record);
  }

  void judge(Trial trial) {
    record_sources(trial);
    state_.stale = kept();
    for (const Unknown& unknown : settings_.unknowns) {
      for (const std::string& name : unknown.components()) {
        state_.stale.push_back(iterate_name(name, state_.search.evaluations()));
      }
      for (const std::string& target : unknown.targets) {
        state_.stale.push_back(value_name(target, state_.search.evaluations()));
      }
    }
    const Search::Next next = state_.search.judge(trial, settings_);
    limit_sources();
    for (const std::string& name : kept()) std::erase(state_.stale, name);
    state_.stage = next == Search::Next::evaluate ? Stage::evaluate
                   : next == Search::Next::aim    ? Stage::aim
                                                  : Stage::finish;
  }

  /// A fingerprint that was wrong stays so.
  void limit_sources() {
    settings_fingerprint_ ^= fingerprint(settings_);
    state_.search.limit(settings_.sources);
    settings_fingerprint_ ^= fingerprint(settings_);
  }

  Settings settings_;
  Fingerprint settings_fingerprint_ = fingerprint(settings_);
  Beginning beginning_;
  std::vector<std::string> components_;
  std::optional<Anisotropy> anisotropy_;
  State state_;
};

}  // namespace

void add_sources(const Values& numbers, std::vector<FieldOp>& ops) {
  if (!numbers.empty()) ops.emplace_back(Write{model::sources_name, numbers});
}

Values first_sources(const Settings& settings) {
  Values numbers(settings.sources.size());
  std::ranges::transform(settings.sources, numbers.begin(), &SourceRange::first);
  return numbers;
}

std::unique_ptr<Descent> make_descent(const Settings& settings, const Bytes& state,
                                      Beginning beginning) {
  Settings own = settings;
  own.sources = free_ranges(settings.sources);
  return std::make_unique<Lbfgs>(
      std::move(own), state.empty() ? State{.search = Search(settings)} : decode<State>(state),
      beginning);
}

}  // namespace adhex::fit
