// Runs the checks of checks.hpp. They change the trust, and a kept register must not change. So
// between two steps the trust lies under other names, which differ from step to step.
#include "driver/phases/checks.hpp"
#include "driver/phases/fit_phase.hpp"

namespace adhex::driver {
namespace {

struct NumberedCheck {
  FitCheck number;
  Routine (*run)(const Fitted& fitted);
};

/// In the order in which they run.
constexpr std::array<NumberedCheck, 11> checks{{
    {FitCheck::rims, check_rims},
    {FitCheck::walls, check_walls},
    {FitCheck::rivals, try_rivals},
    {FitCheck::flattened_patches, doubt_flattened_patches},
    {FitCheck::level_of_durations, check_level_of_durations},
    {FitCheck::overhangs, doubt_overhangs},
    {FitCheck::unexplained_patches, doubt_unexplained_patches},
    {FitCheck::fast_patches, doubt_fast_patches},
    {FitCheck::sparse_rims, doubt_sparse_rims},
    {FitCheck::one_sided_walls, doubt_one_sided_walls},
    {FitCheck::steep_fields, doubt_steep_fields},
}};

std::size_t checks_before(FitCheck check) {
  return std::ranges::find(checks, check, &NumberedCheck::number) - checks.begin();
}

std::string checked_name(const std::string& trust, FitCheck next) {
  return fmt::format("checked.{}.{}", trust, static_cast<int>(next));
}

class Checking : public FitPhase {
 public:
  Checking(Fit& fit, saves::Checking& saved) : FitPhase(fit), saved_(saved) {}

  /// Up to the first check that had anything to do.
  Routine run() override {
    co_await make_grid_for_blurs(fitted_);
    fitted_.bring_back();
    take_checked_trust(fit_, saved_.next);
    const auto is_left = [&] { return saved_.next != FitCheck::none_left; };
    const Stages& stages = fit_.runner.stages;
    for (const auto before = stages.count(); is_left() && stages.count() == before;) {
      co_await checks.at(checks_before(saved_.next)).run(fitted_);
      if (fit_.next) co_return put_checked_trust_by(fit_, saved_.next);
      saved_.next = check_after(saved_.next);
      ++fit_.saved.steps_of_trust;
    }
    if (is_left()) co_return put_checked_trust_by(fit_, saved_.next);
    co_await end_checks(fit_);
  }

  sweep::Names kept_registers() const override { return checked_trust(fit_, saved_.next); }
  Part part() const override { return Part::checks; }
  double fraction(double /*run*/) const override { return checked_fraction(saved_.next, 0); }
  Saving saving() const override {
    return if_room(checks_before(saved_.next) == 0 ? Saving::always : Saving::if_due);
  }

 private:
  saves::Checking& saved_;
  Fitted fitted_{fit_};
};

}  // namespace

void add_change_from_guess(const fit::Unknown& unknown, const std::string& into, Ops& ops) {
  constexpr double least_value = 1e-12;  // It keeps the ratio finite in a given scar.
  const std::string& field = unknown.targets.front();
  const std::string guess = into + ".guess";
  ops.insert(ops.end(), {fit::Combine{into, {{1, field}}, least_value},
                         fit::Combine{guess, {{1, fit::guess_name(field)}}, least_value},
                         fit::Pair{into, fit::Pair::quotient, into, guess},
                         fit::Map{fit::Map::log_size, into}, fit::Drop{{guess}}});
}

void add_unplacing(const fit::Settings& settings, const std::vector<fit::Unknown>& unknowns,
                   const std::string& marks, Ops& ops) {
  constexpr double most_trust = 0.49;
  ops.insert(ops.end(), {fit::Map{fit::Map::positive, marks},
                         fit::Combine{marks, {{most_trust - 1, marks}}, 1}});
  for (const fit::Unknown& unknown : unknowns) {
    const std::string own = fit::trust_name_of(settings, unknown);
    ops.insert(ops.end(), {fit::Pair{own, fit::Pair::least, own, marks},
                           fit::Pair{fit::trust_name, fit::Pair::least, fit::trust_name, own}});
  }
  ops.emplace_back(fit::Drop{{marks}});
}

FitCheck check_after(FitCheck check) {
  const std::size_t place = checks_before(check) + 1;
  return place < checks.size() ? checks.at(place).number : FitCheck::none_left;
}

double checked_fraction(FitCheck check, double part) {
  return (static_cast<double>(checks_before(check)) + part) / checks.size();
}

sweep::Names checked_trust(const Fit& fit, FitCheck next) {
  sweep::Names names = fit::trust_names(fit.settings);
  for (std::string& name : names) name = checked_name(name, next);
  return names;
}

void put_checked_trust_by(Fit& fit, FitCheck next) {
  for (const std::string& name : fit::trust_names(fit.settings)) {
    fit.ops.insert(fit.ops.end(), {sweep::Copy{name, checked_name(name, next)}, fit::Drop{{name}}});
  }
}

void take_checked_trust(Fit& fit, FitCheck next) {
  for (const std::string& name : fit::trust_names(fit.settings)) {
    const std::string kept = checked_name(name, next);
    fit.ops.insert(fit.ops.end(), {sweep::Copy{kept, name}, fit::Drop{{kept}}});
  }
}

void begin_checks(Fit& fit) {
  put_checked_trust_by(fit, checks.front().number);
  ++fit.saved.steps_of_trust;
  fit.become(saves::Checking{checks.front().number});
}

PhasePointer make_phase(Fit& fit, saves::Checking& saved) {
  return std::make_unique<Checking>(fit, saved);
}

}  // namespace adhex::driver
